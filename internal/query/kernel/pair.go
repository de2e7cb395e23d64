package kernel

import (
	"cmp"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/pair"
)

// One server's points leave out one interval of a window. Where a pair changes halves, the merged ones can leave out almost
// two, and rate, increase and delta would stretch what they have seen too far, or have too little to go by. So a window
// that has a junction takes the stored points of one half instead, if that half has missed none in it.
//
// Those must reach at least as far as the merged points on both sides. Otherwise a rise between the two halves' scrapes
// would be in fewer windows than one server has it in, and a rule could miss it.
//
// If no half will do, as in a rolling restart, the merged points are led in by the last one before the window.

// A Pair says where a series changes halves.
type Pair struct {
	Takeovers []model.Takeover
	Junctions []model.Junction
	// FloatHalves and HistogramHalves have the stored points around the junctions, the preferred half's first.
	FloatHalves     [][]promql.FPoint
	HistogramHalves [][]promql.HPoint
}

// EvaluatePair is Evaluate for a series that changes halves.
func (s *WindowEvaluator) EvaluatePair(t []int64, v []float64, p *Pair, row []float64) (effort int, err error) {
	s.takeovers = p.Takeovers
	defer func() { s.takeovers = nil }()
	if effort, err = s.Evaluate(t, v, row); err != nil || !s.window.extrapolates() || len(p.Junctions) == 0 {
		return effort, err
	}
	var merged []promql.FPoint
	for i, lo, hi := 0, 0, 0; i < len(row); i++ {
		end := s.grid.At(i) - s.window.Offset
		if p.firstJunction(s.window, end).Interval == 0 {
			continue
		}
		lo, hi = indexAfter(s.t, lo, end-s.window.Range), indexAfter(s.t, hi, end)
		if effort += hi - lo + len(p.FloatHalves); effort > maxEffort {
			return effort, ErrNeedsEngine
		}
		merged = merged[:0]
		for j := lo; j < hi; j++ {
			merged = append(merged, promql.FPoint{T: s.t[j], F: s.v[j]})
		}
		if value, ok := p.Floats(s.window, end, merged); ok {
			row[i] = value
		}
	}
	return effort, nil
}

// Floats is rate, increase or delta for the merged points of one window that ends at some time, if a change of half
// makes a difference to it.
func (p *Pair) Floats(w Window, end int64, merged []promql.FPoint) (_ float64, ok bool) {
	b := chooseBasis(p, w, end, merged, p.FloatHalves, pointKind[promql.FPoint]{
		timeOf: func(p promql.FPoint) int64 { return p.T }, valueOf: func(p promql.FPoint) float64 { return p.F },
	})
	if !b.differs {
		return 0, false
	}
	return extrapolateWindow(w, b.end, b.points, b.leastGap), true
}

// A HistogramWindow is what Prometheus's function must be given in place of a pair's native histograms.
type HistogramWindow struct {
	Points []promql.HPoint
	End    int64

	window   Window
	leastGap int64
}

// Histograms is Floats for native histograms, whose arithmetic is left to Prometheus.
func (p *Pair) Histograms(w Window, end int64, merged []promql.HPoint) HistogramWindow {
	b := chooseBasis(p, w, end, merged, p.HistogramHalves, pointKind[promql.HPoint]{
		timeOf: func(p promql.HPoint) int64 { return p.T }, valueOf: func(p promql.HPoint) float64 { return p.H.Count },
	})
	for i := 0; b.isLedIn && i < len(b.points); i++ {
		b.points[i] = p.storedHistogram(b.points[i])
	}
	return HistogramWindow{Points: b.points, End: b.end, window: w, leastGap: b.leastGap}
}

// storedHistogram returns a merged point as its half has stored it, since the engine strips the buckets where it needs only
// counts, and that would look like a reset after a point that has them. Its hint is about another neighbour, and is dropped.
func (p *Pair) storedHistogram(merged promql.HPoint) promql.HPoint {
	for _, half := range p.HistogramHalves {
		if i, found := slices.BinarySearchFunc(half, merged.T, func(p promql.HPoint, t int64) int { return cmp.Compare(p.T, t) }); found {
			h := *half[i].H
			if h.CounterResetHint != histogram.GaugeType {
				h.CounterResetHint = histogram.UnknownCounterReset
			}
			return promql.HPoint{T: merged.T, H: &h}
		}
	}
	return merged
}

// Correct finishes the function's result. The zero HistogramWindow leaves it as it is.
func (w HistogramWindow) Correct(result *histogram.FloatHistogram) {
	if w.leastGap > 0 {
		stretch(result, w.window, w.End, w.Points, w.leastGap)
	}
}

