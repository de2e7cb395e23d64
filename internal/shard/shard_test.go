package shard

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/table"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

const (
	minute = int64(60_000)
	hour   = 60 * minute
	day    = 24 * hour
)

type fixedClock struct{ now int64 }

func (c *fixedClock) Now() time.Time      { return time.UnixMilli(c.now) }
func (c *fixedClock) Mono() time.Duration { return 0 }

// write appends one point to each of a metric's series from one number up to another.
func write(sh *Shard, tenant, metric string, from, to int, at int64) {
	var batch []model.Series
	for i := from; i < to; i++ {
		batch = append(batch, point(tenant, at, float64(i), "__name__", metric, "id", fmt.Sprint(i)))
	}
	sh.Append(tenant, Origin{At: at}, batch)
}

func countPoints(t *testing.T, s *Store, sel Selection) (n int) {
	got, err := query(t, s, sel)
	require.NoError(t, err)
	for _, points := range got {
		n += len(points)
	}
	return n
}

func ofKind(names []string, kind fileKind) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasSuffix(name, kind.String()) })
}

func TestABurstGivesItsMemoryBackAndStaysReadable(t *testing.T) {
	store := New(Config{})
	sh := openShard(t, store, 0, vfstest.NewMemory(), nil)
	write(sh, "noisy", "steady", 0, 500, start)
	write(sh, "quiet", "steady", 0, 500, start)
	before := store.Stats()
	write(sh, "noisy", "burst", 0, seriesPerIndexFile+100, start)
	write(sh, "noisy", "steady", 0, 500, start+20*minute)
	write(sh, "quiet", "steady", 0, 490, start+20*minute)
	sh.Forget(start + minute)
	snapshotNow(t, sh)

	after := store.Stats()
	require.Equal(t, 1000, after.Series, "the quiet tenant's few idle series may linger")
	require.Less(t, after.IndexBytes+after.SeriesTableBytes+after.HeadBytes, before.IndexBytes+before.SeriesTableBytes+before.HeadBytes)
	require.Equal(t, 1, countPoints(t, store, everything("noisy", "id", "65000")))

	sh.Forget(start + 2*hour)
	snapshotNow(t, sh)
	require.Zero(t, store.Stats().Series)
	require.Zero(t, store.pool.Lent()+store.headPool.Lent())
	require.Equal(t, 990, countPoints(t, store, everything("quiet")))
}

func TestASnapshotWritesOnlyWhatIsNew(t *testing.T) {
	sh := openShard(t, New(Config{}), 0, vfstest.NewMemory(), nil)
	write(sh, "a", "up", 0, 2000, start)
	_, first := snapshotNow(t, sh)
	write(sh, "a", "up", 1990, 2010, start+minute)
	state, second := snapshotNow(t, sh)
	require.Subset(t, second, first)
	require.Len(t, second, 4)
	require.Less(t, len(state), 6*2010)

	_, idle := snapshotNow(t, sh)
	require.Equal(t, second, idle)
}

func TestOnlyPointsThatASnapshotWouldFreeForLongAreUnsaved(t *testing.T) {
	sh := openShard(t, New(Config{}), 0, vfstest.NewMemory(), nil)
	write(sh, "a", "up", 0, 100, start)
	require.Zero(t, sh.Unsaved())
	for i := range int64(500) {
		for id := range 100 { // Each change takes a byte.
			sh.Append("a", Origin{At: start}, []model.Series{point("a", start+1+i, float64(i), "__name__", "up", "id", fmt.Sprint(id))})
		}
	}
	require.InEpsilon(t, 100*500, sh.Unsaved(), 0.5)
	sh.Capture()
	require.Zero(t, sh.Unsaved())
}

func TestSnapshotsThatKeepFailingLoseNothingAndTakeNoMemory(t *testing.T) {
	dir, store := vfstest.NewMemory(), New(Config{})
	sh := openShard(t, store, 0, dir, nil)
	write(sh, "a", "up", 0, 1000, start)
	outdated, before := sh.Capture(), store.Stats().HeadBytes
	dir.SetFree(0)
	for i := range 50 {
		write(sh, "a", "up", 999-i, 1000, start+minute+int64(i))
		_, _, err := sh.Capture()()
		require.True(t, vfs.IsFull(err))
	}
	require.Less(t, store.Stats().HeadBytes, 2*before)
	dir.SetFree(1 << 30)
	_, _, err := outdated()
	require.Error(t, err)
	require.Equal(t, uint64(1000+50*51/2), sh.Usage()["a"].Points)
	state, _ := snapshotNow(t, sh)
	openShard(t, store, 0, dir, state)
	require.Equal(t, 1000+50*51/2, countPoints(t, store, everything("a")))
}

