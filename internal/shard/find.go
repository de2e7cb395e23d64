package shard

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/shard/diskindex"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// Selection names series and a span of time.
type Selection struct {
	Tenant     string
	Partitions []model.Partition // distinct
	Matchers   []*labels.Matcher // none selects every series
	MinT, MaxT int64             // inclusive
	MaxSeries  int               // for Select; 0 is no limit
	// Latest makes Read give only a series' newest point in the span, which seldom needs the disk.
	Latest bool
	// Room, if set, is told how many series in memory match before anything is gathered of them, and may forbid it.
	Room func(series int) error
	// Hold, if set, is told of the bytes of labels that are copied out of the store, and may forbid it.
	Hold func(bytes int) error
}

func (sel *Selection) hold(bytes int) error {
	if sel.Hold == nil {
		return nil
	}
	return sel.Hold(bytes)
}

// A finder finds the series of one Selection, in memory and in index files. Its buffers
// are reused from query to query.
type finder struct {
	sel        Selection
	shards     []selectedShard
	viewed     bool
	view       index.View
	search     index.Search
	diskSearch diskindex.Search
	refs       []index.Ref
	// matchers are the Selection's, for an index files.
	matchers []regex.Matcher
	selected
}

// A selectedShard is one partition of a Selection.
type selectedShard struct {
	*Shard
	tenant uint32 // the tenant's number there, once a series has been found
	minT   int64  // the Selection's, or the retention cutoff
}

// match looks a Selection up in the index. The finder must be released.
func (s *Store) match(ctx context.Context, sel Selection) (*finder, error) {
	f := s.finders.Get().(*finder)
	f.sel = sel
	f.shards = f.shards[:0]
	f.matchers = regex.AppendMatchers(f.matchers[:0], sel.Matchers)
	retention := s.cfg.Retention(sel.Tenant)
	wall := s.cfg.Clock.Now().UnixMilli()
	s.mu.RLock()
	ix := s.indexes[sel.Tenant]
	for _, p := range sel.Partitions {
		sh := s.shard(p)
		if sh == nil {
			s.mu.RUnlock()
			s.release(f)
			return nil, notOpen(p)
		}
		f.shards = append(f.shards, selectedShard{Shard: sh, minT: max(sel.MinT, retentionCutoff(retention, sh.clock.Load(), wall))})
	}
	s.mu.RUnlock()
	if ix == nil {
		f.shards = f.shards[:0]
		return f, nil
	}
	f.view = ix.View()
	f.viewed = true
	err := f.search.Match(ctx, f.view, sel.Partitions, sel.Matchers)
	if err == nil && sel.Room != nil {
		matched := 0
		for i := range f.shards {
			matched += len(f.search.Of(i))
		}
		err = sel.Room(matched)
	}
	if err != nil {
		s.release(f)
		return nil, err
	}
	return f, nil
}

func (s *Store) release(f *finder) {
	if f.viewed {
		f.view.Close()
	}
	clear(f.shards)
	clear(f.matchers)
	f.sel = Selection{}
	f.view = index.View{}
	f.viewed = false
	s.finders.Put(f)
}

// searchMemory calls visit, under the shard's lock, for each matching series of the
// ith part that is in memory and has lived in the span, until it returns false.
func (f *finder) searchMemory(ctx context.Context, i int, visit func(doc index.Doc, slot uint32, rec *seriestable.Record) bool) error {
	p := &f.shards[i]
	during := seriestable.Between(p.minT, f.sel.MaxT)
	for docs := range slices.Chunk(f.search.Of(i), seriesPerLock) {
		if err := ctx.Err(); err != nil {
			return err
		}
		f.refs = f.view.Refs(f.refs[:0], docs)
		more := true
		p.mu.RLock()
		for j, ref := range f.refs {
			if more && p.table.HasKey(ref.Slot, ref.Key) {
				if rec := p.table.Get(ref.Slot); rec.Lifetime.Overlaps(during) {
					p.tenant, more = rec.Tenant, visit(docs[j], ref.Slot, rec)
				}
			}
		}
		p.mu.RUnlock()
		if !more {
			return ErrTooManySeries
		}
	}
	return nil
}

// searchDisk must follow searchMemory, so that it has whatever left memory in
// the meantime. It may therefore visit a series again. It fails if the shard is closed.
func (f *finder) searchDisk(ctx context.Context, i int, visit func(diskindex.Series) error) error {
	p := &f.shards[i]
	for p.evictedMaxT.Load() >= p.minT {
		p.mu.RLock()
		closed := p.closed
		t := p.tenants[f.sel.Tenant]
		list := p.files[indexFiles]
		p.mu.RUnlock()
		if closed {
			return notOpen(p.partition)
		}
		if t == nil {
			return nil
		}
		p.tenant = t.number
		q := diskindex.Query{Tenant: t.number, During: seriestable.Between(p.minT, f.sel.MaxT), Matchers: f.matchers}
		var err error
		for j := 0; j < len(list) && err == nil; j++ {
			if list[j].overlaps(t.number, p.minT, f.sel.MaxT) {
				err = f.diskSearch.Find(ctx, list[j].Table, q, visit)
			}
		}
		if !errors.Is(err, fs.ErrClosed) {
			return p.reportDamage(err)
		}
	}
	return nil
}
