//go:build e2e

package e2e

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api"
	"github.com/harborlight/tidemark/internal/localcluster"
)

// A standIn is a node's front, and counts the requests that it would have passed on.
type standIn struct {
	*httptest.Server
	percent, served, failedChecks atomic.Int64
	stopping                      atomic.Bool
	// hold, unless it is nil, is awaited before each answer.
	hold atomic.Pointer[chan struct{}]
}

func (n *standIn) ServeHTTP(http.ResponseWriter, *http.Request) {
	n.served.Add(1)
	if hold := n.hold.Load(); hold != nil {
		<-*hold
	}
}

func (n *standIn) ready() error {
	if n.stopping.Load() {
		n.failedChecks.Add(1)
		return errors.New("stopping")
	}
	return nil
}

// startShippedHAProxy runs deploy/haproxy.cfg before three stand-ins.
func startShippedHAProxy(t *testing.T) (url string, nodes *[3]standIn) {
	shipped, err := os.ReadFile("../../deploy/haproxy.cfg")
	require.NoError(t, err)
	address := localcluster.FreeAddress()
	config := "global\n  maxconn 256\n  nbthread 1\n" + strings.Replace(string(shipped), "bind :9400", "bind "+address, 1)
	nodes = new([3]standIn)
	for i := range nodes {
		node := &nodes[i]
		node.percent.Store(100)
		front := new(api.FrontHandler)
		front.SetBackend(&api.Backend{
			Handler: node, Ready: node.ready, Admits: func() bool { return true },
			Weight: func() float64 { return float64(node.percent.Load()) / 100 },
		})
		node.Server = httptest.NewServer(front)
		t.Cleanup(node.Close)
		at := node.Listener.Addr().(*net.TCPAddr)
		config = strings.Replace(config, fmt.Sprintf("10.0.0.%d:9400 agent-port 9400", i+1), fmt.Sprintf("%v agent-port %d", at, at.Port), 1)
	}
	require.NotContains(t, config, "10.0.0.")
	launch(t, config, "http://"+address+"/-/ready", program(t, "haproxy"), "-db", "-f")
	return "http://" + address, nodes
}

// W2401: HAProxy sent requests to a restarting node until it dropped the node, and then ended them. Alerts waited for their retries.
func TestHAProxyAsShippedDrainsAStoppingNode(t *testing.T) {
	url, nodes := startShippedHAProxy(t)
	first := &nodes[0]
	release := make(chan struct{})
	finish := sync.OnceFunc(func() { close(release) })
	defer finish()
	first.hold.Store(&release)
	const requests = 9
	answers := make(chan int, requests)
	for range requests {
		go func() { status, _ := call("POST", url+"/api/v1/write", ""); answers <- status }()
	}
	await(t, "a request at the first node", func() bool { return first.served.Load() > 0 })

	first.stopping.Store(true)
	const checksToDrop = 5
	await(t, "its checks", func() bool { return first.failedChecks.Load() > checksToDrop+1 })
	before := first.served.Load()
	finish()
	for range requests {
		require.Equal(t, http.StatusOK, <-answers)
	}
	for range 30 {
		status, answer := call("POST", url+"/api/v1/write", "")
		require.Equal(t, http.StatusOK, status, answer)
	}
	require.Equal(t, before, first.served.Load())
}

func TestHAProxyAsShippedSendsASlowNodeLess(t *testing.T) {
	url, nodes := startShippedHAProxy(t)
	first := &nodes[0]
	firstComesToGet := func(want int64) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			first.served.Store(0)
			for range 180 {
				resp, err := http.Post(url+"/api/v1/write", "", nil)
				require.NoError(t, err)
				resp.Body.Close()
			}
			require.InDelta(t, want, first.served.Load(), 3)
		}, time.Minute, 200*time.Millisecond)
	}
	first.percent.Store(25)
	firstComesToGet(20)
	first.percent.Store(100)
	firstComesToGet(60)
}
