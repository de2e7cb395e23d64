// Package footprint measures the memory that this process can't do without.
//
// That is neither its resident size, which includes garbage and cached files,
// nor the Go heap, which leaves out the shards' slabs.
package footprint

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// Usage is the process's memory, in bytes.
type Usage struct {
	// Go is what the Go runtime would hold just after a collection.
	Go int64
	// Outside is the resident memory that the runtime knows nothing of. It is 0 where there is no /proc.
	Outside int64

	live int64
}

// Measure returns the present Usage.
func Measure() Usage {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/gc/heap/live:bytes"},
	}
	metrics.Read(samples)
	value := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	held, free, objects, live := value(0)-value(1), value(2), value(3), value(4)
	return Usage{Go: held - free - objects + live, Outside: max(0, anonymous()-held), live: live}
}

func anonymous() int64 {
	var size, resident, shared int64
	statm, err := os.ReadFile("/proc/self/statm")
	if err != nil {
		return 0
	}
	if _, err := fmt.Sscan(string(statm), &size, &resident, &shared); err != nil {
		return 0
	}
	return (resident - shared) * int64(os.Getpagesize())
}

// roomyHeap is how much garbage a node with memory to spare lets gather between
// collections. The shards are outside the heap, which is therefore small and, at
// the runtime's usual pace, collected several times a second.
const roomyHeap = 320 << 20

// hugeHeap is how much of such a node's heap is to be in huge pages. It has room for a surge.
const hugeHeap = 2 << 30

// recountEvery is how often a node that is short of memory collects, whether or not it allocates.
const recountEvery = 2 * time.Second

// Within returns a function that gives the process's footprint. Each call also
// tells the garbage collector how much of limit is left for it, so that garbage
// is never what takes the process beyond. It is for one node in a process of its own.
func Within(limit int64) func() int64 {
	if limit/32 >= roomyHeap {
		preferHugePages(hugeHeap)
	}
	var percent, collectedAt atomic.Int64
	began := time.Now()
	return func() int64 {
		u := Measure()
		// What counts as live is as old as the last collection, and a node that refuses work allocates too little to start one.
		if now := time.Since(began); u.Go+u.Outside > limit/3*2 && now-time.Duration(collectedAt.Load()) > recountEvery {
			collectedAt.Store(int64(now))
			runtime.GC()
			u = Measure()
		}
		// With no headroom at all, the collector would run without pause.
		debug.SetMemoryLimit(max(limit/10*9-u.Outside, u.Go+u.Go/4))
		if p := max(100, 100*min(roomyHeap, limit/32)/max(u.live, 16<<20)); percent.Swap(p) != p {
			debug.SetGCPercent(int(p))
		}
		return u.Go + u.Outside
	}
}
