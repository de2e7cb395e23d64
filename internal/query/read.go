package query

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/budget"
	"github.com/harborlight/tidemark/internal/query/fanout"
	"github.com/harborlight/tidemark/internal/query/probe"
	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	// A replica that is behind gets firstPatience to catch up while others are
	// untried, and laterPatience once they have all been behind.
	firstPatience = 20 * time.Millisecond
	laterPatience = 200 * time.Millisecond
	// recheckAfter is when a slow read begins to ask who is left, so as not to wait for that afterwards.
	recheckAfter = 150 * time.Millisecond
	// unservedLimit is how long a partition with a majority may go without a
	// replica that can serve it before it is named missing.
	unservedLimit = 10 * time.Second
	// backgroundPatience is how long background work may wait, on top of the time that it may work.
	backgroundPatience = 10 * time.Minute
)

var (
	errWidened = errors.New("the tenant has been widened")
	// errTooMuchForANode marks a limit that a node might keep with fewer partitions to read at once.
	errTooMuchForANode = errors.New("too much for one node")
)

// read is one query's dealings with the cluster.
type read struct {
	*Engine
	id       string // the tenant's
	options  Options
	began    time.Duration
	lease    *budget.Lease
	reserved bool // whether the lease is of the reserve
	batch    int  // the most partitions to read at once
	// passDoor makes room for another query to come in.
	passDoor  func()
	leaveSeat func() // nil without one

	tenant   *tenant.Tenant // nil if there is none, or the catalog can't say
	survey   *probe.Survey
	coverage Coverage
	fetched  bool

	maxSeries, maxPoints int64 // 0 is no limit
	maxConcurrent        int
	maxWork              time.Duration // for background work, in place of a limit on all its time

	mu    sync.Mutex // calls that were given up may outlive the query
	stats Stats
	// ruined are the partitions whose only replica has met a damaged file.
	ruined []model.Partition
}

func (r *read) elapsed() time.Duration { return r.cfg.Clock.Mono() - r.began }

// timed adds to *d the time until the function that it returns is called.
func (r *read) timed(d *time.Duration) func() {
	from := r.elapsed()
	return func() { *d += r.elapsed() - from }
}

// attempt runs f once the query has been let in.
func (r *read) attempt(ctx context.Context, f func(context.Context, *read) error) (err error) {
	if v := r.options.View; v != nil && v.tenant != nil && v.tenant.ID == r.id {
		r.tenant = v.tenant
		r.survey = v.survey
	} else {
		r.tenant, r.coverage.Complete = r.lookUp(ctx, r.id, syncTimeout)
	}
	settings := tenant.Defaults()
	if r.tenant != nil {
		settings = r.tenant.Settings
		r.coverage = Coverage{Complete: true, Watermark: math.MaxInt64}
	}
	r.maxSeries = int64(settings.MaxQuerySeries)
	r.maxPoints = settings.MaxQueryPoints
	r.maxConcurrent = settings.MaxConcurrentQueries
	ctx, cancel := r.limitTime(ctx, settings)
	defer cancel()
	defer func() {
		if bug := recover(); bug != nil {
			r.cfg.Logger.Error("a query met a bug; please report it", "tenant", r.id, "panic", bug, "stack", string(debug.Stack()))
			err = failure{ErrExecution, fmt.Errorf("unexpected error: %v", bug)}
		} else if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		} else if excess, ok := errors.AsType[*budget.Excess](err); ok && excess.Limit == budget.NodeMemory {
			err = failure{ErrUnavailable, errors.New(excess.Detail)}
		}
	}()

	leave, err := r.enter(ctx)
	if err != nil {
		return err
	}
	defer leave()
	if err := f(ctx, r); err != nil || r.fetched {
		return err
	}
	// A query that selects nothing can miss nothing, but has a watermark too.
	_, err = r.fetch(ctx, nil)
	r.coverage.Complete = true
	r.coverage.Missing = nil
	r.coverage.Unreadable = nil
	return err
}

type timeLimit struct {
	name  string
	limit time.Duration
}

func (t timeLimit) Unwrap() error { return ErrLimit }

func (t timeLimit) Error() string {
	return budget.Exceeded(t.name, "it ran for more than %v; select fewer series, or use a shorter range", t.limit).Error()
}

func (r *read) limitTime(ctx context.Context, s tenant.Settings) (context.Context, context.CancelFunc) {
	t := timeLimit{"max_query_seconds", s.QueryTimeout()}
	if r.options.Background {
		r.maxWork = t.limit
		return context.WithTimeoutCause(ctx, t.limit+backgroundPatience, failure{ErrUnavailable, errors.New("the query waited too long for busy nodes")})
	}
	if wish := r.options.Timeout; wish > 0 && (t.limit == 0 || wish < t.limit) {
		t = timeLimit{"timeout", wish}
	}
	if t.limit == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeoutCause(ctx, t.limit-r.elapsed()-r.options.spent, t)
}

