package survivor

import (
	"context"
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/backup"
	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// The blocks that a recovery takes from the bucket may have been filled by layouts that no survivor knows. So it takes
// those from the bucket too: from the catalog there, and from the heads, which can be some seconds newer.

// readLayouts fills s.missedLayouts and s.laterCatalog.
func (s *survivor) readLayouts(heads map[multiraft.Group]*shard.SavedList) error {
	saved, err := s.catalogInBucket()
	if err != nil {
		return err
	}
	s.missedLayouts = map[string]catalog.TenantRecord{}
	if saved.Version > max(s.saved.Version, s.logged.Version) {
		maps.Copy(s.missedLayouts, saved.Tenants)
		s.laterCatalog = saved
	}
	for _, g := range slices.Sorted(maps.Keys(heads)) {
		for id, recorded := range heads[g].Spans {
			var spans []tenant.Span
			for _, span := range recorded {
				spans = append(spans, tenant.Span{From: span.From, ShardSize: int(span.ShardSize), Spread: span.Spread})
			}
			record, known := s.missedLayouts[id]
			if !known {
				record.Overrides = catalog.KeepAllPoints()
			}
			if catalog.Continues(spans, record.Spans) {
				record.Spans = spans
			}
			record.Generation = max(record.Generation, heads[g].Generations[id])
			s.missedLayouts[id] = record
		}
	}
	maps.DeleteFunc(s.missedLayouts, func(id string, record catalog.TenantRecord) bool {
		return !catalog.Continues(record.Spans, s.saved.SpansOf(id)) || !catalog.Continues(record.Spans, s.logged.SpansOf(id))
	})
	return nil
}

// catalogInBucket returns an empty one if a copy of the cluster may have saved it.
func (s *survivor) catalogInBucket() (none catalog.Snapshot, _ error) {
	b, err := s.openBucket()
	if b == nil || err != nil {
		return none, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), readBucketTimeout)
	defer cancel()
	if shared, err := blockstore.MayBeShared(ctx, b, s.report.Cluster); shared || err != nil {
		return none, err
	}
	return backup.SavedCatalog(ctx, b, s.report.Cluster)
}

// missedFences returns the entries that give a partition the fences of the missed layouts, for the names that are picked.
// Another survivor goes by its own copy of the catalog at first, and only a fence keeps it from writing by that.
func (s *survivor) missedFences(p model.Partition, pick func(id string) bool) (entries [][]byte, _ error) {
	cluster := s.saved.InitialCluster.Cluster
	for _, id := range slices.Sorted(maps.Keys(s.missedLayouts)) {
		layout := tenant.NewLayout(id, cluster.Seed, cluster.Partitions, s.missedLayouts[id].Spans...)
		for i, span := range layout.Spans[1:] {
			oldShardSize := layout.Spans[i].ShardSize
			if !pick(id) || !slices.Contains(layout.Partitions()[:oldShardSize], p) {
				continue
			}
			entry, err := partition.FenceEntry(id, oldShardSize, span)
			if err != nil {
				return nil, err
			}
			entries = append(entries, entry)
		}
	}
	return entries, nil
}

// withMissedFences adds those to a partition's other entries. They come before the head's points, since a fence begins
// after the newest point. But the fence of a name that has been deleted comes after the deletion, which would
// otherwise count the later tenant's partitions as the deleted one's.
func (s *survivor) withMissedFences(p model.Partition, entries [][]byte) ([][]byte, error) {
	isReplaced := func(id string) bool { return s.missedLayouts[id].Generation > s.saved.Version }
	first, err := s.missedFences(p, func(id string) bool { return !isReplaced(id) })
	if err != nil {
		return nil, err
	}
	last, err := s.missedFences(p, isReplaced)
	return slices.Concat(first, entries, last), err
}
