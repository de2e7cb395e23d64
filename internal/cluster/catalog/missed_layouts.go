package catalog

import (
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/tenant"
)

// A point is found only by the layout that placed it. A catalog that is revived may be from before a resharding, or from
// before a tenant was created, while the partitions go on from blocks that were sealed after that.

// SpansOf returns the layout of a name, which each of its tenants hands on to the next, or nil if it has had no tenant.
func (s Snapshot) SpansOf(id string) []tenant.Span {
	if record, ok := s.Tenants[id]; ok {
		return record.Spans
	}
	return s.Deleted[id].Spans
}

// Continues reports whether a layout is a later state of another, which may be nil.
func Continues(later, earlier []tenant.Span) bool {
	same := func(a, b tenant.Span) bool {
		return a.From == b.From && a.ShardSize == b.ShardSize && a.Spread == b.Spread
	}
	return len(later) > len(earlier) && validSpans(later) && slices.EqualFunc(later[:len(earlier)], earlier, same)
}

// WithLayouts returns the catalog with the spans of some tenants. A name that it lacks gets the whole record.
func (s Snapshot) WithLayouts(missed map[string]TenantRecord) Snapshot {
	s = s.clone()
	for _, id := range slices.Sorted(maps.Keys(missed)) {
		spans := missed[id].Spans
		shardSize := spans[len(spans)-1].ShardSize
		if d, deleted := s.Deleted[id]; deleted {
			d.Spans, d.ShardSize = spans, max(d.ShardSize, shardSize)
			s.Deleted[id] = d
			continue
		}
		record, exists := s.Tenants[id]
		if !exists {
			record = missed[id]
			s.Version = max(s.Version, record.Generation)
		}
		if record.Spans = spans; shardSize > record.ShardSize {
			record.ShardSize, record.Overrides = shardSize, record.Overrides.Merge(ShardSizeOverride(shardSize))
		}
		s.Tenants[id] = record
	}
	return s
}
