package watermark

import (
	"cmp"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

// This file says what the coming and going of intakes means for senders.
//
// One node fails by itself. But when several fall silent together, or the last of a zone, the cause is most likely
// a network or a power supply that hosts share. Those hosts may be alive and cut off, so their series are in doubt.
//
// So are those of senders that choose their nodes themselves, if even one node is lost and may still be running. It
// may be cut off and refusing them, and no load balancer takes them elsewhere.

// removedNodeWait is how long the senders that knew only a removed node are awaited, since a wiped node is about to
// return.
const removedNodeWait = 10 * minute

// A cutoff is the nodes that were lost together.
type cutoff struct {
	nodes []rpc.NodeID
	// untilLast says that it lasts while any of them is away, as the waits of cluster version 8 did.
	untilLast bool
	// unsteered says that it is one node, and lasts while that is away and may be running.
	unsteered bool
}

// noteAway takes an intake off the list of those that the clock waits for.
func (s *State) noteAway(in *Intake, cause roughCause, shard Shard) {
	if in.Away {
		return
	}
	in.Away = true
	s.intakesVersion++
	if s.Clock() == 0 {
		return
	}
	// A clock that is far behind shows that the partition took no writes meanwhile, and a lost intake cannot tell
	// whom it refused.
	shut := !s.anySurvivor() || s.now-s.Clock() > minOutage
	if cause == intakeStopped && !shut && s.isProbed() {
		s.doubtDirectSenders()
	} else {
		s.noteRough(cause, in, shut)
	}
	if cause == intakeRestarted || s.isReplaced(in) {
		return
	}
	s.adoptSources(in, shard)
	if cause == intakeSilent {
		in.LostAt, in.Ended = s.now, false
	}
}

// doubtDirectSenders awaits the retries of the senders that no load balancer steers round a node.
func (s *State) doubtDirectSenders() {
	for _, t := range s.teams {
		if slices.ContainsFunc(t.sources, s.writesStraight) {
			s.awaitRetries(t)
		}
	}
}

// awaitRetries holds one tenant as a rough span that ends now would.
func (s *State) awaitRetries(t *team) {
	d := &doubt{lost: &cutoff{}, quietFrom: never}
	s.beginDoubt(t, d)
	s.closeDoubt(t, d, s.now)
}

// writesStraight reports whether a source has lately written to a node without a load balancer.
func (s *State) writesStraight(c *source) bool {
	return c.name != "" && !c.isRelayed() && s.Clock() < c.dueBy()+reachBack
}

// isUnsteered takes a source that goes from node to node for a user of the load balancer, if there is one. One that
// passes on TCP adds no header, and senders may know it by another name than --external-url.
func (s *State) isUnsteered(c *source) bool {
	return s.writesStraight(c) && (c.onlyNode() != 0 || !s.isProbed())
}

func (s *State) noteEnded(gone []rpc.NodeID) {
	for _, id := range gone {
		if i, ok := s.find(id); ok {
			s.intakes[i].Ended = true
		}
	}
}

// doubtUnsteered begins a doubt for each tenant that writes straight to a node which this tick has lost, and to others.
// If it knew no other, its source would be blocked. A channel to the node counts too, since no load balancer can move it.
func (s *State) doubtUnsteered() {
	for _, in := range s.intakes {
		if !in.Away || in.LostAt != s.now || in.Ended {
			continue
		}
		lost, address := &cutoff{nodes: []rpc.NodeID{in.ID}, unsteered: true}, in.address()
		mayUseIt := func(c *source) bool { return s.isUnsteered(c) && cmp.Or(c.onlyNode(), address) == address }
		usesOthers := func(c *source) bool { return s.isUnsteered(c) && c.onlyNode() != address }
		for _, t := range s.teams {
			choosesNodes := slices.ContainsFunc(t.sources, mayUseIt) && slices.ContainsFunc(t.sources, usesOthers)
			if choosesNodes || t.hasChannelTo(in.ID) {
				s.doubtLost(t, lost)
			}
		}
	}
}

// notePause is for an intake that has only paused, whether or not it was lost meanwhile. It has turned nobody away, and
// reports the requests that have waited. So retries are awaited from the start of the pause, and not from when that was found.
func (s *State) notePause(in *Intake) {
	i := slices.IndexFunc(s.rough, func(r *roughSpan) bool { return r.intake == in.ID && r.began == cmp.Or(in.LostAt, s.now) && !r.shut })
	if i < 0 {
		return
	}
	s.rough[i].paused = true
	for _, t := range s.teams {
		for _, d := range t.lost {
			if !d.closed && d.lost.unsteered && d.lost.nodes[0] == in.ID && d.began == in.LostAt {
				s.wake(t)
				s.closeDoubt(t, d, s.now)
				d.lastFailure = latest(s.rough[i].lastFailure(t.Horizon), t.failed)
			}
		}
	}
}

// doubtLost awaits the tenant's series that fall silent with a loss.
func (s *State) doubtLost(t *team, lost *cutoff) {
	if t.Horizon != 0 {
		s.beginDoubt(t, &doubt{lost: lost, quietFrom: never, quietTo: s.now + loadBalancerDelay})
	}
}

// adoptSources finds the tenants with series that know only an intake. It may have gone before it could report them.
func (s *State) adoptSources(in *Intake, shard Shard) {
	for _, id := range shard.TenantsOf(model.SourceID(in.Name)) {
		t := s.teamOf(s.termsOf(id))
		if c := s.sourceOf(t, in.Name, ""); c != nil && c.first == 0 {
			c.hear(Heard{At: in.At, Home: in.address()})
		}
	}
}

// noteCutoff begins a doubt for every tenant, if the intakes that this tick has lost were not alone.
func (s *State) noteCutoff() {
	lost, isNews := &cutoff{}, false
	for _, in := range s.intakes {
		if in.Away && in.LostAt > s.now-reachBack {
			lost.nodes = append(lost.nodes, in.ID)
			isNews = isNews || in.LostAt == s.now
		}
	}
	if !isNews || !s.isCutOff(lost) {
		return
	}
	for _, t := range s.teams {
		s.doubtLost(t, lost)
	}
}

// stillAway returns those of the nodes that have not returned, been replaced or removed, or been declared dead.
func (s *State) stillAway(lost *cutoff) (away []*Intake) {
	away = make([]*Intake, 0, len(lost.nodes))
	for _, id := range lost.nodes {
		if i, ok := s.find(id); ok && s.intakes[i].LostAt != 0 {
			away = append(away, &s.intakes[i])
		}
	}
	return away
}

func (s *State) isCutOff(lost *cutoff) bool {
	if lost.isBalancer() {
		return s.isBalancerStillDown()
	}
	away := s.stillAway(lost)
	if lost.unsteered {
		return len(away) == 1 && !away[0].Ended
	}
	if lost.untilLast || (len(away) > 1 && s.version < versionExitedZones) {
		return len(away) > 0
	}
	// The machine of a process that has ended has answered, so it is within reach, and so are the hosts beside it.
	mayBeRunning := slices.ContainsFunc(away, func(in *Intake) bool { return !in.Ended })
	return mayBeRunning && (len(away) > 1 || s.isZoneLost(away[0].Zone))
}

func (s *State) isZoneLost(zone string) bool {
	return zone != "" && !slices.ContainsFunc(s.intakes, func(in Intake) bool { return in.Zone == zone && !in.Away })
}

func (s *State) describeCutoff(lost *cutoff) (nodes, zones []string) {
	away := s.stillAway(lost)
	nodes = slices.Grow(nodes, len(away))
	for _, in := range away {
		nodes = append(nodes, in.Name)
		if !slices.Contains(zones, in.Zone) && s.isZoneLost(in.Zone) {
			zones = append(zones, in.Zone)
		}
	}
	return sortedUnion(nodes, nil), sortedUnion(zones, nil)
}

// awayAt returns the intake that had an address, unless one is there now.
func (s *State) awayAt(address uint32) *Intake { return s.vacant[address] }

// listVacant must follow every change of the intakes.
func (s *State) listVacant() {
	s.vacant = nil
	if !slices.ContainsFunc(s.intakes, func(in Intake) bool { return in.Away }) {
		return
	}
	s.vacant = map[uint32]*Intake{}
	for _, in := range s.intakes {
		if in.Away {
			s.vacant[in.address()] = &in
		}
	}
	for _, in := range s.intakes {
		if !in.Away {
			delete(s.vacant, in.address())
		}
	}
}

// noteBack has the clock wait for an intake again. A wiped node is back under a new ID, with its old address.
func (s *State) noteBack(in *Intake) {
	if !s.anySurvivor() && s.now-s.Clock() > minOutage {
		s.noteRough(noIntakeServed, nil, true)
	}
	in.Away, in.Joined = false, in.At
	s.intakesVersion++
	for _, r := range s.rough {
		r.hanging = r.hanging && r.intake != in.ID
	}
	address := in.address()
	for i := range s.intakes {
		if other := &s.intakes[i]; other.address() == address && other.LostAt != 0 {
			other.LostAt, s.hindered = 0, s.thisMoment()
		}
	}
	s.noteUnblocked(func(c *source) bool { return c.onlyNode() == address })
}

// takeBackLoss forgets that an intake fell silent, once it has shown that it only paused and has missed no request.
func (s *State) takeBackLoss(in *Intake) {
	i := slices.IndexFunc(
		s.rough,
		func(r *roughSpan) bool { return r.intake == in.ID && r.began == in.LostAt && !r.shut },
	)
	if i < 0 {
		return
	}
	if s.hindered == s.rough[i].end {
		s.hindered = moment{}
	}
	s.rough = slices.Delete(s.rough, i, i+1)
	for _, r := range s.rough {
		if r.cause.hinders() {
			s.hindered = latest(s.hindered, r.end)
		}
	}
	for _, t := range s.teams {
		t.dropDoubts(func(d *doubt) bool {
			if d.began != in.LostAt || d.lost != nil {
				return d.began == in.LostAt && slices.Equal(d.lost.nodes, []rpc.NodeID{in.ID})
			}
			wasBlocked := d.source.token == "" && d.source.onlyNode() == in.address()
			if wasBlocked {
				d.source.verdict = unjudged
			}
			return wasBlocked
		})
		s.shortenBriefSilences(t, in.LostAt)
	}
	in.LostAt = 0
}

// shortenBriefSilences is for those that ended while a pause still passed for a loss, and so were put down to a failure.
func (s *State) shortenBriefSilences(t *team, lostAt int64) {
	for _, d := range t.doubts {
		c, closedAt := d.source, d.quietTo-second
		if s.version < versionKnownPauses || !d.closed || c == nil || c.token != "" || closedAt < lostAt {
			continue
		}
		excess := closedAt - d.own.clock + t.Lateness/5
		silentSince := closedAt - excess - c.gap
		wasHeard := c.last > d.own.clock && c.age <= t.Lateness
		if wasHeard && closedAt-silentSince <= t.Lateness+leastGap && !s.isHindered(t, silentSince) {
			d.lastFailure = s.thisMoment()
			d.shorten(excess)
			s.wake(t)
		}
	}
}

// noteRemoved forgets the intakes that have left the cluster, and sets a deadline for the senders that knew no other.
func (s *State) noteRemoved(removed []rpc.NodeID) {
	if len(removed) == 0 {
		return
	}
	for _, t := range s.teams {
		for _, c := range t.sources {
			if in := s.awayAt(c.onlyNode()); in != nil && slices.Contains(removed, in.ID) && t.openDoubt(c) != nil {
				t.openDoubt(c).deadline = s.open + removedNodeWait
			}
		}
	}
	s.intakes = slices.DeleteFunc(s.intakes, func(in Intake) bool { return in.Away && slices.Contains(removed, in.ID) })
	s.hindered = s.thisMoment()
	s.listVacant()
}
