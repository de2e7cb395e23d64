package shard

import (
	"context"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/shard/chunkfile"
	"github.com/harborlight/tidemark/internal/shard/downsample"
	"github.com/harborlight/tidemark/internal/shard/head"
	"github.com/harborlight/tidemark/internal/shard/pair"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// Samples is one series' points, in order of time. No timestamp is in both T and
// Histograms. The histograms' Data may be kept.
type Samples struct {
	T          []int64
	V          []float64
	Histograms []model.Histogram
	// Skipped is empty unless some floats were downsampled. It then counts, for each of T, all that were left out before it.
	Skipped []int64
	// Disputed says that the series is a pair whose halves have different values for one time.
	Disputed bool
	// Room, if set, is told how many bytes a large series has come to take as it is read, and may forbid it.
	Room func(bytes int) error

	// pair is the buffer of ReadPair. Since the last Trim it has held pairBytes at most.
	pair      *pair.Pair
	pairBytes int
	// ahead has what ReadAhead has copied since the last Trim.
	ahead *readAhead
	// heldBytes is what the halves before the one that is being read take.
	heldBytes int
}

// A reader holds the buffers for one Read. A goroutine that reads series after series
// gets the same one back from the pool, with the pages of the last series still in it.
type reader struct {
	points, recent chunk.Points
	heads          headCopy // of the incarnation being read
	buffers        headCopy // what copyHeads fills
	ahead          *readAhead
	cursors        []table.Cursor
	sources        knownSources
	used           int // of the cursors, by the incarnation being read
	tenant         uint32
	serial         uint64
	key            chunkfile.Key
	maxT           int64   // of the span being read
	span           Samples // a WindowReader's buffer
	meter          chunk.Meter
	missed         misses
	deleted        tombstones // those that match the series
	labels         model.Labels
	witness        Samples // the buffer of readWitnesses
	downsampled    downsampledRead
}

// A headCopy is a series' streams, one for each head.
type headCopy struct {
	streams []byte
	ends    []streamEnd
}

// A streamEnd says where one head's part of a series' streams ends.
type streamEnd struct {
	offset int
	period uint64
}

// Read replaces the contents of into with the points that series i has in the span. For a pair, that is one window.
// It may wait for the bucket; see Yielder.
func (set *Set) Read(ctx context.Context, i int, into *Samples) error {
	return set.ReadFrom(ctx, i, math.MinInt64, into)
}

// ReadFrom is Read for the part of the span that begins at minT.
func (set *Set) ReadFrom(ctx context.Context, i int, minT int64, into *Samples) error {
	if set.IsPair(i) {
		return set.readOneWindow(ctx, i, minT, into)
	}
	r := set.store.readers.Get().(*reader)
	defer set.store.putReader(r)
	return set.read(ctx, r, i, minT, into)
}

// read is ReadFrom for one stored series.
func (set *Set) read(ctx context.Context, r *reader, i int, minT int64, into *Samples) error {
	l := set.latest(i)
	return set.readSpan(ctx, r, i, l, max(minT, set.f.shards[l.part].minT), set.f.sel.MaxT, into)
}

// readSpan is read for any span in which no point has expired.
func (set *Set) readSpan(ctx context.Context, r *reader, i int, l *incarnation, minT, maxT int64, into *Samples) error {
	r.deleted, r.maxT, r.ahead = nil, maxT, into.ahead
	r.meter = chunk.Meter{Room: into.Room, Beside: into.heldBytes}
	f := set.f
	p := &r.points
	p.T = into.T[:0]
	p.V = into.V[:0]
	p.H = nil
	p.Meter = &r.meter
	err := r.findTombstones(ctx, set, i)
	into.Skipped, into.Disputed = into.Skipped[:0], false
	r.downsampled.begin(&f.sel, minT, len(r.deleted) > 0 || l.id.IsDelta())
	if err == nil {
		err = r.readSeries(ctx, f, l, minT)
	}
	if err == nil && len(r.downsampled.runs) > 0 {
		err = p.NormalizeUnlessStopped(ctx)
	}
	if err == nil && len(r.downsampled.runs) > 0 && !r.addDownsampled(into, minT, maxT) {
		r.downsampled.need = downsample.Raw
		r.restart()
		err = r.readSeries(ctx, f, l, minT)
	}
	if err == nil {
		err = p.NormalizeUnlessStopped(ctx)
	}
	if err == nil {
		p.Clip(minT, maxT)
		if kept := 1 + f.sel.beforeLatest; f.sel.Latest && p.Len() > kept {
			p.Keep(p.Len()-kept, p.Len())
		}
		p.UnwrapReplacements()
	}
	if err == nil && !f.sel.KeepTallies {
		err = p.SumTallies(ctx)
	}
	if err != nil {
		p.T = p.T[:0]
		p.V = p.V[:0]
		p.H = nil
	}
	into.take(p)
	*p = chunk.Points{}
	return err
}

// findTombstones leaves out those that the served blocks are purged of. Only index files need them, until the next snapshot.
func (r *reader) findTombstones(ctx context.Context, set *Set, i int) (err error) {
	p := &set.f.shards[set.latest(i).part]
	if len(p.tombstones) == 0 {
		return nil
	}
	_, served := p.lists()
	if stones := p.tombstones.after(served.Purged); len(stones) > 0 {
		r.labels = set.StoredLabels(i, r.labels)
		r.deleted, err = stones.matching(ctx, nil, r.labels)
	}
	return err
}

// maxPooledPoints keeps the buffers of the largest series out of the pools, where no query accounts for them.
const maxPooledPoints = 256 << 10

func (s *Store) putReader(r *reader) {
	r.meter = chunk.Meter{}
	r.deleted, r.ahead, r.heads = nil, nil, headCopy{}
	if cap(r.recent.T)+cap(r.downsampled.points.T) <= maxPooledPoints && cap(r.buffers.streams) <= chunk.LargeRead {
		s.readers.Put(r)
	}
}

// Trim readies s for a pool.
func (s *Samples) Trim() {
	s.Room = nil
	s.ahead.reset()
	if s.pairBytes > chunk.LargeRead {
		s.pair = nil
	}
	s.pairBytes = 0
	clear(s.Histograms[:cap(s.Histograms)])
	if cap(s.T)+cap(s.Histograms) > maxPooledPoints {
		*s = Samples{}
	}
}

// Fill replaces the contents of s with the points that fill leaves in its argument.
func (s *Samples) Fill(fill func(*chunk.Points)) {
	points := chunk.Points{T: s.T[:0], V: s.V[:0]}
	fill(&points)
	s.Skipped = s.Skipped[:0]
	s.take(&points)
}

// AddTo appends the floats and the histograms to some points, in order of time.
func (s *Samples) AddTo(p *chunk.Points) {
	floats := chunk.Points{T: s.T, V: s.V}
	added := 0
	for _, h := range s.Histograms {
		earlier := floats.Until(h.T)
		p.Add(&floats, added, earlier)
		p.AddHistogram(h.T, h.Data)
		added = earlier
	}
	p.Add(&floats, added, floats.Len())
}

func (s *Samples) take(p *chunk.Points) {
	s.T = p.T
	s.V = p.V
	s.Histograms = s.Histograms[:0]
	if len(p.H) == 0 {
		return
	}
	s.T, s.V = s.T[:0], s.V[:0]
	for i, data := range p.H {
		if data != nil {
			s.Histograms = append(s.Histograms, model.Histogram{T: p.T[i], Data: data})
		} else {
			s.T = append(s.T, p.T[i])
			s.V = append(s.V, p.V[i])
		}
	}
}

// readSeries fills r.points with the points of an incarnation and those before it, in the order of the log.
func (r *reader) readSeries(ctx context.Context, f *finder, l *incarnation, minT int64) error {
	for {
		again, err := f.shards[l.part].settle(ctx, &r.missed, r.readIncarnations(ctx, f, l, minT))
		if !again {
			return err
		}
		r.restart()
	}
}

// restart forgets what has been read of a series.
func (r *reader) restart() {
	r.ahead = nil // Its files may be the ones that have been replaced.
	r.points.Reset()
	r.downsampled.reset()
	r.meter = chunk.Meter{Room: r.meter.Room, Beside: r.meter.Beside}
}

func (r *reader) readIncarnations(ctx context.Context, f *finder, l *incarnation, minT int64) error {
	if l.earlier >= 0 {
		if err := r.readIncarnations(ctx, f, &f.incarnations[l.earlier], minT); err != nil {
			return err
		}
	}
	p := &f.shards[l.part]
	var err error
	need := f.sel.needOf(minT, r.maxT, len(r.deleted) > 0)
	files, served, isCopied := r.ahead.find(p.Shard, l.key, need, &r.heads)
	if !isCopied {
		var within *meteredSpan
		if f.sel.narrow {
			within = &meteredSpan{minT, r.maxT, &r.meter}
		}
		files, served, err = r.copyHeads(p.Shard, l.slot, l.key, need, within, allPeriods)
	}
	if err == nil && f.sel.narrow {
		err = r.decodeHeadsWithin(minT, r.maxT, &r.meter)
	} else if err == nil {
		err = r.decodeHeads(ctx)
	}
	if err != nil {
		return err
	}
	maxT := r.maxT
	if f.sel.Latest {
		minT = max(minT, timeOfLatest(r.recent.T, maxT, f.sel.beforeLatest))
	} else if f.sel.FirstInstant != 0 {
		minT = max(minT, timeOfLatest(r.recent.T, min(maxT, f.sel.FirstInstant), 0))
	}
	r.begin(p.tenant, l.key)
	if err := r.readBlocks(ctx, p.Shard, served, &f.sel, l.lifetime, minT); err != nil {
		return err
	}
	if err := r.readChunkFiles(&r.points, files, minT, maxT); err != nil {
		return err
	}
	r.points.Add(&r.recent, 0, r.recent.Len())
	return nil
}

// needOf returns the points of a head that a read of some span needs.
func (sel *Selection) needOf(minT, maxT int64, hasDeletions bool) head.Need {
	switch {
	case sel.Downsampled != downsample.Raw:
		return head.All() // A point before the span may lie within a run of downsampled points, and so make that unfit.
	case hasDeletions: // The newest points may be among them.
	case sel.Latest:
		return head.Need{MinT: minT, Newest: 1 + sel.beforeLatest, Until: maxT}
	case sel.FirstInstant != 0:
		return head.Need{MinT: minT, Newest: 1, Until: min(maxT, sel.FirstInstant)}
	}
	return head.Need{MinT: minT}
}

// timeOfLatest returns a time from which on a head has its last point until maxT, and so many before it.
func timeOfLatest(times []int64, maxT int64, before int) int64 {
	for _, t := range slices.Backward(times) {
		if t > maxT {
			continue
		}
		if before == 0 {
			return t
		}
		maxT, before = t-1, before-1
	}
	return math.MinInt64
}

// reading runs a query's step under the shard's lock. A node survives a query that panics, so the
// lock must be released then too, or the partition could never apply another entry.
func (sh *Shard) reading(step func()) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	step()
}

