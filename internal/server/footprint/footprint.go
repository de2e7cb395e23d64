// Package footprint measures the memory that this process needs, and tunes the garbage collector to keep the
// process within its limit.
//
// The resident size would overstate that memory, because it includes garbage. The Go heap would understate it,
// because it leaves out the shards' slabs and the program itself.
package footprint

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	// roomyHeap is how much garbage a node with memory to spare lets gather between
	// collections. The shards are outside the heap, which is therefore small and, at
	// the runtime's usual pace, collected several times a second.
	roomyHeap = 320 << 20
	// Marking takes a quarter of the processors, and on a full node that is when queues grow. So as the pressure on
	// them rises from busyFrom to busyAt, garbage may grow from the size of what is live to busyGarbage times that.
	busyFrom, busyAt, busyGarbage = 0.3, 0.6, 4
	// An outage's backlog raises both the pressure and what is live. So that garbage takes a node to rushGrowth times
	// its usual size at most, which is an average over usualPeriod.
	rushGrowth, usualPeriod = 1.3, 2 * time.Minute
	// A node of hugeFrom or more has its heap in huge pages, up to half of its memory and hugeHeap. A smaller one cannot
	// spare the untouched parts of such pages.
	hugeFrom, hugeHeap = 1 << 30, 4 << 30
	// recountEvery is how often a node that is short of memory collects, whether or not it allocates.
	recountEvery = 2 * time.Second
)

// A Gauge follows the footprint of a process that has one node, and may use so many bytes.
type Gauge struct {
	limit int64
	used  atomic.Int64
	// children is the most that the process's children may hold.
	children atomic.Int64

	pressure    float64
	percent     int64
	collectedAt time.Time
	// usual is the footprint with its garbage, as of averagedAt.
	usual      float64
	averagedAt time.Time
}

// Within returns a Gauge for a limit.
func Within(limit int64) *Gauge {
	if limit >= hugeFrom {
		preferHugePages(min(limit/2, hugeHeap))
	}
	g := &Gauge{limit: limit, collectedAt: time.Now(), usual: float64(limit / 4), averagedAt: time.Now()}
	g.Measure()
	return g
}

// Used returns the last measure, with the children as they are now. It is cheap, and safe for concurrent use.
func (g *Gauge) Used() int64 { return g.used.Load() + g.children.Load() }

// AccountChildren adds bytes, which may be negative, to what child processes may hold. It is safe for concurrent use.
func (g *Gauge) AccountChildren(bytes int64) { g.children.Add(bytes) }

// Free returns the limit less Used.
func (g *Gauge) Free() int64 { return max(0, g.limit-g.Used()) }

// SetPressure says for what fraction of the time work has lately waited for a processor. It is for Measure's goroutine.
func (g *Gauge) SetPressure(pressure float64) { g.pressure = pressure }

// garbagePercent is how much garbage may gather, beside so many live bytes. A busy node takes it only from the first half of its limit.
func (g *Gauge) garbagePercent(live int64) int64 {
	busy := min(max((g.pressure-busyFrom)/(busyAt-busyFrom), 0), 1)
	room := min(g.limit/2, int64(rushGrowth*g.usual)) - g.Used()
	garbage := max(min(roomyHeap, g.limit/32), min(int64(busy*busyGarbage*float64(live)), room))
	return max(100, 100*garbage/max(live, 16<<20))
}

// noteSize takes the size that the process will have just before its next collection.
func (g *Gauge) noteSize(bytes int64, now time.Time) {
	weight := min(1, now.Sub(g.averagedAt).Seconds()/usualPeriod.Seconds())
	g.usual, g.averagedAt = g.usual+weight*(float64(bytes)-g.usual), now
}

// Measure returns the footprint. It also tells the garbage collector how much of the limit is
// left for it, so that garbage is never what takes the process beyond. One goroutine at a time may call it.
func (g *Gauge) Measure() int64 {
	u := measure()
	// What counts as live is as old as the last collection, and a node that refuses work allocates too little to start one.
	if u.runtime+u.outside > g.limit/3*2 && time.Since(g.collectedAt) > recountEvery {
		g.collectedAt = time.Now()
		runtime.GC()
		u = measure()
	}
	// With no headroom at all, the collector would run without pause.
	debug.SetMemoryLimit(max(g.limit/100*85-u.outside-g.children.Load(), u.runtime+u.runtime/8))
	if p := g.garbagePercent(u.live); p != g.percent {
		g.percent = p
		debug.SetGCPercent(int(p))
	}
	g.used.Store(u.runtime + u.outside)
	g.noteSize(g.Used()+u.live*g.percent/100, time.Now())
	return g.Used()
}

type usage struct {
	// runtime is what Go would hold just after a collection, and live is the objects in that.
	runtime, live int64
	// outside is the resident memory that Go knows nothing of. It is 0 where there is no /proc.
	outside int64
}

func measure() usage {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/gc/heap/live:bytes"},
	}
	metrics.Read(samples)
	value := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	held := value(0) - value(1)
	free := value(2)
	objects := value(3)
	live := value(4)
	return usage{runtime: held - free - objects + live, outside: max(0, resident()-held), live: live}
}
