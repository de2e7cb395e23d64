package shard

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/shard/diskindex"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// A batch names its series by their IDs, and the series table finds each one's current incarnation at once. But an
// earlier incarnation is only in the indexes, and a tombstone is matched against labels. Either takes a search of all
// the tenant's series, so this file first rules out that they matter.

// An idSearch names some series of a batch, and the span of their points.
type idSearch struct {
	tenant string
	// deltas says that all of the series are deltas. Otherwise none is.
	deltas     bool
	positions  map[model.SeriesID]int
	series     []model.Series
	minT, maxT int64
}

func (s *idSearch) add(series *model.Series, position int) {
	if s.positions == nil {
		s.positions = map[model.SeriesID]int{}
	}
	s.positions[series.ID] = position
	s.series = append(s.series, *series)
	minT, maxT := bounds(series)
	s.minT, s.maxT = min(s.minT, minT), max(s.maxT, maxT)
}

// selection selects all the tenant's series that may be among those wanted.
func (s *idSearch) selection(p model.Partition, minT, maxT int64) Selection {
	sel := Selection{Tenant: s.tenant, Partitions: []model.Partition{p}, MinT: minT, MaxT: maxT}
	if s.deltas {
		sel.Matchers = []*labels.Matcher{{Type: labels.MatchEqual, Name: model.TemporalityLabel, Value: model.Delta}}
	}
	return sel
}

// findByID returns a finder that has at least the given series, with all of their incarnations that reach into the
// span.
func (sh *Shard) findByID(ctx context.Context, s *idSearch) (*finder, error) {
	sel := s.selection(sh.partition, s.minT, s.maxT)
	sel.narrow = true
	sel.wantsEvicted = func(id model.SeriesID) bool {
		_, wanted := s.positions[id]
		return wanted
	}
	f, err := sh.store.newFinder(sel, bounded)
	if err != nil {
		return nil, err
	}
	// The series are looked up first. One that is forgotten meanwhile is then among the forgotten ones below.
	needsIndexes := !f.findKnown(s)
	if !needsIndexes {
		needsIndexes, err = sh.hasPast(ctx, s, f.shards[0].tombstones)
	}
	if !needsIndexes && err == nil {
		f.shards[0].tombstones = nil
		return f, nil
	}
	sh.store.release(f)
	if err != nil {
		return nil, err
	}
	return sh.store.findSeries(ctx, sel, bounded)
}

// findKnown looks series up in a finder's only shard, and reports whether all are known. They have no labels.
func (f *finder) findKnown(s *idSearch) (all bool) {
	if len(f.shards) == 0 {
		return false
	}
	p := &f.shards[0]
	f.incarnations, f.series = f.incarnations[:0], f.series[:0]
	for some := range slices.Chunk(s.series, seriesPerLock) {
		p.reading(func() {
			t := p.tenants[s.tenant]
			for i := 0; t != nil && i < len(some); i++ {
				if slot, ok := p.table.Find(t.number, some[i].ID, 0); ok {
					rec := p.table.Get(slot)
					p.tenant = t.number
					f.series = append(f.series, int32(len(f.incarnations)))
					f.incarnations = append(f.incarnations,
						incarnation{id: rec.ID, key: rec.Key, lifetime: rec.Lifetime, slot: slot, inMemory: true, earlier: -1})
				}
			}
		})
	}
	f.sortByKey(f.series)
	return len(f.series) == len(s.series)
}

// hasPast reports whether a deletion or an earlier incarnation may concern a point of the series.
func (sh *Shard) hasPast(ctx context.Context, s *idSearch, stones tombstones) (bool, error) {
	for _, stone := range stones.overlapping(s.tenant, s.minT, s.maxT) {
		if named, err := sh.WouldDelete(ctx, &stone.Deletion, s.series); named || err != nil {
			return named, err
		}
	}
	var t tenant
	sh.reading(func() { t = *cmp.Or(sh.tenants[s.tenant], &t) })
	switch {
	case t.forgotten == nil:
		return false, notOpen(sh.partition)
	case s.minT > max(t.forgottenMaxT, sh.evictedMaxT.Load()):
		return false, nil
	}
	list, err := t.forgotten.list(sh, s)
	isNeeded := func(m *block.Meta) bool { return m.Overlaps(t.number, s.minT, s.maxT) }
	return slices.ContainsFunc(list.unread, isNeeded) || slices.ContainsFunc(s.series, list.ends.mayReach), err
}

