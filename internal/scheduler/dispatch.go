package scheduler

import (
	"cmp"
	"container/heap"
	"maps"
	"time"

	"github.com/harborlight/tidemark/internal/budget"
)

// This file has what a Queue does with its lock held. A flow that has waiters is either ready or blocked. While there is
// a free place, dispatch takes the first ready flow and grants its next claim, or blocks the flow if it is paced or has
// its share of the room. Releases and a timer make blocked flows ready again.

const (
	// While both kinds wait, background work gets one part of the time, and other work backgroundWeight parts. It is
	// not starved, or one tenant's dashboards could stop everyone's alerts.
	backgroundWeight = 4
	// A Queue that has waiters looks at them at least this often, since room and pressure change unannounced.
	reviewEvery = 25 * time.Millisecond
)

// lock takes the Queue's lock, and reads the clock and the pressure for what follows.
func (q *Queue) lock() {
	q.mu.Lock()
	q.now = q.scheduler.clock.Mono()
	q.pressure = q.scheduler.machine.Pressure()
	q.foreground.advance(q.now, q.pressure)
	q.background.advance(q.now, q.pressure)
	if q.allowance != nil {
		q.allowance.advance(q.now, q.scheduler.machine)
	}
	if q.foreground.recent < seldom {
		q.idleAt, q.silentAt = q.now, q.now
	}
	if q.now-q.prunedAt > usualPeriod {
		q.prunedAt = q.now
		q.foreground.shareOfSeries = 0
		maps.DeleteFunc(q.flows, func(_ Flow, f *flow) bool {
			keptFor := 3 * usualPeriod
			if f.lastUsual > seldom {
				keptFor = usualRememberedFor
			}
			f.pruned = f.held == 0 && len(f.waiters) == 0 && q.now-f.updated > keptFor
			return f.pruned
		})
	}
}

func (q *Queue) flowOf(key Flow) *flow {
	f := q.flows[key]
	if f == nil {
		f = &flow{Flow: key, queue: q, class: &q.foreground, position: -1}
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
	q.noteClaim(f)
	f.asksMuch = c.cost.Seconds() > seldom*recentPeriod.Seconds()
	f.shareOfSeries = c.shareOfSeries
	f.class.shareOfSeries = max(f.class.shareOfSeries, c.shareOfSeries)
	if len(f.waiters)+len(q.foreground.ready)+len(q.background.ready) > 0 || q.isFull(f) || !q.fits(f, c) || q.pause(f) > 0 {
		return Permit{}, false
	}
	return q.grant(f, c), true
}

func (q *Queue) isFull(f *flow) bool { return q.used.Load() >= q.cfg.places(q, f) }

// fits reports whether a claim is within its flow's share of the room.
func (q *Queue) fits(f *flow, c *Claim) bool {
	room := q.cfg.Room()
	used := q.used.Load()
	if f.atLimit(c) || (f.Background && f.class.held+c.Size > room/2) {
		return false
	}
	return used == 0 || f.held+c.Size <= budget.Share(room, used-f.held)
}

func (f *flow) atLimit(c *Claim) bool { return c.Limit > 0 && f.held >= c.Limit }

// grant charges a claim's cost in advance, so that room which falls free all at once does not all go to one tenant.
func (q *Queue) grant(f *flow, c *Claim) Permit {
	p := Permit{queue: q, flow: f, size: c.Size, surging: q.isSurging(f), inExcess: q.isInExcess(f)}
	if p.inExcess {
		q.excess.held += p.size
		q.excess.peak = max(q.excess.peak, float64(q.excess.held))
	}
	if q.assurance != nil {
		q.assurance.starts = max(0, q.assurance.starts-1)
	}
	f.held += p.size
	f.class.held += p.size
	q.used.Add(p.size)
	q.charge(f, c.cost)
	return p
}

func (q *Queue) charge(f *flow, cost time.Duration) {
	f.advance(q.now, q.pressure)
	if q.allowance != nil {
		q.allowance.charge(cost)
	}
	paced := q.isPaced(f)
	f.charge(cost, paced)
	f.class.charge(cost, paced && q.cfg.pacing.together && !f.Background && !q.withinPart(f))
	if f.Background {
		cost *= backgroundWeight
	}
	f.class.served += cost
}

func (q *Queue) release(p Permit, correction time.Duration) {
	// In a queue that is served in order, it is here that clients give up: each gets in just before its time is up.
	if p.late != nil && p.late.Err() != nil {
		q.markBackedUp(p.flow)
	}
	p.flow.held -= p.size
	p.flow.class.held -= p.size
	q.used.Add(-p.size)
	if p.inExcess {
		q.excess.held -= p.size
	} else if q.excess != nil {
		q.drain.note(p.size, q.now)
	}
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
	q.shortenWait(f, &c)
	w := &waiter{Claim: c, flow: f, since: q.now, arrival: q.arrivals, tier: q.tierOf(f), handicap: f.handicap(), position: -1, answer: make(chan error, 1)}
	bounded := c.MaxWait > 0
	if bounded && q.tooLong(f, c.MaxWaiting) {
		q.markBackedUp(f)
	}
	q.refuseOverdue(f)
	if bounded && q.tooLong(f, c.MaxWaiting) {
		w.answer <- w.refusal()
	} else {
		heap.Push(&f.waiters, w)
		q.waiting++
		q.standing.count(w, 1)
	}
	if f.position < 0 || len(f.waiters) == 0 {
		q.reconsider(f)
	}
	return w
}

func (q *Queue) tooLong(f *flow, limit int) bool {
	return len(f.waiters) >= cmp.Or(limit, maxWaiting/4) || (q.waiting >= maxWaiting && len(f.waiters) > 0)
}

func (w *waiter) refusal() error {
	if w.flow.atLimit(&w.Claim) {
		return ErrAtLimit
	}
	return ErrFull
}

// answer refuses a waiter's claim with err, or grants it if that is nil.
func (q *Queue) answer(w *waiter, err error) {
	if q.now-w.since > longWait {
		// Its sender may now stay away for a while, which must not make what it sends next look usual.
		q.noteDelay(w.flow, usualPeriod)
	}
	if err == nil {
		w.permit = q.grant(w.flow, &w.Claim)
	}
	heap.Remove(&w.flow.waiters, w.position)
	q.waiting--
	q.standing.noteAnswer(w, err == nil, q.now)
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
		f.priority = q.cfg.order(q, f)
		heap.Push(&f.class.ready, f)
	}
}

// dispatch grants claims for as long as there is room.
func (q *Queue) dispatch() {
	wait := reviewEvery
	for f := q.next(); f != nil; f = q.next() {
		f.advance(q.now, q.pressure)
		w := q.nextOf(f)
		pause := q.pause(f)
		if pause == 0 && q.fits(f, &w.Claim) {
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

// next returns the ready flow whose turn it is, or nil if there is no place for it.
func (q *Queue) next() *flow {
	first, second := &q.foreground, &q.background
	if len(first.ready) == 0 || len(second.ready) == 0 {
		// A class saves up nothing while it has no work.
		first.served = 0
		second.served = 0
	}
	if second.served < first.served && !q.cfg.backgroundLast {
		first, second = second, first
	}
	for _, c := range []*class{first, second} {
		if len(c.ready) > 0 && !q.isFull(c.ready[0]) {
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
		f.priority = q.cfg.order(q, f)
	}
	heap.Init(ready)
}
