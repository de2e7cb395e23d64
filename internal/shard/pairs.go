package shard

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/downsample"
	"github.com/harborlight/tidemark/internal/shard/pair"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// Each half of a pair of senders writes series of its own, which differ in model.HalfLabel and lie in the same shard.
// Nothing that stores them knows of pairs. Only a Set does: it lists the halves as one series, and package pair
// chooses between their points.

// histories say how far before its span a pair is read: at first, and if that was too little.
var histories = [...]int64{pair.History, pair.LongHistory}

// pairs says which stored series make up each series of a Set.
type pairs struct {
	// halves has the stored series. Each of its sets reads all their points, in a span that begins earlier by one of
	// histories.
	halves [len(histories)]Set
	// wider is nil if those have all that there is in the LongHistory.
	wider *widerSet
	// latest reads only the few newest points that show whether a half is steady.
	latest Set
	// needsBoth says that the leader of the last pair was not steady. The next is seldom different.
	needsBoth atomic.Bool
	// Series i of the Set is those from starts[i] up to starts[i+1] of halves, the preferred one first.
	starts []int32
	// hasSeveralSenders is false if all the series have one rank.
	hasSeveralSenders bool
	// hasRivals says that some half is a second writer's.
	hasRivals bool
	// witnesses makes them when they are first needed.
	witnesses func() *Witnesses
}

// pairing is a finder's buffers for joining pairs.
type pairing struct {
	known                   map[pairKey]int32
	numbers, starts, halves []int32
}

type pairKey struct {
	id   model.PairID
	part int32
}

// hasAllWithin reports whether a search that began some history earlier would find no more: every series that the index has
// matched has been taken, and none has left memory for that long.
func (f *finder) hasAllWithin(history int64) bool {
	since := pair.Before(f.sel.MinT, history)
	return len(f.incarnations) == f.matched() && !slices.ContainsFunc(f.shards, func(p selectedShard) bool { return p.evictedMaxT.Load() >= since })
}

// pairFilter returns a test that is true of the series that have been found and their partners, and of hardly any other.
// It outlasts the finder.
func (f *finder) pairFilter() (func(model.SeriesID) bool, error) {
	if err := f.reserve(8 * len(f.series)); err != nil {
		return nil, err
	}
	hashes := make([]uint64, len(f.series))
	for i, latest := range f.series {
		hashes[i] = f.incarnations[latest].id.Pair().Hash()
	}
	// Most queries find nothing on disk, and never need the order.
	order := sync.OnceFunc(func() { slices.Sort(hashes) })
	return func(id model.SeriesID) bool {
		order()
		_, found := slices.BinarySearch(hashes, id.Pair().Hash())
		return found
	}, nil
}

// selectPairs is Select for a finder that has halves, which it takes over. A half that has no points in the span can still
// decide which of its partner's are shown, so it may search a wider one. That is put off if every series has a partner already.
func (s *Store) selectPairs(ctx context.Context, f *finder) (*Set, error) {
	if f.hasAllWithin(pair.LongHistory) {
		return s.pairsOf(ctx, f)
	}
	if !f.hasAllWithin(pair.History) || len(f.series)%2 != 0 {
		defer s.release(f)
		return s.selectWider(ctx, f)
	}
	set, err := s.pairsOf(ctx, f)
	if err != nil {
		return nil, err
	}
	for i := range set.Len() {
		if !set.IsPair(i) {
			defer set.Close()
			return s.selectWider(ctx, f)
		}
	}
	set.pairs.wider = &widerSet{made: make(chan struct{})}
	return set, nil
}

// A widerSet has the pairs of a Set with all their halves and incarnations in the LongHistory. Few reads need it.
type widerSet struct {
	// The first read that needs it makes it, and then closes made.
	isBegun atomic.Bool
	made    chan struct{}
	set     *Set
	indexes map[pairKey]int
	err     error
}

// withLongHistory returns series i as one of a set whose halves may be read with LongHistory.
func (set *Set) withLongHistory(ctx context.Context, i int) (_ *Set, index int, _ error) {
	w := set.pairs.wider
	if w == nil {
		return set, i, nil
	}
	if w.isBegun.CompareAndSwap(false, true) {
		w.make(ctx, set)
	}
	select {
	case <-w.made:
	default:
		// The read that makes it may be waiting for the bucket, and will then need a core.
		if y, ok := ctx.(Yielder); ok {
			y.Yield()
		}
		<-w.made
		if err := ctx.Err(); err != nil {
			return nil, 0, err
		}
	}
	if index, ok := w.indexes[set.f.pairKeyOf(set.f.series[i])]; ok {
		return w.set, index, nil
	}
	return set, i, w.err // It has been deleted meanwhile.
}

