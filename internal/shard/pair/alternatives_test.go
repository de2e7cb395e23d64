package pair

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func union(halves []Series) []Point {
	all := slices.Concat(halves[0].Points, halves[1].Points)
	slices.SortFunc(all, func(a, b Point) int { return cmp.Compare(a.T, b.T) })
	return all
}

// elect keeps the points of one half, until that has been silent for a timeout. It is given the points in the order
// of their timestamps, which is the best case for an election.
func elect(timeout int64) func([]Series) []Point {
	return func(halves []Series) (kept []Point) {
		for _, p := range union(halves) {
			if n := len(kept); n == 0 || p.Index == kept[n-1].Index || p.T > kept[n-1].T+timeout {
				kept = append(kept, p)
			}
		}
		return kept
	}
}

// TestAlternatives prints the table of journal/pairs.md.
func TestAlternatives(t *testing.T) {
	const interval, skew, trials = 15 * second, 500, 10_000
	for name, merge := range map[string]func([]Series) []Point{
		"union": union, "elect 30s": elect(30 * second), "elect 20s": elect(20 * second),
		"merge": func(halves []Series) []Point { return new(Merger).Merge(halves).Points },
	} {
		r := rand.New(rand.NewPCG(1, 2))
		var longest int64
		points, resets, noRate, lowest, highest := 0, 0, 0, 1000, 0
		for range trials {
			merged := merge(scrapes(r, interval))
			points += len(merged)
			reset, missing := 0, 0
			for i := 1; i < len(merged); i++ {
				a, b := merged[i-1], merged[i]
				longest = max(longest, b.T-a.T)
				// The second half's clock is ahead, so its values are older than its timestamps say.
				if b.T-int64(b.Index)*skew < a.T-int64(a.Index)*skew {
					reset = 1
				}
			}
			for end := int64(120 * second); end < 3500*second; end += second {
				n := len(between(merged, end-60*second, end))
				lowest, highest = min(lowest, n), max(highest, n)
				if n < 3 {
					missing = 1
				}
			}
			resets += reset
			noRate += missing
		}
		t.Logf("%s: %.1f points, longest gap %d ms, %d to %d a minute, under 3 in %d trials, false resets in %d", name,
			float64(points)/trials, longest, lowest, highest, noRate, resets)
	}
}
