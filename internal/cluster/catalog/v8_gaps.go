package catalog

import (
	"cmp"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/release"
)

// Dropped gaps take none of the tenants' room, since no tenant could free it again. They have bounds of their own,
// beyond which the oldest are merged, or forgotten by an entry without Merge.
// These decide what applying an entry does, so they must not change.
const (
	// maxGapBytes bounds those of one tenant. Its merged gaps may take half as much again.
	maxGapBytes = 256 << 10
	// maxAllGapBytes bounds those of all tenants together. The tenants that have the most give way.
	maxAllGapBytes = 8 << 20
)

// A DroppedGap is the gap of a recording rule that has left its group. The hole stays in the metric, whichever rule records that now.
type DroppedGap struct {
	// Metric is empty in a merged gap, which has the sorted Hashes of its metrics, or none. See merged_gaps.go.
	Metric string `json:"metric"`
	Hashes string `json:"hashes,omitempty"`
	// From, To and Cause are as in rulestate.Gap.
	From  int64 `json:"from"`
	To    int64 `json:"to"`
	Cause int64 `json:"cause"`
	// Result is too. A merged gap has none.
	Result int64 `json:"result,omitempty"`
	// Interval is the group's, in milliseconds.
	Interval int64 `json:"interval"`
	// Derived says that the rule may have read others, so that what it did record may be wrong.
	Derived bool `json:"derived,omitempty"`
}

// DroppedGaps returns a tenant's. Each is added by the change that finishes a revision with its rule, so whoever asks for
// RuleRevisions first finds the one or the other.
func (c *Catalog) DroppedGaps(tenant string) []DroppedGap {
	return read(c, func(s *state) []DroppedGap {
		record := s.Tenants[tenant]
		if len(record.MergedGaps) == 0 {
			return record.DroppedGaps
		}
		return slices.Concat(record.MergedGaps, record.DroppedGaps)
	})
}

// GapsAwaited returns the partitions that may have gaps which the catalog lost before it was revived.
func (c *Catalog) GapsAwaited() []model.Partition {
	return read(c, func(s *state) []model.Partition { return s.GapsAwaited })
}

func (s Snapshot) gapsAwaitedAfterRestart() (all []model.Partition) {
	if s.Versions.Current >= release.V9 {
		return nil
	}
	for p := range model.Partition(s.InitialCluster.Cluster.Partitions) {
		all = append(all, p)
	}
	return all
}

// stopAwaiting takes partitions out of GapsAwaited.
func (s *state) stopAwaiting(handed []model.Partition) {
	var left []model.Partition
	for _, p := range s.GapsAwaited {
		if !slices.Contains(handed, p) {
			left = append(left, p)
		}
	}
	s.GapsAwaited = left
}

// fitted returns the change with no more gaps than a tenant can keep, since all of them might not fit into an entry.
func (c FinishRevisions) fitted() FinishRevisions {
	c.Merge = len(c.Gaps) > 0
	record := TenantRecord{DroppedGaps: c.Gaps}.withGapsWithin(maxGapBytes, c.Merge)
	c.Gaps, c.Merged = record.DroppedGaps, record.MergedGaps
	return c
}

func (s *state) keepGaps(c FinishRevisions) {
	record, exists := s.Tenants[c.Tenant]
	if !exists || len(c.Gaps)+len(c.Merged) == 0 {
		return
	}
	record.DroppedGaps, record.MergedGaps = slices.Concat(record.DroppedGaps, c.Gaps), slices.Concat(record.MergedGaps, c.Merged)
	s.Tenants[c.Tenant] = record.withGapsWithin(maxGapBytes, c.Merge)
	for bound := maxGapBytes / 2; s.allGapBytes() > maxAllGapBytes; bound /= 2 {
		for id, record := range s.Tenants {
			s.Tenants[id] = record.withGapsWithin(bound, c.Merge)
		}
	}
}

// withGapsWithin keeps as many gaps as fit within a bound, each once and in the order in which they ended. It merges the older ones, or forgets them.
func (r TenantRecord) withGapsWithin(bound int, merge bool) TenantRecord {
	kept := slices.Compact(slices.SortedStableFunc(slices.Values(r.DroppedGaps), byEnd))
	older := slices.Clone(r.MergedGaps)
	for excess := gapBytes(kept...) - bound; excess > 0; kept = kept[1:] {
		excess -= gapBytes(kept[0])
		if merge {
			older = append(older, kept[0])
		}
	}
	// A copy lets go of the older ones.
	r.DroppedGaps, r.MergedGaps = append([]DroppedGap(nil), kept...), mergeGaps(older, bound/2)
	return r
}

func byEnd(a, b DroppedGap) int {
	return cmp.Or(cmp.Compare(a.To, b.To), cmp.Compare(a.Metric, b.Metric))
}

func (s *state) allGapBytes() (bytes int) {
	for _, record := range s.Tenants {
		bytes += gapBytes(record.DroppedGaps...) + mergedBytes(record.MergedGaps)
	}
	return bytes
}

// gapBytes is at least the size of the JSON. It decides what applying an entry does, so it must not change.
func gapBytes(gaps ...DroppedGap) (bytes int) {
	for _, g := range gaps {
		bytes += recordBytes/2 + nameBytes(g.Metric) + len(g.Hashes)
	}
	return bytes
}
