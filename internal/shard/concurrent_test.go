package shard

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// Hosts take turns, so at any time some are being forgotten, evicted and met again.
// Their files are real, since only those fail when a merge closes them under a reader.
func TestReadsMissNothingWhileSeriesMoveBetweenMemoryAndFiles(t *testing.T) {
	t.Run("without blocks", func(t *testing.T) { readWhileSeriesMove(t, false, nil) })
	t.Run("with blocks", func(t *testing.T) { readWhileSeriesMove(t, true, nil) })
	t.Run("with a bucket", func(t *testing.T) { readWhileSeriesMove(t, true, bucket.InFolder(vfstest.NewMemory())) })
}

func readWhileSeriesMove(t *testing.T, seal bool, remote bucket.Bucket) {
	const partitions, hosts, rounds = 2, 600, 120
	writes := func(host, round int) bool { return (round/4+host)%3 == 0 }
	root := unsynced{vfs.OS(t.TempDir())}
	blocks, _ := newBlockStore(t, root, remote)
	store := New(Config{Blocks: blocks, BlockDuration: time.Second, Damaged: func(_ model.Partition, err error) { t.Error(err) }})
	var done [partitions]atomic.Int64
	var writers, readers sync.WaitGroup
	for p := range partitions {
		require.NoError(t, root.MkdirAll(fmt.Sprint(p)))
		sh := openShard(t, store, model.Partition(p), vfs.Sub(root, fmt.Sprint(p)), nil)
		writers.Go(func() {
			var snapshots, compactions sync.WaitGroup
			defer compactions.Wait()
			defer snapshots.Wait()
			for round := range rounds {
				now := start + int64(round)*1000
				var batch []model.Series
				for host := range hosts {
					if writes(host, round) {
						batch = append(batch, point("a", now, float64(round), "__name__", "up", "part", fmt.Sprint(p), "rack", fmt.Sprint(host%20), "host", fmt.Sprint(host)))
					}
				}
				sh.Append("a", Origin{At: now}, batch)
				done[p].Add(1)
				sh.Forget(now)
				if seal && round%5 == 0 {
					compactions.Wait()
					period, _ := sh.CutDue(now)
					sh.Cut(period)
					compactions.Go(func() { settleBlocks(t, sh, now) })
				}
				if round%2 == 1 {
					snapshots.Wait()
					write := sh.Capture()
					snapshots.Go(func() {
						_, names, err := write()
						assert.NoError(t, err)
						removeAllBut(t, sh.dir, names)
					})
				}
			}
		})
	}
	var stop atomic.Bool
	for range 3 {
		readers.Go(func() {
			for !stop.Load() && !t.Failed() {
				p, rack := rand.IntN(partitions), rand.IntN(20)
				sel, appended := everything("a", "rack", fmt.Sprint(rack)), int(done[p].Load())
				sel.Partitions[0] = model.Partition(p)
				got, err := query(t, store, sel)
				assert.NoError(t, err)
				for host := rack; host < hosts; host += 20 {
					points := got[model.FromStrings("__name__", "up", "part", fmt.Sprint(p), "rack", fmt.Sprint(rack), "host", fmt.Sprint(host)).String()]
					for round := range appended {
						if v, ok := points[start+int64(round)*1000]; ok != writes(host, round) || (ok && v != floatText(float64(round))) {
							t.Errorf("host %d, round %d: got %q", host, round, v)
						}
					}
				}
				_, err = store.Cardinality(t.Context(), "a", sel.Partitions, nil, bounded)
				assert.NoError(t, err)
			}
		})
	}
	writers.Wait()
	stop.Store(true)
	readers.Wait()
}

func TestAReadFailsOnceItsShardIsClosed(t *testing.T) {
	store := New(Config{})
	sh := openShard(t, store, 0, vfstest.NewMemory(), nil)
	sh.Append("a", Origin{}, []model.Series{point("a", start, 1, "__name__", "up")})
	set, err := store.Select(t.Context(), everything("a"), bounded)
	require.NoError(t, err)
	defer set.Close()
	write := sh.Capture()

	sh.Close()
	_, err = store.Select(t.Context(), everything("nobody"), bounded)
	require.ErrorIs(t, err, ErrNotOpen)
	_, _, err = write()
	require.ErrorIs(t, err, ErrNotOpen)

	openShard(t, store, 0, vfstest.NewMemory(), nil).Append("a", Origin{}, []model.Series{point("a", start, 2, "__name__", "up", "other", "series")})
	require.ErrorIs(t, set.Read(t.Context(), 0, &Samples{}), ErrNotOpen)
	require.Equal(t, `{__name__="up"}`, set.Labels(0, nil).String())
}

// unsynced spares a test the wait for a real disk.
type unsynced struct{ vfs.FS }

type unsyncedFile struct{ vfs.File }

func (unsynced) SyncDir(string) error { return nil }
func (unsyncedFile) Sync() error      { return nil }

func (u unsynced) Create(name string) (vfs.File, error) {
	f, err := u.FS.Create(name)
	return unsyncedFile{f}, err
}

func TestASearchThatPanicsLeavesItsShardUnlocked(t *testing.T) {
	store := New(Config{})
	sh := openShard(t, store, 0, vfstest.NewMemory(), nil)
	sh.Append("a", Origin{}, []model.Series{point("a", start, 1, "__name__", "up")})
	f, err := store.match(t.Context(), everything("a"), bounded, 0)
	require.NoError(t, err)
	defer store.release(f)

	require.Panics(t, func() {
		_ = f.searchMemory(t.Context(), 0, func(index.Doc, uint32, *seriestable.Record) bool { panic("a bug") })
	})
	assert.True(t, sh.mu.TryLock())
	sh.mu.Unlock()
}
