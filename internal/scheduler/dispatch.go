package scheduler

import (
	"cmp"
	"container/heap"
	"maps"
	"math"
	"slices"
	"time"
)

// This file has what a Queue does with its lock held.

// lock takes the Queue's lock, and reads the clock and the pressure for what follows.
func (q *Queue) lock() {
	q.mu.Lock()
	now := q.scheduler.clock.Mono()
	q.released *= math.Exp(-(now - q.now).Seconds())
	q.now = now
	q.pressure = q.scheduler.machine.Pressure()
	q.foreground.advance(now, q.pressure)
	q.background.advance(now, q.pressure)
	if q.foreground.recent < seldom {
		q.resumingUntil = now + resumingFor
	}
	if now-q.prunedAt > usualPeriod {
		q.prunedAt = now
		q.foreground.shareOfSeries = 0
		maps.DeleteFunc(q.flows, func(_ Flow, f *flow) bool {
			return f.held == 0 && len(f.waiters) == 0 && now-f.updated > 3*usualPeriod
		})
	}
}

func (q *Queue) flowOf(key Flow) *flow {
	f := q.flows[key]
	if f == nil {
		f = &flow{Flow: key, class: &q.foreground, position: -1}
		if key.Background {
			f.class = &q.background
		}
		q.flows[key] = f
	}
	f.advance(q.now, q.pressure)
	return f
}

// try grants a claim if there is room for it and nobody could have a better one.
func (q *Queue) try(f *flow, c *Claim) (Permit, bool) {
	c.Size = max(1, min(c.Size, q.cfg.Room()/4))
	c.cost = cmp.Or(c.cost, turnLength)
	f.shareOfSeries = c.shareOfSeries
	f.class.shareOfSeries = max(f.class.shareOfSeries, c.shareOfSeries)
	if len(f.waiters)+len(q.foreground.ready)+len(q.background.ready) > 0 || q.windowIsFull(f) || !q.fits(f, c) || q.pause(f) > 0 {
		return Permit{}, false
	}
	return q.grant(f, c), true
}

func (q *Queue) windowIsFull(f *flow) bool {
	window := q.cfg.window(q.released)
	if q.isFavoured(f) {
		return q.favoured >= favouredWindows*window
	}
	if q.isResuming(f) {
		window *= resumingWindows
	}
	return q.used.Load() >= window
}

// isResuming reports whether a flow is live writes soon after a start or a silence. No tenant has a usual rate then,
// and each may have a backlog, so going beyond the usual is no sign of a surge.
func (q *Queue) isResuming(f *flow) bool {
	return q.cfg.favoursUsual && !f.Background && q.now < q.resumingUntil
}

// isPressed reports whether a resuming flow goes ahead because its oldest claim has waited long. Equal shares would
// leave the largest tenant until last, and refuse it though there may be time for all. A flow that has been refused
// loses that right, or a flood would have it.
func (q *Queue) isPressed(f *flow) bool {
	return q.isResuming(f) && q.now >= f.overloadedUntil && q.now-f.waiters[0].since > shortWait
}

func (q *Queue) isFavoured(f *flow) bool { return q.cfg.favoursUsual && !f.Background && f.isUsual() }

// fits reports whether a claim is within its flow's share of the room.
func (q *Queue) fits(f *flow, c *Claim) bool {
	used := q.used.Load()
	if q.cfg.favoursUsual && f.Background && f.class.held+c.Size > q.cfg.Room()/2 {
		return false
	}
	return !f.atLimit(c) && (used == 0 || f.held+c.Size <= q.cfg.Room()-used-c.Size)
}

func (f *flow) atLimit(c *Claim) bool { return c.Limit > 0 && f.held >= c.Limit }

// pause returns how long a flow must wait because it is paced.
func (q *Queue) pause(f *flow) time.Duration {
	if f.debt+f.class.debt == 0 || !q.isPaced(f) {
		return 0
	}
	cores := q.scheduler.Cores()
	forAll := f.class.pause(cores)
	if forAll > 0 {
		f.class.delayedUntil = q.now + recentPeriod
	}
	return max(f.pause(cores), forAll)
}

