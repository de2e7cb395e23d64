package watermark

import (
	"cmp"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
)

// tick begins every wait before the clock moves, so that each takes its ceiling from where the watermark stood.
func (s *State) tick(t *Tick, shard Shard) {
	if s.version < versionSources {
		s.takeOverLosses(t, shard)
	}
	before, served := s.now, s.anyInService()
	s.shut = false
	heartbeats := s.beginTick(t)
	if s.earlierLeaps = t.EarlierLeaps; before != 0 {
		s.noteStep(s.now-before, shard)
	}
	s.takeBackPauses(t, heartbeats)
	s.applyReports(t)
	s.applyGivenUp(t.GivenUp)
	s.applyMoved(t.Moved)
	s.applyHolds(t, heartbeats)
	for _, id := range t.Lost {
		s.noteAway(s.findOrAdd(id), intakeSilent, shard)
	}
	for _, hb := range heartbeats {
		s.applyHeartbeat(hb, shard)
	}
	s.listVacant()
	if !served && s.anyInService() && s.anyLeaving() {
		s.noteRough(noIntakeServed, nil, true) // Load balancers had nowhere to send.
	}
	if s.way == WayClosed && t.Way != WayClosed && t.Way != WayUnknown {
		s.noteUnblocked((*source).isRelayed)
	}
	s.noteWay(t.Way, s.now-before)
	s.takeOverSigns(heartbeats, t.LongHorizons)
	s.noteSplit(heartbeats)
	s.noteEnded(t.Gone)
	s.noteCutoff()
	s.doubtUnsteered()
	next, _ := s.nextClock(t.Now)
	s.doubtChannels(next - s.Heard())
	recount := s.now/recountEvery != before/recountEvery
	s.judgeSources(t, next, recount)
	s.noteRemoved(t.Removed)
	s.countSeries(s.awake, shard, recount)
	s.acquitRoamers(shard, recount)
	s.awaitBacklogs(shard)

	open := next - s.Heard()
	if s.shut || open < 0 || open > minOutage {
		open = 0
	}
	s.open += open
	s.advance(t.Now)
	s.openLag = min(s.openLag+open, s.Heard()-s.Clock())
	for _, team := range s.awake {
		if len(team.doubts) > 0 {
			s.passTime(team, open)
		}
		s.makeAppointment(team)
	}
	s.judgeTrials(shard, s.now/lookEvery != before/lookEvery)
	s.expireTroubles()
	s.watchLateWrites(s.now/minute != before/minute)
	if s.now/minute != before/minute {
		s.sizeSources(shard)
		s.expireTeams()
		s.expireLateStreams()
	}
}

// takeBackPauses comes before the reports. An intake that wakes reports the requests that waited for it, and their
// sources' silences would otherwise be put down to a failure that never was.
func (s *State) takeBackPauses(t *Tick, heartbeats []Heartbeat) {
	if len(t.Lost) > 0 {
		return // These may have been the survivors, so applyHeartbeat decides.
	}
	for _, hb := range heartbeats {
		if hb.Resumes == 0 {
			continue
		}
		if i, known := s.find(hb.Intake); known && s.hasOnlyPaused(&s.intakes[i], hb) {
			s.takeBackLoss(&s.intakes[i])
		}
	}
}

// hasOnlyPaused reports whether a heartbeat shows that its intake has missed no request since its last.
func (s *State) hasOnlyPaused(in *Intake, hb Heartbeat) bool {
	return in.Epoch == hb.Resumes && (s.way == WayOpen || s.way == WaySlow) && s.anySurvivor()
}

func (s *State) applyHeartbeat(hb Heartbeat, shard Shard) {
	_, known := s.find(hb.Intake)
	in := s.findOrAdd(hb.Intake)
	switch {
	case !known:
		in.Away = true
	case in.Epoch == hb.Epoch:
	case s.hasOnlyPaused(in, hb):
		s.takeBackLoss(in)
	case hb.Goodbye:
		s.noteAway(in, intakeSilent, shard) // It may have missed senders, and it stays away.
	case s.isProbed() && in.servesUpTo(hb):
		s.noteRough(intakeRestarted, in, false) // It has served all along, and probes tell how many it turns away.
	default:
		s.noteAway(in, intakeRestarted, shard)
	}
	if in.Epoch != hb.Epoch && in.Epoch == hb.Resumes && s.version >= versionDatedPauses {
		s.notePause(in)
	}
	in.Epoch, in.At, in.Through, in.Unready, in.Leaving = hb.Epoch, hb.At, hb.Through, hb.Unready, hb.Leaving
	in.Name, in.Zone = cmp.Or(hb.Name, in.Name), hb.Zone
	switch {
	case hb.Goodbye:
		s.noteAway(in, intakeStopped, shard)
	case in.Away:
		s.noteBack(in)
	}
}

// servesUpTo reports whether a heartbeat follows the intake's last without a break in its service.
func (in *Intake) servesUpTo(hb Heartbeat) bool {
	return !in.Away && !hb.Unready && hb.At > in.At && hb.At <= in.At+leastGap
}

// noteSplit is for a sign that lost intakes may be serving beyond a split, where they turn senders away without a
// record. Probes would meet them too, and so tell better.
func (s *State) noteSplit(heartbeats []Heartbeat) {
	isSplit := slices.ContainsFunc(heartbeats, func(hb Heartbeat) bool { return hb.Split })
	if isSplit && !s.isProbed() && slices.ContainsFunc(s.intakes, func(in Intake) bool { return in.LostAt != 0 }) {
		s.noteRough(maybeSplit, nil, false)
	}
}

func (s *State) expireTeams() {
	longestHorizon := int64(reachBack)
	for id, t := range s.teams {
		longestHorizon = max(longestHorizon, t.Horizon)
		if s.expireChannels(t); !s.expireSources(t) {
			s.deleteTeam(id)
		}
	}
	s.expireRough(longestHorizon)
}

// Expected returns a test of whether a series that was last written by a source at a time is still being waited for.
// A shard must not forget such a series, or it would seem to have turned up. The test is nil if none is, and is good
// only until the next Apply.
func (s *State) Expected() func(tenant string, via uint32, at int64) bool {
	if s.Version() < versionSources {
		return s.expectedByLosses()
	}
	return func(tenant string, via uint32, at int64) bool {
		t := s.teams[tenant]
		if trial := s.trials[tenant]; trial != nil && at >= trial.leap.at-trial.reach-leapMemory && at < trial.leap.at {
			return true
		} else if t == nil {
			return false
		}
		for r := range s.roughHolding(t.Terms) {
			if at > r.clock-History && at < r.began+loadBalancerDelay {
				return true
			}
		}
		return slices.ContainsFunc(t.doubts, func(d *doubt) bool {
			awaited := d.via()
			return (awaited == 0 || awaited == via || awaited == model.WithSites(via)) && at+History > d.quietFrom && at <= d.quietTo
		})
	}
}
