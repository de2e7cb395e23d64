package shard

import (
	"context"
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/vfs"
)

const start = int64(1_800_000_000_000)

// An answer holds, by labels and then by time, the points of the series that have any.
type answer map[string]map[int64]string

func floatText(v float64) string { return strconv.FormatUint(math.Float64bits(v), 16) }

func idOf(tenant string, l model.Labels) model.SeriesID { return model.NewHasher(1, tenant).ID(l) }

func query(t testing.TB, s *Store, sel Selection) (answer, error) {
	set, err := s.Select(t.Context(), sel, bounded)
	if err != nil {
		return nil, err
	}
	defer set.Close()
	got, seen := answer{}, map[model.SeriesID]bool{}
	var samples Samples
	for i := range set.Len() {
		if i%(2*PrefetchBatch) == set.Len()%2 { // So some series are read ahead, and some are not.
			set.ReadAhead(i, min(i+PrefetchBatch, set.Len()), &samples)
		}
		l := set.Labels(i, nil)
		assert.True(t, idOf(sel.Tenant, l) == set.ID(i) && !seen[set.ID(i)], "%s has the wrong ID, or comes twice", l)
		seen[set.ID(i)] = true
		if err := set.Read(t.Context(), i, &samples); err != nil {
			return nil, err
		}
		points := map[int64]string{}
		for j, at := range samples.T {
			points[at] = floatText(samples.V[j])
		}
		var times []int64
		for _, h := range samples.Histograms {
			points[h.T], times = "h"+string(h.Data), append(times, h.T)
		}
		assert.True(t, slices.IsSorted(samples.T) && slices.IsSorted(times), "points out of order")
		assert.True(t, len(points) == len(samples.T)+len(times), "a timestamp comes twice")
		if len(points) > 0 {
			got[l.String()] = points
		}
	}
	return got, nil
}

func removeAllBut(t testing.TB, dir vfs.FS, keep []string) {
	names, err := dir.List(".")
	require.NoError(t, err)
	for _, name := range names {
		if !slices.Contains(keep, name) {
			require.NoError(t, dir.Remove(name))
		}
	}
}

// snapshotNow does what the log's host does.
func snapshotNow(t testing.TB, sh *Shard) (state []byte, names []string) {
	state, names, err := sh.Capture()()
	require.NoError(t, err)
	removeAllBut(t, sh.dir, names)
	return state, names
}

func openShard(t testing.TB, s *Store, p model.Partition, dir vfs.FS, state []byte) *Shard {
	sh, err := s.Open(p, dir, state)
	require.NoError(t, err)
	t.Cleanup(sh.Close)
	return sh
}

// point is one point of the series with the given labels.
func point(tenant string, at int64, v float64, pairs ...string) model.Series {
	l := model.FromStrings(pairs...)
	return model.Series{ID: idOf(tenant, l), Labels: l, Points: []model.Point{{T: at, V: v}}}
}

// everything selects all of time in partition 0, with equality matchers.
func everything(tenant string, pairs ...string) Selection {
	sel := Selection{Tenant: tenant, Partitions: []model.Partition{0}, MinT: math.MinInt64, MaxT: math.MaxInt64}
	for pair := range slices.Chunk(pairs, 2) {
		sel.Matchers = append(sel.Matchers, labels.MustNewMatcher(labels.MatchEqual, pair[0], pair[1]))
	}
	return sel
}

func decodeList(t testing.TB, encoded []byte) *block.List {
	list, err := block.DecodeList(encoded)
	require.NoError(t, err)
	return list
}

// newBlockStore returns a block store on the same file system as dir, and a folder beside it for a replica.
func newBlockStore(t testing.TB, root vfs.FS, b bucket.Bucket) (*blockstore.Store, vfs.FS) {
	blocks, err := blockstore.New(blockstore.Config{FS: vfs.Sub(root, "cache"), Bucket: b})
	require.NoError(t, err)
	t.Cleanup(blocks.Close)
	require.NoError(t, root.MkdirAll("replica"))
	return blocks, vfs.Sub(root, "replica")
}

// compactNow does what the compactor does for a partition's only replica.
func compactNow(t testing.TB, sh *Shard, now int64) {
	if period, due := sh.CutDue(now); due {
		sh.Cut(period)
	}
	settleBlocks(t, sh, now)
}

func settleBlocks(t testing.TB, sh *Shard, now int64) {
	for progress := true; progress; {
		var err error
		progress, err = sh.Compact(t.Context(), now, func(_ context.Context, list []byte) error {
			sh.Publish(decodeList(t, list))
			return nil
		})
		assert.NoError(t, err)
	}
}

// writeOldBlocksIf has a store write blocks in the layout of cluster version 8, whenever a function says so.
func writeOldBlocksIf(s *Store, isOld func() bool) {
	s.newBlock = func(out *blockstore.Writer, retention time.Duration, serial uint64, downsampled, _ bool) *block.Writer {
		return block.NewWriter(out, retention, serial, downsampled, !isOld())
	}
}
