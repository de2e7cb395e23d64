package shard

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/table"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// delete deletes at random. The tenant whose label listings are checked at the end loses only whole series.
func (w *world) delete() {
	log := w.replicas[0]
	sel := w.randomSelection()
	leader := w.members[w.rng.IntN(3)]
	leader.catchUp()
	preparer := leader.shard
	wholeTenant := w.rng.IntN(8) == 0
	if wholeTenant {
		sel = everything(sel.Tenant)
	} else if sel.Tenant == "red" {
		sel.MinT, sel.MaxT = math.MinInt64, math.MaxInt64
		preparer = log.Shard
	}
	if wholeTenant {
		log.apply(func(sh *Shard) { sh.DeleteTenant(sel.Tenant) })
	} else {
		d := &Deletion{ID: w.rng.Uint64(), Tenant: sel.Tenant, Selectors: [][]*labels.Matcher{sel.Matchers}, MinT: sel.MinT, MaxT: sel.MaxT}
		require.NoError(w.t, preparer.Prepare(w.t.Context(), d))
		decoded, err := DecodeDeletion(d.Encode())
		require.NoError(w.t, err)
		log.apply(func(sh *Shard) { sh.Delete(decoded) })
	}
	for _, s := range log.reference {
		if s.matches(sel) {
			before := len(s.points)
			maps.DeleteFunc(s.points, func(t int64, _ string) bool { return sel.MinT <= t && t <= sel.MaxT })
			w.note("deleted a part of a series", 0 < len(s.points) && len(s.points) < before)
			_, s.known = log.LastWritten(s.tenant, idOf(s.tenant, s.labels))
		}
	}
}

func TestDeletedPointsStayGoneThroughSealingAndFaults(t *testing.T) {
	results := make([]map[string]int, *historySeeds)
	t.Run("seed", func(t *testing.T) {
		for seed := range results {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				results[seed] = runWorld(t, uint64(seed), true)
			})
		}
	})
	for _, event := range []string{"deleted a part of a series", "merged"} {
		total := 0
		for _, reached := range results {
			total += reached[event]
		}
		t.Logf("%s: %d", event, total)
		require.Positive(t, total, "no seed has %s", event)
	}
}

// Random seeds reach this only now and then, so it is played out step by step.
func TestAReplicaThatHasDroppedATombstoneIgnoresAListThatIsNotPurged(t *testing.T) {
	const seedWithoutBucket = 2
	w := newWorld(t, seedWithoutBucket)
	log := w.replicas[0]
	first, second := w.members[0], w.members[1]
	batch := []model.Series{point("red", w.now, 1, "__name__", "leak", "host", "a"), point("red", w.now, 1, "__name__", "fine", "host", "a")}
	from := Origin{At: w.now}
	log.reference.append("red", from, batch, []model.Labels{batch[0].Labels, batch[1].Labels})
	log.apply(func(sh *Shard) { sh.Append("red", from, batch) })
	log.apply(func(sh *Shard) { sh.Cut(1) })
	step := func(leader *member) {
		leader.catchUp()
		progress, err := leader.compact(false)
		require.NoError(t, err)
		require.True(t, progress)
	}
	step(first)
	// Without serials the series stays in memory, so that reads would find its points in a block that is not purged.
	d := &Deletion{Tenant: "red", Selectors: [][]*labels.Matcher{everything("red", "__name__", "leak").Matchers}, MinT: w.now, MaxT: w.now}
	log.apply(func(sh *Shard) { sh.Delete(d) })
	clear(log.reference["red"+string(batch[0].Labels)].points)
	step(first)
	second.catchUp()
	require.NoError(t, second.shard.Adopt(t.Context()))
	for log.logged.Purged == 0 {
		step(first)
	}
	first.capture()
	first.write()
	require.Empty(t, first.shard.tombstones())

	first.cutOff = true
	step(second)
	require.Positive(t, w.reached["went back to a list that is not purged"])
	first.cutOff = false
	first.catchUp()
	require.NoError(t, first.shard.Adopt(t.Context()))
	first.check(everything("red"))
}

func deleteNow(t *testing.T, sh *Shard, id uint64, sel Selection) error {
	d := &Deletion{ID: id, Tenant: sel.Tenant, Selectors: [][]*labels.Matcher{sel.Matchers}, MinT: sel.MinT, MaxT: sel.MaxT}
	err := sh.Prepare(t.Context(), d)
	if err == nil {
		sh.Delete(d)
	}
	return err
}

