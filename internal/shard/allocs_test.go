//go:build !race

package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/vfs"
)

// Under the race detector slabs are on the heap and pools drop things at random.
func TestTheHotPathsDoNotAllocate(t *testing.T) {
	store := New(Config{})
	sh := openShard(t, store, 0, unsynced{vfs.OS(t.TempDir())}, nil)
	var batch []model.Series
	for i := range 1000 {
		batch = append(batch, point("a", start, 1, "__name__", "up", "id", fmt.Sprint(i), "rack", fmt.Sprint(i%50)))
	}
	var serials []uint64
	scrape := func() {
		for i := range batch {
			batch[i].Points[0].T += 15_000
			batch[i].Points[0].V += 0.25
		}
		serials, _ = sh.Identify("a", batch, serials[:0])
		sh.AppendBySerial("a", Origin{}, batch, serials)
		sh.Append("a", Origin{At: start}, batch)
	}
	sh.Append("a", Origin{At: start}, batch)
	snapshotNow(t, sh)
	require.Zero(t, testing.AllocsPerRun(50, scrape))

	sel := everything("a", "__name__", "up", "rack", "7")
	var samples Samples
	var buf model.Labels
	require.LessOrEqual(t, testing.AllocsPerRun(50, func() {
		set, err := store.Select(t.Context(), sel, bounded)
		for i := 0; err == nil && i < set.Len(); i++ {
			buf, err = set.Labels(i, buf), set.Read(t.Context(), i, &samples)
		}
		if err != nil || set.Len() != 20 || len(samples.T) != 52 {
			t.Fatal(err, len(samples.T))
		}
		set.Close()
	}), 1.0, "only the Set itself")
}
