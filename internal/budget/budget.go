// Package budget shares a node's memory between the work that clients ask for.
//
// Most of a node's memory holds series, which cannot be given up once they are stored. A [Budget] watches how much is
// left, and has one rule for everything else: each use has a [Portion] of the memory, which tenants divide by [Share].
// Work under way takes its memory from a [Pool], which is its whole Portion until half of the memory is in use, and then
// shrinks with what is free.
//
// Series are judged by the [Fullness] of their fullest replica, and by each tenant's [Holding].
//
// Nothing waits here. Whoever is refused reports that to its client, or waits in package scheduler and tries again.
package budget

import (
	"sync"
	"sync/atomic"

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
	// Standing holds what replicas keep of large scans for the same purpose.
	Standing *Pool
	// Windows holds what rules keep of their long windows for their next evaluation.
	Windows *Pool

	limit   int64
	history historyPromise
	tenants tenantCount
	// left is negative on a node that is over its limit.
	left   func() int64
	owed   atomic.Int64
	census atomic.Pointer[census]
	growth
}

// New returns a Budget of limit bytes. left says how many are left, or how many too many are in use, and must be cheap.
func New(c clock.Clock, limit int64, left func() int64) *Budget {
	b := &Budget{limit: limit, left: left, growth: growth{clock: c, asked: map[string]float64{}, granted: map[string]float64{}}}
	b.census.Store(&census{})
	// The points of existing series always have a way in, so the pools of writes never shrink to nothing.
	floor := limit / 16
	b.Bodies = b.newPool(bodies, floor)
	b.Writes = b.newPool(writes, floor)
	b.Proposals = b.newPool(proposals, floor)
	b.Queries = b.newPool(queries, 0)
	b.Results = b.newPool(results, 0)
	b.Standing = b.newPool(standing, 0)
	b.Windows = b.newPool(windows, 0)
	b.Notifications = b.newPool(notifications, limit/2)
	b.Retries = b.newPool(retries, limit/2)
	return b
}

// Limit is the node's memory.
func (b *Budget) Limit() int64 { return b.limit }

func (b *Budget) free() int64 { return max(0, b.left()) }
func (b *Budget) used() int64 { return b.limit - b.left() }

// newPool returns a Pool that has a portion of the memory, which it never takes to be less than floor.
func (b *Budget) newPool(portion Portion, floor int64) *Pool {
	return &Pool{budget: b, portion: portion, floor: floor, size: portion.Of(b.limit), live: map[string]int64{}, backfills: map[string]int64{}}
}

// A Pool is the memory for one use.
type Pool struct {
	budget  *Budget
	portion Portion
	floor   int64
	size    int64 // on a node that has memory to spare

	mu       sync.Mutex
	shared   int64 // held by all tenants
	backfill int64 // the part of shared that is backfill
	reserved int64 // held by leases of a reserve
	// isOverdrawn says that someone has the overdraft.
	isOverdrawn bool
	// live and backfills have what each tenant holds. A key that is only a string takes half the time of a Holder.
	live, backfills map[string]int64
}

// A Holder has one share of a Pool. A tenant's backfill is counted apart, so that it cannot crowd out its live data,
// and all backfill together gets half of the Pool at most.
type Holder struct {
	Tenant   string
	Backfill bool
}

// Size is how large the Pool is just now.
func (p *Pool) Size() int64 { return min(p.size, p.portion.Of(max(p.floor, 2*p.budget.free()))) }

// Most is the most that one holder can ever have.
func (p *Pool) Most() int64 { return Share(p.size, 0) }

// MostNow is the most that one holder could have just now, if no other had any.
func (p *Pool) MostNow() int64 { return Share(p.Size(), 0) }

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

// Overdraw lets one user of the Pool at a time have more than any share, by n bytes at each call, while the node stays short
// of critical. Unless the caller has the overdraft already, it gets it by succeeding, and must then call EndOverdraft.
func (p *Pool) Overdraw(n int64, hasOverdraft bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if (p.isOverdrawn && !hasOverdraft) || (n > 0 && p.budget.Fullness()+float64(n)/float64(p.budget.limit) >= critical) {
		return false
	}
	p.isOverdrawn = true
	return true
}

// EndOverdraft leaves the overdraft to the next.
func (p *Pool) EndOverdraft() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.isOverdrawn = false
}

// like returns what the holders of h's kind have.
func (p *Pool) like(h Holder) map[string]int64 {
	if h.Backfill {
		return p.backfills
	}
	return p.live
}

// available is how much more a holder may have if the Pool is of the given size.
func (p *Pool) available(h Holder, size int64) int64 {
	held := p.like(h)[h.Tenant]
	others := p.shared - held
	if !h.Backfill {
		// The Pool may have shrunk since backfill took its half, and mostly does so because of that backfill.
		others -= max(0, p.backfill-size/2)
	}
	return Share(size, others) - held
}

func (p *Pool) take(h Holder, n int64) bool {
	if n > p.available(h, p.Size()) {
		return false
	}
	if h.Backfill {
		if p.backfill+n > p.Size()/2 {
			return false
		}
		p.backfill += n
	}
	p.like(h)[h.Tenant] += n
	p.shared += n
	return true
}

func (p *Pool) give(h Holder, n int64) {
	if h.Backfill {
		p.backfill -= n
	}
	p.shared -= n
	if held := p.like(h); held[h.Tenant] == n {
		delete(held, h.Tenant)
	} else {
		held[h.Tenant] -= n
	}
}
