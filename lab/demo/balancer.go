package demo

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/lab/agents"
)

// A balancer stands in for the load balancer that a cluster should have. It passes each request to a node that is
// ready.
type balancer struct {
	ready atomic.Pointer[[]string]
}

// check asks the nodes once a second whether they are ready, until ctx ends.
func (b *balancer) check(ctx context.Context, nodes []string) {
	client := http.Client{Timeout: time.Second}
	for ok := true; ok; ok = agents.Sleep(ctx, time.Second) {
		var ready []string
		for _, node := range nodes {
			if answer, err := client.Head(node + "/-/ready"); err == nil && answer.StatusCode == http.StatusOK {
				ready = append(ready, node)
			}
		}
		b.ready.Store(&ready)
	}
}

func (b *balancer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ready := b.ready.Load()
	if ready == nil || len(*ready) == 0 {
		http.Error(w, "no node is ready", http.StatusServiceUnavailable)
		return
	}
	node := (*ready)[rand.IntN(len(*ready))]
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: strings.TrimPrefix(node, "http://")})
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, err error) {
		http.Error(w, err.Error(), http.StatusBadGateway)
	}
	proxy.ServeHTTP(w, r)
}
