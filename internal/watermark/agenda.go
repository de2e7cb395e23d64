package watermark

import "slices"

// This file makes a tick cost what has changed. A partition has hundreds of tenants and a node hundreds of partitions,
// so reading each tenant's record every second would take a tenth of a core.
//
// Invariant: a tick passes over a team only if looking at it would change nothing. What a look does depends on the
// team, on the circumstances, and on the time. So a team is woken when it is changed, when the circumstances are, and
// at its appointment. Waking one needlessly is harmless, which is why no snapshot has any of this.

// An appointment is all that a tick reads of a team that it passes over.
type appointment struct {
	team *team
	// at is the reading of the partition's clock from which the team must be looked at.
	at int64
	// dueBy and followed are those of the tenant as a whole.
	dueBy    int64
	followed bool
	// counted says that a recount of series could end one of its doubts, and silent that a source is awaited.
	counted, silent bool
	// lost is the cutoff of its one open doubt, if that is all that the intakes could change. Otherwise direct says
	// whether they could change anything.
	direct bool
	lost   *cutoff
}

// nextTick is the appointment of a team that is awake.
const nextTick = 0

// circumstances are what decides whether a source is blocked, or a zone cut off.
type circumstances struct {
	intakes        []Intake
	intakesVersion uint64
	closed         bool
	closedAt       int64
}

func (e *evidence) addTeam(t *team) {
	e.teams[t.Tenant], t.place = t, len(e.agenda)
	e.agenda = append(e.agenda, appointment{team: t, silent: len(t.doubts) > 0})
}

func (e *evidence) removeTeam(t *team) {
	last := len(e.agenda) - 1
	e.agenda[t.place] = e.agenda[last]
	e.agenda[t.place].team.place = t.place
	e.agenda = slices.Delete(e.agenda, last, last+1)
	delete(e.teams, t.Tenant)
}

// wake must accompany each change of a team that no change of the circumstances does.
func (e *evidence) wake(t *team) { e.agenda[t.place].at = nextTick }

// noteCircumstances reports which have changed since it was last called.
func (s *State) noteCircumstances() (intakes, way bool) {
	alike := func(a, b Intake) bool {
		a.At, a.Through, a.Unready, a.Leaving = b.At, b.Through, b.Unready, b.Leaving
		return a == b
	}
	seen, closed := &s.circumstances, s.way == WayClosed
	way = seen.closed != closed || seen.closedAt != s.closedAt
	intakes = seen.intakesVersion != s.intakesVersion || !slices.EqualFunc(seen.intakes, s.intakes, alike)
	if intakes || way {
		*seen = circumstances{slices.Clone(s.intakes), s.intakesVersion, closed, s.closedAt}
	}
	return intakes, way
}

// judgeSources looks at the sources of the teams that are due, lists those teams, and counts the turnout of all.
func (s *State) judgeSources(tick *Tick, next int64, recount bool) {
	s.awake, s.turnout = s.awake[:0], Turnout{}
	intakesChanged, wayChanged := s.noteCircumstances()
	all := wayChanged || len(tick.Removed) > 0 // Those are removed later in the tick.
	var lasting *cutoff                        // Most teams share one.
	dependsOnIntakes := func(a *appointment) bool {
		if a.lost != nil && a.lost != lasting && s.isCutOff(a.lost) {
			lasting = a.lost
		}
		return a.direct || (a.lost != nil && a.lost != lasting)
	}
	for i := range s.agenda {
		a := &s.agenda[i]
		if all || a.at <= next || (recount && a.counted) || (intakesChanged && dependsOnIntakes(a)) {
			for _, c := range a.team.sources {
				s.judgeSilence(c, next, tick.MostStopped)
			}
			s.awake = append(s.awake, a.team)
			a.dueBy, a.followed = a.team.whole().dueBy(), a.team.whole().isFollowed()
		}
		if next < a.dueBy+Recent {
			s.turnout.Tenants++
			if a.followed && next > a.dueBy {
				s.turnout.addOverdue(a.team)
			}
		}
	}
}

// makeAppointment ends a tick's look at a team.
func (s *State) makeAppointment(t *team) {
	a := &s.agenda[t.place]
	*a = appointment{team: t, at: never, dueBy: a.dueBy, followed: a.followed}
	for _, c := range t.sources {
		a.at = min(a.at, c.nextJudgement(s.Clock()))
		a.direct = a.direct || c.home != 0
	}
	for _, d := range t.doubts {
		a.at = min(a.at, s.nextChange(t, d))
		a.counted = a.counted || !d.closed || d.isAboutANode()
		a.silent = a.silent || (!d.closed && d.source != nil)
		if !d.closed && d.lost != nil {
			a.direct, a.lost = a.direct || a.lost != nil, d.lost
		}
	}
}

// nextJudgement returns when judgeSilence could next begin a doubt, in the same circumstances.
func (c *source) nextJudgement(clock int64) int64 {
	if c.verdict != unjudged || !(c.isFollowed() || c.mayBeSuccessor()) || clock >= c.dueBy()+Recent {
		return never
	}
	return c.dueBy() + 1
}

// nextChange returns when passTime could next change a doubt, in the same circumstances.
func (s *State) nextChange(t *team, d *doubt) int64 {
	switch {
	case d.source != nil && d.began >= s.now: // Another tick of the same date would count its series.
		return nextTick
	case d.closed: // The open clock runs no faster than the partition's.
		return min(d.lastFailure.at, s.Clock()+d.lastFailure.open-s.open) + d.horizon
	case (*t.listOf(d.source))[0] != d: // It fails the retries that the earlier ones await.
		return nextTick
	case d.source == nil && !d.lost.isBalancer(), d.source != nil && s.isBlocked(d.source):
		return never
	}
	return nextTick
}
