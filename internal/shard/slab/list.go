package slab

import (
	"unsafe"

	"github.com/harborlight/tidemark/internal/prefetch"
)

// A List is an array in pages. Unlike a slice it never moves as it grows, and what it frees is at once of use to any other
// List. It takes one more step to reach an element, but that seldom misses the processor's cache of addresses.
//
// The zero List is empty. One of less than half a page stays on the heap, where it does move.
type List[T any] struct {
	pages    []unsafe.Pointer
	len, cap uint32
}

// PerPage is how many elements lie side by side, from each multiple of it on.
func (l *List[T]) PerPage() uint32 {
	var zero T
	return uint32(PageBytes / unsafe.Sizeof(zero))
}

// Len counts the elements.
func (l *List[T]) Len() uint32 { return l.len }

// At returns an element, which is valid until the length changes.
func (l *List[T]) At(i uint32) *T {
	var zero T
	if i >= l.len {
		panic("slab: index out of range")
	}
	perPage := PageBytes / unsafe.Sizeof(zero)
	return (*T)(unsafe.Add(l.pages[uintptr(i)/perPage], uintptr(i)%perPage*unsafe.Sizeof(zero)))
}

// From returns the elements from i to the end of its page, or of the list.
func (l *List[T]) From(i uint32) []T {
	return unsafe.Slice(l.At(i), min(l.PerPage()-i%l.PerPage(), l.len-i))
}

// BytesFrom is From for a list of bytes, and is small enough to be inlined.
func BytesFrom(l *List[byte], i uint32) []byte {
	start := i / PageBytes * PageBytes
	return unsafe.Slice((*byte)(l.pages[i/PageBytes]), min(PageBytes, l.len-start))[i-start:]
}

// Prefetch begins to fetch an element into the processor's cache, if there is such an element.
func (l *List[T]) Prefetch(i uint32) {
	if i < l.len {
		element := l.At(i)
		prefetch.Bytes(unsafe.Pointer(element), unsafe.Sizeof(*element))
	}
}

// PrefetchAll is Prefetch for some elements. It is quickest if they are neighbours, in any order.
func (l *List[T]) PrefetchAll(some []uint32) {
	first, last := l.len, uint32(0)
	for _, i := range some {
		first, last = min(first, i), max(last, i)
	}
	if last >= l.len || last-first >= 2*uint32(len(some)) {
		for _, i := range some {
			l.Prefetch(i)
		}
		return
	}
	l.PrefetchRun(first, last+1-first)
}

// PrefetchRun is Prefetch for so many elements from the first on.
func (l *List[T]) PrefetchRun(first, count uint32) {
	for end := min(first+count, l.len); first < end; {
		element, n := l.At(first), min(end-first, l.PerPage()-first%l.PerPage())
		prefetch.Bytes(unsafe.Pointer(element), uintptr(n)*unsafe.Sizeof(*element))
		first += n
	}
}

// Grow makes the length at least n. New elements are zero.
func (l *List[T]) Grow(p *Pool, n uint32) {
	if n > l.cap {
		l.reserve(p, n)
	}
	l.len = max(l.len, n)
}

func (l *List[T]) isOnHeap() bool { return l.cap < l.PerPage() }

func (l *List[T]) reserve(p *Pool, n uint32) {
	if l.isOnHeap() {
		var first []T
		if room := max(n, 2*l.cap); room <= l.PerPage()/2 {
			first = make([]T, room)
		} else {
			first = unsafe.Slice((*T)(p.pages.take()), l.PerPage())
		}
		if l.len > 0 {
			copy(first, l.From(0))
		}
		l.pages, l.cap = append(l.pages[:0], unsafe.Pointer(&first[0])), uint32(len(first))
	}
	for ; l.cap < n; l.cap += l.PerPage() {
		if l.cap+l.PerPage() < l.cap {
			panic("slab: the list is full")
		}
		l.pages = append(l.pages, p.pages.take())
	}
}

// Truncate makes the length at most n. If that is within a page, the rest of the page must be zero.
func (l *List[T]) Truncate(p *Pool, n uint32) {
	l.len = min(l.len, n)
	for ; l.cap-l.len >= l.PerPage(); l.cap -= l.PerPage() {
		l.Vacate(p, l.cap-1)
		l.pages = l.pages[:len(l.pages)-1]
	}
	if l.len == 0 {
		*l = List[T]{}
	}
}

// Vacate frees the page of element i. All of its elements then read as zero, and none may be written before Occupy.
func (l *List[T]) Vacate(p *Pool, i uint32) {
	if page := &l.pages[i/l.PerPage()]; l.isOnHeap() {
		clear(l.From(0))
	} else if *page != unsafe.Pointer(&p.vacant) {
		p.pages.give(*page)
		*page = unsafe.Pointer(&p.vacant)
	}
}

// Occupy makes element i one that may be written, wherever it is.
func (l *List[T]) Occupy(p *Pool, i uint32) *T {
	l.Grow(p, i+1)
	if page := &l.pages[i/l.PerPage()]; *page == unsafe.Pointer(&p.vacant) {
		*page = p.pages.take()
	}
	return l.At(i)
}

// Bytes is the memory that the elements take.
func (l *List[T]) Bytes() int64 { return int64(l.len) * int64(sizeOf[T]()) }

// Free empties the list.
func (l *List[T]) Free(p *Pool) { l.Truncate(p, 0) }
