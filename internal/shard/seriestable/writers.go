package seriestable

import "sync"

const writersPerPage = 256

// Writers has a number for each slot, by which a leader knows who wrote the series last. It is 0 for a new series, and
// is neither saved nor replicated. A page takes memory only once it is used, which remote write never does.
//
// Readers of the table may change it, if they hold its lock.
type Writers struct {
	sync.Mutex
	pages []*[writersPerPage]uint32
}

// Writers returns those of the table's slots.
func (r *Table) Writers() *Writers { return &r.writers }

// Has reports whether a slot, which may be NoSlot, has a number other than 0.
func (w *Writers) Has(slot, number uint32) bool {
	page := int(slot / writersPerPage)
	return page < len(w.pages) && w.pages[page] != nil && w.pages[page][slot%writersPerPage] == number
}

// At returns a slot's number.
func (w *Writers) At(slot uint32) *uint32 {
	page := int(slot / writersPerPage)
	if page >= len(w.pages) {
		w.pages = append(w.pages, make([]*[writersPerPage]uint32, page+1-len(w.pages))...)
	}
	if w.pages[page] == nil {
		w.pages[page] = new([writersPerPage]uint32)
	}
	return &w.pages[page][slot%writersPerPage]
}

func (w *Writers) clear(slot uint32) {
	if page := int(slot / writersPerPage); page < len(w.pages) && w.pages[page] != nil {
		w.pages[page][slot%writersPerPage] = 0
	}
}

// truncate frees the pages of the slots from end on.
func (w *Writers) truncate(end uint32) {
	kept := min(len(w.pages), int(end+writersPerPage-1)/writersPerPage)
	clear(w.pages[kept:])
	w.pages = w.pages[:kept]
}
