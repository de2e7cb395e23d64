package plan

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/series"
)

// ErrSameLabels is PromQL's error for two series that an expression has made alike.
var ErrSameLabels = errors.New("vector cannot contain metrics with the same labelset")

// Input is what the nodes did for a plan's Scans.
type Input struct {
	Grid kernel.Grid
	// Results has, for each scan, the result of each node.
	Results [][][]byte
	// Grow is told of the memory that the evaluation takes, and may refuse it.
	Grow func(bytes int64) error
}

// Evaluate returns the expression's value, in which no row is empty.
func (p *Plan) Evaluate(ctx context.Context, in Input) ([]kernel.Row, annotations.Annotations, error) {
	e := &evaluation{Input: in, ctx: ctx}
	rows, err := p.root.evaluate(e)
	return rows, e.annotations, err
}

type evaluation struct {
	Input
	ctx         context.Context
	annotations annotations.Annotations
}

// node is a part of a plan. Its rows are the caller's to change.
type node interface {
	evaluate(e *evaluation) ([]kernel.Row, error)
}

// take runs f, which adds to a table, and accounts for the growth.
func (e *evaluation) take(t kernel.Table, f func() error) error {
	before := t.Size()
	if err := f(); err != nil {
		return err
	}
	if err := e.ctx.Err(); err != nil {
		return err
	}
	return e.Grow(t.Size() - before)
}

type leaf struct {
	Scan
	number int
	named  bool // the selector names one metric
	at     posrange.PositionRange
	pin    *int64 // the time of its @
}

// grid is the steps that the nodes compute. With @ they are all alike, so one will do.
func (l *leaf) grid(g kernel.Grid) kernel.Grid {
	if l.pin != nil {
		g.Start, g.Count = *l.pin, 1
	}
	return g
}

// open reports whether the nodes can do more. Once series of several metrics have
// lost their names, they must meet here to see whether any two are now alike.
func (l *leaf) open() bool { return l.Pipeline.Fold.Op == "" && (l.named || l.Pipeline.KeepsName()) }

func (l *leaf) evaluate(e *evaluation) ([]kernel.Row, error) {
	table := kernel.NewTable(l.Pipeline.Fold, l.grid(e.Grid).Count)
	var metrics kernel.Metrics
	for _, result := range e.Results[l.number] {
		r := codec.NewReader(result)
		for metrics.Read(r); r.Len() > 0; {
			if err := e.take(table, func() error { return table.Merge(r) }); err != nil {
				return nil, err
			}
		}
		if err := r.Err(); err != nil {
			return nil, err
		}
	}
	if f := l.Pipeline.Window.Func; f == "rate" || f == "increase" {
		for _, metric := range metrics {
			if name := string(metric.Get(series.MetricName)); !namedAsCounter(name) {
				e.annotations.Add(annotations.NewPossibleNonCounterInfo(name, l.at))
			}
		}
	}
	if l.named && len(metrics) > 1 {
		// One name, but with different types or units, which were dropped too.
		return nil, kernel.ErrIrregular
	}
	rows, err := distinct(table.Rows())
	if err != nil || l.pin == nil {
		return rows, err
	}
	return rows, e.repeat(rows)
}

// repeat gives rows of one value that value at every step.
func (e *evaluation) repeat(rows []kernel.Row) error {
	if err := e.Grow(8 * int64(len(rows)) * int64(e.Grid.Count)); err != nil {
		return err
	}
	for i, r := range rows {
		rows[i].Values = slices.Repeat(r.Values, e.Grid.Count)
	}
	return nil
}

func namedAsCounter(name string) bool {
	return name == "" || slices.ContainsFunc([]string{"_total", "_sum", "_count", "_bucket"}, func(s string) bool { return strings.HasSuffix(name, s) })
}

// distinct drops empty rows and joins those with the same labels, which must not overlap.
func distinct(rows []kernel.Row) ([]kernel.Row, error) {
	rows = slices.DeleteFunc(rows, func(r kernel.Row) bool { return kernel.Empty(r.Values) })
	if len(rows) < 2 {
		return rows, nil
	}
	seen, kept := make(map[string][]float64, len(rows)), rows[:0]
	for _, r := range rows {
		if first, ok := seen[string(r.Labels)]; !ok {
			seen[string(r.Labels)], kept = r.Values, append(kept, r)
		} else if !overlay(first, r.Values) {
			return nil, ErrSameLabels
		}
	}
	return kept, nil
}

// overlay copies values into a row, unless it has one at the same step.
func overlay(row, values []float64) bool {
	for i, v := range values {
		if kernel.Present(v) {
			if kernel.Present(row[i]) {
				return false
			}
			row[i] = v
		}
	}
	return true
}

func nameless(l series.Labels) series.Labels { return kernel.Grouping{Without: true}.Append(nil, l) }

type applied struct {
	op kernel.Op
	to node
}

func (a *applied) evaluate(e *evaluation) ([]kernel.Row, error) {
	rows, err := a.to.evaluate(e)
	if err != nil {
		return nil, err
	}
	for i := range rows {
		if a.op.Apply(e.Grid, rows[i].Values); !a.op.KeepsName() {
			rows[i].Labels = nameless(rows[i].Labels)
		}
	}
	if err := e.ctx.Err(); err != nil {
		return nil, err
	}
	return distinct(rows)
}

