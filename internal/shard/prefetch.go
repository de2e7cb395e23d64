package shard

import (
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/head"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// A series is written every few seconds, and by then it has left the processor's caches.
// Appending to it costs up to four cache misses, each of which waits for the one before: the hash
// table, the series' record, its stream in the head, and the end of that stream. Go has no
// prefetch instruction, so the functions here simply read that memory for many series at
// once, which lets the misses of different series overlap.

// PrefetchBatch is about how many cache misses a processor can have under way.
const PrefetchBatch = 32

// PrefetchIdentify makes Identify quicker for up to PrefetchBatch series. It changes nothing.
func (sh *Shard) PrefetchIdentify(ids []model.SeriesID) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	prefetch(sh.table, nil, sh.table.ProbableSlots(make([]uint32, 0, PrefetchBatch), ids))
}

func prefetch(r *seriestable.Table, h *head.Head, slots []uint32) {
	r.Prefetch(slots)
	if h != nil {
		h.PrefetchAppend(slots)
	}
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
type lookup struct {
	table   *seriestable.Table
	head    *head.Head // nil if nothing will be appended
	tenant  uint32
	batch   []model.Series
	serials []uint64 // empty if the series are named by their IDs
	guess   uint32
	// It has read ahead for the series from first to end. If they have serial numbers, slots holds their slots.
	first, end int
	slots      [PrefetchBatch]uint32
}

func (sh *Shard) newLookup(tenant uint32, batch []model.Series, serials []uint64, h *head.Head) lookup {
	return lookup{table: sh.table, head: h, tenant: tenant, batch: batch, serials: serials, guess: seriestable.NoSlot}
}

func (l *lookup) slot(i int) (slot uint32, ok bool) {
	if len(l.serials) == 0 {
		return l.slotByID(i)
	}
	if i >= l.end {
		l.first, l.end = i, min(i+PrefetchBatch, len(l.serials))
		l.table.SlotsOf(l.slots[:], l.serials[i:l.end])
		prefetch(l.table, l.head, l.slots[:l.end-i])
	}
	slot = l.slots[i-l.first]
	return slot, l.table.Holds(slot, l.tenant, l.serials[i])
}

// slotByID guesses the slot after the last, since most senders repeat their series in one order. Where that fails, it
// reads ahead.
func (l *lookup) slotByID(i int) (slot uint32, ok bool) {
	slot, ok = l.table.Find(l.tenant, l.batch[i].ID, l.guess)
	if !ok {
		return 0, false
	}
	if slot != l.guess && l.guess != seriestable.NoSlot && i >= l.end {
		l.end = min(i+1+PrefetchBatch, len(l.batch))
		ids := make([]model.SeriesID, 0, PrefetchBatch)
		for j := i + 1; j < l.end; j++ {
			ids = append(ids, l.batch[j].ID)
		}
		prefetch(l.table, l.head, l.table.ProbableSlots(l.slots[:0], ids))
	}
	l.guess = slot + 1
	return slot, true
}
