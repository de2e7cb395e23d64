package watermark

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
)

// This file has each source confirm a leap of the date. When all nodes start with clocks that are ahead, that looks like a
// stop until the senders return. After a stop their lag goes back to what it was. Under a wrong date it stays longer by the leap.
//
// Invariant: after a leap, a tenant's watermark passes no point that one of its sources has yet to reach, until that
// source has confirmed the leap or is given up. Nobody confirms it for another source or tenant.
//
// Nothing is kept in good health. The sources and their usual lags are read from the shard's series at the leap, and the
// writes that the partition applies show how far they have come. It all needs versionLeapTrials.

const (
	// leastLeap is the step between two ticks from which the date is on trial.
	leastLeap = minute
	// leapMemory is how long before a leap a series must have been written to have a say.
	leapMemory = 20 * minute
	// lagSlack is how much a source's lag may vary by chance.
	lagSlack = 15 * second
	// A source that keeps its distance from the date for steadyAfter has no backlog. It is then awaited for seldomWait
	// whenever it falls silent, since it may write seldom.
	steadyAfter, seldomWait = 20 * second, 10 * minute
	// lookEvery is the time between two looks at the shard's series.
	lookEvery = 2 * second
	// roamers stands for the source of the series that keep to none.
	roamers = 0
)

// A trial is one tenant's. It ends when all its witnesses are settled.
type trial struct {
	// leap is when the last one ended, and reach the length of all that are on trial: the most by which the date may be ahead.
	leap      moment
	reach     int64
	witnesses []*witness // by via
}

// A witness is a source with its sites, as it was before the leap.
type witness struct {
	via uint32
	// series is how many it had running. usualLag is the longest lag among those, and gap how long it may pause.
	series        int
	usualLag, gap int64
	// settled says that it has confirmed the leap, or is given up.
	settled bool
	// clock stands in for the partition's in the tenant's watermark. It follows newest, the latest point that has trailed the date.
	clock, newest int64
	// That point came at trailedAt. The source's lag has not fallen below steadyLag since steadySince.
	trailedAt, steadyLag, steadySince int64

	// During a look, prompt and trailing count its series, and memory is as memoryOf gives it.
	prompt, trailing int
	memory           int64
}

// A DateVerdict is what a tenant's senders say of the last leap.
type DateVerdict uint8

// The verdicts, the worst last.
const (
	DateStands  DateVerdict = iota // there is no leap, or all have confirmed it
	DateOnTrial                    // some have yet to
	DateIsAhead                    // some stay behind it by a distance that they did not have before
)

func witnessKey(w Arrival) uint32 {
	if w.Roams {
		return roamers
	}
	return model.WithSites(w.Via)
}

func (t *trial) find(via uint32) (int, bool) {
	return slices.BinarySearchFunc(t.witnesses, via, func(w *witness, via uint32) int { return cmp.Compare(w.via, via) })
}

// witnessOf takes a source that is new for the tenant's largest, which may have been pointed at another address.
func (t *trial) witnessOf(via uint32) *witness {
	if i, found := t.find(via); found {
		return t.witnesses[i]
	}
	return slices.MaxFunc(t.witnesses, func(a, b *witness) int { return cmp.Compare(a.series, b.series) })
}

// trails reports whether the leap, and nothing less, explains a lag.
func (t *trial) trails(w *witness, lag int64) bool {
	return lag > w.usualLag+lagSlack && lag <= w.usualLag+lagSlack+t.reach
}

// keepsPace reports whether a source trails as it would under a wrong date, and not as with a backlog, which shrinks.
func (t *trial) keepsPace(w *witness) bool {
	return w.trailedAt != 0 && (w.trailedAt >= w.steadySince+steadyAfter || w.steadyLag >= t.reach-2*lagSlack)
}

// noteStep takes the time from the last tick to this one, before the clock moves. No write has been dated by the new time yet.
func (s *State) noteStep(step int64, shard Shard) {
	switch {
	case s.version < versionLeapTrials || s.Clock() == 0:
	case step > leastLeap:
		s.leaptAt = s.now
		s.beginTrials(step, shard)
	case step < -leastLeap: // The date has been set back, in whole or in part.
		if s.leaptAt > s.now {
			s.leaptAt = 0
		}
		for tenant, t := range s.trials {
			if t.leap.at, t.reach = min(t.leap.at, s.now), t.reach+step; t.reach <= leastLeap {
				delete(s.trials, tenant)
			}
			for _, w := range t.witnesses {
				w.trailedAt, w.steadySince = min(w.trailedAt, s.now), min(w.steadySince, s.now)
			}
		}
	}
	s.onTrial.Store(len(s.trials) > 0)
}

