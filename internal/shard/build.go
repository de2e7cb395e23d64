package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/shard/chunkfile"
	"github.com/harborlight/tidemark/internal/shard/diskindex"
	"github.com/harborlight/tidemark/internal/shard/head"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// A source is what blocks are built from: a period when sealing, and other blocks when merging.
type source interface {
	// list adds a tenant's series, in any order and perhaps more than once.
	list(ctx context.Context, t *tenant, into *seriesList) error
	// read appends at least a series' points in [minT, maxT], less the deleted ones, in the order of the log. Series are read in order of key.
	read(ctx context.Context, t *tenant, s *listedSeries, minT, maxT int64, into *chunk.Points) error
	periods() block.Periods
}

// build writes the unexpired points of a source to new blocks, one for each retention and
// window. The result must be released. The kind is that of the work, for the node's Guard.
func (c *compaction) build(kind string, from source) (*history, error) {
	if err := c.checkBucket(); err != nil {
		return nil, err
	}
	byRetention := map[time.Duration][]*tenant{}
	for _, t := range c.tenants {
		retention := c.retentions[t.number].Duration
		byRetention[retention] = append(byRetention[retention], t)
	}
	built := &history{List: &block.List{}}
	for _, retention := range slices.Sorted(maps.Keys(byRetention)) {
		b := builder{compaction: c, kind: kind, from: from, retention: retention, writers: map[block.Window]*block.Writer{}}
		if err := b.run(byRetention[retention], built); err != nil {
			built.release()
			return nil, err
		}
	}
	for _, m := range built.Blocks {
		m.Periods = from.periods()
	}
	slices.SortStableFunc(built.Blocks, func(a, b *block.Meta) int { return cmp.Compare(a.MinT, b.MinT) })
	return built, nil
}

// A builder writes the blocks of one retention in a single pass, with a writer open for each window.
type builder struct {
	*compaction
	kind         string
	from         source
	retention    time.Duration
	writers      map[block.Window]*block.Writer
	points, part chunk.Points
	meter        chunk.Meter
	// firsts is for the tenant that is being sealed, and nil in any other work.
	firsts *firstValues
}

func (b *builder) run(tenants []*tenant, into *history) error {
	defer func() {
		for _, w := range b.writers {
			w.Abort()
		}
	}()
	for _, t := range tenants {
		w := crashguard.Work{Kind: b.kind, Tenant: t.name, Name: fmt.Sprint("partition ", b.partition), CanWait: true}
		if err := b.store.cfg.Guard.Run(b.ctx, w, func(context.Context) error { return b.addTenant(t) }); err != nil {
			return err
		}
	}
	for window, w := range b.writers {
		delete(b.writers, window)
		meta, bytes, err := w.Finish()
		if err != nil {
			return err
		}
		meta.Purged = b.closed
		into.Blocks = append(into.Blocks, meta)
		into.blocks = append(into.blocks, &sealedBlock{Meta: meta, bytes: bytes})
		b.store.metrics.writtenBytes.WithLabelValues("block").Add(float64(meta.Size))
	}
	return nil
}

func (b *builder) addTenant(t *tenant) error {
	minT, maxT := int64(math.MinInt64), int64(math.MaxInt64)
	if b.within != nil {
		span, wanted := b.within[t.number]
		if !wanted {
			return nil
		}
		minT, maxT = span.minT, span.maxT
	}
	list := seriesList{view: t.index.View(), positions: map[seriestable.Key]int{}, scratch: b.scratchTable}
	defer list.close()
	if err := b.from.list(b.ctx, t, &list); err != nil {
		return err
	}
	list.sort()
	minT = max(minT, b.cutoffFor(t, &list))
	b.firsts = b.newFirstValues(t, &list)
	stones := b.tombstones.overlapping(t.name, minT, maxT)
	var deleted tombstones
	for i := range list.series {
		s := &list.series[i]
		if len(stones) > 0 {
			labels, err := list.labelsOf(s.Key)
			if err == nil {
				deleted, err = stones.matching(b.ctx, deleted[:0], labels)
			}
			if err != nil {
				return withoutDamage(err)
			}
		}
		s.deleted = deleted
		first, last := s.Lifetime.Bounds()
		if err := b.copySeries(t, s, max(first, minT), min(last, maxT)); err != nil {
			return err
		}
	}
	for _, w := range b.writers {
		if err := w.EndTenant(b.ctx, t.number, t.name, list.labelsOf, b.scratchTable); err != nil {
			return withoutDamage(err)
		}
	}
	return nil
}

