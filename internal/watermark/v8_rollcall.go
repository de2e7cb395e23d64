package watermark

import (
	"slices"
)

// This file decides how long a lost intake holds back a tenant's watermark for the sake of senders that know no other.
//
// A sender behind a load balancer retries through another intake within one retry horizon, and the freeze in loss.go
// covers that. A sender that knows only one node cannot deliver until the node is back, however long that takes.
// A partition cannot see senders, but it knows through which address each series was last written, so it watches those.
//
// The series of one tenant that last came through the lost intake's address are that tenant's roll, and the rolls of
// one loss are its roll call. A roll is kept as two counts, and not as a list. It goes through these steps:
//
//  1. It is opened when the intake is lost (openRollCall). While it is open, the tenant's watermark stays where it was.
//  2. It is called every few seconds, which is to count the series that have not turned up elsewhere (callRolls).
//     Series that roam, which is to say that they often change intakes, are usually left out of that count.
//  3. It is closed when nine tenths have turned up, when the node is back (markReturned), or at a deadline.
//     It then holds for one more retry horizon, in which the senders' older requests arrive.
//     Before versionPatientLosses, a clean stop could hold for less.
//
// So this wait is bounded. stranded.go goes on waiting, more narrowly, for the series that stay silent.
// testdata/scenarios/roll-call and testdata/scenarios/roamers have an example of each case.

const (
	// maxRollCall is how long a roll stays open for an intake that stays away.
	maxRollCall = 10 * minute
	// rollCallAfterReturn is how long a roll is still called once an intake that stopped
	// cleanly is back, in the hope of ending its hold before the retry horizon does.
	rollCallAfterReturn = minute

	// rarestCall is the longest time between two calls of a roll.
	rarestCall = 10 * second
)

// A rollCall is the part of a loss that follows the series which last came through the lost intake.
type rollCall struct {
	rolls     map[string]*roll // by tenant
	openRolls int              // how many of them are not closed
	// since is when a series must have been written, at the earliest, to be on a roll.
	since int64
	// The open rolls are next called at nextCall, and are closed at deadline whoever is still missing.
	nextCall, deadline int64
	// sawLoadBalancer says that some tenant's series change intakes, or have done so since the loss.
	sawLoadBalancer bool
}

// A roll is one tenant's part of a roll call.
type roll struct {
	// series is how many were on the roll when it was opened, and missing how many were awaited at the last call.
	series, missing int
	// includesIdle says that the tenant was being refused, and so had written nothing recently.
	// All its series that last came through the intake are on the roll, however long ago that was.
	includesIdle bool
	// sticky says that over a tenth of the series seemed to know no other address. Of stranded series, one is enough.
	sticky bool
	closed bool
	// horizonFrom is when the roll was closed or the intake returned. The roll holds the watermark for one retry horizon from then.
	horizonFrom int64
	// cleanStopEnd ends the hold sooner. It is set only if the loss may end early, and the series have turned up.
	cleanStopEnd int64
	// silentSince is when the series that had been silent longest was last written. Only the stranded series of a patient loss have it.
	silentSince int64
}

// holds reports whether the roll keeps its tenant's watermark back. It compares cleanStopEnd in whole seconds, because the
// clock moves once a second and a loss is recorded just after it has, so that the hold would otherwise last a second too long.
func (r *roll) holds(t Terms, clock int64) bool {
	return clock-t.Horizon < r.horizonFrom && clock/second < r.cleanStopEnd/second
}

func (c *rollCall) hasOpenRolls() bool { return c.openRolls > 0 }

func (c *rollCall) hasOpenRoll(tenant string) bool {
	return c.rolls[tenant] != nil && !c.rolls[tenant].closed
}

func (c *rollCall) hasStickyRoll(tenant string) bool {
	return c.rolls[tenant] != nil && c.rolls[tenant].sticky
}

// openRollCall opens a roll for each tenant that was writing through the lost intake, or would have been if it were not refused.
func (s *State) openRollCall(l *loss, shard Shard) {
	l.rolls = map[string]*roll{}
	add := func(tenant string, n SeriesCount, includesIdle bool) {
		if n.All > 0 {
			l.rolls[tenant] = &roll{series: n.All, missing: n.All, includesIdle: includesIdle, sticky: n.Sticky*10 > n.All, horizonFrom: never, cleanStopEnd: never}
		}
	}
	for tenant, n := range shard.CountSeries(l.address, l.since) {
		add(tenant, n, false)
	}
	ever := countLazily(shard, l.address, 0)
	for tenant := range l.inherited {
		if l.rolls[tenant] == nil && s.isBeingRefused(tenant) {
			add(tenant, ever(tenant), true)
		}
	}
	l.openRolls = len(l.rolls)
	l.nextCall = l.at
	l.deadline = l.at + maxRollCall
}

