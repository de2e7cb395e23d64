package shard

import (
	"cmp"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/downsample"
	"github.com/harborlight/tidemark/internal/shard/pair"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

func TestPairsAndDeltasAreReadWholeFromBlocksAndAreDeleted(t *testing.T) {
	const minute, day, begin = 60_000, 24 * 60 * 60_000, 20_000 * 24 * 60 * 60_000
	blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
	s := New(Config{Blocks: blocks})
	sh := openShard(t, s, 0, dir, nil)
	for at := int64(begin); at < begin+day; at += minute {
		batch := []model.Series{point("t", at, 1, "__name__", "plain"), point("t", at, 1, "__name__", "deltas", model.TemporalityLabel, model.Delta)}
		if at < begin+day*2/3 {
			batch = append(batch, point("t", at, 1, "__name__", "paired", model.HalfLabel, "a"))
		}
		if at > begin+day/3 {
			batch = append(batch, point("t", at+5000, 1, "__name__", "paired", model.HalfLabel, "b"))
		}
		sh.Append("t", Origin{At: at}, batch)
	}
	sh.Forget(begin + 2*day)
	for later := int64(2); later < 40; later += 6 {
		snapshotNow(t, sh)
		compactNow(t, sh, begin+later*day)
	}
	snapshotNow(t, sh)

	count := func(metric string) int {
		sel := everything("t", "__name__", metric)
		sel.Downsampled = downsample.Values
		set, err := s.Select(t.Context(), sel, bounded)
		require.NoError(t, err)
		defer set.Close()
		var samples Samples
		if set.Len() > 0 {
			require.Equal(t, 1, set.Len())
			require.Nil(t, set.Labels(0, nil).Get(model.HalfLabel))
			require.NoError(t, set.Read(t.Context(), 0, &samples))
		}
		return len(samples.T)
	}
	require.Less(t, count("plain"), day/minute/2, "the points have not been downsampled, so this test shows nothing")
	require.Equal(t, day/minute, count("deltas"))
	require.Equal(t, day/minute, count("paired"))
	names, err := s.LabelNames(t.Context(), everything("t"), bounded)
	require.NoError(t, err)
	require.Equal(t, []string{"__name__", model.TemporalityLabel}, names)

	d := &Deletion{Tenant: "t", MinT: math.MinInt64, MaxT: math.MaxInt64}
	d.Selectors = append(d.Selectors, everything("t", "__name__", "paired").Matchers)
	require.NoError(t, sh.Prepare(t.Context(), d))
	sh.Delete(d)
	require.Zero(t, count("paired"))
}

func TestTheOtherHalfIsReadOnlyWhereThePreferredIsNotSteady(t *testing.T) {
	const second, begin = 1000, 20_000 * 24 * 60 * 60_000
	blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
	s := New(Config{Blocks: blocks})
	sh := openShard(t, s, 0, dir, nil)
	halves := []string{"a", "b"}
	rank := func(half string) uint64 { return point("t", 0, 0, "__name__", "n", model.HalfLabel, half).ID.Rank() }
	slices.SortFunc(halves, func(a, b string) int { return cmp.Compare(rank(a), rank(b)) })
	for at := int64(begin); at <= begin+3600*second; at += 15 * second {
		batch := []model.Series{point("t", at+4*second, 1, "__name__", "apart", model.HalfLabel, halves[1]), point("t", at, 2, "__name__", "one_sender", model.HalfLabel, halves[1])}
		if at < begin+3600*second {
			batch = append(batch, point("t", at, 1, "__name__", "apart", model.HalfLabel, halves[0]), point("t", at, 1, "__name__", "one_sender", model.HalfLabel, halves[0]))
		}
		sh.Append("t", Origin{At: at}, batch)
	}
	// read returns the points that are read of each half for the steps of a minute from 20 minutes until some time.
	read := func(metric string, until int64, latest bool) (points []int, isDisputed bool) {
		steps := pair.Steps{End: begin + 1200*second, Range: pair.History, Step: 60 * second, Count: int(until-1200)/60 + 1}
		sel := everything("t", "__name__", metric)
		sel.MinT, sel.MaxT, sel.ReplicaLabel, sel.Latest = steps.StartOf(0), begin+until*second, "replica", latest
		set, err := s.Select(t.Context(), sel, bounded)
		require.NoError(t, err)
		defer set.Close()
		var samples Samples
		p, err := set.ReadInstants(t.Context(), 0, steps, &samples)
		require.NoError(t, err)
		for _, half := range p.Halves {
			points = append(points, half.Len())
		}
		return points, samples.Disputed
	}
	points, _ := read("apart", 1200, true)
	require.Equal(t, []int{pair.SteadyPoints}, points, "one instant")
	points, _ = read("apart", 3540, false)
	require.Equal(t, []int{196}, points, "a graph")
	points, _ = read("apart", 3600, false)
	require.Equal(t, []int{199, 40}, points, "a graph whose last step lacks the preferred half's point")
	for _, latest := range []bool{false, true} {
		_, isDisputed := read("one_sender", 1200, latest)
		require.True(t, isDisputed)
	}
}

// Each half is forgotten between two scrapes, so what shows its interval is in an earlier incarnation or block.
func TestAnHourlyPairCountsOnceThoughItIsForgottenBetweenScrapes(t *testing.T) {
	const minute, hour, begin, scrapes = 60_000, 60 * 60_000, 20_000 * 24 * 60 * 60_000, 30
	blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
	s := New(Config{Blocks: blocks})
	sh := openShard(t, s, 0, dir, nil)
	for at := int64(begin); at < begin+scrapes*hour; at += hour {
		sh.Append("t", Origin{At: at}, []model.Series{point("t", at, 1, "__name__", "n", model.HalfLabel, "a")})
		sh.Append("t", Origin{At: at + minute}, []model.Series{point("t", at+minute, 1, "__name__", "n", model.HalfLabel, "b")})
		sh.Forget(at + 50*minute)
		snapshotNow(t, sh)
		compactNow(t, sh, at+50*minute)
	}
	for at := int64(begin + hour); at < begin+scrapes*hour; at += hour {
		sel := everything("t", "__name__", "n")
		sel.MinT, sel.MaxT = at, at+5*minute
		set, err := s.Select(t.Context(), sel, bounded)
		require.NoError(t, err)
		var samples Samples
		require.NoError(t, set.Read(t.Context(), 0, &samples))
		require.Equal(t, []int64{at}, samples.T)
		set.Close()
	}
}
