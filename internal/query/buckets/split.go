package buckets

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/raw"
	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/shard/pair"
)

// maxStepEffort bounds the buckets that one step may go through, during which a core is not given up.
const maxStepEffort = 4_000_000

// Splitter turns one series after another into rows. It is not safe for concurrent use.
type Splitter struct {
	window kernel.Window
	grid   kernel.Grid
	grow   func(bytes int64) error
	// onlyTotals leaves out the buckets.
	onlyTotals bool
	// OfDeltas says that the points of the next series are changes. It must be no pair.
	OfDeltas bool

	points  chunk.Points
	columns columns
	rates   *kernel.ColumnRates
	deltas  deltaSums
	// call is Prometheus's function, for the histograms that columns cannot hold. Package promengine has taught it to add up
	// the points of a selector's series that are marked as deltas.
	call promql.FunctionCall
	args parser.Expressions

	// layouts and parts are those of the current series, and rows has the values of each part.
	layouts []layout
	numbering
	rows [][]float64

	scratch []byte
	labels  model.Labels
}

type layout struct {
	encoding []byte
	hash     [16]byte
}

// NewSplitter returns a Splitter for a rate, an increase or an irate. It tells grow of the memory for its rows.
func NewSplitter(w kernel.Window, g kernel.Grid, grow func(bytes int64) error) *Splitter {
	selector := &parser.VectorSelector{Offset: time.Duration(w.Offset) * time.Millisecond, LabelMatchers: []*labels.Matcher{{}}}
	return &Splitter{
		window: w, grid: g, grow: grow, call: promql.FunctionCalls[w.Func],
		columns: columns{grow: grow}, rates: kernel.NewColumnRates(w),
		args: parser.Expressions{&parser.MatrixSelector{VectorSelector: selector, Range: time.Duration(w.Range) * time.Millisecond}},
	}
}

// Split applies the window to a series that has no floats but stale markers. It calls yield with each row of the result
// and with the two labels to add to it. Both last only until yield returns. onlyTotals leaves out the buckets.
func (s *Splitter) Split(ctx context.Context, series raw.Series, onlyTotals bool, yield func(model.Labels, []float64) error) error {
	s.onlyTotals = onlyTotals
	err := s.evaluate(ctx, series)
	for i := 0; i < len(s.parts) && err == nil; i++ {
		err = cmp.Or(yield(s.labelsOf(s.parts[i]), s.rows[i]), s.pause(ctx, i))
	}
	return err
}

// Totals is Split for the count and the sum alone, of which an op that TakesHistograms makes one row.
func (s *Splitter) Totals(ctx context.Context, series raw.Series, op kernel.Op, row []float64) error {
	s.onlyTotals = true
	if err := s.evaluate(ctx, series); err != nil {
		return err
	}
	kernel.Fill(row, kernel.Absent())
	for totals := range slices.Chunk(s.rows[:len(s.parts)], 2) {
		for step, count := range totals[countColumn] {
			if kernel.Present(count) {
				row[step] = op.OfHistogram(count, totals[sumColumn][step])
			}
		}
	}
	return nil
}

// Quantile is Totals for histogram_quantile, with a q from 0 to 1.
func (s *Splitter) Quantile(ctx context.Context, series raw.Series, q float64, row []float64) error {
	var parts []kernel.Row
	err := s.Split(ctx, series, false, func(l model.Labels, values []float64) error {
		parts = append(parts, kernel.Row{Labels: slices.Clone(l), Values: values})
		return nil
	})
	if kernel.Fill(row, kernel.Absent()); err != nil || len(parts) == 0 {
		return err
	}
	if _, err := kernel.Sorted(ctx, parts); err != nil {
		return err
	}
	groups, err := Groups(ctx, parts)
	if err != nil {
		return err
	}
	var notes annotations.Annotations
	result, err := groups[0].Apply(ctx, QuantileOf(q, posrange.PositionRange{}), &notes)
	if copy(row, result.Values); len(notes) > 0 {
		return kernel.ErrNeedsEngine
	}
	return err
}

