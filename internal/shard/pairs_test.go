package shard

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/downsample"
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
		set, err := s.Select(t.Context(), sel)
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
	names, err := s.LabelNames(t.Context(), everything("t"))
	require.NoError(t, err)
	require.Equal(t, []string{"__name__", model.TemporalityLabel}, names)

	d := &Deletion{Tenant: "t", MinT: math.MinInt64, MaxT: math.MaxInt64}
	d.Selectors = append(d.Selectors, everything("t", "__name__", "paired").Matchers)
	require.NoError(t, sh.Prepare(t.Context(), d))
	sh.Delete(d)
	require.Zero(t, count("paired"))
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
		set, err := s.Select(t.Context(), sel)
		require.NoError(t, err)
		var samples Samples
		require.NoError(t, set.Read(t.Context(), 0, &samples))
		require.Equal(t, []int64{at}, samples.T)
		set.Close()
	}
}
