package query

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/hosttags"
	"github.com/harborlight/tidemark/internal/query/raw"
	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/shard"
)

const (
	// A node keeps the announcements that were settledAfter milliseconds old when it read them, and adds to them after as long again.
	settledAfter = 10 * 60 * 1000
	// recently is how long ago a live Agent has announced at most, with room for a failure. Replicas have so much on their
	// own disks, while the rest of the day may be only in the bucket.
	recently = 90 * 60 * 1000
	// unreadableFor is how long a node does without the older announcements once it has failed to read them, since each try is slow.
	unreadableFor  = 5 * time.Minute
	bytesPerTenant = 512
)

// readHosts returns the tags of some keys that the tenant's hosts have in the range of some tasks. It takes the older
// announcements from an earlier query, if the nodes confirm that none of the tenant's points of that time have changed.
func (r *read) readHosts(ctx context.Context, keys []string, tasks []scan.Task, minT, maxT int64) (hosts hosttags.Table, _ error) {
	if len(keys) == 0 {
		return nil, nil
	}
	from, to := min(minT, minT-hosttags.Reach), max(maxT, maxT+hosttags.Reach)
	r.confirmRetention(ctx, from)
	r.noteLosses(from, to) // A host whose announcement is lost would have its former tags.
	t := r.tenant
	key := hosttags.Key{Tenant: t.ID, Generation: t.Generation, Retention: r.retentionInForce(), ShardSize: t.Layout.ShardSize()}
	kept, all, changes, err := r.readHistory(ctx, key, tasks, minT, from, to)
	if err != nil {
		return nil, err
	}
	err = r.onCore(ctx, 0, func(context.Context) error {
		hosts = kept.Table(all, keys, minT, maxT)
		next := &hosttags.Kept{From: from, Until: changes.Until - settledAfter, Time: changes.Until}
		if r.coverage.Complete && len(r.recoveries) == 0 && next.Time >= kept.Time+settledAfter && from < next.Until && next.Until < to {
			next.History, next.Bytes = kept.Then(all, from).Until(next.Until)
			next.Bytes += bytesPerTenant
			r.histories.Put(key, next)
		}
		return r.lease.Grow(kept.Bytes)
	})
	return hosts, err
}

// readHistory returns the announcements from one time to another, of which some may have been kept. If the older ones cannot
// be read, it does without them where it can, and returns no changes.
func (r *read) readHistory(
	ctx context.Context, key hosttags.Key, tasks []scan.Task, minT, from, to int64,
) (_ *hosttags.Kept, later hosttags.History, _ shard.Changes, _ error) {
	kept, none := r.histories.Get(key), new(hosttags.Kept)
	if kept != nil && kept.UnreadableUntil == 0 && kept.From <= from && kept.Until < to {
		later, changes, err := r.readAnnouncements(ctx, kept.Until+1, to, kept.Time)
		if err != nil || (r.coverage.Complete && changes.From > kept.Until) {
			return kept, later, changes, err
		}
	}
	wasUnreadable := kept != nil && r.cfg.Clock.Mono() < kept.UnreadableUntil
	if wasUnreadable {
		if recent, suffice, err := r.readRecent(ctx, tasks, minT, to); suffice || err != nil {
			return none, recent, shard.Changes{}, err
		}
	}
	before := r.coverage
	all, changes, err := r.readAnnouncements(ctx, from, to, 1)
	if err != nil || wasUnreadable || !before.Complete || len(r.coverage.Unreadable) == 0 {
		return none, all, changes, err
	}
	failed := r.coverage
	r.coverage = before
	recent, suffice, err := r.readRecent(ctx, tasks, minT, to)
	if !suffice {
		r.coverage = failed
		return none, all, changes, err
	}
	r.histories.Put(key, &hosttags.Kept{Bytes: bytesPerTenant, UnreadableUntil: r.cfg.Clock.Mono() + unreadableFor})
	return none, recent, shard.Changes{}, nil
}