// A pointKind lets floats and histograms be treated alike.
type pointKind[P any] struct {
	timeOf  func(P) int64
	valueOf func(P) float64
}

// A basis is the points from which a window's rate is taken, and the end of a window as long that holds them.
type basis[P any] struct {
	points        []P
	end, leastGap int64
	// differs is false if Prometheus's function of the merged points is right.
	differs, isLedIn bool
}

func chooseBasis[P any](p *Pair, w Window, end int64, merged []P, halves [][]P, kind pointKind[P]) basis[P] {
	if len(merged) == 0 {
		return basis[P]{end: end}
	}
	j := junctionWindow[P]{
		start: end - w.Range, end: end, first: kind.timeOf(merged[0]), last: kind.timeOf(merged[len(merged)-1]),
		junction: p.firstJunction(w, end), goesOn: p.goesOnAfter(end), isCounter: w.Func != "delta", pointKind: kind,
	}
	switch {
	case j.leastSpan() <= 0:
		// The window has no junction, or is so short that one server does not always have a rate either.
	case w.Range <= pair.Reach:
		if b, ok := j.basis(merged, halves); ok {
			return b
		}
	case j.junction.T < j.first && j.first-j.junction.T <= pair.Reach:
		// The halves' points reach only so far from a junction. That is enough to lead in a window that begins at one which the
		// merge has left out. The rise there was shown late, and must stay for as long as one server has it.
		if b, ok := j.basis(merged, j.untilFirst(halves)); ok && b.isLedIn {
			return b
		}
	}
	interval := pairInterval(p.Takeovers, j.first, j.last)
	return basis[P]{points: merged, end: end, leastGap: interval, differs: interval > 0}
}

// firstJunction is that of a window. Its interval is 0 if there is none.
func (p *Pair) firstJunction(w Window, end int64) model.Junction {
	i := sort.Search(len(p.Junctions), func(i int) bool { return p.Junctions[i].T > end-w.Range })
	if i == len(p.Junctions) || p.Junctions[i].T > end {
		return model.Junction{}
	}
	return p.Junctions[i]
}

// goesOnAfter reports whether a time is between one half's last point and the other's first.
func (p *Pair) goesOnAfter(t int64) bool {
	i := sort.Search(len(p.Junctions), func(i int) bool { return p.Junctions[i].T > t }) - 1
	return i >= 0 && t < p.Junctions[i].T+p.Junctions[i].Wait
}

// A junctionWindow is the times after start and until end, of which first and last are those of its merged points.
type junctionWindow[P any] struct {
	start, end, first, last int64
	junction                model.Junction
	goesOn, isCounter       bool
	pointKind[P]
}

// basis is false if the series begins or ends in the window.
func (j junctionWindow[P]) basis(merged []P, halves [][]P) (_ basis[P], ok bool) {
	before, ok := j.scrapeBefore(merged[0], halves)
	for _, half := range halves {
		from, to := j.bounds(half)
		points := half[from:to]
		if j.isWhole(points) && !j.missesARise(points, merged) && !(ok && (j.beginsWithALeap(points, before) || j.repeatsARise(points, before))) {
			return basis[P]{points: points, end: j.end, differs: true}, true
		}
	}
	if !ok {
		return basis[P]{}, false
	}
	b := basis[P]{points: merged, end: j.end, leastGap: j.junction.Interval, differs: true}
	if b.isLedIn = j.last-j.first < j.leastSpan(); b.isLedIn {
		b.points = slices.Concat([]P{before}, merged)
	}
	// A point that the merge has left out must not pass for the series' end, so the window is then put evenly around the rest.
	first := j.timeOf(b.points[0])
	spare := (j.end - j.start) - (j.last - first)
	if b.isLedIn || max(first-j.start, j.end-j.last) > j.junction.Interval {
		b.end = j.last + spare/2
	}
	return b, spare >= 0
}

// leastSpan is the shortest time between the first and last points that one server has in the window. It allows for
// scrapes that are a little uneven, so that the interval is not known exactly.
func (j junctionWindow[P]) leastSpan() int64 {
	if j.junction.Interval <= 0 {
		return 0
	}
	width := j.end - j.start
	intervals := (width + j.junction.Interval/10) / j.junction.Interval
	return min(intervals*j.junction.Interval, width) - j.junction.Interval - j.junction.Interval/50
}

// bounds says which of a half's points are in the window.
func (j junctionWindow[P]) bounds(half []P) (from, to int) {
	after := func(t int64) int { return sort.Search(len(half), func(i int) bool { return j.timeOf(half[i]) > t }) }
	return after(j.start), after(j.end)
}

