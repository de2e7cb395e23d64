// Package slab keeps large slices of pointer-free values outside the Go heap,
// where the collector neither scans them nor counts them toward its next goal.
//
// A slice is grown only with Grow and given up only with Free. Capacities rise
// steeply, so growth rarely copies; the unused part is address space that was
// never touched, and costs no memory. Slices of up to a page stay on the heap.
// What every write touches is kept in a List instead.
//
// Elements must hold no pointers, and those past a slice's length must be zero.
package slab

import (
	"sync"
	"unsafe"
)

const (
	heapLimit   = 4 << 10
	copyAtOnce  = 4 << 20
	regionBytes = 256 << 20
)

// A Pool hands out address space and reuses what comes back. The zero Pool is
// ready, and safe for concurrent use.
type Pool struct {
	mu     sync.Mutex
	region []byte
	spare  map[int][][]byte
	lent   int

	pages pages
	// vacant stands in for the pages that Lists have vacated, and is never written.
	vacant [PageBytes / 8]uint64
}

// Grow returns s with a length of at least n. New elements are zero. As with
// append, the old slice must not be used again.
func Grow[T any](p *Pool, s []T, n int) []T {
	if n <= cap(s) {
		return s[:max(n, len(s))]
	}
	return move(p, s, n)
}

// Append returns s with more at its end.
func Append[T any](p *Pool, s []T, more ...T) []T {
	n := len(s)
	s = Grow(p, s, n+len(more))
	copy(s[n:], more)
	return s
}

func move[T any](p *Pool, s []T, n int) []T {
	size := sizeOf[T]()
	var moved []T
	if offHeap && n*size > heapLimit {
		b := p.take(class(n * size))
		moved = unsafe.Slice((*T)(unsafe.Pointer(&b[0])), len(b)/size)[:n]
	} else if offHeap {
		moved = make([]T, n, min(max(n, 2*cap(s)), heapLimit/size))
	} else {
		moved = make([]T, n, max(n, 2*cap(s)))
	}
	// A large slice is let go of as it is copied, or it would for a moment be there twice.
	for from, step := 0, max(1, copyAtOnce/size); from < len(s); from += step {
		to := from + copy(moved[from:], s[from:min(from+step, len(s))])
		if to < len(s) {
			release(s, from, to)
		}
	}
	Free(p, s)
	return moved
}

// Free gives the memory of s back to the operating system.
func Free[T any](p *Pool, s []T) {
	if b := mapped(s); b != nil {
		discard(b)
		p.give(b)
	} else if poison {
		clear(s)
	}
}

// release gives back the whole pages within s[from:to].
func release[T any](s []T, from, to int) {
	if b := mapped(s); b != nil {
		discardWithin(b, from*sizeOf[T](), to*sizeOf[T]())
	}
}

// discardWithin discards those of the system's pages that lie wholly within b[from:to]. One of them begins at b[0].
func discardWithin(b []byte, from, to int) {
	page := pageSize()
	if lo, hi := (from+page-1)/page*page, to/page*page; lo < hi {
		discard(b[lo:hi])
	}
}

// Bytes is the memory that the elements of s take.
func Bytes[T any](s []T) int64 { return int64(len(s) * sizeOf[T]()) }

// Lent counts the pages, and the slices outside the heap, that have not been freed.
func (p *Pool) Lent() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pages.mu.Lock()
	defer p.pages.mu.Unlock()
	return p.lent + p.pages.used
}

func sizeOf[T any]() int {
	var zero T
	return int(unsafe.Sizeof(zero))
}

// mapped returns all of the mapping behind s, or nil if s is on the heap.
func mapped[T any](s []T) []byte {
	bytes := cap(s) * sizeOf[T]()
	if !offHeap || bytes <= heapLimit {
		return nil
	}
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(s))), class(bytes))
}

// class rounds a size up to the next in which address space is handed out.
func class(bytes int) int {
	size := 64 << 10
	for size < bytes {
		if size < 1<<30 {
			size *= 32
		} else {
			size *= 2
		}
	}
	return size
}

func (p *Pool) take(size int) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lent++
	if spare := p.spare[size]; len(spare) > 0 {
		p.spare[size] = spare[:len(spare)-1]
		return spare[len(spare)-1]
	}
	if size > regionBytes/8 {
		return reserve(size)
	}
	if len(p.region) < size {
		p.region = reserve(regionBytes)
	}
	b := p.region[:size:size]
	p.region = p.region[size:]
	return b
}

func (p *Pool) give(b []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lent--
	if p.spare == nil {
		p.spare = map[int][][]byte{}
	}
	p.spare[len(b)] = append(p.spare[len(b)], b)
}
