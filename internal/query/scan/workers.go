package scan

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/shard"
)

const (
	// Effort is counted in points read. A turn on a core is about turnEffort.
	turnEffort = 30_000
	// turnTime is about how long that takes. A task's first series may show that it takes up to mostUnderrated times as long.
	turnTime, mostUnderrated = 300 * time.Microsecond, 16
	// After firstEffort, a task looks at whether it could use more cores.
	firstEffort = turnEffort / 4
	// seriesEffort is what it takes to find a series' points and labels, however few they are.
	seriesEffort = 250
	// So many turns of a rule count as one. Nobody waits for its next millisecond, and more cores take more time in all.
	backgroundTurns = 3
	// A worker claims several turns' series at a time if it still gets so many claims, since each begins with a seek in every file.
	claimsPerWorker, mostTurnsPerClaim = 16, 16
	// checkEffort lies between two looks at the context, each of which reads the clock.
	checkEffort = turnEffort / 16
)

// setScan is the state that the workers on one set of series share.
type setScan struct {
	*execution
	set *shard.Set
	// only, unless it is nil, lists the series to visit.
	only []int
	// Workers claim at least a turn's worth of neighbouring series at a time, which lie together on disk.
	claim int
	next  atomic.Int64
}

// visitSeries shows every series of a set to exactly one visitor. It starts with one visitor on the caller's core,
// which is all that most tasks need. Work that outlasts firstEffort is shared between several cores.
// A series that needs witnesses from other nodes is put off until those of all such series have been fetched.
func (x *execution) visitSeries(ctx context.Context, set *shard.Set, newVisitor func() (visitor, error)) error {
	err := x.visitOnly(ctx, set, nil, newVisitor)
	for err == nil && x.neighbours != nil && len(x.neighbours.putOff) > 0 {
		var only []int
		if only, err = x.neighbours.fetch(ctx); err == nil {
			err = x.visitOnly(ctx, set, only, newVisitor)
		}
	}
	return err
}

func (s *setScan) len() int {
	if s.only != nil {
		return len(s.only)
	}
	return s.set.Len()
}

func (x *execution) visitOnly(ctx context.Context, set *shard.Set, only []int, newVisitor func() (visitor, error)) error {
	v, err := newVisitor()
	if err != nil {
		return err
	}
	s := &setScan{execution: x, set: set, only: only}
	first := s.newWorker(v, 0)
	first.end = math.MaxInt
	defer first.close()
	began := x.cfg.Clock.Mono()
	if err := first.work(ctx, firstEffort); err != nil || first.finished {
		return err
	}
	first.end = first.at
	s.next.Store(int64(first.at))
	turns, count := s.divide(ctx, first.at, x.cfg.Clock.Mono()-began)
	if count == 1 && turns <= 1 {
		return first.run(ctx) // Handing over to another goroutine would cost a good part of what is left.
	}
	workers := []*worker{first}
	for range count - 1 {
		v, err := newVisitor()
		if err != nil {
			return err
		}
		w := s.newWorker(v, len(workers))
		defer w.close()
		workers = append(workers, w)
	}
	return Parallel(ctx, len(workers), turns, func(ctx context.Context, i int) error { return workers[i].run(ctx) })
}

// divide sets the size of a claim, given that firstEffort has visited so many series in some time. It returns how many turns
// the scan is expected to need, and how many workers it should have.
func (s *setScan) divide(ctx context.Context, visited int, took time.Duration) (turns, workers int) {
	s.claim = visited * (turnEffort / firstEffort)
	turns = s.len() / s.claim
	if s.Background {
		turns /= backgroundTurns
	}
	parts := turns
	// Effort leaves out the points that are decoded and not used, and what the dearer functions take. But the time may also be
	// that of a thread off its processor, and more workers take more time in all. So it counts only while cores are to spare.
	if sched := s.cfg.Scheduler; !s.Background && took > turnTime*firstEffort/turnEffort && 4*sched.Parallelism() >= 3*sched.Cores() {
		s.claim = max(1, s.claim/mostUnderrated, int(time.Duration(visited)*turnTime/took))
		parts = s.len() / s.claim
	}
	workers = Workers(ctx, parts)
	s.claim *= min(max(1, parts/(workers*claimsPerWorker)), mostTurnsPerClaim)
	return turns, workers
}

type worker struct {
	*setScan
	visitor    visitor
	cursor     *cursor
	at, end    int // the series it has claimed and not yet visited
	prefetched int
	finished   bool
}

// newWorker returns a task's nth worker, which must be closed.
func (s *setScan) newWorker(v visitor, n int) *worker {
	c := cursors.Get().(*cursor)
	c.set, c.omitted, c.samples.Room = s.set, &s.omitted, s.buffer(n).room
	return &worker{setScan: s, visitor: v, cursor: c}
}

func (w *worker) close() {
	c := w.cursor
	c.set, c.omitted = nil, nil
	c.samples.Trim()
	cursors.Put(c)
}

// prefetch readies the next few series. Only a pipeline reads ahead: a check for late series compares a series' points with
// its last write, which must not be much newer.
func (w *worker) prefetch() {
	w.prefetched = min(w.at+shard.PrefetchBatch, w.end, w.set.Len())
	switch v, isPipeline := w.visitor.(*pipelineVisitor); {
	case !isPipeline:
		w.set.Prefetch(w.at)
	case v.windows != nil:
		v.windows.Prefetch(w.at)
	default:
		w.set.ReadAhead(w.at, w.prefetched, &w.cursor.samples)
	}
}

func (w *worker) run(ctx context.Context) (err error) {
	for err == nil && !w.finished {
		err = w.work(ctx, turnEffort)
	}
	return err
}

// work visits series until it has spent so much effort.
func (w *worker) work(ctx context.Context, allowed int) error {
	c := w.cursor
	c.read, c.kept = 0, 0
	checkAt := 0
	for effort := 0; effort+c.read < allowed; w.at++ {
		if w.at == w.end {
			w.end = int(w.next.Add(int64(w.claim)))
			w.at = w.end - w.claim
		}
		w.finished = w.at >= w.len()
		if w.finished {
			break
		}
		c.index = w.at
		if w.only != nil {
			c.index = w.only[w.at]
		} else if w.at >= w.prefetched {
			w.prefetch()
		}
		if _, joins := w.visitor.(*joiningVisitor); !joins && w.omitted.has(c) {
			effort += seriesEffort
			continue
		}
		more, err := w.visitor.visit(ctx, c)
		if err == errPutOff {
			more, err = checkEffort, w.neighbours.putOffSeries(c.index)
		}
		if c.samples.Disputed {
			c.samples.Disputed = false
			w.disputed.Store(true)
		}
		effort, c.effort = effort+seriesEffort+more+c.effort, 0
		if err == nil && effort+c.read >= checkAt {
			checkAt = effort + c.read + checkEffort
			err = ctx.Err()
		}
		if err != nil {
			return err
		}
	}
	w.keptPoints.Add(c.kept)
	if w.points.Add(int64(c.read)) > w.MaxPoints && w.MaxPoints > 0 {
		return w.TooManyPoints(w.MaxPoints)
	}
	return nil
}
