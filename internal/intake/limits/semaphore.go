package limits

import (
	"container/list"
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// A request waits at a Semaphore for about as long as a failover holds up those ahead of it.
	maxWait = 5 * time.Second
	// A refusal delays its tenant's alerts, and so is put off. But while there are some anyway, the queue is kept this short.
	shortWait = time.Second
	// Each waiter keeps a connection and a goroutine, and all together may keep as much as the Semaphore's capacity.
	waiterBytes               = 32 << 10
	leastWaiters, mostWaiters = 1024, 8192
	// The next waiter to enter is the best of so many tenants'.
	fewTenants = 8
)

// A Semaphore bounds the bytes that requests hold at once, and shares them between tenants.
//
// A tenant may hold no more than is still free. So one greedy tenant gets half
// of the capacity, two get a third each, and a tenant that holds little always
// finds room at once. Backfill is counted apart from a tenant's live data, and
// enters only while half of the capacity is free. Of those that wait, live data
// goes first, and then whoever has lately been given least.
//
// What is under way is also what the processors have to do, so a Semaphore can share those too: see [Semaphore.Pace].
type Semaphore struct {
	mu       sync.Mutex
	capacity int
	used     int
	// A huge request counts as a quarter of the capacity, so that it can enter
	// beside others. The rest of all such requests is here, and has a bound of its own.
	beyond  int
	pacer   *pacer // nil unless the Semaphore is paced
	shares  map[shareKey]*share
	queued  []*share // those that have waiters
	cursor  int      // goes round queued
	waiters int
	// maxWaiters is how many may wait. A tenant may have a quarter of them.
	maxWaiters int

	// released holds the permits that found mu taken. Nobody who asks for room takes releasedMu.
	releasedMu sync.Mutex
	released   []Permit
}

type shareKey struct {
	tenant   string
	backfill bool
}

type share struct {
	shareKey
	held int
	flow
	waiters  list.List // of *waiter
	position int       // in the Semaphore's queued, while it has any
	// refusedAt is when it last had a request refused for want of room.
	refusedAt time.Time
}

type waiter struct {
	bytes   int
	since   time.Time
	entered chan Permit
}

// A Permit is the room that one request holds.
type Permit struct {
	semaphore     *Semaphore
	share         *share
	bytes, beyond int
	stamp         stamp
}

// NewSemaphore returns a Semaphore for so many bytes.
func NewSemaphore(capacity int) *Semaphore {
	return &Semaphore{capacity: capacity, maxWaiters: min(max(capacity/waiterBytes, leastWaiters), mostWaiters), shares: map[shareKey]*share{}}
}

// Tick sets the capacity, and lets what tenants were given fade. It is to be
// called about ten times a second. Permits already given stay.
func (g *Semaphore) Tick(capacity int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.capacity = capacity
	for key, s := range g.shares {
		s.recent *= decay
		if s.held+s.waiters.Len() == 0 && s.recent+s.usual < 1 {
			delete(g.shares, key)
		}
	}
	for range len(g.queued)/fewTenants + 1 {
		g.serve(nil)
	}
}

// Load returns the bytes held and the number of requests waiting.
func (g *Semaphore) Load() (bytes, waiting int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.used + g.beyond, g.waiters
}

// RefuseIfBacklogged refuses a tenant whose queue moves too slowly for one more request, which then need not even be read.
func (g *Semaphore) RefuseIfBacklogged(tenant string, backfill bool) *Refusal {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.shares[shareKey{tenant, backfill}]
	if s != nil && s.waiters.Len() > 0 && time.Since(s.refusedAt) < 2*maxWait && time.Since(s.first().since) > shortWait {
		return g.refuse(s)
	}
	return nil
}

// TryAcquire takes room if the tenant can have it at once.
func (g *Semaphore) TryAcquire(tenant string, backfill bool, bytes int) (Permit, bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.try(g.shareOf(tenant, backfill), bytes)
}

// Acquire takes room, and waits some seconds for it if need be.
func (g *Semaphore) Acquire(ctx context.Context, tenant string, backfill bool, bytes int) (Permit, *Refusal) {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.shareOf(tenant, backfill)
	if permit, ok := g.try(s, bytes); ok {
		return permit, nil
	}
	if s.waiters.Len() >= g.maxWaiters/4 || (g.waiters >= g.maxWaiters && s.waiters.Len() > 0) {
		return Permit{}, g.refuse(s)
	}
	w := &waiter{bytes: bytes, since: time.Now(), entered: make(chan Permit, 1)}
	place := s.waiters.PushBack(w)
	g.waiters++
	if s.waiters.Len() == 1 {
		g.queue(s)
	}
	g.mu.Unlock()
	permit, entered := w.await(ctx)
	g.mu.Lock()
	switch {
	case entered:
		return permit, nil
	case len(w.entered) > 0:
		return <-w.entered, nil
	}
	g.dismiss(s, place)
	g.serve(s)
	return Permit{}, g.refuse(s)
}

func (w *waiter) await(ctx context.Context) (Permit, bool) {
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	select {
	case permit := <-w.entered:
		return permit, true
	case <-ctx.Done():
		return Permit{}, false
	}
}

// Resize changes the room that p holds, without waiting. It may go twice as
// far as Acquire would, since the request is already under way.
func (p *Permit) Resize(bytes int) *Refusal {
	g, s := p.semaphore, p.share
	g.mu.Lock()
	defer g.mu.Unlock()
	within, beyond := g.split(bytes)
	more := within - p.bytes
	if (more > 0 && s.held+more > 2*(g.capacity-g.used-more)) || (beyond > p.beyond && !g.fitsBeyond(p.beyond, beyond)) {
		return g.refuse(s)
	}
	s.recent = max(0, s.recent+float64(bytes-p.bytes-p.beyond))
	p.hold(within, beyond)
	if more < 0 {
		g.serve(s)
	}
	return nil
}

