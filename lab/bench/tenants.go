package bench

import (
	"context"
	"time"

	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/fleet"
)

const defaultMaxSeries, defaultMaxPoints = 2_000_000, 500_000

// createTenants lifts the limits for the fill, and tells each tenant where its alerts go. As an operator would, it
// gives each large tenant a limit on series of its own, with half as many again to spare.
func (r *run) createTenants(ctx context.Context, receiverURL string) error {
	if err := r.system.configure(ctx, "_default", ingestLimits(0)); err != nil {
		return err
	}
	return forEach(ctx, r.fleet.Tenants, func(ctx context.Context, t *fleet.Tenant) error {
		own := settings{"alertmanager_urls": []string{receiverURL}}
		if limit := len(t.Hosts) * fleet.SeriesPerHost * 3 / 2; limit > defaultMaxSeries {
			own["max_series"] = limit
		}
		if r.format == agents.Datadog {
			own["datadog_normalize_names"] = false // The fleet's labels have capitals.
		}
		return r.system.configure(ctx, t.ID, own)
	})
}

// restoreLimits ends the fill's freedom. A large tenant may send three times its usual points, so that it can catch up, and
// renew a hundredth of its series in a second.
func (r *run) restoreLimits(ctx context.Context) error {
	// With a shorter interval, or more than the stand-in on one machine, the point is to exceed what the default limits allow.
	if r.fleet.Config.Interval < 15*time.Second || (r.scale > 1 && r.part.of == 0) {
		return nil
	}
	for _, t := range r.fleet.Tenants {
		if series := len(t.Hosts) * fleet.SeriesPerHost; series > defaultMaxSeries {
			own := settings{"max_points_per_second": max(defaultMaxPoints, int(3*fleet.PointsPerSecond(t.Hosts))), "max_new_series_per_second": series / 100}
			if err := r.system.configure(ctx, t.ID, own); err != nil {
				return err
			}
		}
	}
	r.meet(ctx, "limited")
	return r.system.configure(ctx, "_default", ingestLimits(nil))
}