// maxSliceBytes bounds the memory in which a series is decoded. Points that compress well could otherwise fill a node.
const maxSliceBytes = 32 << 20

var errSliceTooLarge = errors.New("too many points to decode at once")

func limitSlice(bytes int) error {
	if bytes > maxSliceBytes {
		return errSliceTooLarge
	}
	return nil
}

// copySeries writes a series' points in [minT, maxT]. If they are too many, it does each half of that time in turn.
func (b *builder) copySeries(t *tenant, s *listedSeries, minT, maxT int64) error {
	if minT > maxT || b.ctx.Err() != nil {
		return b.ctx.Err()
	}
	b.meter = chunk.Meter{}
	if minT < maxT {
		b.meter.Room = limitSlice
	}
	b.points.Reset()
	b.points.Meter = &b.meter
	err := b.from.read(b.ctx, t, s, minT, maxT, &b.points)
	if err == nil {
		b.points.Normalize()
		b.points.Clip(minT, maxT)
		err = b.dropSecondValues(t, s)
	}
	if errors.Is(err, errSliceTooLarge) {
		middle := minT + int64(uint64(maxT-minT)/2)
		if err := b.copySeries(t, s, minT, middle); err != nil {
			return err
		}
		return b.copySeries(t, s, middle+1, maxT)
	}
	if err != nil {
		return err
	}
	if err := b.recordLoss(t, s); err != nil {
		return err
	}
	return b.addSeries(t, &s.Series)
}

// addSeries divides b.points among the windows.
func (b *builder) addSeries(t *tenant, s *diskindex.Series) error {
	for from := 0; from < b.points.Len(); {
		window := b.policy.WindowOf(b.points.T[from], b.now, b.retention)
		to := from + window.Count(b.points.T[from:])
		w := b.writers[window]
		if w == nil {
			out, err := b.blocks.Create(b.next.NewName())
			if err != nil {
				return err
			}
			w = b.store.newBlock(out, b.retention, b.served.Serial, b.policy.IsClosed(window, b.now), true)
			b.writers[window] = w
		}
		b.part.Reset()
		b.part.Add(&b.points, from, to)
		if err := w.Add(t.number, s, &b.part); err != nil {
			return err
		}
		b.next.Serial = max(b.next.Serial, s.Key.Serial())
		from = to
	}
	return nil
}

// A periodSource reads a period that has ended. Snapshots may move its points from heads to
// files, and its series from memory to index files, so it reads them as a query does.
type periodSource struct {
	*Shard
	period uint64
	reader reader
	// lost has the ends of each span of time in which the last read could not get its series' points.
	lost chunk.Points
	// earlier, if set, has the blocks of all the periods before this one.
	earlier *earlierBlocks
}

func (p *periodSource) periods() block.Periods { return block.Periods{First: p.period, Last: p.period} }

func (p *periodSource) list(ctx context.Context, t *tenant, into *seriesList) error {
	p.listMemory(into)
	for {
		p.mu.RLock()
		closed := p.closed
		files := p.files[indexFiles]
		p.mu.RUnlock()
		if closed {
			return notOpen(p.partition)
		}
		var err error
		for _, f := range files {
			if err == nil && f.period >= p.period && f.overlaps(t.number, math.MinInt64, math.MaxInt64) {
				err = p.listFile(ctx, t, f, into)
			}
		}
		if !errors.Is(err, fs.ErrClosed) {
			return err
		}
	}
}