func (w *widerSet) make(ctx context.Context, of *Set) {
	defer close(w.made)
	if w.set, w.err = of.store.selectWider(ctx, of.f); w.err != nil {
		return
	}
	w.indexes = make(map[pairKey]int, w.set.Len())
	for n, latest := range w.set.f.series {
		w.indexes[w.set.f.pairKeyOf(latest)] = n
	}
}

func (w *widerSet) close() {
	if w.set != nil {
		w.set.Close()
	}
}

func (f *finder) pairKeyOf(latest int32) pairKey {
	return pairKey{f.incarnations[latest].id.Pair(), f.incarnations[latest].part}
}

// selectWider searches the LongHistory for the pairs of which a finder has some half. On disk it takes only those, or it
// would copy the labels of a whole burst of series that has long ended.
func (s *Store) selectWider(ctx context.Context, found *finder) (*Set, error) {
	hasLived, err := found.pairFilter()
	if err != nil {
		return nil, err
	}
	sel := found.sel
	wide := sel
	wide.wantsEvicted = hasLived
	wide.MinT = pair.Before(sel.MinT, pair.LongHistory)
	wide.MaxSeries = 0
	f, err := s.findSeries(ctx, wide, found.memory)
	if err != nil {
		return nil, err
	}
	f.sel = sel
	for i := range f.shards {
		f.shards[i].minT = max(f.shards[i].minT, sel.MinT)
	}
	return s.pairsOf(ctx, f)
}

// pairsOf returns the Set of a finder that has every half which its selection's pairs may need.
func (s *Store) pairsOf(ctx context.Context, f *finder) (*Set, error) {
	set := &Set{store: s, f: f}
	if err := set.joinPairs(ctx); err != nil {
		set.Close()
		return nil, err
	}
	return set, nil
}

// joinPairs leaves one half of each pair in the set, and drops the series that have not lived in its span.
func (set *Set) joinPairs(ctx context.Context) error {
	// A series that has lived only outside the span needs no more than its number and its place among the halves.
	const bytesPerHalf, bytesPerOther = 96, 8
	f := set.f
	lived := 0
	for _, latest := range f.series {
		if f.hasLived(latest) {
			lived++
		}
	}
	if err := f.reserve(bytesPerHalf*lived + bytesPerOther*(len(f.series)-lived)); err != nil {
		return err
	}
	numbers, count, err := f.numberPairs(ctx, lived)
	if err != nil {
		return err
	}
	f.renumberByLeaders(numbers, count)
	// This is a counting sort. Each pair's end is moved back to its start as its halves are placed.
	f.pairing.starts = append(f.pairing.starts[:0], make([]int32, count+1)...)
	starts := f.pairing.starts
	for _, n := range numbers {
		starts[n]++
	}
	for n := range count {
		starts[n+1] += starts[n]
	}
	f.pairing.halves = append(f.pairing.halves[:0], f.series...)
	halves := f.pairing.halves
	for i, n := range numbers {
		starts[n]--
		halves[starts[n]] = f.series[i]
	}
	f.series = f.series[:count]
	for n := range count {
		own := halves[starts[n]:starts[n+1]]
		slices.SortFunc(own, func(a, b int32) int { return cmp.Compare(f.incarnations[a].id.Rank(), f.incarnations[b].id.Rank()) })
		f.series[n] = own[0]
	}
	set.pairs = &pairs{starts: starts, witnesses: sync.OnceValue(set.newWitnesses)}
	set.pairs.hasSeveralSenders = slices.ContainsFunc(halves, func(h int32) bool { return f.incarnations[h].id.Rank() != f.incarnations[halves[0]].id.Rank() })
	set.pairs.hasRivals = slices.ContainsFunc(halves, func(h int32) bool { return f.incarnations[h].id.IsRival() })
	for i, history := range histories {
		set.pairs.halves[i] = Set{store: set.store, f: f.withHistory(halves, history)}
	}
	if f.sel.Latest {
		latest := *set.pairs.halves[0].f
		latest.sel.Latest, latest.sel.beforeLatest = true, pair.SteadyPoints-1
		set.pairs.latest = Set{store: set.store, f: &latest}
	}
	return nil
}

