package buckets

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/shard/chunk"
)

// The increase of delta histograms is the sum of a window's points, in the coarsest of their schemas. An SDK chooses each
// point's schema anew, by what it has observed. But the coarsest of a window changes seldom, so the steps fall into a few
// runs, and the points of each are decoded into columns of that run's schema.

// deltaSums are a Splitter's buffers for deltas.
type deltaSums struct {
	schemas []int32 // of the points
	// windows has the points of each step, from one up to another, and coarsest their least schema.
	windows  [][2]int32
	coarsest []int32
	queue    []int32
	upTo     []float64
}

// sumDeltas fills the rows from the Splitter's points. It calls otherwise for the steps that columns cannot take.
func (s *Splitter) sumDeltas(ctx context.Context, otherwise func(from, to int) error) error {
	if s.window.Func == "irate" {
		return otherwise(0, s.grid.Count)
	}
	d := &s.deltas
	d.findWindows(&s.points, s.window, s.grid)
	for from, to := 0, 0; from < s.grid.Count; from = to {
		for to < s.grid.Count && d.coarsest[to] == d.coarsest[from] {
			to++
		}
		if d.coarsest[from] == noSchema {
			continue
		}
		ok, err := s.sumRun(ctx, from, to)
		if !ok && err == nil {
			err = otherwise(from, to)
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// noSchema is that of a window without points.
const noSchema = math.MaxInt32

// findWindows first drops the stale markers.
func (d *deltaSums) findWindows(p *chunk.Points, w kernel.Window, g kernel.Grid) {
	d.schemas, d.windows, d.coarsest = d.schemas[:0], d.windows[:0], d.coarsest[:0]
	for i, data := range p.H {
		if n := len(d.schemas); !model.IsStaleHistogram(data) {
			p.T[n], p.H[n], d.schemas = p.T[i], data, append(d.schemas, model.HistogramSchema(data))
		}
	}
	// The queue has, from head on, the points than which no later one is coarser.
	queue, head := d.queue[:0], 0
	var lo, hi int32
	for step := range g.Count {
		end := g.At(step) - w.Offset
		for ; int(hi) < len(d.schemas) && p.T[hi] <= end; hi++ {
			for len(queue) > head && d.schemas[queue[len(queue)-1]] >= d.schemas[hi] {
				queue = queue[:len(queue)-1]
			}
			queue = append(queue, hi)
		}
		for lo < hi && p.T[lo] <= end-w.Range {
			lo++
		}
		for head < len(queue) && queue[head] < lo {
			head++
		}
		d.windows, d.coarsest = append(d.windows, [2]int32{lo, hi}), append(d.coarsest, noSchema)
		if lo < hi {
			d.coarsest[step] = d.schemas[queue[head]]
		}
	}
	d.queue = queue
}

// sumRun fills the steps from one up to another, whose windows have points and the same coarsest schema, if columns can hold those.
func (s *Splitter) sumRun(ctx context.Context, from, to int) (ok bool, _ error) {
	d, c := &s.deltas, &s.columns
	first, end := d.windows[from][0], d.windows[to-1][1]
	points := chunk.Points{T: s.points.T[first:end], H: s.points.H[first:end]}
	if ok, err := c.fillWithDeltas(&points, d.coarsest[from]); !ok {
		return false, err
	}
	per := 1.0
	if s.window.Func == "rate" {
		per = (time.Duration(s.window.Range) * time.Millisecond).Seconds()
	}
	grid := kernel.Grid{Start: s.grid.At(from), Step: s.grid.Step, Count: to - from}
	sums := kernel.NewWindowEvaluator(kernel.Window{Func: "sum_over_time", Range: s.window.Range, Offset: s.window.Offset}, grid)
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
		if d.accumulate(c.column(n)) {
			for i, w := range d.windows[from:to] {
				row[i] = (d.upTo[w[1]-first] - d.upTo[w[0]-first]) / per
			}
			continue
		}
		if _, err := sums.Evaluate(c.times, c.column(n), row); err != nil {
			return false, err
		}
		for i := range row {
			row[i] /= per
		}
	}
	return true, nil
}

// accumulate makes running sums, and reports whether they are exact, as they are for counts.
func (d *deltaSums) accumulate(column []float64) bool {
	d.upTo = append(d.upTo[:0], 0)
	total := 0.0
	for _, v := range column {
		if !isCount(v) {
			return false
		}
		total += v
		d.upTo = append(d.upTo, total)
	}
	return total < 1<<53
}

func isCount(v float64) bool { return v >= 0 && v == float64(int64(v)) }
