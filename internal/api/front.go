package api

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/api/rest"
)

// startupTimeout is how long a request waits for a node that is still starting.
const startupTimeout = 5 * time.Second

// Backend is what a node offers once it has been assembled.
type Backend struct {
	Node    string
	Handler http.Handler
	// Ready returns nil if the node can take writes and queries, or else the reason.
	Ready func() error
}

// FrontHandler answers HTTP from the moment that the process starts: the health checks
// by itself, and all else through the node's Backend, when there is one. The zero value is ready.
type FrontHandler struct {
	backend atomic.Pointer[Backend]
}

// SetBackend lets requests through to s. With nil it makes them wait again.
func (d *FrontHandler) SetBackend(s *Backend) { d.backend.Store(s) }

func (d *FrontHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s := d.backend.Load()
	switch r.URL.Path {
	case "/-/healthy", "/prometheus/-/healthy":
		fmt.Fprintln(w, "alive")
	case "/-/ready", "/prometheus/-/ready":
		serveReady(w, s)
	default:
		for deadline := time.Now().Add(startupTimeout); s == nil && time.Now().Before(deadline); s = d.backend.Load() {
			time.Sleep(50 * time.Millisecond)
		}
		if s == nil {
			rest.Fail(w, http.StatusServiceUnavailable,
				"this node is still looking for its cluster; its log says what it waits for")
			return
		}
		s.Handler.ServeHTTP(w, r)
	}
}

func serveReady(w http.ResponseWriter, s *Backend) {
	if s == nil {
		http.Error(w, "looking for the cluster", http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("X-Tidemark-Node", s.Node)
	if err := s.Ready(); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ready")
}
