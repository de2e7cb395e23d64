package watermark

// This file lets a tenant's partitions judge together whether a silent source has moved.
//
// Each counts only its own series. Where it has few, one that had just ended without a stale marker is over a quarter,
// though nearly all of the source's have turned up elsewhere. So a leader that is still waiting asks the others for
// their counts, and logs the verdict.

// censusAfter spares the silences that a partition's own counts settle.
const censusAfter = 2 * recountEvery

// A Silence names one of a source's.
type Silence struct {
	Tenant string `json:"tenant"`
	// Source is the name's bytes, which need not be text.
	Source []byte `json:"source"`
	// Since is when the source was last heard.
	Since int64 `json:"since"`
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
				silences = append(silences, Silence{a.team.Tenant, []byte(c.name), c.last})
			}
		}
	}
	return silences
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
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, c := range sources {
		deleted := before[i] - after[i]
		c.series = [2]int{max(c.series[0]-deleted, 0), max(c.series[1]-deleted, 0)}
	}
}
