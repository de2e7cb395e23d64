package watermark

import (
	"slices"

	"github.com/harborlight/tidemark/internal/rpc"
)

// This file ends the doubts whose senders are taken for dead: by patience, by a release, or on an operator's word.

// giveUp ends at once those of a tenant's doubts that match.
func (s *State) giveUp(t *team, matches func(*doubt) bool) {
	s.wake(t)
	waits := s.waitsOf(t, matches)
	for i := range waits {
		waits[i].Until = s.now
		t.givenUp = slices.DeleteFunc(t.givenUp, func(old Wait) bool { return old.compareCause(waits[i]) == 0 })
	}
	t.givenUp = mergeWaits(t.givenUp, waits)
	t.dropDoubts(func(d *doubt) bool {
		if matches(d) && !d.closed && d.source != nil {
			d.source.verdict = judgedForGood
		}
		return matches(d)
	})
}

// giveUpUnnoticed lets go of the sources that were overdue at a release, though no tick had said so yet, as after a time
// without a majority. One that is alive is followed again from its next request.
func (s *State) giveUpUnnoticed(t *team, releasedAt int64) {
	if s.version < versionEarlyReleases {
		return
	}
	for _, c := range t.sources {
		if c.token == "" && c.hasSeveralHosts() && c.isOverdue(releasedAt) {
			c.verdict = judgedForGood
		}
	}
}

// giveUpSource ends the waits for a source and its sites. If it was silent, the tenant's silence as a whole is no
// longer awaited either.
func (s *State) giveUpSource(t *team, name string) {
	named := t.source(name, "")
	wasSilent := named != nil && t.openDoubt(named) != nil
	s.giveUp(t, func(d *doubt) bool {
		return d.source != nil && (d.source.name == name || d.source.common() == name || (wasSilent && d.source == t.whole()))
	})
}

// applyGivenUp takes a leader's word that sources are no longer worth waiting for.
func (s *State) applyGivenUp(serials []uint64) {
	for _, serial := range slices.Backward(serials) { // A tenant's named sources come first, so that they are the ones named.
		c := s.sources[serial]
		if c == nil || c.team.openDoubt(c) == nil {
			continue
		}
		s.wake(c.team)
		if named := c.team.source(c.name, ""); named != nil && c.team.openDoubt(named) != nil {
			s.giveUpSource(c.team, c.name)
		} else { // Other senders of the source get through, and this one may just have been given a new token.
			s.closeDoubt(c.team, c.team.openDoubt(c), s.now)
		}
	}
}

// Hopeless returns, in order, the serial numbers of the sources that have used up their tenant's patience, or whose
// expired token has been deleted. A leader logs them, since applying the log must not depend on the catalog.
func (s *State) Hopeless(patienceOf func(tenant string) int64, isDeleted func(token string) bool) (serials []uint64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, a := range s.agenda {
		if !a.silent {
			continue
		}
		t := a.team
		for _, d := range t.doubts {
			c := d.source
			if c != nil && !d.closed && (d.waited >= patienceOf(t.Tenant) || (c.token != "" && isDeleted(c.token))) {
				serials = append(serials, c.serial)
			}
		}
	}
	slices.Sort(serials)
	return serials
}

// declareDead takes an operator's word that nodes which are away have died, and the senders that were lost with them
// too.
func (s *State) declareDead(nodes []rpc.NodeID) {
	isDeclared := func(in *Intake) bool { return in != nil && slices.Contains(nodes, in.ID) }
	isSettled := func(d *doubt) bool {
		return d.lost != nil && !d.closed && !d.lost.isBalancer() &&
			!slices.ContainsFunc(s.stillAway(d.lost), func(in *Intake) bool { return !isDeclared(in) })
	}
	for _, t := range s.teams {
		for _, c := range t.sources {
			diedWith := func(d *doubt) bool { return isSettled(d) && s.fellSilentWith(c, d) }
			if isDeclared(s.awayAt(c.onlyNode())) || slices.ContainsFunc(t.lost, diedWith) {
				s.giveUpSource(t, c.name)
			}
		}
		s.giveUp(t, isSettled)
	}
	for i := range s.intakes {
		if in := &s.intakes[i]; in.Away && isDeclared(in) {
			in.LostAt = 0
		}
	}
}

// fellSilentWith reports whether a source stopped as some nodes were lost, and nothing else accounts for that.
func (s *State) fellSilentWith(c *source, loss *doubt) bool {
	if c.token != "" || s.way == WayClosed || s.isBlocked(c) {
		return false
	}
	return loss.own.clock <= c.dueBy() && c.last <= loss.quietTo
}
