// Package crashguard keeps a bug that one tenant's data sets off from stopping a node again and again.
//
// Rules, notifications, seals, merges and snapshots are tried until they succeed, by every leader and after every start. So
// work that crashed a node would crash them all, for good. Such work goes through [Guard.Run]:
//   - If it panics it fails with an [Error], and its caller tries again as after any other failure.
//   - If it ends the process all the same, as by a stack overflow or a panic in a goroutine that it has started, the Go runtime's
//     last words name it. The next start sets it aside: for a while it fails without being run.
//   - The kernel kills a process that is out of memory without last words. So work that can wait is noted on the disk while the
//     node is over its memory, and is set aside if the note is still there at the next start.
//
// The parts of a request that run outside its handler go through [Guard.Contain]. Both rest on [Catch].
//
// Invariants:
//   - Work is set aside only on evidence. A node that is killed or loses power while it is within its memory leaves none, and the
//     kernel's kill sets aside no work on which a page depends. If last words may blame the wrong work, its Error says so.
//   - A Guard drops nothing. Work that it stops gets an error, and is counted and logged under its tenant's name.
package crashguard

import (
	"context"
	"fmt"
	"log/slog"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborlight/tidemark/internal/clock"
)

const (
	// The pause is four times as long each time that the same work has ended the process.
	firstPause, longestPause = 5 * time.Minute, 24 * time.Hour
	// logEvery is how often the failures of one kind and tenant are logged.
	logEvery = 10 * time.Minute
)

// Work names something that is tried until it succeeds.
type Work struct {
	// Kind is a word such as "rule". Tenant is empty if the work is for several.
	Kind, Tenant string
	// Name tells it from the tenant's other work of that kind. It must stay the same when the node restarts, and should change when
	// the tenant changes the work.
	Name string
	// CanWait says that no page and no write depends on the work.
	CanWait bool `json:"-"`
}

// An Error says that work has panicked, or is set aside.
type Error struct {
	Work  Work
	Cause string
	// Doubtful says that the work is set aside for a crash that may not be its own. Its caller must give nothing up for that.
	Doubtful bool
}

func (e *Error) Error() string {
	return fmt.Sprintf("this %s has met a bug in Tidemark and will be tried again; please report it: %s", e.Work.Kind, e.Cause)
}

// Config is what a Guard needs.
type Config struct {
	Clock  clock.Clock
	Logger *slog.Logger
	// OverMemory reports whether the process uses more memory than it was given. Only Watch needs it.
	OverMemory func() bool
}

// A Guard is safe for concurrent use. A nil Guard just runs the work.
type Guard struct {
	cfg      Config
	failures *prometheus.CounterVec
	// anyDeaths spares work the lock while deaths is empty.
	anyDeaths atomic.Bool

	mu     sync.Mutex
	deaths map[string]death // by key
	// waitable has the work under way that can wait, by key.
	waitable map[string]Work
	loggedAt map[[2]string]time.Duration
}

// A death says that work has ended the process.
type death struct {
	Work  Work
	Times int
	Cause string
	// Doubtful is as in an Error.
	Doubtful bool `json:",omitempty"`
	// Until is the end of the pause by the wall clock, and until by this process's monotonic one.
	Until time.Time
	until time.Duration
}

func (d death) pause() time.Duration { return min(firstPause<<(2*min(d.Times-1, 8)), longestPause) }

// New returns a Guard that knows of no earlier process. See Guard.Open.
func New(cfg Config) *Guard {
	g := &Guard{
		cfg: cfg, deaths: map[string]death{}, waitable: map[string]Work{}, loggedAt: map[[2]string]time.Duration{},
		failures: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "tidemark_crashed_work_total", Help: "Times that work for a tenant panicked, or was not run because it had crashed the node.",
		}, []string{"kind", "tenant"}),
	}
	g.failures.WithLabelValues("rule", "") // An alert reads it.
	return g
}

// Metrics returns what the Guard counts.
func (g *Guard) Metrics() prometheus.Collector { return g.failures }

// Run returns what do returns, or an *Error. do must release its locks by defer, and leave nothing that others use half changed
// if it panics. Work within it must be given its context.
func (g *Guard) Run(ctx context.Context, w Work, do func(context.Context) error) error {
	return g.RunShared(ctx, w, func() string { return w.Tenant }, do)
}

// RunShared is Run for work that goes through several tenants' data. If it panics, at says whose it had come to.
func (g *Guard) RunShared(ctx context.Context, w Work, at func() string, do func(context.Context) error) (err error) {
	if g == nil {
		return do(ctx)
	}
	key := w.key()
	if setAside := g.begin(key, w); setAside != nil {
		return g.fail(setAside, nil)
	}
	defer func() { g.end(key, w, err == nil) }()
	pprof.Do(ctx, pprof.Labels(label, key), func(ctx context.Context) { err = Catch(func() error { return do(ctx) }) })
	return g.report(err, func() Work {
		w.Tenant = at()
		return w
	})
}

// begin returns why work is set aside, or nil.
func (g *Guard) begin(key string, w Work) *Error {
	if !w.CanWait && !g.anyDeaths.Load() {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if d, ok := g.deaths[key]; ok && g.cfg.Clock.Mono() < d.until {
		cause := fmt.Sprintf("%s, so that node leaves it alone until %s", d.Cause, d.Until.UTC().Format(time.RFC3339))
		return &Error{Work: w, Cause: cause, Doubtful: d.Doubtful}
	}
	if w.CanWait {
		g.waitable[key] = w
	}
	return nil
}

func (g *Guard) end(key string, w Work, succeeded bool) {
	if !w.CanWait && !g.anyDeaths.Load() {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.waitable, key)
	if succeeded {
		delete(g.deaths, key)
		g.anyDeaths.Store(len(g.deaths) > 0)
	}
}

func (g *Guard) fail(e *Error, stack []byte) error {
	w := e.Work
	g.failures.WithLabelValues(w.Kind, w.Tenant).Inc()
	g.mu.Lock()
	defer g.mu.Unlock()
	source, now := [2]string{w.Kind, w.Tenant}, g.cfg.Clock.Mono()
	if last, ok := g.loggedAt[source]; !ok || now-last >= logEvery {
		g.loggedAt[source] = now
		g.cfg.Logger.Error("work for a tenant has met a bug, and will be tried again; no data is lost; see TidemarkWorkCrashes in the runbook",
			"tenant", w.Tenant, "kind", w.Kind, "name", w.Name, "cause", e.Cause, "stack", string(stack))
	}
	return e
}
