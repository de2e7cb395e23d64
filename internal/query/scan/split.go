package scan

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"sync/atomic"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/pipeline"
	"github.com/harborlight/tidemark/internal/query/raw"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/shard/pair"
	"github.com/harborlight/tidemark/internal/tenant"
)

// SplitSteps are the steps of a pipeline, from From up to but not including To, whose windows contain a moment at
// which the tenant was resharded. A series may have moved to another partition at that moment, so a node may hold
// only a part of such a window. The nodes leave these steps out, and the coordinator fetches their points and
// evaluates them itself.
type SplitSteps struct{ From, To int }

// SplitAtResharding sets the task's Split. If there are such steps, it returns the task that fetches their points.
// If it selects pairs, it also takes in the steps whose history has such a moment.
func (t *Task) SplitAtResharding(l tenant.Layout, hasPairs bool) (points Task, ok bool) {
	var history int64
	if hasPairs {
		history = t.History()
	}
	t.Split = SplitSteps{}
	if t.Kind != Pipeline || !l.Straddles(pair.Before(t.MinT, history), t.MaxT) {
		return Task{}, false
	}
	g := t.Pipeline.Grid
	points = Task{Kind: Windows, Matchers: t.Matchers, Tags: t.Tags}
	if t.Pipeline.Window.LooksBack() {
		points.Kind = Instants
	}
	for i := range g.Count {
		minT, maxT := t.Pipeline.Span(kernel.Grid{Start: g.At(i), Count: 1})
		if l.Straddles(pair.Before(minT, history), maxT) {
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

// Places is the number of places over which series are hashed, to be read in slices.
const Places = 1 << 12

// A Slice is the series whose place is at least From and below To. The zero Slice is all series. A series has the same
// place in every partition, and so have the halves of a pair.
type Slice struct{ From, To uint32 }

func (s Slice) has(id model.SeriesID) bool {
	if s.To == 0 {
		return true
	}
	place := uint32(id.Pair().Hash() % Places)
	return s.From <= place && place < s.To
}

// ExceedsSeries reports whether more series than limit were certainly selected, if so many were counted, of which so
// many had moved. Resharding leaves a series in several partitions, each of which counts it. But only one of them has
// it at the end of the range, and there is at most one for each span.
func ExceedsSeries(l tenant.Layout, counted, moved, limit int64) bool {
	return limit > 0 && (counted-moved > limit || counted > mostCounted(l, limit))
}

// mostCounted is the most that all partitions together count of so many series.
func mostCounted(l tenant.Layout, series int64) int64 {
	spans := int64(max(1, len(l.Spans)))
	return min(series, math.MaxInt64/spans) * spans
}

// countMoved counts the series of a set that were found in another partition than the one that has them at a time.
func countMoved(l tenant.Layout, set *shard.Set, at int64) (moved int64) {
	for i := 0; len(l.Spans) > 1 && i < set.Len(); i++ {
		if l.Route(set.ID(i), at) != set.Partition(i) {
			moved++
		}
	}
	return moved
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
		visitor := &pipelineVisitor{Worker: workers[i], task: t, x: x}
		return shares[i].Each(ctx, x.Grow, func(l model.Labels, s raw.Series) error {
			series.Add(1)
			isDelta := string(l.Get(model.TemporalityLabel)) == model.Delta
			_, err := visitor.add(ctx, s, isDelta, 0, func() model.Labels { return l })
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	return run.Finish(ctx, int(series.Load()))
}
