package watermark

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/rpc"
)

// The files named v8_*.go have the rules of cluster version 8 and before, which kept losses in place of rough spans
// and doubts. A partition follows them until a tick names version 9.

func (s *State) remembers() bool { return s.version >= versionRememberedLosses }

// tickV8 places holds first and records losses next, so that both take their
// ceilings from where things stood before the clock moves.
func (s *State) tickV8(t *Tick, shard Shard) {
	s.longHorizons = t.LongHorizons
	s.longestHorizon = cmp.Or(t.LongestHorizon, s.longestHorizon)
	before := s.now
	served := s.anyInService()
	heartbeats := s.beginTick(t)
	if !s.anyPresent() || s.now-before > minOutage {
		s.pauseRollCalls(s.now - before)
	}
	s.applyHolds(t, heartbeats)
	for _, id := range t.Lost {
		s.markAway(s.findOrAdd(id), silent, shard)
	}
	for _, hb := range heartbeats {
		s.applyHeartbeatV8(hb, shard)
	}
	s.noteRemovals(t.Removed)
	s.noteRunning(t.Running)
	s.notePresumedGone(t.PresumedGone)
	s.noteGone(slices.Concat(t.Gone, t.Removed), shard)
	s.intakes = slices.DeleteFunc(s.intakes, func(in Intake) bool { return in.Away && slices.Contains(t.Removed, in.ID) })
	if !served && s.anyInService() && s.anyLeaving() {
		s.recordOutage() // Load balancers had nowhere to send, and the goodbye that would call a roll is still to come.
	}
	if slices.ContainsFunc(heartbeats, func(hb Heartbeat) bool { return hb.Split }) {
		s.prolongFreezes()
	}
	s.noteIngress(heartbeats, shard)
	for _, l := range s.losses {
		if l.hasOpenRolls() && s.now >= l.nextCall {
			s.callRolls(l, shard)
		}
	}
	s.awaitBacklogs(shard)
	s.advance(t.Now)
	s.expireV8()
	if s.remembers() && len(t.LongHorizons) > 0 && s.hasManyLosses() {
		s.handOnOldLosses()
	}
	if s.now/minute != before/minute {
		s.expireLateStreams()
	}
}

func (s *State) applyHeartbeatV8(hb Heartbeat, shard Shard) {
	_, known := s.find(hb.Intake)
	in := s.findOrAdd(hb.Intake)
	switch {
	case !known:
		in.Away = true
	case in.Epoch != hb.Epoch && hb.Goodbye:
		s.markAway(in, silent, shard) // It may have missed senders, and it stays away: that takes a freeze and a roll call.
	case in.Epoch != hb.Epoch && !in.Away:
		s.markAway(in, restarted, shard)
		if hb.Unready { // One that is ready has been running all along, and turning senders away.
			s.noteGone([]rpc.NodeID{in.ID}, shard)
		}
	}
	in.Epoch = hb.Epoch
	in.At = hb.At
	in.Name = cmp.Or(hb.Name, in.Name)
	in.Unready = hb.Unready
	in.Leaving = hb.Leaving
	switch {
	case hb.Goodbye:
		s.markAway(in, saidGoodbye, shard)
	case in.Away:
		s.markPresent(in, shard)
	}
}

func (s *State) markPresent(in *Intake, shard Shard) {
	if !s.anySurvivor() && s.now-s.Clock() > minOutage {
		s.recordOutage()
	}
	s.recordReturn(in, shard)
	in.Away = false
	in.Joined = in.At
	s.intakesVersion++
}

func (s *State) expireV8() {
	s.expireTroubles()
	old := s.Clock() - retention
	s.expireLosses(old - s.longestHorizon)
	// An intake stays listed until it is removed, since its removal may end a wait, and a split may bring it back.
	if !s.lasts() {
		s.intakes = slices.DeleteFunc(s.intakes, func(in Intake) bool { return in.Away && in.At < old })
	}
	// An intake may go on reporting a wait that has been released for any length of time, so a tenant's last release stays.
	if s.version < versionLastingReleases {
		maps.DeleteFunc(s.releases, func(_ string, at int64) bool {
			return at < old && (len(s.losses) == 0 || at < s.losses[0].at)
		})
	}
}

