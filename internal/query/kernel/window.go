package kernel

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/codec/simd"
	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/shard/pair"
)

// The Funcs that take a series' newest point, for its value or its time.
const (
	Latest    = ""
	Timestamp = "timestamp"
)

// maxEffort bounds the work on one series, during which a core is not given up.
const maxEffort = 2_000_000

// Window is a function of the points in (t-Offset-Range, t-Offset] at each step t.
type Window struct {
	Func          string
	Range, Offset int64
	// Args are the function's scalar arguments.
	Args []float64
}

// Span is the range of times, both included, that the window reads over a grid.
func (w Window) Span(g Grid) (minT, maxT int64) {
	return g.Start - w.Offset - w.Range + 1, g.At(g.Count-1) - w.Offset
}

// Steps returns the windows over a grid, as a pair needs them to choose between its halves.
func (w Window) Steps(g Grid) pair.Steps {
	return pair.Steps{End: g.Start - w.Offset, Range: w.Range, Step: g.Step, Count: g.Count, Function: pair.FunctionNamed(w.Func)}
}

// LooksBack reports whether the window is a plain selector's: its Range is the
// lookback, and a staleness marker ends the series.
func (w Window) LooksBack() bool { return w.Func == Latest || w.Func == Timestamp }

// KeepsName reports whether the results are still points of the metric.
func (w Window) KeepsName() bool {
	return w.Func == Latest || w.Func == "last_over_time" || w.Func == "first_over_time"
}

func (w Window) extrapolates() bool {
	return w.Func == "rate" || w.Func == "increase" || w.Func == "delta"
}

// Affordable reports whether a series with so many points in each of so many windows should stay within maxEffort.
func (w Window) Affordable(points, windows int64) bool {
	effortPerPoint := int64(2)
	switch w.Func {
	case Latest, "last_over_time", "irate", "count_over_time", "present_over_time", "min_over_time", "max_over_time", "changes", "resets":
		return true // These do not go through each window.
	case "sum_over_time", "avg_over_time", "rate", "increase", "delta":
		effortPerPoint = 1
	case "quantile_over_time":
		effortPerPoint = 8
	}
	return effortPerPoint*points+1 <= maxEffort/windows
}

// Valid reports whether a WindowEvaluator can run the window.
func (w Window) Valid() bool {
	if w.LooksBack() {
		return true
	}
	if w.loop() == nil {
		return false
	}
	f := parser.Functions[w.Func]
	omitted := len(f.ArgTypes) - 1 - len(w.Args)
	return omitted >= 0 && omitted <= f.Variadic
}

func (w Window) loop() func(*WindowEvaluator, []float64) error {
	switch w.Func {
	case "last_over_time":
		return (*WindowEvaluator).last
	case "rate", "increase", "delta":
		return (*WindowEvaluator).extrapolate
	case "irate":
		return (*WindowEvaluator).irate
	case "count_over_time", "present_over_time":
		return (*WindowEvaluator).count
	case "sum_over_time", "avg_over_time":
		return (*WindowEvaluator).sum
	case "min_over_time", "max_over_time":
		return (*WindowEvaluator).extreme
	case "quantile_over_time":
		return (*WindowEvaluator).quantile
	case "changes", "resets":
		return (*WindowEvaluator).changes
	case "first_over_time", "ts_of_first_over_time", "ts_of_last_over_time":
		return (*WindowEvaluator).edge
	case "deriv", "predict_linear":
		return (*WindowEvaluator).regress
	case "double_exponential_smoothing":
		if slices.ContainsFunc(w.Args, func(factor float64) bool { return !(factor > 0 && factor < 1) }) {
			return nil // The engine says what is wrong.
		}
		return (*WindowEvaluator).callPrometheus
	case "stddev_over_time", "stdvar_over_time":
		return (*WindowEvaluator).deviate
	case "integral":
		return (*WindowEvaluator).integrate
	case "mad_over_time":
		return (*WindowEvaluator).medianDeviation
	case "idelta", "ts_of_max_over_time", "ts_of_min_over_time":
		return (*WindowEvaluator).callPrometheus
	}
	return nil
}

