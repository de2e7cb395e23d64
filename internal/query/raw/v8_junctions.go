package raw

import (
	"context"
	"encoding/binary"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/shard/pair"
)

// A coordinator of the last release takes its rates from one timeline for the whole range. Where that changes halves,
// they would dip unless it is told of the change, and has each half's own points around it.

// v8Reach is the longest window in which that release goes by the halves' own points.
const v8Reach = 31 * 60_000

// AppendWithJunctions is Append for a pair whose Samples are its one window between two times.
func AppendWithJunctions(
	ctx context.Context, batch []byte, l model.Labels, s Series, minT, maxT int64,
) ([]byte, error) {
	stretches, err := s.Pair.Window(ctx, minT, maxT, pair.Function{})
	var takeovers, junctions []byte
	var cuts []int64
	for i := 1; i < len(stretches); i++ {
		before, after := stretches[i-1], stretches[i]
		interval := min(shortestGapBeside(before.Points.T, before.Hi-1), shortestGapBeside(after.Points.T, after.Lo))
		if interval == math.MaxInt64 {
			continue
		}
		last, first := before.Points.T[before.Hi-1], after.Points.T[after.Lo]
		takeovers = codec.AppendVarints(takeovers, first, interval)
		junctions = codec.AppendVarints(junctions, last, interval, 0, first, interval, 0)
		cuts = append(cuts, last, first)
	}
	if len(cuts) == 0 {
		return Append(batch, l, s.Samples), err
	}
	var halves [][]byte
	for rank, half := range s.Pair.Halves {
		halves = append(halves, appendPointsNear(binary.AppendUvarint(nil, uint64(rank)), half, cuts))
	}
	junctions = slices.Concat(
		codec.AppendCount(nil, len(cuts)), junctions, codec.AppendCount(nil, len(halves)), slices.Concat(halves...))
	var sections []byte
	for _, section := range [][]byte{takeovers, junctions} {
		sections = codec.AppendBytes(append(sections, 0, 0), section)
	}
	return appendPart(batch, l, sections, s.Samples), err
}

func shortestGapBeside(times []int64, at int) int64 {
	shortest := int64(math.MaxInt64)
	for i := max(at, 1); i < min(at+2, len(times)); i++ {
		shortest = min(shortest, times[i]-times[i-1])
	}
	return shortest
}

// appendPointsNear encodes those of a half's points that a window with one of the cuts may need.
func appendPointsNear(b []byte, half *chunk.Points, cuts []int64) []byte {
	var near shard.Samples
	for i, t := range half.T {
		next, _ := slices.BinarySearch(cuts, t-v8Reach)
		isHistogram := len(half.H) > 0 && half.H[i] != nil
		switch {
		case next == len(cuts) || t < cuts[next]-v8Reach-pair.History:
		case isHistogram && !model.IsStaleHistogram(half.H[i]):
			near.Histograms = append(near.Histograms, model.Histogram{T: t, Data: half.H[i]})
		case !isHistogram && kernel.Present(half.V[i]):
			near.T, near.V = append(near.T, t), append(near.V, half.V[i])
		}
	}
	return appendPoints(b, &near)
}