// pause looks at the context after the nth row, if enough work has been done since the last look.
func (s *Splitter) pause(ctx context.Context, n int) error {
	const valuesPerLook = 4096
	if n%(1+valuesPerLook/(16+s.grid.Count)) > 0 && len(s.columns.resets) == 0 {
		return nil
	}
	return ctx.Err()
}

// evaluate fills the rows.
func (s *Splitter) evaluate(ctx context.Context, series raw.Series) error {
	s.layouts = s.layouts[:0]
	s.reset()
	if series.Pair != nil {
		return s.evaluatePair(ctx, series.Pair)
	}
	s.points.Reset()
	for _, h := range series.Histograms {
		s.points.AddHistogram(h.T, h.Data)
	}
	var points []promql.HPoint
	bySteps := func(from, to int) (err error) {
		if points == nil {
			if points, err = raw.Histograms(series.Samples); err != nil {
				return err
			}
		}
		return s.bySteps(ctx, from, to, func(minT, maxT int64) ([]promql.HPoint, error) {
			return points[indexAfter(points, minT-1):indexAfter(points, maxT)], nil
		})
	}
	if s.OfDeltas {
		return s.sumDeltas(ctx, bySteps)
	}
	if ok, err := s.byColumns(ctx, 0, s.grid.Count, &s.points); ok || err != nil {
		return err
	}
	return bySteps(0, s.grid.Count)
}

func (s *Splitter) evaluatePair(ctx context.Context, p *pair.Pair) error {
	steps, windows := s.window.Steps(s.grid), raw.NewWindows(p)
	// The steps that columns cannot take are done afterwards, since choosing their windows would disturb the runs.
	var left []pair.Run
	err := p.EachRun(ctx, steps, func(run pair.Run) (err error) {
		isDone := false
		if run.Gaps == 0 {
			isDone, err = s.byColumns(ctx, run.From, run.To, &run.Points)
		}
		if !isDone {
			left = append(left, pair.Run{From: run.From, To: run.To})
		}
		return err
	})
	for i := 0; i < len(left) && err == nil; i++ {
		err = s.bySteps(ctx, left[i].From, left[i].To, func(minT, maxT int64) ([]promql.HPoint, error) {
			window, err := windows.Between(ctx, minT, maxT, steps.Function)
			return window.Histograms, err
		})
	}
	return err
}

// byColumns fills the steps from one up to another, if columns can hold the points that their windows are cut from.
func (s *Splitter) byColumns(ctx context.Context, from, to int, points *chunk.Points) (ok bool, _ error) {
	c := &s.columns
	if ok, err := c.fill(points); !ok || len(c.times) < 2 {
		return ok, err
	}
	grid := kernel.Grid{Start: s.grid.At(from), Step: s.grid.Step, Count: to - from}
	if err := s.rates.Begin(grid, c.times, c.column(countColumn), c.resets); err != nil {
		return false, err
	}
	layout, parts := s.layoutOf(&c.layout), c.parts
	if s.onlyTotals {
		parts = parts[:zeroColumn]
	}
	for n, p := range parts {
		p.layout = layout
		row, err := s.rowOf(p, from, to)
		if err := cmp.Or(err, s.pause(ctx, n)); err != nil {
			return false, err
		}
		s.rates.Evaluate(c.column(n), row)
	}
	return true, nil
}