// probe does nothing if the read has its survey.
func (r *read) probe(ctx context.Context) (err error) {
	if r.tenant != nil && r.survey == nil {
		defer r.timed(&r.stats.Probe)()
		r.survey, err = r.prober.Survey(ctx, r.tenant.Layout.Partitions())
	}
	return err
}

// fetch runs the tasks on all of the tenant's partitions. For each task it
// returns the results of the nodes.
func (r *read) fetch(ctx context.Context, tasks []scan.Task) ([][][]byte, error) {
	r.fetched = true
	if r.tenant == nil {
		return make([][][]byte, len(tasks)), nil
	}
	// Copied, since calls that lost a race on an earlier attempt may still be reading them.
	all := slices.Clone(tasks)
	var seamed []int
	for i := range tasks {
		if points, ok := all[i].CutSeam(r.tenant.Layout); ok {
			all = append(all, points)
			seamed = append(seamed, i)
		}
	}
	results, err := r.scan(ctx, all)
	if err != nil {
		return nil, err
	}
	for n, i := range seamed {
		stitched, err := r.server.Stitch(ctx, r.request(nil), r.lease, &all[i], results[len(tasks)+n])
		if err != nil {
			return nil, err
		}
		results[i] = append(results[i], stitched)
	}
	return results[:len(tasks)], nil
}

func (r *read) scan(ctx context.Context, tasks []scan.Task) ([][][]byte, error) {
	results := make([][][]byte, len(tasks))
	var replies []*scan.Reply
	for partitions := range slices.Chunk(r.tenant.Layout.Partitions(), r.batch) {
		more, err := r.gather(ctx, tasks, partitions)
		if err != nil {
			return nil, err
		}
		replies = append(replies, more...)
	}
	widened := false
	cost := time.Duration(0)
	for _, reply := range replies {
		r.coverage.Watermark = min(r.coverage.Watermark, reply.Watermark)
		r.stats.Series += reply.Work.Series
		r.stats.Points += reply.Work.Points
		widened = widened || reply.Resharded
		cost = cost + reply.Work.Busy
		for i, result := range reply.Results {
			results[i] = append(results[i], result)
		}
	}
	r.costs.learn(shapeOf(r.id, tasks), cost)
	switch {
	case r.maxSeries > 0 && r.stats.Series > r.maxSeries:
		return nil, scan.TooManySeries(r.maxSeries)
	case r.maxPoints > 0 && r.stats.Points > r.maxPoints:
		return nil, scan.TooManyPoints(r.maxPoints)
	case widened:
		ctx, cancel := context.WithTimeout(ctx, syncTimeout)
		defer cancel()
		if _, err := r.cfg.Catalog.Resharded(ctx, r.tenant); err == nil {
			return nil, errWidened
		}
		r.coverage.Complete = false
	}
	return results, nil
}

// gather returns replies that cover each partition at most once, and names
// missing every partition that they do not cover in full.
func (r *read) gather(ctx context.Context, tasks []scan.Task, partitions []model.Partition) (replies []*scan.Reply, err error) {
	leaveLine, err := r.lineUp(ctx, tasks)
	if err != nil {
		return nil, err
	}
	defer leaveLine()
	defer r.timed(&r.stats.Fetch)()
	alive := r.survey
	patience := firstPatience
	var giveUpAt time.Duration
	for {
		for _, p := range partitions {
			_, known := r.survey.Need(p)
			if _, majority := alive.Need(p); !known || !majority {
				r.miss(p)
			}
		}
		timer, whoIsLeft := r.recheck(ctx, partitions)
		result := fanout.Run(ctx, r.fanout, r.job(tasks, alive, patience), partitions)
		unfired := timer.Stop()
		replies = append(replies, result.Replies...)
		partitions = result.Unserved
		if result.Err != nil || len(partitions) == 0 {
			return replies, result.Err
		}

		if giveUpAt == 0 {
			leaveLine() // What is left is mostly waiting.
			giveUpAt = r.elapsed() + unservedLimit
		} else if !clock.Sleep(ctx, firstPatience) {
			return nil, context.Cause(ctx)
		}
		partitions = slices.DeleteFunc(partitions, func(p model.Partition) bool {
			_, lost := slices.BinarySearch(r.coverage.Missing, p)
			ruined := r.isRuined(p)
			if !lost && (ruined || r.elapsed() > giveUpAt) {
				r.miss(p)
				r.coverage.Unreadable = append(r.coverage.Unreadable, p)
				slices.Sort(r.coverage.Unreadable)
			}
			if lost || ruined {
				r.coverage.Watermark = 0
			}
			return lost || ruined
		})
		if len(partitions) == 0 {
			return replies, nil
		}
		if unfired {
			timer.Reset(0)
		}
		alive, err = whoIsLeft()
		if err != nil {
			return nil, err
		}
		patience = laterPatience
	}
}

