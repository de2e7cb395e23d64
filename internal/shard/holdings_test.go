package shard

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

func TestTheHeadsThatDeletionsLeaveBehindAskForASnapshot(t *testing.T) {
	const series = 5000
	store := New(Config{})
	sh := openShard(t, store, 0, vfstest.NewMemory(), nil)
	write(sh, "large", "up", 0, series, start)
	for i := range int64(50) {
		write(sh, "large", "up", series-1, series, start+1+i)
		write(sh, "brief", "up", 0, 1, start+1+i)
		sh.DeleteTenant("brief")
	}
	held := store.Stats().HeadBytes
	require.Greater(t, held, int64(10*series*headBytesPerSeries))
	require.Equal(t, held, sh.Unsaved())

	snapshotNow(t, sh)
	require.Zero(t, store.Stats().HeadBytes)
	require.Zero(t, sh.Unsaved())
}

// The oracle is Stats, which measures what the store holds at the moment.
func TestSeriesAreChargedFromTheStartWhatTheyHoldBeforeASnapshot(t *testing.T) {
	store, dir := New(Config{}), vfstest.NewMemory()
	sh := openShard(t, store, 0, dir, nil)
	random, now := rand.New(rand.NewPCG(1, 2)), start
	scrape := func() {
		now += 10_000
		for tenant, count := range map[string]int{"burst": 5000, "quiet": 20} {
			var batch []model.Series
			for i := range count {
				batch = append(batch, point(tenant, now, random.Float64(), "__name__", "up", "id", strconv.Itoa(i)))
			}
			require.Empty(t, sh.Append(tenant, Origin{At: now}, batch))
		}
	}
	held := func() int64 {
		st := store.Stats()
		return st.SeriesTableBytes + st.HeadBytes + st.IndexBytes
	}
	requireChargeCovers := func() {
		charged, holdings := held()+store.Owed(), store.Holdings()
		require.InEpsilon(t, charged, holdings["burst"].Bytes+holdings["quiet"].Bytes, 0.01)
		require.Less(t, holdings["quiet"].Bytes, charged/100)
		require.Zero(t, holdings["burst"].Surplus)
		for ; sh.Unsaved() == 0; scrape() {
			require.LessOrEqual(t, held(), charged)
		}
		require.Zero(t, store.Owed())
		require.InEpsilon(t, charged, held()-sh.Unsaved(), 0.01)
		require.InEpsilon(t, sh.Unsaved(), store.Holdings()["burst"].Surplus, 0.05)
	}
	scrape()
	requireChargeCovers()

	state, _ := snapshotNow(t, sh)
	requireChargeCovers()

	sh.Close()
	store = New(Config{})
	sh = openShard(t, store, 0, dir, state)
	requireChargeCovers()
}
