package scan

import (
	"context"
	"sync"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/series"
	"github.com/harborlight/tidemark/internal/shard"
)

// spillSize is the size at which a worker's table is merged into the shared one.
// Without it, a fold into many groups would hold each of them once for every core.
const spillSize = 2 << 20

// fusion is what the workers of one pipeline share.
type fusion struct {
	*execution
	*kernel.Pipeline
	seam      Seam
	stitching bool

	mu    sync.Mutex
	table kernel.Table
}

// fuser is a visitor that takes each series through a pipeline.
type fuser struct {
	*fusion
	keepsName bool
	slider    *kernel.Slider
	row       []float64

	metric, rest series.Labels
	metrics      kernel.Metrics

	own   kernel.Table // if there is a fold,
	spill []byte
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
	if result[0] = metrics.AppendTo(nil); f.Fold.Op == "" {
		return result, nil
	}
	if f.table == nil {
		f.table, fusers = fusers[0].own, fusers[1:]
	}
	for _, w := range fusers {
		if err := f.turn(ctx, w.merge); err != nil {
			return nil, err
		}
	}
	folded := f.table.AppendTo(nil)
	return append(result, folded), f.keep(len(folded))
}

func (f *fusion) newFuser() *fuser {
	w := &fuser{fusion: f, keepsName: f.KeepsName(), slider: kernel.NewSlider(f.Pipeline), row: make([]float64, f.Grid.Count)}
	if f.Fold.Op != "" {
		w.own = kernel.NewTable(f.Fold, f.Grid.Count)
	}
	return w
}

func (w *fuser) visit(c *cursor) (effort int, err error) {
	samples, err := c.points()
	if err != nil {
		return 0, err
	}
	return w.take(samples, c.labels)
}

func (w *fuser) take(samples *shard.Samples, labels func() series.Labels) (effort int, err error) {
	switch {
	case len(samples.Histograms) > 0:
		return 0, kernel.ErrIrregular
	case len(samples.T) == 0:
		return 0, nil
	}
	effort, err = w.slider.Slide(samples.T, samples.V, w.row)
	if w.seam.mask(w.row, w.stitching); err != nil || kernel.Empty(w.row) {
		return effort, err
	}
	l := labels()
	if !w.keepsName {
		w.metric, w.rest = kernel.SplitMetric(l, w.metric[:0], w.rest[:0])
		w.metrics.Add(w.metric)
		l = w.rest
	}
	for _, op := range w.Ops {
		op.Apply(w.Grid, w.row)
		effort += len(w.row)
	}
	if kernel.Empty(w.row) {
		return effort, nil
	}
	if w.own == nil {
		return effort, w.keep(w.rows.add(kernel.AppendRow(w.rows.next(), l, w.row)))
	}
	before := w.own.Size()
	if err := w.own.Add(l, w.row); err != nil || w.own.Size() == before {
		return effort, err
	}
	if err := w.lease.Grow(w.own.Size() - before); err != nil || w.own.Size() < spillSize {
		return effort, err
	}
	return effort, w.merge()
}

// merge moves the worker's table into the shared one.
func (w *fuser) merge() error {
	own := w.own
	w.spill, w.own = own.AppendTo(w.spill[:0]), kernel.NewTable(w.Fold, w.Grid.Count)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.table == nil {
		w.table = own
		return nil
	}
	before := w.table.Size()
	for r := codec.NewReader(w.spill); r.Len() > 0; {
		if err := w.table.Merge(r); err != nil {
			return err
		}
	}
	return w.lease.Grow(w.table.Size() - before - own.Size())
}