// forgottenSeries says when each of a tenant's forgotten series ended, for the few runs of days that batches have
// lately asked about. It is replaced whenever the shard forgets series. An import, or a sender that works off a
// backlog, thus causes one search every few minutes, and not one for each batch.
type forgottenSeries struct {
	mu    sync.Mutex
	lists map[forgottenKey]forgottenList
}

// A forgottenList is made from this disk alone. It covers more time than the batch that asked for it, and must not
// make that batch wait for blocks in the bucket that have nothing to do with it.
type forgottenList struct {
	ends seriesEnds
	// unread are the blocks of those days whose series are not listed.
	unread []*block.Meta
}

type forgottenKey struct {
	firstDay, lastDay int64
	deltas            bool
}

// seriesEnds are in order of hash, and the latest of one hash comes first.
type seriesEnds []seriesEnd

// A seriesEnd has a part of a series' ID, and the Last of its lifetime.
type seriesEnd struct {
	hash uint32
	last int32
}

func (all seriesEnds) mayReach(s model.Series) bool {
	byHash := func(e seriesEnd, hash uint32) int { return cmp.Compare(e.hash, hash) }
	i, found := slices.BinarySearchFunc(all, uint32(s.ID.Lo), byHash)
	return found && all[i].last >= seriestable.Between(bounds(&s)).First
}

func (fs *forgottenSeries) list(sh *Shard, s *idSearch) (forgottenList, error) {
	// A day is 19 hours here, since a shift rounds the times before 1970 down too.
	const dayBits, mostLists = 26, 8
	key := forgottenKey{s.minT >> dayBits, s.maxT >> dayBits, s.deltas}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if list, ok := fs.lists[key]; ok {
		return list, nil
	}
	// The search outlives a request that gives up, or else a long one would fail at every retry.
	list, err := sh.findForgotten(sh.lifetime, s.selection(sh.partition, key.firstDay<<dayBits, s.maxT|(1<<dayBits-1)))
	if err != nil {
		return forgottenList{}, err
	}
	if fs.lists == nil || len(fs.lists) == mostLists {
		fs.lists = map[forgottenKey]forgottenList{}
	}
	fs.lists[key] = list
	return list, nil
}

func (sh *Shard) findForgotten(ctx context.Context, sel Selection) (list forgottenList, _ error) {
	sel.passOver = func(m *block.Meta) { list.unread = append(list.unread, m) }
	f, err := sh.store.match(ctx, sel, bounded, 0)
	if err != nil {
		return forgottenList{}, err
	}
	defer sh.store.release(f)
	var ends seriesEnds
	for i := range f.shards {
		inMemory := f.searchMemory(ctx, i, func(_ index.Doc, _ uint32, rec *seriestable.Record) bool {
			if rec.Forgotten() {
				ends = append(ends, seriesEnd{uint32(rec.ID.Lo), rec.Lifetime.Last})
			}
			return true
		})
		onDisk := f.searchDisk(ctx, i, func(s diskindex.Series) error {
			ends = append(ends, seriesEnd{uint32(s.ID.Lo), s.Lifetime.Last})
			return nil
		})
		if err := cmp.Or(inMemory, onDisk); err != nil {
			return forgottenList{}, err
		}
	}
	slices.SortFunc(ends, func(a, b seriesEnd) int {
		return cmp.Or(cmp.Compare(a.hash, b.hash), cmp.Compare(b.last, a.last))
	})
	list.ends = slices.Clone(slices.CompactFunc(ends, func(a, b seriesEnd) bool { return a.hash == b.hash }))
	return list, nil
}
