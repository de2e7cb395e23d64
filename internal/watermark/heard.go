package watermark

import (
	"cmp"
	"slices"
)

// This file takes what the intakes have heard into the log, where a source costs a few bytes a second.

// The values of Heard.Target that stand for no single host.
const (
	NoHost       = 0
	SeveralHosts = 1
)

// Heard says that some of a source's requests have reached an intake, whatever became of them.
type Heard struct {
	// At is the time of the latest, and Age that of their oldest point on arrival, in whole seconds' milliseconds.
	At, Age int64
	// Target is NoHost, SeveralHosts, OnlyShares, SeveralShares, HasLeft, or a number for the one machine that they were about.
	// See also Named.
	Target uint32
	// Home is the intake's address if the latest request came straight to it, and zero if it came through a load
	// balancer.
	Home uint32
}

// Host returns NoHost, SeveralHosts, or a number that stands for the request's only target.
func (id Identity) Host() uint32 {
	return [...]uint32{UnknownTargets: NoHost, SeveralTargets: SeveralHosts, OneTarget: uint32(id.Target) + 2}[id.Targets]
}

// With returns what stands for the requests of both. The zero value stands for none.
func (h Heard) With(other Heard) Heard {
	if h.Target == HasLeft || other.Target == HasLeft { // The later word counts.
		if other.At > h.At {
			return other
		}
		return h
	}
	if other.At > h.At {
		h.At, h.Home = other.At, other.Home
	}
	h.Age = max(h.Age, other.Age)
	if areShares(h.Target) && areShares(other.Target) {
		h.Target = max(h.Target, other.Target)
	} else if h.Target = cmp.Or(h.Target, other.Target); other.Target != NoHost && other.Target != h.Target {
		h.Target = SeveralHosts
	}
	return h
}

// A Source names one of a tenant's, and gives the tenant's terms.
type Source struct {
	Terms
	// Name is empty if the tenant has more sources than can be told apart.
	Name string
	// Token is set for the requests that were turned away because that token had expired.
	Token string
}

// A Report is an intake's word that it has heard a source.
type Report struct {
	Source
	Heard
}

// A SerialReport is a Report of a source that the partition knows, under the terms that it knows.
type SerialReport struct {
	Serial uint64
	Heard
}

// AddReports puts those of the intakes' reports into a tick that are news, with one for each known source.
func (s *State) AddReports(tick *Tick, reports []*Report) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	places := make(map[uint64]int, len(reports))
	tick.SerialReports = slices.Grow(tick.SerialReports, len(reports))
	for _, report := range reports {
		r := *report
		r.At = min(r.At, tick.Now)
		c := s.knownAs(r.Source)
		if c == nil {
			tick.Reports = append(tick.Reports, r)
			continue
		}
		switch i, ok := places[c.serial]; {
		case r.At <= c.last || r.Token != c.token:
		case ok:
			tick.SerialReports[i].Heard = tick.SerialReports[i].With(r.Heard)
		default:
			places[c.serial] = len(tick.SerialReports)
			tick.SerialReports = append(tick.SerialReports, SerialReport{c.serial, r.Heard})
		}
	}
}

func (s *State) knownAs(named Source) *source {
	t := s.teams[named.Tenant]
	if t == nil || t.Terms != named.Terms {
		return nil
	}
	c := t.source(named.Name, named.Token)
	if c == nil && t.isFull() {
		return t.whole()
	}
	return c
}

func (s *State) applyReports(tick *Tick) {
	slices.SortStableFunc(tick.Reports, func(a, b Report) int { return cmp.Compare(a.At, b.At) })
	for _, r := range tick.Reports {
		t := s.teamOf(r.Terms)
		if t.Lateness != r.Lateness { // Writes have been measured by another.
			s.noteLate(t.Tenant)
		}
		t.Lateness, t.Horizon = r.Lateness, r.Horizon
		if c := s.sourceOf(t, r.Name, r.Token); c != nil || r.Token == "" {
			tick.SerialReports = append(tick.SerialReports, SerialReport{cmp.Or(c, t.whole()).serial, r.Heard})
		}
	}
	slices.SortStableFunc(tick.SerialReports, func(a, b SerialReport) int { return cmp.Compare(a.At, b.At) })
	for _, r := range tick.SerialReports {
		c := s.sources[r.Serial]
		if c == nil {
			continue
		}
		switch s.wake(c.team); {
		case c.token != "":
			s.noteExpiredToken(c, r.Heard)
		case r.Target == HasLeft:
			s.noteLeft(c, r.At)
		default:
			s.noteHeard(c, r.Heard)
			s.noteCommonHeard(c, r.Heard)
			s.noteHeard(c.team.whole(), r.Heard)
		}
	}
}

// A Turnout counts the tenants that have written in the last few minutes.
type Turnout struct {
	Tenants int
	// Overdue counts those among them that have stopped, and Named has up to MostNamed of these.
	Overdue int
	Named   []string
}

// MostNamed bounds Turnout.Named.
const MostNamed = 3

func (t *Turnout) addOverdue(team *team) {
	if t.Overdue++; len(t.Named) < MostNamed {
		t.Named = append(t.Named, team.Tenant)
	}
}

// Turnout returns the partition's, as of its last tick.
func (s *State) Turnout() Turnout {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.turnout
}
