package scan

import (
	"bytes"
	"cmp"
	"context"

	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/pipeline"
	"github.com/harborlight/tidemark/internal/query/raw"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// SplitSteps are the steps of a pipeline, from From up to but not including To, whose windows contain a moment at
// which the tenant was resharded. A series may have moved to another partition at that moment, so a node may hold
// only a part of such a window. The nodes leave these steps out, and the coordinator fetches their points and
// evaluates them itself.
type SplitSteps struct{ From, To int }

// SplitAtResharding sets the task's Split. If there are such steps, it returns the task that fetches their points.
func (t *Task) SplitAtResharding(l tenant.Layout) (points Task, ok bool) {
	t.Split = SplitSteps{}
	if t.Kind != Pipeline || !l.Straddles(t.MinT, t.MaxT) {
		return Task{}, false
	}
	g := t.Pipeline.Grid
	points = Task{Kind: Points, Matchers: t.Matchers}
	for i := range g.Count {
		if minT, maxT := t.Pipeline.Span(kernel.Grid{Start: g.At(i), Count: 1}); l.Straddles(minT, maxT) {
			if !ok {
				ok = true
				t.Split.From = i
				points.MinT = minT
			}
			t.Split.To = i + 1
			points.MaxT = maxT
		}
	}
	return points, ok
}

// clear clears the split steps of a row.
func (s SplitSteps) clear(row []float64) { kernel.Fill(row[s.From:s.To], kernel.Absent()) }

// clearOthers clears all other steps.
func (s SplitSteps) clearOthers(row []float64) {
	kernel.Fill(row[:s.From], kernel.Absent())
	kernel.Fill(row[s.To:], kernel.Absent())
}

// EvaluateSplit runs a task's pipeline on the points of its split steps. The result is merged like that of one
// more node.
func (s *Server) EvaluateSplit(ctx context.Context, q Request, lease *budget.Lease, t *Task, points [][]byte) ([]byte, error) {
	ctx, x := s.begin(ctx, &q, nil, lease)
	defer x.end()
	var result pieces
	err := x.turn(ctx, func(ctx context.Context) (err error) {
		result, err = x.evaluateSplit(ctx, t, points)
		return err
	})
	return bytes.Join(result, nil), err
}

func (x *execution) evaluateSplit(ctx context.Context, t *Task, points [][]byte) (pieces, error) {
	joined, err := raw.Join(points)
	if err != nil {
		return nil, err
	}
	run, err := pipeline.NewRun(ctx, t.Pipeline, x)
	if err != nil {
		return nil, err
	}
	run.Mask = t.Split.clearOthers
	w, err := run.NewWorker()
	if err != nil {
		return nil, err
	}
	var it chunkenc.Iterator
	var samples shard.Samples
	for _, whole := range joined {
		it = whole.Iterator(it)
		if err := cmp.Or(ctx.Err(), readFloats(it, &samples)); err != nil {
			return nil, err
		}
		add := w.AddPoints
		if whole.Labels().Get(model.TemporalityLabel) == model.Delta {
			add = w.AddDeltas
		}
		if _, err := add(ctx, samples.T, samples.V, func() model.Labels { return model.FromPrometheus(whole.Labels()) }); err != nil {
			return nil, err
		}
	}
	return run.Finish(ctx, len(joined))
}

func readFloats(it chunkenc.Iterator, into *shard.Samples) error {
	into.T = into.T[:0]
	into.V = into.V[:0]
	for {
		switch it.Next() {
		case chunkenc.ValNone:
			return it.Err()
		case chunkenc.ValFloat:
			t, v := it.At()
			into.T = append(into.T, t)
			into.V = append(into.V, v)
		default:
			return kernel.ErrNeedsEngine
		}
	}
}
