package shard

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/shard/head"
	"github.com/harborlight/tidemark/internal/shard/outline"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// A WindowReader reads the series of a Set with the help of their last windows. Different series may be read at the same time.
type WindowReader struct {
	owner *Windows
	table *windowTable
	set   *Set
	what  Repeated
	// The windows start from the set's MinT to lastStart, and end from firstEnd to its MaxT.
	lastStart, firstEnd int64
	movesOn             bool
	// parts has an element for each shard, and windows for each series. Either may be nil.
	parts   []*windowPart
	windows []*keptWindow
}

// Open returns a reader for windows that together make up the span of a set, and of which the last is spread later than the
// first. If movesOn, that first one is kept for the next time. The result is nil if nothing can be kept, and must otherwise be closed.
func (w *Windows) Open(set *Set, what Repeated, spread int64, movesOn bool) *WindowReader {
	sel := &set.f.sel
	if set.HasPairs() {
		return nil
	}
	table := w.take(windowsKey{sel.Tenant, sel.ReplicaLabel, what}, movesOn)
	if table == nil {
		return nil
	}
	r := &WindowReader{
		owner: w, table: table, set: set, what: what, lastStart: sel.MinT + spread, firstEnd: sel.MaxT - spread, movesOn: movesOn,
		parts: make([]*windowPart, len(set.f.shards)), windows: make([]*keptWindow, set.Len()),
	}
	for from, to := 0, 0; from < set.Len(); from = to {
		shard := set.latest(from).part
		for to < set.Len() && set.latest(to).part == shard {
			to++
		}
		if r.parts[shard] = r.partOf(&set.f.shards[shard]); r.parts[shard] != nil {
			r.match(r.parts[shard], from, to)
		}
	}
	return r
}

// Close also drops the partitions that another node has taken over.
func (r *WindowReader) Close() {
	r.table.parts = slices.DeleteFunc(r.table.parts, func(p *windowPart) bool {
		return r.movesOn && !isNear(p.end, r.firstEnd) && r.resize(-bytesPerPart-bytesPerWindow*int64(len(p.keys)))
	})
	r.owner.putBack(r.table)
}

// resize reports whether the table may take so many more bytes, and accounts for them.
func (r *WindowReader) resize(bytes int64) bool {
	tenant := r.set.f.sel.Tenant
	if bytes <= 0 {
		r.owner.memory.Give(budget.Holder{Tenant: tenant}, -bytes)
	} else if !r.owner.grow(tenant, r.what.Range, bytes) {
		return false
	}
	r.table.bytes += bytes
	return true
}

// partOf returns the outlines of a shard that are still true, or nil if none can be used.
func (r *WindowReader) partOf(sh *selectedShard) (p *windowPart) {
	sel := &r.set.f.sel
	if sh.minT != sel.MinT {
		return nil // The window's start is hidden by the retention.
	}
	if i := slices.IndexFunc(r.table.parts, func(p *windowPart) bool { return p.partition == sh.partition }); i >= 0 {
		p = r.table.parts[i]
	} else if r.movesOn && r.resize(bytesPerPart) {
		p = &windowPart{partition: sh.partition}
		r.table.parts = append(r.table.parts, p)
	} else {
		return nil
	}
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	// The set reads by the tombstones that it was selected with, and would not see a deletion that the rewrites count already.
	t, now := sh.tenants[sel.Tenant], sh.Shard.tombstones().overlapping(sel.Tenant, math.MinInt64, math.MaxInt64)
	if t == nil || !slices.EqualFunc(now, sh.tombstones, func(a, b *tombstone) bool { return a.period == b.period }) {
		return nil
	}
	p.follow(t.rewrites)
	if r.movesOn {
		t.rewrites.keepUntil(r.firstEnd)
		p.end = r.firstEnd
	}
	return p
}

// match finds the outlines of the series of one shard, which are in order of key.
func (r *WindowReader) match(p *windowPart, from, to int) {
	missing := r.find(p, from, to)
	if len(missing) == 0 || !r.movesOn {
		return
	}
	f := r.set.f
	compare := func(latest int32, key seriestable.Key) int { return cmp.Compare(f.incarnations[latest].key, key) }
	isRead := func(i int) bool {
		_, ok := slices.BinarySearchFunc(f.series[from:to], p.keys[i], compare)
		return ok
	}
	p.add(missing, isRead, r.resize)
	r.find(p, from, to)
}