// bySteps has Prometheus's function fill the steps from one up to another. between returns the histograms between two
// times, both included, with their hints of counter resets.
func (s *Splitter) bySteps(ctx context.Context, from, to int, between func(minT, maxT int64) ([]promql.HPoint, error)) (err error) {
	matrix := make(promql.Matrix, 1)
	if s.OfDeltas {
		matrix[0].Metric = labels.FromStrings(model.TemporalityLabel, model.Delta)
	}
	var helper promql.EvalNodeHelper
	for step := from; step < to; step++ {
		helper.Ts = s.grid.At(step)
		end := helper.Ts - s.window.Offset
		if matrix[0].Histograms, err = between(end-s.window.Range+1, end); err != nil {
			return err
		}
		if stepEffort(matrix[0].Histograms) > maxStepEffort {
			return kernel.ErrNeedsEngine
		}
		out, notes := s.call(nil, matrix, s.args, &helper)
		if len(notes) > 0 {
			return kernel.ErrNeedsEngine
		}
		helper.Out = out[:0]
		if len(out) > 0 {
			err = s.add(step, out[0].H)
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

func indexAfter(points []promql.HPoint, t int64) int {
	i, _ := slices.BinarySearchFunc(points, t+1, func(p promql.HPoint, t int64) int { return cmp.Compare(p.T, t) })
	return i
}

// stepEffort bounds the work of one rate. At each counter reset it adds a point to a result that may have the buckets of all the others.
func stepEffort(window []promql.HPoint) int {
	resets := 0
	buckets := 0
	for _, p := range window {
		buckets += len(p.H.PositiveBuckets) + len(p.H.NegativeBuckets) + len(p.H.CustomValues)
		if p.H.CounterResetHint != histogram.NotCounterReset {
			resets++
		}
	}
	return (resets + 1) * buckets
}

// layoutOf numbers a histogram's layout among those of the series.
func (s *Splitter) layoutOf(h *histogram.FloatHistogram) int32 {
	s.scratch = appendLayout(s.scratch[:0], h)
	n := slices.IndexFunc(s.layouts, func(l layout) bool { return bytes.Equal(l.encoding, s.scratch) })
	if n < 0 {
		n = len(s.layouts)
		s.layouts = slices.Grow(s.layouts, 1)[:n+1]
		s.layouts[n] = layout{append(s.layouts[n].encoding[:0], s.scratch...), xxh3.Hash128(s.scratch).Bytes()}
	}
	return int32(n)
}

// add puts a histogram into the rows.
func (s *Splitter) add(step int, h *histogram.FloatHistogram) error {
	layout := s.layoutOf(h)
	err := cmp.Or(s.set(part{layout: layout, kind: countPart}, step, h.Count), s.set(part{layout: layout, kind: sumPart}, step, h.Sum))
	if err != nil || s.onlyTotals {
		return err
	}
	return cmp.Or(
		s.set(part{layout: layout, kind: zeroPart}, step, h.ZeroCount),
		s.addBuckets(part{layout: layout, kind: negativePart}, step, h.NegativeSpans, h.NegativeBuckets),
		s.addBuckets(part{layout: layout, kind: positivePart}, step, h.PositiveSpans, h.PositiveBuckets),
	)
}

func (s *Splitter) addBuckets(p part, step int, spans []histogram.Span, counts []float64) error {
	for _, span := range spans {
		p.index += span.Offset
		for _, count := range counts[:span.Length] {
			if err := s.set(p, step, count); err != nil {
				return err
			}
			p.index++
		}
		counts = counts[span.Length:]
	}
	return nil
}

func (s *Splitter) set(p part, step int, v float64) error {
	row, err := s.rowOf(p, step, step+1)
	if err == nil {
		row[0] = v
	}
	return err
}

// rowOf returns some steps of a part's row, which the caller must fill.
func (s *Splitter) rowOf(p part, from, to int) ([]float64, error) {
	const bytesPerPart = 128
	n, isNew := s.number(p)
	if isNew {
		if n == len(s.rows) {
			if err := s.grow(int64(bytesPerPart + 8*s.grid.Count)); err != nil {
				return nil, err
			}
			s.rows = append(s.rows, make([]float64, s.grid.Count))
		}
		kernel.Fill(s.rows[n][:from], kernel.Absent())
		kernel.Fill(s.rows[n][to:], kernel.Absent())
	}
	return s.rows[n][from:to], nil
}

func (s *Splitter) labelsOf(p part) model.Labels {
	layout := &s.layouts[p.layout]
	s.scratch = append(s.scratch[:0], byte(p.kind))
	if p.kind == countPart {
		s.scratch = append(s.scratch, layout.encoding...)
	} else {
		s.scratch = appendIndex(s.scratch, p.index)
	}
	s.labels = model.AppendLabel(model.AppendLabel(s.labels[:0], []byte(LayoutLabel), layout.hash[:]), []byte(PartLabel), s.scratch)
	return s.labels
}