// mentions reports whether a snapshot's state, or any row of the shard's files and blocks, has a text.
func mentions(t *testing.T, sh *Shard, state []byte, text string) bool {
	var tables []*table.Table
	for _, f := range sh.files.all() {
		tables = append(tables, f.Table)
	}
	for _, b := range sh.served.blocks {
		opened, err := b.open()
		require.NoError(t, err)
		tables = append(tables, opened)
	}
	var c table.Cursor
	for _, file := range tables {
		c.Use(file)
		for ok := c.Seek(nil); ok; ok = c.Next() {
			if bytes.Contains(c.Key(), []byte(text)) || bytes.Contains(c.Value(), []byte(text)) {
				return true
			}
		}
		require.NoError(t, c.Err())
	}
	return bytes.Contains(state, []byte(text))
}

func TestTheLabelsOfDeletedSeriesLeaveListingsAtOnceAndThenTheDisk(t *testing.T) {
	blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
	s := New(Config{Blocks: blocks})
	sh := openShard(t, s, 0, dir, nil)
	now := start
	write := func(metric, user string) {
		sh.Append("a", Origin{At: now}, []model.Series{point("a", now, 1, "__name__", metric, "user", user)})
	}
	write("leak", "secret-evicted")
	now += lingerTime.Milliseconds() + 60_000
	sh.Forget(now)
	write("leak", "secret-active")
	for i := range 9 {
		write("fine", fmt.Sprint(i))
	}
	sh.Cut(1)
	settleBlocks(t, sh, now)
	state, names := snapshotNow(t, sh)
	require.NotEmpty(t, ofKind(names, indexFiles))
	require.True(t, mentions(t, sh, state, "secret"))
	write("leak", "secret-new")

	require.NoError(t, deleteNow(t, sh, 1, everything("a", "__name__", "leak")))
	requireGone := func() {
		metrics, err := s.LabelValues(t.Context(), everything("a"), bounded, "__name__")
		require.NoError(t, err)
		require.Equal(t, []string{"fine"}, metrics)
		require.Equal(t, 9, sh.Active("a"))
	}
	requireGone()
	state, _ = snapshotNow(t, sh)
	sh = openShard(t, s, 0, dir, state)
	requireGone()
	settleBlocks(t, sh, now)
	state, _ = snapshotNow(t, sh)
	requireGone()
	require.False(t, mentions(t, sh, state, "secret") || mentions(t, sh, state, "leak"))
}

func TestOnlyBlocksWithDeletedPointsAreRewritten(t *testing.T) {
	blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
	sh := openShard(t, New(Config{Blocks: blocks}), 0, dir, nil)
	for i, metrics := range [][]string{{"fine"}, {"fine", "leak"}} {
		for _, metric := range metrics {
			sh.Append("a", Origin{At: start}, []model.Series{point("a", start+int64(i), 1, "__name__", metric)})
		}
		sh.Cut(uint64(i + 1))
	}
	settleBlocks(t, sh, start)
	before := sh.served.Blocks
	require.NoError(t, deleteNow(t, sh, 1, everything("a", "__name__", "leak")))
	settleBlocks(t, sh, start)
	require.Equal(t, before[0].Name, sh.served.Blocks[0].Name)
	require.NotEqual(t, before[1].Name, sh.served.Blocks[1].Name)
}

func TestADeletionThatIsRepeatedSparesLaterPointsAndTooManyMustWait(t *testing.T) {
	blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
	s := New(Config{Blocks: blocks})
	sh := openShard(t, s, 0, dir, nil)
	for _, tenant := range []string{"a", "b"} {
		sh.Append(tenant, Origin{At: start}, []model.Series{point(tenant, start, 1, "__name__", "m")})
	}
	require.NoError(t, deleteNow(t, sh, 0, everything("a", "__name__", "m")))
	sh.Append("a", Origin{At: start}, []model.Series{point("a", start, 2, "__name__", "m")})
	require.NoError(t, deleteNow(t, sh, 0, everything("a", "__name__", "m")))
	got, err := query(t, s, everything("a"))
	require.NoError(t, err)
	require.Equal(t, answer{model.FromStrings("__name__", "m").String(): {start: floatText(2)}}, got)

	other := everything("a", "__name__", "other")
	for id := uint64(1); id < maxUnpurged; id++ {
		require.NoError(t, deleteNow(t, sh, id, other))
	}
	require.ErrorIs(t, deleteNow(t, sh, maxUnpurged, other), ErrTooManyDeletions)
	require.NoError(t, deleteNow(t, sh, maxUnpurged, everything("b", "__name__", "other")))
	settleBlocks(t, sh, start)
	require.NoError(t, deleteNow(t, sh, maxUnpurged, other))
}

