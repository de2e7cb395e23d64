package watermark

import (
	"slices"

	"github.com/harborlight/tidemark/internal/rpc"
)

// This file ends the wait for stranded series that roam, once their lost node is known to take no requests.
//
// A node that is only cut off keeps its senders' connections, and answers them with 503, so a sender may stay with it.
// A process that has ended keeps nobody. A sender that knows other nodes goes there, and gets one retry horizon to do so.
// If it stays silent even then, its host has died, and must page.
//
// A node is gone if it has said goodbye, has started anew, or has been removed, or if the partition's leader has found
// that its process has ended. testdata/scenarios/gone has an example of each.
//
// A leader that has never reached the node can only presume its end, from a refusal. A node that knows better may answer late, and the end is then taken back.

// MayBeRunning reports whether series are awaited on the chance that a lost intake is still running.
func (s *State) MayBeRunning(id rpc.NodeID) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.ContainsFunc(s.losses, func(l *loss) bool { return l.intake == id && l.mayBeRunning() })
}

func (l *loss) mayBeRunning() bool { return l.joinsRuns() && l.goneAt == 0 && l.hasOpenRolls() }

func (s *State) noteGone(gone []rpc.NodeID, shard Shard) {
	for _, l := range s.losses {
		if l.mayBeRunning() && slices.Contains(gone, l.intake) {
			s.markGone(l, shard)
		}
	}
}

// IsPresumedGone reports whether a lost intake's end could still be taken back.
func (s *State) IsPresumedGone(id rpc.NodeID) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.ContainsFunc(s.losses, func(l *loss) bool { return l.intake == id && l.presumedGone && l.returned == 0 })
}

func (s *State) notePresumedGone(presumed []rpc.NodeID) {
	for _, l := range s.losses {
		if l.mayBeRunning() && slices.Contains(presumed, l.intake) {
			l.presumedGone = true
		}
	}
}

// noteRunning takes back an end that was only presumed, if some tenant's last horizon still runs.
// It opens only the rolls that still hold, or the watermark would go back.
func (s *State) noteRunning(running []rpc.NodeID) {
	for _, l := range s.losses {
		if !l.presumedGone || l.returned != 0 || !slices.Contains(running, l.intake) {
			continue
		}
		l.presumedGone = false
		goneAt := l.goneAt
		for tenant, r := range l.rolls {
			t := Terms{Tenant: tenant, Horizon: s.longHorizons[tenant]}
			if r.missing == 0 || s.Clock() >= goneAt+t.Horizon || !r.holds(t, s.Clock()) {
				continue
			}
			l.goneAt = 0
			if r.closed {
				r.closed, r.horizonFrom = false, never
				l.openRolls++
			}
		}
	}
}

// markGone leaves only the series that know no other node to keep the rolls open.
//
// One process that ends again and again turns away no more than if it had stayed away, and may do so for days.
// So it does not prolong a run for the series that roam, which have had their horizon since it first ended.
func (s *State) markGone(l *loss, shard Shard) {
	l.goneAt = s.now
	previous := s.strandedBefore(l)
	if previous == nil || previous.address != l.address || previous.goneAt == 0 || s.now >= l.at+loadBalancerDelay {
		return
	}
	c, since := newCensus(l, shard), previous.stoppedBy()
	for tenant, r := range l.rolls {
		if c.written(l.address, 0)[tenant].Sticky == c.written(l.address, since)[tenant].Sticky {
			r.silentSince = max(r.silentSince, since)
		}
	}
}

func (s *State) strandedBefore(l *loss) *loss {
	for _, earlier := range slices.Backward(s.losses[:slices.Index(s.losses, l)]) {
		if earlier.joinsRuns() {
			return earlier
		}
	}
	return nil
}

// standingForRoamers is standing, as far as the series that roam are concerned.
//
// Series that know no other node may keep a roll open after its node is gone. Those that roam are then awaited as if it had
// closed: for a horizon, through an outage that began in that, and through a run.
func (later *successors) standingForRoamers(l *loss, t Terms, clock int64) standing {
	if !l.joinsRuns() || l.goneAt == 0 || !l.hasOpenRoll(t.Tenant) {
		return later.standing(l, t, clock)
	}
	end := l.goneAt + t.Horizon
	byItself := clock < end || slices.ContainsFunc(later.extenders, func(e extender) bool {
		return (e.total || e.kind == unreachable) && e.clock < end && clock < e.extendsUntil(l, t)
	})
	kept := later.run.began < end && later.run.silentSince-loadBalancerDelay < l.goneAt
	return standing{holds: byItself || kept, byItself: byItself}
}