// numberPairs gives the same number to the series that are halves of one pair in one shard. It drops those of which no
// half has lived in the span, as so many series have.
func (f *finder) numberPairs(ctx context.Context, lived int) (numbers []int32, count int, _ error) {
	keyOf := f.pairKeyOf
	// Clearing a map takes time by the most that it has held.
	if f.pairing.known == nil || len(f.pairing.known) > 4*lived {
		f.pairing.known = make(map[pairKey]int32, lived/2)
	}
	f.pairing.numbers = append(f.pairing.numbers[:0], f.series...)
	known, numbers := f.pairing.known, f.pairing.numbers
	clear(known)
	const unnumbered = -1
	for i, latest := range f.series {
		if i%seriesPerLock == 0 && ctx.Err() != nil {
			return nil, 0, ctx.Err()
		}
		n, ok := known[keyOf(latest)]
		switch {
		case ok:
		case f.hasLived(latest):
			n = int32(len(known))
			known[keyOf(latest)] = n
		default:
			n = unnumbered
		}
		numbers[i] = n
	}
	kept := 0
	for i, latest := range f.series {
		n, ok := numbers[i], true
		if n == unnumbered {
			n, ok = known[keyOf(latest)]
		}
		if ok {
			f.series[kept], numbers[kept] = latest, n
			kept++
		}
	}
	f.series = f.series[:kept]
	return numbers[:kept], len(known), nil
}

// renumberByLeaders puts the pairs in the order of their preferred halves, which are mostly the only ones that are read. Two
// servers meet their targets in different orders, so otherwise a read would jump to and fro in every file.
func (f *finder) renumberByLeaders(numbers []int32, count int) {
	rank := func(i int32) uint64 { return f.incarnations[f.series[i]].id.Rank() }
	f.pairing.starts = append(f.pairing.starts[:0], make([]int32, count)...)
	leaders := f.pairing.starts
	for i, n := range numbers {
		leaders[n] = int32(i)
	}
	for i, n := range numbers {
		if rank(int32(i)) < rank(leaders[n]) {
			leaders[n] = int32(i)
		}
	}
	// A leader's position gives way to its pair's new number, which is complemented to tell it from a position.
	var next int32
	for i, n := range numbers {
		if leaders[n] == int32(i) {
			leaders[n], next = ^next, next+1
		}
	}
	for i, n := range numbers {
		numbers[i] = ^leaders[n]
	}
}

// hasLived reports whether an incarnation, or an earlier one of its series, has lived in the span.
func (f *finder) hasLived(i int32) bool {
	during := seriestable.Between(f.shards[f.incarnations[i].part].minT, f.sel.MaxT)
	for i >= 0 && !f.incarnations[i].lifetime.Overlaps(during) {
		i = f.incarnations[i].earlier
	}
	return i >= 0
}

// withHistory returns a finder that reads some series from earlier on, apart from expired points. It shares f's memory,
// and is not released.
func (f *finder) withHistory(series []int32, history int64) *finder {
	wide := *f
	wide.series = series
	wide.sel.Latest = false
	wide.sel.Downsampled = downsample.Raw
	wide.shards = slices.Clone(f.shards)
	for i := range wide.shards {
		sh := &wide.shards[i]
		sh.minT = max(pair.Before(sh.minT, history), sh.cutoff)
	}
	return &wide
}

// HasPairs reports whether some of the series were written by a pair of senders, and are read as one.
func (set *Set) HasPairs() bool { return set.pairs != nil }

// Halves returns the stored series that series i consists of, as those from one position up to another of a set
// that lasts as long as this one. Unless there are several, that is series i itself.
func (set *Set) Halves(i int) (_ *Set, from, to int) {
	if p := set.pairs; p != nil && p.starts[i+1]-p.starts[i] > 1 {
		return &p.halves[0], int(p.starts[i]), int(p.starts[i+1])
	}
	return set, i, i + 1
}

// IsPair reports whether series i has several halves.
func (set *Set) IsPair(i int) bool {
	_, from, to := set.Halves(i)
	return to-from > 1
}
