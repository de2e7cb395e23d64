package shard

import (
	"context"
	"runtime"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/tally"
	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// impatientContext ends once it has been asked so many times.
type impatientContext struct {
	context.Context
	left int
}

func (c *impatientContext) Err() error {
	if c.left--; c.left < 0 {
		return context.Canceled
	}
	return nil
}

// The memory that is allocated stands for the work, since a test must not measure time.
func TestManyPointsForOneWideTallyCostOneSumAndCanBeStopped(t *testing.T) {
	const deltas, buckets, points = 8, 1000, 100
	sh := openShard(t, New(Config{}), 0, vfstest.NewMemory(), nil)
	for d := range deltas {
		h := &histogram.FloatHistogram{Schema: 8, Count: buckets, PositiveBuckets: slices.Repeat([]float64{1}, buckets)}
		h.PositiveSpans = slices.Repeat([]histogram.Span{{Offset: 2*deltas - 1, Length: 1}}, buckets)
		h.PositiveSpans[0].Offset = int32(2 * d)
		one := tally.AppendHistogram(nil, model.AppendHistogram(nil, h), tally.Origin{})
		require.Empty(t, appendAndReadBack(t, sh, start, tallied("h", start, one)).Series)
	}
	numbers, histograms := delta("h", start, 1), deltaHistogram("h", start, 1)
	numbers.Points, histograms.Histograms = slices.Repeat(numbers.Points, points), slices.Repeat(histograms.Histograms, points)
	for _, sent := range []model.Series{numbers, histograms} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		found := appendAndReadBack(t, sh, start, sent)
		runtime.ReadMemStats(&after)
		require.Equal(t, points, found.Points+found.Histograms)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(50<<20))

		_, err := sh.ReadBack(&impatientContext{t.Context(), points / 2}, "t", []model.Series{sent}, []int{0})
		require.ErrorIs(t, err, context.Canceled)
	}
}

// ReadBack is handed no budget, so it may take only what needs no permission.
func TestReadingBackOnePointOfADenseHeadTakesNoMemoryUnasked(t *testing.T) {
	sh := openShard(t, New(Config{}), 0, vfstest.NewMemory(), nil)
	dense := delta("n", 0, 1)
	for at := int64(1); at < 1<<20; at++ {
		dense.Points = append(dense.Points, model.Point{T: at, V: 1 / float64(at)})
	}
	sh.Append("t", Origin{}, []model.Series{dense})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := sh.ReadBack(t.Context(), "t", []model.Series{delta("n", 0, 1)}, []int{0})
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(4*chunk.LargeRead), "memory in no budget")
}
