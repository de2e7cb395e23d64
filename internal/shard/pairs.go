package shard

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/shard/downsample"
	"github.com/harborlight/tidemark/internal/shard/pair"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// Each half of a pair of senders writes series of its own, which differ in model.HalfLabel and lie in the same shard.
// Nothing that stores them knows of pairs. Only a Set does: it lists the halves as one series, and package pair
// merges their points as they are read.

// margins are those with which a pair.Merger may ask for the halves.
var margins = [...]int64{pair.Near, 2 * pair.Near, pair.Reach, pair.History}

// pairs says which stored series make up each series of a Set.
type pairs struct {
	// halves has the stored series. Each of its sets reads all their points, in a span that is wider by one of margins.
	halves [len(margins)]Set
	// Series i of the Set is those from starts[i] up to starts[i+1] of halves, the preferred one first.
	starts []int32
}

func (f *finder) hasHalves() bool {
	return slices.ContainsFunc(f.incarnations, func(l incarnation) bool { return l.id.IsHalf() })
}

// pairFilter returns a test that is true of the series that have been found and their partners, and of hardly any other.
// It outlasts the finder.
func (f *finder) pairFilter() (func(model.SeriesID) bool, error) {
	if err := f.sel.reserve(8 * len(f.series)); err != nil {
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

// selectPairs is Select for a selection that has halves. A half that has no points in the span can still decide which
// of its partner's are shown, so it searches a wider one. On disk it takes only the pairs that have lived in the span, or it
// would copy the labels of a whole burst of series that has long ended.
func (s *Store) selectPairs(ctx context.Context, sel Selection, hasLived func(model.SeriesID) bool) (*Set, error) {
	wide := sel
	wide.wantsEvicted = hasLived
	wide.MinT, wide.MaxT = pair.Widen(sel.MinT, sel.MaxT, pair.History)
	wide.MaxSeries = 0
	f, err := s.findSeries(ctx, wide)
	if err != nil {
		return nil, err
	}
	f.sel = sel
	for i := range f.shards {
		f.shards[i].minT = max(f.shards[i].minT, sel.MinT)
	}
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
	if err := f.sel.reserve(bytesPerHalf*lived + bytesPerOther*(len(f.series)-lived)); err != nil {
		return err
	}
	numbers, count, err := f.numberPairs(ctx, lived)
	if err != nil {
		return err
	}
	// This is a counting sort. Each pair's end is moved back to its start as its halves are placed.
	starts := make([]int32, count+1)
	for _, n := range numbers {
		starts[n]++
	}
	for n := range count {
		starts[n+1] += starts[n]
	}
	halves := make([]int32, len(f.series))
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
	set.pairs = &pairs{starts: starts}
	for i, margin := range margins {
		set.pairs.halves[i] = Set{store: set.store, f: f.withMargin(halves, margin)}
	}
	return nil
}

// numberPairs gives the same number to the series that are halves of one pair in one shard. It drops those of which no
// half has lived in the span, as so many series have.
func (f *finder) numberPairs(ctx context.Context, lived int) (numbers []int32, count int, _ error) {
	type key struct {
		id   model.PairID
		part int32
	}
	keyOf := func(latest int32) key { return key{f.incarnations[latest].id.Pair(), f.incarnations[latest].part} }
	known := make(map[key]int32, lived/2)
	numbers = make([]int32, len(f.series))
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

// hasLived reports whether an incarnation, or an earlier one of its series, has lived in the span.
func (f *finder) hasLived(i int32) bool {
	during := seriestable.Between(f.shards[f.incarnations[i].part].minT, f.sel.MaxT)
	for i >= 0 && !f.incarnations[i].lifetime.Overlaps(during) {
		i = f.incarnations[i].earlier
	}
	return i >= 0
}

// withMargin returns a finder that reads what merging needs of some series, apart from expired points. It shares f's memory,
// and is not released.
func (f *finder) withMargin(series []int32, margin int64) *finder {
	wide := *f
	wide.series = series
	wide.sel.Latest = false
	wide.sel.Downsampled = downsample.Raw
	wide.shards = slices.Clone(f.shards)
	for i := range wide.shards {
		sh := &wide.shards[i]
		sh.minT, wide.sel.MaxT = pair.Widen(sh.minT, f.sel.MaxT, margin)
		sh.minT = max(sh.minT, sh.cutoff)
	}
	return &wide
}

func lessReach(t int64) int64 { return min(t, t-pair.Reach) }

// noteWrite records that a series is given points from minT on. Those of a pair may then read differently from earlier
// still, and any series of a tenant that has pairs may be part of one.
func (t *tenant) noteWrite(now int64, id model.SeriesID, minT int64) {
	t.hasPairs = t.hasPairs || id.IsHalf()
	if t.hasPairs {
		minT = lessReach(minT)
	}
	t.late.note(now, minT)
}

// HasPairs reports whether some of the series were written by a pair of senders, and are read as one.
func (set *Set) HasPairs() bool { return set.pairs != nil }

// Halves returns the stored series that series i is merged from, as those from one position up to another of a set
// that lasts as long as this one. Unless there are several, that is series i itself.
func (set *Set) Halves(i int) (_ *Set, from, to int) {
	if p := set.pairs; p != nil && p.starts[i+1]-p.starts[i] > 1 {
		return &p.halves[0], int(p.starts[i]), int(p.starts[i+1])
	}
	return set, i, i + 1
}

// A pairReader holds the buffers for reading one pair.
type pairReader struct {
	PairMerger
	half   Samples
	labels model.Labels
}

var pairReaders = sync.Pool{New: func() any { return new(pairReader) }}

// readPair is ReadFrom for a series that has several halves.
func (set *Set) readPair(ctx context.Context, i int, minT int64, into *Samples) error {
	pr := pairReaders.Get().(*pairReader)
	defer pr.release()
	sh := &set.f.shards[set.latest(i).part]
	minT = max(minT, sh.minT)
	pr.labels = set.Labels(i, pr.labels)
	_, from, to := set.Halves(i)
	pr.Begin(pr.labels, sh.clock.Load())
	for margin := pr.merger.Margin(); ; {
		readFrom, readTo := pair.Widen(minT, set.f.sel.MaxT, margin)
		if err := pr.readHalves(ctx, &set.pairs.halves[slices.Index(margins[:], margin)], from, to, readFrom, into.Room); err != nil {
			into.take(&chunk.Points{T: into.T[:0], V: into.V[:0]})
			return err
		}
		pr.merge(minT, set.f.sel.MaxT, set.f.sel.Latest, into)
		switch {
		case margin < pair.Reach && pr.merger.NeedsMore(readFrom, readTo):
			margin = pair.Reach
		case margin == pair.Reach && pr.merger.NeedsHistory(minT, set.f.sel.MaxT):
			margin = pair.History
		default:
			into.Halves = pr.HalvesAround(into.Junctions, minT, set.f.sel.MaxT)
			return nil
		}
		pr.Begin(pr.labels, sh.clock.Load())
	}
}

func (pr *pairReader) readHalves(ctx context.Context, halves *Set, from, to int, minT int64, room func(bytes int) error) error {
	// The halves lie apart on disk, so each has a reader that keeps its pages for the next pair.
	readers := [...]*reader{halves.store.readers.Get().(*reader), halves.store.readers.Get().(*reader)}
	defer halves.store.putReader(readers[1])
	defer halves.store.putReader(readers[0])

	held := 0
	if room != nil {
		pr.half.Room = func(bytes int) error { return room(held + bytes) }
	}
	for n := from; n < to; n++ {
		if err := cmp.Or(ctx.Err(), halves.read(ctx, readers[(n-from)%len(readers)], n, minT, &pr.half)); err != nil {
			return err
		}
		held += pr.Add(halves.ID(n).Rank(), &pr.half)
		if held > chunk.LargeRead && room != nil {
			if err := room(held); err != nil {
				return err
			}
		}
	}
	return nil
}

func (pr *pairReader) release() {
	if cap(pr.points)+cap(pr.markers)+cap(pr.halves) > maxPooledPoints {
		return
	}
	pr.half.Trim()
	pr.values.Reset()
	pairReaders.Put(pr)
}

// A PairMerger merges the halves of one pair at a time, as a Set does. A reader needs one of its own only for halves that
// resharding has divided between partitions.
type PairMerger struct {
	// values has the points of all the halves, which a pair.Point's Index refers to.
	values  chunk.Points
	points  []pair.Point
	markers []int64
	halves  []pair.Series
	ends    []int // of each half in values
	ranks   []uint64
	merger  pair.Merger
}

// Begin starts on the series with some labels.
func (m *PairMerger) Begin(l model.Labels, now int64) {
	m.values.Reset()
	m.points = m.points[:0]
	m.markers = m.markers[:0]
	m.halves = m.halves[:0]
	m.ends = m.ends[:0]
	m.ranks = m.ranks[:0]
	m.merger.Now = now
	m.merger.Up = string(l.Get(model.MetricName)) == pair.UpMetric
}

// Add adds a half, which is less preferred than those before it. It returns about how much memory that takes until the
// merge is done.
func (m *PairMerger) Add(rank uint64, s *Samples) (bytes int) {
	const bytesPerPoint = 128
	points := len(m.points)
	markers := len(m.markers)
	for j, t := range s.T {
		if value.IsStaleNaN(s.V[j]) {
			m.markers = append(m.markers, t)
			continue
		}
		m.points = append(m.points, pair.Point{T: t, V: s.V[j], Index: m.values.Len()})
		m.values.AddFloat(t, s.V[j])
	}
	for _, h := range s.Histograms {
		if model.IsStaleHistogram(h.Data) {
			m.markers = append(m.markers, h.T)
			continue
		}
		m.points = append(m.points, pair.Point{T: h.T, V: model.HistogramCount(h.Data), Index: m.values.Len()})
		m.values.AddHistogram(h.T, h.Data)
		bytes += len(h.Data)
	}
	half := pair.Series{Points: m.points[points:], Markers: m.markers[markers:]}
	if len(s.Histograms) > 0 {
		slices.SortFunc(half.Points, func(a, b pair.Point) int { return cmp.Compare(a.T, b.T) })
		slices.Sort(half.Markers)
	}
	m.halves = append(m.halves, half)
	m.ends = append(m.ends, m.values.Len())
	m.ranks = append(m.ranks, rank)
	return bytes + bytesPerPoint*(1+len(half.Points)+len(half.Markers))
}

// Merge replaces the contents of into with the pair's points between two times. The halves must have a margin of
// pair.History.
func (m *PairMerger) Merge(minT, maxT int64, into *Samples) { m.merge(minT, maxT, false, into) }

func (m *PairMerger) merge(minT, maxT int64, onlyLatest bool, into *Samples) {
	points := chunk.Points{T: into.T[:0], V: into.V[:0]}
	merged := m.merger.Merge(m.halves)
	for _, p := range merged.Points {
		if len(m.values.H) > 0 && m.values.H[p.Index] != nil {
			points.AddHistogram(p.T, m.values.H[p.Index])
		} else {
			points.AddFloat(p.T, p.V)
		}
	}
	for _, t := range merged.Markers {
		points.AddFloat(t, math.Float64frombits(value.StaleNaN))
	}
	points.Normalize()
	points.Clip(minT, maxT)
	if onlyLatest && points.Len() > 1 {
		points.Keep(points.Len()-1, points.Len())
	}
	into.Skipped = into.Skipped[:0]
	into.take(&points)
	into.Disputed = m.merger.Disputed(minT, maxT)
	if !onlyLatest {
		into.Takeovers = m.appendTakeovers(into.Takeovers, merged.Points, minT, maxT)
		into.Junctions = m.merger.Junctions(minT, maxT)
	}
}

// HalvesAround returns the points of each half that a window between two times may need if it has one of some junctions.
// Those are the points in any such window of up to pair.Reach, and the one before.
func (m *PairMerger) HalvesAround(junctions []model.Junction, minT, maxT int64) (halves []model.Half) {
	if len(junctions) == 0 {
		return nil
	}
	longest := slices.MaxFunc(junctions, func(a, b model.Junction) int { return cmp.Compare(a.Interval, b.Interval) }).Interval
	for n, stored := range m.halves {
		half := model.Half{Rank: m.ranks[n]}
		for _, p := range stored.Points {
			next, _ := slices.BinarySearchFunc(junctions, p.T-pair.Reach, func(j model.Junction, t int64) int { return cmp.Compare(j.T, t) })
			switch {
			case next == len(junctions) || p.T > maxT || p.T+longest*3/2 < max(minT, junctions[next].T-pair.Reach):
			case len(m.values.H) > 0 && m.values.H[p.Index] != nil:
				half.Histograms = append(half.Histograms, model.Histogram{T: p.T, Data: m.values.H[p.Index]})
			default:
				half.Points = append(half.Points, model.Point{T: p.T, V: p.V})
			}
		}
		if len(half.Points)+len(half.Histograms) > 0 {
			halves = append(halves, half)
		}
	}
	return halves
}

// appendTakeovers appends those of some merged points that lie between two times.
func (m *PairMerger) appendTakeovers(dst []model.Takeover, merged []pair.Point, minT, maxT int64) []model.Takeover {
	half := 0
	for i, p := range merged {
		if p.Index < m.ends[half] && (half == 0 || p.Index >= m.ends[half-1]) {
			continue
		}
		former := half
		half, _ = slices.BinarySearch(m.ends, p.Index+1)
		if i == 0 || p.T < minT || p.T > maxT {
			continue
		}
		// A half that misses scrapes seems slower than it is, so the shorter interval counts.
		interval, known := m.merger.Interval(former, merged[i-1].T)
		if own, ok := m.merger.Interval(half, p.T); ok && (!known || own < interval) {
			interval, known = own, true
		}
		if known && p.T-merged[i-1].T < interval {
			dst = append(dst, model.Takeover{T: p.T, Interval: interval})
		}
	}
	return dst
}
