package shard

import (
	"math"
	"runtime"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/head"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// A series is written every few seconds, and by then it has left the processor's caches.
// Appending to it costs four cache misses, each of which waits for the one before: the hash
// table, the series' record, its stream in the head, and the end of that stream. Go has no
// prefetch instruction, so the functions here simply read that memory for many series at
// once, which lets the misses of different series overlap.

// PrefetchBatch is about how many cache misses a processor can have under way.
const PrefetchBatch = 32

// PrefetchUnknown makes Unknown quicker for up to PrefetchBatch series. It changes nothing.
func (sh *Shard) PrefetchUnknown(ids []model.SeriesID) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	prefetch(sh.table, nil, ids)
}

// PrefetchAppend does the same for Append.
func (sh *Shard) PrefetchAppend(ids []model.SeriesID) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	if !sh.closed {
		prefetch(sh.table, sh.heads[len(sh.heads)-1].Head, ids)
	}
}

func prefetch(r *seriestable.Table, h *head.Head, ids []model.SeriesID) {
	var read uint32
	for _, slot := range r.ProbableSlots(make([]uint32, 0, PrefetchBatch), ids) {
		read += r.Touch(slot)
		if h != nil {
			read += h.Touch(slot)
		}
	}
	runtime.KeepAlive(read)
}

// Prefetch makes Read and Labels quicker for up to PrefetchBatch series, from i on.
func (set *Set) Prefetch(i int) {
	f := set.f
	end := min(i+PrefetchBatch, set.Len())
	docs := make([]index.Doc, 0, PrefetchBatch)
	slots := make([]uint32, 0, PrefetchBatch)
	for ; i < end; i++ {
		l := set.latest(i)
		if l.size == 0 {
			docs = append(docs, index.Doc(l.at))
			slots = append(slots, l.slot)
		}
		if i+1 == end || set.latest(i+1).part != l.part {
			f.shards[l.part].prefetchRead(slots)
			slots = slots[:0]
		}
	}
	if len(docs) > 0 {
		f.view.Prefetch(docs)
	}
}

func (sh *Shard) prefetchRead(slots []uint32) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	if sh.closed {
		return
	}
	for _, g := range sh.heads {
		g.PrefetchStreams(slots)
	}
	sh.table.Prefetch(slots)
}

// A lookup finds the series of a batch in turn, within one hold of the shard's lock.
// Most senders repeat their series in one order, so it guesses the slot after the last.
// Where that fails, it reads ahead.
type lookup struct {
	table      *seriestable.Table
	head       *head.Head // nil if nothing will be appended
	tenant     uint32
	batch      []model.Series
	guess      uint32
	prefetched int // the series before this need no more reading ahead
}

const noGuess = math.MaxUint32

func (sh *Shard) newLookup(tenant uint32, batch []model.Series, h *head.Head) lookup {
	return lookup{table: sh.table, head: h, tenant: tenant, batch: batch, guess: noGuess}
}

func (l *lookup) slot(i int) (slot uint32, ok bool) {
	slot, ok = l.table.Find(l.tenant, l.batch[i].ID, l.guess)
	if !ok {
		return 0, false
	}
	if slot != l.guess && l.guess != noGuess && i >= l.prefetched {
		l.prefetched = min(i+1+PrefetchBatch, len(l.batch))
		ids := make([]model.SeriesID, 0, PrefetchBatch)
		for j := i + 1; j < l.prefetched; j++ {
			ids = append(ids, l.batch[j].ID)
		}
		prefetch(l.table, l.head, ids)
	}
	l.guess = slot + 1
	return slot, true
}
