//go:build !linux || race

package slab

// The race detector sees only the Go heap, and only Linux promises that discarded
// pages read as zero. Here every slice stays on the heap, and is wiped when freed
// so that a use after Free shows.
const (
	offHeap = false
	poison  = true
)

func pageSize() int           { return heapLimit }
func reserve(size int) []byte { return make([]byte, size) }
func discard(b []byte)        { clear(b) }
func collapse([]byte)         {}
func adviseHuge([]byte, bool) {}