type folded struct {
	fold kernel.Fold
	of   node
}

func (f *folded) evaluate(e *evaluation) ([]kernel.Row, error) {
	rows, err := f.of.evaluate(e)
	if err != nil {
		return nil, err
	}
	table := kernel.NewTable(f.fold, e.Grid.Count)
	for _, r := range rows {
		if err := e.take(table, func() error { return table.Add(r.Labels, r.Values) }); err != nil {
			return nil, err
		}
	}
	return table.Rows(), nil
}

type absent struct {
	labels series.Labels
	any    node // has one row at most
}

func (a *absent) evaluate(e *evaluation) ([]kernel.Row, error) {
	found, err := a.any.evaluate(e)
	if err != nil {
		return nil, err
	}
	row := make([]float64, e.Grid.Count)
	for i := range row {
		if row[i] = 1; len(found) > 0 && kernel.Present(found[0].Values[i]) {
			row[i] = kernel.Absent()
		}
	}
	return distinct([]kernel.Row{{Labels: a.labels, Values: row}})
}

// pair is an operator between two vectors whose series match one to one. If they
// do not, the engine is left to say what is wrong.
type pair struct {
	op          kernel.Op
	on          kernel.Grouping
	left, right node
}

func (p *pair) evaluate(e *evaluation) ([]kernel.Row, error) {
	left, err := p.left.evaluate(e)
	if err != nil {
		return nil, err
	}
	right, err := p.right.evaluate(e)
	if err != nil {
		return nil, err
	}
	partners, ok := p.index(right, false)
	if _, unique := p.index(left, true); !ok || !unique {
		return nil, kernel.ErrIrregular
	}
	var key series.Labels
	matched := left[:0]
	for _, r := range left {
		key = p.on.Append(key[:0], r.Labels)
		if partner, ok := partners[string(key)]; ok {
			p.op.Pair(r.Values, partner)
			matched = append(matched, kernel.Row{Labels: p.labels(r.Labels), Values: r.Values})
		}
	}
	return distinct(matched)
}

// index joins the rows that match the same partner, and fails if two are present at once.
func (p *pair) index(rows []kernel.Row, preserve bool) (map[string][]float64, bool) {
	index := make(map[string][]float64, len(rows))
	var key series.Labels
	for _, r := range rows {
		key = p.on.Append(key[:0], r.Labels)
		joined, ok := index[string(key)]
		if !ok {
			index[string(key)] = r.Values
			continue
		}
		if preserve {
			joined = slices.Clone(joined)
			index[string(key)] = joined
		}
		if !overlay(joined, r.Values) {
			return nil, false
		}
	}
	return index, true
}

func (p *pair) labels(left series.Labels) series.Labels {
	switch {
	case !p.op.KeepsName():
		return p.on.Append(nil, nameless(left))
	case p.on.Without:
		return without(left, p.on.Labels...)
	}
	return p.on.Append(nil, left)
}

// without differs from a Grouping in keeping the metric's name.
func without(l series.Labels, names ...string) (rest series.Labels) {
	for name, value := range l.All() {
		if !slices.Contains(names, string(name)) {
			rest = series.AppendLabel(rest, name, value)
		}
	}
	return rest
}

// quantile is histogram_quantile of classic buckets.
type quantile struct {
	q       float64
	buckets node
	at      posrange.PositionRange
}

type bucket struct {
	bound  float64
	counts []float64
}

func (q *quantile) evaluate(e *evaluation) ([]kernel.Row, error) {
	rows, err := q.buckets.evaluate(e)
	if err != nil {
		return nil, err
	}
	histograms := map[string][]bucket{}
	for _, r := range rows {
		le := string(r.Labels.Get(labels.BucketLabel))
		bound, err := strconv.ParseFloat(le, 64)
		if err != nil || math.IsNaN(bound) {
			e.annotations.Add(annotations.NewBadBucketLabelWarning("", le, q.at))
			continue
		}
		key := string(without(r.Labels, labels.BucketLabel))
		histograms[key] = append(histograms[key], bucket{bound, r.Values})
	}
	rows = rows[:0]
	for key, buckets := range histograms {
		if err := e.ctx.Err(); err != nil {
			return nil, err
		}
		rows = append(rows, kernel.Row{Labels: nameless(series.Labels(key)), Values: q.of(e, buckets)})
	}
	return distinct(kernel.Sorted(rows))
}

// of overwrites the first bucket's counts with the result.
func (q *quantile) of(e *evaluation, buckets []bucket) []float64 {
	slices.SortStableFunc(buckets, func(a, b bucket) int { return cmp.Compare(a.bound, b.bound) })
	row, present := buckets[0].counts, make(promql.Buckets, 0, len(buckets))
	for i := range row {
		present = present[:0]
		for _, b := range buckets {
			if kernel.Present(b.counts[i]) {
				present = append(present, promql.Bucket{UpperBound: b.bound, Count: b.counts[i]})
			}
		}
		if len(present) == 0 {
			continue
		}
		v, forced, _, lowest, highest, drop := promql.BucketQuantile(q.q, present)
		if row[i] = v; forced {
			e.annotations.Add(annotations.NewHistogramQuantileForcedMonotonicityInfo("", q.at, e.Grid.At(i), lowest, highest, drop))
		}
	}
	return row
}