// untilFirst returns the halves without their points after the first merged one.
func (j junctionWindow[P]) untilFirst(halves [][]P) (early [][]P) {
	for _, half := range halves {
		early = append(early, half[:sort.Search(len(half), func(i int) bool { return j.timeOf(half[i]) > j.first })])
	}
	return early
}

// isWhole reports whether a half's points in the window lack no scrape, and reach as far as the merged ones.
func (j junctionWindow[P]) isWhole(points []P) bool {
	if len(points) < 2 {
		return false
	}
	first, last := j.timeOf(points[0]), j.timeOf(points[len(points)-1])
	if first > j.first || last < j.last || last-first < j.leastSpan() {
		return false
	}
	for i := 1; i < len(points); i++ {
		if j.timeOf(points[i])-j.timeOf(points[i-1]) > j.junction.Interval*3/2 {
			return false
		}
	}
	return true
}

// missesARise reports whether a half's points reach less far than the merged ones by their values, whatever their times say.
// A wrong clock does that.
func (j junctionWindow[P]) missesARise(points, merged []P) bool {
	return j.isCounter && (j.valueOf(points[0]) > j.valueOf(merged[0]) || j.valueOf(points[len(points)-1]) < j.valueOf(merged[len(merged)-1]))
}

// beginsWithALeap reports whether a half's first point is a junction that the merge has left out, and is the first to have
// a rise since the scrape before the window. The merged points showed that rise late, so it must stay until that point has gone.
func (j junctionWindow[P]) beginsWithALeap(points []P, before P) bool {
	first := j.timeOf(points[0])
	return j.isCounter && first == j.junction.T && first < j.first && j.valueOf(before) < j.valueOf(points[0])
}

// repeatsARise reports whether a half's first point is one that the merge has left out, and lacks a burst that the scrape before
// the window has had already. The burst would then be shown for longer than the window.
func (j junctionWindow[P]) repeatsARise(points []P, before P) bool {
	return j.timeOf(points[0]) < j.first && j.hasMostOfRise(before, points[0], points[1])
}

// hasMostOfRise reports whether another half's point has over half of a counter's rise between two scrapes. If its time is
// before both, its clock is wrong, and that is by half an interval at most. So the counter has not risen evenly.
func (j junctionWindow[P]) hasMostOfRise(p, from, to P) bool {
	return j.isCounter && j.valueOf(p) <= j.valueOf(to) && j.valueOf(p) > (j.valueOf(from)+j.valueOf(to))/2
}

// scrapeBefore returns the last point of any half before the window, so a rise is shown only while the first scrape that
// saw it is in the window. It is false unless the series is being scraped at both ends of the window.
//
// It passes over a point that does not fit before the first merged one. A wrong clock may have put the two out of order,
// or each half may have a counter of its own.
func (j junctionWindow[P]) scrapeBefore(first P, halves [][]P) (before P, ok bool) {
	earliest, latest := j.first, j.last
	var own P
	hasOwn := false
	for _, half := range halves {
		from, to := j.bounds(half)
		if from == to {
			continue
		}
		earliest, latest = min(earliest, j.timeOf(half[from])), max(latest, j.timeOf(half[to-1]))
		if !hasOwn && from > 0 && j.timeOf(half[from]) == j.first && j.first-j.timeOf(half[from-1]) <= j.junction.Interval*3/2 {
			own, hasOwn = half[from-1], true
		}
	}
	fits := func(p P) bool {
		if hasOwn {
			return j.valueOf(own) <= j.valueOf(p) && j.valueOf(p) <= j.valueOf(first)
		}
		// The first point's half has only just begun. Unless the series changes halves here, the other's are not shown.
		return j.junction.T <= j.first && (j.first-j.timeOf(p) > j.junction.Interval*55/100 || j.valueOf(p) <= j.valueOf(first))
	}
	// A point that has had a burst is later than one that lacks it, whatever their clocks say.
	hasBurst := func(p P) bool {
		return hasOwn && earliest-j.timeOf(p) <= j.junction.Interval*3/2 && j.hasMostOfRise(p, own, first)
	}
	isLater := func(p, other P) bool {
		if hasBurst(p) != hasBurst(other) {
			return hasBurst(p)
		}
		return j.timeOf(p) > j.timeOf(other)
	}
	before, ok = own, hasOwn
	for _, half := range halves {
		if from, _ := j.bounds(half); from > 0 && fits(half[from-1]) && (!ok || isLater(half[from-1], before)) {
			before, ok = half[from-1], true
		}
	}
	return before, ok && earliest-j.timeOf(before) <= j.junction.Interval*3/2 && (j.goesOn || j.end-latest < j.junction.Interval*11/10)
}
