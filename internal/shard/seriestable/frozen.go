package seriestable

import "slices"

// A Frozen is a table's records as they were at one moment. Taking one copies none of them: the table saves a page of
// records for it just before it first changes one. Reading a Frozen counts as reading the table.
type Frozen struct {
	table *Table
	saved [][]Record // by page; nil while the table's own page will do
	runs  []run
}

// Freeze returns the records as they are now. Thaw should follow once they have been read.
func (r *Table) Freeze() *Frozen {
	for slot := uint32(0); r.frozen != nil && slot < uint32(len(r.frozen.saved))*recordsPerPage; slot += recordsPerPage {
		r.frozen.save(slot) // An earlier one may still be read, and will hear of no more changes.
	}
	r.frozen = &Frozen{table: r, saved: make([][]Record, len(r.inPage)), runs: slices.Clone(r.runs)}
	return r.frozen
}

// Thaw spares the table any more work for f. It counts as changing the table.
func (f *Frozen) Thaw() {
	if f.table.frozen == f {
		f.table.frozen = nil
	}
}

func (f *Frozen) save(slot uint32) {
	if page := slot / recordsPerPage; int(page) < len(f.saved) && f.saved[page] == nil {
		f.saved[page] = []Record{}
		if first := page * recordsPerPage; first < f.table.records.Len() {
			f.saved[page] = slices.Clone(f.table.records.From(first))
		}
	}
}

// at returns nil for a slot beyond the last.
func (f *Frozen) at(slot uint32) *Record {
	page, i := int(slot/recordsPerPage), int(slot%recordsPerPage)
	switch {
	case page >= len(f.saved):
	case i < len(f.saved[page]):
		return &f.saved[page][i]
	case f.saved[page] == nil && slot < f.table.records.Len():
		return f.table.records.At(slot)
	}
	return nil
}

// A Walk goes through the records of a Frozen in order of serial number. The table may change between its steps.
type Walk struct {
	frozen *Frozen
	runs   []run
	done   uint32 // of the first run
}

// Walk begins a walk.
func (f *Frozen) Walk() Walk { return Walk{frozen: f, runs: f.runs} }

// More reports whether there is a step left.
func (w *Walk) More() bool { return len(w.runs) > 0 }

// Step visits the records in at most so many slots.
func (w *Walk) Step(slots int, visit func(slot uint32, rec *Record)) {
	for ; slots > 0 && w.More(); slots-- {
		in := &w.runs[0]
		if rec := w.frozen.at(in.slot + w.done); rec != nil && rec.Key.Serial() == in.serial+uint64(w.done) {
			visit(in.slot+w.done, rec)
		}
		if w.done++; w.done == in.count {
			w.runs, w.done = w.runs[1:], 0
		}
	}
}
