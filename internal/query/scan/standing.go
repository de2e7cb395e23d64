package scan

import (
	"context"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/pipeline"
	"github.com/harborlight/tidemark/internal/query/resultcache"
	"github.com/harborlight/tidemark/internal/shard/downsample"
)

// A load balancer gives each refresh of a panel to another node, but they all ask the same few replicas. So a large
// scan *stands*: each replica keeps its groups, and the next scan reads only the steps that are new or may have changed.
//
// The invariant: a kept step is used only if the replica, once it has applied the request's read index, says that no point
// up to the step's time has changed since just before that step was read. Losing what is kept costs one full read.

const (
	// leastStandingSteps leaves out the scans that are hardly longer than what every refresh must read.
	leastStandingSteps = 16
	// spareSteps are kept before the first that was asked for, since viewers' clocks differ.
	spareSteps = 8
	// anyPartition is that of the entry which says that a scan of several partitions is worth reading one by one.
	anyPartition = -1
)

// WorthStanding judges a scan by the points that it took and the values that it has. Keeping a value costs about as much
// as reading a few points.
func WorthStanding(points, values int64) bool { return points >= max(20_000, 8*values) }

// A Standing is what one partition has given for a task. It never changes.
type Standing struct {
	kernel.Stretch
	// time is on the partition's clock. The groups have every change that is dated before it.
	time        int64
	recoveredAt int64
	metrics     kernel.Metrics
	// steps is the most that any request has asked for.
	steps int
}

// Bytes implements resultcache.Sized.
func (s *Standing) Bytes() int64 {
	const overhead = 512
	return int64(overhead + len(s.metrics.AppendTo(nil)) + pieces(s.Entries).size())
}

// standingKey is false unless the task may use what is kept, and add to it.
func (x *execution) standingKey(t *Task) (resultcache.Key, bool) {
	p := *t.Pipeline
	if x.Revision == nil || x.Generation == nil || p.Grid.Count < leastStandingSteps || p.Grid.Step <= 0 || p.Grid.Start%p.Grid.Step != 0 ||
		!p.Aggregation.Reduces() || t.Tags != nil || t.DeferAbove > 0 || t.Split != (SplitSteps{}) {
		return resultcache.Key{}, false
	}
	if need, _ := x.need(t); need != downsample.Raw || slices.ContainsFunc(p.Stages, pipeline.Stage.Regroups) {
		return resultcache.Key{}, false
	}
	p.Grid.Start, p.Grid.Count = 0, 0
	text := pipeline.Append(appendMatchers(make([]byte, 0, 256), t.Matchers), &p)
	return resultcache.Key{Tenant: x.Tenant, Generation: *x.Generation, Revision: *x.Revision, Expr: string(text), Partition: anyPartition}, true
}

// runStanding is runPipeline for a task that may have been run before.
func (x *execution) runStanding(ctx context.Context, t *Task) (pieces, error) {
	key, ok := x.standingKey(t)
	if !ok {
		return x.runPipeline(ctx, t)
	}
	if len(x.partitions) == 1 || x.cfg.Standing.Get(key) != nil {
		if result, done, err := x.runByPartition(ctx, key, t); done || err != nil {
			return result, err
		}
	}
	before := x.points.Load()
	result, err := x.runPipeline(ctx, t)
	if err == nil && !x.pairs && x.cfg.WorthStanding((x.points.Load()-before)/int64(len(x.partitions)), valuesIn(result)) {
		x.cfg.Standing.Put(key, new(Standing))
	}
	return result, err
}

// valuesIn guesses the values of a result by its size.
func valuesIn(result pieces) int64 { return int64(result.size() / 16) }

// runByPartition is not done if it has met pairs, for which the partitions are better read together.
func (x *execution) runByPartition(ctx context.Context, key resultcache.Key, t *Task) (_ pieces, done bool, _ error) {
	all, undo := x.partitions, x.undoCounts()
	defer func() { x.partitions = all }()
	var whole pipeline.Result
	anyStands := false
	for i, p := range all {
		x.partitions = all[i : i+1]
		key.Partition = int(p)
		part, stands, err := x.runPartition(ctx, key, t)
		if err != nil {
			return nil, false, err
		}
		if anyStands = anyStands || stands; x.pairs && len(all) > 1 {
			anyStands = false
			break
		}
		whole.Selected += part.Selected
		whole.Metrics, whole.Entries = whole.Metrics.Union(part.Metrics), append(whole.Entries, part.Entries...)
	}
	if key.Partition = anyPartition; anyStands && len(all) > 1 {
		x.cfg.Standing.Put(key, new(Standing))
	} else if len(all) > 1 {
		x.cfg.Standing.Put(key, nil)
	}
	if x.pairs && len(all) > 1 {
		undo()
		return nil, false, nil
	}
	return whole.Pieces(), true, nil
}

// undoCounts returns a function that forgets what is read from now on. The limits are for one reading of the series.
func (x *execution) undoCounts() func() {
	series, moved, points := x.series, x.moved, x.points.Load()
	return func() {
		x.series, x.moved = series, moved
		x.points.Store(points)
	}
}

