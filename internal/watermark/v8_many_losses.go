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
	// One whose last sign is later than its heir's start may outlast that.
	keptFrom := s.losses[len(old)].at
	outlasts := func(l *loss) bool { return l.hasOpenRolls() || l.last > keptFrom }
	needed := map[*loss]bool{}
	for tenant, horizon := range s.longHorizons {
		for _, l := range s.handOn(Terms{Tenant: tenant, Horizon: horizon}, old, outlasts) {
			needed[l] = true
		}
	}
	s.losses = slices.DeleteFunc(s.losses, func(l *loss) bool { return old[l] && !needed[l] && !outlasts(l) })
}

// handOn passes the ceilings of the old losses that hold a tenant to the oldest that stays, and returns those that have no such heir.
// A loss of stranded series holds too little to be the heir of an ordinary one, but is the better heir of its like, since a run keeps it.
func (s *State) handOn(t Terms, old map[*loss]bool, outlasts func(*loss) bool) (heirless []*loss) {
	var ordinaryHeir, strandedHeir *loss
	var outages chain // as of the ordinary heir's start
	for l, later := range s.lossesHolding(t) {
		heir := ordinaryHeir
		if l.kind == stranded && strandedHeir != nil {
			heir = strandedHeir
		}
		switch {
		case old[l] && l.hasOpenRoll(t.Tenant) && (l.goneAt == 0 || !later.awaitsRoamers): // It stays, and owes nothing to later ones.
		case old[l] && heir != nil:
			c := l.ceiling(t.Tenant)
			if heir.kind == unreachable && l.isShortOutage(s.Clock()) {
				c = c.notBefore(outages.asOf - retention - t.Horizon) // Or their chain would never end.
			}
			heir.inherited[t.Tenant] = heir.ceiling(t.Tenant).lower(c)
			outages = outages.with(l)
		case l.kind == stranded:
			strandedHeir = l
		default:
			ordinaryHeir, outages = l, chain{asOf: l.clock, clock: s.Clock()}
		}
		if old[l] && heir == nil {
			heirless = append(heirless, l)
		}
		// It may keep earlier ones holding when the later ones have ended, so they need an heir that is before it too.
		if old[l] && outlasts(l) {
			ordinaryHeir, strandedHeir = nil, nil
		}
	}
	return heirless
}
