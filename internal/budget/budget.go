// Package budget shares a node's memory between the work that clients ask for.
//
// Most of a node's memory holds series, which cannot be given up once they are stored. A [Budget] watches how much is
// left, and has one rule for everything else: each use has a [Pool], which is a fixed share of the limit until half of
// the memory is in use, and then shrinks with what is free. Within a Pool, a tenant may hold no more than it leaves
// free. So one tenant gets half, two get a third each, and there is always room for a newcomer.
//
// Nothing waits here. Whoever is refused reports that to its client, or waits in package scheduler and tries again.
package budget

import (
	"sync"

	"github.com/harborlight/tidemark/internal/clock"
)

// A Budget is one node's memory. It is safe for concurrent use.
type Budget struct {
	// Bodies holds the bodies of writes as they arrive, Writes holds them from their decoding to their answer, and
	// Proposals holds the entries that a leader has proposed.
	Bodies, Writes, Proposals *Pool
	// Queries holds what queries and rules read and compute, and their sandboxes.
	Queries *Pool
	// Notifications holds what the pagers are sending to their receivers, and Retries what they are sending again.
	Notifications, Retries *Pool
	// Results holds the answers that are kept for a panel's next refresh.
	Results *Pool

	limit int64
	free  func() int64
	growth
}

// New returns a Budget of limit bytes. free says how many are left, and must be cheap.
func New(c clock.Clock, limit int64, free func() int64) *Budget {
	b := &Budget{limit: limit, free: free, growth: growth{clock: c, asked: map[string]float64{}}}
	// The points of existing series always have a way in, so the pools of writes never shrink to nothing.
	floor := limit / 16
	b.Bodies = b.newPool(8, floor)
	b.Writes = b.newPool(4, floor)
	b.Proposals = b.newPool(16, floor)
	b.Queries = b.newPool(4, 0)
	b.Results = b.newPool(64, 0)
	b.Notifications = b.newPool(16, limit/2)
	b.Retries = b.newPool(32, limit/2)
	return b
}

// newPool returns a Pool that has one of so many parts of the memory, which it never takes to be less than floor.
func (b *Budget) newPool(parts, floor int64) *Pool {
	return &Pool{budget: b, parts: parts, floor: floor, size: b.limit / parts, held: map[Holder]int64{}}
}

// A Pool is the memory for one use.
type Pool struct {
	budget       *Budget
	parts, floor int64
	size         int64 // on a node that has memory to spare

	mu       sync.Mutex
	shared   int64 // held by all tenants
	backfill int64 // the part of shared that is backfill
	reserved int64 // held by leases of a reserve
	held     map[Holder]int64
}

// A Holder has one share of a Pool. A tenant's backfill is counted apart, so that it cannot crowd out its live data,
// and all backfill together gets half of the Pool at most.
type Holder struct {
	Tenant   string
	Backfill bool
}

// Size is how large the Pool is just now.
func (p *Pool) Size() int64 { return min(p.size, max(p.floor, 2*p.budget.free())/p.parts) }

// Most is the most that one holder can ever have.
func (p *Pool) Most() int64 { return p.size / 2 }

// Used is how much is held now.
func (p *Pool) Used() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.shared + p.reserved
}

// Take adds n bytes to what a holder has, unless that would be more than its share.
func (p *Pool) Take(h Holder, n int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.take(h, n)
}

// Give returns n of the bytes that a holder has taken.
func (p *Pool) Give(h Holder, n int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.give(h, n)
}

func (p *Pool) take(h Holder, n int64) bool {
	if p.held[h]+n > p.Size()-p.shared-n {
		return false
	}
	if h.Backfill {
		if p.backfill+n > p.Size()/2 {
			return false
		}
		p.backfill += n
	}
	p.held[h] += n
	p.shared += n
	return true
}

func (p *Pool) give(h Holder, n int64) {
	if h.Backfill {
		p.backfill -= n
	}
	p.shared -= n
	p.held[h] -= n
	if p.held[h] == 0 {
		delete(p.held, h)
	}
}