// changing is reading for a step that changes the shard. After a panic there the replica halts, and must still be closed.
func (sh *Shard) changing(step func()) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	step()
}

const allPeriods = math.MaxUint64

// A meteredSpan is what head.Head.StreamWithin takes.
type meteredSpan struct {
	minT, maxT int64
	meter      *chunk.Meter
}

// copyHeads fills r.heads from the periods that are not sealed, up to the given one, with what is needed or else lies within
// a span. It returns the chunk files and the blocks that had all other points at that moment.
func (r *reader) copyHeads(
	sh *Shard, slot uint32, key seriestable.Key, need head.Need, within *meteredSpan, lastPeriod uint64,
) (_ []file, _ *history, err error) {
	c := &r.buffers
	c.streams, c.ends = c.streams[:0], c.ends[:0]
	var closed bool
	var files []file
	var served *history
	sh.reading(func() {
		closed = sh.closed
		files = sh.files[chunkFiles]
		served = sh.served
		if !sh.table.HasKey(slot, key) {
			return
		}
		for _, g := range sh.heads {
			switch {
			case g.period <= served.Sealed || g.period > lastPeriod:
				continue
			case within == nil:
				c.streams = g.StreamFor(c.streams, slot, need)
			case err == nil:
				c.streams, err = g.StreamWithin(c.streams, slot, within.minT, within.maxT, within.meter)
			}
			c.ends = append(c.ends, streamEnd{len(c.streams), g.period})
		}
	})
	if closed {
		return nil, nil, notOpen(sh.partition)
	}
	r.heads = *c
	return ofPeriods(files, served.Sealed+1, lastPeriod), served, err
}

