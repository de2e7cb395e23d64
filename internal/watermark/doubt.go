package watermark

import (
	"slices"

	"github.com/harborlight/tidemark/internal/model"
)

// This file keeps the doubts: the waits for senders that may be late or dead.
//
// A doubt is open while its senders are silent. It closes when they are heard, when none of their series is left, or
// when its cause ends, and then holds until the timer of rough.go has run. Or it is given up, and ends at once.

// recountEvery is the longest time between two counts of an open doubt's series. A count reads all of a partition's.
const recountEvery = 10 * second

type doubt struct {
	// source is nil if the senders were lost with nodes. lost is nil otherwise.
	source *source
	lost   *cutoff
	// The tenant's watermark stops at from, which may be inherited from other waits. Without them it would stop at own.
	from, own ceiling
	// The awaited series were last written from quietFrom to quietTo, which is never while a source is silent.
	quietFrom, quietTo int64
	began              int64
	// firstCut, unless it is zero, is when the cuts of its source began that were still awaited then: see flapping.go.
	firstCut int64
	// waited is how much of the tenant's patience it has used.
	waited int64
	// deadline, unless it is zero, is the reading of the open clock at which it closes.
	deadline int64
	// unexplained says that it has outlasted the retries of every failure that is known.
	unexplained bool
	closed      bool
	// Once it is closed, it awaits retries that come within horizon of lastFailure.
	lastFailure moment
	horizon     int64
}

func (s *State) doubtsOf(tenant string) []*doubt {
	if t := s.teams[tenant]; t != nil {
		return t.doubts
	}
	return nil
}

// listOf returns the list of a source's doubts or, for nil, of those about senders that were lost with nodes.
func (t *team) listOf(c *source) *[]*doubt {
	if c == nil {
		return &t.lost
	}
	return &c.doubts
}

func (t *team) addDoubt(d *doubt) {
	own := t.listOf(d.source)
	t.doubts, *own = append(t.doubts, d), append(*own, d)
}

// dropDoubts asks about each once, before it drops any.
func (t *team) dropDoubts(matches func(*doubt) bool) {
	var dropped []*doubt
	t.doubts = slices.DeleteFunc(t.doubts, func(d *doubt) bool {
		goes := matches(d)
		if goes {
			dropped = append(dropped, d)
		}
		return goes
	})
	for _, d := range dropped {
		own := t.listOf(d.source)
		*own = slices.DeleteFunc(*own, func(other *doubt) bool { return other == d })
	}
}

func (t *team) openDoubt(c *source) *doubt {
	for _, d := range *t.listOf(c) {
		if !d.closed {
			return d
		}
	}
	return nil
}

// beginDoubt opens one no later than the tenant's troubles and rough spans, since its senders may have been failing
// in those. The clock must not have moved yet in this tick, so that nothing is placed below the watermark.
func (s *State) beginDoubt(t *team, d *doubt) {
	d.own = clockCeiling(s.Clock())
	d.from = d.own.lower(s.passedOnByFailures(t.Terms, Refused, InFlight, Backlog, Failed)).lower(s.noteCutInBacklog(d.source))
	d.began, d.horizon = s.now, t.Horizon
	d.quietFrom = min(d.quietFrom, d.from.watermark(t.Terms)+t.Lateness-Recent)
	for _, earlier := range *t.listOf(d.source) { // Its senders may not have had a try since.
		d.quietFrom = min(d.quietFrom, earlier.own.clock-Recent)
	}
	// Nothing says which sources the senders of a lost zone belong to, so each kind awaits the other's retries.
	others := t.lost
	if d.lost != nil {
		others = t.doubts
	}
	for _, earlier := range others {
		isOtherKind := (earlier.lost == nil) != (d.lost == nil)
		if isOtherKind && earlier.closed && s.isFirstRetry(earlier.lastFailure, earlier.horizon) {
			d.from, d.quietFrom = d.from.lower(earlier.own), min(d.quietFrom, earlier.own.clock-Recent)
		}
	}
	t.addDoubt(d)
	s.wake(t)
}

// doubtSource begins the wait for a source that has fallen silent.
func (s *State) doubtSource(c *source) *doubt {
	d := c.team.openDoubt(c)
	if d == nil {
		d = &doubt{source: c, quietFrom: c.runningSince(), quietTo: never, firstCut: c.cutSince()}
		s.beginDoubt(c.team, d)
	}
	return d
}