func TestEachTenantsPointsExpireWithItsOwnRetention(t *testing.T) {
	clock := &fixedClock{}
	retention := map[string]time.Duration{"short": 24 * time.Hour, "long": 10 * 24 * time.Hour}
	blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
	store := New(Config{Clock: clock, Blocks: blocks, Retention: func(tenant string) time.Duration { return retention[tenant] }})
	sh := openShard(t, store, 0, dir, nil)
	for clock.now = start; clock.now < start+20*day; clock.now += hour {
		write(sh, "short", "up", 0, 1, clock.now)
		write(sh, "long", "up", 0, 20, clock.now)
		write(sh, "unknown", "up", 0, 1, clock.now)
		compactNow(t, sh, clock.now)
		snapshotNow(t, sh)
	}
	require.Equal(t, 25, countPoints(t, store, everything("short")))
	require.Equal(t, 20*241, countPoints(t, store, everything("long")))
	require.Equal(t, 480, countPoints(t, store, everything("unknown")))
	usage := sh.Usage()
	require.Less(t, usage["short"].Points, uint64(24*5))
	require.Less(t, usage["long"].Points, uint64(20*24*14))

	clock.now += 1000 * day
	compactNow(t, sh, clock.now)
	snapshotNow(t, sh)
	require.Equal(t, 20*241, countPoints(t, store, everything("long")), "a jump of the wall clock expired points")
}

func TestADenseSeriesIsSealedAndMergedInSlices(t *testing.T) {
	const perPeriod = 1_000_000
	blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
	store := New(Config{Blocks: blocks})
	sh := openShard(t, store, 0, dir, nil)
	s := point("a", 0, 0, "__name__", "dense")
	for period := range int64(2) {
		s.Points = s.Points[:0]
		for i := range int64(perPeriod) {
			s.Points = append(s.Points, model.Point{T: start + 2*i + period, V: float64(period)})
		}
		sh.Append("a", Origin{At: start}, []model.Series{s})
		snapshotNow(t, sh)
		sh.Cut(uint64(1 + period))
	}
	compactNow(t, sh, start+2*day)
	require.Equal(t, 1, store.Stats().Blocks)

	set, err := store.Select(t.Context(), everything("a"), bounded)
	require.NoError(t, err)
	defer set.Close()
	var got Samples
	require.NoError(t, set.Read(t.Context(), 0, &got))
	require.Len(t, got.T, 2*perPeriod)
	for i, at := range got.T {
		if at != start+int64(i) || got.V[i] != float64(i%2) {
			t.Fatalf("point %d is %v at %d", i, got.V[i], at)
		}
	}
}

func TestASeriesCountsAsNewOnlyInItsFirstBlockAndTheirMerge(t *testing.T) {
	blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
	sh := openShard(t, New(Config{Blocks: blocks}), 0, dir, nil)
	for i := range 3 {
		write(sh, "a", "up", 0, 100+10*i, start+int64(i)*hour)
		compactNow(t, sh, start+int64(i+1)*hour)
	}
	require.EqualValues(t, 10, sh.served.Blocks[2].NewSeries)
	compactNow(t, sh, start+2*day)
	require.Len(t, sh.served.Blocks, 1)
	require.EqualValues(t, 120, sh.served.Blocks[0].NewSeries)
}

func TestDamageIsReportedAndNeverServed(t *testing.T) {
	for kind := range fileKinds {
		t.Run(kind.String(), func(t *testing.T) {
			reports := 0
			dir, cfg := vfstest.NewMemory(), Config{Damaged: func(model.Partition, error) { reports++ }}
			store := New(cfg)
			sh := openShard(t, store, 0, dir, nil)
			write(sh, "a", "old", 0, 10, start)
			write(sh, "a", "new", 0, 10, start+day)
			sh.Forget(start + hour)
			state, names := snapshotNow(t, sh)
			require.NoError(t, dir.Corrupt(ofKind(names, kind)[0], 20))

			snapshotNow(t, sh)
			require.Equal(t, 1, reports, "the scrubber should have found it")
			store = New(cfg)
			sh, err := store.Open(0, dir, state)
			if kind != labelFiles {
				require.NoError(t, err)
				defer sh.Close()
				_, err = query(t, store, everything("a"))
				require.Equal(t, 2, reports)
			}
			require.ErrorIs(t, err, ErrDamaged)
		})
	}
}