// begin turns the reader to an incarnation.
func (r *reader) begin(tenant uint32, key seriestable.Key) {
	r.tenant = tenant
	r.serial = key.Serial()
	r.key = chunkfile.KeyOf(tenant, key)
	r.used = 0
}

// nextCursor hands out the cursors in turn, so that each table gets the one that it had for the series before.
func (r *reader) nextCursor() *table.Cursor {
	r.used++
	if r.used > len(r.cursors) {
		r.cursors = append(r.cursors, table.Cursor{})
	}
	return &r.cursors[r.used-1]
}

// readBlocks goes on past a block that is not in the cache, and notes it in r.missed.
func (r *reader) readBlocks(
	ctx context.Context, sh *Shard, served *history, sel *Selection, lifetime seriestable.Lifetime, minT int64,
) error {
	maxT := r.maxT
	first, last := lifetime.Bounds()
	for i, b := range served.blocks {
		if b.MaxT < minT || b.MinT > maxT {
			continue
		}
		known := r.sources.block(i, b, r.tenant)
		if !known.hasTenant {
			continue
		}
		cursor := r.nextCursor()
		if b.MaxT < first || b.MinT > last || sel.skips(b) {
			continue
		}
		from := r.points.Len()
		t, err := r.missed.open(ctx, sh, b, known.open)
		done := b.LossRecord
		if err == nil && b.LossRecord {
			err = checkLoss(cursor, t, r.key, minT, maxT)
		}
		if err == nil && !done && r.downsampled.mayUse(b) {
			done, err = r.readDownsampled(cursor, t, minT, maxT)
		}
		if err == nil && !done {
			err = chunkfile.Read(&r.points, cursor, t, r.key[:], minT, maxT)
		}
		if err == nil {
			r.deleted.erase(&r.points, from, b.Purged)
		} else {
			err = r.missed.note(sh, served, b, err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *reader) readChunkFiles(into *chunk.Points, list []file, minT, maxT int64) error {
	for i := range list {
		f := &list[i]
		if f.maxT < minT || f.minT > maxT || !r.sources.extent(i, f.Table, r.tenant).Overlaps(minT, maxT) {
			continue
		}
		cursor := r.nextCursor()
		if f.serial < r.serial {
			continue
		}
		from := into.Len()
		if err := chunkfile.Read(into, cursor, f.Table, r.key[:], minT, maxT); err != nil {
			return err
		}
		r.deleted.erase(into, from, f.period-1)
	}
	return nil
}
