package catalog

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"sort"
	"strings"

	"github.com/zeebo/xxh3"
)

// A reader would page for a gap that was forgotten. So those for which there is no room are merged with others that ended at about
// the same time. A merged gap spans them all, and knows their metrics by hashes. If even those take too much room, it stands for every metric.
// All of this decides what applying an entry does, so it must not change.
const (
	// maxMergedGaps bounds those of one tenant.
	maxMergedGaps = 8
	// hashLength is that of 48 bits in base 64.
	hashLength = 8
)

// Covers reports whether the gap may be of a metric.
func (g DroppedGap) Covers(metric string) bool {
	if g.Metric != "" {
		return g.Metric == metric
	}
	return g.CoversHash(HashOfMetric(metric))
}

// CoversHash is Covers for a merged gap, and the HashOfMetric of a name.
func (g DroppedGap) CoversHash(hash string) bool {
	_, found := sort.Find(len(g.Hashes)/hashLength, func(i int) int { return strings.Compare(hash, g.hash(i)) })
	return found || g.Hashes == ""
}

// heldUntil is when the gap ends for its readers, since its last window's output is the newest for one interval.
func (g DroppedGap) heldUntil() int64 { return g.To + g.Interval }

func (g DroppedGap) hash(i int) string { return g.Hashes[i*hashLength:][:hashLength] }

// HashOfMetric returns what stands for a name in the Hashes of a gap.
func HashOfMetric(metric string) string {
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint64(nil, xxh3.HashString(metric)))[:hashLength]
}

// mergeGaps returns merged gaps that cover all the given ones, and whose mergedBytes are within a bound.
func mergeGaps(gaps []DroppedGap, bound int) (merged []DroppedGap) {
	if len(gaps) == 0 {
		return nil
	}
	gaps = slices.SortedStableFunc(slices.Values(gaps), func(a, b DroppedGap) int { return cmp.Compare(a.heldUntil(), b.heldUntil()) })
	pauseBefore := func(i int) int64 { return gaps[i].heldUntil() - gaps[i-1].heldUntil() }
	// They are parted where the most time lies between two ends, so that an old hole does not seem to last until a new one.
	var starts []int
	for i := 1; i < len(gaps); i++ {
		if pauseBefore(i) > 0 {
			starts = append(starts, i)
		}
	}
	slices.SortStableFunc(starts, func(a, b int) int { return cmp.Compare(pauseBefore(b), pauseBefore(a)) })
	starts = append(starts[:min(len(starts), maxMergedGaps-1, bound/2/gapBytes(DroppedGap{}))], 0)
	bound -= (len(starts) - 1) * gapBytes(DroppedGap{})
	slices.Sort(starts)
	// The newest keep their hashes first, since more readers see them.
	for _, start := range slices.Backward(starts) {
		g := mergedGap(gaps[start:])
		if len(g.Hashes) > bound {
			g.Hashes = ""
		}
		bound -= len(g.Hashes)
		merged, gaps = append(merged, g), gaps[:start]
	}
	slices.Reverse(merged)
	return merged
}

// mergedGap is given gaps in the order of their heldUntil, and has that of the last.
func mergedGap(gaps []DroppedGap) DroppedGap {
	merged := DroppedGap{From: gaps[0].From}
	var hashes []string
	everyMetric := false
	for _, g := range gaps {
		merged.From, merged.To, merged.Derived = min(merged.From, g.From), max(merged.To, g.To), merged.Derived || g.Derived
		if g.Metric != "" {
			hashes = append(hashes, HashOfMetric(g.Metric))
		}
		for i := range len(g.Hashes) / hashLength {
			hashes = append(hashes, g.hash(i))
		}
		everyMetric = everyMetric || (g.Metric == "" && g.Hashes == "")
	}
	merged.Interval = gaps[len(gaps)-1].heldUntil() - merged.To
	for _, g := range gaps {
		// Readers add the interval to the cause too.
		merged.Cause = max(merged.Cause, g.Cause+max(0, g.Interval-merged.Interval))
	}
	if !everyMetric {
		slices.Sort(hashes)
		merged.Hashes = strings.Join(slices.Compact(hashes), "")
	}
	return merged
}

// mergedBytes leaves out what one gap without hashes takes. Every tenant may have that much, as it has a record.
func mergedBytes(merged []DroppedGap) int { return max(0, gapBytes(merged...)-gapBytes(DroppedGap{})) }
