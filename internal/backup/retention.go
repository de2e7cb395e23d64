package backup

import (
	"context"
	"math"
	"time"

	"github.com/harborlight/tidemark/internal/clock/timeline"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/tenant"
)

// Only a cluster knows which of its points have expired, since its long stops do not count. So a backup records what its
// source served, and a restore asks its target what that would keep. The points between the two are left out, and named.

// A Description is what a node hands out of its catalog.
type Description struct {
	catalog.Snapshot
	// RetainedFrom has, by tenant, the time before which its points have expired.
	RetainedFrom map[string]int64 `json:"retained_from"`
	// DeletedAt has the version at which each name that is not in use again was deleted. No backup keeps it.
	DeletedAt map[string]uint64 `json:"deleted_at,omitempty"`
}

// Describe takes heartbeat.NodeTime.Ago.
func Describe(c *catalog.Catalog, ago func(time.Duration) int64) Description {
	d := Description{withoutSecrets(c), map[string]int64{}, c.DeletedAt()}
	for _, t := range c.Tenants() {
		d.RetainedFrom[t.ID] = ago(t.Settings.Retention())
	}
	return d
}

// expiredBefore returns the time before which the source no longer served a tenant's points at asOf, so that nobody will
// miss them. Release 0.3.0 did not record that. Its archives have their partitions' timelines, and otherwise line is
// empty, by which nothing has expired.
func (m Manifest) expiredBefore(t *tenant.Tenant, asOf time.Time, line timeline.Timeline) int64 {
	if oldest, ok := m.RetainedFrom[t.ID]; ok && oldest != math.MinInt64 {
		return oldest + max(0, asOf.Sub(m.Began).Milliseconds())
	}
	retention := t.Settings.Retention()
	return min(line.Ago(retention), line.Earliest()-retention.Milliseconds())
}

// A reach says how far back the cluster that is restored into keeps a tenant's points.
type reach struct {
	oldest int64
	asked  time.Time
}

func (r *restore) askReach(ctx context.Context, id string, retention time.Duration) (reach, error) {
	asked := time.Now()
	oldest, err := r.to.RetainedFrom(ctx, tenantPath(id))
	// Slightly younger points would expire on their way, and be refused.
	return reach{oldest + min(retryTimeout, retention/10).Milliseconds(), asked}, outageIf(err)
}

func (r reach) oldestNow() int64 { return r.oldest + time.Since(r.asked).Milliseconds() }
