package agents_test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/fleet"
)

// A slowNode answers a request when it is told to.
type slowNode struct {
	*httptest.Server
	answer                  chan struct{}
	waiting, opened, closed atomic.Int64
}

func newSlowNode(t *testing.T) *slowNode {
	n := &slowNode{answer: make(chan struct{})}
	n.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		n.waiting.Add(1)
		select {
		case <-n.answer:
		case <-t.Context().Done():
		}
		n.waiting.Add(-1)
		http.Error(w, "busy", http.StatusServiceUnavailable)
	}))
	n.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			n.opened.Add(1)
		case http.StateClosed:
			n.closed.Add(1)
		}
	}
	n.Start()
	t.Cleanup(n.Close)
	return n
}

func TestNoRequestWaitsForAConnectionUntilAllAreBusy(t *testing.T) {
	const size = 10
	nodes := []*slowNode{newSlowNode(t), newSlowNode(t)}
	client := agents.NewClient(agents.ClientConfig{URLs: []string{nodes[0].URL, nodes[1].URL}, Connections: size})
	defer client.Close()
	await := func(condition func() bool) { require.Eventually(t, condition, 20*time.Second, time.Millisecond) }
	crowd := func(node, requests int) {
		var posts sync.WaitGroup
		for range requests {
			posts.Go(func() {
				reply := client.Post(t.Context(), node, agents.Request{Tenant: &fleet.Tenant{}, Timeout: time.Minute})
				assert.Equal(t, "busy", reply.Message)
				assert.WithinRange(t, reply.Sent, reply.Began, reply.Ended)
			})
		}
		await(func() bool { return nodes[node].waiting.Load() == size && client.Queued() == int64(requests-size) })
		for range requests {
			nodes[node].answer <- struct{}{}
		}
		posts.Wait()
	}

	crowd(0, size)
	crowd(0, size)
	require.EqualValues(t, size, nodes[0].opened.Load(), "idle connections are used again")
	crowd(1, size+3)
	require.EqualValues(t, size, nodes[1].opened.Load())
	await(func() bool { return nodes[0].closed.Load() == size })
}

func TestAConnectionThatTheNodeClosesIsNotUsedAgain(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Connection", "close") }))
	defer server.Close()
	client := agents.NewClient(agents.ClientConfig{URLs: []string{server.URL}, Connections: 1})
	for range 100 {
		reply := client.Post(t.Context(), 0, agents.Request{Tenant: &fleet.Tenant{}, Timeout: time.Minute})
		require.True(t, reply.Acknowledged(), reply.Message)
	}
}

// The benchmark blames a false page on the cluster if a request was sent, so one that expires as it gets a connection must not say so.
func TestARequestIsSentOnlyIfItsBytesLeft(t *testing.T) {
	var arrived atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { arrived.Add(1) }))
	defer server.Close()
	client := agents.NewClient(agents.ClientConfig{URLs: []string{server.URL}, Connections: 1})
	defer client.Close()
	const rounds = 300
	sent := 0
	for range rounds {
		require.True(t, client.Post(t.Context(), 0, agents.Request{Tenant: &fleet.Tenant{}, Timeout: time.Minute}).Acknowledged())
		if !client.Post(t.Context(), 0, agents.Request{Tenant: &fleet.Tenant{}, Body: []byte("late")}).Sent.IsZero() {
			sent++
		}
	}
	require.Zero(t, sent)
	require.EqualValues(t, rounds, arrived.Load())
}

func TestARequestWaitsForItsTurnIfThoseUnderWayAreBounded(t *testing.T) {
	node := newSlowNode(t)
	client := agents.NewClient(agents.ClientConfig{URLs: []string{node.URL}, UnderWay: 2})
	defer client.Close()
	var posts sync.WaitGroup
	for range 5 {
		posts.Go(func() {
			assert.Equal(t, "busy", client.Post(t.Context(), 0, agents.Request{Tenant: &fleet.Tenant{}, Timeout: time.Minute}).Message)
		})
	}
	require.Eventually(t, func() bool { return node.waiting.Load() == 2 && client.Queued() == 3 }, 20*time.Second, time.Millisecond)
	for range 5 {
		node.answer <- struct{}{}
	}
	posts.Wait()
	require.EqualValues(t, 2, node.opened.Load())
}
