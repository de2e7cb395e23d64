package shard

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/shard/diskindex"
	"github.com/harborlight/tidemark/internal/shard/downsample"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// Selection names series and a span of time.
type Selection struct {
	Tenant     string
	Partitions []model.Partition // distinct
	Matchers   []*labels.Matcher // none selects every series
	MinT, MaxT int64             // inclusive
	MaxSeries  int               // for Select; 0 is no limit
	// ReplicaLabel is the tenant's ha_replica_label, or empty. See bindSelector and NamesHalves.
	ReplicaLabel string
	// Neighbours, if set, knows where a target's other series are, beyond the Partitions.
	Neighbours Neighbours
	// Home, if set, has counts of active series leave out those that it puts in another partition.
	Home *Home
	// EndedBefore, unless it is 0, has them leave out those that Shard.Ended would count.
	EndedBefore int64
	// LateHalves are passed over after LateAfter. See pair.Pair.PassOver.
	LateHalves []uint64
	LateAfter  int64
	// Retention, unless it is 0, hides points in place of the Store's, which may be out of date.
	Retention time.Duration
	// SureTime, unless it is 0, is one Retention after the asking node's cutoff. It hides the points that have expired
	// by that node's timeline, even if a partition's clock has yet to get there.
	SureTime int64
	// MayRecur says that the matchers are a query's, so that it may pay to keep the series that they select.
	MayRecur bool
	// NeededLabels, unless it is nil, names the only labels that Set.NeededLabels must give. The metric's name
	// must be among them, and model.HalfLabel must not.
	NeededLabels []string
	// Latest makes Read give only a series' newest point in the span, which seldom needs the disk.
	Latest bool
	// FirstInstant, unless it is 0, lets Read leave out all but the newest of a series' points up to that time.
	FirstInstant int64
	// ForRule has pairs read with the knowledge of which points came late.
	ForRule bool
	// KeepTallies has Read give tallies as they are, among the histograms. It is for copying series, each half apart.
	KeepTallies bool
	// Downsampled lets Read give downsampled points where they meet this need.
	Downsampled downsample.Need
	// Spread, if set, calls f for each number below count, and may do so on several cores. Select uses it for very many series.
	Spread func(ctx context.Context, count int, f func(ctx context.Context, i int) error) error

	needsOnlyNames bool
	// beforeLatest is how many more points Latest keeps.
	beforeLatest  int
	withoutBlocks bool
	// forDeletion also finds the series that have expired, since a longer retention would show those again.
	forDeletion bool
	// passOver, if set, is told of the blocks whose points are only in the bucket, or lost, and those are not read.
	passOver func(*block.Meta)
	// narrow has a read hold only the heads' points that lie in its span, so that a shorter span takes less memory.
	narrow bool
	// wantsEvicted, if set, says whether Select has any use for a series that has left memory.
	wantsEvicted func(model.SeriesID) bool
	// wantsInMemory is the same for the others.
	wantsInMemory func(model.SeriesID) bool
	// oneIn, unless it is 0, says about how few of the matching series are wanted.
	oneIn int
}

// Thin has Select take only the wanted series, which are about one in so many, and pay for no others. It must want both halves of a pair, or neither.
func (sel *Selection) Thin(oneIn int, wants func(model.SeriesID) bool) {
	sel.oneIn, sel.wantsEvicted, sel.wantsInMemory = oneIn, wants, wants
}

func (sel *Selection) skips(b *sealedBlock) bool {
	if sel.passOver != nil && (b.LossRecord || !b.bytes.IsLocal()) {
		sel.passOver(b.Meta)
		return true
	}
	return sel.withoutBlocks
}

// bounded pays for the shard's own searches. Each holds only the few series that it wants, or some bytes for each match, which
// is about 1% of what those series take already. They serve writes and the log, which cannot do without them.
var bounded budget.Payer = budget.Unlimited{}

// A finder finds the series of one Selection, in memory and on disk. Its buffers
// are reused from query to query.
type finder struct {
	sel    Selection
	memory budget.Payer
	shards []selectedShard
	viewed bool
	view   index.View
	// The series in memory that match are those of kept, or if that is nil, of search.
	kept       *index.Kept
	keeper     *index.Keeper
	search     index.Search
	diskSearch diskindex.Search
	searchBuffers
	// matchers are the Selection's, for the on-disk indexes.
	matchers []regex.Matcher
	pairing  pairing
	selected
}

// A selectedShard is one partition of a Selection.
type selectedShard struct {
	*Shard
	tenant uint32 // the tenant's number there, once a series has been found
	cutoff int64  // the time before which points have expired
	minT   int64  // the Selection's, or the cutoff
	// tombstones are taken before any file or block is looked at, so they include all that those need.
	tombstones tombstones
}

