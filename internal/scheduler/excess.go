package scheduler

import (
	"math"
	"time"
)

// This file gives the writes that are beyond their tenants' usual rates, the excess, what the processors have to spare.
//
// A window that follows only from the delay cannot do that. Thousands of requests wait for it, and cost nothing until the
// next flush, so in the first quiet moment it lets in all that the memory holds. The node then swings between idle and half a
// second of delay, at which nothing else gets done. So the excess has a window that moves gradually. Invariants:
//   - The excess takes no place of a usual write, and leaves those a quarter of the room.
//   - Its window widens only while the delay is under spareDelay, and never beyond twice what it has lately used.
//   - It is never below the guarantee of SurgingWrite.
//   - A tenant with a backlog keeps its usual rate and a quarter more, which are no excess. So it always catches up.
//     After an outage that is its rate from before, and after a start its part by the series that it has.
//
// See journal/spare-capacity.md.

const (
	// spareDelay is the delay at which the processors have nothing to spare.
	spareDelay = 24 * time.Millisecond
	// In each excessResponse, the window grows by the factor by which the delay is short of that, or shrinks likewise.
	excessResponse = 2 * time.Second
	// A surging tenant keeps keptRate times its usual rate. Beyond floodRate times, it is not merely sending a backlog.
	keptRate, floodRate = 1.25, 8
	// A flood that is getting less than starved takes turns with the backlogs, which could otherwise shut it out.
	starved = seldom / 16
	// For backlogTime after a start or an outage, a tenant that has written before is taken to have a backlog, and not to flood.
	backlogTime = 3 * time.Minute
	// shortWriteWait is when a flood's write is refused on a node that has little to spare.
	shortWriteWait = 1500 * time.Millisecond
)

// An excess is the window of a Queue's claims that are in excess, in bytes.
type excess struct {
	held int64
	// peak is the most that has lately been held.
	window, peak float64
	updated      time.Duration
}

// advance brings the window up to date. It stays at least as wide as least, and may always grow to unit.
func (e *excess) advance(now, delay time.Duration, least, unit float64) {
	if e.window == 0 {
		e.window = unit
	}
	// The delay says nothing of a time in which nobody has asked.
	elapsed := min(now-e.updated, excessResponse).Seconds() / excessResponse.Seconds()
	if now-e.updated < probeEvery {
		return
	}
	e.updated = now
	e.peak = max(e.peak*math.Exp(-elapsed), float64(e.held))
	e.window *= math.Pow(float64(spareDelay)/float64(max(delay, leastDelay)), elapsed)
	e.window = max(least, min(e.window, max(unit, 2*e.peak)))
}

// A tier says how far a flow is beyond its usual rate. Writes are served by tiers, and all but the first are the excess.
type tier uint8

const (
	usualTier tier = iota
	backlogTier
	floodTier
	tiers
)

// tierOf goes by what the flow is getting, and not by what it asks for. A newcomer's large claim is not taken for usual,
// or the first requests of fifty floods would fill the room.
func (q *Queue) tierOf(f *flow) tier {
	switch {
	case f.recent == 0 && f.asksMuch:
		return backlogTier
	case !q.isSurging(f) || f.recent < keptRate*f.beforeSurge:
		return usualTier
	case f.recent < floodRate*f.beforeSurge+starved || q.hasReturned(f):
		return backlogTier
	}
	return floodTier
}

// isInExcess is false just after a start or a silence for a flow of which no rate is known.
func (q *Queue) isInExcess(f *flow) bool {
	return q.excess != nil && !f.Background && (q.now-q.idleAt > settleTime || q.hasReturned(f)) && q.tierOf(f) != usualTier
}

// hasReturned reports whether a flow that has written before is back after an outage, with whatever backlog it has.
// One that comes long after the others has not, though it may have made some series through other nodes.
func (q *Queue) hasReturned(f *flow) bool {
	cameAt := f.returningUntil - settleTime
	return q.now-q.silentAt < backlogTime && f.rateOnReturn > 0 && cameAt-q.silentAt < usualPeriod
}

// excessPlaces is writePlaces for a flow that is in excess.
func (s *Scheduler) excessPlaces(q *Queue) int64 {
	e, had := q.excess, s.coresHad()
	e.advance(q.now, s.machine.Delay(), SurgingWrite.terms().guarantee*had*bytesPerCore, float64(s.Cores())*bytesPerCore)
	window := min(e.window, s.window(SurgingWrite, 1)*bytesPerCore)
	return min(q.used.Load()-e.held+int64(window), q.cfg.Room()/4*3)
}

// shortenWait has a flood's claim refused early if waiting is unlikely to help. On idle processors a queue comes of a
// failover or of a window that is still widening, and soon ends.
func (q *Queue) shortenWait(f *flow, c *Claim) {
	if q.isInExcess(f) && q.tierOf(f) == floodTier && (q.now < q.standing[floodTier].until || q.scheduler.machine.Delay() >= spareDelay/4) {
		c.MaxWait = min(c.MaxWait, shortWriteWait)
	}
}