// listMemory begins an empty list.
func (p *periodSource) listMemory(into *seriesList) {
	docs := into.view.Owned(nil, p.partition)
	into.series = make([]listedSeries, 0, len(docs))
	var refs []index.Ref
	for some := range slices.Chunk(docs, seriesPerLock) {
		refs = into.view.Refs(refs[:0], some)
		p.reading(func() {
			for i, ref := range refs {
				if p.table.HasKey(ref.Slot, ref.Key) {
					rec := p.table.Get(ref.Slot)
					series := diskindex.Series{Key: rec.Key, ID: rec.ID, Lifetime: rec.Lifetime}
					into.series = append(into.series, listedSeries{Series: series, slot: ref.Slot, doc: some[i]})
				}
			}
		})
	}
	into.sort()
	into.inMemory = len(into.series)
}

func (p *periodSource) read(_ context.Context, t *tenant, s *listedSeries, minT, maxT int64, into *chunk.Points) error {
	if s.Key == unknownSeries {
		p.loseUnknown(s, minT, maxT)
		return nil
	}
	r := &p.reader
	r.deleted = s.deleted
	for {
		files, _, err := r.copyHeads(p.Shard, s.slot, s.Key, head.Need{}, &meteredSpan{minT, maxT, into.Meter}, p.period)
		if err == nil {
			err = r.decodeHeadsWithin(minT, maxT, into.Meter)
		}
		if err != nil {
			return err
		}
		r.begin(t.number, s.Key)
		into.Reset()
		err = p.readFiles(into, files, minT, maxT)
		if !errors.Is(err, fs.ErrClosed) {
			into.Add(&r.recent, 0, r.recent.Len())
			return err
		}
	}
}

// A blockSource reads some blocks from beginning to end.
type blockSource struct {
	*compaction
	inputs  []*sealedBlock
	tables  []*table.Table // each is opened when it is first needed
	cursors []table.Cursor
	// replaced are the served blocks that the outputs stand for.
	replaced []*block.Meta
}

func (c *compaction) blockSource(inputs []*block.Meta) *blockSource {
	var blocks []*sealedBlock
	for _, m := range inputs {
		at := slices.IndexFunc(c.served.Blocks, func(served *block.Meta) bool { return served.Name == m.Name })
		blocks = append(blocks, c.served.blocks[at])
	}
	return c.sourceOf(blocks, inputs)
}

func (c *compaction) sourceOf(inputs []*sealedBlock, replaced []*block.Meta) *blockSource {
	s := &blockSource{compaction: c, inputs: inputs, tables: make([]*table.Table, len(inputs)), cursors: make([]table.Cursor, len(inputs)), replaced: replaced}
	for i, b := range inputs {
		if !b.bytes.IsLocal() {
			s.cursors[i].KeepReferred(maxKeptTimesBytes / len(inputs))
		}
	}
	return s
}

// maxKeptTimesBytes bounds the shared times that a blockSource holds, so as not to fetch them from the bucket for every metric.
const maxKeptTimesBytes = 128 << 20

func (s *blockSource) periods() block.Periods { return block.PeriodsOf(s.replaced) }

func (s *blockSource) open(ctx context.Context, i int) (_ *table.Table, err error) {
	if b := s.inputs[i]; s.tables[i] == nil {
		s.tables[i], err = table.OpenReader(b.Name, b.bytes.Stream(ctx), b.Size, b.FooterChecksum)
	}
	return s.tables[i], err
}

func (s *blockSource) list(ctx context.Context, t *tenant, into *seriesList) error {
	for i, b := range s.inputs {
		if !b.Overlaps(t.number, s.retentions[t.number].Cutoff, math.MaxInt64) {
			continue
		}
		index, err := s.open(ctx, i)
		if err == nil {
			err = into.addFrom(ctx, index, t.number)
		}
		if err != nil {
			return s.explain(s.served, b, err)
		}
	}
	return nil
}

func (s *blockSource) read(_ context.Context, t *tenant, series *listedSeries, minT, maxT int64, into *chunk.Points) error {
	key := chunkfile.KeyOf(t.number, series.Key)
	first, last := series.Lifetime.Bounds()
	for i, b := range s.inputs {
		if !b.Overlaps(t.number, max(minT, first), min(maxT, last)) {
			continue
		}
		from := into.Len()
		if err := chunkfile.Read(into, &s.cursors[i], s.tables[i], key[:], minT, maxT); err != nil {
			return s.explain(s.served, b, err)
		}
		series.deleted.erase(into, from, b.Purged)
	}
	return nil
}