// newFinder returns a finder that has no shards if the node has never held the tenant. It must be released.
func (s *Store) newFinder(sel Selection, memory budget.Payer) (*finder, error) {
	f := s.finders.Get().(*finder)
	f.sel, f.memory, f.keeper = sel, memory, s.keeper
	f.shards = f.shards[:0]
	f.matchers = regex.AppendMatchers(f.matchers[:0], sel.Matchers)
	retention := cmp.Or(sel.Retention, s.cfg.Retention(sel.Tenant))
	if sel.forDeletion {
		retention = 0
	}
	s.mu.RLock()
	ix := s.indexes[sel.Tenant]
	for _, p := range sel.Partitions {
		sh := s.shard(p)
		if sh == nil {
			s.mu.RUnlock()
			s.release(f)
			return nil, notOpen(p)
		}
		cutoff := sh.cutoff(retention, sel.SureTime)
		f.shards = append(f.shards, selectedShard{
			Shard: sh, cutoff: cutoff, minT: max(sel.MinT, cutoff),
			tombstones: sh.tombstones().overlapping(sel.Tenant, math.MinInt64, math.MaxInt64),
		})
	}
	s.mu.RUnlock()
	if ix == nil {
		f.shards = f.shards[:0]
		return f, nil
	}
	labelOf := func(tenant string) string { return cmp.Or(sel.ReplicaLabel, s.cfg.ReplicaLabel(tenant)) }
	for i := range f.shards {
		f.shards[i].tombstones = f.shards[i].tombstones.withReplicaLabels(labelOf)
	}
	f.view = ix.View()
	f.viewed = true
	return f, nil
}

// match looks a Selection up in the index, and pays so many bytes for each match. The finder must be released.
func (s *Store) match(ctx context.Context, sel Selection, memory budget.Payer, bytesEach int) (*finder, error) {
	f, err := s.newFinder(sel, memory)
	if err != nil || !f.viewed {
		return f, err
	}
	if err = f.finishDeletions(ctx); err == nil {
		err = f.lookUp(ctx)
	}
	if err == nil {
		err = f.reserve(bytesEach * f.matched())
	}
	if err != nil {
		s.release(f)
		return nil, err
	}
	return f, nil
}

func (f *finder) reserve(bytes int) error { return f.memory.Grow(int64(bytes)) }

func (f *finder) lookUp(ctx context.Context) (err error) {
	q := index.Query{Matchers: f.sel.Matchers, Labels: f.sel.NeededLabels, OnlyNames: f.sel.needsOnlyNames}
	if f.sel.MayRecur {
		if f.kept, err = f.keeper.Find(ctx, f.view, &f.search, q); f.kept != nil || err != nil {
			return err
		}
	}
	err = f.search.Match(ctx, f.view, f.sel.Partitions, f.sel.Matchers)
	if err == nil && f.sel.MayRecur {
		f.keeper.Note(f.view, q, f.matched())
	}
	return err
}

// matched counts the series in memory that the index has found.
func (f *finder) matched() (n int) {
	for i := range f.shards {
		n += len(f.docsOf(i))
	}
	return n
}

// docsOf returns the series of the ith shard that the index has found.
func (f *finder) docsOf(i int) []index.Doc {
	if f.kept == nil {
		return f.search.Of(i)
	}
	docs, _, _ := f.kept.Of(f.shards[i].partition)
	return docs
}

// mostPooledSeries bounds a pooled finder's buffers. Finders are in constant use, so each would come to keep those of the
// largest selection for good. Larger buffers have a pool of their own, which the collector empties once they are idle.
const mostPooledSeries = 8 << 10

// makeRoom empties a finder, which then has room for so many series.
func (s *Store) makeRoom(f *finder, series int) {
	if series > mostPooledSeries {
		if large, ok := s.largeSelections.Get().(*selected); ok {
			f.incarnations, f.series = large.incarnations, large.series
		}
	}
	f.incarnations, f.series = slices.Grow(f.incarnations[:0], series), slices.Grow(f.series[:0], series)
	f.labels, f.hasHalves = f.labels[:0], false
}

func (s *Store) release(f *finder) {
	if f.viewed {
		f.view.Close()
	}
	clear(f.shards)
	clear(f.matchers)
	f.sel, f.memory = Selection{}, nil
	f.view, f.kept = index.View{}, nil
	f.viewed = false
	if cap(f.incarnations) > mostPooledSeries {
		s.largeSelections.Put(&selected{incarnations: f.incarnations, series: f.series})
		f.incarnations, f.series = nil, nil
	}
	s.finders.Put(f)
}

// searchMemory calls visit, under the shard's lock, for each matching series of the
// ith shard that is in memory and has lived in the span, until it returns false.
func (f *finder) searchMemory(ctx context.Context, i int, visit func(doc index.Doc, slot uint32, rec *seriestable.Record) bool) error {
	docs, p := f.docsOf(i), &f.shards[i]
	return f.searchPlaces(ctx, i, 0, len(docs), &f.searchBuffers, func(n int, slot uint32, rec *seriestable.Record) bool {
		p.tenant = rec.Tenant
		return visit(docs[n], slot, rec)
	})
}