// isPaced reports whether a flow is paced just now, and if so sets the rates that it and its class are allowed.
//
// A tenant is entitled to twice its usual usage, and to a quarter of what all the others use together, so that none is
// paced for being large. A node that has just started knows neither, so dashboards are also entitled to cores in
// proportion to their tenant's series. Background work and large queries are paced as a whole too, since many modest
// tenants can make a flood together.
func (q *Queue) isPaced(f *flow) bool {
	others := q.foreground.usage
	if !f.Background {
		others = others.minus(f.usage)
	}
	if q.cfg.paces == nil || !q.cfg.paces(others) {
		return false
	}
	cores := q.scheduler.Cores()
	extra := spare(cores, q.cfg.spareShare, q.pressure)
	forDashboards := dashboardShare * float64(cores)
	f.rate = max(2*f.usual, f.class.minus(f.usage).recent/4, forDashboards*f.shareOfSeries) + extra
	f.class.rate = 2*f.class.usual + forDashboards*f.class.shareOfSeries + classShares*extra
	return true
}

func (q *Queue) charge(f *flow, cost time.Duration) {
	f.advance(q.now, q.pressure)
	paced := q.isPaced(f)
	f.charge(cost, paced)
	f.class.charge(cost, paced && (f.Background || q.cfg.pacesAll))
	if f.Background {
		cost *= backgroundWeight
	}
	f.class.served += cost
}

// grant charges a claim's cost in advance, so that room which falls free all at once does not all go to one tenant.
func (q *Queue) grant(f *flow, c *Claim) Permit {
	p := Permit{queue: q, flow: f, size: c.Size}
	if q.isFavoured(f) {
		p.favoured = c.Size
	}
	f.held += p.size
	f.class.held += p.size
	q.used.Add(p.size)
	q.favoured += p.favoured
	q.charge(f, c.cost)
	return p
}

func (q *Queue) release(p Permit, correction time.Duration) {
	// In a queue that is served in order, it is here that clients give up: each gets in just before its time is up.
	if p.late != nil && p.late.Err() != nil {
		p.flow.overloadedUntil = q.now + overloadedFor
	}
	p.flow.held -= p.size
	p.flow.class.held -= p.size
	q.used.Add(-p.size)
	q.favoured -= p.favoured
	q.released += float64(p.size)
	if correction != 0 {
		q.charge(p.flow, correction)
	}
	q.reconsider(p.flow)
	// The room may be what a blocked flow lacks. Thousands may be blocked, so only a few are tried, chosen at random.
	q.unblock(4)
}

// unblock gives at most so many of the blocked flows another chance.
func (q *Queue) unblock(most int) {
	for f := range q.blocked {
		if most == 0 {
			return
		}
		q.reconsider(f)
		most--
	}
}

// join returns a waiter for a claim. If the Queue is too long, the waiter has its refusal already.
func (q *Queue) join(f *flow, c Claim) *waiter {
	q.arrivals++
	w := &waiter{Claim: c, flow: f, since: q.now, arrival: q.arrivals, position: -1, answer: make(chan error, 1)}
	bounded := c.MaxWait > 0
	if bounded && q.tooLong(f, c.MaxWaiting) {
		f.overloadedUntil = q.now + overloadedFor
	}
	q.refuseLate(f)
	if bounded && q.tooLong(f, c.MaxWaiting) {
		w.answer <- w.refusal()
	} else {
		heap.Push(&f.waiters, w)
		q.waiting++
	}
	if f.position < 0 || len(f.waiters) == 0 {
		q.reconsider(f)
	}
	return w
}

// noteDelay keeps what a flow uses just now from becoming usual at the ordinary rate.
func (q *Queue) noteDelay(f *flow) {
	f.delayedUntil = q.now + recentPeriod
	if !q.cfg.pacesAll {
		f.class.delayedUntil = f.delayedUntil
	}
}

func (q *Queue) tooLong(f *flow, limit int) bool {
	return len(f.waiters) >= cmp.Or(limit, maxWaiting/4) || (q.waiting >= maxWaiting && len(f.waiters) > 0)
}

// refuseLate keeps the queue of an overloaded flow short.
func (q *Queue) refuseLate(f *flow) {
	for len(f.waiters) > 0 && q.isLate(f.waiters[0]) {
		w := f.waiters[0]
		if !w.Interactive {
			f.overloadedUntil = q.now + overloadedFor
		}
		q.answer(w, w.refusal())
	}
}

func (q *Queue) isLate(w *waiter) bool {
	patience := cmp.Or(w.patience, shortWait)
	if w.Interactive {
		patience = overdue
	}
	return w.MaxWait > 0 && q.now-w.since > patience && q.isOverloaded(w.flow)
}

