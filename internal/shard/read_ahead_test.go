package shard

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// Between the copy and the read the points move to files and blocks, and deleted ones are purged. The files are real, since
// only those fail once they have been closed.
func TestReadingAheadGivesThePointsThatTheSetHad(t *testing.T) {
	const hosts, interval = 2*PrefetchBatch + 5, 1000
	for seed := range uint64(24) {
		rng := rand.New(rand.NewPCG(seed, 7))
		blocks, dir := newBlockStore(t, unsynced{vfs.OS(t.TempDir())}, nil)
		store := New(Config{Blocks: blocks, BlockDuration: time.Minute})
		sh := openShard(t, store, 0, dir, nil)
		want, now := make([][]int64, hosts), start
		disturb := func() {
			if rng.IntN(3) == 0 {
				period, _ := sh.CutDue(now)
				sh.Cut(period)
				settleBlocks(t, sh, now)
			}
			if rng.IntN(3) == 0 {
				snapshotNow(t, sh)
			}
		}
		for round := range 12 {
			for range []int{1, 10, 100}[rng.IntN(3)] {
				now += interval
				for host := range hosts {
					if rng.IntN(50) > 0 {
						sh.Append("a", Origin{At: now}, []model.Series{point("a", now, float64(now-start+int64(host)), "__name__", "up", "host", fmt.Sprint(host))})
						want[host] = append(want[host], now)
					}
				}
			}
			if host, from := rng.IntN(hosts), now-rng.Int64N(1<<rng.IntN(9))*interval; rng.IntN(3) == 0 {
				d := &Deletion{ID: uint64(round), Tenant: "a", Selectors: [][]*labels.Matcher{everything("a", "host", fmt.Sprint(host)).Matchers}, MinT: from, MaxT: now}
				require.NoError(t, sh.Prepare(t.Context(), d))
				sh.Delete(d)
				want[host] = slices.DeleteFunc(want[host], func(at int64) bool { return at >= from })
			}
			sel := everything("a")
			sel.MinT, sel.MaxT, sel.Latest = now-rng.Int64N(1<<rng.IntN(10))*interval, now-rng.Int64N(4)*interval, rng.IntN(3) == 0
			requireReadAhead(t, store, sel, want, disturb)
		}
	}
}

func requireReadAhead(t *testing.T, store *Store, sel Selection, want [][]int64, disturb func()) {
	set, err := store.Select(t.Context(), sel, bounded)
	require.NoError(t, err)
	defer set.Close()
	var samples Samples
	for i := range set.Len() {
		if i%PrefetchBatch == 0 {
			set.ReadAhead(i, min(i+PrefetchBatch, set.Len()), &samples)
			disturb()
		}
		var host int
		_, err := fmt.Sscan(string(set.Labels(i, nil).Get("host")), &host)
		require.NoError(t, err)
		times := slices.DeleteFunc(slices.Clone(want[host]), func(at int64) bool { return at < sel.MinT || at > sel.MaxT })
		if sel.Latest {
			times = times[max(0, len(times)-1):]
		}
		require.NoError(t, set.Read(t.Context(), i, &samples))
		require.True(t, slices.Equal(times, samples.T), "host %d: want %v, got %v", host, times, samples.T)
		for n, at := range times {
			require.Equal(t, float64(at-start+int64(host)), samples.V[n])
		}
	}
}

func TestASelectionThatIsSpreadOverCoresFindsTheSameSeries(t *testing.T) {
	const hosts = (leastSpreadPieces + 1) * seriesPerPiece
	store, rng := New(Config{KeptBytes: 64 << 20}), rand.New(rand.NewPCG(1, 8))
	sh := openShard(t, store, 0, vfstest.NewMemory(), nil)
	// Some have ended before the span, some are forgotten, and some of those have come back.
	for round := range int64(3) {
		now := start + round*time.Hour.Milliseconds()
		var batch []model.Series
		for host := range hosts {
			if round == 0 || host < seriesPerPiece || rng.IntN(10) > 0 {
				batch = append(batch, point("a", now, float64(host), "__name__", fmt.Sprint("metric_", host%7), "job", "j", "host", fmt.Sprint(host)))
			}
		}
		if sh.Append("a", Origin{At: now}, batch); round > 0 {
			sh.Forget(now)
		}
	}
	find := func(sel Selection) (found []string, _ error) {
		set, err := store.Select(t.Context(), sel, bounded)
		if err != nil {
			return nil, err
		}
		defer set.Close()
		var samples Samples
		for i := range set.Len() {
			require.NoError(t, set.Read(t.Context(), i, &samples))
			found = append(found, fmt.Sprint(set.ID(i), samples.T, samples.V))
		}
		return found, nil
	}
	spreads := 0
	for _, minT := range []int64{math.MinInt64, start + time.Hour.Milliseconds(), start + 2*time.Hour.Milliseconds()} {
		sel := everything("a", "job", "j")
		sel.MinT = minT
		want, err := find(sel)
		require.NoError(t, err)
		sel.MayRecur = true // So it is kept from the second time on.
		sel.Spread = func(ctx context.Context, count int, f func(context.Context, int) error) error {
			spreads++
			var group errgroup.Group
			for _, i := range rng.Perm(count) {
				group.Go(func() error { return f(ctx, i) })
			}
			return group.Wait()
		}
		got, err := find(sel)
		require.NoError(t, err)
		require.True(t, slices.Equal(want, got))
		sel.MaxSeries = len(want) - 1
		_, err = find(sel)
		require.ErrorIs(t, err, ErrTooManySeries)
	}
	require.GreaterOrEqual(t, spreads, 3)
}
