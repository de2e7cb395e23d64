package watermark

import (
	"math"
	"slices"
)

// A sender that knows only one node cannot deliver while that node is lost, however long that lasts. So the partition
// counts the series that last came through a lost intake, and keeps the loss open until they turn up again. Series
// that were in the habit of going from intake to intake are not waited for: their senders know another address.
//
// The series of one tenant that last came through the lost intake are its roll. To call the roll is to count those
// that have not been written since the loss, and the roll is answered once few enough are missing.

const (
	// Recent is how lately a series must have come through an intake to be on its
	// roll: long enough for a sender with an interval of a minute.
	Recent = 62 * second
	// longestCall is how long a roll is called for an intake that stays away.
	longestCall = 10 * minute
	// longestRecall is how long it is called in all for one that comes back and is lost again.
	longestRecall = 2 * longestCall
	// afterReturn is how long a roll is still called once an intake that said
	// goodbye is back, in the hope of ending it before the retry horizon does.
	afterReturn = minute
	// wipeShows is how long a slow sender's series seem to have changed intakes after their node was wiped.
	wipeShows = 4 * Recent

	never = math.MaxInt64
)

// A rollCall follows the series that last came through a lost intake, until they turn up again.
type rollCall struct {
	rolls              map[string]*roll
	unanswered         int // rolls that are still being called
	nextCall, deadline int64
	// moved says that some tenant's series have changed intakes, as they do behind a load balancer.
	moved bool
}

// A roll is one tenant's part of a roll call.
type roll struct {
	series, missing int
	// stale says that the tenant was being refused, and had written nothing
	// recently. All its series that last came through the intake are on the roll.
	stale bool
	done  bool
	// The roll holds the watermark for one retry horizon from tail, which is when it was answered or given up, or the
	// intake returned. After a clean stop it ends at early, if that is sooner. Each is never until it is known.
	tail, early int64
	// gap is the longest time that the roll had been closed when another loss reopened it. If the tenant's retry
	// horizon is no longer than that, the watermark has already passed, so the roll no longer holds it.
	gap int64
}

func (r *roll) holds(t Terms, clock int64) bool {
	return !r.cutShort(clock) && clock-t.Horizon < r.tail && (r.gap == 0 || r.gap < t.Horizon)
}

// cutShort goes by whole seconds, as the clock does. A loss is recorded just after one, and would wait out the next.
func (r *roll) cutShort(clock int64) bool { return clock/second >= r.early/second }

func (c *rollCall) calling() bool { return c.unanswered > 0 }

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
		if other.intake == 0 || other.intake == l.intake || other.at <= l.at-longestCall {
			continue
		}
		if other.back == 0 || (l.name != "" && other.name == l.name && other.back > l.at-wipeShows) {
			return true
		}
	}
	return false
}

func (l *loss) open(count seriesCounter, refused func(tenant string) bool) {
	l.rolls = map[string]*roll{}
	add := func(tenant string, series int, stale bool) {
		if series > 0 {
			l.rolls[tenant] = &roll{series: series, missing: series, stale: stale, tail: never, early: never}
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
	l.unanswered = len(l.rolls)
	l.nextCall = l.at
	l.deadline = l.at + longestCall
}

// call counts who is still missing. A count reads every series of the partition, so calls grow rarer as the hope of an answer fades.
func (l *loss) call(now int64, count seriesCounter) {
	if l.kind == saidGoodbye && !l.moved {
		// Fewer series are awaited than were on the roll if some roam, or have moved since.
		awaited := count.awaited(uint32(l.intake), l.clock-Recent)
		for tenant, r := range l.rolls {
			l.moved = l.moved || (!r.stale && awaited[tenant] < r.series)
		}
	}
	// A goodbye has no freeze. So until each has had its turn to send, even series that roam are awaited, in case they were turned away.
	if l.kind == saidGoodbye && l.back == 0 && now < l.at+Recent {
		count.awaited = count.all
	}
	recent := l.missingSince(l.clock-Recent, count)
	var ever map[string]int
	for tenant, r := range l.rolls {
		if r.done {
			continue
		}
		r.missing = recent[tenant]
		if r.stale {
			if ever == nil {
				ever = l.missingSince(0, count)
			}
			r.missing = ever[tenant]
		}
		answered := r.missing*10 <= r.series
		if l.back != 0 {
			// Behind a load balancer, series that are still silent have most likely ended.
			answered = r.missing <= 0 || l.moved
		}
		if answered && l.kind == saidGoodbye {
			r.early = max(l.retriedBy(l.at), l.at+(now-l.at)*3/2)
		}
		if answered || now >= l.deadline {
			l.finish(r, now)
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

func (l *loss) finish(r *roll, now int64) {
	r.done = true
	r.tail = min(r.tail, now)
	l.last = max(l.last, r.tail)
	l.unanswered--
}

// markReturned notes that the intake is back, so that its senders need one more retry at most.
func (l *loss) markReturned(now int64, count seriesCounter) {
	if l.calling() {
		l.call(now, count)
	}
	l.back = now
	l.deadline = now + afterReturn
	for _, r := range l.rolls {
		switch {
		case r.done:
		case l.kind == saidGoodbye:
			r.tail = min(r.tail, now)
		default:
			l.finish(r, now)
		}
	}
}

// reopenRolls is for an intake that is lost once more. Senders that know only its
// address may not have delivered all that they owed at an earlier loss.
func (s *State) reopenRolls(in *Intake, backAlready bool, shard Shard) {
	var previous int64
	for _, l := range slices.Backward(s.losses) {
		if !l.concerns(in) {
			continue
		}
		// A roll that the previous loss did not reopen has been answered.
		previous = max(previous, l.at)
		if l.back != 0 && (l.calling() || l.last >= previous) && s.now < l.at+longestRecall {
			l.reopen(s.now, s.Clock(), !backAlready || s.now < l.at+reachBack, s.counterFor(l, shard))
		}
	}
}

// reopen is for the tenants whose series have not turned up. Older requests may still have been backing off even if they
// have, so with strict set it is also for those whose series turned up only there. That is so if the intake now stays
// away. For one that is back already it is so only at first, or a crash loop would hold its senders' tenants throughout.
func (l *loss) reopen(now, clock int64, strict bool, count seriesCounter) {
	missing := l.missingSince(l.clock-Recent, count)
	back := l.back
	stayed := count.awaited(uint32(l.intake), l.clock-Recent)
	for tenant, series := range count.all(uint32(l.intake), l.clock-Recent) {
		r := l.rolls[tenant]
		if r == nil && l.kind != saidGoodbye {
			r = &roll{series: series, done: true, tail: l.at, early: never}
		}
		if r == nil || r.cutShort(clock) {
			continue
		}
		awaited := missing[tenant]
		if strict && r.tail >= back {
			awaited = stayed[tenant]
		}
		if awaited*10 <= r.series {
			continue
		}
		if r.done {
			l.unanswered++
		}
		if l.rolls == nil {
			l.rolls = map[string]*roll{}
		}
		l.rolls[tenant] = &roll{series: series, missing: missing[tenant], tail: never, early: never, gap: max(r.gap, clock-r.tail)}
		l.back = 0
		l.nextCall = now + second
		l.deadline = min(now+longestCall, l.at+longestRecall)
	}
	if l.back == 0 && l.kind == silent {
		l.kind = restarted // Its freeze is not to grow again.
	}
}

// pauseRollCalls does not count time in which no series could have turned up.
func (s *State) pauseRollCalls(d int64) {
	for _, l := range s.losses {
		if l.calling() {
			l.deadline += max(d, 0)
		}
	}
}