func (q *Queue) isOverloaded(f *flow) bool {
	return q.now < f.overloadedUntil || (f.waiters[0].Interactive && len(f.waiters) >= backedUp)
}

// nextOf returns the waiter of a flow that is to be served next, or nil. Only newcomers get Interactive claims refused,
// so that a burst of them is served in full.
func (q *Queue) nextOf(f *flow) *waiter {
	if !f.waiters[0].Interactive {
		q.refuseLate(f)
	}
	if len(f.waiters) == 0 {
		return nil
	}
	first := f.waiters[0]
	if first.Interactive && q.now-first.since > stale && q.isOverloaded(f) {
		return slices.MaxFunc(f.waiters, func(a, b *waiter) int { return cmp.Compare(a.arrival, b.arrival) })
	}
	return first
}

func (w *waiter) refusal() error {
	if w.flow.atLimit(&w.Claim) {
		return ErrAtLimit
	}
	return ErrFull
}

func (q *Queue) answer(w *waiter, err error) {
	heap.Remove(&w.flow.waiters, w.position)
	q.waiting--
	w.answer <- err
}

// reconsider puts a flow in its place among the ready ones if it has waiters, and otherwise nowhere.
func (q *Queue) reconsider(f *flow) {
	delete(q.blocked, f)
	if f.position >= 0 {
		heap.Remove(&f.class.ready, f.position)
	}
	if len(f.waiters) > 0 {
		f.advance(q.now, q.pressure)
		f.priority = q.priorityOf(f)
		heap.Push(&f.class.ready, f)
	}
}

// priorityOf is lowest for the flow that is to go first.
func (q *Queue) priorityOf(f *flow) float64 {
	switch {
	case !q.cfg.favoursUsual:
		return f.recent
	case f.isUsual():
		return f.excess() - seldom
	case q.isPressed(f):
		// This lies between the other two, and is lowest for the claim that came first.
		return 1 - 1/(1+f.waiters[0].since.Seconds())
	}
	return 1 + f.excess()
}

// dispatch grants claims for as long as there is room.
func (q *Queue) dispatch() {
	wait := reviewEvery
	for f := q.next(); f != nil; f = q.next() {
		f.advance(q.now, q.pressure)
		w := q.nextOf(f)
		if w == nil {
			q.reconsider(f)
			continue
		}
		pause := q.pause(f)
		if pause == 0 && q.fits(f, &w.Claim) {
			if q.now-w.since >= recentPeriod {
				q.noteDelay(f) // The note from when it joined has run out.
			}
			w.permit = q.grant(f, &w.Claim)
			q.answer(w, nil)
			q.reconsider(f)
			continue
		}
		heap.Pop(&f.class.ready)
		q.blocked[f] = struct{}{}
		if pause > 0 {
			wait = min(wait, max(pause, turnLength))
		}
	}
	if q.waiting > 0 {
		q.reviewAfter(wait)
	}
}

// next returns the flow whose turn it is, or nil if the window has no room for any.
func (q *Queue) next() *flow {
	first, second := &q.foreground, &q.background
	if len(first.ready) == 0 || len(second.ready) == 0 {
		// A class saves up nothing while it has no work.
		first.served = 0
		second.served = 0
	} else if second.served < first.served && !q.cfg.favoursUsual {
		first, second = second, first
	}
	for _, c := range [...]*class{first, second} {
		if len(c.ready) > 0 && !q.windowIsFull(c.ready[0]) {
			return c.ready[0]
		}
	}
	return nil
}

func (q *Queue) reviewAfter(wait time.Duration) {
	if q.reviewAt != 0 && q.reviewAt <= q.now+wait {
		return
	}
	q.reviewAt = q.now + wait
	if q.timer == nil {
		q.timer = time.AfterFunc(wait, q.review)
	} else {
		q.timer.Reset(wait)
	}
}

// review gives the blocked flows another chance. Now and then it also brings the priorities of the ready ones up to
// date, which fall while they wait.
func (q *Queue) review() {
	q.lock()
	defer q.mu.Unlock()
	q.reviewAt = 0
	q.unblock(len(q.blocked))
	if q.now-q.sortedAt >= 4*reviewEvery {
		q.sortedAt = q.now
		q.sort(&q.foreground.ready)
		q.sort(&q.background.ready)
	}
	q.dispatch()
}

func (q *Queue) sort(ready *flowHeap) {
	for _, f := range *ready {
		f.advance(q.now, q.pressure)
		f.priority = q.priorityOf(f)
	}
	heap.Init(ready)
}
