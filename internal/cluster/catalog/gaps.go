package catalog

import (
	"cmp"
	"slices"
)

// maxGapBytes bounds a tenant's dropped gaps, which count towards its room. Beyond it the oldest are forgotten.
const maxGapBytes = 256 << 10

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
	kept := slices.Concat(record.DroppedGaps, gaps)
	slices.SortStableFunc(kept, func(a, b DroppedGap) int { return cmp.Or(cmp.Compare(a.To, b.To), cmp.Compare(a.Metric, b.Metric)) })
	kept = slices.Compact(kept)
	for excess := gapBytes(kept...) - maxGapBytes; excess > 0; kept = kept[1:] {
		excess -= gapBytes(kept[0])
	}
	record.DroppedGaps = kept
	s.Tenants[tenant] = record
}

// gapBytes is at least the size of the JSON. It decides what applying an entry does, so it must not change.
func gapBytes(gaps ...DroppedGap) (bytes int) {
	for _, g := range gaps {
		bytes += recordBytes/2 + nameBytes(g.Metric)
	}
	return bytes
}
