package watermark

import (
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/watermark/watermarkpb"
)

// This file lets losses that are over reachBack apart make a run, for the tenants whose senders wait that long before they try again.
//
// Applying the log must not depend on the catalog, so a tick that may record a loss names those tenants. Doing the same for all
// tenants would strand the pods that had ended in between.
//
// From versionRememberedLosses on it names every tenant, so that a run can also begin with an outage that still holds one.

// HasLongHorizon reports whether a tick that may record a loss must name the tenant.
func (t Terms) HasLongHorizon() bool { return t.Horizon > reachBack }

// LongestHorizon returns the longest retry horizon for which the partition keeps its losses. Up to reachBack it needs no telling.
func (s *State) LongestHorizon() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return max(s.longestHorizon, reachBack)
}

// LongestOf returns what LongestHorizon should be for a partition with these horizons.
func LongestOf(horizons map[string]int64) int64 {
	longest := int64(reachBack)
	for _, horizon := range horizons {
		longest = max(longest, horizon)
	}
	return longest
}

// A longHorizon is what a loss of stranded series keeps of such a tenant. since stands for the loss's own.
type longHorizon struct{ horizon, since int64 }

// noteLongHorizons has a new loss take over each such tenant's series from the losses that ended within its horizon.
func (s *State) noteLongHorizons(l *loss) {
	l.longHorizons = map[string]longHorizon{}
	reached := l.clock - LongestOf(s.longHorizons)
	recent := slices.DeleteFunc(slices.Clone(s.losses), func(o *loss) bool { return o.last <= reached || !l.mayTakeOver(o) })
	for tenant, horizon := range s.longHorizons {
		h := longHorizon{horizon: horizon, since: l.since}
		s.lossesVisited += len(recent)
		for _, earlier := range recent {
			if earlier.last <= l.clock-horizon {
				continue
			}
			if r := earlier.rolls[tenant]; r != nil && r.horizonFrom > l.clock-horizon {
				h.since = min(h.since, earlier.sinceFor(tenant))
			}
		}
		l.longHorizons[tenant] = h
	}
}

// longestBridgeFor bounds how long short outages in a row may join two losses into a run. Without it, outages
// that a tenant feigns and a restart each hour would make a run that never ends.
func longestBridgeFor(horizon int64) int64 { return longestChain + 2*horizon }

// takeOverOutages has a new loss take over each tenant's series from the outages that still hold it,
// and from the losses of stranded series that those extend. It returns them by tenant.
func (s *State) takeOverOutages(l *loss) (taken map[string][]*loss) {
	if !s.remembers() || !slices.ContainsFunc(s.losses, func(o *loss) bool { return o.kind == unreachable }) {
		return nil
	}
	taken = map[string][]*loss{}
	search := s.newOutageSearch(LongestOf(s.longHorizons))
	for tenant, h := range l.longHorizons {
		t := Terms{Tenant: tenant, Horizon: h.horizon}
		bridge := chain{asOf: s.Clock(), clock: s.Clock()}
		var losses []*loss
		for _, holder := range search.holders(t) {
			o := holder.loss
			bridge = bridge.with(o)
			switch {
			case o.kind == unreachable:
				h.since = min(h.since, o.clock-Recent)
			case len(losses) > 0 && o.joinsRuns() && holder.awaitsRoamers && l.mayTakeOver(o) && o.holds(t, bridge.asOf-longestBridgeFor(t.Horizon)):
				h.since = min(h.since, o.sinceFor(tenant))
				bridge.asOf = min(bridge.asOf, o.clock)
			default:
				continue
			}
			losses = append(losses, o)
		}
		taken[tenant] = losses
		l.longHorizons[tenant] = h
	}
	return taken
}

// inheritCeilings keeps those of the losses that have left some series silent ever since. No run would, since an outage joins none.
func (l *loss) inheritCeilings(taken map[string][]*loss) {
	for tenant, r := range l.rolls {
		for _, o := range taken[tenant] {
			if r.silentSince < max(o.last, o.returned)+loadBalancerDelay {
				l.inherited[tenant] = l.ceiling(tenant).lower(o.ceiling(tenant))
			}
		}
	}
}

// noteLongHorizonsOfOutage lets the shard keep such tenants' series for as long as a later loss may take them over.
func (s *State) noteLongHorizonsOfOutage(l *loss) {
	l.longHorizons = map[string]longHorizon{}
	for tenant, horizon := range s.longHorizons {
		if s.remembers() && horizon > reachBack {
			l.longHorizons[tenant] = longHorizon{horizon: horizon}
		}
	}
}

// dropUnusedHorizons keeps those of the tenants that have rolls, and for which they make a difference.
func (l *loss) dropUnusedHorizons() {
	maps.DeleteFunc(l.longHorizons, func(tenant string, h longHorizon) bool {
		return l.rolls[tenant] == nil || (h.horizon <= reachBack && h.since == l.since)
	})
}

// sinceFor returns when a tenant's series must have been written, at the earliest, to be on its roll.
func (l *loss) sinceFor(tenant string) int64 {
	if h, ok := l.longHorizons[tenant]; ok {
		return h.since
	}
	return l.since
}

// reach returns how long after its end a later loss may take over some tenant's series.
func (l *loss) reach() int64 {
	reach := int64(reachBack)
	for _, h := range l.longHorizons {
		reach = max(reach, h.horizon)
	}
	return reach
}

// keptBeyondRetention returns how much longer than others the loss is remembered, for the sake of a horizon of over an hour.
func (l *loss) keptBeyondRetention() int64 { return max(l.reach()-retention, 0) }

// continuesALongRun reports whether the loss has taken over any series by a long horizon.
func (l *loss) continuesALongRun() bool {
	for _, h := range l.longHorizons {
		if h.since < l.since {
			return true
		}
	}
	return false
}

func longHorizonsToProto(horizons map[string]longHorizon) []*watermarkpb.LongHorizon {
	return codec.ConvertMap(horizons, func(tenant string, h longHorizon) *watermarkpb.LongHorizon {
		return &watermarkpb.LongHorizon{Tenant: []byte(tenant), Horizon: h.horizon, Since: h.since}
	})
}
