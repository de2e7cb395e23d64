// Package ingress notices that senders cannot reach the cluster because the load balancer in front of it is down.
//
// Only cluster version 8 uses it. From version 9 on, probes and sources take its place.
//
// Every node is healthy during such an outage, so heartbeats would go on saying that no data is on its way,
// and every alert about missing data would fire. There are three signs of it:
//
//   - Probes of the cluster's external URL fail, or keep failing now and then. If none has ever succeeded, the
//     address may be wrong, so that counts only until the first write. A node remembers across a restart that one has.
//   - Most tenants stop writing at the same moment.
//   - A program that has been checking the nodes' health stops, and a tenant stops with it. That serves for one or two
//     tenants. While others go on writing, it holds only those that stopped. After a restart, the sign is that
//     neither such a program nor any write has come.
//
// One intake may see too little traffic to tell. So all of them report to the first three, the observers,
// which also send the probes. An observer that sees a sign says so in its heartbeats, and that holds the watermarks.
//
// Invariants:
//   - Only writes that have passed authentication count, and each tenant counts once.
//   - A sign lasts for as long as a tenant that stopped with it stays silent. Failed probes are believed without that for ten minutes.
package ingress

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	methodReport rpc.Method = "ingress.report"

	observerCount     = 3
	interval          = 500 * time.Millisecond
	intervalsPerProbe = 2
	callTimeout       = 3 * time.Second
	// A request shows that its sender gets through for as long as an intake may keep it waiting, and no
	// longer, since its connection may be that of a load balancer that hangs.
	intervalsPerRequest = int(10 * time.Second / interval)
)

// Config is what a Monitor needs.
type Config struct {
	// Intakes lists the intakes that are not known to be dead, in the same order on every node.
	Intakes func() []rpc.NodeID
	// Probe reports whether a node of the cluster answers through the load balancer. It is nil if the address is not known.
	Probe func(context.Context) bool
	// Deserted, if it is set, is called when the load balancer seems unable to reach this one intake.
	Deserted func()
	// DesertedBy is called instead for each tenant that has used a load balancer, if only that one's checks and writes have stopped.
	DesertedBy func(t *tenant.Tenant, since int64)
	// Tenants lists them all. Await begins a wait for one of them alone, which lasts for as long as its result keeps being called.
	Tenants func() []*tenant.Tenant
	Await   func(t *tenant.Tenant, since int64) (prolong func())
	// Now is the intake's time, by which waits are dated.
	Now func() time.Time
	// Memory is what Monitor.Memory returned before the node last stopped, for the same external URL.
	Memory Memory
	// Seed is the cluster's. It keeps the sample of tenants from being chosen by their names, and the cells of candidates by their addresses.
	Seed    uint64
	Network rpc.Caller
	Logger  *slog.Logger
}

// A Monitor is one intake's part in watching the load balancer. It is safe for concurrent use.
type Monitor struct {
	cfg Config

	mu    sync.Mutex
	round int
	open  map[*Request]struct{}
	// refused has an entry for each tenant seen in this interval, which says whether its last request was refused.
	refused  map[uint64]bool
	checkers []uint64
	routes   *routes
	probed   bool
	// failed says that a probe has failed in this interval.
	failed bool
	// evidence is nil unless this intake is an observer.
	evidence *evidence
	memory   Memory
	sign     string
	signs    watermark.Ingress
}

// New returns a Monitor that sees no outage until Run.
func New(cfg Config) *Monitor {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	m := &Monitor{
		cfg: cfg, memory: cfg.Memory, open: map[*Request]struct{}{}, refused: map[uint64]bool{}, routes: newRoutes(cfg.Seed),
		signs: watermark.Ingress{Unvisited: true},
	}
	rpc.HandleJSON(cfg.Network, methodReport, func(_ context.Context, _ rpc.NodeID, r report) (struct{}, error) {
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.evidence != nil {
			m.evidence.add(r)
		}
		return struct{}{}, nil
	})
	return m
}

// Signs returns what this intake can tell of the load balancer, which is nothing unless it is an observer.
func (m *Monitor) Signs() watermark.Ingress {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.signs
}

// Memory returns what to hand to the Monitor that follows this one after a restart.
func (m *Monitor) Memory() Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.memory
}

// Checked reports that a program at an address has been told that this intake is ready.
func (m *Monitor) Checked(address, userAgent string) {
	checker := xxh3.HashStringSeed(userAgent, m.cfg.Seed)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.routes.checked(address)
	if len(m.checkers) < sampleSize && !slices.Contains(m.checkers, checker) {
		m.checkers = append(m.checkers, checker)
	}
}

// A Request is one write that has not been answered yet.
type Request struct {
	monitor *Monitor
	tenant  uint64
	round   int
}

// Begin reports a tenant's write from an address. End must follow.
func (m *Monitor) Begin(address, tenant string) *Request {
	r := &Request{monitor: m, tenant: xxh3.HashStringSeed(tenant, m.cfg.Seed)}
	m.mu.Lock()
	defer m.mu.Unlock()
	r.round = m.round
	m.open[r] = struct{}{}
	m.routes.written(address, r.tenant)
	return r
}

// End reports the answer. refused says that the sender was told to try again later, which explains a silence that follows.
func (r *Request) End(refused bool) {
	m := r.monitor
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.open, r)
	if m.round-r.round <= intervalsPerRequest {
		m.refused[r.tenant] = refused
	}
}

