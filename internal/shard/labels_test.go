package shard

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// The labels range from a few values that are always there to one for each series, so that every way of listing is taken.
func TestLabelsAreListedOnlyForTheTimesAndPartitionsThatHadThem(t *testing.T) {
	const hours, seriesPerHour = 40, 100
	hour := time.Hour.Milliseconds()
	rng := rand.New(rand.NewPCG(1, 1))
	root := vfstest.NewMemory()
	blocks, _ := newBlockStore(t, root, nil)
	s := New(Config{Blocks: blocks})
	var shards []*Shard
	for p := range model.Partition(2) {
		require.NoError(t, root.MkdirAll(fmt.Sprint(p)))
		shards = append(shards, openShard(t, s, p, vfs.Sub(root, fmt.Sprint(p)), nil))
	}
	now := start + hours*hour
	written := map[int][]model.Series{}
	for _, i := range rng.Perm(hours * seriesPerHour) {
		h := i / seriesPerHour
		pairs := []string{"__name__", fmt.Sprint("m", i%3), "id", fmt.Sprint(i), "pod", fmt.Sprint(i / 20), "release", fmt.Sprint(h / 7)}
		if i%seriesPerHour < 2 {
			pairs = append(pairs, "rare", fmt.Sprint(h/10), fmt.Sprint("since_", h/5), fmt.Sprint(i))
		}
		one := point("a", start+int64(h)*hour, 1, pairs...)
		shards[i%2].Append("a", Origin{At: now}, []model.Series{one})
		written[i%2] = append(written[i%2], one)
	}
	check := func() {
		for range 30 {
			first := rng.Int64N(hours + 2)
			sel := Selection{Tenant: "a", MinT: start + first*hour, MaxT: start + (first+rng.Int64N(1+rng.Int64N(hours)))*hour}
			want := map[string]map[string]bool{}
			for _, p := range rng.Perm(2)[:1+rng.IntN(2)] {
				sel.Partitions = append(sel.Partitions, model.Partition(p))
				for _, one := range written[p] {
					if at := one.Points[0].T; at < sel.MinT || at > sel.MaxT {
						continue
					}
					for name, value := range one.Labels.All() {
						if want[string(name)] == nil {
							want[string(name)] = map[string]bool{}
						}
						want[string(name)][string(value)] = true
					}
				}
			}
			got, err := s.LabelNames(t.Context(), sel, bounded)
			require.NoError(t, err)
			require.Equal(t, slices.Sorted(maps.Keys(want)), got, "%+v", sel)
			for _, name := range []string{"__name__", "id", "pod", "release", "rare", "absent", ""} {
				got, err := s.LabelValues(t.Context(), sel, bounded, name)
				require.NoError(t, err)
				require.Equal(t, slices.Sorted(maps.Keys(want[name])), got, "%s in %+v", name, sel)
			}
		}
	}
	check()

	now += 4 * hour
	for _, sh := range shards {
		sh.Forget(now)
		snapshotNow(t, sh)
	}
	require.Zero(t, s.Stats().Series)
	check()

	for _, sh := range shards {
		sh.Cut(1)
		settleBlocks(t, sh, now)
		_, names := snapshotNow(t, sh)
		require.Empty(t, ofKind(names, indexFiles))
	}
	check()
}
