package watermark

import (
	"cmp"
	"math"
	"slices"
)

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
	// stragglers is how long after a goodbye the last tenth of a roll is waited
	// for. It keeps a rolling restart within one evaluation of 30 seconds.
	stragglers = 25 * second

	never = math.MaxInt64
)

// A rollCall follows the series that last came through a lost intake, until
// they turn up again. It protects senders that know no other address.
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
	// The roll holds for one retry horizon from tail, but not beyond early.
	tail, early int64
	// gap is the longest that it was left closed before it was reopened. For a
	// shorter horizon it had run out, and the watermark has gone on.
	gap int64
}

func (r *roll) holds(t Terms, clock int64) bool {
	return !r.cutShort(clock) && clock-t.Horizon < r.tail && (r.gap == 0 || r.gap < t.Horizon)
}

// cutShort goes by whole seconds, as the clock does. A loss is recorded just after one, and would wait out the next.
func (r *roll) cutShort(clock int64) bool { return clock/second >= r.early/second }

func (c *rollCall) calling() bool { return c.unanswered > 0 }

func (l *loss) open(census Census, refused func(tenant string) bool) {
	l.rolls = map[string]*roll{}
	add := func(tenant string, series int, stale bool) {
		if series > 0 {
			l.rolls[tenant] = &roll{series: series, missing: series, stale: stale, tail: never, early: never}
		}
	}
	for tenant, n := range census(uint32(l.intake), l.clock-Recent) {
		add(tenant, n, false)
	}
	var all map[string]int
	for tenant := range l.held {
		if l.rolls[tenant] == nil && refused(tenant) {
			if all == nil {
				all = census(uint32(l.intake), 0)
			}
			add(tenant, all[tenant], true)
		}
	}
	l.unanswered = len(l.rolls)
	l.nextCall = l.at + second
	l.deadline = l.at + longestCall
}

// call counts who is still missing. A census reads every series of the
// partition, so calls grow rarer as the hope of an answer fades. Only a fall in
// the count shows that series have moved: a rise may be new ones.
func (l *loss) call(now int64, others company, census Census) {
	via := uint32(l.intake)
	lately := census(via, l.clock-Recent)
	var all, anew map[string]int
	if l.back != 0 {
		anew = l.writtenSince(census)
	}
	for tenant, r := range l.rolls {
		l.moved = l.moved || (others != alone && !r.stale && lately[tenant] < r.series)
	}
	for tenant, r := range l.rolls {
		if r.done {
			continue
		}
		last := lately
		if r.stale {
			if all == nil {
				all = census(via, 0)
			}
			last = all
		}
		r.missing = last[tenant] - anew[tenant]
		if l.back == 0 {
			l.judgeAway(r, now)
		} else {
			l.judgeBack(r, now, others)
		}
		if r.done || now >= l.deadline {
			l.finish(r, now)
		}
	}
	l.nextCall = now + min(max((now-l.at)/10, 3*second/2), 10*second)
}

// After a goodbye nobody was cut off in mid-request, and a sender's backoff
// grows with the time for which it has been failing. So the wait for those still
// unheard is in proportion to how long the others took, not a whole horizon.
func (l *loss) judgeAway(r *roll, now int64) {
	r.done = r.missing*10 <= r.series
	switch took := now - l.at; {
	case !r.done || l.manner != saidGoodbye:
	case r.missing == 0 && took <= stragglers:
		r.early = now
	default:
		r.early = l.at + max(stragglers, took*3/2)
	}
}

// A sender that knows only this address and doubles its backoff may stay away
// once more as long as the intake did. Behind a load balancer, series that are
// silent for longer than that have most likely ended.
func (l *loss) judgeBack(r *roll, now int64, others company) {
	switch wait := max(stragglers, (l.back-l.at)*5/2); {
	case r.missing <= 0 || l.moved:
		r.done = true
		r.early = l.at + max(wait, (now-l.at)*3/2)
	case others == balanced:
		r.done = true
		r.early = l.at + wait
	}
}

