package plan

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/query/kernel"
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

// Evaluate returns the expression's value, in which no row is empty. It calls ctx.Err
// at least once for each row that a part of the plan takes, and stops at its first error.
func (p *Plan) Evaluate(ctx context.Context, in Input) ([]kernel.Row, annotations.Annotations, error) {
	e := &evaluation{Input: in, ctx: ctx}
	if err := e.grow(p.regexSize * regex.BytesPerStep); err != nil {
		return nil, nil, err
	}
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
func (e *evaluation) take(t kernel.Aggregator, f func() error) error {
	before := t.Size()
	if err := f(); err != nil {
		return err
	}
	return e.grow(int(t.Size() - before))
}

// grow accounts for more memory, and is where an evaluation that is no longer wanted stops.
func (e *evaluation) grow(bytes int) error {
	if err := e.ctx.Err(); err != nil {
		return err
	}
	return e.Grow(int64(bytes))
}

type leaf struct {
	Scan
	number    int
	oneMetric bool // the selector names one metric
	position  posrange.PositionRange
	fixedTime *int64 // the time of its @
}

// grid is the steps that the nodes compute. With @ they are all alike, so one will do.
func (l *leaf) grid(g kernel.Grid) kernel.Grid {
	if l.fixedTime != nil {
		g.Start, g.Count = *l.fixedTime, 1
	}
	return g
}

// canPushDown reports whether the nodes can do more. Once series of several metrics have
// lost their names, they must meet here to see whether any two are now alike.
func (l *leaf) canPushDown() bool {
	return l.Pipeline.Aggregation.Op == "" && (l.oneMetric || l.Pipeline.KeepsName())
}

func (l *leaf) evaluate(e *evaluation) ([]kernel.Row, error) {
	table := kernel.NewAggregator(l.Pipeline.Aggregation, l.grid(e.Grid).Count)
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
			if name := string(metric.Get(model.MetricName)); !namedAsCounter(name) {
				e.annotations.Add(annotations.NewPossibleNonCounterInfo(name, l.position))
			}
		}
	}
	if l.oneMetric && len(metrics) > 1 {
		// One name, but with different types or units, which were dropped too.
		return nil, kernel.ErrNeedsEngine
	}
	rows, err := table.Rows(e.ctx)
	if err != nil {
		return nil, err
	}
	rows, err = e.distinct(rows)
	if err != nil || l.fixedTime == nil {
		return rows, err
	}
	return rows, e.repeat(rows)
}

// repeat gives rows of one value that value at every step.
func (e *evaluation) repeat(rows []kernel.Row) error {
	for i, r := range rows {
		if err := e.grow(8 * e.Grid.Count); err != nil {
			return err
		}
		rows[i].Values = slices.Repeat(r.Values, e.Grid.Count)
	}
	return nil
}

func namedAsCounter(name string) bool {
	return name == "" || slices.ContainsFunc([]string{"_total", "_sum", "_count", "_bucket"}, func(s string) bool { return strings.HasSuffix(name, s) })
}

// distinct drops empty rows and joins those with the same labels, which must not overlap.
func (e *evaluation) distinct(rows []kernel.Row) ([]kernel.Row, error) {
	if len(rows) == 1 && !kernel.Empty(rows[0].Values) {
		return rows, nil
	}
	seen := make(map[string][]float64, len(rows))
	kept := rows[:0]
	for _, r := range rows {
		if err := e.ctx.Err(); err != nil {
			return nil, err
		}
		if kernel.Empty(r.Values) {
			continue
		}
		if first, ok := seen[string(r.Labels)]; !ok {
			seen[string(r.Labels)] = r.Values
			kept = append(kept, r)
		} else if !overlay(first, r.Values) {
			return nil, ErrSameLabels
		}
	}
	return kept, nil
}

// overlay copies values into a row, and reports whether it had none at their steps.
func overlay(row, values []float64) (apart bool) {
	apart = true
	for i, v := range values {
		if kernel.Present(v) {
			apart = apart && !kernel.Present(row[i])
			row[i] = v
		}
	}
	return apart
}

type scalarOperation struct {
	op kernel.Op
	to node
}

func (a *scalarOperation) evaluate(e *evaluation) ([]kernel.Row, error) {
	rows, err := a.to.evaluate(e)
	if err != nil {
		return nil, err
	}
	for i := range rows {
		if err := a.op.Apply(e.ctx, e.Grid, rows[i].Values); err != nil {
			return nil, err
		}
		if !a.op.KeepsName() {
			rows[i].Labels = dropName(rows[i].Labels)
		}
	}
	return e.distinct(rows)
}

type aggregation struct {
	spec kernel.Aggregation
	of   node
}

func (f *aggregation) evaluate(e *evaluation) ([]kernel.Row, error) {
	rows, err := f.of.evaluate(e)
	if err != nil {
		return nil, err
	}
	table := kernel.NewAggregator(f.spec, e.Grid.Count)
	for _, r := range rows {
		if err := e.take(table, func() error { return table.Add(r.Labels, r.Values) }); err != nil {
			return nil, err
		}
	}
	return table.Rows(e.ctx)
}

type absent struct {
	labels model.Labels
	any    node // has one row at most
}

func (a *absent) evaluate(e *evaluation) ([]kernel.Row, error) {
	found, err := a.any.evaluate(e)
	if err != nil {
		return nil, err
	}
	if err := e.grow(8*e.Grid.Count + len(a.labels)); err != nil {
		return nil, err
	}
	row := make([]float64, e.Grid.Count)
	for i := range row {
		row[i] = 1
		if len(found) > 0 && kernel.Present(found[0].Values[i]) {
			row[i] = kernel.Absent()
		}
	}
	return e.distinct([]kernel.Row{{Labels: a.labels, Values: row}})
}
