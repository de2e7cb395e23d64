package query

import (
	"context"
	"errors"
	"slices"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/query/raw"
	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/shard/pair"
)

// A splitTask is a task with steps whose windows hold a resharding. See scan.SplitSteps.
type splitTask struct {
	*scan.Task
	place  int       // among the tasks of its fetch
	points scan.Task // fetches what those steps need
}

// scanAcrossReshardings is scan, with the results that there would be if the tenant had never been resharded.
func (r *read) scanAcrossReshardings(ctx context.Context, tasks []scan.Task) ([][][]byte, error) {
	if r.tenant.Layout.Fixed() {
		return r.scan(ctx, tasks)
	}
	hadPairs, series, points, moved := r.hasPairs, r.stats.Series, r.stats.Points, r.moved
	split := r.splitAtResharding(tasks)
	r.straddles = r.straddles || slices.ContainsFunc(tasks, func(t scan.Task) bool { return r.tenant.Layout.Straddles(pair.Widen(t.MinT, t.MaxT, pair.History)) })
	results, err := r.scan(ctx, tasks)
	if err != nil {
		return nil, err
	}
	defer r.timer.pause()()
	if r.hasPairs && !hadPairs && slices.ContainsFunc(tasks, r.isPipelineWithSeam) {
		// The nodes must leave out more steps. Calls that lost a race may still be reading the tasks.
		r.stats.Series, r.stats.Points, r.moved = series, points, moved
		return r.scanAcrossReshardings(ctx, slices.Clone(tasks))
	}
	found := r.stats.Series - series
	if err := r.mendSeams(ctx, tasks, found, results); err != nil {
		return nil, err
	}
	return results, r.evaluateSplit(ctx, split, found, r.stats.Points-points, results)
}

func (r *read) isPipelineWithSeam(t scan.Task) bool {
	_, ok := t.Seam(r.tenant.Layout)
	return ok && t.Kind == scan.Pipeline
}

func (r *read) splitAtResharding(tasks []scan.Task) (split []splitTask) {
	var margin int64
	if r.hasPairs {
		margin = pair.History
	}
	for i := range tasks {
		if points, ok := tasks[i].SplitAtResharding(r.tenant.Layout, margin); ok {
			split = append(split, splitTask{Task: &tasks[i], place: i, points: points})
		}
	}
	return split
}

// evaluateSplit adds the results of the split steps to those of the nodes, which have read so many series and points.
func (r *read) evaluateSplit(ctx context.Context, split []splitTask, series, points int64, results [][][]byte) error {
	if len(split) == 0 {
		return nil
	}
	r.split = true
	tasks := make([]scan.Task, len(split))
	share := 0.0
	for n, t := range split {
		tasks[n] = t.points
		share = max(share, float64(t.points.MaxT-t.points.MinT+1)/float64(t.MaxT-t.MinT+1))
	}
	evaluated, err := r.inSlices(ctx, tasks, float64(points)*share+r.pointsInSeams(tasks, series), func(n int, points [][]byte) ([]byte, error) {
		return r.server.EvaluateSplit(ctx, r.request(nil), r.lease, split[n].Task, points)
	})
	for n := range evaluated {
		results[split[n].place] = append(results[split[n].place], evaluated[n]...)
	}
	return err
}

// pointsInSeams guesses how many points mendSeams will fetch for so many series. A seam is an hour or more, however short the window.
func (r *read) pointsInSeams(tasks []scan.Task, series int64) float64 {
	const halves, usualInterval = 2, 15_000
	var longest int64
	for i := range tasks {
		if seam, ok := tasks[i].Seam(r.tenant.Layout); ok && r.hasPairs {
			longest = max(longest, seam.Halves.MaxT-seam.Halves.MinT)
		}
	}
	return float64(series) * halves * float64(longest) / usualInterval
}

// mendSeams merges pairs again where the tasks have read their points near a resharding. See scan.Seam. They have found
// so many series, or 0 if those are a slice already.
func (r *read) mendSeams(ctx context.Context, tasks []scan.Task, series int64, results [][][]byte) error {
	var seams []scan.Seam
	var halves []scan.Task
	var places []int
	for i := range tasks {
		if seam, ok := tasks[i].Seam(r.tenant.Layout); ok && r.hasPairs && tasks[i].Kind == scan.Points {
			seams, halves, places = append(seams, seam), append(halves, seam.Halves), append(places, i)
		}
	}
	if len(seams) == 0 {
		return nil
	}
	merged, err := r.inSlices(ctx, halves, r.pointsInSeams(tasks, series), func(n int, halves [][]byte) ([]byte, error) {
		return r.server.MergeSeam(ctx, r.request(nil), r.lease, seams[n], halves)
	})
	for n := 0; n < len(seams) && err == nil; n++ {
		results[places[n]], err = r.server.MendSeam(ctx, r.request(nil), r.lease, seams[n], results[places[n]], merged[n])
	}
	return err
}

// inSlices fetches the points of some tasks, of which it expects so many, and returns what reduce has made of each task's.
//
// The nodes need memory for only one series at a time, whatever the window. So that a resharding does not change what
// fits, the points come here in slices of the series, which are halved until they fit.
func (r *read) inSlices(ctx context.Context, tasks []scan.Task, points float64, reduce func(task int, points [][]byte) ([]byte, error)) ([][][]byte, error) {
	leave, err := r.admitSlices(ctx, points*raw.BytesPerPoint)
	if err != nil {
		return nil, err
	}
	defer leave()
	outer := r.slice
	defer func() { r.slice = outer }()
	whole := scan.Slice{To: scan.Places}
	if outer != nil && outer.To != 0 {
		whole = *outer
	}
	width := whole.To - whole.From
	// The first guess is what takes a small part of the memory that a query may hold.
	const smallPart = 16
	for bytes := points * raw.BytesPerPoint; bytes > float64(r.memory.Most()/smallPart) && width > 1; bytes /= 2 {
		width /= 2
	}
	results := make([][][]byte, len(tasks))
	for from := whole.From; from < whole.To; {
		r.slice = &scan.Slice{}
		if width < scan.Places {
			r.slice = &scan.Slice{From: from, To: from + width}
		}
		giveBack := r.lease.Checkpoint()
		reduced, err := r.reduceSlice(ctx, tasks, reduce)
		giveBack()
		if excess, ok := errors.AsType[*budget.Excess](err); ok && (excess.Limit == budget.QueryMemory || excess.Limit == budget.NodeMemory) && width > 1 {
			width /= 2
			r.forgetMemoryRefusal()
			continue
		}
		for n := 0; n < len(reduced) && err == nil; n++ {
			results[n] = append(results[n], reduced[n])
			err = r.lease.Grow(int64(len(reduced[n])))
		}
		if err != nil {
			return nil, err
		}
		from += width
	}
	return results, nil
}

// reduceSlice returns a result for each task, of the series in r.slice.
func (r *read) reduceSlice(ctx context.Context, tasks []scan.Task, reduce func(task int, points [][]byte) ([]byte, error)) ([][]byte, error) {
	points, err := r.scan(ctx, tasks)
	if err == nil {
		err = r.mendSeams(ctx, tasks, 0, points)
	}
	results := make([][]byte, len(tasks))
	for n := 0; n < len(tasks) && err == nil; n++ {
		results[n], err = reduce(n, points[n])
	}
	return results, err
}
