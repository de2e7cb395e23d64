package scan

import (
	"cmp"
	"context"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/shard"
)

// Each worker has an aggregator of its own, which needs no lock. If that grows beyond ownSize there are many
// groups, and holding and merging them once for every core would cost too much. The worker then adds to the shared
// aggregators, between which the groups are divided by their hash.
const (
	ownSize      = 64 << 10
	sharedTables = 32
)

// pipelineScan is what the workers of one pipeline share.
type pipelineScan struct {
	*execution
	*kernel.Pipeline
	split     SplitSteps
	onlySplit bool

	shared [sharedTables]struct {
		sync.Mutex
		table kernel.Aggregator
	}
}

// pipelineVisitor is a visitor that takes each series through a pipeline.
type pipelineVisitor struct {
	*pipelineScan
	keepsName bool
	window    *kernel.WindowEvaluator
	row       []float64

	metric, rest model.Labels
	metrics      kernel.Metrics

	own   kernel.Aggregator // used if the pipeline aggregates
	group model.Labels
	rows  resultBuffer // used if it does not
}

func (x *execution) runPipeline(ctx context.Context, t *Task) (pieces, error) {
	f := &pipelineScan{execution: x, Pipeline: t.Pipeline, split: t.Split}
	visitors, err := visitSeries(ctx, x, t, f.newVisitor)
	if err != nil {
		return nil, err
	}
	return f.result(ctx, visitors)
}

func (f *pipelineScan) result(ctx context.Context, visitors []*pipelineVisitor) (pieces, error) {
	var metrics kernel.Metrics
	result := pieces{nil}
	for _, w := range visitors {
		for _, metric := range w.metrics {
			metrics.Add(metric)
		}
		result = w.rows.appendTo(result)
	}
	result[0] = metrics.AppendTo(nil)
	if f.Aggregation.Op == "" {
		return result, nil
	}
	err := f.turn(ctx, func(ctx context.Context) error {
		tables := []kernel.Aggregator{visitors[0].own}
		for _, w := range visitors[1:] {
			if err := mergeInto(ctx, tables[0], w.own); err != nil {
				return err
			}
		}
		for i := range f.shared {
			if t := f.shared[i].table; t != nil {
				tables = append(tables, t)
			}
		}
		for _, t := range tables {
			encoding, err := t.AppendTo(ctx, nil)
			if err := cmp.Or(err, f.reserveResult(len(encoding))); err != nil {
				return err
			}
			result = append(result, encoding)
		}
		return nil
	})
	return result, err
}

func mergeInto(ctx context.Context, table, other kernel.Aggregator) error {
	encoding, err := other.AppendTo(ctx, nil)
	for r := codec.NewReader(encoding); err == nil && r.Len() > 0; {
		err = cmp.Or(table.Merge(r), ctx.Err())
	}
	return err
}

func (f *pipelineScan) newVisitor() *pipelineVisitor {
	w := &pipelineVisitor{pipelineScan: f, keepsName: f.KeepsName(), window: kernel.NewWindowEvaluator(f.Pipeline), row: make([]float64, f.Grid.Count)}
	if f.Aggregation.Op != "" {
		w.own = kernel.NewAggregator(f.Aggregation, f.Grid.Count)
	}
	return w
}

func (w *pipelineVisitor) visit(ctx context.Context, c *cursor) (effort int, err error) {
	samples, err := c.points(ctx)
	if err != nil {
		return 0, err
	}
	return w.take(ctx, samples, c.labels)
}

func (w *pipelineVisitor) take(ctx context.Context, samples *shard.Samples, labels func() model.Labels) (effort int, err error) {
	switch {
	case len(samples.Histograms) > 0:
		return 0, kernel.ErrNeedsEngine
	case len(samples.T) == 0:
		return 0, nil
	}
	effort, err = w.window.Evaluate(samples.T, samples.V, w.row)
	w.split.mask(w.row, w.onlySplit)
	if err != nil || kernel.Empty(w.row) {
		return effort, err
	}
	l := labels()
	if !w.keepsName {
		w.metric, w.rest = kernel.SplitMetric(l, w.metric[:0], w.rest[:0])
		w.metrics.Add(w.metric)
		l = w.rest
	}
	for _, op := range w.Ops {
		if err := op.Apply(ctx, w.Grid, w.row); err != nil {
			return effort, err
		}
		effort += len(w.row)
	}
	if kernel.Empty(w.row) {
		return effort, nil
	}
	if w.own == nil {
		return effort, w.reserveResult(w.rows.add(kernel.AppendRow(w.rows.next(), l, w.row)))
	}
	return effort, w.aggregate(l)
}

func (w *pipelineVisitor) aggregate(l model.Labels) error {
	table := w.own
	if table.Size() > ownSize {
		w.group = w.Aggregation.Append(w.group[:0], l)
		shared := &w.shared[xxh3.Hash(w.group)%sharedTables]
		shared.Lock()
		defer shared.Unlock()
		if shared.table == nil {
			shared.table = kernel.NewAggregator(w.Aggregation, w.Grid.Count)
		}
		table = shared.table
	}
	before := table.Size()
	if err := table.Add(l, w.row); err != nil || table.Size() == before {
		return err
	}
	return w.lease.Grow(table.Size() - before)
}
