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

// A worker folds into a table of its own, which needs no lock, until that is
// ownSize. Then there are many groups, and rather than hold and merge them once
// for every core, it folds into the shared tables, each of which has some of them.
const (
	ownSize      = 64 << 10
	sharedTables = 32
)

// fusion is what the workers of one pipeline share.
type fusion struct {
	*execution
	*kernel.Pipeline
	seam      Seam
	stitching bool

	shared [sharedTables]struct {
		sync.Mutex
		table kernel.Table
	}
}

// fuser is a visitor that takes each series through a pipeline.
type fuser struct {
	*fusion
	keepsName bool
	slider    *kernel.Slider
	row       []float64

	metric, rest model.Labels
	metrics      kernel.Metrics

	own   kernel.Table // if there is a fold,
	group model.Labels
	rows  sink // and if not
}

func (x *execution) fuse(ctx context.Context, t *Task) (pieces, error) {
	f := &fusion{execution: x, Pipeline: t.Pipeline, seam: t.Seam}
	fusers, err := each(ctx, x, t, f.newFuser)
	if err != nil {
		return nil, err
	}
	return f.result(ctx, fusers)
}

func (f *fusion) result(ctx context.Context, fusers []*fuser) (pieces, error) {
	var metrics kernel.Metrics
	result := pieces{nil}
	for _, w := range fusers {
		for _, metric := range w.metrics {
			metrics.Add(metric)
		}
		result = w.rows.appendTo(result)
	}
	result[0] = metrics.AppendTo(nil)
	if f.Fold.Op == "" {
		return result, nil
	}
	err := f.turn(ctx, func(ctx context.Context) error {
		tables := []kernel.Table{fusers[0].own}
		for _, w := range fusers[1:] {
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
			if err := cmp.Or(err, f.keep(len(encoding))); err != nil {
				return err
			}
			result = append(result, encoding)
		}
		return nil
	})
	return result, err
}

func mergeInto(ctx context.Context, table, other kernel.Table) error {
	encoding, err := other.AppendTo(ctx, nil)
	for r := codec.NewReader(encoding); err == nil && r.Len() > 0; {
		err = cmp.Or(table.Merge(r), ctx.Err())
	}
	return err
}

func (f *fusion) newFuser() *fuser {
	w := &fuser{fusion: f, keepsName: f.KeepsName(), slider: kernel.NewSlider(f.Pipeline), row: make([]float64, f.Grid.Count)}
	if f.Fold.Op != "" {
		w.own = kernel.NewTable(f.Fold, f.Grid.Count)
	}
	return w
}

func (w *fuser) visit(ctx context.Context, c *cursor) (effort int, err error) {
	samples, err := c.points()
	if err != nil {
		return 0, err
	}
	return w.take(ctx, samples, c.labels)
}

func (w *fuser) take(ctx context.Context, samples *shard.Samples, labels func() model.Labels) (effort int, err error) {
	switch {
	case len(samples.Histograms) > 0:
		return 0, kernel.ErrIrregular
	case len(samples.T) == 0:
		return 0, nil
	}
	effort, err = w.slider.Slide(samples.T, samples.V, w.row)
	w.seam.mask(w.row, w.stitching)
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
		return effort, w.keep(w.rows.add(kernel.AppendRow(w.rows.next(), l, w.row)))
	}
	return effort, w.fold(l)
}

func (w *fuser) fold(l model.Labels) error {
	table := w.own
	if table.Size() > ownSize {
		w.group = w.Fold.Append(w.group[:0], l)
		shared := &w.shared[xxh3.Hash(w.group)%sharedTables]
		shared.Lock()
		defer shared.Unlock()
		if shared.table == nil {
			shared.table = kernel.NewTable(w.Fold, w.Grid.Count)
		}
		table = shared.table
	}
	before := table.Size()
	if err := table.Add(l, w.row); err != nil || table.Size() == before {
		return err
	}
	return w.lease.Grow(table.Size() - before)
}
