package scan

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/hosttags"
	"github.com/harborlight/tidemark/internal/query/pipeline"
	"github.com/harborlight/tidemark/internal/query/raw"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/shard/downsample"
)

const maxResults = rpc.MaxBody - 1<<20

// execution is one request being carried out.
type execution struct {
	*Request
	cfg        *Config
	partitions []model.Partition
	job        *scheduler.Job
	lease      *budget.Lease
	stop       context.CancelCauseFunc

	regexSize     int // of the matchers compiled so far, until it is over regex.Small
	series, moved int64
	pairs         bool
	// rivals is as in Work.
	rivals                      bool
	points, keptPoints, results atomic.Int64
	downsampled, disputed       atomic.Bool
	// buffers are what each worker has paid for reading large series. Each task uses them again.
	buffers []*seriesBuffer
	omitted omission
	// lateHalves are those that the check for lagging series has found.
	lateHalves lateHalves
	// neighbours are those of the current task. They are nil if the node does not know the tenant.
	neighbours *neighbours
	// unwitnessed is as in Work.
	unwitnessed Unwitnessed
	// finished holds the results of the pipelines so far.
	finished pipeline.Buffers
}

// IsOfEarlyPass reports whether the request's turns come out of the allowance of early passes.
func (q *Request) IsOfEarlyPass() bool { return q.Background && q.Outlook.AsksForLagging() }

// begin returns an execution, and the context for its work.
func (s *Server) begin(ctx context.Context, q *Request, partitions []model.Partition, lease *budget.Lease) (context.Context, *execution) {
	x := &execution{Request: q, cfg: &s.cfg, partitions: partitions, job: s.cfg.Scheduler.NewJob(q.Tenant, q.Background), lease: lease}
	x.job.SetShareOfSeries(s.cfg.Store.ShareOfSeries(q.Tenant))
	if q.IsOfEarlyPass() {
		x.job.LimitToEarlyPasses()
	}
	ctx, x.stop = context.WithCancelCause(ctx)
	x.job.Limit(q.MaxWork*time.Duration(s.cfg.Scheduler.Cores()), func() { x.stop(TooLong(q.MaxWork)) })
	return ctx, x
}

func (x *execution) end() Work {
	x.stop(nil)
	busy, queued := x.job.Times()
	if x.cfg.Spent != nil {
		x.cfg.Spent(x.Request.Tenant, x.Background, x.points.Load(), x.job.Charged())
	}
	return Work{Series: x.series, Moved: x.moved, Pairs: x.pairs, Rivals: x.rivals, Points: x.points.Load(), Downsampled: x.downsampled.Load(), Disputed: x.disputed.Load(),
		KeptPoints: x.keptPoints.Load(), LateHalves: x.lateHalves.ranks, LateAfter: x.lateHalves.after, Unwitnessed: x.unwitnessed, Queued: queued, Busy: busy, charged: x.job.Charged()}
}

// Grow accounts for working memory.
func (x *execution) Grow(bytes int64) error { return x.lease.Grow(bytes) }

// ReserveResult accounts for n more bytes of results, which are held twice while the reply is put together.
func (x *execution) ReserveResult(n int) error {
	if x.results.Add(int64(n)) > maxResults {
		return budget.Exceeded(budget.QueryMemory, "one node would have to send over %d MiB; select fewer series, aggregate, or use a shorter range", maxResults>>20)
	}
	return x.lease.Grow(2 * int64(n))
}

const seriesLimit = "max_query_series"

// TooManySeries is the error of a query that selects more than limit.
func TooManySeries(limit int64) error {
	return budget.Exceeded(seriesLimit, "it selects more than %d series; add matchers, or raise the tenant's limit", limit)
}

// TooManyPoints is the error of a query that reads more than limit.
func (q Request) TooManyPoints(limit int64) error {
	advice, wasRaw := "add matchers, use a shorter range, or raise the tenant's limit", q.Raw
	if q.Raw = false; wasRaw && q.Estimates() {
		advice = "ask for an estimate, by resolution=estimate or the tenant's estimate_long_queries, or " + advice
	}
	return budget.Exceeded("max_query_points", "it reads more than %d points; %s", limit, advice)
}

// TooLong is the error of a query that works for longer than limit.
func TooLong(limit time.Duration) error {
	return budget.Exceeded("max_query_seconds", "it worked for more than %v; select fewer series, or use a shorter range", limit)
}

func (x *execution) selection(t *Task) shard.Selection {
	need, estimator := x.need(t)
	var margin int64
	if estimator != nil {
		// An estimate needs the points around it.
		margin = downsample.Resolution
	}
	return shard.Selection{
		Tenant: x.Tenant, Partitions: x.partitions, Matchers: t.Matchers, MinT: t.MinT - margin, MaxT: t.MaxT + margin,
		Latest:       (t.Kind == Series && (t.Tags == nil || !t.Tags.Hosts.HasChanges())) || (t.Kind == Pipeline && t.Pipeline.NeedsOnlyLatest()),
		FirstInstant: t.firstInstant(),
		ReplicaLabel: x.ReplicaLabel,
		MayRecur:     true,
		ForRule:      x.Background,
		Downsampled:  need,
		Retention:    x.Retention,
		SureTime:     x.SureTime,
		LateHalves:   x.LateHalves,
		LateAfter:    x.LateAfter,
	}
}

