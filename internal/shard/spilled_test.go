//go:build slow

package shard

import (
	"context"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// The labels take 60 MB, so the purge puts both them and its postings in temporary tables. Its disk fills up at ever later points.
func TestAPurgeThatSpillsOutlastsAFullDisk(t *testing.T) {
	const series = 1500
	labelsOf := func(i int) []string {
		pairs := []string{"__name__", "m", "third", fmt.Sprint(i % 3)}
		for n := range 10 {
			pairs = append(pairs, fmt.Sprint("l", n), fmt.Sprintf("%04000d", i))
		}
		return pairs
	}
	for name, remote := range map[string]bucket.Bucket{"on the disk": nil, "in a bucket": bucket.InFolder(vfstest.NewMemory())} {
		t.Run(name, func(t *testing.T) {
			disk := vfstest.NewMemory()
			blocks, dir := newBlockStore(t, disk, remote)
			store := New(Config{Blocks: blocks})
			sh := openShard(t, store, 0, dir, nil)
			for i := range series {
				sh.Append("a", Origin{At: start}, []model.Series{point("a", start+int64(i), float64(i), labelsOf(i)...)})
			}
			sh.Cut(1)
			later := start + 30*24*3600_000
			settleBlocks(t, sh, later)
			snapshotNow(t, sh)
			require.NoError(t, deleteNow(t, sh, 1, everything("a", "third", "1")))
			if remote != nil {
				require.True(t, sh.served.InBucket)
				sh.served.blocks[0].bytes.DropLocal()
				require.Zero(t, store.Stats().LocalBlockBytes)
			}

			failures := 0
			for room := int64(1 << 20); sh.served.Purged == 0; room += room / 2 {
				disk.SetFree(room)
				_, err := sh.Compact(t.Context(), later, func(_ context.Context, list []byte) error {
					sh.Publish(decodeList(t, list))
					return nil
				})
				if err != nil {
					failures++
					free, _ := disk.Free()
					require.ErrorContains(t, err, syscall.ENOSPC.Error())
					require.NotErrorIs(t, err, ErrDamaged)
					if remote == nil { // Otherwise the cache has taken some.
						require.Equal(t, room, free, "a temporary table was left behind")
					}
				}
				require.Less(t, room, int64(1<<40), "the purge never ends")
			}
			require.NotZero(t, failures)
			require.Equal(t, series/3*2, countPoints(t, store, everything("a")))
			require.Zero(t, countPoints(t, store, everything("a", "third", "1")))
			for _, i := range []int{0, 2, series / 2, series - 1} {
				require.Equal(t, 1, countPoints(t, store, everything("a", "l7", fmt.Sprintf("%04000d", i))), i)
			}
		})
	}
}