// recheck starts a survey that only says who is left; the first survey's needs still hold.
// It runs when the timer fires, and wait returns its result.
func (r *read) recheck(ctx context.Context, partitions []model.Partition) (_ *time.Timer, wait func() (*probe.Survey, error)) {
	var alive *probe.Survey
	var err error
	done := make(chan struct{})
	timer := time.AfterFunc(recheckAfter, func() {
		defer close(done)
		alive, err = r.prober.Survey(ctx, partitions)
	})
	return timer, func() (*probe.Survey, error) {
		<-done
		return alive, err
	}
}

func (r *read) isRuined(p model.Partition) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Contains(r.ruined, p)
}

// noteDamage remembers the partitions that have no other replica to wait for.
func (r *read) noteDamage(partitions []model.Partition) {
	for _, p := range partitions {
		if len(r.cfg.Catalog.Replicas(p)) == 1 {
			r.mu.Lock()
			r.ruined = append(r.ruined, p)
			r.mu.Unlock()
		}
	}
}

func (r *read) miss(p model.Partition) {
	r.coverage.Complete = false
	if i, found := slices.BinarySearch(r.coverage.Missing, p); !found {
		r.coverage.Missing = slices.Insert(r.coverage.Missing, i, p)
	}
}

func (r *read) request(tasks []scan.Task) scan.Request {
	return scan.Request{
		Tenant: r.id, Width: r.tenant.Layout.ShardSize(), Background: r.options.Background, Tasks: tasks,
		MaxSeries: r.maxSeries, MaxPoints: r.maxPoints, MaxWork: r.maxWork,
	}
}

// job asks of missing partitions only what their replicas have.
func (r *read) job(tasks []scan.Task, alive *probe.Survey, patience time.Duration) fanout.Job[*scan.Reply] {
	t := r.tenant
	needs := r.survey
	missing := slices.Clone(r.coverage.Missing)
	request := r.request(tasks)
	request.Patience = patience
	return fanout.Job[*scan.Reply]{
		Survey: alive, Cost: r.costs.expect(shapeOf(t.ID, tasks), r.options.Background), Patient: r.options.Background,
		Do: func(ctx context.Context, c fanout.Call) (*scan.Reply, []model.Partition, error) {
			q := request
			q.Sources = make([]scan.Source, len(c.Partitions))
			for i, p := range c.Partitions {
				q.Sources[i].Partition = p
				if _, lost := slices.BinarySearch(missing, p); !lost {
					q.Sources[i].Need, _ = needs.Need(p)
				}
			}
			return r.call(ctx, c, &q)
		},
	}
}

func (r *read) call(ctx context.Context, c fanout.Call, q *scan.Request) (*scan.Reply, []model.Partition, error) {
	stats := CallStats{Node: c.Node, Partitions: len(c.Partitions), Why: c.Why, Start: r.elapsed(), Outcome: "cancelled"}
	r.mu.Lock()
	number := len(r.stats.Calls)
	r.stats.Calls = append(r.stats.Calls, stats)
	r.mu.Unlock()
	defer func() {
		stats.Took = r.elapsed() - stats.Start
		r.mu.Lock()
		defer r.mu.Unlock()
		r.stats.Calls[number] = stats
	}()

	r.metrics.calls.WithLabelValues(string(c.Why)).Inc()
	var reply *scan.Reply
	body, err := r.cfg.Network.Call(ctx, c.Node, rpc.Read, scan.Method, q.Encode())
	if err == nil {
		reply, err = scan.DecodeReply(body)
	}
	if err == nil && reply.Err == nil && len(reply.Refused) < len(q.Sources) && len(reply.Results) != len(q.Tasks) {
		err = fmt.Errorf("%d results for %d tasks", len(reply.Results), len(q.Tasks))
	}
	if err != nil {
		if ctx.Err() == nil {
			stats.Outcome = "failed: " + err.Error()
		}
		return nil, c.Partitions, nil
	}
	stats.Outcome = "answered"
	stats.Bytes = len(body)
	stats.Work = reply.Work
	if len(reply.Refused) > 0 {
		r.noteDamage(reply.Damaged)
		stats.Outcome = fmt.Sprintf("refused %d partitions", len(reply.Refused))
	}
	if reply.Err != nil {
		stats.Outcome = reply.Err.Error()
		if excess, ok := reply.Err.(*budget.Excess); ok && excess.Limit == budget.QueryMemory {
			return nil, nil, failure{errTooMuchForANode, excess}
		}
		return nil, nil, reply.Err
	}
	return reply, reply.Refused, r.lease.Grow(int64(len(body)))
}

func (r *read) finish() Stats {
	r.mu.Lock()
	defer r.mu.Unlock()
	stats := r.stats
	stats.Total, stats.Calls = r.elapsed(), slices.Clone(stats.Calls)
	return stats
}
