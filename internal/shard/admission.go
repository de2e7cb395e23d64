package shard

import (
	"math"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// A leader asks these of its shard before it proposes a batch. Each takes the serial numbers that Identify has given.

// eachSlot calls visit under the read lock, with some of a batch's series at a time. The slots must be checked with Holds.
func (sh *Shard) eachSlot(name string, serials []uint64, visit func(t *tenant, first int, slots []uint32)) {
	var slots [128]uint32
	for first := 0; first < len(serials); first += len(slots) {
		some := serials[first:min(first+len(slots), len(serials))]
		sh.reading(func() {
			t := sh.tenants[name]
			if t == nil {
				t = &tenant{number: math.MaxUint32, earlierMaxT: math.MinInt64}
			}
			sh.table.SlotsOf(slots[:], some)
			visit(t, first, slots[:len(some)])
		})
	}
}

// A WriterChange is a series whose writer is not the one that it has kept.
type WriterChange struct {
	Position int
	// IsNew says that the shard does not have the series. Otherwise none of its points is after Newest.
	IsNew  bool
	Kept   uint32
	Newest int64
	// NewestOf is Newest for another series of the tenant, and false if that is not in memory. It lasts as long as the call.
	NewestOf func(model.SeriesID) (int64, bool)
}

// SwapWriters compares the writer of each series with the one that it has kept. Where they differ, decide returns what
// to keep, and must not call the shard. A writer of 0 is passed over.
func (sh *Shard) SwapWriters(name string, serials []uint64, writers []uint32, decide func(WriterChange) uint32) {
	sh.eachSlot(name, serials, func(t *tenant, first int, slots []uint32) {
		kept := sh.table.Writers()
		kept.Lock()
		defer kept.Unlock()
		var newestOf func(model.SeriesID) (int64, bool)
		for n, slot := range slots {
			switch i := first + n; {
			case writers[i] == 0 || kept.Has(slot, writers[i]): // If the slot is another series' by now, the batch is sent again.
			case !sh.table.Holds(slot, t.number, serials[i]):
				decide(WriterChange{Position: i, IsNew: true})
			default:
				if newestOf == nil {
					newestOf = sh.newestIn(t)
				}
				w := kept.At(slot)
				*w = decide(WriterChange{Position: i, Kept: *w, Newest: sh.table.Newest(slot), NewestOf: newestOf})
			}
		}
	})
}

func (sh *Shard) newestIn(t *tenant) func(model.SeriesID) (int64, bool) {
	return func(id model.SeriesID) (int64, bool) {
		slot, ok := sh.table.Find(t.number, id, seriestable.NoSlot)
		if !ok {
			return 0, false
		}
		return sh.table.Newest(slot), true
	}
}

// OldPoints returns the open period, and the positions of the series with a point whose time an earlier period may have
// too. minT is the batch's.
func (sh *Shard) OldPoints(name string, batch []model.Series, serials []uint64, minT int64) (period uint64, old []int) {
	var mayHaveAny bool
	sh.reading(func() {
		t := sh.tenants[name]
		period, mayHaveAny = sh.period.number, t != nil && minT <= t.earlierMaxT
	})
	if !mayHaveAny {
		return period, nil
	}
	sh.eachSlot(name, serials, func(t *tenant, first int, slots []uint32) {
		unseenMaxT := max(t.forgottenMaxT, sh.evictedMaxT.Load())
		for n, slot := range slots {
			newest := unseenMaxT
			if sh.table.Holds(slot, t.number, serials[first+n]) {
				newest = max(newest, sh.table.Newest(slot))
			}
			if oldest, _ := bounds(&batch[first+n]); oldest <= min(newest, t.earlierMaxT) {
				old = append(old, first+n)
			}
		}
	})
	return period, old
}

// Period returns the number of the open period.
func (sh *Shard) Period() (number uint64) {
	sh.reading(func() { number = sh.period.number })
	return number
}