// judgeSilence begins a doubt for a source that is overdue at the time to which the clock is about to move, or cannot
// get through. The silence of one host is its own page, unless something has failed.
func (s *State) judgeSilence(c *source, next int64, mostStopped bool) {
	switch {
	case c.token != "" || c.verdict == judgedForGood || c.team.Horizon == 0:
	case s.isBlocked(c):
		c.verdict = judgedForGood
		s.doubtSource(c).quietFrom = 0 // However seldom its series are written, none can be now.
	case c.verdict == judgedOverdue || !(c.isOverdue(next) || s.isOverdueSuccessor(c, next)):
	case c.hasSeveralHosts() || ((mostStopped || s.leavesSumsShort(c)) && next < c.dueBy()+Recent):
		c.verdict = judgedOverdue
		s.doubtSource(c)
	}
}

// isBlocked reports whether a source is known to have no way in.
func (s *State) isBlocked(c *source) bool {
	if c.isRelayed() {
		return s.way == WayClosed && c.last < s.closedAt
	}
	return s.awayAt(c.onlyNode()) != nil
}

// noteHeard closes the doubt of a source that is back.
func (s *State) noteHeard(c *source, h Heard) {
	t, wasOutage := c.team, false
	if d := t.openDoubt(c); d != nil && h.At > c.last {
		if s.isBlocked(c) { // Its way has opened only now, and that news is still to come.
			t.failed = s.thisMoment()
		}
		explained, brief := s.closeDoubt(t, d, c.last), s.isBrief(c)
		if s.version >= versionExactSilences { // The silence ended with the request, which is up to a heartbeat before this tick.
			brief = c.wasBrief(h.At)
		}
		if !explained && (brief || s.wasJitter(c, h)) {
			d.shorten(s.now - c.last - c.gap)
		}
		wasOutage = explained && !brief && h.At > c.dueBy() && c.isFollowed() && s.version >= versionKnownPauses
	}
	// Late points show that a silence was an outage, however brief. The first accounts for them.
	if len(c.doubts) > 0 && h.Age > t.Lateness && !t.awaitsRedials(c.doubts[0]) {
		c.doubts[0].horizon = t.Horizon
	}
	if c.hear(h); wasOutage {
		c.forgetLastPause()
	}
}

// wasJitter reports whether the request that ends a silence is only as late as batching can make one, however seldom its source writes.
func (s *State) wasJitter(c *source, h Heard) bool {
	return s.version >= versionJitteredPauses && c.token == "" && h.At-c.last-c.gap <= c.team.Lateness/2
}

// shorten awaits a brief silence for about as long as it outlasted its source's usual gap.
func (d *doubt) shorten(excess int64) { d.horizon = min(d.horizon, excess*3/2) }

// isBrief reports whether a source has been silent for no longer than the lateness. Such a pause is left when only
// some of its hosts are there. If it is an outage, backoffs are still as short.
func (s *State) isBrief(c *source) bool { return c.wasBrief(s.now) }

func (c *source) wasBrief(end int64) bool {
	return c.token == "" && end-c.last <= c.team.Lateness+leastGap
}

// mayHaveTried reports whether an open doubt's senders seem to have had their tries, and to be only backing off.
func (s *State) mayHaveTried(d *doubt) bool {
	c := d.source
	if c == nil || s.isBlocked(c) {
		return false
	}
	return s.isBrief(c) || (!d.unexplained && s.isHindered(c.team, c.last))
}

// noteExpiredToken awaits the series of a source that stopped as the token expired.
func (s *State) noteExpiredToken(c *source, h Heard) {
	c.hear(h)
	if c.verdict == unjudged && c.team.Horizon != 0 {
		c.verdict = judgedForGood
		s.doubtSource(c).quietTo = h.At
	}
}

// closeDoubt is for senders that can get through again, though some may not have tried yet.
func (s *State) closeDoubt(t *team, d *doubt, silentSince int64) (explained bool) {
	explained = s.startTimer(t, d, silentSince)
	s.awaitRedials(t, d)
	return explained
}

// startTimer closes a doubt. A silence in which a failure was recorded is put down to that, and awaited no longer.
func (s *State) startTimer(t *team, d *doubt, silentSince int64) (explained bool) {
	d.closed, d.lastFailure, d.quietTo = true, s.thisMoment(), s.now+second
	if explained = !d.unexplained && s.isHindered(t, silentSince); explained {
		d.lastFailure = latest(s.hindered, t.failed)
	}
	return explained
}