// WindowEvaluator runs a Window over one series after another. It is not safe for concurrent use.
type WindowEvaluator struct {
	window Window
	grid   Grid
	loop   func(*WindowEvaluator, []float64) error
	level  simd.Level
	// These are for a window that extrapolates.
	isCounter  bool
	stretching stretching
	again      []steps

	t       []int64
	v       []float64
	skipped []int64 // empty, unless the points are downsampled
	// rising counts the first values that never fall. For most counters that is all, and spares the search for resets.
	rising int
	effort int

	// bounds has those of each step. They were found for boundedTimes, unless boundedGrid is zero.
	bounds       []bounds
	boundedTimes []int64
	boundedGrid  Grid

	instants   chunk.Points
	indexes    []int32
	prefixes   [][2]float64
	sorted     []float64
	prometheus *prometheusCall
	trapezoids []trapezoid
}

// NewWindowEvaluator returns a WindowEvaluator for a valid window and grid.
func NewWindowEvaluator(w Window, g Grid) *WindowEvaluator {
	s := &WindowEvaluator{window: w, grid: g, loop: w.loop(), level: simd.Best(), isCounter: w.Func != "delta"}
	s.stretching = stretching{per: 1, high: thousandthHigh, low: thousandthLow}
	if w.Func == "rate" {
		s.stretching.per = (time.Duration(w.Range) * time.Millisecond).Seconds()
	}
	if !s.isCounter {
		s.stretching.zero = math.Inf(1)
	}
	return s
}

// Evaluate fills row from a series' points, which it may change. It returns the
// effort taken, in units of about one point read.
func (s *WindowEvaluator) Evaluate(t []int64, v []float64, row []float64) (effort int, err error) {
	return s.EvaluateDownsampled(t, v, nil, row)
}

// EvaluateDownsampled is Evaluate for a series of which skipped[i] points before the ith are left out.
func (s *WindowEvaluator) EvaluateDownsampled(t []int64, v []float64, skipped []int64, row []float64) (effort int, err error) {
	if s.window.LooksBack() {
		s.t, s.v = t, v
		s.findBounds()
		s.latest(row)
		return len(row), nil
	}
	s.rising = s.level.Rising(v)
	s.skipped = skipped[:0]
	for i, n := range skipped {
		if Present(v[i]) {
			s.skipped = append(s.skipped, n)
		}
	}
	t, v = withoutMarkers(t, v, s.rising+s.level.Numbers(v[s.rising:]))
	s.t = t
	s.v = v
	s.effort = len(row)
	s.findBounds()
	err = s.loop(s, row)
	return s.effort, err
}

// EvaluatePair is Evaluate for the halves of a pair, between which it chooses for each window.
func (s *WindowEvaluator) EvaluatePair(ctx context.Context, p *pair.Pair, row []float64) (effort int, err error) {
	w, g := s.window, s.grid
	if w.LooksBack() {
		minT, maxT := w.Span(g)
		p.Instants(minT, maxT, &s.instants)
		return s.Evaluate(s.instants.T, s.instants.V, row)
	}
	defer func() { s.grid = g }()
	err = p.EachRun(ctx, w.Steps(g), func(run pair.Run) (err error) {
		s.grid = Grid{Start: g.At(run.From), Step: g.Step, Count: run.To - run.From}
		more := 0
		switch {
		case run.Gaps > 0 && w.extrapolates():
			s.t, s.v, s.rising = run.T, run.V, 0
			row[run.From] = s.extrapolateOne(0, run.Len(), run.Gaps, s.grid.Start-w.Offset, s.findResets())
		case run.Gaps > 0:
			s.window.Range = s.grid.Start - w.Offset - run.T[0] + 1
			more, err = s.Evaluate(run.T, run.V, row[run.From:run.To])
			s.window.Range = w.Range
		default:
			more, err = s.Evaluate(run.T, run.V, row[run.From:run.To])
		}
		effort += more + run.Len()
		if err == nil && effort > maxEffort {
			return ctx.Err() // This gives up the core if that is due.
		}
		return err
	})
	return effort, err
}

