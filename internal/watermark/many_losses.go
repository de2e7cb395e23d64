package watermark

import "slices"

// This file keeps the losses within their bound, however long a run lasts, without giving up the senders that met its first.
//
// Whether a loss holds a tenant depends on that tenant's horizon. So once there are many, the leader names all horizons in a tick.
// Each old loss then hands its ceiling, for the tenants that it holds, to a later one that holds them too, and is forgotten.

const (
	manyLosses = maxLosses * 7 / 8
	// keptLosses is how many of the latest stay as they are.
	keptLosses = maxLosses / 2
)

// HasLosses reports whether the partition remembers any.
func (s *State) HasLosses() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(s.losses) > 0
}

// HasManyLosses reports whether the next tick should name the horizons.
func (s *State) HasManyLosses() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.hasManyLosses()
}

func (s *State) hasManyLosses() bool { return len(s.losses) > manyLosses }

func (s *State) handOnOldLosses() {
	old := map[*loss]bool{}
	for _, l := range s.losses[:len(s.losses)-keptLosses] {
		old[l] = true
	}
	needed := map[*loss]bool{}
	for tenant, horizon := range s.longHorizons {
		for _, l := range s.handOn(Terms{Tenant: tenant, Horizon: horizon}, old) {
			needed[l] = true
		}
	}
	// One whose last sign is later than its heir's start may outlast that.
	keptFrom := s.losses[len(old)].at
	s.losses = slices.DeleteFunc(s.losses, func(l *loss) bool { return old[l] && !needed[l] && !l.hasOpenRolls() && l.last <= keptFrom })
}

// handOn passes the ceilings of the old losses that hold a tenant to the oldest that stays, and returns those that have no such heir.
// A loss of stranded series holds too little to be the heir of an ordinary one, but is the better heir of its like, since a run keeps it.
func (s *State) handOn(t Terms, old map[*loss]bool) (heirless []*loss) {
	var ordinaryHeir, strandedHeir *loss
	for l, later := range s.lossesHolding(t) {
		heir := ordinaryHeir
		if l.kind == stranded && strandedHeir != nil {
			heir = strandedHeir
		}
		switch {
		case old[l] && l.hasOpenRoll(t.Tenant) && (l.goneAt == 0 || !later.awaitsRoamers): // It stays, and owes nothing to later ones.
			continue
		case old[l] && heir != nil && heir.kind == unreachable && l.isShortOutage(s.Clock()): // Or their chain would never end.
			continue
		case old[l] && heir != nil:
			heir.inherited[t.Tenant] = heir.ceiling(t.Tenant).lower(l.ceiling(t.Tenant))
			continue
		case old[l]:
			heirless = append(heirless, l)
		}
		if l.kind == stranded {
			strandedHeir = l
		} else {
			ordinaryHeir = l
		}
	}
	return heirless
}
