package watermark

import (
	"math"
	"slices"
)

// This file decides how long a lost intake holds back a tenant's watermark for the sake of senders that know no other.
//
// A sender behind a load balancer retries through another intake within one retry horizon, and the freeze in loss.go
// covers that. A sender that knows only one node cannot deliver until the node is back, however long that takes.
// A partition cannot see senders, but it knows through which intake each series was last written, so it watches those.
//
// The series of one tenant that last came through the lost intake are that tenant's roll, and the rolls of one loss are
// its roll call. A roll is kept as two counts, and not as a list. It goes through these steps:
//
//  1. It is opened when the intake is lost (openRollCall). While it is open, the tenant's watermark stays where it was.
//  2. It is called every few seconds, which is to count the series that have not turned up elsewhere (callRolls).
//     Series that roam, which is to say that they often change intakes, are usually left out of that count.
//  3. It is closed when nine tenths have turned up, when the node is back (markReturned), or at a deadline.
//     It then holds for one more retry horizon, in which the senders' older requests arrive, or for less after a clean stop.
//  4. It is reopened if the node is lost again before then (reopenRolls), since those requests may have failed once more.
//
// Senders know a node by its address. A node that is wiped comes back as an intake with a new ID and the same name,
// which is called a successor here, and is treated as the lost intake itself.
//
// testdata/scenarios/roll-call and testdata/scenarios/roamers have an example of each case.

const (
	// Recent is how lately a series must have come through an intake to be on its
	// roll: long enough for a sender with an interval of a minute.
	Recent = 62 * second
	// maxRollCall is how long a roll stays open for an intake that stays away.
	maxRollCall = 10 * minute
	// maxReopenedRollCall is how long after its loss a roll can be open, however often it is reopened.
	maxReopenedRollCall = 2 * maxRollCall
	// rollCallAfterReturn is how long a roll is still called once an intake that stopped
	// cleanly is back, in the hope of ending its hold before the retry horizon does.
	rollCallAfterReturn = minute
	// wipeLooksLikeRoaming is how long a slow sender's series seem to roam after their node was wiped and got a new ID.
	wipeLooksLikeRoaming = 4 * Recent

	// never stands for a time that is not known yet.
	never = math.MaxInt64
)

// A rollCall is the part of a loss that follows the series which last came through the lost intake.
type rollCall struct {
	rolls     map[string]*roll // by tenant
	openRolls int              // how many of them are not closed
	// The open rolls are next called at nextCall, and are closed at deadline whoever is still missing.
	nextCall, deadline int64
	// sawLoadBalancer says that some tenant's series have changed intakes. It is kept only after a clean stop.
	sawLoadBalancer bool
}

// A roll is one tenant's part of a roll call.
type roll struct {
	// series is how many were on the roll when it was opened, and missing how many were awaited at the last call.
	series, missing int
	// includesIdle says that the tenant was being refused, and so had written nothing recently.
	// All its series that last came through the intake are on the roll, however long ago that was.
	includesIdle bool
	closed       bool
	// horizonFrom is when the roll was closed or the intake returned. The roll holds the watermark for one retry horizon from then.
	horizonFrom int64
	// cleanStopEnd ends the hold sooner. It is set only if the intake stopped cleanly and the series then turned up.
	cleanStopEnd int64
	// closedFor is the longest time that the roll had been closed when another loss reopened it. If the tenant's retry
	// horizon is no longer than that, the watermark has already passed, so the roll no longer holds it.
	closedFor int64
}

// holds reports whether the roll keeps its tenant's watermark back.
func (r *roll) holds(t Terms, clock int64) bool {
	withinHorizon := clock-t.Horizon < r.horizonFrom
	reopenedTooLate := r.closedFor != 0 && r.closedFor >= t.Horizon
	return withinHorizon && !reopenedTooLate && !r.isPastCleanStop(clock)
}

// isPastCleanStop reports whether the clock has reached cleanStopEnd. It compares whole seconds, because the clock moves
// once a second and a loss is recorded just after it has, so that the hold would otherwise last a second too long.
func (r *roll) isPastCleanStop(clock int64) bool { return clock/second >= r.cleanStopEnd/second }

func (c *rollCall) hasOpenRolls() bool { return c.openRolls > 0 }

// A seriesCounter counts series in the partition's shard. awaited counts only those that a roll waits for.
type seriesCounter struct {
	all, awaited countFunc
}

