//go:build slow

package shard

import (
	"context"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/shard/diskindex"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// A block's footer is built in memory, and every read of the block loads all of it. 4096 is the default max_label_bytes.
func TestABlocksFooterIsSmallWhateverItsLabels(t *testing.T) {
	for name, value := range map[string]func(i int) string{
		"shared":         func(int) string { return strings.Repeat("x", 3000) },
		"shared longest": func(int) string { return strings.Repeat("x", 4096) },
		"distinct":       func(i int) string { return fmt.Sprintf("%-4096d", i) },
	} {
		blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
		sh := openShard(t, New(Config{Blocks: blocks}), 0, dir, nil)
		for i := range 10_000 {
			sh.Append("a", Origin{At: start}, []model.Series{point("a", start, 1, "__name__", "m", "n", fmt.Sprint(i), "statement", value(i))})
		}
		sh.Cut(1)
		settleBlocks(t, sh, start)
		b := sh.served.blocks[0]
		trailer := make([]byte, 12)
		_, err := b.bytes.ReadAt(trailer, b.Size-12)
		require.NoError(t, err)
		assert.Less(t, int(binary.LittleEndian.Uint32(trailer)), 1<<20, name)
	}
}

// A heapWatch is a context that measures the live heap whenever work asks it, now and then, whether to stop.
type heapWatch struct {
	context.Context
	calls, every int
	most         uint64
}

func liveHeap() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}

func (w *heapWatch) Err() error {
	if w.calls++; w.calls%w.every == 0 {
		w.most = max(w.most, liveHeap())
	}
	return w.Context.Err()
}

// The blocks' labels take 100 MB, and all of them differ.
func TestABlockIsRebuiltInBoundedMemoryWhateverItsLabels(t *testing.T) {
	const series = 2500
	labelsOf := func(i int) []string {
		pairs := []string{"__name__", fmt.Sprint("m", i%7), "half", fmt.Sprint(i % 2)}
		for n := range 10 {
			pairs = append(pairs, fmt.Sprint("l", n), fmt.Sprintf("%-4000d", i))
		}
		return pairs
	}
	blocks, dir := newBlockStore(t, vfs.OS(t.TempDir()), nil)
	sh := openShard(t, New(Config{Blocks: blocks}), 0, dir, nil)
	for period := range 2 {
		for i := period * series / 2; i < (period+1)*series/2; i++ {
			sh.Append("a", Origin{At: start}, []model.Series{point("a", start+int64(i), float64(i), labelsOf(i)...)})
		}
		sh.Cut(uint64(period + 1))
		settleBlocks(t, sh, start)
	}
	require.Len(t, sh.served.Blocks, 2)

	before := liveHeap()
	watch := &heapWatch{Context: t.Context(), every: 500}
	c, _ := sh.newCompaction(watch, start, nil)
	built, err := c.rebuild(sh.served.Blocks)
	require.NoError(t, err)
	defer built.release()
	require.Less(t, int64(watch.most-before)>>20, int64(64), "MiB")

	index, err := built.blocks[0].open()
	require.NoError(t, err)
	for _, i := range []int{0, series / 3, series - 1} {
		matcher := regex.NewMatcher(labels.MustNewMatcher(labels.MatchEqual, "l7", fmt.Sprintf("%-4000d", i)))
		q := diskindex.Query{During: seriestable.Between(start, start+series), Matchers: []regex.Matcher{matcher}}
		var found []string
		require.NoError(t, new(diskindex.Search).Find(t.Context(), index, q, func(s diskindex.Series) error {
			found = append(found, s.Labels.String())
			return nil
		}))
		require.Equal(t, []string{model.FromStrings(labelsOf(i)...).String()}, found)
	}
}

func allocatedBy(f func()) (mib uint64) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return (after.TotalAlloc - before.TotalAlloc) >> 20
}

// A point takes a byte in a head, and sixteen once it is decoded.
func TestADenseSeriesIsWrittenOutInBoundedMemory(t *testing.T) {
	const points = 6_000_000
	for name, write := range map[string]func(*Shard){
		"a snapshot": func(sh *Shard) { snapshotNow(t, sh) },
		"a seal": func(sh *Shard) {
			sh.Cut(1)
			settleBlocks(t, sh, start)
		},
	} {
		blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
		store := New(Config{Blocks: blocks})
		sh := openShard(t, store, 0, dir, nil)
		appendDense(sh, points, func(i int) model.Point { return model.Point{T: start + int64(i), V: 1} })
		assert.Less(t, allocatedBy(func() { write(sh) }), uint64(300), "MiB were allocated by %s", name)
		require.Len(t, readDense(t, store).T, points, name)
	}
}

// The stream is several pieces long. It covers the same times again and again, each time with another value.
func TestTheFirstValueStaysInALongStreamThatIsOutOfOrder(t *testing.T) {
	const times, rounds = 300_000, 4
	for _, snapshot := range []bool{false, true} {
		blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
		store := New(Config{Blocks: blocks})
		sh := openShard(t, store, 0, dir, nil)
		// Each round begins a little earlier than the last.
		appendDense(sh, times*rounds, func(i int) model.Point {
			return model.Point{T: start + int64(i%times-i/times), V: float64(i / times)}
		})
		want := slices.Concat([]float64{3, 2, 1}, make([]float64, times))
		if snapshot {
			snapshotNow(t, sh)
			require.True(t, slices.Equal(want, readDense(t, store).V), "after a snapshot")
		}
		sh.Cut(1)
		settleBlocks(t, sh, start)
		require.True(t, slices.Equal(want, readDense(t, store).V), "after a seal")
	}
}
