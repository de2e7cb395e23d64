package kernel

import "math"

// The Funcs of an Op that make a float of a native histogram. They drop every float, and so all that a row has. A pipeline
// that meets a histogram applies them before there is a row.
const (
	HistogramCount = "histogram_count"
	HistogramSum   = "histogram_sum"
	HistogramMean  = "histogram_avg"
)

// HistogramQuantile is the Func of an Op that only the rate of a native histogram can go through. Its Arg is the quantile.
const HistogramQuantile = "histogram_quantile"

// TakesHistograms reports whether the op is one of those.
func (o Op) TakesHistograms() bool {
	return o.Func == HistogramCount || o.Func == HistogramSum || o.Func == HistogramMean
}

// OfHistogram applies an op that TakesHistograms.
func (o Op) OfHistogram(count, sum float64) float64 {
	switch o.Func {
	case HistogramCount:
		return count
	case HistogramSum:
		return sum
	}
	return sum / count
}

// ColumnRates is the rate, the increase or the irate of a native histogram whose count, sum and buckets are each a column of floats.
// That differs from so many counters in two ways. All columns are reset when any is, and all are stretched by the count's
// factor. So the windows and their factors are found once. It is not safe for concurrent use.
type ColumnRates struct {
	s *WindowEvaluator
	// resets ends with an index beyond any point.
	resets []int32
}

// NewColumnRates returns the ColumnRates for a rate, an increase or an irate.
func NewColumnRates(w Window) *ColumnRates { return &ColumnRates{s: NewWindowEvaluator(w, Grid{})} }

// Begin starts on a histogram, given its times, of which there is one at least, its counts, and the
// points at which it was reset, in order.
func (c *ColumnRates) Begin(g Grid, t []int64, counts []float64, resets []int32) error {
	s := c.s
	s.grid, s.t, s.v, s.effort = g, t, counts, 0
	s.findBounds()
	c.resets = append(append(c.resets[:0], resets...), math.MaxInt32)
	if s.window.Func == "irate" {
		return nil
	}
	if len(resets) > maxEffort/g.Count {
		if err := s.spend(1); err != nil {
			return err
		}
	}
	s.findFactors()
	s.again = s.withResets(c.resets)
	c.eachWithResets(counts, func(i int, rise float64) {
		b := s.bounds[i]
		s.stretching.factors[i] = s.factor(int(b.lo), int(b.hi), int(b.hi-b.lo-1), s.endOf(i), rise)
	})
	return nil
}

// Evaluate fills a row from one of the histogram's columns.
func (c *ColumnRates) Evaluate(column, row []float64) {
	s := c.s
	if s.window.Func == "irate" {
		c.irate(column, row)
		return
	}
	s.stretching.values.pick(s.level, column, s.bounds)
	s.stretchRises(row)
	c.eachWithResets(column, func(i int, rise float64) { row[i] = rise * s.stretching.factors[i] })
}

func (c *ColumnRates) irate(column, row []float64) {
	t, resets := c.s.t, c.resets
	for i, b := range c.s.bounds {
		if row[i] = Absent(); b.hi-b.lo < 2 {
			continue
		}
		last := b.hi - 1
		rise := column[last]
		if resets = after(resets, last-1); resets[0] != last {
			rise -= column[last-1]
		}
		row[i] = rise / seconds(t[last]-t[last-1])
	}
}

// eachWithResets gives a column's rise at each step whose window may have a reset.
func (c *ColumnRates) eachWithResets(column []float64, visit func(step int, rise float64)) {
	resets := c.resets
	for _, some := range c.s.again {
		for i := some.from; i < some.to; i++ {
			b := c.s.bounds[i]
			if b.hi-b.lo < 2 {
				continue
			}
			resets = after(resets, b.lo)
			rise, later := column[b.hi-1]-column[b.lo], resets
			if resets[0] == b.lo+1 {
				// Prometheus leaves out a first histogram that a reset follows, where it subtracts a float and adds it again.
				rise, later = column[b.hi-1], resets[1:]
			}
			visit(i, addLost(rise, column, int(b.hi), later))
		}
	}
}