// A countFunc counts each tenant's series that were last written through an intake at or after a time.
type countFunc func(via uint32, since int64) map[string]int

// counterFor returns the counter for a loss's rolls. A wiped node has a new ID but the same address, so a series that
// has come through a successor of the lost intake has not found another way in, and counts as the lost intake's own.
func (s *State) counterFor(l *loss, shard Shard) seriesCounter {
	var successors []uint32
	successorLost := false
	for _, in := range s.intakes {
		if in.ID != l.intake && l.concerns(&in) && in.At >= l.clock {
			successors = append(successors, uint32(in.ID))
			successorLost = successorLost || (in.Away && in.Joined != 0) // One that is only now joining is also away.
		}
	}
	all := including(successors, shard.CountSeries)
	if successorLost || s.awaitsRoamingSeries(l) {
		return seriesCounter{all: all, awaited: all}
	}
	return seriesCounter{all: all, awaited: including(successors, shard.CountStickySeries)}
}

// including returns a count that adds the series of some other intakes to those of the intake that it is asked about.
func including(others []uint32, count countFunc) countFunc {
	return func(via uint32, since int64) map[string]int {
		total := map[string]int{}
		for _, intake := range append([]uint32{via}, others...) {
			for tenant, n := range count(intake, since) {
				total[tenant] += n
			}
		}
		return total
	}
}

// awaitsRoamingSeries reports whether even series that change intakes are waited for. They are while a second intake is lost, since it
// may be the other address that their senders know. They also are if the node was wiped lately, since that looks like a change of intake.
func (s *State) awaitsRoamingSeries(l *loss) bool {
	for _, other := range s.losses {
		if other.intake == 0 || other.intake == l.intake || other.at <= l.at-maxRollCall {
			continue
		}
		if other.back == 0 || (l.name != "" && other.name == l.name && other.back > l.at-wipeLooksLikeRoaming) {
			return true
		}
	}
	return false
}

// openRollCall opens a roll for each tenant that was writing through the lost intake, or would have been if it were not refused.
func (l *loss) openRollCall(count seriesCounter, refused func(tenant string) bool) {
	l.rolls = map[string]*roll{}
	add := func(tenant string, series int, includesIdle bool) {
		if series > 0 {
			l.rolls[tenant] = &roll{series: series, missing: series, includesIdle: includesIdle, horizonFrom: never, cleanStopEnd: never}
		}
	}
	for tenant, n := range count.all(uint32(l.intake), l.clock-Recent) {
		add(tenant, n, false)
	}
	var all map[string]int
	for tenant := range l.held {
		if l.rolls[tenant] == nil && refused(tenant) {
			if all == nil {
				all = count.all(uint32(l.intake), 0)
			}
			add(tenant, all[tenant], true)
		}
	}
	l.openRolls = len(l.rolls)
	l.nextCall = l.at
	l.deadline = l.at + maxRollCall
}

// callRolls counts the series that are still missing, and closes the rolls that have few enough or have reached the deadline.
// A count reads every series of the partition, so calls grow rarer as time passes.
func (l *loss) callRolls(now int64, count seriesCounter) {
	if l.kind == saidGoodbye && !l.sawLoadBalancer {
		// Fewer series are awaited than were on the roll if some roam, or have moved since.
		awaited := count.awaited(uint32(l.intake), l.clock-Recent)
		for tenant, r := range l.rolls {
			l.sawLoadBalancer = l.sawLoadBalancer || (!r.includesIdle && awaited[tenant] < r.series)
		}
	}
	// A clean stop has no freeze. So until each has had its turn to send, even series that roam are awaited, in case they were turned away.
	if l.kind == saidGoodbye && l.back == 0 && now < l.at+Recent {
		count.awaited = count.all
	}
	recent := l.missingSince(l.clock-Recent, count)
	var ever map[string]int
	for tenant, r := range l.rolls {
		if r.closed {
			continue
		}
		r.missing = recent[tenant]
		if r.includesIdle {
			if ever == nil {
				ever = l.missingSince(0, count)
			}
			r.missing = ever[tenant]
		}
		answered := r.missing*10 <= r.series
		if l.back != 0 {
			// Behind a load balancer, series that are still silent have most likely ended.
			answered = r.missing <= 0 || l.sawLoadBalancer
		}
		if answered && l.kind == saidGoodbye {
			r.cleanStopEnd = max(l.retriedBy(l.at), l.at+(now-l.at)*3/2)
		}
		if answered || now >= l.deadline {
			l.closeRoll(r, now)
		}
	}
	l.nextCall = now + min(max((now-l.at)/10, 3*second/2), 10*second)
}