// readRecent returns the announcements since shortly before minT, and whether those settle the tags of every host that
// some tasks may select.
func (r *read) readRecent(ctx context.Context, tasks []scan.Task, minT, to int64) (recent hosttags.History, suffice bool, _ error) {
	listings := make([]scan.Task, len(tasks))
	for i, t := range tasks {
		stored := slices.DeleteFunc(slices.Clone(t.Matchers), func(m *labels.Matcher) bool { return r.tagKeys(ctx).Has(m.Name) })
		stored = append(stored, labels.MustNewMatcher(labels.MatchNotEqual, model.HostLabel, ""))
		listings[i] = scan.Task{Kind: scan.LabelValues, Label: model.HostLabel, Matchers: stored, MinT: t.MinT, MaxT: t.MaxT}
	}
	listed, _, err := r.scanAside(ctx, listings, 0)
	if err == nil {
		recent, _, err = r.readAnnouncements(ctx, min(minT, minT-recently), to, 0)
	}
	if suffice = err == nil && r.coverage.Complete; suffice {
		err = scan.DecodeLists(slices.Concat(listed[:len(listings)]...), func(host []byte) error {
			suffice = suffice && recent.Settles(string(host), minT)
			return nil
		})
	}
	return recent, suffice && err == nil, err
}

// readAnnouncements returns those of a range, and what has changed in the tenant since some time.
// An announcement is dated as it arrives, so it is never late.
func (r *read) readAnnouncements(ctx context.Context, from, to, since int64) (all hosttags.History, _ shard.Changes, _ error) {
	name := labels.MustNewMatcher(labels.MatchEqual, model.MetricName, model.HostInfoMetric)
	results, changes, err := r.scanAside(ctx, []scan.Task{{Kind: scan.Points, Matchers: []*labels.Matcher{name}, MinT: from, MaxT: to}}, since)
	if err == nil {
		err = r.onCore(ctx, 0, func(ctx context.Context) (err error) {
			all, err = r.decodeAnnouncements(ctx, results[0], from)
			return err
		})
	}
	return all, changes, err
}

// scanAside runs tasks that are not the query's own, and so count neither against its limits nor for its watermark.
func (r *read) scanAside(ctx context.Context, tasks []scan.Task, since int64) ([][][]byte, shard.Changes, error) {
	outlook, refines, hold, maxSeries, maxPoints := r.options.Outlook, r.refines, r.hold, r.maxSeries, r.maxPoints
	series, points, moved, ownChanges, ownSince := r.stats.Series, r.stats.Points, r.moved, r.changes, r.changesSince
	r.options.Outlook, r.refines, r.maxSeries, r.maxPoints, r.changes, r.changesSince = nil, false, 0, 0, shard.NoChanges(), since
	results, err := r.scanAcrossReshardings(ctx, tasks)
	changes := r.changes
	r.options.Outlook, r.refines, r.hold, r.maxSeries, r.maxPoints = outlook, refines, hold, maxSeries, maxPoints
	r.stats.Series, r.stats.Points, r.moved, r.changes, r.changesSince = series, points, moved, ownChanges, ownSince
	return results, changes, err
}

// HostTags returns the sets of tags that a query gives some hosts from minT to maxT, oldest first. A host that has
// not announced has no entry. It reads the recent announcements first, and the day's only for the hosts that those leave open.
func (e *Engine) HostTags(ctx context.Context, tenant string, hosts []string, minT, maxT int64) (map[string][]model.Labels, error) {
	all, open := hosttags.History{}, slices.Clone(hosts)
	for _, reach := range []int64{recently, hosttags.Reach} {
		if len(open) == 0 {
			break
		}
		patterns := make([]string, len(open))
		for i, host := range open {
			patterns[i] = regexp.QuoteMeta(host)
			delete(all, host)
		}
		ofHosts, err := labels.NewMatcher(labels.MatchRegexp, model.HostInfoLabel, strings.Join(patterns, "|"))
		if err != nil {
			return nil, err
		}
		name := labels.MustNewMatcher(labels.MatchEqual, model.MetricName, model.HostInfoMetric)
		found, err := e.StoredTimes(ctx, tenant, []*labels.Matcher{name, ofHosts}, minT-reach, maxT+hosttags.Reach)
		if err != nil {
			return nil, err
		}
		for _, s := range found {
			for _, p := range s.Points {
				if host := string(s.Labels.Get(model.HostInfoLabel)); !value.IsStaleNaN(p.V) {
					all[host] = append(all[host], hosttags.Announcement{At: p.T, Info: s.Labels})
				}
			}
		}
		all.Sort()
		open = slices.DeleteFunc(open, func(host string) bool { return all.Settles(host, minT) })
	}
	table, tags := all.Table(nil, []string{hosttags.AllKeys}, minT, maxT), map[string][]model.Labels{}
	for host := range all {
		for _, p := range table[host] {
			tags[host] = append(tags[host], p.Tags)
		}
		if tags[host] == nil {
			tags[host] = []model.Labels{nil}
		}
	}
	return tags, nil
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
