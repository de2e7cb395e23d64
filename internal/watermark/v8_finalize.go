package watermark

import (
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/tenant"
)

// NeedsHorizons reports whether a tick of version 9 must name the horizons of all the partition's tenants.
func (s *State) NeedsHorizons(tick *Tick) bool {
	return s.HasLosses() || slices.ContainsFunc(tick.Heartbeats, Heartbeat.beginsOutage)
}

func (hb Heartbeat) showsOutage() bool  { return hb.Unreachable && !hb.Unvisited }
func (hb Heartbeat) beginsOutage() bool { return hb.showsOutage() && hb.SignAge < freshSign }

// takeOverLosses turns the losses that hold each tenant into doubts, as the log reaches cluster version 9.
// The tick names the horizons of all the partition's tenants.
func (s *State) takeOverLosses(tick *Tick, shard Shard) {
	for i := range s.intakes {
		if in := &s.intakes[i]; in.Away && !s.isReplaced(in) {
			in.LostAt = in.At
			s.adoptSources(in, shard)
		}
	}
	shard.ForgetRoaming() // A series that went from node to node behind a load balancer has only one source.
	s.listVacant()
	for _, id := range slices.Sorted(maps.Keys(tick.LongHorizons)) {
		s.takeOverLossesOf(presumedTerms(id, tick.LongHorizons[id]))
	}
	s.losses, s.longHorizons, s.longestHorizon = nil, nil, 0
}

func presumedTerms(id string, horizon int64) Terms {
	return Terms{Tenant: id, Lateness: tenant.Defaults().Lateness().Milliseconds(), Horizon: horizon}
}

func (s *State) takeOverLossesOf(terms Terms) {
	d := doubt{from: unlimited(), quietFrom: never, began: s.now, horizon: terms.Horizon}
	lost, unreachable := &cutoff{untilLast: true}, false
	var lastFailure int64
	for l := range s.lossesHolding(terms) {
		lastFailure = max(lastFailure, l.last, l.freezeEnd(terms)-terms.Horizon)
		d.from = d.from.lower(l.ceiling(terms.Tenant))
		d.began = min(d.began, l.at)
		d.quietFrom, d.quietTo = min(d.quietFrom, l.clock-Recent), max(d.quietTo, l.stoppedBy())
		unreachable = unreachable || l.ongoing(s.Clock())
		if l.hasOpenRoll(terms.Tenant) && !slices.Contains(lost.nodes, l.intake) {
			lost.nodes = append(lost.nodes, l.intake)
		}
	}
	if d.own = d.from; d.from == unlimited() {
		return
	}
	t := s.teamOf(terms)
	t.Terms = terms
	add := func(d doubt) { t.addDoubt(&d) }

	// Whatever else is awaited, the senders that a loss has turned away get the rest of their horizon.
	freeze := d
	freeze.lost, freeze.closed, freeze.lastFailure, freeze.quietTo = &cutoff{}, true, s.thisMoment().
		after(lastFailure-s.now),
		s.now
	t.failed = freeze.lastFailure
	add(freeze)
	if d.lost = lost; len(lost.nodes) > 0 {
		add(d)
	}
	// No source behind the load balancer is known yet, and one direct writer ends the silence of the whole tenant.
	if d.lost = (&cutoff{untilLast: true}); unreachable {
		add(d)
	}
	for _, c := range t.sources {
		if s.isBlocked(c) || (unreachable && c == t.whole()) {
			c.verdict = judgedForGood
			add(doubt{source: c, from: d.from, own: d.own, quietTo: never, began: d.began, horizon: d.horizon})
		}
	}
}

// takeOverSigns awaits an outage of which intakes tell by version 8's signs, as they do for some minutes after
// finalizing. It leaves the same doubts as one that began before.
func (s *State) takeOverSigns(heartbeats []Heartbeat, horizons map[string]int64) {
	if slices.ContainsFunc(heartbeats, Heartbeat.showsOutage) {
		s.signAt = s.now
	}
	if !slices.ContainsFunc(heartbeats, Heartbeat.beginsOutage) {
		return
	}
	s.noteRough(probesFailed, nil, true)
	isBalancer := func(d *doubt) bool { return !d.closed && d.lost.isBalancer() }
	for _, id := range slices.Sorted(maps.Keys(horizons)) {
		t := s.teamOf(presumedTerms(id, horizons[id]))
		if t.Horizon == 0 || slices.ContainsFunc(t.lost, isBalancer) {
			continue
		}
		s.doubtLost(t, &cutoff{untilLast: true})
		t.whole().verdict = judgedForGood
		s.doubtSource(t.whole()).quietFrom = s.Clock() - lookBack
	}
}

// isBalancer reports whether the cutoff stands for an outage of the load balancer that version 8's signs have shown.
func (c *cutoff) isBalancer() bool { return c.untilLast && len(c.nodes) == 0 }

// isBalancerStillDown goes by the probes. Without any, it goes by the signs.
func (s *State) isBalancerStillDown() bool {
	return s.way != WayOpen && (s.way != WayUnprobed || s.now-s.signAt <= freshSign)
}
