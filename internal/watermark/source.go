package watermark

import (
	"cmp"
	"slices"
	"sort"
	"unique"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

// This file follows when each source is heard, and says when one is overdue.

const (
	// MaxSources bounds those that are told apart in one tenant. The others count only towards the tenant as a whole,
	// until a source that need not be followed has made room.
	MaxSources = 1024
	// Recent is long enough for a sender with an interval of a minute to have written.
	Recent = 62 * second
	// followedAfter is how long a source must have written to be missed.
	followedAfter = 20 * second
	// leastGap is the usual gap of a source that writes all the time, since it is reported only once a second.
	leastGap = 2 * second
	// leastGapMemory is how long a pause is remembered at least. A long one is remembered until it could have come
	// thrice.
	leastGapMemory = 5 * minute
	// Of the pauses that a source remembers, the two latest may yet prove to have been outages. The others are the
	// longest.
	maxPauses = 5
)

// A team is what a partition knows of one tenant's senders.
type team struct {
	// Terms are those of its last request.
	Terms
	// sources are sorted. The first has no name, and is heard whenever any is. It stands for senders that change sources.
	sources []*source
	// doubts are all of them, and lost those without a source, oldest first.
	doubts, lost []*doubt
	givenUp      []Wait
	// failed is when one of its requests was last seen to fail.
	failed moment
	// channels has the open clock's reading when each intake last told of its calls over gRPC.
	channels map[rpc.NodeID]int64
	// place is that of its appointment.
	place int
	// These hold the lists while they are as short as most are, which spares a reader their cache misses.
	fewSources        [2]*source
	oneDoubt, oneLost [1]*doubt
}

func newTeam(terms Terms) *team {
	t := &team{Terms: terms}
	t.Tenant = unique.Make(t.Tenant).Value()
	t.sources, t.doubts, t.lost = t.fewSources[:0], t.oneDoubt[:0], t.oneLost[:0]
	return t
}

func (t *team) whole() *source { return t.sources[0] }

func (t *team) source(name, token string) *source {
	if i, found := t.findSource(name, token); found {
		return t.sources[i]
	}
	return nil
}

func (t *team) findSource(name, token string) (int, bool) {
	return sort.Find(len(t.sources), func(i int) int { return -t.sources[i].compare(name, token) })
}

func (c *source) compare(name, token string) int {
	return cmp.Or(cmp.Compare(c.name, name), cmp.Compare(c.token, token))
}

func (t *team) isFull() bool { return len(t.sources) > MaxSources }

// The fields that every look at a source reads come first, so that they share a cache line.
type source struct {
	team *team
	// token is set if the record follows only the source's requests with that token, which has expired.
	token       string
	first, last int64
	// gap is the longest that it usually stays silent.
	gap int64
	// home is the address of the intake that it last wrote straight to, or zero. movedAt is when that last changed.
	home    uint32
	verdict verdict
	movedAt int64
	sourceName
	// serial stands for it in the log.
	serial uint64

	// age is that of the oldest point when it was last heard.
	age    int64
	pauses []pause
	// target is the last that it was heard with, and severalAt when it was last heard with another.
	target    uint32
	severalAt int64
	// series is how many it had running at each of the last two full minutes.
	series [2]int
	// silent is how many of those were silent at countedAt. Only a census reads these, so no snapshot has them.
	silent    int
	countedAt int64
	doubts    []*doubt // oldest first

	// room holds the pauses. A node has 240,000 sources, and each object more is a miss for a tick and for the collector.
	room [maxPauses + 1]pause
}

// A sourceName has what follows from the name alone, since a write that ends a series looks at all of its tenant's sources.
type sourceName struct {
	name string
	// id is its model.SourceID, and commonLength that of its model.CommonSource.
	id           uint32
	commonLength int32
}

func nameSource(name string) sourceName {
	return sourceName{unique.Make(name).Value(), model.SourceID(name), int32(len(model.CommonSource(name)))}
}

// A verdict says how far a source's present silence has been dealt with.
type verdict uint8

const (
	unjudged verdict = iota
	// judgedOverdue silences are judged again if the source's way turns out to be blocked.
	judgedOverdue
	judgedForGood
)

// A pause is a time between two requests.
type pause struct {
	end, length int64
	// It was an outage, and no habit, if a point from before its end arrives with at least this age. A usual pause
	// has none.
	outageAge int64
	// memory is for how much longer it counts.
	memory int64
}

func (c *source) via() uint32 {
	if c.name == "" {
		return 0
	}
	if c.standsForSites() {
		return model.WithSites(c.id)
	}
	return c.id
}

func (c *source) hear(h Heard) {
	if h.At <= c.last {
		return
	}
	if c.first == 0 {
		c.first, c.last, c.target, c.home = h.At, h.At, h.Target, h.Home
	}
	if c.hasSeveralTargets() { // The others may still be backing off from an outage.
		c.severalAt += max(h.At-c.last-c.gap, 0)
	}
	h.Target = c.noteShares(h.Target)
	if h.Target == SeveralHosts || (h.Target != NoHost && c.target != NoHost && h.Target != c.target) {
		c.severalAt = h.At
	}
	if h.Target != NoHost {
		c.target = h.Target
	}
	if h.Home != c.home {
		c.home, c.movedAt = h.Home, h.At
	}
	c.learnGap(h)
	c.last, c.age = h.At, h.Age
	if c.token == "" {
		c.verdict = unjudged
	}
}

// learnGap takes the second longest recent pause for the usual gap, so that one outage teaches nothing.
func (c *source) learnGap(h Heard) {
	length, lateness := h.At-c.last, c.team.Lateness
	for i := range c.pauses {
		c.pauses[i].memory -= min(length, c.gap) // An outage makes it forget no habit.
	}
	if length > leastGap {
		p := pause{end: h.At, length: length, memory: max(leastGapMemory, 3*length)}
		if length > c.gap+leastGap/2 {
			p.outageAge = max(lateness*4/5, c.age+lateness/3)
		}
		c.pauses = append(append(c.room[:0], c.pauses...), p)
	}
	c.pauses = slices.DeleteFunc(c.pauses, func(p pause) bool {
		wasOutage := p.outageAge != 0 && h.Age >= p.outageAge && p.end > h.At-min(h.Age, c.team.Horizon)
		return wasOutage || p.memory < 0
	})
	c.pickGap(h.At)
}

// forgetLastPause is for one that a recorded failure explains. It is no habit, even if no late point follows it.
func (c *source) forgetLastPause() {
	c.pauses = slices.DeleteFunc(c.pauses, func(p pause) bool { return p.end == c.last })
	c.pickGap(c.last)
}

func (c *source) pickGap(now int64) {
	var longest, second, initial int64
	shortest := 0
	for i, p := range c.pauses {
		longest, second = max(longest, p.length), max(second, min(longest, p.length))
		// The pauses that a source begins with count at once, until they have had time to repeat.
		if p.end-p.length < c.first+followedAfter && now-c.first < max(3*p.length, longestInterval) {
			initial = max(initial, p.length)
		}
		if i < len(c.pauses)-2 && p.length < c.pauses[shortest].length {
			shortest = i
		}
	}
	if len(c.pauses) > maxPauses {
		c.pauses = slices.Delete(c.pauses, shortest, shortest+1)
	}
	c.gap = max(second, initial, leastGap)
}

// dueBy is when the source's next request is overdue. Four fifths of the lateness are left for the age of its points.
func (c *source) dueBy() int64 { return c.last + c.gap + c.team.Lateness/5 }

func (c *source) isFollowed() bool { return c.last-c.first >= followedAfter }

func (c *source) isOverdue(clock int64) bool { return clock > c.dueBy() && c.isFollowed() }

// runningSince is the earliest that a series was last written, if it was running when the source was last heard.
func (c *source) runningSince() int64 { return c.last - max(c.gap, Recent) }

func (c *source) hasSeveralHosts() bool {
	return c.target == SeveralShares || c.isNamedMachine() || c.hasSeveralTargets()
}

func (c *source) hasSeveralTargets() bool { return c.severalAt > c.last-max(2*c.gap, Recent) }

// onlyNode returns the address of the one intake that the source knows, or zero.
func (c *source) onlyNode() uint32 {
	if c.name == "" || (c.movedAt != 0 && c.last-c.movedAt < Recent) {
		return 0
	}
	return c.home
}

func (c *source) isRelayed() bool { return c.name != "" && c.home == 0 }

// termsOf returns those of a tenant's last request, or the defaults.
func (s *State) termsOf(id string) Terms {
	if t := s.teams[id]; t != nil {
		return t.Terms
	}
	return TermsOf(&tenant.Tenant{ID: id, Settings: tenant.Defaults()})
}

// teamOf returns a tenant's record for a change, with the given terms if it is new.
func (s *State) teamOf(terms Terms) *team {
	t := s.teams[terms.Tenant]
	if t == nil {
		t = newTeam(terms)
		s.addTeam(t)
		s.sourceOf(t, "", "")
	}
	s.wake(t)
	return t
}

// sourceOf returns a source's record. It adds one if need be, unless the tenant has too many, and then returns nil.
func (s *State) sourceOf(t *team, name, token string) *source {
	i, found := t.findSource(name, token)
	switch {
	case found:
	case t.isFull():
		return nil
	default:
		s.lastSerial++
		t.sources = slices.Insert(t.sources, i, &source{team: t, serial: s.lastSerial, sourceName: nameSource(name), token: token})
		s.sources[s.lastSerial] = t.sources[i]
	}
	return t.sources[i]
}

// isDispensable reports whether a source's silence has been dealt with, or would be its one host's own page.
func (c *source) isDispensable(clock int64) bool {
	isOneHost := !c.hasSeveralHosts() && clock-c.first > 2*Recent
	return isOneHost || c.verdict != unjudged
}

// expireSources forgets those that have long been silent and are not awaited, and reports whether any are left.
// A tenant that has too many also loses the dispensable ones.
func (s *State) expireSources(t *team) bool {
	old, full := s.Clock()-retention, t.isFull()
	isIdle := func(c *source) bool { return c.last+3*c.gap < old }
	t.givenUp = slices.DeleteFunc(t.givenUp, func(w Wait) bool { return w.Until < old })
	t.sources = slices.DeleteFunc(t.sources, func(c *source) bool {
		goes := c.name != "" && len(c.doubts) == 0 && (isIdle(c) || (full && c.token == "" && c.isDispensable(s.Clock())))
		if goes {
			delete(s.sources, c.serial)
		}
		return goes
	})
	return len(t.sources) > 1 || len(t.doubts)+len(t.givenUp) > 0 || !isIdle(t.whole())
}

// DeleteTenant forgets a tenant's sources, so that a later tenant of the name neither waits for them nor sees them.
func (s *State) DeleteTenant(tenant string) {
	s.lockToChange()
	defer s.mu.Unlock()
	s.deleteTeam(tenant)
	if s.version >= versionDeletedTroubles { // They name its senders and series.
		delete(s.troubles, tenant)
	}
	s.releaseWitnesses(tenant, "")
}

func (s *State) deleteTeam(tenant string) {
	if t := s.teams[tenant]; t != nil {
		for _, c := range t.sources {
			delete(s.sources, c.serial)
		}
		s.removeTeam(t)
	}
}
