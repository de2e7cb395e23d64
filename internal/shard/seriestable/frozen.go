package seriestable

import (
	"slices"

	"github.com/harborlight/tidemark/internal/shard/slab"
)

// A freezable is a list that can be read as it was at some moment. An element may be changed only through edit.
type freezable[T any] struct {
	slab.List[T]
	frozen *frozenList[T]
}

type frozenList[T any] struct {
	live  *slab.List[T]
	saved [][]T // by page; nil while the live page will do
}

func (l *freezable[T]) edit(i uint32) *T {
	if l.frozen != nil {
		l.frozen.save(i)
	}
	return l.At(i)
}

// occupy is edit for an element that may be beyond the end, or in a vacated page.
func (l *freezable[T]) occupy(pool *slab.Pool, i uint32) *T {
	l.Occupy(pool, i)
	return l.edit(i)
}

func (l *freezable[T]) freeze() *frozenList[T] {
	for page := 0; l.frozen != nil && page < len(l.frozen.saved); page++ {
		l.frozen.save(uint32(page) * l.PerPage()) // An earlier one may still be read, and will hear of no more changes.
	}
	l.frozen = &frozenList[T]{live: &l.List, saved: make([][]T, (l.Len()+l.PerPage()-1)/l.PerPage())}
	return l.frozen
}

func (l *freezable[T]) thaw(f *frozenList[T]) {
	if l.frozen == f {
		l.frozen = nil
	}
}

func (f *frozenList[T]) save(i uint32) {
	if page := i / f.live.PerPage(); int(page) < len(f.saved) && f.saved[page] == nil {
		f.saved[page] = []T{}
		if first := page * f.live.PerPage(); first < f.live.Len() {
			f.saved[page] = slices.Clone(f.live.From(first))
		}
	}
}

// at returns nil for an element beyond the last.
func (f *frozenList[T]) at(i uint32) *T {
	page, n := int(i/f.live.PerPage()), int(i%f.live.PerPage())
	switch {
	case page >= len(f.saved):
	case n < len(f.saved[page]):
		return &f.saved[page][n]
	case f.saved[page] == nil && i < f.live.Len():
		return f.live.At(i)
	}
	return nil
}

// A Frozen is a table's records as they were at one moment. Taking one copies none of them: the table saves a page
// for it just before it first changes one. Reading a Frozen counts as reading the table.
type Frozen struct {
	table *Table
	names *frozenList[name]
	rowOf *frozenList[uint32]
	rows  *frozenList[row]
	runs  []run
}

// Freeze returns the records as they are now. Thaw should follow once they have been read.
func (r *Table) Freeze() *Frozen {
	return &Frozen{r, r.names.freeze(), r.rowOf.freeze(), r.rows.freeze(), slices.Clone(r.runs)}
}

// Thaw spares the table any more work for f. It counts as changing the table.
func (f *Frozen) Thaw() {
	f.table.names.thaw(f.names)
	f.table.rowOf.thaw(f.rowOf)
	f.table.rows.thaw(f.rows)
}

// read reports whether a slot had the series with a serial number, and then fills rec.
func (f *Frozen) read(rec *Record, slot uint32, serial uint64) bool {
	number := f.rowOf.at(slot)
	if number == nil || *number == noRow {
		return false
	}
	in, own := f.rows.at(*number), f.names.at(slot)
	if in == nil || own == nil || in.serialOf(slot) != serial {
		return false // They are nil once the table has been freed.
	}
	rec.fill(slot, own, in)
	return true
}

// A Walk goes through the records of a Frozen in order of serial number. The table may change between its steps.
type Walk struct {
	frozen *Frozen
	runs   []run
	done   uint32 // of the first run
	record Record
}

// Walk begins a walk.
func (f *Frozen) Walk() Walk { return Walk{frozen: f, runs: f.runs} }

// More reports whether there is a step left.
func (w *Walk) More() bool { return len(w.runs) > 0 }

// Step visits the records in at most so many slots. Each is valid only during its visit.
func (w *Walk) Step(slots int, visit func(slot uint32, rec *Record)) {
	for ; slots > 0 && w.More(); slots-- {
		in := &w.runs[0]
		if w.frozen.read(&w.record, in.slot+w.done, in.serial+uint64(w.done)) {
			visit(in.slot+w.done, &w.record)
		}
		if w.done++; w.done == in.count {
			w.runs, w.done = w.runs[1:], 0
		}
	}
}
