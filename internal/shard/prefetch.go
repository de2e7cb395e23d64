package shard

import (
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/head"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/pair"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// A series is written every few seconds, and by then it has left the processor's caches.
// Appending to it costs up to three cache misses, each of which waits for the one before: the hash
// table, the series' record, and its place in the head.
// The functions here fetch that memory for many series at once, which lets the misses of different series overlap.

// PrefetchBatch is about how many cache misses a processor can have under way.
const PrefetchBatch = seriestable.LookupBatch

// PrefetchIdentify makes Identify quicker for up to PrefetchBatch series. It changes nothing.
func (sh *Shard) PrefetchIdentify(ids []model.SeriesID) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	sh.table.PrefetchFind(ids)
}

// Prefetch makes Read and Labels quicker for up to PrefetchBatch series, from i on.
func (set *Set) Prefetch(i int) {
	set.prefetchHalves(i, min(i+PrefetchBatch, set.Len()), set.need(), nil)
}

// need is what most reads of a series take from a head.
func (set *Set) need() head.Need {
	sel := &set.f.sel
	if !set.HasPairs() {
		return sel.needOf(sel.MinT, sel.MaxT, false)
	}
	if sel.Latest {
		sel = &set.pairs.latest.f.sel
	} else {
		sel = &set.pairs.halves[0].f.sel
	}
	return sel.needOf(pair.Before(sel.MinT, pair.History), sel.MaxT, false)
}

// prefetchHalves is Prefetch for the series from i up to end. It also copies their heads, unless ahead is nil.
func (set *Set) prefetchHalves(i, end int, need head.Need, ahead *readAhead) {
	if set.pairs == nil || !set.pairs.needsBoth.Load() {
		set.prefetch(i, end, need, ahead) // Of pairs, those are the preferred halves.
		return
	}
	from, to := int(set.pairs.starts[i]), int(set.pairs.starts[end])
	for to = min(to, from+2*PrefetchBatch); from < to; from += PrefetchBatch {
		set.pairs.halves[0].prefetch(from, min(from+PrefetchBatch, to), need, ahead)
	}
}

// prefetch is prefetchHalves for the stored series from one position up to another.
func (set *Set) prefetch(i, end int, need head.Need, ahead *readAhead) {
	f := set.f
	docs := make([]index.Doc, 0, PrefetchBatch)
	slots, keys := make([]uint32, 0, PrefetchBatch), make([]seriestable.Key, 0, PrefetchBatch)
	for ; i < end; i++ {
		l := set.latest(i)
		if l.size == 0 {
			slots, keys = append(slots, l.slot), append(keys, l.key)
		}
		if l.size == 0 && l.group == 0 {
			docs = append(docs, index.Doc(l.at))
		}
		if i+1 == end || set.latest(i+1).part != l.part {
			f.shards[l.part].prefetchRead(slots, keys, need, ahead)
			slots, keys = slots[:0], keys[:0]
		}
	}
	if len(docs) > 0 {
		f.view.Prefetch(docs)
	}
}

func (sh *selectedShard) prefetchRead(slots []uint32, keys []seriestable.Key, need head.Need, ahead *readAhead) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	if sh.closed {
		return
	}
	sh.table.PrefetchSlots(slots)
	for _, g := range sh.heads {
		g.PrefetchStreams(slots, need)
	}
	sh.table.PrefetchRows(slots)
	// Which tombstones a read applies depends on the blocks that are served when it begins, and those must not be newer than its own.
	if ahead != nil && len(sh.tombstones) == 0 {
		ahead.copy(sh.Shard, slots, keys)
	}
}
