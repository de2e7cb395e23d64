package query

import (
	"context"
	"errors"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/query/raw"
	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/release"
)

// A splitTask is a task with steps whose windows hold a resharding. See scan.SplitSteps.
type splitTask struct {
	*scan.Task
	place  int       // among the tasks of its fetch
	points scan.Task // fetches what those steps need
}

func (r *read) splitAtResharding(tasks []scan.Task) (split []splitTask) {
	for i := range tasks {
		if points, ok := tasks[i].SplitAtResharding(r.tenant.Layout); ok {
			split = append(split, splitTask{Task: &tasks[i], place: i, points: points})
		}
	}
	return split
}

// evaluateSplit adds the results of the split steps to those of the nodes, which have read so many points.
//
// The nodes need memory for only one series at a time, whatever the window. So that a resharding does not change what
// fits, the points come here in slices of the series, which are halved until they fit.
func (r *read) evaluateSplit(ctx context.Context, split []splitTask, points int64, results [][][]byte) error {
	r.split = true
	defer func() { r.slice = nil }()
	sliced := r.cfg.ClusterVersion() >= release.SeriesSlices
	width := uint32(scan.Places)
	if sliced {
		width = r.firstSliceWidth(split, points)
	}
	for from := uint32(0); from < scan.Places; {
		r.slice = &scan.Slice{}
		if width < scan.Places {
			r.slice = &scan.Slice{From: from, To: from + width}
		}
		giveBack := r.lease.Checkpoint()
		evaluated, err := r.evaluateSlice(ctx, split)
		giveBack()
		if excess, ok := errors.AsType[*budget.Excess](err); ok && excess.Limit == budget.QueryMemory && sliced && width > 1 {
			width /= 2
			continue
		}
		if err != nil {
			return err
		}
		for n, result := range evaluated {
			results[split[n].place] = append(results[split[n].place], result)
			if err := r.lease.Grow(int64(len(result))); err != nil {
				return err
			}
		}
		from += width
	}
	return nil
}

// firstSliceWidth guesses how many places' points take a small part of what a query may hold.
func (r *read) firstSliceWidth(split []splitTask, points int64) uint32 {
	const smallPart = 8
	share := 0.0
	for _, t := range split {
		share = max(share, float64(t.points.MaxT-t.points.MinT+1)/float64(t.MaxT-t.MinT+1))
	}
	width := uint32(scan.Places)
	for bytes := float64(points) * share * raw.BytesPerPoint; bytes > float64(r.memory.Most()/smallPart) && width > 1; bytes /= 2 {
		width /= 2
	}
	return width
}

// evaluateSlice returns a result for each task, of the series in r.slice.
func (r *read) evaluateSlice(ctx context.Context, split []splitTask) ([][]byte, error) {
	tasks := make([]scan.Task, len(split))
	for n, t := range split {
		tasks[n] = t.points
	}
	points, err := r.scan(ctx, tasks)
	if err != nil {
		return nil, err
	}
	results := make([][]byte, len(split))
	for n, t := range split {
		results[n], err = r.server.EvaluateSplit(ctx, r.request(nil), r.lease, t.Task, points[n])
		if err != nil {
			return nil, err
		}
	}
	return results, nil
}