// isHindered reports whether requests are known to have failed since a time, and so lately that their retries are
// awaited.
func (s *State) isHindered(t *team, since int64) bool {
	last := latest(s.hindered, t.failed)
	return last.at >= since && s.timer(t.Horizon).awaits(last)
}

// passTime brings a tenant's doubts up to date after a tick, of which so much time was not shut.
func (s *State) passTime(t *team, open int64) {
	silent := map[*source]bool{}
	for _, d := range t.doubts {
		c := d.source
		switch {
		case d.closed:
			if !s.isFirstRetry(d.lastFailure, d.horizon) && t.openDoubt(c) == nil {
				d.from = d.own // Or failures in a row would add up their waits.
			}
			continue
		case c == nil && !s.isCutOff(d.lost):
			s.closeDoubt(t, d, s.now) // Its senders may have failed until now, even if no node has returned.
		case c == nil || s.isBlocked(c):
		case c.token != "" && s.Clock() > c.last+c.gap+t.Horizon:
			s.closeDoubt(t, d, s.now) // Nobody uses the token any more.
		case d.deadline != 0 && s.open >= d.deadline:
			s.closeDoubt(t, d, s.now)
		default:
			d.waited += open
			d.unexplained = d.unexplained ||
				(s.now > d.began+loadBalancerDelay && !s.isHindered(t, c.last))
		}
		if silent[c] = true; s.mayHaveTried(d) {
			continue
		}
		// A silence fails the retries that the same senders' earlier ones await. One that outlasts any backoff is
		// shut time to them.
		own := *t.listOf(c)
		for _, earlier := range own[:slices.Index(own, d)] {
			if earlier.closed {
				earlier.lastFailure.at = s.now
				if s.now-d.began > t.Horizon || (c != nil && s.isBlocked(c)) {
					earlier.lastFailure.open += open
				}
			}
		}
	}
	t.dropDoubts(func(d *doubt) bool {
		// A silence that is still brief may yet turn out to have failed these retries.
		undecided := d.source != nil && s.isBrief(d.source) && silent[d.source]
		return d.closed && !undecided && !s.timer(d.horizon).awaits(d.lastFailure)
	})
}

// noteUnblocked closes the doubts that only a blocked way has kept open: those of single hosts, and of sources whose
// silence had been believed before. One that stays silent now has ended.
func (s *State) noteUnblocked(wasBlocked func(*source) bool) {
	for _, t := range s.teams {
		for _, d := range t.doubts {
			c := d.source
			if d.closed || c == nil || c.token != "" || c.verdict != judgedForGood || !wasBlocked(c) {
				continue
			}
			t.failed, d.deadline = s.thisMoment(), 0
			wasBelieved := d.own.clock > c.dueBy()
			if c.verdict = judgedOverdue; wasBelieved || !c.hasSeveralHosts() {
				s.closeDoubt(t, d, s.now)
			}
		}
	}
}

// countSeries closes the doubts that have no series left to wait for: all have ended, or have come from another source.
// A silence that has none from the start was never a doubt.
func (s *State) countSeries(teams []*team, shard Shard, all bool) {
	var selections []Selection
	var doubts []*doubt
	for _, t := range teams {
		for _, d := range t.doubts {
			isDue := all || (d.began == s.now && d.source != nil)
			if d.closed || !isDue || (d.lost != nil && s.Clock() <= d.quietTo) {
				continue
			}
			if doubts == nil {
				selections, doubts = make([]Selection, 0, len(teams)), make([]*doubt, 0, len(teams))
			}
			selection := Selection{Tenant: t.Tenant, Via: d.via(), From: d.quietFrom, To: d.quietTo}
			if s.leavesSumsShort(d.source) {
				if d.source.target == SeveralShares { // Some of its sums may be its own.
					selections, doubts = append(selections, selection), append(doubts, d)
				}
				selection.Via = model.SeveralSources
			}
			selections = append(selections, selection)
			doubts = append(doubts, d)
		}
	}
	if len(doubts) == 0 {
		return
	}
	counts := shard.CountRunning(selections)
	for i, d := range doubts {
		t, running := s.teams[selections[i].Tenant], counts[i]
		if i+1 < len(doubts) && doubts[i+1] == d {
			counts[i+1] += running
			continue
		}
		if d.source != nil {
			s.noteCount(d, running)
		}
		switch {
		case !s.hasMoved(d.source, running):
		case d.began == s.now, running == 0 && s.wasRegrouped(d):
			t.dropDoubts(func(other *doubt) bool { return other == d })
		default:
			s.startTimer(t, d, d.began-recountEvery)
		}
	}
}

