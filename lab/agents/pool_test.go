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

func TestASlowNodeTakesOnlyItsShareOfTheConnections(t *testing.T) {
	const share = 5
	slow, other := newSlowNode(t), newSlowNode(t)
	client := agents.NewClient(agents.ClientConfig{URLs: []string{slow.URL, other.URL}, Connections: 2 * share})
	defer client.Close()
	var posts sync.WaitGroup
	post := func(node, requests int) {
		for range requests {
			posts.Go(func() {
				reply := client.Post(t.Context(), node, agents.Request{Tenant: &fleet.Tenant{}, Timeout: time.Minute})
				assert.Equal(t, "busy", reply.Message)
				assert.WithinRange(t, reply.Sent, reply.Began, reply.Ended)
			})
		}
	}
	await := func(atSlow, atOther, queued int64) {
		require.Eventually(t, func() bool {
			return slow.waiting.Load() == atSlow && other.waiting.Load() == atOther && client.Queued() == queued
		}, 20*time.Second, time.Millisecond)
	}
	answer := func(node *slowNode, requests int) {
		for range requests {
			node.answer <- struct{}{}
		}
	}

	post(0, share+2)
	await(share, 0, 2)
	post(agents.Balanced, share)
	await(share, share, 2)

	// Now no node has room, and the nodes' probes wait with the writes.
	post(agents.Balanced, 3)
	await(share, share, 5)
	var probed atomic.Bool
	posts.Go(func() {
		_, up := client.Route(t.Context())
		probed.Store(up)
	})
	await(share, share, 6)
	require.False(t, probed.Load())

	answer(other, share+3)
	require.Eventually(t, probed.Load, 20*time.Second, time.Millisecond)
	answer(slow, share+2)
	posts.Wait()
	require.EqualValues(t, 2*share, slow.opened.Load()+other.opened.Load(), "idle connections are used again")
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

func TestARequestToANodeThatHangsEndsOnceTheNodeIsDropped(t *testing.T) {
	t.Parallel()
	over := make(chan struct{})
	var checks atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			<-over
		}
		checks.Add(1)
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer node.Close()
	defer close(over)
	client := agents.NewClient(agents.ClientConfig{URLs: []string{node.URL}})
	defer client.Close()
	go client.Watch(t.Context(), []string{node.URL})
	reply := client.Post(t.Context(), 0, agents.Request{Tenant: &fleet.Tenant{}, Timeout: time.Hour})
	assert.Zero(t, reply.Status)
	assert.Positive(t, checks.Load())
}
