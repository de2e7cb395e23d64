package shard

import (
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/tally"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

func delta(metric string, at int64, v float64) model.Series {
	return point("t", at, v, "__name__", metric, model.TemporalityLabel, model.Delta)
}

func deltaHistogram(metric string, at int64, count float64) model.Series {
	s := delta(metric, at, 0)
	h := &histogram.FloatHistogram{CounterResetHint: histogram.GaugeType, Count: count, ZeroCount: count}
	s.Points, s.Histograms = nil, []model.Histogram{{T: at, Data: model.AppendHistogram(nil, h)}}
	return s
}

func tallied(metric string, at int64, data []byte) model.Series {
	s := delta(metric, at, 0)
	s.Points, s.Histograms = nil, []model.Histogram{{T: at, Data: data}}
	return s
}

// appendAndReadBack takes a batch through a leader's steps.
func appendAndReadBack(t testing.TB, sh *Shard, now int64, batch ...model.Series) Conflicts {
	batch = slices.Clone(batch)
	serials, _ := sh.Identify("t", batch, nil)
	_, old := sh.OldPoints("t", batch, serials, math.MinInt64)
	dropped, err := sh.DropSecondValues(t.Context(), "t", batch, old)
	require.NoError(t, err)
	_, overlapping := sh.AppendBySerial("t", Origin{At: now}, batch, nil)
	found, err := sh.ReadBack(t.Context(), "t", batch, overlapping)
	require.NoError(t, err)
	if len(dropped.Series) > 0 {
		if len(found.Series) == 0 || dropped.Series[0] <= found.Series[0] {
			found.T = dropped.T
		}
		found.Series = slices.Compact(slices.Sorted(slices.Values(append(found.Series, dropped.Series...))))
		found.Points, found.Histograms = found.Points+dropped.Points, found.Histograms+dropped.Histograms
	}
	return found
}

func TestPointsThatComeInOrderAreNotReadBack(t *testing.T) {
	sh := openShard(t, New(Config{}), 0, vfstest.NewMemory(), nil)
	overlaps := func(at int64) bool {
		_, overlapping := sh.AppendBySerial("t", Origin{At: start}, []model.Series{point("t", at, 1, "__name__", "up")}, nil)
		return len(overlapping) > 0
	}
	require.False(t, overlaps(start))
	require.False(t, overlaps(start+1))
	require.True(t, overlaps(start+1))
	state, _ := snapshotNow(t, sh)
	sh.Close()
	sh = openShard(t, New(Config{}), 0, sh.dir, state)
	require.True(t, overlaps(start+1))
	require.False(t, overlaps(start+2), "after a restart")
	sh.Forget(start + 60_000)
	require.True(t, overlaps(start+2))
	require.False(t, overlaps(start+3), "of a series that has come back")
}

func TestAPointConflictsWithAnotherValueWhereverThatIsStored(t *testing.T) {
	const day, at = 24 * 60 * 60_000, 20_000 * 24 * 60 * 60_000
	blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
	sh := openShard(t, New(Config{Blocks: blocks}), 0, dir, nil)
	now := int64(at)
	conflicts := func(batch ...model.Series) []int { return appendAndReadBack(t, sh, now, batch...).Series }
	gauge := func(v float64) model.Series { return point("t", at, v, "__name__", "gauge") }
	first := []model.Series{gauge(1), delta("n", at, 1), deltaHistogram("h", at, 1)}
	check := func(where string) {
		require.Empty(t, conflicts(first...), "a retry, %s", where)
		require.Equal(t, []int{0, 1, 2}, conflicts(gauge(2), delta("n", at, 2), deltaHistogram("h", at, 2)), where)
		require.Equal(t, []int{0, 1}, conflicts(delta("h", at, 1), deltaHistogram("n", at, 1)), "the other kind, %s", where)
		require.Empty(t, conflicts(delta("n", at, math.Float64frombits(value.StaleNaN)), deltaHistogram("h", at+1, 2)), where)
	}
	check("in memory")
	snapshotNow(t, sh)
	check("in a file")
	now += day
	sh.Forget(now)
	check("of a series that was forgotten")
	now += day
	sh.Forget(now)
	for later := int64(3); later < 12; later += 4 {
		snapshotNow(t, sh)
		compactNow(t, sh, at+later*day)
	}
	snapshotNow(t, sh)
	check("in a block")

	d := &Deletion{Tenant: "t", MinT: math.MinInt64, MaxT: math.MaxInt64}
	d.Selectors = append(d.Selectors, everything("t", "__name__", "n").Matchers)
	require.NoError(t, sh.Prepare(t.Context(), d))
	sh.Delete(d)
	require.Equal(t, []int{1}, conflicts(delta("n", at, 3), deltaHistogram("h", at, 3)), "a deleted point makes room")
}

func TestTheDeltasOfADenseSeriesAreReadBack(t *testing.T) {
	const points = 1 << 20
	blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
	sh := openShard(t, New(Config{Blocks: blocks}), 0, dir, nil)
	dense := delta("n", 0, 1)
	for at := int64(1); at <= points; at++ {
		dense.Points = append(dense.Points, model.Point{T: at, V: 1})
	}
	sh.Append("t", Origin{}, []model.Series{dense})
	sent := slices.Clone(dense.Points[points-10_000:])
	sent[0].T = 0
	for _, where := range []string{"in memory", "in a file"} {
		for last, want := range map[float64][]int{1: nil, 2: {0}} {
			sent[len(sent)-1].V, dense.Points = last, sent
			require.Equal(t, want, appendAndReadBack(t, sh, 0, dense).Series, where)
		}
		snapshotNow(t, sh)
	}
}

func TestValuesThatOnlyLookDifferentDoNotConflict(t *testing.T) {
	sh := openShard(t, New(Config{}), 0, vfstest.NewMemory(), nil)
	number := func(v float64) model.Series { return point("t", start, v, "__name__", "quantile") }
	buckets := func(hint histogram.CounterResetHint, counts ...float64) model.Series {
		s := point("t", start, 0, "__name__", "wait")
		s.Points, s.Histograms = nil, []model.Histogram{{T: start, Data: model.AppendHistogram(nil, &histogram.FloatHistogram{
			CounterResetHint: hint, Count: 1, PositiveBuckets: counts,
			PositiveSpans: []histogram.Span{{Length: uint32(len(counts))}},
		})}}
		return s
	}
	appendAndReadBack(t, sh, start, number(math.NaN()), buckets(histogram.UnknownCounterReset, 1))
	otherNaN := math.Float64frombits(0x7ff8 << 48)
	require.Zero(t, appendAndReadBack(t, sh, start, number(otherNaN), buckets(histogram.NotCounterReset, 1, 0)))
	require.Equal(t, Conflicts{Series: []int{0, 1}, T: start, Points: 1, Histograms: 1},
		appendAndReadBack(t, sh, start, number(0), buckets(histogram.NotCounterReset, 0, 1)))
}

func TestTheTalliesOfAPairAreReadAsNumbers(t *testing.T) {
	sh := openShard(t, New(Config{}), 0, vfstest.NewMemory(), nil)
	for _, half := range []string{"a", "b"} {
		s := point("t", start, 0, "__name__", "n", model.TemporalityLabel, model.Delta, model.HalfLabel, half)
		s.Points, s.Histograms = nil, []model.Histogram{{T: start, Data: tally.AppendNumber(nil, 7, tally.Origin{})}}
		require.Zero(t, appendAndReadBack(t, sh, start, s))
	}
	set, err := sh.store.Select(t.Context(), everything("t"), bounded)
	require.NoError(t, err)
	defer set.Close()
	var samples Samples
	require.NoError(t, set.Read(t.Context(), 0, &samples))
	require.Equal(t, []float64{7}, samples.V)
}