// Release gives the room back. p must not be used again. It never waits, since the log's loop
// calls it: in a rush thousands queue for the Semaphore's lock, and then the room comes back a little later.
func (p *Permit) Release() {
	g := p.semaphore
	if g.mu.TryLock() {
		defer g.mu.Unlock()
		p.releaseLocked()
		return
	}
	g.releasedMu.Lock()
	defer g.releasedMu.Unlock()
	g.released = append(g.released, *p)
	if len(g.released) == 1 {
		go g.collect()
	}
}

// collect takes back all those permits for one wait at the lock.
func (g *Semaphore) collect() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.releasedMu.Lock()
	left := g.released
	g.released = nil
	g.releasedMu.Unlock()
	for i := range left {
		left[i].releaseLocked()
	}
}

func (p *Permit) releaseLocked() {
	p.hold(0, 0)
	p.semaphore.serve(p.share)
}

func (p *Permit) hold(within, beyond int) {
	g := p.semaphore
	if g.pacer != nil {
		g.pacer.resized(p.stamp, p.bytes+p.beyond, within+beyond)
	}
	p.share.held += within - p.bytes
	g.used += within - p.bytes
	g.beyond += beyond - p.beyond
	p.bytes = within
	p.beyond = beyond
}

func (g *Semaphore) split(bytes int) (within, beyond int) {
	within = max(1, min(bytes, g.capacity/4))
	return within, max(0, bytes-within)
}

func (g *Semaphore) fitsBeyond(has, wants int) bool {
	others := g.beyond - has
	return wants == 0 || others == 0 || others+wants <= g.capacity
}

func (g *Semaphore) shareOf(tenant string, backfill bool) *share {
	key := shareKey{tenant, backfill}
	s := g.shares[key]
	if s == nil {
		s = &share{shareKey: key}
		g.shares[key] = s
	}
	return s
}

func (g *Semaphore) try(s *share, bytes int) (Permit, bool) {
	if s.waiters.Len() > 0 || !g.fits(s, bytes) {
		return Permit{}, false
	}
	return g.start(s, bytes), true
}

func (g *Semaphore) fits(s *share, bytes int) bool {
	within, beyond := g.split(bytes)
	free := g.capacity - g.used - within
	switch {
	case g.used == 0:
		return true
	case s.backfill && free < g.capacity/2, g.pacer != nil && !g.pacer.allows(s, bytes):
		return false
	}
	return s.held+within <= free && g.fitsBeyond(0, beyond)
}

func (g *Semaphore) start(s *share, bytes int) Permit {
	p := Permit{semaphore: g, share: s}
	if g.pacer != nil {
		p.stamp = g.pacer.started(s, bytes)
	}
	s.recent += float64(bytes)
	p.hold(g.split(bytes))
	return p
}

// serve lets waiters in for as long as one fits. It is called for every request, and from within the log's loop,
// so it chooses among only a few tenants, in rotation, and the one that has made room, which may have most of the waiters.
func (g *Semaphore) serve(freed *share) {
	for len(g.queued) > 0 {
		next := g.better(nil, freed)
		for range min(fewTenants, len(g.queued)) {
			next = g.better(next, g.queued[g.cursor%len(g.queued)])
			g.cursor++
		}
		if next == nil {
			return
		}
		w := next.first()
		w.entered <- g.start(next, w.bytes)
		g.dismiss(next, next.waiters.Front())
	}
}

// better returns s if it has a waiter that fits, and that goes before those of best.
func (g *Semaphore) better(best, s *share) *share {
	if s != nil && s.waiters.Len() > 0 && (best == nil || s.before(best)) && g.fits(s, s.first().bytes) {
		return s
	}
	return best
}

func (s *share) first() *waiter { return s.waiters.Front().Value.(*waiter) }

func (s *share) before(other *share) bool {
	if s.backfill != other.backfill {
		return other.backfill
	}
	return s.excess() < other.excess()
}

// queue mixes the tenants once serve sees only some of them. Those that come
// together tend to be alike, and the best of a few must not be the best of the greedy.
func (g *Semaphore) queue(s *share) {
	s.position = len(g.queued)
	g.queued = append(g.queued, s)
	if len(g.queued) > fewTenants {
		g.swap(s.position, rand.IntN(len(g.queued)))
	}
}

func (g *Semaphore) dismiss(s *share, place *list.Element) {
	s.waiters.Remove(place)
	g.waiters--
	if s.waiters.Len() == 0 {
		last := len(g.queued) - 1
		g.swap(s.position, last)
		g.queued[last] = nil
		g.queued = g.queued[:last]
	}
}

func (g *Semaphore) swap(i, j int) {
	g.queued[i], g.queued[j] = g.queued[j], g.queued[i]
	g.queued[i].position, g.queued[j].position = i, j
}

func (g *Semaphore) refuse(s *share) *Refusal {
	s.refusedAt = time.Now()
	// The more senders there are, the longer each must stay away, or their retries alone would fill the node.
	return Refuse(Overload, 5*time.Second+time.Duration(g.waiters)*10*time.Millisecond,
		"this node is taking all the writes that it can: it holds %d KiB of them, %d KiB from tenant %s, which has %d more requests waiting",
		g.used>>10, s.held>>10, s.tenant, s.waiters.Len())
}
