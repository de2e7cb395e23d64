package api

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/api/conntrack"
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/api/writeloop"
)

const (
	// startupTimeout is how long a request waits for a node that is still starting.
	startupTimeout = 5 * time.Second
	// readinessLasts is how long requests go by one look at the node's readiness, which is too costly for each write.
	readinessLasts = 100 * time.Millisecond
)

// A Backend is what a FrontHandler passes requests to, once the node has joined its cluster.
type Backend struct {
	// Node is the node's ID, which the readiness check reports.
	Node    string
	Handler http.Handler
	// Lane, unless nil, serves plain writes as Handler would.
	Lane writeloop.Lane
	// Ready returns nil if the node can take writes and queries, or else the reason.
	Ready func() error
	// Admits, unless nil, reports whether the node would admit a write all the same, as it does while it stops.
	Admits func() bool
	// Weight, unless nil, says how much of its usual share of the requests the node should be sent.
	Weight func() float64
}

const (
	// ProbeHeader marks a check of readiness that stands for a write, and so waits for a node that is starting.
	ProbeHeader = "X-Tidemark-Probe"
	// AdmitsHeader tells a probe that a node which is not ready would still admit a write.
	AdmitsHeader = "X-Tidemark-Admits-Writes"
)

// A FrontHandler answers HTTP from the moment that the process starts, which may be long before the node has joined
// its cluster. It answers health checks itself, and passes all other requests to the Backend, waiting a few seconds
// for one if need be. The zero value is ready to use.
//
// A node that is not ready closes each connection after its answer. A TCP load balancer moves only new connections,
// so a sender would otherwise go on retrying at a node that is cut off, for as long as that lasts.
type FrontHandler struct {
	backend   atomic.Pointer[Backend]
	init      atomic.Pointer[http.Handler]
	readiness atomic.Pointer[readiness]
	started   atomic.Bool
}

type readiness struct {
	at    time.Time
	ready bool
}

// SetInit has h, unless it is nil, serve /admin/init while there is no Backend.
func (f *FrontHandler) SetInit(h http.Handler) { f.init.Store(&h) }

// handlerFor returns what can serve a request now, or nil.
func (f *FrontHandler) handlerFor(r *http.Request) http.Handler {
	if b := f.backend.Load(); b != nil {
		return b.Handler
	}
	if h := f.init.Load(); h != nil && r.URL.Path == "/admin/init" {
		return *h
	}
	return nil
}

// SetBackend passes requests to b from now on. With nil, they wait again.
func (f *FrontHandler) SetBackend(b *Backend) { f.backend.Store(b) }

func (f *FrontHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/-/healthy", "/prometheus/-/healthy":
		fmt.Fprintln(w, "alive")
	case "/-/weight":
		f.serveWeight(w, r)
	case "/-/ready", "/prometheus/-/ready":
		if !f.hasStarted() && r.Header.Get(ProbeHeader) != "" {
			awaitStart(f.hasStarted)
		}
		f.serveReady(w, r)
	default:
		h := f.handlerFor(r)
		if h == nil {
			awaitStart(func() bool { return f.handlerFor(r) != nil })
			h = f.handlerFor(r)
		}
		if b := f.backend.Load(); b == nil || !f.isReady(b) {
			conntrack.CloseAfterAnswer(w, r)
		}
		if h == nil {
			rest.Fail(w, http.StatusServiceUnavailable,
				"this node is still looking for its cluster, as its log explains; a new cluster needs tidemark init")
			return
		}
		h.ServeHTTP(w, r)
	}
}

// Lane is a writeloop.Lane. It leaves all writes to ServeHTTP while the node is not ready.
func (f *FrontHandler) Lane(ctx conntrack.Context, head *rest.Head) writeloop.Write {
	if b := f.backend.Load(); b != nil && b.Lane != nil && f.isReady(b) {
		return b.Lane(ctx, head)
	}
	return nil
}

func awaitStart(hasStarted func() bool) {
	for deadline := time.Now().Add(startupTimeout); !hasStarted() && time.Now().Before(deadline); {
		time.Sleep(50 * time.Millisecond)
	}
}

// hasStarted reports whether the node has been seen to take writes. One that stops doing so later refuses them at once.
func (f *FrontHandler) hasStarted() bool {
	if b := f.backend.Load(); !f.started.Load() && b != nil && (b.admits() || f.isReady(b)) {
		f.started.Store(true)
	}
	return f.started.Load()
}

func (b *Backend) admits() bool { return b.Admits != nil && b.Admits() }

func (f *FrontHandler) isReady(b *Backend) bool {
	known := f.readiness.Load()
	if known == nil || time.Since(known.at) >= readinessLasts {
		known = &readiness{at: time.Now(), ready: b.Ready() == nil}
		f.readiness.Store(known)
	}
	return known.ready
}

// serveReady closes the connection unless the node is ready, since a probe must fare as a sender does.
func (f *FrontHandler) serveReady(w http.ResponseWriter, r *http.Request) {
	b := f.backend.Load()
	if b == nil {
		conntrack.CloseAfterAnswer(w, r)
		http.Error(w, "looking for the cluster", http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("X-Tidemark-Node", b.Node)
	err := b.Ready()
	f.readiness.Store(&readiness{at: time.Now(), ready: err == nil})
	if err != nil {
		conntrack.CloseAfterAnswer(w, r)
		if b.admits() {
			w.Header().Set(AdmitsHeader, "true")
		}
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ready")
}