// beginTrials calls each source that has series running. One that has yet to confirm an earlier leap keeps its usual lag.
func (s *State) beginTrials(leap int64, shard Shard) {
	for _, t := range s.trials {
		t.witnesses = slices.DeleteFunc(t.witnesses, func(w *witness) bool { return w.settled })
	}
	called := map[*witness]bool{}
	for last := range shard.Arrivals(s.Heard()-leapMemory, func(string) bool { return true }) {
		t := s.trials[last.Tenant]
		if t == nil {
			t = &trial{}
			s.trials[last.Tenant] = t
		}
		i, found := t.find(witnessKey(last))
		if !found {
			w := &witness{via: witnessKey(last), clock: s.Clock()}
			t.witnesses, called[w] = slices.Insert(t.witnesses, i, w), true
		}
		if w := t.witnesses[i]; called[w] {
			w.series, w.usualLag = w.series+1, max(w.usualLag, last.MostAge)
		}
	}
	for tenant, t := range s.trials {
		t.leap, t.reach = s.thisMoment(), t.reach+leap
		for _, w := range t.witnesses {
			w.gap = max(w.gap, s.longestGap(tenant, w.via))
		}
	}
}

// longestGap returns how long a source or its sites usually pause, or zero if that is not known.
func (s *State) longestGap(tenant string, via uint32) (gap int64) {
	if t := s.teams[tenant]; t != nil {
		for _, c := range t.sources {
			if c.name == "" || (c.token == "" && model.WithSites(c.via()) == via) {
				gap = max(gap, c.gap)
			}
		}
	}
	return gap
}

// NoteWrite takes the newest timestamp of a batch that has come through an intake. Like Apply, it is for the log's entries.
func (s *State) NoteWrite(tenant string, via uint32, newest int64) {
	if !s.onTrial.Load() || via == 0 {
		return
	}
	s.lockToChange()
	defer s.mu.Unlock()
	t := s.trials[tenant]
	if t == nil || s.Heard() < t.leap.at-leastLeap/2 { // The write is still dated by the old time.
		return
	}
	t.noteWrite(t.witnessOf(model.WithSites(via)), newest, s.Heard())
	if i, found := t.find(roamers); found {
		t.noteWrite(t.witnesses[i], newest, s.Heard())
	}
}

func (t *trial) noteWrite(w *witness, newest, at int64) {
	lag := at - newest
	if !t.trails(w, lag) || newest <= w.newest {
		return
	}
	if w.trailedAt == 0 || lag < w.steadyLag-lagSlack {
		w.steadyLag, w.steadySince = lag, at
	}
	w.newest, w.trailedAt = newest, at
}

// judgeTrials follows the clock's move.
func (s *State) judgeTrials(shard Shard, look bool) {
	if len(s.trials) == 0 {
		return
	}
	if look {
		s.countWitnesses(shard)
	}
	for tenant, t := range s.trials {
		terms := s.termsOf(tenant)
		isRough := false
		for range s.roughHolding(terms) {
			isRough = true
		}
		for _, w := range t.witnesses {
			awaited := s.timer(terms.Horizon).awaits(t.leap) || s.Clock() < t.leap.at+w.gap+min(w.gap, terms.Horizon)
			unheard := max(w.series-w.prompt-w.trailing, 0)
			if !look {
				w.settled = w.settled || (!awaited && w.trailedAt == 0)
				continue
			}
			w.settled = w.settled || w.isSettled(awaited)
			// Senders that have failed unseen are behind the others, and no span of the new time says how far.
			if !isRough && (!awaited || 4*unheard <= w.series) {
				w.clock = max(w.clock, w.newest)
			}
			w.prompt, w.trailing = 0, 0
		}
	}
	s.endTrials()
}

// isSettled reports whether three quarters of a source's series have their usual lag again. Those that have not been
// heard count against that while they are awaited.
func (w *witness) isSettled(awaitsUnheard bool) bool {
	against := w.trailing
	if awaitsUnheard {
		against = max(against, w.series-w.prompt)
	}
	return w.prompt >= 3*against
}