func (r *WindowReader) find(p *windowPart, from, to int) (missing []seriestable.Key) {
	at := 0
	for i := from; i < to; i++ {
		l := r.set.latest(i)
		if l.earlier >= 0 || l.id.IsDelta() {
			continue
		}
		isKept := at < len(p.keys) && p.keys[at] == l.key
		if !isKept {
			var ahead int
			ahead, isKept = slices.BinarySearch(p.keys[at:], l.key)
			at += ahead
		}
		if isKept {
			r.windows[i] = &p.windows[at]
			at++
		} else {
			missing = append(missing, l.key)
		}
	}
	return missing
}

// Has reports whether series i can be read. The reader may be nil.
func (r *WindowReader) Has(i int) bool { return r != nil && r.windows[i] != nil }

// Prefetch is Set.Prefetch for Read, which mostly needs only the points since the last window.
func (r *WindowReader) Prefetch(i int) {
	need := r.set.need()
	if w := r.windows[i]; w != nil && w.end != 0 {
		need = head.Need{MinT: w.end}
	}
	r.set.prefetch(i, min(i+PrefetchBatch, r.set.Len()), need, nil)
}

// Read is Set.Read for a function that needs only the ends of each of the reader's Runs, and ignores stale markers. Unless the
// series has histograms, it may leave out the rest. It returns how many that are.
func (r *WindowReader) Read(ctx context.Context, i int, into *Samples) (leftOut int64, err error) {
	w, p := r.windows[i], outline.Points{T: into.T, V: into.V, Skipped: into.Skipped}
	ok, tookFiles := r.moveOn(ctx, i, &p, into.Room)
	if !ok {
		if err := r.set.Read(ctx, i, into); err != nil || len(into.Histograms) > 0 {
			return 0, err
		}
		p = outline.Points{T: into.T[:0], V: into.V[:0], Skipped: into.Skipped[:0]}
		p.Append(into.T, into.V)
	}
	// Packing costs as much as the rest, so an outline stays for a few windows while the head has all that it lacks.
	// A rule that is a few windows behind the rest of its group must not take their outlines back.
	stillServes := ok && !tookFiles && r.firstEnd-w.end < min(r.what.Range/4, windowsIdle.Milliseconds()/3)
	if r.movesOn && !stillServes && (w.end <= r.firstEnd || !isNear(w.end, r.firstEnd)) {
		if w.end, w.isClosed = r.firstEnd, !r.set.latest(i).inMemory; !w.Pack(&p, w.end, r.what.Run) {
			*w = keptWindow{}
		}
	}
	into.T, into.V, into.Skipped, into.Histograms = p.T, p.V, p.Skipped, into.Histograms[:0]
	return p.LeftOut(), nil
}

// moveOn makes the new windows' points out of the last one's outline. It reports false if they must be read in full, which
// also finds out whether an error concerns them.
func (r *WindowReader) moveOn(ctx context.Context, i int, p *outline.Points, room func(bytes int) error) (ok, tookFiles bool) {
	w, l, sel := r.windows[i], *r.set.latest(i), &r.set.f.sel
	if w.end == 0 || w.end > r.firstEnd || w.end < sel.MinT {
		return false, false
	}
	w.Unpack(p, w.end)
	reader := r.set.store.readers.Get().(*reader)
	defer r.set.store.putReader(reader)
	span := &reader.span
	span.Room = room
	defer span.Trim()
	read := func(minT, maxT int64) bool {
		ok := minT >= r.set.f.shards[l.part].cutoff && r.set.readSpan(ctx, reader, i, &l, minT, maxT, span) == nil
		tookFiles = tookFiles || reader.used > 0
		return ok && len(span.Histograms) == 0
	}

	next := sel.MinT
	if len(p.T) > 0 {
		next = max(next, p.T[len(p.T)-1]+1)
	}
	_, last := l.lifetime.Bounds()
	if from, to, found := p.Hole(sel.MinT, r.lastStart); found {
		l.lifetime = l.lifetime.Union(seriestable.Between(from, to)) // It covers only the set's span.
		if !read(from, to) {
			return false, false
		}
		whole := outline.Points{T: span.T[:0], V: span.V[:0], Skipped: span.Skipped[:0]}
		whole.Append(span.T, span.V)
		span.Skipped = whole.Skipped
		if !p.Fill(&whole) {
			return false, false
		}
		if _, _, found := p.Hole(sel.MinT, r.lastStart); found {
			return false, false
		}
	}
	p.DropBefore(sel.MinT)
	if hasEnded := w.isClosed && last <= w.end; !hasEnded {
		if !read(next, sel.MaxT) {
			return false, false
		}
		p.Append(span.T, span.V)
	}
	part := r.parts[l.part]
	return part.rewrites.count.Load() == part.count, tookFiles
}
