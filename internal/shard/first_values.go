package shard

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/tally"
	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/shard/diskindex"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// A leader keeps out of the log a point that loses to one of an earlier period. But what rules record is not compared, and
// before cluster version 11 a second value could race across a cut. The first value hides such a value from queries, but
// only for as long as its own block lasts. So sealing leaves them out.
//
// It drops only what no query would return. If it cannot read a block, it seals the points that this might hide: a lost
// block must not stop all sealing.

// dropSecondValues takes out of b.points, which are in order, those that have lost to a value in an earlier block.
func (b *builder) dropSecondValues(t *tenant, s *listedSeries) error {
	own := &b.points
	if b.firsts == nil || own.Len() == 0 {
		return nil
	}
	firsts, err := b.firsts.read(t, s, own.T, b.meter.Room)
	if err != nil || firsts.Len() == 0 {
		return err
	}
	kept := &b.part
	kept.Reset()
	for _, at := range own.T {
		second, keep := sampleAt(own, at)
		if first, taken := sampleAt(firsts, at); taken {
			if second, keep, err = second.behind(b.firsts.ctx, first); err != nil {
				return err
			}
		}
		if keep && second.h != nil {
			kept.AddHistogram(at, second.h)
		} else if keep {
			kept.AddFloat(at, second.v)
		}
	}
	own.Reset()
	own.Add(kept, 0, kept.Len())
	return nil
}

// behind returns what is to be sealed of s, given the value that an earlier block has for its time.
func (s sample) behind(ctx context.Context, first sample) (_ sample, keep bool, _ error) {
	if chunk.IsReplacement(s.h) && !chunk.IsReplacement(first.h) {
		return s, true, nil
	}
	if tally.Is(first.h) && tally.Is(s.h) {
		s.h = tally.KeepCounted(s.h, first.h)
		return s, s.h != nil, nil
	}
	if same, err := first.unwrapped().standsFor(ctx, s.unwrapped()); same || err != nil {
		return s, true, err
	}
	// Behind a tally, s has had later tallies refused. A stale marker goes on keeping those out, and is no value.
	return sample{v: math.Float64frombits(value.StaleNaN)}, tally.Is(first.h), nil
}

// earlierBlocks opens the served blocks for one seal, each when it is first needed.
type earlierBlocks struct {
	*compaction
	// opened has nil for a block that could not be read.
	opened map[*sealedBlock]*blockSource
}

func (c *compaction) newEarlierBlocks() *earlierBlocks {
	return &earlierBlocks{compaction: c, opened: map[*sealedBlock]*blockSource{}}
}

// use runs a read of a block, unless one has failed. It returns only the errors that are not the block's.
func (e *earlierBlocks) use(b *sealedBlock, read func(*blockSource) error) (err error) {
	source, tried := e.opened[b]
	if !tried {
		source = e.sourceOf([]*sealedBlock{b}, nil)
		source.cursors[0] = table.Cursor{} // It need keep no shared times, since the cache has them.
		source.tables[0], err = table.OpenReader(b.Name, cachedReader{e.ctx, e.store.cfg.Blocks, b.bytes}, b.Size, b.FooterChecksum)
		e.opened[b] = source
	}
	if source != nil && err == nil {
		err = read(source)
	}
	if err == nil || errors.Is(err, errSliceTooLarge) || e.ctx.Err() != nil {
		return err
	}
	e.opened[b] = nil
	e.store.cfg.Logger.Warn("sealing cannot compare late points with a block of their time, and keeps them all",
		"partition", e.partition, "block", b.Name, "error", err)
	return nil
}

// A cachedReader waits for what the cache lacks of a block. Reading back has mostly left there what a seal needs.
type cachedReader struct {
	ctx   context.Context
	store *blockstore.Store
	block *blockstore.Block
}

