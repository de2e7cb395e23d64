package scan

import (
	"context"

	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/pipeline"
)

func (x *execution) runPipeline(ctx context.Context, t *Task) (pieces, error) {
	set, err := x.selectSeries(ctx, t)
	if err != nil {
		return nil, err
	}
	defer set.Close()
	switch {
	case set.Len() == 0:
		return nil, nil
	case t.DeferAbove > 0 && set.Len() > t.DeferAbove:
		return pieces{pipeline.DeferredResult(set.Len())}, nil
	}
	run, err := pipeline.NewRun(ctx, t.Pipeline, x)
	if err != nil {
		return nil, err
	}
	if t.Split != (SplitSteps{}) {
		run.Mask = t.Split.clear
	}
	err = x.visitSeries(ctx, set, func() (visitor, error) {
		w, err := run.NewWorker()
		return pipelineVisitor{w}, err
	})
	if err != nil {
		return nil, err
	}
	return run.Finish(ctx, set.Len())
}

// pipelineVisitor takes each series through a pipeline.
type pipelineVisitor struct{ *pipeline.Worker }

func (w pipelineVisitor) visit(ctx context.Context, c *cursor) (effort int, err error) {
	samples, err := c.points(ctx)
	if err != nil {
		return 0, err
	}
	if len(samples.Histograms) > 0 {
		return 0, kernel.ErrNeedsEngine
	}
	return w.AddPoints(ctx, samples.T, samples.V, c.labels)
}