func TestMergesGoOnPastADamagedChunkFile(t *testing.T) {
	dir, store := vfstest.NewMemory(), New(Config{})
	sh := openShard(t, store, 0, dir, nil)
	write(sh, "a", "up", 0, 100, start)
	_, names := snapshotNow(t, sh)
	require.NoError(t, dir.Corrupt(ofKind(names, chunkFiles)[0], 20))
	for i := range int64(40) {
		write(sh, "a", "up", 0, 100, start+hour+i)
		_, names = snapshotNow(t, sh)
	}
	require.Less(t, len(names), 2*maxChunkFiles)
	recent := everything("a")
	recent.MinT = start + hour
	require.Equal(t, 4000, countPoints(t, store, recent))
	_, err := query(t, store, everything("a"))
	require.ErrorIs(t, err, ErrDamaged)
}

func TestMaxSeriesCountsASeriesOnceHoweverOftenItReturned(t *testing.T) {
	store := New(Config{})
	sh := openShard(t, store, 0, vfstest.NewMemory(), nil)
	for i := range int64(5) {
		sh.Forget(start + i*day)
		snapshotNow(t, sh)
		write(sh, "a", "cron", int(i%2), 9+int(i%2), start+i*day)
	}
	sel := everything("a")
	sel.MaxSeries = 10
	require.Equal(t, 45, countPoints(t, store, sel))
	for _, sel.MaxSeries = range []int{1, 9} {
		_, err := store.Select(t.Context(), sel, bounded)
		require.ErrorIs(t, err, ErrTooManySeries)
	}
}

func TestSeriesWithMalformedLabelsAreSkipped(t *testing.T) {
	store := New(Config{})
	sh := openShard(t, store, 0, vfstest.NewMemory(), nil)
	bad := point("a", start, 1, "__name__", "bad")
	bad.Labels = bad.Labels[:5]
	require.Equal(t, []int{0}, sh.Append("a", Origin{}, []model.Series{bad, point("a", start, 1, "__name__", "good")}))
	require.Equal(t, 1, countPoints(t, store, everything("a")))
}

func TestAnIDNeverReachesAnotherTenantsSeries(t *testing.T) {
	store := New(Config{})
	sh := openShard(t, store, 0, vfstest.NewMemory(), nil)
	own := point("a", start, 1, "__name__", "up")
	sh.Append("a", Origin{}, []model.Series{own})
	forged := []model.Series{{ID: own.ID, Points: []model.Point{{T: start + 1}}}}
	require.Equal(t, []int{0}, sh.Append("b", Origin{}, forged))
	_, unknown := sh.Identify("b", forged, nil)
	require.Equal(t, []int{0}, unknown)
	require.Equal(t, 1, countPoints(t, store, everything("a")))
}

func TestCardinalityPointsAtWhatIsGrowing(t *testing.T) {
	reg := prometheus.NewPedanticRegistry()
	store := New(Config{Metrics: reg})
	sh := openShard(t, store, 0, vfstest.NewMemory(), nil)
	write(sh, "a", "gone", 0, 7, start-hour)
	write(sh, "a", "large", 0, 3000, start)
	sh.Forget(start)
	write(sh, "a", "growing", 2990, 3100, start+hour)
	c, err := store.Cardinality(t.Context(), "a", []model.Partition{0}, nil, bounded)
	require.NoError(t, err)
	require.Equal(t, []int{3110, 3102}, []int{c.Series, c.Pairs})
	require.Equal(t, []Count{{"large", 3000}, {"growing", 110}}, c.SeriesByMetric)
	require.Equal(t, []Count{{"growing", 110}}, c.NewSeriesByMetric)
	require.Equal(t, []Count{{"id", 3100}, {"__name__", 2}}, c.ValuesByLabel)
	require.Equal(t, []Count{{"id", 100}, {"__name__", 1}}, c.NewValuesByLabel)
	require.Equal(t, []Count{{"__name__=large", 3000}, {"__name__=growing", 110}, {"id=2990", 2}}, c.SeriesByPair[:3])
	require.Len(t, c.SeriesByPair, cardinalityRows)

	require.NoError(t, testutil.GatherAndCompare(reg, strings.NewReader(`
# HELP tidemark_shard_series Series in memory.
# TYPE tidemark_shard_series gauge
tidemark_shard_series 3117
`), "tidemark_shard_series"))
}