// rawPoints counts the points from lo to before hi, with those that downsampling has left out between them.
func (s *WindowEvaluator) rawPoints(lo, hi int) int {
	if len(s.skipped) == 0 {
		return hi - lo
	}
	return hi - lo + int(s.skipped[hi-1]-s.skipped[lo])
}

// withoutMarkers drops staleness markers, which no range function sees. There is none before n.
func withoutMarkers(t []int64, v []float64, n int) ([]int64, []float64) {
	for n < len(v) && Present(v[n]) {
		n++
	}
	for i := n; i < len(v); i++ {
		if Present(v[i]) {
			t[n], v[n] = t[i], v[i]
			n++
		}
	}
	return t[:n], v[:n]
}

// spend accounts for a loop that goes through every window in full.
func (s *WindowEvaluator) spend(effortPerPoint float64) error {
	points := 0
	for _, b := range s.bounds {
		points += int(b.hi - b.lo)
	}
	s.effort += int(float64(points) * effortPerPoint)
	if s.effort > maxEffort {
		return ErrNeedsEngine
	}
	return nil
}

// latest is a plain selector, or the time of its point. Where the newest point is a staleness marker, it gives Absent.
func (s *WindowEvaluator) latest(row []float64) {
	_ = s.last(row) // It never fails.
	for i := 0; s.window.Func == Timestamp && i < len(row); i++ {
		if Present(row[i]) {
			row[i] = seconds(s.t[s.bounds[i].hi-1])
		}
	}
}

func (s *WindowEvaluator) last(row []float64) error {
	v, row := s.v, row[:len(s.bounds)]
	for i, b := range s.bounds {
		value := Absent()
		if b.lo < b.hi {
			value = v[b.hi-1]
		}
		row[i] = value
	}
	return nil
}

// edge is first_over_time, and the times of a window's first and last points.
func (s *WindowEvaluator) edge(row []float64) error {
	isValue, isLast := s.window.Func == "first_over_time", s.window.Func == "ts_of_last_over_time"
	for i, b := range s.bounds {
		switch {
		case b.lo == b.hi:
			row[i] = Absent()
		case isValue:
			row[i] = s.v[b.lo]
		case isLast:
			row[i] = seconds(s.t[b.hi-1])
		default:
			row[i] = seconds(s.t[b.lo])
		}
	}
	return nil
}

func (s *WindowEvaluator) count(row []float64) error {
	most := math.MaxInt
	if s.window.Func == "present_over_time" {
		most = 1
	}
	for i, b := range s.bounds {
		row[i] = Absent()
		if b.lo < b.hi {
			row[i] = float64(min(s.rawPoints(int(b.lo), int(b.hi)), most))
		}
	}
	return nil
}

// changes also serves resets. It counts them once for the whole series, and a window's is a difference.
func (s *WindowEvaluator) changes(row []float64) error {
	onlyFalls := s.window.Func == "resets"
	upTo := append(s.indexes[:0], 0)
	for i := 1; i < len(s.v); i++ {
		v, before := s.v[i], s.v[i-1]
		n := upTo[i-1]
		if v < before || (!onlyFalls && v != before && !(math.IsNaN(v) && math.IsNaN(before))) {
			n++
		}
		upTo = append(upTo, n)
	}
	s.indexes = upTo
	for i, b := range s.bounds {
		row[i] = Absent()
		if b.lo < b.hi {
			row[i] = float64(upTo[b.hi-1] - upTo[b.lo])
		}
	}
	return nil
}

func (s *WindowEvaluator) irate(row []float64) error {
	for i, b := range s.bounds {
		row[i] = Absent()
		if b.hi-b.lo >= 2 {
			rise := s.v[b.hi-1]
			before := s.v[b.hi-2]
			if !(rise < before) {
				rise -= before
			}
			row[i] = rise / seconds(s.t[b.hi-1]-s.t[b.hi-2])
		}
	}
	return nil
}

func seconds(millis int64) float64 { return float64(millis) / 1000 }

