package query

import (
	"cmp"
	"context"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/hosttags"
	"github.com/harborlight/tidemark/internal/query/raw"
	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/shard"
)

// A node keeps the announcements that were settledAfter milliseconds old when it read them, and reads them anew after as long again.
const settledAfter = 10 * 60 * 1000

// readHosts returns the tags of some keys that the tenant's hosts have in a range. It takes the older announcements from an
// earlier query, if the nodes confirm that none of the tenant's points of that time have changed.
func (r *read) readHosts(ctx context.Context, keys []string, minT, maxT int64) (hosts hosttags.Table, _ error) {
	if len(keys) == 0 {
		return nil, nil
	}
	from, to := min(minT, minT-hosttags.Reach), max(maxT, maxT+hosttags.Reach)
	r.confirmRetention(ctx, from)
	r.noteLosses(from, to) // A host whose announcement is lost would have its former tags.
	t := r.tenant
	key := hosttags.Key{Tenant: t.ID, Generation: t.Generation, Revision: t.Revision, ShardSize: t.Layout.ShardSize()}
	if kept := r.histories.Get(key); kept != nil && kept.From <= from && kept.Until < to {
		later, changes, err := r.readAnnouncements(ctx, kept.Until+1, to, kept.Time)
		if err != nil {
			return nil, err
		}
		if r.coverage.Complete && changes.From > kept.Until && changes.Until < kept.Time+settledAfter {
			err := r.onCore(ctx, 0, func(context.Context) error {
				hosts = kept.Table(later, keys, minT, maxT)
				return r.lease.Grow(kept.Bytes)
			})
			return hosts, err
		}
	}
	all, changes, err := r.readAnnouncements(ctx, from, to, 1)
	if err != nil {
		return nil, err
	}
	err = r.onCore(ctx, 0, func(context.Context) error {
		hosts = all.Table(nil, keys, minT, maxT)
		kept := &hosttags.Kept{From: from, Until: changes.Until - settledAfter, Time: changes.Until}
		if r.coverage.Complete && len(r.recoveries) == 0 && from < kept.Until && kept.Until < to {
			const bytesPerTenant = 512
			kept.History, kept.Bytes = all.Until(kept.Until)
			kept.Bytes += bytesPerTenant
			r.histories.Put(key, kept)
		}
		return nil
	})
	return hosts, err
}

// readAnnouncements returns those of a range, and what has changed in the tenant since some time.
// An announcement is dated as it arrives, so it is never late. Nor does it count against the limits of the query.
func (r *read) readAnnouncements(ctx context.Context, from, to, since int64) (all hosttags.History, _ shard.Changes, _ error) {
	name := labels.MustNewMatcher(labels.MatchEqual, model.MetricName, model.HostInfoMetric)
	outlook, refines, hold, maxSeries, maxPoints := r.options.Outlook, r.refines, r.hold, r.maxSeries, r.maxPoints
	series, points, moved, ownChanges, ownSince := r.stats.Series, r.stats.Points, r.moved, r.changes, r.changesSince
	r.options.Outlook, r.refines, r.maxSeries, r.maxPoints, r.changes, r.changesSince = nil, false, 0, 0, shard.NoChanges(), since
	results, err := r.scanAcrossReshardings(ctx, []scan.Task{{Kind: scan.Points, Matchers: []*labels.Matcher{name}, MinT: from, MaxT: to}})
	changes := r.changes
	r.options.Outlook, r.refines, r.hold, r.maxSeries, r.maxPoints = outlook, refines, hold, maxSeries, maxPoints
	r.stats.Series, r.stats.Points, r.moved, r.changes, r.changesSince = series, points, moved, ownChanges, ownSince
	if err == nil {
		err = r.onCore(ctx, 0, func(ctx context.Context) (err error) {
			all, err = r.decodeAnnouncements(ctx, results[0], from)
			return err
		})
	}
	return all, changes, err
}

func (r *read) decodeAnnouncements(ctx context.Context, batches [][]byte, from int64) (hosttags.History, error) {
	const bytesPerSeries, bytesPerPoint = 256, 64
	series, err := raw.Join(batches)
	if err != nil {
		return nil, failure{ErrUnavailable, err}
	}
	all := hosttags.History{}
	var it chunkenc.Iterator
	var announced []hosttags.Announcement
	for _, s := range series {
		host, info := s.Labels().Get(model.HostInfoLabel), model.FromPrometheus(s.Labels())
		announced = announced[:0]
		for it = s.Iterator(it); it.Next() == chunkenc.ValFloat; {
			if t, v := it.At(); t >= from && !value.IsStaleNaN(v) {
				announced = append(announced, hosttags.Announcement{At: t, Info: info})
			}
		}
		if err := cmp.Or(ctx.Err(), r.lease.Grow(int64(bytesPerSeries+len(info)+bytesPerPoint*len(announced)))); err != nil {
			return nil, err
		}
		if host != "" && len(announced) > 0 {
			all[host] = append(all[host], announced...)
		}
	}
	all.Sort()
	return all, nil
}
