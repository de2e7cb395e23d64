package admit

import (
	"container/list"
	"context"
	"sync"
	"time"
)

const (
	// A request waits at a Gate for about as long as a failover holds up those ahead of it.
	maxWait = 5 * time.Second
	// Each waiter keeps a connection and a goroutine.
	maxWaiters          = 8192
	maxWaitersPerTenant = 2048
)

// A Gate bounds the bytes that requests hold at once, and shares them between tenants.
//
// A tenant may hold no more than is still free. So one greedy tenant gets half
// of the capacity, two get a third each, and a tenant that holds little always
// finds room at once. Backfill is counted apart from a tenant's live data, and
// enters only while half of the capacity is free.
//
// What a tenant holds is also how fast it can write, so the same bound shares
// the processors: see [Gate.Pace].
type Gate struct {
	mu       sync.Mutex
	capacity int
	used     int
	backfill flow
	pace     pace
	shares   map[shareKey]*share
	turns    list.List // of the *share that have waiters, next to be served first
	waiters  int
}

type shareKey struct {
	tenant   string
	backfill bool
}

type share struct {
	shareKey
	held    int
	flow    *flow
	waiters list.List // of *waiter
	turn    *list.Element
}

type waiter struct {
	bytes   int
	entered chan struct{}
}

// A Pass is the room that one request holds.
type Pass struct {
	gate  *Gate
	share *share
	bytes int
}

// NewGate returns a Gate for so many bytes.
func NewGate(capacity int) *Gate {
	return &Gate{capacity: capacity, pace: newPace(), shares: map[shareKey]*share{}}
}

// Limit changes the capacity. Passes already given stay.
func (g *Gate) Limit(capacity int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.capacity = capacity
	g.serveTurns(g.turns.Len())
}

// Load returns the bytes held and the number of requests waiting.
func (g *Gate) Load() (bytes, waiting int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.used, g.waiters
}

// Try takes room if the tenant can have it at once.
func (g *Gate) Try(tenant string, backfill bool, bytes int) (Pass, bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.shareOf(tenant, backfill)
	return g.try(s, g.clamp(bytes))
}

// Enter takes room, and waits some seconds for it if need be.
func (g *Gate) Enter(ctx context.Context, tenant string, backfill bool, bytes int) (Pass, *Refusal) {
	g.mu.Lock()
	s, bytes := g.shareOf(tenant, backfill), g.clamp(bytes)
	if pass, ok := g.try(s, bytes); ok {
		g.mu.Unlock()
		return pass, nil
	}
	if s.waiters.Len() >= maxWaitersPerTenant || g.waiters >= maxWaiters && s.waiters.Len() > 0 {
		defer g.mu.Unlock()
		return Pass{}, g.refusal(s)
	}
	w := &waiter{bytes: bytes, entered: make(chan struct{})}
	place := s.waiters.PushBack(w)
	if g.waiters++; s.turn == nil {
		s.turn = g.turns.PushBack(s)
	}
	g.mu.Unlock()

	timeout := time.NewTimer(maxWait)
	defer timeout.Stop()
	select {
	case <-w.entered:
	case <-timeout.C:
	case <-ctx.Done():
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	select {
	case <-w.entered:
		return Pass{gate: g, share: s, bytes: bytes}, nil
	default:
		g.dismiss(s, place)
		g.serve(s)
		return Pass{}, g.refusal(s)
	}
}

// Resize changes the room that p holds, without waiting. It may go twice as
// far as Enter would, since the request is already under way.
func (p *Pass) Resize(bytes int) *Refusal {
	g, s := p.gate, p.share
	g.mu.Lock()
	defer g.mu.Unlock()
	more := g.clamp(bytes) - p.bytes
	if more > 0 && s.held+more > 2*(g.capacity-g.used-more) {
		return g.refusal(s)
	}
	p.bytes += more
	g.take(s, more)
	if more < 0 {
		g.released(s)
	}
	return nil
}

// Leave gives the room back. p must not be used again.
func (p *Pass) Leave() {
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	p.gate.take(p.share, -p.bytes)
	p.gate.released(p.share)
}

// clamp counts a huge request as a large one, so that it can enter beside others.
func (g *Gate) clamp(bytes int) int { return max(1, min(bytes, g.capacity/4)) }

func (g *Gate) shareOf(tenant string, backfill bool) *share {
	key := shareKey{tenant, backfill}
	s := g.shares[key]
	if s == nil {
		s = &share{shareKey: key, flow: &g.backfill}
		if !backfill {
			s.flow = new(flow)
		}
		g.shares[key] = s
	}
	return s
}

func (g *Gate) try(s *share, bytes int) (Pass, bool) {
	if s.turn != nil || !g.fits(s, bytes) {
		return Pass{}, false
	}
	g.start(s, bytes)
	return Pass{gate: g, share: s, bytes: bytes}, true
}

func (g *Gate) fits(s *share, bytes int) bool {
	free := g.capacity - g.used - bytes
	switch {
	case g.used == 0:
		return true
	case s.backfill && free < g.capacity/2:
		return false
	}
	return s.held+bytes <= free && g.pace.allows(s.flow, g.used)
}

func (g *Gate) start(s *share, bytes int) {
	g.take(s, bytes)
	g.pace.started(s.flow, bytes)
}

func (g *Gate) take(s *share, bytes int) {
	s.held += bytes
	s.flow.held += bytes
	g.used += bytes
}

// released passes freed room on. It looks at only a few tenants that can't use it, to stay cheap.
func (g *Gate) released(s *share) {
	g.serveTurns(4)
	g.serve(s)
}

// serveTurns lets in one request of each waiting tenant in turn, until so many in a row have not fitted.
func (g *Gate) serveTurns(patience int) {
	for missed := 0; missed < min(patience, g.turns.Len()); {
		s := g.turns.Front().Value.(*share)
		g.turns.MoveToBack(s.turn)
		if missed++; g.serveOne(s) {
			missed = 0
		}
	}
}

func (g *Gate) serve(s *share) {
	for g.serveOne(s) {
	}
}

func (g *Gate) serveOne(s *share) bool {
	first := s.waiters.Front()
	if first == nil {
		return false
	}
	w := first.Value.(*waiter)
	if !g.fits(s, w.bytes) {
		return false
	}
	g.start(s, w.bytes)
	g.dismiss(s, first)
	close(w.entered)
	return true
}

func (g *Gate) dismiss(s *share, place *list.Element) {
	s.waiters.Remove(place)
	if g.waiters--; s.waiters.Len() == 0 {
		g.turns.Remove(s.turn)
		s.turn = nil
	}
}

func (g *Gate) refusal(s *share) *Refusal {
	return Refuse(Overload, 5*time.Second,
		"this node is taking all the writes that it can: it holds %d KiB of them, %d KiB from tenant %s, which has %d more requests waiting",
		g.used>>10, s.held>>10, s.tenant, s.waiters.Len())
}