// hasMoved reports whether the senders get through, given how many of their series are still silent. c may be nil.
func (s *State) hasMoved(c *source, silent int) bool {
	return silent == 0 || (c != nil && !s.isBlocked(c) && !s.leavesSumsShort(c) && c.tally(silent).HasMoved())
}

// sizeSources counts the series of each named source that is heard.
func (s *State) sizeSources(shard Shard) {
	selections, sources := make([]Selection, 0, len(s.teams)), make([]*source, 0, len(s.teams))
	for _, c := range s.sources {
		if c.name != "" && c.token == "" && c.verdict == unjudged {
			selections = append(
				selections,
				Selection{Tenant: c.team.Tenant, Via: c.via(), From: c.runningSince(), To: never},
			)
			sources = append(sources, c)
		}
	}
	for i, running := range shard.CountRunning(selections) {
		sources[i].series = [2]int{running, sources[i].series[0]}
	}
}

func (d *doubt) via() uint32 {
	if d.source == nil {
		return 0
	}
	return d.source.via()
}

// followsMostTenants reports whether one host is awaited because most tenants have stopped with it. That shows only once
// they have missed their turns, when the watermark may have passed this host's first missing points. Those must not be
// confirmed meanwhile.
func (d *doubt) followsMostTenants() bool {
	c := d.source
	return c != nil && c.token == "" && d.quietFrom != 0 && !c.hasSeveralHosts() && !areShares(c.target)
}

// trouble says which series a doubt holds. Silent senders may have gained series meanwhile, which have never been seen.
func (d *doubt) trouble(t Terms, clock int64) Trouble {
	span := Span{From: d.from.watermark(t) + 1, To: min(d.quietTo, clock+loadBalancerDelay)}
	// A series that others of its source have outlived is awaited only while it is silent, and a horizon more.
	partial := !d.closed && d.quietTo != never
	own := d.closed && d.source != nil && d.quietFrom == 0            // Its way in was known to be broken.
	own = own || (d.closed && d.lost != nil && d.horizon > t.Horizon) // So was that of a channel whose nodes were lost.
	own = own || d.followsMostTenants()
	return Trouble{Span: span, Via: d.via(), Strangers: !d.closed, NoHoles: partial, FreshHoles: partial, Own: own}
}

// addDoubts lowers an outlook by the tenant's doubts.
func (s *State) addDoubts(o Outlook, terms Terms) Outlook {
	t := s.teams[terms.Tenant]
	if t == nil || len(t.doubts)+len(t.givenUp) == 0 {
		return o
	}
	own := Outlook{Tenant: o.Limit, Unseen: o.Limit, Limit: o.Limit, GivenUp: t.givenUp}
	own.Troubles = make([]Trouble, 0, len(t.doubts))
	for _, d := range t.doubts {
		awaited := d.trouble(terms, s.Clock())
		awaited.Strays, awaited.Drops = s.straysOf(d), s.keptSendersWaiting(d)
		mark := awaited.From - 1
		own.Tenant = min(own.Tenant, mark)
		own.Troubles = append(own.Troubles, awaited)
		// Senders that are back deliver in no order. And while no sender at all is heard, no alert has anything to go
		// by.
		isBack := t.openDoubt(d.source) == nil &&
			(s.isFirstRetry(d.lastFailure, d.horizon) || d.quietTo-d.began > 2*minOutage)
		if isBack || (d.source != nil && d.source == t.whole()) {
			own.Unseen = min(own.Unseen, mark)
		}
		if s.awaitsNewSeries(d) {
			own.Unseen = min(own.Unseen, max(mark, o.Limit-terms.Horizon))
		}
	}
	own.Troubles = foldSources(own.Troubles)
	own.Waits = mergeWaits(s.waitsOf(t, func(*doubt) bool { return true }), s.flappingWaits(t))
	return o.Merge(own)
}

// foldSources has the silences of many sources, and likewise their returns, stand for those of any source, so that they
// can be joined. That awaits more series, and spares a reader from comparing each series with each source.
func foldSources(troubles []Trouble) []Trouble {
	count := map[bool]int{}
	for _, t := range troubles {
		count[t.Strangers]++
	}
	for i, t := range troubles {
		if t.Via != 0 && count[t.Strangers] > maxTroubles {
			troubles[i].Via, troubles[i].Strays = model.AnySource, Strays{}
		}
	}
	return troubles
}
