package scan

import (
	"bytes"
	"cmp"
	"context"
	"sync/atomic"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/pipeline"
	"github.com/harborlight/tidemark/internal/query/raw"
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
	// A turn takes about so many bytes of points through a pipeline.
	const bytesPerTurn = 128 << 10
	run, err := pipeline.NewRun(ctx, t.Pipeline, x)
	if err != nil {
		return nil, err
	}
	run.Mask = t.Split.clearOthers
	turns := pieces(points).size() / bytesPerTurn
	shares, err := raw.Divide(ctx, points, Workers(ctx, turns))
	if err != nil {
		return nil, err
	}
	workers := make([]*pipeline.Worker, len(shares))
	for i, share := range shares {
		workers[i], err = run.NewWorker()
		if err := cmp.Or(err, x.Grow(int64(len(share))*raw.BytesPerPart)); err != nil {
			return nil, err
		}
	}
	var series atomic.Int64
	err = Parallel(ctx, len(shares), turns, func(ctx context.Context, i int) error {
		return shares[i].Each(ctx, func(l model.Labels, t []int64, v []float64) error {
			series.Add(1)
			add := workers[i].AddPoints
			if string(l.Get(model.TemporalityLabel)) == model.Delta {
				add = workers[i].AddDeltas
			}
			_, err := add(ctx, t, v, func() model.Labels { return l })
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	return run.Finish(ctx, int(series.Load()))
}