// missingSince counts the awaited series that came through the intake at or after a time, and have not been written since its loss.
func (l *loss) missingSince(since int64, count seriesCounter) map[string]int {
	missing := count.awaited(uint32(l.intake), since)
	if l.back != 0 {
		for tenant, n := range count.awaited(uint32(l.intake), (l.clock/second+1)*second) {
			missing[tenant] -= n
		}
	}
	return missing
}

// closeRoll stops calling a roll, and starts its last retry horizon unless the intake's return has done so.
func (l *loss) closeRoll(r *roll, now int64) {
	r.closed = true
	r.horizonFrom = min(r.horizonFrom, now)
	l.last = max(l.last, r.horizonFrom)
	l.openRolls--
}

// markReturned notes that the intake is back, so that its senders need one more retry at most.
// The rolls of a clean stop stay open a little longer, since their series may turn up well within the horizon.
func (l *loss) markReturned(now int64, count seriesCounter) {
	if l.hasOpenRolls() {
		l.callRolls(now, count)
	}
	l.back = now
	l.deadline = now + rollCallAfterReturn
	for _, r := range l.rolls {
		switch {
		case r.closed:
		case l.kind == saidGoodbye:
			r.horizonFrom = min(r.horizonFrom, now)
		default:
			l.closeRoll(r, now)
		}
	}
}

// reopenRolls reopens the rolls of a node's earlier losses when it is lost once more, because senders that know only its address
// may not have delivered all that they owed then. backAlready says that the node restarted before its loss was noticed.
func (s *State) reopenRolls(in *Intake, backAlready bool, shard Shard) {
	var previous int64
	for _, l := range slices.Backward(s.losses) {
		if !l.concerns(in) {
			continue
		}
		// A roll that the previous loss did not reopen has been answered.
		previous = max(previous, l.at)
		if l.back != 0 && (l.hasOpenRolls() || l.last >= previous) && s.now < l.at+maxReopenedRollCall {
			// After a quick restart, older requests are awaited only if the loss is recent. Otherwise a crash loop would hold its tenants throughout.
			awaitOlderRequests := !backAlready || s.now < l.at+reachBack
			l.reopenRollCall(s.now, s.Clock(), awaitOlderRequests, s.counterFor(l, shard))
		}
	}
}

// reopenRollCall reopens the rolls of which more than a tenth has not turned up. With awaitOlderRequests, series that have turned up
// only at the same node count as missing too, because a sender's newer request can get through while an older one is backing off.
func (l *loss) reopenRollCall(now, clock int64, awaitOlderRequests bool, count seriesCounter) {
	missing := l.missingSince(l.clock-Recent, count)
	back := l.back
	atSameNode := count.awaited(uint32(l.intake), l.clock-Recent)
	for tenant, series := range count.all(uint32(l.intake), l.clock-Recent) {
		r := l.rolls[tenant]
		if r == nil && l.kind != saidGoodbye {
			// A quick restart opened no roll. Its freeze amounts to one that was closed at once.
			r = &roll{series: series, closed: true, horizonFrom: l.at, cleanStopEnd: never}
		}
		if r == nil || r.isPastCleanStop(clock) {
			continue
		}
		awaited := missing[tenant]
		if awaitOlderRequests && r.horizonFrom >= back {
			awaited = atSameNode[tenant]
		}
		if awaited*10 <= r.series {
			continue
		}
		if r.closed {
			l.openRolls++
		}
		if l.rolls == nil {
			l.rolls = map[string]*roll{}
		}
		l.rolls[tenant] = &roll{series: series, missing: missing[tenant], horizonFrom: never, cleanStopEnd: never, closedFor: max(r.closedFor, clock-r.horizonFrom)}
		l.back = 0
		l.nextCall = now + second
		l.deadline = min(now+maxRollCall, l.at+maxReopenedRollCall)
	}
	if l.back == 0 && l.kind == silent {
		l.kind = restarted // Its freeze is not to grow again.
	}
}

// pauseRollCalls puts off the deadlines of open rolls by a time in which no series could have turned up.
func (s *State) pauseRollCalls(d int64) {
	for _, l := range s.losses {
		if l.hasOpenRolls() {
			l.deadline += max(d, 0)
		}
	}
}