func (r cachedReader) ReadAt(p []byte, offset int64) (int, error) {
	n, err := r.block.ReadFetching(p, offset, func(miss *blockstore.Miss) error { return r.store.Fetch(r.ctx, []*blockstore.Miss{miss}) })
	if errors.Is(err, blockstore.ErrUnavailable) || r.ctx.Err() != nil {
		return r.block.Stream(r.ctx).ReadAt(p, offset) // The cache fails for a while after any outage.
	}
	return n, err
}

// firstValues finds what the earlier blocks have for the points of one tenant's series.
type firstValues struct {
	*earlierBlocks
	list *seriesList
	// blocks are those that have points of the tenant, and none has any after maxT.
	blocks []*sealedBlock
	maxT   int64
	// No series that has been forgotten has a point after forgottenMaxT.
	forgottenMaxT int64
	// keys has, for each of the list's series, its incarnations in the blocks that have been searched.
	keys     map[model.SeriesID][]seriestable.Key
	searched map[*sealedBlock]bool
	points   chunk.Points
}

func (b *builder) newFirstValues(t *tenant, list *seriesList) *firstValues {
	period, ok := b.from.(*periodSource)
	if !ok || period.earlier == nil {
		return nil
	}
	f := &firstValues{earlierBlocks: period.earlier, list: list, maxT: math.MinInt64}
	b.reading(func() { f.forgottenMaxT = max(t.forgottenMaxT, b.evictedMaxT.Load()) })
	for _, sealed := range b.served.blocks {
		if !sealed.LossRecord && sealed.Overlaps(t.number, math.MinInt64, math.MaxInt64) {
			f.blocks, f.maxT = append(f.blocks, sealed), max(f.maxT, sealed.MaxT)
		}
	}
	return f
}

// read returns what the blocks have of a series, at least for some rising times. It is valid until the next call.
func (f *firstValues) read(t *tenant, s *listedSeries, times []int64, room func(bytes int) error) (*chunk.Points, error) {
	minT, maxT := times[0], times[len(times)-1]
	if f.points.Reset(); minT > f.maxT {
		return &f.points, nil
	}
	var blocks []*sealedBlock
	for _, b := range f.blocks {
		if i, _ := slices.BinarySearch(times, b.MinT); i < len(times) && times[i] <= b.MaxT {
			blocks = append(blocks, b)
		}
	}
	keys := []seriestable.Key{s.Key}
	if minT <= f.forgottenMaxT {
		for _, b := range blocks {
			if err := f.search(t, b); err != nil {
				return nil, err
			}
		}
		keys = slices.Sorted(slices.Values(f.keys[s.ID]))
	}
	f.points.Meter = &chunk.Meter{Room: room}
	for _, key := range keys {
		incarnation := listedSeries{Series: diskindex.Series{Key: key, Lifetime: seriestable.Between(minT, maxT)}, deleted: s.deleted}
		for _, b := range blocks {
			if err := f.use(b, func(from *blockSource) error { return from.read(f.ctx, t, &incarnation, minT, maxT, &f.points) }); err != nil {
				return nil, err
			}
		}
	}
	f.points.EraseOutside(0, minT, maxT)
	f.points.Normalize()
	return &f.points, nil
}

// search adds to f.keys what a block's index has.
func (f *firstValues) search(t *tenant, b *sealedBlock) error {
	if f.searched[b] {
		return nil
	}
	if f.keys == nil {
		f.keys, f.searched = make(map[model.SeriesID][]seriestable.Key, len(f.list.series)), map[*sealedBlock]bool{}
		for i := range f.list.series {
			f.keys[f.list.series[i].ID] = nil
		}
	}
	f.searched[b] = true
	return f.use(b, func(from *blockSource) error {
		return diskindex.All(f.ctx, from.tables[0], t.number, func(s diskindex.Series) error {
			if known, wanted := f.keys[s.ID]; wanted && !slices.Contains(known, s.Key) {
				f.keys[s.ID] = append(known, s.Key)
			}
			return f.ctx.Err()
		})
	})
}
