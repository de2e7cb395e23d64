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
)

// Each half of a pair of senders writes series of its own, which differ in model.HalfLabel and lie in the same shard.
// Nothing that stores them knows of pairs. Only a Set does: it lists the halves as one series, and package pair
// merges their points as they are read.

// pairs says which stored series make up each series of a Set.
type pairs struct {
	// halves has the stored series. It reads all their points, in a span that is wider by pair.Margin.
	halves Set
	// Series i of the Set is those from starts[i] up to starts[i+1] of halves, the preferred one first.
	starts []int32
}

// joinPairs leaves one half of each pair in the set. It changes nothing if there are no halves.
func (set *Set) joinPairs(ctx context.Context) error {
	const bytesPerHalf = 96
	f := set.f
	if !slices.ContainsFunc(f.incarnations, func(l incarnation) bool { return l.id.IsHalf() }) {
		return nil
	}
	if err := f.sel.reserve(bytesPerHalf * len(f.series)); err != nil {
		return err
	}
	numbers, count, err := f.numberPairs(ctx)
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
	set.pairs = &pairs{halves: Set{store: set.store, f: f.withMargin(halves)}, starts: starts}
	return nil
}

// numberPairs gives the same number to the series that are halves of one pair in one shard.
func (f *finder) numberPairs(ctx context.Context) (numbers []int32, count int, _ error) {
	type key struct {
		id   model.PairID
		part int32
	}
	known := make(map[key]int32, len(f.series)/2)
	numbers = make([]int32, len(f.series))
	for i, latest := range f.series {
		if i%seriesPerLock == 0 && ctx.Err() != nil {
			return nil, 0, ctx.Err()
		}
		k := key{f.incarnations[latest].id.Pair(), f.incarnations[latest].part}
		n, ok := known[k]
		if !ok {
			n = int32(len(known))
			known[k] = n
		}
		numbers[i] = n
	}
	return numbers, len(known), nil
}

// withMargin returns a finder that reads what merging needs of some series. It shares f's memory, and is not released.
func (f *finder) withMargin(series []int32) *finder {
	wide := *f
	wide.series = series
	wide.sel.MaxT = max(f.sel.MaxT, f.sel.MaxT+pair.Margin)
	wide.sel.Latest = false
	wide.sel.Downsampled = downsample.Raw
	wide.shards = slices.Clone(f.shards)
	for i := range wide.shards {
		wide.shards[i].minT = lessMargin(wide.shards[i].minT)
	}
	return &wide
}

func lessMargin(t int64) int64 { return min(t, t-pair.Margin) }

// noteWrite records that a series is given points from minT on. Those of a pair may then read differently from earlier
// still, and any series of a tenant that has pairs may be part of one.
func (t *tenant) noteWrite(now int64, id model.SeriesID, minT int64) {
	t.hasPairs = t.hasPairs || id.IsHalf()
	if t.hasPairs {
		minT = lessMargin(minT)
	}
	t.late.note(now, minT)
}

// Halves returns the stored series that series i is merged from, as those from one position up to another of a set
// that lasts as long as this one. Unless there are several, that is series i itself.
func (set *Set) Halves(i int) (_ *Set, from, to int) {
	if p := set.pairs; p != nil && p.starts[i+1]-p.starts[i] > 1 {
		return &p.halves, int(p.starts[i]), int(p.starts[i+1])
	}
	return set, i, i + 1
}

// A pairReader holds the buffers for reading one pair.
type pairReader struct {
	half Samples
	// values has the points of all the halves, which a pair.Point's Index refers to.
	values  chunk.Points
	points  []pair.Point
	markers []int64
	halves  []pair.Series
	merger  pair.Merger
}

var pairReaders = sync.Pool{New: func() any { return new(pairReader) }}

// readPair is ReadFrom for a series that has several halves.
func (set *Set) readPair(ctx context.Context, i int, minT int64, into *Samples) error {
	pr := pairReaders.Get().(*pairReader)
	defer pr.release()
	// The halves lie apart on disk, so each has a reader that keeps its pages for the next pair.
	readers := [...]*reader{set.store.readers.Get().(*reader), set.store.readers.Get().(*reader)}
	defer set.store.putReader(readers[1])
	defer set.store.putReader(readers[0])

	held := 0
	if into.Room != nil {
		pr.half.Room = func(bytes int) error { return into.Room(held + bytes) }
	}
	into.take(&chunk.Points{T: into.T[:0], V: into.V[:0]})
	into.Skipped = into.Skipped[:0]
	halves, from, to := set.Halves(i)
	for n := from; n < to; n++ {
		if err := cmp.Or(ctx.Err(), halves.read(ctx, readers[(n-from)%len(readers)], n, lessMargin(minT), &pr.half)); err != nil {
			return err
		}
		held += pr.keepHalf()
		if held > chunk.LargeRead && into.Room != nil {
			if err := into.Room(held); err != nil {
				return err
			}
		}
	}

	merged := pr.merge(chunk.Points{T: into.T, V: into.V})
	merged.Clip(max(minT, set.f.shards[set.latest(i).part].minT), set.f.sel.MaxT)
	if set.f.sel.Latest && merged.Len() > 1 {
		merged.Keep(merged.Len()-1, merged.Len())
	}
	into.take(&merged)
	return nil
}

// keepHalf adds the half that has just been read, and returns about how much memory it takes until the merge is done.
func (pr *pairReader) keepHalf() (bytes int) {
	const bytesPerPoint = 128
	points := len(pr.points)
	markers := len(pr.markers)
	for j, t := range pr.half.T {
		if value.IsStaleNaN(pr.half.V[j]) {
			pr.markers = append(pr.markers, t)
			continue
		}
		pr.points = append(pr.points, pair.Point{T: t, Index: pr.values.Len()})
		pr.values.AddFloat(t, pr.half.V[j])
	}
	for _, h := range pr.half.Histograms {
		if model.IsStaleHistogram(h.Data) {
			pr.markers = append(pr.markers, h.T)
			continue
		}
		pr.points = append(pr.points, pair.Point{T: h.T, Index: pr.values.Len()})
		pr.values.AddHistogram(h.T, h.Data)
		bytes += len(h.Data)
	}
	half := pair.Series{Points: pr.points[points:], Markers: pr.markers[markers:]}
	if len(pr.half.Histograms) > 0 {
		slices.SortFunc(half.Points, func(a, b pair.Point) int { return cmp.Compare(a.T, b.T) })
		slices.Sort(half.Markers)
	}
	pr.halves = append(pr.halves, half)
	return bytes + bytesPerPoint*(1+len(half.Points)+len(half.Markers))
}

// merge appends the pair's points to some empty ones.
func (pr *pairReader) merge(points chunk.Points) chunk.Points {
	merged := pr.merger.Merge(pr.halves)
	for _, p := range merged.Points {
		if len(pr.values.H) > 0 && pr.values.H[p.Index] != nil {
			points.AddHistogram(p.T, pr.values.H[p.Index])
		} else {
			points.AddFloat(p.T, pr.values.V[p.Index])
		}
	}
	for _, t := range merged.Markers {
		points.AddFloat(t, math.Float64frombits(value.StaleNaN))
	}
	points.Normalize()
	return points
}

func (pr *pairReader) release() {
	if cap(pr.points)+cap(pr.markers)+cap(pr.halves) > maxPooledPoints {
		return
	}
	pr.half.Trim()
	pr.values.Reset()
	pr.points = pr.points[:0]
	pr.markers = pr.markers[:0]
	pr.halves = pr.halves[:0]
	pairReaders.Put(pr)
}