// memoryOf returns how long a series that has trailed may be silent before it is taken to have ended. A source that has
// been heard on time since is not just writing seldom: the backlog of series that ended in a stop looks the same.
func (s *State) memoryOf(tenant string, t *trial, w *witness) int64 {
	isOnTime := func(c *source) bool {
		isOwn := c.name != "" && (w.via == roamers || model.WithSites(c.via()) == w.via)
		return isOwn && c.last > w.trailedAt && c.age <= w.usualLag+lagSlack
	}
	if team := s.teams[tenant]; t.keepsPace(w) && (team == nil || !slices.ContainsFunc(team.sources, isOnTime)) {
		return max(seldomWait, 2*w.gap)
	}
	return max(ampleHorizon, 2*w.gap)
}

// countWitnesses sorts the series that have been written since the leap.
func (s *State) countWitnesses(shard Shard) {
	since := int64(never)
	for tenant, t := range s.trials {
		since = min(since, t.leap.at-leastLeap/2)
		for _, w := range t.witnesses {
			w.memory = s.memoryOf(tenant, t, w)
		}
	}
	for last := range shard.Arrivals(since, func(tenant string) bool { return s.trials[tenant] != nil }) {
		t := s.trials[last.Tenant]
		switch w := t.witnessOf(witnessKey(last)); {
		case last.At < t.leap.at-leastLeap/2 || last.At > s.Heard():
		case last.LeastAge <= w.usualLag+lagSlack:
			w.prompt++
		case t.trails(w, last.LeastAge) && last.At >= s.Heard()-w.memory:
			w.trailing++
		}
	}
}

func (s *State) endTrials() {
	for tenant, t := range s.trials {
		if !slices.ContainsFunc(t.witnesses, func(w *witness) bool { return !w.settled }) {
			delete(s.trials, tenant)
		}
	}
	s.onTrial.Store(len(s.trials) > 0)
}

// releaseWitnesses gives up one of a tenant's sources or, if none is named, all.
func (s *State) releaseWitnesses(tenant, source string) {
	if t := s.trials[tenant]; t != nil {
		for _, w := range t.witnesses {
			w.settled = w.settled || source == "" || w.via == model.WithSites(model.SourceID(source))
		}
		s.endTrials()
	}
}

// leapCeiling is how far the sources that have yet to confirm a leap let a tenant's watermark go.
func (s *State) leapCeiling(tenant string) ceiling {
	c := unlimited()
	if t := s.trials[tenant]; t != nil {
		for _, w := range t.witnesses {
			if !w.settled {
				c = c.lower(clockCeiling(min(w.clock, s.Clock())))
			}
		}
	}
	return c
}

// addTrial lowers an outlook as if the sources that have yet to confirm a leap were silent.
func (s *State) addTrial(o Outlook, terms Terms) Outlook {
	t := s.trials[terms.Tenant]
	if t == nil {
		return o
	}
	mark := s.leapCeiling(terms.Tenant).watermark(terms)
	own := Outlook{Tenant: mark, Unseen: mark, Limit: o.Limit, Date: DateOnTrial}
	for _, w := range t.witnesses {
		if w.settled {
			own.Unseen = max(mark, o.Limit-terms.Horizon)
			continue
		}
		span := Span{From: min(w.clock, s.Clock()) - terms.Lateness + 1, To: s.Clock() + loadBalancerDelay}
		own.Troubles = append(own.Troubles, Trouble{Span: span, Via: w.via, Strangers: true})
		if t.keepsPace(w) && s.Heard() >= w.steadySince+steadyAfter {
			own.Date = DateIsAhead
		}
	}
	own.Troubles = foldSources(own.Troubles)
	return o.Merge(own)
}

func (s *State) explainTrial(terms Terms) []Cause {
	t := s.trials[terms.Tenant]
	if t == nil {
		return nil
	}
	c := Cause{Reason: ReasonLeap, Since: t.leap.at, Ceiling: s.leapCeiling(terms.Tenant).watermark(terms)}
	c.Detail = fmt.Sprintf("the date has leapt by %s, as in a stop of the cluster, and some senders have yet to catch up with it", span(t.reach))
	return []Cause{c}
}