// countLazily puts off a count until it is needed, since it reads every series of the partition.
func countLazily(shard Shard, address uint32, since int64) func(tenant string) SeriesCount {
	var counts map[string]SeriesCount
	return func(tenant string) SeriesCount {
		if counts == nil {
			counts = shard.CountSeries(address, since)
		}
		return counts[tenant]
	}
}

// callRolls counts the series that are still missing, and closes the rolls that have few enough or have reached the deadline.
// Calls grow rarer as time passes.
func (s *State) callRolls(l *loss, shard Shard) {
	l.nextCall = s.now + min(max((s.now-l.at)/10, 3*second/2), rarestCall)
	if l.kind == stranded {
		s.callStranded(l, shard)
		return
	}
	recent := shard.CountSeries(l.address, l.since)
	ever := countLazily(shard, l.address, 0)
	writtenSince := countLazily(shard, l.address, (l.clock/second+1)*second)
	awaited := func(n SeriesCount) int { return n.Sticky }
	if s.awaitsRoamingSeries(l, recent) {
		awaited = func(n SeriesCount) int { return n.All }
	}
	for tenant, r := range l.rolls {
		l.sawLoadBalancer = l.sawLoadBalancer || (!r.includesIdle && recent[tenant].Sticky < r.series)
	}
	for tenant, r := range l.rolls {
		if r.closed {
			continue
		}
		r.missing = awaited(recent[tenant])
		if r.includesIdle {
			r.missing = awaited(ever(tenant))
		}
		answered := r.missing*10 <= r.series
		if l.returned != 0 {
			// Behind a load balancer, series that are still silent have most likely ended.
			r.missing -= awaited(writtenSince(tenant))
			answered = r.missing <= 0 || l.sawLoadBalancer
		}
		// Senders that have met the same node's last loss too have a longer backoff than this stop explains.
		lostAgain := r.sticky && l.since < l.clock-Recent
		if answered && l.mayEndEarly() && !lostAgain {
			r.cleanStopEnd = max(l.retriedBy(l.at), l.at+(s.now-l.at)*3/2)
		}
		if answered || s.now >= l.deadline {
			l.closeRoll(r, s.now)
		}
	}
}

// awaitsRoamingSeries reports whether even series that change intakes are waited for, given those that have not turned up.
func (s *State) awaitsRoamingSeries(l *loss, left map[string]SeriesCount) bool {
	// Without a freeze, they are until each has had its turn to send, in case they were turned away.
	if l.mayEndEarly() && l.returned == 0 && s.now < l.at+Recent {
		return true
	}
	// A second member that is away may be the only other address that their senders know, unless most have found a third.
	var series, silent int
	for tenant, r := range l.rolls {
		series += r.series
		silent += left[tenant].All
	}
	return 2*silent > series && slices.ContainsFunc(s.losses, func(other *loss) bool {
		_, isMember := s.find(other.intake)
		return isMember && other.kind != stranded && other.address != l.address && other.returned == 0 && other.at > l.at-maxRollCall
	})
}

// closeRoll stops calling a roll, and starts its last retry horizon unless the intake's return has done so.
func (l *loss) closeRoll(r *roll, now int64) {
	r.closed = true
	r.horizonFrom = min(r.horizonFrom, now)
	l.last = max(l.last, r.horizonFrom)
	l.openRolls--
}

// markReturned notes that the intake is back, so that its senders need one more retry at most.
// The rolls of a loss that may end early stay open a little longer, since their series may turn up well within the horizon.
func (s *State) markReturned(l *loss, shard Shard) {
	if l.mayEndEarly() && l.hasOpenRolls() {
		s.callRolls(l, shard)
	}
	l.returned = s.now
	l.deadline = s.now + rollCallAfterReturn
	for tenant, r := range l.rolls {
		switch {
		case r.closed:
		case l.kind == stranded && s.now < l.at+Recent: // After so short an absence, the ordinary roll is enough.
			s.closeStranded(l, tenant)
		case l.mayEndEarly():
			r.horizonFrom = min(r.horizonFrom, s.now)
		default:
			l.closeRoll(r, s.now)
		}
	}
}

// pauseRollCalls puts off the deadlines of open rolls by a time in which no series could have turned up.
func (s *State) pauseRollCalls(d int64) {
	for _, l := range s.losses {
		if l.hasOpenRolls() && l.deadline != never {
			l.deadline += max(d, 0)
		}
	}
}
