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
	if r.tenant.Layout.Fixed() && !slices.ContainsFunc(tasks, func(t scan.Task) bool { return t.Adjoins }) {
		return r.scan(ctx, tasks)
	}
	hadPairs, series, points, kept, moved := r.hasPairs, r.stats.Series, r.stats.Points, r.stats.KeptPoints, r.moved
	split := r.splitAtResharding(tasks)
	r.straddles = r.straddles || slices.ContainsFunc(tasks, r.isNearResharding)
	results, err := r.scan(ctx, tasks)
	if err != nil {
		return nil, err
	}
	defer r.timer.pause()()
	isPipelineNearResharding := func(t scan.Task) bool { return t.Kind == scan.Pipeline && r.isNearResharding(t) }
	if r.hasPairs && !hadPairs && slices.ContainsFunc(tasks, isPipelineNearResharding) {
		// The nodes must leave out more steps. Calls that lost a race may still be reading the tasks.
		r.stats.Series, r.stats.Points, r.stats.KeptPoints, r.moved = series, points, kept, moved
		return r.scanAcrossReshardings(ctx, slices.Clone(tasks))
	}
	series, points = r.stats.Series-series, r.stats.Points-points
	if err := r.chooseHalvesAgain(ctx, tasks, series, points, results); err != nil {
		return nil, err
	}
	return results, r.evaluateSplit(ctx, split, series, points, results)
}

// isNearResharding reports whether a task's range has a resharding, or the history that pairs need before it.
func (r *read) isNearResharding(t scan.Task) bool {
	return r.tenant.Layout.Straddles(pair.Before(t.MinT, t.History()), t.MaxT)
}

// needsHalves reports whether the choice between halves must be made here, because the nodes cannot make it.
func (r *read) needsHalves(t scan.Task) bool {
	return r.hasPairs && t.ReadsPoints() && (t.Adjoins || r.isNearResharding(t))
}

func (r *read) splitAtResharding(tasks []scan.Task) (split []splitTask) {
	for i := range tasks {
		if points, ok := tasks[i].SplitAtResharding(r.tenant.Layout, r.hasPairs); ok {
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
	expected := float64(points)*share + r.pointsInHistory(tasks, series)
	evaluated, err := r.inSlices(ctx, tasks, expected, func(n int, points [][]byte) ([]byte, error) {
		if err := r.unmarkInherited(ctx, tasks[n:n+1], [][][]byte{points}); err != nil {
			return nil, err
		}
		return r.server.EvaluateSplit(ctx, r.request(nil), r.lease, split[n].Task, points)
	})
	for n := range evaluated {
		results[split[n].place] = append(results[split[n].place], evaluated[n]...)
	}
	return err
}

// pointsInHistory guesses how many points will be fetched from before the tasks' ranges, for so many series. That can
// be an hour's, however short the window.
func (r *read) pointsInHistory(tasks []scan.Task, series int64) float64 {
	const halves, usualInterval = 2, 15_000
	var longest int64
	for _, t := range tasks {
		if r.needsHalves(t) {
			longest = max(longest, t.History())
		}
	}
	return float64(series) * halves * float64(longest) / usualInterval
}

// chooseHalvesAgain replaces the results of each task that needsHalves. The nodes have read so many series and points.
func (r *read) chooseHalvesAgain(
	ctx context.Context, tasks []scan.Task, series, points int64, results [][][]byte,
) error {
	var again []scan.Task
	var places []int
	for i, t := range tasks {
		if r.needsHalves(t) {
			again, places = append(again, t), append(places, i)
		}
	}
	if len(again) == 0 {
		return nil
	}
	expected := float64(points) + r.pointsInHistory(again, series)
	chosen, err := r.inSlices(ctx, again, expected, func(_ int, batches [][]byte) ([]byte, error) {
		return batches[0], nil
	})
	for n := range chosen {
		results[places[n]] = chosen[n]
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
	fetched := slices.Clone(tasks)
	for n, t := range tasks {
		if r.needsHalves(t) {
			fetched[n] = t.AsHalves()
		}
	}
	points, err := r.scan(ctx, fetched)
	results := make([][]byte, len(tasks))
	for n := 0; n < len(tasks) && err == nil; n++ {
		if fetched[n].Kind == scan.Halves {
			chosen, unwitnessed, err := r.server.ChooseHalves(ctx, r.tenant, r.request(nil), r.lease, &tasks[n], points[n])
			if err != nil {
				return nil, err
			}
			r.noteUnwitnessed(unwitnessed)
			points[n] = [][]byte{chosen}
		}
		results[n], err = reduce(n, points[n])
	}
	return results, err
}
