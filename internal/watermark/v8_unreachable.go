package watermark

import "slices"

// This file follows the times in which senders can reach no intake, as when the load balancer is down.
//
// Such an outage is one loss, which lasts for as long as heartbeats give a sign of it. At first it freezes every tenant.
// But a sign can be wrong for good, as when most tenants have left. So after maxRollCall the loss is narrowed to the
// tenants with series that stopped when it began, and have been silent ever since.
//
// testdata/scenarios/unreachable has an example of each case.

// anyAddress makes Shard.CountSeries count the series of every intake.
const anyAddress = 0

// freshSign is the age up to which a sign counts as news. It spans several heartbeats, of which a leader may skip some.
const freshSign = 6 * second

// An Ingress is what one intake can tell of the senders' way to the cluster.
type Ingress struct {
	// Unreachable says that senders seem unable to reach any intake.
	Unreachable bool
	// SignAge is then how long ago the latest sign of that began, among those that still last.
	SignAge int64
	// Unvisited says that nothing has come through the load balancer since the intake started. That is no sign
	// by itself, but the intake may have seen one before. With Unreachable, it may also be that the address is wrong.
	Unvisited bool
}

// ongoing reports whether a loss is an outage of which there has just been a sign. One whose freeze may have ended is not taken up again.
func (l *loss) ongoing(clock int64) bool {
	return l.kind == unreachable && clock < l.freezeFrom+lastRefusal
}

// suspected reports whether an outage is only suspected, because probes of the load balancer have never succeeded.
func (l *loss) suspected() bool { return l.narrowed && l.deadline == l.at }

// longestChainFor bounds how long short outages in a row keep the first of them holding. None of them lasts long
// enough to be narrowed, and a tenant can feign them, so they would otherwise hold every tenant for good.
func longestChainFor(horizon int64) int64 { return retention + 10*horizon }

// isShortOutage reports whether a loss is an outage that has ended, and was no longer than a false sign may be.
func (l *loss) isShortOutage(clock int64) bool {
	return l.kind == unreachable && !l.total && !l.ongoing(clock) && l.last <= l.clock+reachBack
}

// A chain is the time by which outages age. Unlike that by which they hold, it runs on through short outages.
type chain struct{ asOf, clock int64 }

// hasEnded reports whether a loss is an outage that later ones may no longer extend.
func (c chain) hasEnded(l *loss, horizon int64) bool {
	return l.kind == unreachable && l.last+longestChainFor(horizon) < c.asOf
}

// with returns the chain for the losses before one that holds.
func (c chain) with(l *loss) chain {
	if l.total || (l.kind == unreachable && !l.isShortOutage(c.clock)) {
		c.asOf = min(c.asOf, l.clock)
	}
	return c
}

// Unreachable reports whether an outage of the load balancer is going on.
func (s *State) Unreachable() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.ContainsFunc(s.losses, func(l *loss) bool { return l.ongoing(s.Clock()) })
}

// MayBeginOutage reports whether what an intake tells may be recorded as a new outage.
func (s *State) MayBeginOutage(in Ingress) bool {
	return in.Unreachable && (in.SignAge < freshSign || !s.Unreachable())
}

// noteIngress starts an outage, or prolongs those that are going on.
func (s *State) noteIngress(heartbeats []Heartbeat, shard Shard) {
	var seen, suspected, unvisited bool
	age := int64(never)
	for _, hb := range heartbeats {
		unvisited = unvisited || hb.Unvisited
		suspected = suspected || (hb.Unreachable && hb.Unvisited && s.lasts())
		if hb.Unreachable && !(hb.Unvisited && s.lasts()) {
			seen = true
			age = min(age, hb.SignAge)
		}
	}
	if !seen && !unvisited {
		return
	}
	var latest *loss
	prolonged := false
	for _, l := range s.losses {
		// A further outage that has not been narrowed yet goes on only while a sign lasts that is no older than it is.
		if !l.ongoing(s.Clock()) || (latest != nil && !l.narrowed && seen && age > s.now-l.at+freshSign) {
			continue
		}
		s.prolongOutage(l, shard)
		prolonged = true
		if !l.suspected() {
			latest = l
		}
	}
	switch {
	case seen && (latest == nil || (s.lasts() && age < freshSign && s.hasSparedSomeone(latest))):
		s.recordUnreachable(maxRollCall, shard)
	case suspected && !prolonged:
		s.recordUnreachable(0, shard)
	}
}

// hasSparedSomeone reports whether an outage may have stopped holding some tenant, which a new sign must hold again.
func (s *State) hasSparedSomeone(l *loss) bool {
	for _, at := range s.releases {
		if at >= l.at {
			return true
		}
	}
	return l.narrowed
}

// recordUnreachable starts an outage that holds every tenant for so long at most.
func (s *State) recordUnreachable(freeze int64, shard Shard) {
	l := s.recordLoss(unreachable)
	if !l.lasting {
		return
	}
	s.noteLongHorizonsOfOutage(l)
	l.deadline = l.at + freeze
	l.since = l.clock - lookBack
	for _, earlier := range s.losses {
		// Senders that have yet to get past the last outage have written nothing since before it.
		if earlier == l || earlier.last < l.clock-reachBack {
			continue
		}
		if earlier.total {
			l.since = min(l.since, earlier.clock-lookBack)
		}
		if earlier.kind == unreachable && earlier.lasting && !earlier.ongoing(l.clock) {
			l.since = min(l.since, earlier.since)
		}
	}
	if s.remembers() {
		l.since = max(l.since, s.chainBegan()-lookBack) // Or the shard would never forget a series.
	}
	s.prolongOutage(l, shard)
}

// chainBegan returns the clock of the earliest outage, of the load balancer or of all intakes, that may still hold some tenant.
func (s *State) chainBegan() int64 {
	began, outages := s.Clock(), chain{asOf: s.Clock(), clock: s.Clock()}
	for _, l := range slices.Backward(s.losses) {
		if !outages.hasEnded(l, max(s.longestHorizon, reachBack)) {
			outages = outages.with(l)
			if l.total || l.kind == unreachable {
				began = min(began, l.clock)
			}
		}
	}
	return began
}

func (s *State) prolongOutage(l *loss, shard Shard) {
	l.freezeFrom = s.now
	l.last = s.now
	if l.lasting && s.now >= max(l.deadline, l.nextCall) {
		s.countSilent(l, shard)
	}
	for _, r := range l.rolls {
		if r.missing > 0 {
			r.horizonFrom = s.now
		}
	}
}

// countSilent counts the series that stopped with an outage and are still silent. The first count narrows it to their tenants.
// Its rolls are never open, so each ends by itself a horizon after the last sign, or after its last series has turned up.
func (s *State) countSilent(l *loss, shard Shard) {
	l.nextCall = s.now + rarestCall
	if l.narrowed && len(l.rolls) == 0 {
		return
	}
	running := shard.CountSeries(anyAddress, l.since)
	heardFrom := shard.CountSeries(anyAddress, l.at+loadBalancerDelay)
	if !l.narrowed {
		l.narrowed = true
		l.rolls = map[string]*roll{}
		for tenant, n := range running {
			if silent := n.All - heardFrom[tenant].All; silent > 0 && l.at > s.releases[tenant] {
				l.rolls[tenant] = &roll{series: silent, missing: silent, closed: true, cleanStopEnd: never}
			}
		}
	}
	for tenant, r := range l.rolls {
		r.missing = min(r.missing, running[tenant].All-heardFrom[tenant].All)
	}
}