// Run reports to the observers, and acts as one if this intake is among them, until ctx ends.
func (m *Monitor) Run(ctx context.Context) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	self := m.cfg.Network.Self()
	own := newDesertion()
	var waits map[Wait]func()
	for round := 0; clock.Sleep(ctx, interval); round++ {
		intakes := m.cfg.Intakes()
		observers := intakes[:min(len(intakes), observerCount)]
		isObserver := slices.Contains(observers, self)
		r, failed := m.endInterval()
		m.observe(r, failed, isObserver)
		if isObserver {
			waits = m.prolongWaits(waits)
		}
		lost := m.advanceRoutes()
		if own.begins(r) && m.cfg.Deserted != nil {
			m.cfg.Deserted()
		} else if len(lost) > 0 {
			m.reportLost(lost)
		}
		for _, observer := range observers {
			if observer != self && (r.Probed || len(r.Served)+len(r.Refused)+len(r.Checkers) > 0) {
				calls.Go(func() { m.send(ctx, observer, r) })
			}
		}
		if isObserver && m.cfg.Probe != nil && round%intervalsPerProbe == 0 {
			calls.Go(func() { m.probe(ctx) })
		}
	}
	return nil
}

func (m *Monitor) advanceRoutes() map[uint64]time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.routes.advance()
}

// reportLost takes the tenants whose route has been lost, and how long ago it last checked.
func (m *Monitor) reportLost(silent map[uint64]time.Duration) {
	now := m.cfg.Now()
	for _, t := range m.cfg.Tenants() {
		if d, ok := silent[xxh3.HashStringSeed(t.ID, m.cfg.Seed)]; ok {
			m.cfg.DesertedBy(t, now.Add(-d-interval).UnixMilli())
		}
	}
}

// endInterval returns the interval's report, and whether a probe failed in it.
func (m *Monitor) endInterval() (report, bool) {
	m.mu.Lock()
	seen := m.refused
	for r := range m.open {
		if _, ended := seen[r.tenant]; !ended && m.round-r.round <= intervalsPerRequest {
			seen[r.tenant] = false
		}
	}
	r := report{Probed: m.probed, Checkers: m.checkers}
	m.checkers = nil
	m.refused = map[uint64]bool{}
	failed := m.failed
	m.probed, m.failed = false, false
	m.round++
	m.mu.Unlock()

	tenants := slices.Sorted(maps.Keys(seen))
	for _, tenant := range tenants[:min(len(tenants), sampleSize)] {
		if seen[tenant] {
			r.Refused = append(r.Refused, tenant)
		} else {
			r.Served = append(r.Served, tenant)
		}
	}
	return r, failed
}

func (m *Monitor) observe(own report, failed, isObserver bool) {
	now := m.cfg.Now().UnixMilli()
	m.mu.Lock()
	defer m.mu.Unlock()
	if !isObserver {
		m.evidence = nil
		m.sign = ""
		m.signs = watermark.Ingress{}
		return
	}
	if m.evidence == nil {
		m.evidence = newEvidence(m.memory)
	}
	m.evidence.add(own)
	m.evidence.own.note(m.evidence.now, own.Probed, failed)
	sign := m.evidence.outage()
	for _, w := range m.evidence.waits {
		w.Since = cmp.Or(w.Since, now)
	}
	m.memory = m.evidence.memory()
	// With Unvisited, the partitions take a sign for a mere suspicion.
	m.signs = watermark.Ingress{Unreachable: sign != "", Unvisited: m.evidence.unvisited() && sign == m.evidence.suspicion()}
	if sign != "" {
		m.signs.SignAge = m.evidence.signAge().Milliseconds()
	}
	m.evidence.advance()
	switch {
	case sign != "" && m.sign == "":
		m.cfg.Logger.Warn("the load balancer seems to be down, so alerts about missing data will wait", "because", sign)
	case sign == "" && m.sign != "":
		m.cfg.Logger.Info("the load balancer is no longer taken to be down; senders have one retry horizon to come back")
	}
	m.sign = sign
}

// prolongWaits holds each tenant that has stopped with some health checks. It takes the waits of the last interval, and returns those that go on.
func (m *Monitor) prolongWaits(earlier map[Wait]func()) map[Wait]func() {
	waits := map[Wait]func(){}
	for _, w := range m.Memory().Waits {
		if waits[w] = earlier[w]; waits[w] == nil {
			waits[w] = m.await(w)
		}
		waits[w]()
	}
	return waits
}

// await begins to report a wait. There is none for a tenant that has been deleted.
func (m *Monitor) await(w Wait) (prolong func()) {
	for _, t := range m.cfg.Tenants() {
		if xxh3.HashStringSeed(t.ID, m.cfg.Seed) == w.Tenant {
			return m.cfg.Await(t, w.Since)
		}
	}
	return func() {}
}

func (m *Monitor) send(ctx context.Context, observer rpc.NodeID, r report) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, _ = rpc.CallJSON[struct{}](ctx, m.cfg.Network, observer, rpc.Control, methodReport, r) // The next report replaces a lost one.
}

func (m *Monitor) probe(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	answered := m.cfg.Probe(ctx)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.probed = m.probed || answered
	m.failed = m.failed || !answered
}
