package catalog

import (
	"cmp"
	"slices"
)

// Dropped gaps take none of the tenants' room, since no tenant could free it again. They have bounds of their own,
// beyond which the oldest are forgotten. These decide what applying an entry does, so they must not change.
const (
	// maxGapBytes bounds those of one tenant.
	maxGapBytes = 256 << 10
	// maxAllGapBytes bounds those of all tenants together. The tenants that have the most give way.
	maxAllGapBytes = 8 << 20
)

// A DroppedGap is the gap of a recording rule that has left its group. The hole stays in the metric, whichever rule records that now.
type DroppedGap struct {
	Metric string `json:"metric"`
	// From, To and Cause are as in rulestate.Gap.
	From  int64 `json:"from"`
	To    int64 `json:"to"`
	Cause int64 `json:"cause"`
	// Interval is the group's, in milliseconds.
	Interval int64 `json:"interval"`
	// Derived says that the rule may have read others, so that what it did record may be wrong.
	Derived bool `json:"derived,omitempty"`
}

// DroppedGaps returns a tenant's. Each is added by the change that finishes a revision with its rule, so whoever asks for
// RuleRevisions first finds the one or the other.
func (c *Catalog) DroppedGaps(tenant string) []DroppedGap {
	return read(c, func(s *state) []DroppedGap { return s.Tenants[tenant].DroppedGaps })
}

func (s *state) keepGaps(tenant string, gaps []DroppedGap) {
	record, exists := s.Tenants[tenant]
	if !exists || len(gaps) == 0 {
		return
	}
	record.DroppedGaps = newestGaps(slices.Concat(record.DroppedGaps, gaps), maxGapBytes)
	s.Tenants[tenant] = record
	for bound := maxGapBytes / 2; s.allGapBytes() > maxAllGapBytes; bound /= 2 {
		for id, record := range s.Tenants {
			record.DroppedGaps = newestGaps(record.DroppedGaps, bound)
			s.Tenants[id] = record
		}
	}
}

// newestGaps returns as many as fit within a bound, each once and in the order in which they ended.
func newestGaps(gaps []DroppedGap, bound int) []DroppedGap {
	byEnd := func(a, b DroppedGap) int { return cmp.Or(cmp.Compare(a.To, b.To), cmp.Compare(a.Metric, b.Metric)) }
	kept := slices.Compact(slices.SortedStableFunc(slices.Values(gaps), byEnd))
	for excess := gapBytes(kept...) - bound; excess > 0; kept = kept[1:] {
		excess -= gapBytes(kept[0])
	}
	// A copy lets go of those that are forgotten.
	return append([]DroppedGap(nil), kept...)
}

func (s *state) allGapBytes() (bytes int) {
	for _, record := range s.Tenants {
		bytes += gapBytes(record.DroppedGaps...)
	}
	return bytes
}

// gapBytes is at least the size of the JSON. It decides what applying an entry does, so it must not change.
func gapBytes(gaps ...DroppedGap) (bytes int) {
	for _, g := range gaps {
		bytes += recordBytes/2 + nameBytes(g.Metric)
	}
	return bytes
}