// The state is given its checksum here, so that the fuzzer gets past it.
func FuzzOpen(f *testing.F) {
	dir := vfstest.NewMemory()
	sh := openShard(f, New(Config{}), 0, dir, nil)
	write(sh, "a", "old", 0, 3, start)
	write(sh, "b", "new", 0, 3, start+day)
	sh.Forget(start + hour)
	state, _ := snapshotNow(f, sh)
	f.Add(state[:len(state)-4])
	f.Fuzz(func(t *testing.T, state []byte) {
		store := New(Config{})
		sh, err := store.Open(0, dir.Crash(nil), binary.LittleEndian.AppendUint32(slices.Clone(state), crc32.ChecksumIEEE(state)))
		if err != nil {
			return
		}
		defer sh.Close()
		sh.Usage()
		_, _ = store.LabelNames(t.Context(), everything("a"), bounded)
		write(sh, "b", "new", 2, 5, start+2*day)
		sh.Forget(start + 2*day)
		_, _, _ = sh.Capture()()
	})
}

func FuzzLabelFile(f *testing.F) {
	f.Add(append(model.AppendID(nil, model.SeriesID{Hi: 1, Lo: 2}), model.FromStrings("a", "b")...))
	f.Fuzz(func(t *testing.T, row []byte) {
		dir, key := vfstest.NewMemory(), appendLabelKey(nil, 0, 1)
		w, err := table.Create(dir, "labels", labelFiles.format())
		require.NoError(t, err)
		w.Add(key, row)
		file, err := w.Finish()
		require.NoError(t, err)
		var c table.Cursor
		c.Use(file)
		if _, labels, err := readLabels(&c, key); err == nil {
			labels.Prometheus()
		}
	})
}

func TestASerialNumberNamesOneIncarnationOfOneTenantsSeries(t *testing.T) {
	sh := openShard(t, New(Config{}), 0, vfstest.NewMemory(), nil)
	up := []model.Series{point("a", start, 1, "__name__", "up")}
	sh.Append("a", Origin{At: start}, up)
	serials, _ := sh.Identify("a", up, nil)
	write := func(tenant string, serial uint64) []int {
		unknown, _ := sh.AppendBySerial(tenant, Origin{At: start}, []model.Series{{Points: up[0].Points}}, []uint64{serial})
		return unknown
	}
	require.Empty(t, write("a", serials[0]))
	require.Equal(t, []int{0}, write("b", serials[0]), "another tenant's")
	require.Equal(t, []int{0}, write("a", serials[0]+1), "not given yet")

	const later = start + 3*3_600_000
	sh.Forget(later)
	require.Equal(t, []int{0}, write("a", serials[0]), "forgotten")
	snapshotNow(t, sh)
	sh.Append("a", Origin{At: later}, up)
	require.Equal(t, []int{0}, write("a", serials[0]), "evicted, and its slot used again")
	require.Empty(t, write("a", serials[0]+1))
}

func TestASureTimeHidesPointsWhileThePartitionsClockStandsStill(t *testing.T) {
	clock := &fixedClock{now: start}
	blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
	store := New(Config{Clock: clock, Blocks: blocks, Retention: func(string) time.Duration { return 24 * time.Hour }})
	sh := openShard(t, store, 0, dir, nil)
	sh.Advance(start)
	write(sh, "a", "up", 0, 1, start-day+minute)
	clock.now += 2 * minute
	sel := everything("a")
	require.Equal(t, 1, countPoints(t, store, sel))
	sel.SureTime = clock.now
	require.Zero(t, countPoints(t, store, sel))
}

func TestNothingIsDroppedByARetentionThatIsNotConfirmed(t *testing.T) {
	clock := &fixedClock{now: start}
	retention, confirmed := 24*time.Hour, false
	blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
	store := New(Config{
		Clock: clock, Blocks: blocks,
		Retention: func(string) time.Duration { return retention }, ConfirmRetention: func(context.Context) bool { return confirmed },
	})
	sh := openShard(t, store, 0, dir, nil)
	write(sh, "b", "up", 0, 1, clock.now)
	sh.Advance(clock.now)
	compactNow(t, sh, clock.now)
	// So many snapshots in one period have their files merged.
	for i := range int64(12) {
		write(sh, "a", "up", 0, 10, start-100*day+i*minute)
		snapshotNow(t, sh)
	}
	passHours := func() {
		for range 3 {
			clock.now += hour
			sh.Advance(clock.now)
			compactNow(t, sh, clock.now)
			snapshotNow(t, sh)
		}
	}
	passHours()
	raised := everything("a")
	raised.Retention = 400 * 24 * time.Hour
	require.Equal(t, 120, countPoints(t, store, raised))
	require.Zero(t, countPoints(t, store, everything("a")))

	confirmed = true
	passHours()
	require.Zero(t, countPoints(t, store, raised))
}