// firstInstant is shard.Selection's.
func (t *Task) firstInstant() int64 {
	if t.Kind != Pipeline || t.Tags != nil || !t.Pipeline.Window.LooksBack() {
		return 0
	}
	grid, _ := t.Pipeline.InputGrid()
	return grid.Start - t.Pipeline.Window.Offset
}

// A visitor takes some of a task's series, on one goroutine.
type visitor interface {
	// visit returns the effort it took beyond reading.
	visit(ctx context.Context, c *cursor) (effort int, err error)
}

// cursor is a worker's place in a set, and its buffers.
type cursor struct {
	set     *shard.Set
	index   int
	read    int   // points, in this turn
	kept    int64 // and those that kept windows stood for
	effort  int   // of reading pairs, since the worker last looked
	buffer  model.Labels
	samples shard.Samples
	omitted *omission
	// version, if set, stands for the series. listing says that it needs no stale marker at its end.
	version *hosttags.Version
	listing bool
}

var cursors = sync.Pool{New: func() any { return &cursor{} }}

// labels and points give the current series. What they return lasts until they are next called.
func (c *cursor) labels() model.Labels {
	if c.version != nil {
		return c.version.Labels
	}
	c.buffer = c.set.Labels(c.index, c.buffer)
	return c.buffer
}

// neededLabels is labels, but may lack those that the task's pipeline does not look at.
func (c *cursor) neededLabels() model.Labels {
	if c.version != nil {
		return c.version.Labels
	}
	c.buffer = c.set.NeededLabels(c.index, c.buffer)
	return c.buffer
}

// class is the same for series only if their neededLabels are, or else is 0.
func (c *cursor) class() uint32 {
	if c.version != nil {
		return 0
	}
	return c.set.Class(c.index)
}

func (c *cursor) points(ctx context.Context) (*shard.Samples, error) {
	err := c.set.Read(ctx, c.index, &c.samples)
	c.read += len(c.samples.T) + len(c.samples.Histograms)
	c.keepVersion()
	return &c.samples, err
}

// series is points, but leaves the choice between the halves of a pair to its caller.
func (c *cursor) series(ctx context.Context, x *execution, t *Task) (s raw.Series, err error) {
	s.Samples = &c.samples
	switch {
	case !c.set.HasPairs() || (c.version != nil && (len(c.version.Inherited) > 0 || !c.version.IsWhole())):
		_, err = c.points(ctx)
	case t.takesInstants() && c.set.FollowsTarget(c.index):
		s.Pair, err = c.set.ReadInstants(ctx, c.index, t.steps(), &c.samples)
	case x.takesLead(t, c):
		s.Pair, err = c.set.ReadWindows(ctx, c.index, t.steps(), &c.samples)
	case c.set.IsPair(c.index):
		s.Pair, err = c.set.ReadSteps(ctx, c.index, t.steps(), &c.samples)
	default:
		_, err = c.points(ctx)
	}
	if s.Pair != nil && err == nil {
		c.read += s.Pair.Scrapes(t.MinT) // A pair counts once towards max_query_points.
		c.effort += s.Pair.Effort()
	}
	return s, err
}

// A seriesBuffer is the memory for one series at a time, which grows to that of the largest.
type seriesBuffer struct {
	lease *budget.Lease
	paid  int
	// room is the method value of grow, which is kept so that a turn need not allocate one.
	room func(bytes int) error
}

func (b *seriesBuffer) grow(bytes int) error {
	if bytes <= b.paid {
		return nil
	}
	err := b.lease.Grow(int64(bytes - b.paid))
	if err == nil {
		b.paid = bytes
	}
	return err
}

// buffer returns that of a task's nth worker.
func (x *execution) buffer(n int) *seriesBuffer {
	if n == len(x.buffers) {
		b := &seriesBuffer{lease: x.lease}
		b.room = b.grow
		x.buffers = append(x.buffers, b)
	}
	return x.buffers[n]
}

// selectSeries returns a task's series, once they have been counted against the limits.
func (x *execution) selectSeries(ctx context.Context, t *Task) (*shard.Set, error) {
	selection := x.selection(t)
	selection.Spread = spread
	if len(x.layout.Spans) > 0 {
		x.neighbours = &neighbours{x: x, task: t}
		selection.Neighbours = x.neighbours
	}
	if t.Kind == Pipeline && t.Tags == nil {
		selection.NeededLabels = t.Pipeline.NeededLabels()
	} else {
		selection.NeededLabels = t.KeysOn
	}
	selection.MaxSeries = int(mostCounted(x.layout, x.MaxSeries))
	// A limit must count all the series in each slice.
	if slice := x.Slice; t.Kind == Halves && slice.From < slice.To && x.MaxSeries == 0 {
		selection.Thin(int(Places/(slice.To-slice.From)), slice.has)
	}
	set, err := x.cfg.Store.Select(ctx, selection, x.lease)
	if errors.Is(err, shard.ErrTooManySeries) {
		return nil, TooManySeries(x.MaxSeries)
	}
	if err != nil {
		return nil, err
	}
	x.series += int64(set.Len())
	x.pairs = x.pairs || set.HasPairs()
	x.moved += countMoved(x.layout, set, t.MaxT)
	if ExceedsSeries(x.layout, x.series, x.moved, x.MaxSeries) {
		err = TooManySeries(x.MaxSeries)
	}
	if err == nil && !x.rivals && t.Kind != Series {
		x.rivals, err = set.HidesRivals(ctx)
	}
	if err != nil {
		set.Close()
		return nil, err
	}
	return set, nil
}
