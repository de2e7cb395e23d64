package watermark

import (
	"slices"

	"github.com/harborlight/tidemark/internal/model"
)

// This file lets a tenant's partitions judge together whether a silent source has moved.
//
// Each counts only its own series. Where it has few, one that had just ended without a stale marker is over a quarter,
// though nearly all of the source's have turned up elsewhere. So a leader that is still waiting asks the others for
// their counts, and logs the verdict.

// censusAfter spares the silences that a partition's own counts settle.
const censusAfter = 2 * recountEvery

// intakeLead is how far an intake's clock may be ahead of the tick that records its heartbeat.
const intakeLead = 5 * second

// A Silence names one of a source's.
type Silence struct {
	Tenant string `json:"tenant"`
	// Source is the name's bytes, which need not be text.
	Source []byte `json:"source"`
	// Since is when the source was last heard.
	Since int64 `json:"since"`
	// HostsSince, unless it is zero, says that the source is one of several nodes to which the tenant writes. Senders
	// come and go there, so it is believed if its series that were running at that time are one host's.
	HostsSince int64 `json:"hosts_since,omitempty"`
}

// A Tally says how many series a silent source had running, and how many of those have not come from another since.
type Tally struct {
	Series int `json:"series"`
	Silent int `json:"silent"`
}

// HasMoved reports whether the source's senders get through under another name or address. They leave behind the series
// that had just ended without a stale marker.
func (t Tally) HasMoved() bool { return 4*t.Silent <= t.Series }

func (c *source) tally(silent int) Tally { return Tally{max(c.series[0], c.series[1]), silent} }

// Silences appends those that would end if their sources had moved.
func (s *State) Silences(silences []Silence) []Silence {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, a := range s.agenda {
		if !a.silent {
			continue
		}
		for _, d := range a.team.doubts {
			if c := d.source; s.mayHaveMoved(d) && s.now >= d.began+censusAfter {
				silences = append(silences, Silence{a.team.Tenant, []byte(c.name), c.last, s.hostsSince(c)})
			}
		}
	}
	return silences
}

// hostsSince waits until a node is at the source's address. A wiped one leaves the cluster, and may
// yet be replaced. It also leaves a tenant's channels the time to connect again.
// A source that had only one host is awaited for another reason, such as that most tenants have stopped with it.
func (s *State) hostsSince(c *source) int64 {
	isAnotherNode := func(other *source) bool { return other != c && other.isNode() }
	if s.version < versionLastHosts || !c.isNode() || !c.hasSeveralHosts() || !slices.ContainsFunc(c.team.sources, isAnotherNode) {
		return 0
	}
	serves := func(in Intake) bool { // The last wait counts from a recent failure, which must not be before the node came.
		return !in.Away && in.address() == c.home && (s.isHindered(c.team, in.Joined-intakeLead) || !s.isHindered(c.team, 0))
	}
	if !slices.ContainsFunc(s.intakes, serves) || (len(c.team.channels) > 0 && s.now < s.hindered.at+longestRedial) {
		return 0
	}
	return c.runningSince()
}

func (s *State) mayHaveMoved(d *doubt) bool {
	c := d.source
	return !d.closed && c != nil && c.name != "" && c.token == "" && !s.isBlocked(c) && !s.leavesSumsShort(c)
}

// silentSource returns the source that is in a silence, or nil. Partitions may differ a little in when that began.
func (s *State) silentSource(silence Silence) *source {
	t := s.teams[silence.Tenant]
	if t == nil {
		return nil
	}
	c := t.source(string(silence.Source), "")
	if c == nil || c.verdict == unjudged || max(c.last-silence.Since, silence.Since-c.last) > recountEvery {
		return nil
	}
	return c
}

// TallyOf returns the partition's part of a silence's tally, or nil if it has not counted any.
func (s *State) TallyOf(silence Silence) *Tally {
	s.mu.RLock()
	defer s.mu.RUnlock()
	c := s.silentSource(silence)
	switch {
	case c == nil:
		return nil
	case c.countedAt > c.last:
		return new(c.tally(c.silent))
	case c.team.openDoubt(c) == nil: // The replica has been restored since its last count ended the doubt.
		return new(c.tally(0))
	}
	return nil
}

// AddMoved puts those of the silences into a tick that the partition still awaits.
func (s *State) AddMoved(tick *Tick, moved []Silence) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, silence := range moved {
		if c := s.silentSource(silence); c != nil && c.team.openDoubt(c) != nil {
			tick.Moved = append(tick.Moved, c.serial)
		}
	}
}

func (s *State) applyMoved(serials []uint64) {
	for _, serial := range serials {
		c := s.sources[serial]
		if c == nil {
			continue
		}
		if d := c.team.openDoubt(c); d != nil && s.mayHaveMoved(d) {
			s.wake(c.team)
			s.startTimer(c.team, d, d.began-recountEvery)
		}
	}
}

// WhileDeleting runs a deletion of some of a tenant's series, and takes them out of their sources' sizes. They would
// otherwise be missing from the next count, as series that have moved are. Like Apply, it follows the log.
func (s *State) WhileDeleting(tenant string, shard Shard, deleteSeries func()) {
	var sources []*source
	var selections []Selection
	s.mu.RLock()
	if t := s.teams[tenant]; t != nil && s.version >= versionCountedDeletions {
		sources = t.sources[1:]
	}
	for _, c := range sources {
		selections = append(selections, Selection{Tenant: tenant, Via: c.via(), To: never})
	}
	s.mu.RUnlock()
	if len(sources) == 0 {
		deleteSeries()
		return
	}
	before := shard.CountRunning(selections)
	deleteSeries()
	after := shard.CountRunning(selections)
	s.lockToChange()
	defer s.mu.Unlock()
	for i, c := range sources {
		c.shrink(before[i] - after[i])
	}
}

// NoteEndedSeries is WhileDeleting for series that their own source has just ended with stale markers.
func (s *State) NoteEndedSeries(tenant string, via uint32, ended int) {
	if ended == 0 {
		return
	}
	s.lockToChange()
	defer s.mu.Unlock()
	if t := s.teams[tenant]; t != nil && s.version >= versionCountedEnds {
		for _, c := range t.sources[1:] {
			if model.SelectsSource(c.via(), via) {
				c.shrink(ended)
			}
		}
	}
}

func (c *source) shrink(by int) { c.series = [2]int{max(c.series[0]-by, 0), max(c.series[1]-by, 0)} }

// noteCount takes a count of a silent source's series. The first also has those that it has gained since it was sized, as
// in place of the ones that a deploy ended.
func (s *State) noteCount(d *doubt, silent int) {
	c := d.source
	c.silent, c.countedAt = silent, s.now
	if s.version >= versionCountedEnds && d.began == s.now && s.mayHaveMoved(d) {
		c.series[0] = max(c.series[0], silent)
	}
}