// searchBuffers are what one goroutine needs for searchPlaces.
type searchBuffers struct {
	refs   []index.Ref
	record seriestable.Record // the one that is being visited
}

// searchPlaces is searchMemory for the series from one place of docsOf up to another. The visitor is given each one's place.
// It changes nothing in the finder, so several may run at once.
func (f *finder) searchPlaces(
	ctx context.Context, i, from, to int, b *searchBuffers, visit func(n int, slot uint32, rec *seriestable.Record) bool,
) error {
	p := &f.shards[i]
	during := seriestable.Between(p.minT, f.sel.MaxT)
	for ; from < to; from += seriesPerLock {
		if err := ctx.Err(); err != nil {
			return err
		}
		refs := f.refsOf(i, from, min(from+seriesPerLock, to), b)
		slots := make([]uint32, 0, seriesPerLock)
		for _, ref := range refs {
			slots = append(slots, ref.Slot)
		}
		more := true
		p.reading(func() {
			p.table.Prefetch(slots)
			for j, ref := range refs {
				if more && p.table.ReadLiving(&b.record, ref.Slot, ref.Key, during) {
					more = visit(from+j, ref.Slot, &b.record)
				}
			}
		})
		if !more {
			return ErrTooManySeries
		}
	}
	return nil
}

// refsOf returns the Refs of some of the series of docsOf, until the buffers are next used.
func (f *finder) refsOf(i, from, to int, b *searchBuffers) []index.Ref {
	if f.kept == nil {
		b.refs = f.view.Refs(b.refs[:0], f.search.Of(i)[from:to])
		return b.refs
	}
	_, refs, _ := f.kept.Of(f.shards[i].partition)
	return refs[from:to]
}

// searchDisk must follow searchMemory, so that it has whatever left memory in the
// meantime. It may visit an incarnation again, and once for each block that has points
// of it, with its lifetime there. It fails if the shard is closed.
func (f *finder) searchDisk(ctx context.Context, i int, visit func(diskindex.Series) error) error {
	return f.searchIndexes(ctx, i, func(index *table.Table, q diskindex.Query, deleted tombstones) error {
		return f.findIn(ctx, index, q, deleted, visit)
	})
}

func (f *finder) findIn(ctx context.Context, index *table.Table, q diskindex.Query, deleted tombstones, visit func(diskindex.Series) error) error {
	return f.findKept(ctx, index, q, func(s diskindex.Series) error {
		if hidden, err := deleted.hide(ctx, &s); hidden || err != nil {
			return err
		}
		return visit(s)
	})
}

// An indexSearch reads one on-disk index, given the tombstones that concern it. It may be repeated.
type indexSearch func(index *table.Table, q diskindex.Query, deleted tombstones) error

// searchIndexes is searchDisk for any way of reading the blocks' indexes and the index files.
func (f *finder) searchIndexes(ctx context.Context, i int, search indexSearch) error {
	p := &f.shards[i]
	var missed misses
	searched := map[*sealedBlock]bool{}
	for p.evictedMaxT.Load() >= p.minT {
		again, err := p.settle(ctx, &missed, f.searchIndexesOnce(ctx, p, &missed, searched, search))
		if !again {
			return err
		}
	}
	return nil
}

func (f *finder) searchIndexesOnce(ctx context.Context, p *selectedShard, missed *misses, searched map[*sealedBlock]bool, search indexSearch) error {
	var t tenant
	p.mu.RLock()
	closed := p.closed
	known := p.tenants[f.sel.Tenant]
	if known != nil {
		t = *known
	}
	files := p.files[indexFiles]
	served := p.served
	p.mu.RUnlock()
	if closed {
		return notOpen(p.partition)
	}
	if known == nil {
		return nil
	}
	p.tenant = t.number
	q := diskindex.Query{Tenant: t.number, During: seriestable.Between(p.minT, f.sel.MaxT), Matchers: f.matchers}
	for _, b := range served.blocks {
		if !b.Overlaps(t.number, p.minT, f.sel.MaxT) || t.sealedMaxT < max(p.minT, b.MinT) || searched[b] || f.sel.skips(b) {
			continue
		}
		index, err := missed.open(ctx, p.Shard, b, b.open)
		if err == nil && b.LossRecord && !p.tombstones.haveDeletedTenant(b.Meta, t.number) {
			err = checkUnknownLoss(index, t.number)
		}
		if err == nil {
			err = search(index, q, p.tombstones.after(b.Purged))
		}
		searched[b] = err == nil
		if err := missed.note(p.Shard, served, b, err); err != nil {
			return err
		}
	}
	for i := 0; i < len(files) && !missed.retry; i++ {
		if files[i].overlaps(t.number, p.minT, f.sel.MaxT) {
			if err := search(files[i].Table, q, p.tombstones.after(files[i].period-1)); err != nil {
				return err
			}
		}
	}
	return nil
}
