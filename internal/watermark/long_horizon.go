package watermark

import (
	"maps"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/watermark/watermarkpb"
)

// This file lets losses that are over reachBack apart make a run, for the tenants whose senders wait that long before they try again.
//
// Applying the log must not depend on the catalog, so a tick that may record a loss names those tenants. Doing the same for all
// tenants would strand the pods that had ended in between.

// HasLongHorizon reports whether a tick that may record a loss must name the tenant.
func (t Terms) HasLongHorizon() bool { return t.Horizon > reachBack }

// A longHorizon is what a loss of stranded series keeps of such a tenant. since stands for the loss's own.
type longHorizon struct{ horizon, since int64 }

// noteLongHorizons has a new loss take over each such tenant's series from the losses that ended within its horizon.
func (s *State) noteLongHorizons(l *loss) {
	l.longHorizons = map[string]longHorizon{}
	for tenant, horizon := range s.longHorizons {
		h := longHorizon{horizon: horizon, since: l.since}
		for _, earlier := range s.losses {
			if r := earlier.rolls[tenant]; r != nil && l.mayTakeOver(earlier) && min(earlier.last, r.horizonFrom) > l.clock-h.horizon {
				h.since = min(h.since, earlier.sinceFor(tenant))
			}
		}
		l.longHorizons[tenant] = h
	}
}

// dropUnusedHorizons keeps those of the tenants that have rolls.
func (l *loss) dropUnusedHorizons() {
	maps.DeleteFunc(l.longHorizons, func(tenant string, _ longHorizon) bool { return l.rolls[tenant] == nil })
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