// runPartition runs a task on the execution's one partition, and reports whether the scan stands there.
func (x *execution) runPartition(ctx context.Context, key resultcache.Key, t *Task) (_ pipeline.Result, stands bool, _ error) {
	replica, ok := x.cfg.Replica(model.Partition(key.Partition))
	if !ok {
		return pipeline.Result{}, false, errReplaced
	}
	g, old := t.Pipeline.Grid, x.cfg.Standing.Get(key)
	if old == nil || old.recoveredAt != replica.RecoveredAt() {
		old = new(Standing)
	}
	changes := replica.ChangesSince(x.Tenant, old.time)
	fresh := &Standing{Stretch: kernel.Stretch{Grid: g}, time: changes.Until, recoveredAt: replica.RecoveredAt(), steps: g.Count}
	if newest, ok := old.newestOf(t, changes.From); ok {
		undo := x.undoCounts()
		result, err := x.runDecoded(ctx, &newest)
		if err != nil {
			return result, false, err
		}
		// A metric that only kept steps have may belong to those that are no longer asked for.
		if x.mayStand() && len(result.Metrics.Union(old.metrics)) == len(result.Metrics) && !result.Metrics.IsFull() {
			x.cfg.Stood()
			return result, true, x.extend(ctx, key, t, old, fresh, newest.Pipeline.Grid, &result)
		}
		undo()
	}
	before := x.points.Load()
	result, err := x.runDecoded(ctx, t)
	if err != nil || !x.mayStand() || fresh.time <= 0 || !x.cfg.WorthStanding(x.points.Load()-before, valuesIn(result.Entries)) {
		return result, false, err
	}
	// A few steps beyond those that are kept, or far before them, are of less use to the next viewer.
	if 2*g.Count >= old.steps {
		x.keep(key, fresh, result.Metrics, result.Entries)
	}
	return result, true, nil
}

// mayStand reports whether what has been read follows from the points of one partition, and needs no warning. A pair
// follows its target's other series, which may be in any of the tenant's partitions.
func (x *execution) mayStand() bool {
	if !x.pairs {
		return true
	}
	return len(x.layout.Partitions()) == 1 && !x.rivals && !x.disputed.Load() && !x.unwitnessed.TooMany && len(x.unwitnessed.Partitions) == 0
}

func (x *execution) runDecoded(ctx context.Context, t *Task) (pipeline.Result, error) {
	result, err := x.runPipeline(ctx, t)
	if err != nil || len(result) == 0 {
		return pipeline.Result{}, err
	}
	return pipeline.DecodeResult(result...)
}

// newestOf returns a task for the steps that must be read, given the time from which points may have changed. The last step
// is always among them. It is false if that would be all.
func (s *Standing) newestOf(t *Task, changedFrom int64) (Task, bool) {
	p := *t.Pipeline
	g := p.Grid
	_, firstMaxT := p.Span(kernel.Grid{Start: g.Start, Step: g.Step, Count: 1})
	if s.Grid.Count == 0 || g.Start < s.Grid.Start || firstMaxT >= changedFrom {
		return Task{}, false
	}
	kept := int64(s.Grid.Count) - (g.Start-s.Grid.Start)/g.Step
	reused := int(min(kept, (changedFrom-1-firstMaxT)/g.Step+1, int64(g.Count-1)))
	p.Grid = kernel.Grid{Start: g.At(reused), Step: g.Step, Count: g.Count - reused}
	if _, valid := p.InputGrid(); reused <= 0 || !valid {
		return Task{}, false
	}
	newest := *t
	newest.Pipeline = &p
	minT, _ := p.Span(p.Grid)
	// It selects every series that has been written since, and so meets any that has become a pair.
	newest.MinT = min(minT, firstMaxT+int64(reused-1)*g.Step)
	return newest, true
}

// extend adds the kept steps to the result of the newest, and keeps both for the next scan.
func (x *execution) extend(ctx context.Context, key resultcache.Key, t *Task, old, fresh *Standing, newest kernel.Grid, result *pipeline.Result) error {
	g, read := t.Pipeline.Grid, kernel.Stretch{Grid: newest, Entries: result.Entries}
	asked, err := kernel.Splice(ctx, t.Pipeline.Aggregation, g, old.Stretch, read, x.Grow)
	if err != nil {
		return err
	}
	result.Entries = [][]byte{asked}
	if end := g.At(g.Count - 1); end > old.Grid.At(old.Grid.Count-1) || 2*g.Count >= old.steps {
		fresh.steps = max(old.steps, g.Count)
		start := max(old.Grid.Start, end-int64(fresh.steps+spareSteps-1)*g.Step)
		fresh.Grid = kernel.Grid{Start: start, Step: g.Step, Count: int((end-start)/g.Step) + 1}
		all, err := kernel.Splice(ctx, t.Pipeline.Aggregation, fresh.Grid, old.Stretch, read, x.Grow)
		if err != nil {
			return err
		}
		x.keep(key, fresh, result.Metrics, pieces{all})
	}
	return x.ReserveResult(len(asked))
}

// keep copies its arguments, which are parts of buffers that will be used again.
func (x *execution) keep(key resultcache.Key, s *Standing, metrics kernel.Metrics, entries pieces) {
	for _, metric := range metrics {
		s.metrics.Add(metric)
	}
	s.Entries = [][]byte{slices.Concat(entries...)}
	x.cfg.Standing.Put(key, s)
}