// sum is sum_over_time and avg_over_time. Prometheus adds up each window from its first point, and
// keeps the total apart from what its roundings lost. Where running sums are exact, they give the
// same two parts with less work.
func (s *WindowEvaluator) sum(row []float64) error {
	mean := s.window.Func == "avg_over_time"
	exact, whole, err := s.accumulate()
	if err != nil {
		return err
	}
	// A mean divides the two parts separately, so it matters how the sum is split between them.
	split := exact && mean && !whole
	if !exact {
		err = s.spend(1)
	} else if split {
		const additionsPerEffort = 16
		err = s.spend(1.0 / additionsPerEffort)
	}
	if err != nil {
		return err
	}
	for i, b := range s.bounds {
		if b.lo == b.hi {
			row[i] = Absent()
			continue
		}
		var total, lost float64
		if exact {
			from := s.prefixes[b.lo]
			to := s.prefixes[b.hi]
			total, lost = twoSum(to[0], -from[0])
			lost += to[1] - from[1]
		} else {
			total, lost = compensatedSum(s.v[b.lo:b.hi])
		}
		if split {
			plain := plainSum(s.v[b.lo:b.hi])
			difference, more := twoSum(total, -plain)
			total = plain
			lost = difference + more + lost
		}
		switch n := float64(b.hi - b.lo); {
		case math.IsInf(total, 0):
			row[i] = total
		case mean:
			row[i] = total/n + lost/n
		default:
			row[i] = total + lost
		}
	}
	return nil
}

func plainSum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}

func compensatedSum(values []float64) (total, lost float64) {
	for _, v := range values {
		var more float64
		total, more = twoSum(total, v)
		lost += more
	}
	return total, lost
}

// accumulate makes running sums in twice a float's precision, if there are many windows and the values
// are so alike in size that the sums are exact. If whole is set, no sum of the values needs rounding at all.
func (s *WindowEvaluator) accumulate() (exact, whole bool, err error) {
	const maxSpread, maxPoints = 1 << 20, 1 << 15
	least := math.MaxFloat64
	most := 0.0
	finite := true
	for _, v := range s.v {
		switch size := math.Abs(v); {
		case !(size <= math.MaxFloat64):
			finite = false
		case size > huge:
			return false, false, ErrNeedsEngine
		case size > 0:
			if size < least {
				least = size
			}
			if size > most {
				most = size
			}
		}
	}
	if !finite || most/maxSpread > least || len(s.v) > maxPoints || len(s.bounds) <= fewSteps {
		return false, false, nil
	}
	s.prefixes = append(slices.Grow(s.prefixes[:0], len(s.v)+1), [2]float64{})
	var total, lost, more float64
	for _, v := range s.v {
		total, more = twoSum(total, v)
		lost += more
		s.prefixes = append(s.prefixes, [2]float64{total, lost})
	}
	whole = most*float64(len(s.v)) < 1<<53 && !slices.ContainsFunc(s.v, func(v float64) bool { return v != float64(int64(v)) })
	return true, whole, nil
}

// extreme is max_over_time and min_over_time. It keeps, in order, the points
// that no later one beats; the first of those in a window is its answer.
func (s *WindowEvaluator) extreme(row []float64) error {
	sign, v := 1.0, s.v
	if s.window.Func == "min_over_time" {
		sign = -1
	}
	s.indexes = slices.Grow(s.indexes[:0], len(v))
	queue := s.indexes
	head := 0
	next := int32(0)
	for i, b := range s.bounds {
		for next = max(next, b.lo); next < b.hi; next++ {
			if math.IsNaN(v[next]) {
				continue
			}
			for len(queue) > head && sign*v[queue[len(queue)-1]] < sign*v[next] {
				queue = queue[:len(queue)-1]
			}
			queue = append(queue, next)
		}
		for head < len(queue) && queue[head] < b.lo {
			head++
		}
		switch {
		case head < len(queue):
			row[i] = v[queue[head]]
		case b.lo < b.hi:
			row[i] = math.NaN()
		default:
			row[i] = Absent()
		}
	}
	return nil
}
