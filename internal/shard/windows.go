package shard

import (
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/outline"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// A rule reads nearly the same window of the same series every 30 s. So the node keeps an outline of each series' last window.
// The next evaluation reads only the new points, which are in the head, and now and then a few more of the oldest.
//
// The invariant: an outline describes the points that its series has now, from the start of its window to its last listed point.
// It does not rest on the watermark. Whatever can change those points is noted in the tenant's rewrites, which are
// looked at before an outline is used, and again afterwards. Losing an outline costs one full read.

const (
	// windowsIdle is how long outlines last without being used. It suits groups that are evaluated every five minutes.
	windowsIdle = 6 * time.Minute
	// These are about what a table and one of its parts take beside their series.
	bytesPerTable, bytesPerPart = 512, 192
	bytesPerWindow              = int64(unsafe.Sizeof(keptWindow{}) + unsafe.Sizeof(seriestable.Key(0)))
)

// Windows keeps the windows of a node's rules within a budget. When that is used up, those in use stay, and further series are
// read in full. It is safe for concurrent use.
type Windows struct {
	clock  clock.Clock
	memory *budget.Pool

	mu     sync.Mutex
	tables map[windowsKey]*windowTable
}

// NewWindows returns a Windows that has none.
func NewWindows(c clock.Clock, memory *budget.Pool) *Windows {
	return &Windows{clock: c, memory: memory, tables: map[windowsKey]*windowTable{}}
}

// A windowsKey does not have the matchers, so both sides of a ratio share the outlines of the series that they have in common.
type windowsKey struct {
	// The replica label decides what some tombstones match.
	tenant, replicaLabel string
	Repeated
}

// Repeated names windows that are read again and again, each time a little later.
type Repeated struct {
	// Group is whoever asks. Its selectors are all read at about the same times.
	Group uint64
	// Revision is that of the tenant's settings. Points expire while its retention is lowered, and stay away when it is raised again.
	Revision      uint64
	Range, Offset int64
	Run           outline.Run
}

// A windowTable has one reader at a time.
type windowTable struct {
	inUse  bool          // under the lock of Windows
	usedAt time.Duration // likewise
	bytes  int64
	parts  []*windowPart
}

// A windowPart is what a table has of one partition.
type windowPart struct {
	partition model.Partition
	// rewrites are those of the shard that was read, and count is as far as they have been looked at.
	rewrites *rewrites
	count    uint64
	// end is that of the window that was last asked for.
	end     int64
	keys    []seriestable.Key // in order
	windows []keptWindow
}

// A keptWindow is the outline of the window with some end. The zero value has none.
type keptWindow struct {
	end int64
	outline.Packed
	// isClosed says that the series had left memory, so that nothing can have been added to it since.
	isClosed bool
}

// grow takes memory for windows of some range. The short ones, which gain least, leave half of the budget to the others.
func (w *Windows) grow(tenant string, windowRange, bytes int64) bool {
	const short = 5 * 60_000
	return (windowRange > short || w.memory.Used()+bytes <= w.memory.Size()/2) && w.memory.Take(budget.Holder{Tenant: tenant}, bytes)
}

// take returns nil if the table is in use, or if there is none and may be none.
func (w *Windows) take(key windowsKey, mayCreate bool) *windowTable {
	w.mu.Lock()
	defer w.mu.Unlock()
	t := w.tables[key]
	if t == nil && mayCreate && w.grow(key.tenant, key.Range, bytesPerTable) {
		t = &windowTable{bytes: bytesPerTable}
		w.tables[key] = t
	}
	if t == nil || t.inUse {
		return nil
	}
	t.inUse, t.usedAt = true, w.clock.Mono()
	return t
}

func (w *Windows) putBack(t *windowTable) {
	w.mu.Lock()
	defer w.mu.Unlock()
	t.inUse = false
}

// Trim drops what is idle, and more while the budget has shrunk below what is kept.
func (w *Windows) Trim() {
	w.mu.Lock()
	defer w.mu.Unlock()
	now, excess := w.clock.Mono(), w.memory.Used()-w.memory.Size()
	for key, t := range w.tables {
		if !t.inUse && (excess > 0 || now-t.usedAt > windowsIdle) {
			w.memory.Give(budget.Holder{Tenant: key.tenant}, t.bytes)
			excess -= t.bytes
			delete(w.tables, key)
		}
	}
}

// isNear reports whether two windows may be those of neighbouring evaluations.
func isNear(end, other int64) bool { return max(end-other, other-end) <= windowsIdle.Milliseconds() }

// follow drops the outlines of the series that have been rewritten. It needs the shard's lock for reading.
func (p *windowPart) follow(r *rewrites) {
	var changed []seriestable.Key
	isKnown := p.rewrites == r
	if isKnown {
		changed, isKnown = r.since(p.count)
	}
	if !isKnown {
		clear(p.windows)
	}
	for _, key := range changed {
		if i, ok := slices.BinarySearch(p.keys, key); ok {
			p.windows[i] = keptWindow{}
		}
	}
	p.rewrites, p.count = r, r.count.Load()
}

// add makes room for some more series, which are in order, if resize allows the change in bytes. It drops those that nobody reads.
func (p *windowPart) add(keys []seriestable.Key, isRead func(i int) bool, resize func(bytes int64) bool) {
	stays := func(i int) bool { return isRead(i) || isNear(p.windows[i].end, p.end) }
	n := len(keys)
	for i := range p.keys {
		if stays(i) {
			n++
		}
	}
	if !resize(bytesPerWindow * int64(n-len(p.keys))) {
		return
	}
	merged, windows := make([]seriestable.Key, 0, n), make([]keptWindow, n)
	for i, key := range p.keys {
		for ; len(keys) > 0 && keys[0] < key; keys = keys[1:] {
			merged = append(merged, keys[0])
		}
		if stays(i) {
			windows[len(merged)] = p.windows[i]
			merged = append(merged, key)
		}
	}
	p.keys, p.windows = append(merged, keys...), windows
}
