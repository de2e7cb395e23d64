package buckets

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
)

// maxStepEffort bounds the buckets that one step may go through, during which a core is not given up.
const maxStepEffort = 4_000_000

// Splitter turns one series after another into rows. It is not safe for concurrent use.
type Splitter struct {
	window kernel.Window
	grid   kernel.Grid
	grow   func(bytes int64) error
	call   promql.FunctionCall
	args   parser.Expressions

	// layouts and parts are those of the current series, and rows has the values of each part.
	layouts [][]byte
	parts   []part
	rows    [][]float64
	numbers map[part]int
	scratch []byte
}

type part struct {
	layout int
	kind   byte
	index  int32
}

// NewSplitter returns a Splitter for a rate or an increase. It tells grow of the memory for its rows.
func NewSplitter(w kernel.Window, g kernel.Grid, grow func(bytes int64) error) *Splitter {
	selector := &parser.VectorSelector{Offset: time.Duration(w.Offset) * time.Millisecond}
	return &Splitter{
		window: w, grid: g, grow: grow, call: promql.FunctionCalls[w.Func], numbers: map[part]int{},
		args: parser.Expressions{&parser.MatrixSelector{VectorSelector: selector, Range: time.Duration(w.Range) * time.Millisecond}},
	}
}

// A Series returns its histograms between two times, both included, with their hints of counter resets.
type Series func(minT, maxT int64) ([]promql.HPoint, error)

// SeriesOf returns the Series that has some points.
func SeriesOf(points []promql.HPoint) Series {
	return func(minT, maxT int64) ([]promql.HPoint, error) {
		return points[indexAfter(points, minT-1):indexAfter(points, maxT)], nil
	}
}

// Split applies the window to a series. It calls yield with each row of the result and with the two labels to add
// to it. Both last only until yield returns.
func (s *Splitter) Split(ctx context.Context, series Series, yield func(model.Labels, []float64) error) (err error) {
	s.layouts = s.layouts[:0]
	s.parts = s.parts[:0]
	clear(s.numbers)
	matrix := make(promql.Matrix, 1)
	var helper promql.EvalNodeHelper
	for step := range s.grid.Count {
		helper.Ts = s.grid.At(step)
		end := helper.Ts - s.window.Offset
		if matrix[0].Histograms, err = series(end-s.window.Range+1, end); err != nil {
			return err
		}
		if stepEffort(matrix[0].Histograms) > maxStepEffort {
			return kernel.ErrNeedsEngine
		}
		out, annotations := s.call(nil, matrix, s.args, &helper)
		if len(annotations) > 0 {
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
	for i, p := range s.parts {
		if err := cmp.Or(yield(s.labels(p), s.rows[i]), ctx.Err()); err != nil {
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

// add puts a histogram into the rows.
func (s *Splitter) add(step int, h *histogram.FloatHistogram) error {
	s.scratch = appendLayout(s.scratch[:0], h)
	layout := slices.IndexFunc(s.layouts, func(l []byte) bool { return bytes.Equal(l, s.scratch) })
	if layout < 0 {
		layout = len(s.layouts)
		s.layouts = append(s.layouts, slices.Clone(s.scratch))
	}
	return cmp.Or(
		s.set(part{layout: layout, kind: countPart}, step, h.Count),
		s.set(part{layout: layout, kind: sumPart}, step, h.Sum),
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
	const bytesPerPart = 128
	n, ok := s.numbers[p]
	if !ok {
		n = len(s.parts)
		if n == len(s.rows) {
			if err := s.grow(int64(bytesPerPart + 8*s.grid.Count)); err != nil {
				return err
			}
			s.rows = append(s.rows, make([]float64, s.grid.Count))
		}
		kernel.Fill(s.rows[n], kernel.Absent())
		s.numbers[p] = n
		s.parts = append(s.parts, p)
	}
	s.rows[n][step] = v
	return nil
}

func (s *Splitter) labels(p part) model.Labels {
	hash := xxh3.Hash128(s.layouts[p.layout]).Bytes()
	s.scratch = append(s.scratch[:0], p.kind)
	if p.kind == countPart {
		s.scratch = append(s.scratch, s.layouts[p.layout]...)
	} else {
		s.scratch = appendIndex(s.scratch, p.index)
	}
	return model.AppendLabel(model.AppendLabel(nil, []byte(LayoutLabel), hash[:]), []byte(PartLabel), s.scratch)
}