func TestDeletedSeriesStopCountingAsStoredBeforeTheNextSnapshot(t *testing.T) {
	blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
	sh := openShard(t, New(Config{Blocks: blocks}), 0, dir, nil)
	for _, tenant := range []string{"a", "b"} {
		sh.Append(tenant, Origin{At: start}, []model.Series{point(tenant, start, 1, "__name__", "leak")})
	}
	snapshotNow(t, sh)
	sh.Cut(1)
	settleBlocks(t, sh, start)
	neighbour := sh.Usage()["b"].Bytes

	require.NoError(t, deleteNow(t, sh, 1, everything("a", "__name__", "leak")))
	require.Equal(t, neighbour, sh.Usage()["b"].Bytes)
	settleBlocks(t, sh, start)
	require.Zero(t, sh.Usage()["a"].Bytes)
}

// The compactor takes a step a second, so a deletion every four seconds leaves it three besides sealing.
func TestDeletingWithoutPauseLeavesFewBlocksAndFewTombstones(t *testing.T) {
	blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
	sh := openShard(t, New(Config{Blocks: blocks, BlockDuration: 30 * time.Second}), 0, dir, nil)
	const deletions, every, stepsBetween = 600, 4000, 4
	random := rand.New(rand.NewPCG(1, 2))
	for i := range int64(deletions) {
		now := start + i*every
		var batch []model.Series
		for host := range 20 {
			batch = append(batch, point("a", now, 1, "__name__", "m", "host", fmt.Sprint(host)))
		}
		sh.Append("a", Origin{At: now}, batch)
		// Half of the deletions are of series in other partitions.
		sel := everything("a", "host", fmt.Sprint(random.IntN(40)))
		sel.MinT = start + random.Int64N(i+1)*every
		sel.MaxT = sel.MinT + random.Int64N(i+1)*every/2
		require.NoError(t, deleteNow(t, sh, uint64(i), sel), "deletion %d", i)
		for range stepsBetween {
			_, err := sh.Compact(t.Context(), now, func(_ context.Context, list []byte) error {
				sh.Publish(decodeList(t, list))
				return nil
			})
			require.NoError(t, err)
		}
		require.Less(t, len(sh.served.Blocks), 64, "after deletion %d", i)
		require.Less(t, len(sh.tombstones().after(sh.served.Purged)), 8, "after deletion %d", i)
	}
}

// G120: the leader has long evicted the series, and so does not name it.
func TestAReplicaEmptiesTheForgottenSeriesThatItsLeaderHasNotNamed(t *testing.T) {
	for _, snapshotFirst := range []bool{false, true} {
		blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
		s := New(Config{Blocks: blocks})
		sh := openShard(t, s, 0, dir, nil)
		write := func(user string, at int64) {
			sh.Append("a", Origin{At: at}, []model.Series{point("a", at, 1, "__name__", "logins", "user", user)})
		}
		write("secret", start)
		write("back", start)
		write("other", start)
		now := start + lingerTime.Milliseconds() + 60_000
		sh.Forget(now)
		sh.Delete(&Deletion{ID: 1, Tenant: "a", MinT: math.MinInt64, MaxT: math.MaxInt64, Selectors: [][]*labels.Matcher{
			{labels.MustNewMatcher(labels.MatchRegexp, "user", "secret|back")},
		}})
		write("back", now)
		requireGone := func() {
			users, err := s.LabelValues(t.Context(), everything("a"), bounded, "user")
			require.NoError(t, err)
			require.Equal(t, []string{"back", "other"}, users)
		}
		if !snapshotFirst {
			requireGone()
		}
		snapshotNow(t, sh)
		requireGone()
		settleBlocks(t, sh, now)
		state, _ := snapshotNow(t, sh)
		requireGone()
		require.False(t, mentions(t, sh, state, "secret"))
	}
}

// G120
func TestADeletedSeriesThatHadExpiredIsNotListedOnceTheRetentionIsRaised(t *testing.T) {
	blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
	retention := 24 * time.Hour
	s := New(Config{Blocks: blocks, Clock: &fixedClock{start}, Retention: func(string) time.Duration { return retention }})
	sh := openShard(t, s, 0, dir, nil)
	sh.Append("a", Origin{At: start}, []model.Series{point("a", start-3*day, 1, "__name__", "logins")})
	sh.Forget(start)
	require.NoError(t, deleteNow(t, sh, 1, everything("a", "__name__", "logins")))
	retention *= 15
	metrics, err := s.LabelValues(t.Context(), everything("a"), bounded, "__name__")
	require.NoError(t, err)
	require.Empty(t, metrics)
}