// excuseRoamers ends the rolls that lack only series which used to go from intake to
// intake. Their senders know another address, so if they stay away, they are dead.
func (s *State) excuseRoamers(l *loss, residents Census) {
	if !l.calling() {
		return
	}
	since := s.othersServeSince(l)
	if l.back == 0 && s.now-Recent < since {
		return
	}
	missing := residents(uint32(l.intake), l.clock-Recent)
	for tenant, r := range l.rolls {
		switch {
		case r.done || r.stale:
		case l.back != 0:
			l.moved = l.moved || missing[tenant] < r.missing
		case missing[tenant] == 0:
			r.tail = since + stragglers
			if l.manner == saidGoodbye && since == l.at {
				r.early = s.now
			}
			l.finish(r, s.now)
		}
	}
}

// othersServeSince is the time from which a lost intake's senders could have got through at any other address they know.
func (s *State) othersServeSince(l *loss) int64 {
	since := l.at
	for _, other := range s.losses {
		if other != l && other.intake != 0 && other.at > l.at-longestCall {
			since = max(since, cmp.Or(other.back, never))
		}
	}
	return since
}

func (l *loss) finish(r *roll, now int64) {
	r.done = true
	r.tail = min(r.tail, now)
	l.last = max(l.last, r.tail)
	l.unanswered--
}

// welcome notes that the intake is back, so that its senders need one more retry at most.
func (l *loss) welcome(now int64, others company, census Census) {
	if l.calling() {
		l.call(now, others, census)
	}
	l.back = now
	l.deadline = now + afterReturn
	for _, r := range l.rolls {
		switch {
		case r.done:
		case l.manner == saidGoodbye:
			r.tail = now
		default:
			l.finish(r, now)
		}
	}
}

// reopenRolls is for an intake that is lost once more. Senders that know only its
// address may not have delivered all that they owed at an earlier loss.
func (s *State) reopenRolls(in *Intake, how manner, census Census) {
	var previous int64
	for _, l := range slices.Backward(s.losses) {
		if !l.concerns(in) {
			continue
		}
		// A roll that the previous loss did not reopen has been answered.
		previous = max(previous, l.at)
		if l.back != 0 && (l.calling() || l.last >= previous) && s.now < l.at+longestRecall {
			l.reopen(s.now, s.Clock(), how != restarted, census)
		}
	}
}

// reopen is for the tenants whose series have not turned up. If the intake now stays away, it is also
// for those whose series turned up only there, since older requests may still have been backing off.
func (l *loss) reopen(now, clock int64, away bool, census Census) {
	anew := l.writtenSince(census)
	back := l.back
	for tenant, series := range census(uint32(l.intake), l.clock-Recent) {
		r := l.rolls[tenant]
		if r == nil && l.manner != saidGoodbye {
			r = &roll{series: series, done: true, tail: l.at, early: never}
		}
		missing := series - anew[tenant]
		if r == nil || r.cutShort(clock) || (missing*10 <= r.series && (!away || r.tail < back)) {
			continue
		}
		if r.done {
			l.unanswered++
		}
		if l.rolls == nil {
			l.rolls = map[string]*roll{}
		}
		l.rolls[tenant] = &roll{series: series, missing: missing, tail: never, early: never, gap: max(r.gap, clock-r.tail)}
		l.back = 0
		l.nextCall = now + second
		l.deadline = min(now+longestCall, l.at+longestRecall)
	}
	if l.back == 0 && l.manner == silent {
		l.manner = restarted // Its freeze is not to grow again.
	}
}

func (l *loss) writtenSince(census Census) map[string]int {
	return census(uint32(l.intake), (l.clock/second+1)*second)
}

// company is what a partition knows of where else a lost intake's senders may go.
type company int

const (
	alone    company = iota // there is no other intake
	unproven                // no series has lately been seen to move
	balanced                // some did after a recent loss, as in a rolling restart
)

func (s *State) company() company {
	switch {
	case len(s.roster) == 1:
		return alone
	case slices.ContainsFunc(s.losses, func(l *loss) bool { return l.moved && s.now-l.at < longestCall }):
		return balanced
	}
	return unproven
}

// pauseRollCalls does not count time in which no series could have turned up.
func (s *State) pauseRollCalls(d int64) {
	for _, l := range s.losses {
		if l.calling() {
			l.deadline += max(d, 0)
		}
	}
}
