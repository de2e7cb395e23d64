package budget

import (
	"context"
	"sync"
	"sync/atomic"
)

// The limits on memory.
const (
	// QueryMemory is a tenant's share. For a Lease from a Reserve, it is the most that any query may hold.
	QueryMemory = "memory"
	// NodeMemory is the one Limit that is not the tenant's fault.
	NodeMemory = "node_memory"
)

// Memory is the bytes that a node's queries may hold between them. A tenant may
// hold as much as it leaves free: half if it is alone, and a third each for two.
// So there is always room for a newcomer, and the greediest is refused first.
type Memory struct {
	size     int64
	nodeFree func() int64

	mu       sync.Mutex
	shared   int64 // held by all tenants
	reserved int64 // held from Reserves
	held     map[string]int64
}

// NewMemory returns a pool of size bytes. If nodeFree is not nil, it says how
// much the whole node has left, and the pool shrinks to half of that.
func NewMemory(size int64, nodeFree func() int64) *Memory {
	if nodeFree == nil {
		nodeFree = func() int64 { return 4 * size }
	}
	return &Memory{size: size, nodeFree: nodeFree, held: map[string]int64{}}
}

// Most is the most that one query can ever hold.
func (m *Memory) Most() int64 { return m.size / 2 }

// allowance is what each query may use without asking, so that small queries are
// never refused because of large ones. A full house of them must fit a small node too.
func (m *Memory) allowance() int64 { return min(1<<20, m.size/256) }

// Used is how much is held now.
func (m *Memory) Used() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.shared + m.reserved
}

// Lease is one query's memory. It is safe for concurrent use.
type Lease struct {
	pool    *Memory
	tenant  string
	reserve *Reserve // nil if it is part of the tenant's share
	asked   atomic.Int64

	// Guarded by pool.mu:
	held              int64
	crowded, released bool
}

// Lease starts an empty Lease.
func (m *Memory) Lease(tenant string) *Lease { return &Lease{pool: m, tenant: tenant} }

// Grow accounts for n more bytes, or refuses them.
func (l *Lease) Grow(n int64) error {
	m := l.pool
	if n == 0 || l.asked.Add(n) <= m.allowance() {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return l.take(n)
}

// Borrow takes between least and most bytes for a while, and returns how many. It leaves
// a quarter of what the lease could still get, for whatever the borrower produces.
func (l *Lease) Borrow(least, most int64) (n int64, giveBack func(), err error) {
	m := l.pool
	m.mu.Lock()
	defer m.mu.Unlock()
	if least > (m.Most()-l.held)/4*3 {
		return 0, nil, m.tooLarge()
	}
	available := m.nodeFree() - m.reserved
	if l.reserve == nil {
		available = (min(m.size, m.nodeFree()/2) - m.shared - m.held[l.tenant]) / 2
	}
	n = max(least, min(most, min(available, m.Most()-l.held)/4*3))
	if err := l.take(n); err != nil {
		return 0, nil, err
	}
	return n, func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		l.give(n)
	}, nil
}

// take and give are called with the pool's lock held.
func (l *Lease) take(n int64) error {
	m := l.pool
	switch need := l.held + n; {
	case l.released:
		return nil
	case need > m.Most():
		return m.tooLarge()
	case l.reserve != nil:
		if m.reserved+n > m.nodeFree() {
			return nodeIsFull()
		}
		m.reserved += n
	default:
		if err := m.share(l, n); err != nil {
			l.crowded = true
			return err
		}
	}
	l.held += n
	return nil
}

func (l *Lease) give(n int64) {
	m := l.pool
	switch {
	case l.released:
		return
	case l.reserve != nil:
		m.reserved -= n
	default:
		m.shared -= n
		m.held[l.tenant] -= n
		if m.held[l.tenant] == 0 {
			delete(m.held, l.tenant)
		}
	}
	l.held -= n
}

func (m *Memory) tooLarge() error {
	return Exceeded(QueryMemory, "it needs over %d MiB on one node; %s", m.Most()>>20, needLess)
}

const needLess = "select fewer series, aggregate, or use a shorter range or a longer step"

func nodeIsFull() error {
	return Exceeded(NodeMemory, "other work has filled a node's memory; try again shortly")
}

// share takes n bytes out of a tenant's share.
func (m *Memory) share(l *Lease, n int64) error {
	held := m.held[l.tenant]
	left := m.nodeFree()
	free := max(0, min(m.size, left/2)-m.shared)
	switch {
	case held+n <= free-n:
		m.held[l.tenant] += n
		m.shared += n
		return nil
	case held+n <= m.size-m.shared-n && left+m.shared < m.Most():
		return nodeIsFull()
	}
	return Exceeded(QueryMemory, "it needs over %d MiB on one node, where this tenant's other queries hold %d MiB and %d MiB are free; %s",
		(l.held+n)>>20, (held-l.held)>>20, free>>20, needLess)
}

// Crowded reports whether the lease was refused what it would have got on an idle node.
func (l *Lease) Crowded() bool {
	l.pool.mu.Lock()
	defer l.pool.mu.Unlock()
	return l.crowded
}

// Release gives everything back for good.
func (l *Lease) Release() {
	m := l.pool
	m.mu.Lock()
	defer m.mu.Unlock()
	l.give(l.held)
	if l.reserve != nil && !l.released {
		<-l.reserve.taken
	}
	l.released = true
}

// Reserve is room beside the tenants' shares for one query at a time, first come
// first served. A rule that has been crowded out starts again there, so neither
// dashboards nor other rules can keep it from finishing.
type Reserve struct {
	pool  *Memory
	taken chan struct{}
}

// NewReserve returns a Reserve that is free.
func (m *Memory) NewReserve() *Reserve { return &Reserve{pool: m, taken: make(chan struct{}, 1)} }

// Lease waits for the reserve. Its caller must hold nothing that the query before it could need.
func (r *Reserve) Lease(ctx context.Context) (*Lease, error) {
	select {
	case r.taken <- struct{}{}:
		return &Lease{pool: r.pool, reserve: r}, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
