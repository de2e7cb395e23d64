package api

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/api/rest"
)

// startupPatience is how long a request waits for a node that is still starting.
const startupPatience = 5 * time.Second

// Service is what a node offers once it has been assembled.
type Service struct {
	Node    string
	Handler http.Handler
	// Ready returns nil if the node can take writes and queries, or else the reason.
	Ready func() error
}

// FrontHandler answers HTTP from the moment that the process starts: the health checks
// by itself, and all else through the node's Service, when there is one. The zero value is ready.
type FrontHandler struct {
	service atomic.Pointer[Service]
}

// Open lets requests through to s. With nil it makes them wait again.
func (d *FrontHandler) Open(s *Service) { d.service.Store(s) }

func (d *FrontHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s := d.service.Load()
	switch r.URL.Path {
	case "/-/healthy", "/prometheus/-/healthy":
		fmt.Fprintln(w, "alive")
	case "/-/ready", "/prometheus/-/ready":
		serveReady(w, s)
	default:
		for deadline := time.Now().Add(startupPatience); s == nil && time.Now().Before(deadline); s = d.service.Load() {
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

func serveReady(w http.ResponseWriter, s *Service) {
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
