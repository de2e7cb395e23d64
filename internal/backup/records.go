package backup

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// After a recovery the rules record the lost time without its points, and mark those records as provisional. A restore
// that fills in the loss holds back the backup's records of that time, loads all else, and then has them mended.

const seeManual = `(see "What is recorded after a recovery" in docs/backup.md)`

// A Mending is the provisional records of one tenant, as replay.Mending has them.
type Mending interface {
	Metrics() []string
	Span(metric string) (from, to int64)
	Mend(ctx context.Context, metric string, backedUp []model.Series) (replaced bool, _ error)
}

// A Loss is replay.Loss.
type Loss struct {
	RecoveredAt    int64
	Oldest, Newest int64
	Lateness       time.Duration
	Outdated       map[[2]string]bool
	HasDeleted     bool
}

// provisionalRecords are one tenant's.
type provisionalRecords struct {
	Mending
	// backedUp has the points that have been held back, by metric.
	backedUp map[string][]model.Series
}

// rulesRanWithout reports whether a tenant's rules may have run without points that the restore brings.
func (r *restore) rulesRanWithout(id string) bool {
	isOfBucket := r.Archives == nil
	isAfterRecovery := r.mayHaveLostDocuments() || (isOfBucket && r.here.recoveredAt != 0)
	return isAfterRecovery && r.lineages[id].isSame && len(r.here.RuleGroups[id]) > 0
}

// findProvisional must precede the loading of points.
func (r *restore) findProvisional(ctx context.Context, t *tenant.Tenant) error {
	if !r.rulesRanWithout(t.ID) {
		return nil
	}
	settings, _ := r.here.SettingsOf(t.ID)
	loss := Loss{RecoveredAt: r.here.recoveredAt, Oldest: r.reaches[t.ID].oldestNow(), Newest: math.MaxInt64, Lateness: settings.Lateness()}
	if settings.AcceptsLoss(loss.RecoveredAt) {
		// The later records have been served as final, and their input may have been deleted since.
		loss.Newest = min(r.Began.UnixMilli(), loss.RecoveredAt)
	}
	loss.HasDeleted = r.here.Tenants[t.ID].Deletions != t.Deletions || r.Catalog.Versions.Current < release.V10 // That counts none.
	loss.Outdated = r.outdatedGroups(t.ID)
	mending, err := r.how.NewMending(ctx, t.ID, loss)
	if err == nil {
		r.note(func() { r.provisional[t.ID] = &provisionalRecords{mending, map[string][]model.Series{}} })
	}
	return r.goOn(err, "the check of what the rules of tenant %s have recorded since the recovery", t.ID)
}

// outdatedGroups returns the running groups whose edit or deletion the recovery has lost, and the backup knows of.
func (r *restore) outdatedGroups(id string) map[[2]string]bool {
	savedAt := map[catalog.Item]int64{}
	for _, g := range r.catalog.RuleGroups(id) {
		savedAt[catalog.GroupItem(g)] = g.UpdatedAt
	}
	outdated := map[[2]string]bool{}
	for _, g := range r.here.RuleGroups[id] {
		at, isBackedUp := savedAt[catalog.GroupItem(g)]
		if !isBackedUp && !r.lineages[id].follows {
			at = r.Began.UnixMilli()
		}
		outdated[[2]string{g.Namespace, g.Name}] = g.UpdatedAt < at
	}
	return outdated
}

// holdBackRecords takes the numbers that would meet provisional records out of a source, which is as of some time.
// If that is after the recovery, as a bucket's latest list may be, they are those very records, and are not kept.
func (r *restore) holdBackRecords(each eachSeries, id string, asOf time.Time) eachSeries {
	records := r.provisional[id]
	if records == nil {
		return each
	}
	return func(visit func(model.Labels, *shard.Samples) error) error {
		return each(func(ls model.Labels, samples *shard.Samples) error {
			metric := string(ls.Get(model.MetricName))
			from, to := records.Span(metric)
			first, _ := slices.BinarySearch(samples.T, from)
			end, _ := slices.BinarySearch(samples.T, to+1)
			if first >= end {
				return visit(ls, samples)
			}
			if asOf.UnixMilli() < r.here.recoveredAt {
				held := model.Series{Labels: slices.Clone(ls)}
				for i := first; i < end; i++ {
					held.Points = append(held.Points, model.Point{T: samples.T[i], V: samples.V[i]})
				}
				r.note(func() { records.backedUp[metric] = append(records.backedUp[metric], held) })
			}
			return visit(ls, &shard.Samples{
				T: slices.Concat(samples.T[:first], samples.T[end:]), V: slices.Concat(samples.V[:first], samples.V[end:]), Histograms: samples.Histograms,
			})
		})
	}
}

// mendRecords must follow the loading of all points.
func (r *restore) mendRecords(ctx context.Context, t *tenant.Tenant) error {
	records := r.provisional[t.ID]
	if records == nil {
		return nil
	}
	for _, metric := range records.Metrics() {
		replaced, err := records.Mend(ctx, metric, records.backedUp[metric])
		from, _ := records.Span(metric)
		if replaced {
			r.tell(&r.done.Replaced, "the records of %s of tenant %s that were made without the lost points, from %s", metric, t.ID, formatMillis(from))
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err != nil {
			r.leaveOut("the mending of the records of %s of tenant %s from %s: %v %s", metric, t.ID, formatMillis(from), err, seeManual)
		}
	}
	// This counts the points that were held back, and stores those that were not mended.
	return r.goOn(r.resend(ctx, records.eachBackedUp, t, math.MinInt64), "some recorded points of tenant %s", t.ID)
}

func (records *provisionalRecords) eachBackedUp(visit func(model.Labels, *shard.Samples) error) error {
	for _, all := range records.backedUp {
		for _, s := range all {
			var samples shard.Samples
			for _, p := range s.Points {
				samples.T, samples.V = append(samples.T, p.T), append(samples.V, p.V)
			}
			if err := visit(s.Labels, &samples); err != nil {
				return err
			}
		}
	}
	return nil
}

// noteRecords takes a tenant of which the cluster has refused points. Those may have met records that cannot be mended.
func (r *restore) noteRecords(id string) {
	if r.rulesRanWithout(id) {
		r.leaveOut("the mending of some of what the rules of tenant %s may have recorded without the points that the recovery lost; "+
			"the cluster's values stay %s", id, seeManual)
	}
}
