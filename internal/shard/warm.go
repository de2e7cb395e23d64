package shard

import (
	"math"
	"runtime"

	series "github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/head"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// A series is written every few seconds, by when it has left every cache. Appending to
// it misses four times in a row: the hash table, its record, its stream, the stream's
// end. Merely reading those for many series at once lets the misses overlap.

// WarmAtOnce is about how many cache misses a processor can have under way.
const WarmAtOnce = 32

// WarmUnknown makes Unknown quicker for up to WarmAtOnce series. It changes nothing.
func (sh *Shard) WarmUnknown(ids []series.SeriesID) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	warm(sh.roster, nil, ids)
}

// WarmAppend does the same for Append.
func (sh *Shard) WarmAppend(ids []series.SeriesID) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	if !sh.closed {
		warm(sh.roster, sh.heads[len(sh.heads)-1].Head, ids)
	}
}

func warm(r *seriestable.Table, h *head.Head, ids []series.SeriesID) {
	var read uint32
	for _, slot := range r.Likely(make([]uint32, 0, WarmAtOnce), ids) {
		read += r.Touch(slot)
		if h != nil {
			read += h.Touch(slot)
		}
	}
	runtime.KeepAlive(read)
}

// Warm makes Read and Labels quicker for up to WarmAtOnce series, from i on.
func (set *Set) Warm(i int) {
	f := set.f
	end := min(i+WarmAtOnce, set.Len())
	docs := make([]index.Doc, 0, WarmAtOnce)
	slots := make([]uint32, 0, WarmAtOnce)
	for ; i < end; i++ {
		l := set.life(i)
		if l.size == 0 {
			docs = append(docs, index.Doc(l.at))
			slots = append(slots, l.slot)
		}
		if i+1 == end || set.life(i+1).part != l.part {
			f.parts[l.part].warmRead(slots)
			slots = slots[:0]
		}
	}
	if len(docs) > 0 {
		f.view.Warm(docs)
	}
}

func (sh *Shard) warmRead(slots []uint32) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	if sh.closed {
		return
	}
	for _, g := range sh.heads {
		g.WarmStreams(slots)
	}
	sh.roster.Warm(slots)
}

// A lookup finds the series of a batch in turn, within one hold of the shard's lock.
// Most senders repeat their series in one order, so it guesses the slot after the last.
// Where that fails, it reads ahead.
type lookup struct {
	roster *seriestable.Table
	head   *head.Head // nil if nothing will be appended
	tenant uint32
	batch  []series.Series
	guess  uint32
	warmed int // the series before this need no more reading ahead
}

const noGuess = math.MaxUint32

func (sh *Shard) newLookup(tenant uint32, batch []series.Series, h *head.Head) lookup {
	return lookup{roster: sh.roster, head: h, tenant: tenant, batch: batch, guess: noGuess}
}

func (l *lookup) slot(i int) (slot uint32, ok bool) {
	slot, ok = l.roster.Find(l.tenant, l.batch[i].ID, l.guess)
	if !ok {
		return 0, false
	}
	if slot != l.guess && l.guess != noGuess && i >= l.warmed {
		l.warmed = min(i+1+WarmAtOnce, len(l.batch))
		ids := make([]series.SeriesID, 0, WarmAtOnce)
		for j := i + 1; j < l.warmed; j++ {
			ids = append(ids, l.batch[j].ID)
		}
		warm(l.roster, l.head, ids)
	}
	l.guess = slot + 1
	return slot, true
}
