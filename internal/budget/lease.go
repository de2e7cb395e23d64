package budget

import (
	"sync/atomic"
)

// The limits on memory.
const (
	// QueryMemory is a tenant's share. For a Lease of the reserve, it is the most that any query may hold.
	QueryMemory = "memory"
	// NodeMemory is the one Limit that is not the tenant's fault.
	NodeMemory = "node_memory"
)

// allowance is what each query may use without asking, so that small queries are
// never refused because of large ones. A full house of them must fit a small node too.
func (p *Pool) allowance() int64 { return min(1<<20, p.size/256) }

// Lease is one query's memory. It is safe for concurrent use.
type Lease struct {
	pool   *Pool
	holder Holder
	// leaveReserve is nil if the lease is part of the tenant's share.
	leaveReserve func()
	asked        atomic.Int64

	// Guarded by pool.mu:
	held                int64
	contended, released bool
}

// Lease starts an empty Lease.
func (p *Pool) Lease(tenant string) *Lease { return &Lease{pool: p, holder: Holder{Tenant: tenant}} }

// Reserve starts an empty Lease outside the tenants' shares, which may take all that the node has free. A rule that
// has found its share taken starts again with one, so that neither dashboards nor other rules can keep it from finishing.
// The caller must have waited its turn for that, and leave is called when the Lease is released.
func (p *Pool) Reserve(leave func()) *Lease { return &Lease{pool: p, leaveReserve: leave} }

// Grow accounts for n more bytes, or refuses them.
func (l *Lease) Grow(n int64) error {
	p := l.pool
	if n == 0 || l.asked.Add(n) <= p.allowance() {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return l.take(n)
}

// Borrow takes between least and most bytes for a while, and returns how many. It leaves
// a quarter of what the lease could still get, for whatever the borrower produces.
func (l *Lease) Borrow(least, most int64) (n int64, giveBack func(), err error) {
	p := l.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if least > (p.Most()-l.held)/4*3 {
		return 0, nil, p.tooLarge()
	}
	available := p.budget.free() - p.reserved
	if l.leaveReserve == nil {
		available = p.available(l.holder, p.Size())
	}
	n = max(least, min(most, min(available, p.Most()-l.held)/4*3))
	if err := l.take(n); err != nil {
		return 0, nil, err
	}
	return n, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		l.give(n)
	}, nil
}

// Checkpoint returns a function that gives back all that the lease grows by from now on.
func (l *Lease) Checkpoint() (giveBack func()) {
	p := l.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	held, asked := l.held, l.asked.Load()
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		l.give(max(0, l.held-held))
		l.asked.Store(asked)
	}
}

// take and give are called with the pool's lock held.
func (l *Lease) take(n int64) error {
	p := l.pool
	switch need := l.held + n; {
	case l.released:
		return nil
	case need > p.Most():
		return p.tooLarge()
	case l.leaveReserve != nil:
		if p.reserved+n > p.budget.free() {
			return nodeIsFull()
		}
		p.reserved += n
	default:
		if err := p.share(l, n); err != nil {
			l.contended = true
			return err
		}
	}
	l.held += n
	return nil
}

func (l *Lease) give(n int64) {
	p := l.pool
	switch {
	case l.released:
		return
	case l.leaveReserve != nil:
		p.reserved -= n
	default:
		p.give(l.holder, n)
	}
	l.held -= n
}

func (p *Pool) tooLarge() error {
	return Exceeded(QueryMemory, "it needs over %d MiB on one node; %s", p.Most()>>20, needLess)
}

const needLess = "select fewer series, aggregate, or use a shorter range or a longer step"

func nodeIsFull() error {
	return Exceeded(NodeMemory, "other work has filled a node's memory; try again shortly")
}

// share takes n bytes out of a tenant's share.
func (p *Pool) share(l *Lease, n int64) error {
	if p.take(l.holder, n) {
		return nil
	}
	held := p.like(l.holder)[l.holder.Tenant]
	if n <= p.available(l.holder, p.size) && p.budget.free()+p.shared < p.Most() {
		return nodeIsFull()
	}
	free := max(0, p.Size()-p.shared)
	return Exceeded(QueryMemory, "it needs over %d MiB on one node, where this tenant's other queries hold %d MiB and %d MiB are free; %s",
		(l.held+n)>>20, (held-l.held)>>20, free>>20, needLess)
}

// Contended reports whether the lease was refused what it would have got on an idle node.
func (l *Lease) Contended() bool {
	l.pool.mu.Lock()
	defer l.pool.mu.Unlock()
	return l.contended
}

// Release gives everything back for good.
func (l *Lease) Release() {
	p := l.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	l.give(l.held)
	if l.leaveReserve != nil && !l.released {
		l.leaveReserve()
	}
	l.released = true
}
