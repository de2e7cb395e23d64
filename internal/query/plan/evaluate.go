package plan

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/pipeline"
)

// ErrSameLabels is PromQL's error for two series that an expression has made alike.
var ErrSameLabels = errors.New("vector cannot contain metrics with the same labelset")

// Input is what an evaluation starts from.
type Input struct {
	Grid     kernel.Grid
	Lookback time.Duration
	// Results has, for each of the plan's Scans, the result of each node.
	Results     [][][]byte
	Coordinator Coordinator
}

// Coordinator is the node that evaluates a plan. Each context is Evaluate's.
type Coordinator interface {
	pipeline.Memory
	// Rescan returns each node's result for a scan that replaces an earlier one, which selected so many series.
	Rescan(ctx context.Context, s Scan, selected int) ([][]byte, error)
	// Workers returns between how many cores to divide work of so many milliseconds.
	Workers(ctx context.Context, milliseconds int) int
	// Parallel calls f once for each worker, all at the same time.
	Parallel(ctx context.Context, workers, milliseconds int, f func(ctx context.Context, worker int) error) error
}

// Output is the value of an expression.
type Output struct {
	// Rows has no empty row.
	Rows        []kernel.Row
	Annotations annotations.Annotations
	// Gathered says that single series or very many groups had to be sent to the coordinator and combined there.
	Gathered bool
	// IsScalar says that the one row is a scalar.
	IsScalar bool
	// SortedAt, if set, is the position of a function that has sorted the rows, unless they have several steps.
	SortedAt *posrange.PositionRange
}

// Evaluate calls ctx.Err at least once for each row that a part of the plan takes, and stops at its first error.
func (p *Plan) Evaluate(ctx context.Context, in Input) (_ Output, err error) {
	e := &evaluation{Input: in, ctx: ctx, root: p.root, out: Output{IsScalar: p.isScalar, SortedAt: p.sortedAt}}
	if err := e.grow(p.regexSize * regex.BytesPerStep); err != nil {
		return Output{}, err
	}
	for _, keys := range in.Results[len(p.leaves):] {
		if err := e.checkKeys(keys); err != nil {
			return Output{}, err
		}
	}
	e.out.Rows, err = p.root.evaluate(e)
	if err == nil && p.order != nil && in.Grid.Count == 1 {
		err = p.order.sort(e, e.out.Rows)
	}
	return e.out, err
}

// evaluation is the state of one Evaluate. Its Grid is that of the subquery that is being evaluated, if any.
type evaluation struct {
	Input
	ctx  context.Context
	root node
	out  Output
}

// node is a part of a plan. Its rows are the caller's to change.
type node interface {
	evaluate(e *evaluation) ([]kernel.Row, error)
}

// take runs f, which adds to an aggregator, and accounts for the growth.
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
	return e.Coordinator.Grow(int64(bytes))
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
		} else if !kernel.Overlay(first, r.Values) {
			return nil, ErrSameLabels
		}
	}
	return kept, nil
}

// scalarOperation is an Op on rows that have been merged.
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

// aggregation is an aggregation of rows that have been merged.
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
	defer table.Release()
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
