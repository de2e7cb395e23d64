package hosttags

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
)

// Keep takes the points of other versions out of a series' samples, which must not be downsampled.
//
// With ends, the first point after each of the version's spans becomes a stale marker. So an instant selector sees the
// version end exactly as its successor begins, with no overlap and no gap.
func (v *Version) Keep(s *shard.Samples, ends bool) {
	if v.IsWhole() {
		return
	}
	var markers []int64
	for _, span := range v.Spans {
		if at := firstFrom(s, span[1]); ends && at != math.MaxInt64 && !v.has(at) {
			markers = append(markers, at)
		}
	}
	kept := 0
	for i, t := range s.T {
		if v.has(t) {
			s.T[kept], s.V[kept] = t, s.V[i]
			kept++
		}
	}
	s.T, s.V = s.T[:kept], s.V[:kept]
	s.Histograms = slices.DeleteFunc(s.Histograms, func(h model.Histogram) bool { return !v.has(h.T) })
	for _, at := range slices.Compact(markers) {
		i, _ := slices.BinarySearch(s.T, at)
		s.T, s.V = slices.Insert(s.T, i, at), slices.Insert(s.V, i, math.Float64frombits(value.StaleNaN))
	}
}

func (v *Version) has(t int64) bool {
	return slices.ContainsFunc(v.Spans, func(span [2]int64) bool { return span[0] <= t && t < span[1] })
}

// firstFrom returns the time of the first point that is not before another time, or math.MaxInt64.
func firstFrom(s *shard.Samples, from int64) int64 {
	first := int64(math.MaxInt64)
	if i, _ := slices.BinarySearch(s.T, from); i < len(s.T) {
		first = s.T[i]
	}
	if i := slices.IndexFunc(s.Histograms, func(h model.Histogram) bool { return h.T >= from }); i >= 0 {
		first = min(first, s.Histograms[i].T)
	}
	return first
}