// outlook returns what the loss alone makes of a tenant's outlook.
func (l *loss) outlook(t Terms, clock int64, later sequel) Outlook {
	// Senders that know only the lost node all come back with it, in no order, so their last horizon holds as much as an ordinary loss.
	if l.kind == stranded && (later.extends || l.hasOpenRoll(t.Tenant) || !l.hasStickyRoll(t.Tenant)) {
		return l.strandedOutlook(t, clock, later.awaitsRoamers)
	}
	mark := l.ceiling(t.Tenant).watermark(t)
	awaited := Trouble{Span: Span{From: mark + 1, To: l.turnedAwayUntil(t, clock)}}
	o := Outlook{Tenant: mark, Unseen: mark, Limit: clock - t.Lateness, Troubles: []Trouble{awaited}}
	// An intake that is back has ended every request that hung there. A sender that nothing is known of has then failed only briefly.
	inherits := mark < l.clock-t.Lateness
	if !l.patient && l.returned != 0 && !l.total && !later.extends && !inherits && clock >= l.retriedBy(l.clock) {
		o.Unseen = o.Limit
	}
	return o
}

// turnedAwayUntil returns the last time at which the loss may have failed a sender without a record.
func (l *loss) turnedAwayUntil(t Terms, clock int64) int64 {
	if l.returned != 0 {
		return l.returned + second // Whatever it turns away from then on, it reports.
	}
	end := l.freezeFrom
	if r := l.rolls[t.Tenant]; r != nil {
		end = max(end, min(r.horizonFrom, clock))
	}
	return end + loadBalancerDelay
}

// explainLosses gives a loss that holds only because a later one extends it the reason of the latest.
func (s *State) explainLosses(t Terms) (causes []Cause) {
	var previous *loss
	for l := range s.lossesHolding(t) {
		c := l.explain(t, s.Clock())
		accompanies := previous != nil && l.accompanies(previous)
		previous = l
		if accompanies {
			ordinary := &causes[len(causes)-1]
			ordinary.Ceiling = min(ordinary.Ceiling, c.Ceiling)
			if l.hasOpenRoll(t.Tenant) {
				ordinary.Detail = c.Detail
			}
			continue
		}
		if !l.holds(t, s.Clock()) {
			c.Reason = causes[0].Reason
			c.Detail = c.Detail + " until the outage that followed holds no more"
		}
		causes = append(causes, c)
	}
	return causes
}

func (l *loss) explain(t Terms, clock int64) Cause {
	c := Cause{Reason: ReasonIntakeLost, Since: l.clock, Intake: l.intake, Ceiling: l.ceiling(t.Tenant).watermark(t)}
	intake := describe(l.intake, l.name)
	what := [...]string{
		silent:       intake + " fell silent",
		restarted:    intake + " restarted or was out of service",
		saidGoodbye:  intake + " was stopped",
		nobodyServed: "no intake was in service",
		unreachable:  "the load balancer seemed to be down",
		stranded:     intake + " went away",
	}[l.kind]
	if l.kind == unreachable {
		c.Reason = ReasonLoadBalancer
	}
	if l.kind == silent && l.freezeFrom > l.at && l.returned == 0 {
		what += " with others, and may be serving beyond a split"
	}
	end := l.freezeEnd(t)
	if r := l.rolls[t.Tenant]; r != nil && r.holds(t, clock) {
		if !l.freezes(t, clock) && l.kind != unreachable {
			c.Reason = ReasonRollCall
		}
		if l.kind == unreachable && r.missing > 0 && l.ongoing(clock) {
			c.Detail = fmt.Sprintf("%s, and %d series that stopped then are still silent; they are awaited until it is back, or the tenant is released", what, r.missing)
			return c
		}
		if r.horizonFrom == never && l.deadline == never {
			c.Detail = fmt.Sprintf("%s, and %d series that may know no other have not turned up; they are awaited until it is back or removed, or the tenant is released", what, r.missing)
			return c
		}
		if r.horizonFrom == never {
			c.Detail = fmt.Sprintf("%s, and %d of the %d series last sent through it have not turned up; they are awaited for %s more at most",
				what, r.missing, r.series, span(l.deadline+t.Horizon-clock))
			return c
		}
		end = min(r.horizonFrom+t.Horizon, r.cleanStopEnd)
		if l.freezes(t, clock) {
			end = max(end, l.freezeEnd(t))
		}
	}
	c.Detail = what + "; senders that it may have turned away are awaited"
	if end > clock {
		c.Detail += " for " + span(end-clock) + " more"
	}
	return c
}
