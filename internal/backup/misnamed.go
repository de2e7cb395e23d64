package backup

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// Senders reach a new cluster before the restore does, and until then their series are named by that cluster's defaults.
// Such a misnamed series would count beside the one that it should have been part of. So before any history or rule is
// loaded, its points are moved to the right name. Where the right name cannot be worked out, the series is ended.

// writesSettle is how long after a change of settings a write that was named by the old ones may still be stored.
const writesSettle = 10 * time.Second

// namesSeries reports whether a setting decides under which labels a sender's series are stored.
func namesSeries(name string) bool {
	return strings.HasPrefix(name, "otlp_") || name == "ha_replica_label" || name == "influx_bucket_label"
}

// noteNaming takes the settings that the restore has left a tenant.
func (r *restore) noteNaming(id string, now tenant.Settings) {
	before, existed := r.here.SettingsOf(id)
	if !existed || r.lineages[id].follows {
		return
	}
	// What is older than the backup may be the source's own history, from before it changed such a setting.
	n := newNaming(before, now, r.Began.UnixMilli())
	switch isRelated := r.lineages[id].isRelated(); {
	case isRelated:
	case len(n.changed) > 0:
		n.from = math.MinInt64
	default:
		// A run that was interrupted may have changed the settings already.
		n = newNaming(tenant.Defaults(), now, n.from)
	}
	if len(n.changed) > 0 {
		r.note(func() { r.namings[id] = n })
	}
}

// mendNames must follow the change of all tenants' settings.
func (r *restore) mendNames(ctx context.Context) error {
	if len(r.namings) == 0 {
		return nil
	}
	censuses, err := r.takeCensuses(ctx)
	if err != nil || len(censuses) == 0 {
		return err
	}
	if err := r.copyToRightNames(ctx, censuses); err != nil {
		return err
	}
	return r.eachTenant(ctx, func(ctx context.Context, t *tenant.Tenant) error {
		if c := censuses[t.ID]; c != nil {
			return r.goOn(r.retireMisnamed(ctx, t.ID, c), "the end of the series that tenant %s got under other names before the restore", t.ID)
		}
		return nil
	})
}

// takeCensuses returns those of the tenants that have suspects.
func (r *restore) takeCensuses(ctx context.Context) (map[string]*census, error) {
	censuses := map[string]*census{}
	for id, n := range r.namings {
		censuses[id] = newCensus(n)
	}
	readAfter := func(wait time.Duration, read func(*census, model.Labels, *shard.Samples) error) error {
		clock.Sleep(ctx, wait)
		return r.eachPartitionHere(ctx, slices.Collect(maps.Keys(censuses)), func(id string, each eachSeries) error {
			return each(func(ls model.Labels, samples *shard.Samples) error { return read(censuses[id], ls, samples) })
		})
	}
	if err := readAfter(writesSettle, (*census).readFirst); err != nil {
		return nil, err
	}
	maps.DeleteFunc(censuses, func(_ string, c *census) bool { return len(c.suspects) == 0 })
	var wait time.Duration
	for _, c := range censuses {
		wait = max(wait, c.patience())
	}
	err := readAfter(wait, (*census).readAgain)
	for _, c := range censuses {
		c.chooseMoves()
	}
	return censuses, err
}

func (r *restore) copyToRightNames(ctx context.Context, censuses map[string]*census) error {
	return r.eachPartitionHere(ctx, slices.Collect(maps.Keys(censuses)), func(id string, each eachSeries) error {
		c, s := censuses[id], r.newSender(id, math.MinInt64)
		err := each(func(ls model.Labels, samples *shard.Samples) error {
			if samples = within(samples, c.oldest, c.until); len(samples.T)+len(samples.Histograms) == 0 {
				return nil
			}
			if right := c.move(ls); right != nil {
				return s.add(ctx, right, samples)
			}
			return nil
		})
		if err == nil {
			err = s.flush(ctx)
		}
		c.count(s.receipt)
		return err
	})
}

// retireMisnamed deletes what has been copied, if all of it has been, and ends the series that are left.
func (r *restore) retireMisnamed(ctx context.Context, id string, c *census) error {
	if c.copied.Reason != nil {
		r.leaveOut("the renaming of the series that tenant %s got before the restore, which count twice up to %s: %v", id, formatMillis(c.until), c.copied.Reason)
		clear(c.moves)
	}
	var selectors []string
	for f := range c.moves {
		selectors = append(selectors, f.selector())
	}
	// Older points are about to expire, and have not been copied.
	if err := r.deleteHere(ctx, id, selectors, max(c.oldest, r.reaches[id].oldestNow()), c.until); err != nil {
		return err
	}
	s := r.newSender(id, math.MinInt64)
	for ls, at := range c.ends() {
		if err := s.add(ctx, ls, &shard.Samples{T: []int64{at}, V: []float64{math.Float64frombits(value.StaleNaN)}}); err != nil {
			return err
		}
	}
	if err := s.flush(ctx); err != nil {
		return err
	}
	return s.receipt.Shortfall()
}
