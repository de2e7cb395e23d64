package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/fanout"
	"github.com/harborlight/tidemark/internal/query/probe"
	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	// A replica that is behind gets firstCatchUpTimeout to catch up while other replicas are untried, and
	// laterCatchUpTimeout once they have all been behind.
	firstCatchUpTimeout = 20 * time.Millisecond
	laterCatchUpTimeout = 200 * time.Millisecond
	// recheckAfter is when a slow read probes again to learn which nodes are alive, so that it has the answer
	// ready if its calls fail.
	recheckAfter = 150 * time.Millisecond
	// unservedLimit is how long a partition with a majority may go without a
	// replica that can serve it before it is named missing.
	unservedLimit = 10 * time.Second
	// spreadRulesAbove is the processor time from which background work is spread over many nodes. Nobody waits for a rule's
	// next few milliseconds, each further call repeats the fixed cost of every task, and the usual nodes have kept its windows.
	spreadRulesAbove = 500 * time.Millisecond
	// backgroundWaitLimit is how long background work may wait, on top of the time that it may work.
	backgroundWaitLimit = 10 * time.Minute
)

var (
	errResharded = errors.New("the tenant has been resharded")
	// errTooMuchForANode marks a limit that a node might keep with fewer partitions to read at once.
	errTooMuchForANode = errors.New("too much for one node")
)

// read is the state of one attempt at one query.
type read struct {
	*Engine
	id                string // the tenant's
	options           Options
	began             time.Duration
	lease             *budget.Lease
	lane              scan.Lane // of the reserve, if the lease is of that
	partitionsPerRead int       // the most partitions to read at once
	// leaveAdmission lets the next query in the admission queue go on. It may be called more than once.
	leaveAdmission func()
	returnPermit   func() // nil without one

	tenant *tenant.Tenant // nil if there is none, or the catalog can't say
	// retention and sureTime are 0 until the read reaches back far enough for them to matter. See confirmRetention.
	retention   time.Duration
	sureTime    int64
	readIndexes *probe.Result
	// putOff is the probe that will give the readIndexes, if the read has begun without waiting for it.
	putOff *probe.Result
	// catalogAtProbe is the version that this node's catalog had then.
	catalogAtProbe uint64

	waits    *sharedWaits // nil unless several tenants are read
	coverage Coverage
	fetched  bool
	split    bool // whether points were fetched for steps that span a resharding
	// straddles says that a task has reached across a resharding, or nearly, so that the nodes find its series twice.
	straddles bool
	// slice is set while points are being fetched again, to be joined here.
	slice *scan.Slice
	// hasPairs says that the nodes have met pairs.
	hasPairs bool
	// lateHalves are the ranks of the halves that this or an earlier attempt has found late, and lateAfter is from when.
	lateHalves []uint64
	lateAfter  int64
	// moved is the part of stats.Series that may have been counted twice. See scan.ExceedsSeries.
	moved int64
	// recoveries are those that the nodes have reported, and losses those that the catalog knows of.
	recoveries []scan.Recovery
	losses     []loss
	// These are for a tenant that is or was a standby. See standby.go.
	uncopied, shortRecords, copyNotice string
	copiedThrough                      *int64
	// selectors are the matchers of each task so far.
	selectors [][]*labels.Matcher
	// refines says that the answer may get a later watermark than the tenant's, and hold is what the nodes have said of that.
	refines bool
	hold    scan.Hold
	// named are the labels that its expression names, if some tenant of it has tags, and joinsTags says that a key is
	// among those. keys is nil until tagKeys has been called.
	named     []string
	joinsTags bool
	keys      *tenant.TagKeys
	// laggingByTask has the nodes keep the lagging series of each task apart.
	laggingByTask bool
	// changes is what the nodes have said of the time since changesSince, unless that is 0.
	changes      shard.Changes
	changesSince int64

	// revisions is what revisionsNow was when the read took its limits.
	revisions            uint64
	maxSeries, maxPoints int64 // 0 is no limit
	maxConcurrent        int
	maxWork              time.Duration // for background work, in place of a limit on all its time
	timer                *workTimer    // nil unless the limit on its time may be put off

	mu    sync.Mutex // calls that were given up may outlive the query
	stats Stats
	// damaged has the replicas that cannot read each partition, and for each whether it has found the points lost.
	damaged map[model.Partition]map[rpc.NodeID]bool
	panics  panics
	// outOfMemory is the refusal of a node that other work has filled. It fails the read if no other replica serves.
	outOfMemory error
	// permitOf is the tenant, or the set of tenants, as whose query the read counts.
	permitOf string
}

func (r *read) elapsed() time.Duration { return r.cfg.Clock.Mono() - r.began }

// timed adds to *d the time until the function that it returns is called.
func (r *read) timed(d *time.Duration) func() {
	from := r.elapsed()
	return func() { *d += r.elapsed() - from }
}

// attempt runs f once the query has been admitted, and classifies its error.
func (r *read) attempt(ctx context.Context, f func(context.Context, *read) error) (err error) {
	if v := r.options.View; v != nil && v.across != nil {
		r.tenant, r.readIndexes, r.waits = v.tenant, v.readIndexes, v.across
		r.coverage.Complete = !r.waits.catalogSilent
	} else if v != nil && v.tenant != nil && v.tenant.ID == r.id {
		r.tenant = v.tenant
		r.readIndexes = v.readIndexes
	} else {
		r.tenant, r.coverage.Complete = r.lookUp(ctx, r.id)
	}
	if err := tenant.CheckCaller(ctx); err != nil {
		return failure{ErrUnavailable, err}
	}
	settings := tenant.Defaults()
	if r.tenant != nil {
		settings, r.revisions = r.tenant.Settings, r.tenant.Revision
		r.coverage = Coverage{Complete: true, Watermark: math.MaxInt64}
	} else if tenant.IsSeveral(r.id) {
		r.revisions = r.revisionsNow()
		settings = tenant.SettingsAcross(r.id, r.cfg.Catalog.Tenant)
		r.waits = &sharedWaits{catalogSilent: !r.coverage.Complete}
	}
	if !r.options.Upkeep {
		r.maxSeries = int64(settings.MaxQuerySeries)
	}
	r.maxPoints = settings.MaxQueryPoints
	r.choosePermit(settings)
	ctx, cancel := r.limitTime(ctx, settings)
	defer cancel()
	defer func() {
		if bug := recover(); bug != nil {
			err = r.metBug(bug, debug.Stack())
		} else if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		} else if excess, ok := errors.AsType[*budget.Excess](err); ok && excess.Limit == budget.NodeMemory {
			err = failure{ErrUnavailable, errors.New(excess.Detail)}
		}
	}()

	leave, err := r.admit(ctx)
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
	r.coverage.Unreadable, r.coverage.Lost = nil, false
	return err
}

// fetch runs the tasks on all of the tenant's partitions. For each task it
// returns the results of the nodes. It adds their lagging series to the coverage.
func (r *read) fetch(ctx context.Context, tasks []scan.Task) ([][][]byte, error) {
	if r.tenant == nil && tenant.IsSeveral(r.id) {
		return r.fetchAcrossTenants(ctx, tasks)
	}
	tasks, err := r.joinTags(ctx, tasks)
	if err != nil {
		return nil, err
	}
	return r.options.Filter.fetch(tasks, r.replicaLabel(), func(tasks []scan.Task) ([][][]byte, error) {
		results, lagging, err := r.fetchWithLagging(ctx, tasks)
		if err != nil {
			return nil, err
		}
		return results, r.noteLagging(lagging)
	})
}

// replicaLabel is the label by which the read may select halves of pairs.
func (r *read) replicaLabel() string {
	if r.tenant == nil {
		return ""
	}
	return r.tenant.Settings.HAReplicaLabel
}

// fetchWithLagging also returns the nodes' lagging series, still encoded. With laggingByTask, there are some for each task.
func (r *read) fetchWithLagging(ctx context.Context, tasks []scan.Task) (_, lagging [][][]byte, _ error) {
	r.fetched = true
	if err := r.probeUnlessSmall(ctx, tasks); err != nil {
		return nil, nil, err
	}
	r.noteCopiedWatermark()
	for i := range tasks {
		r.selectors = append(r.selectors, tasks[i].Matchers)
		r.noteRange(ctx, &tasks[i])
	}
	if r.tenant == nil {
		return make([][][]byte, len(tasks)), make([][][]byte, len(tasks)), nil
	}
	// The result is a copy, which matters: calls that lost a race on an earlier attempt may still be reading the tasks.
	all, places := scan.Distinct(tasks)
	results, err := r.scanAcrossReshardings(ctx, all)
	if err == nil {
		err = r.unmarkInherited(ctx, all, results)
	}
	if err != nil {
		return nil, nil, err
	}
	lagging = results[len(all):]
	if r.laggingByTask {
		lagging = pick(lagging, places)
	}
	return pick(results, places), lagging, nil
}

// completeBeyond asks for no omissions across a resharding, where one node might omit its part of a series alone.
func (r *read) completeBeyond() int64 {
	if r.straddles {
		return 0
	}
	return r.options.CompleteBeyond
}

func pick(results [][][]byte, places []int) [][][]byte {
	picked := make([][][]byte, len(places))
	for i, place := range places {
		picked[i] = results[place]
	}
	return picked
}

func (r *read) noteLagging(lagging [][][]byte) (err error) {
	for _, result := range slices.Concat(lagging...) {
		r.coverage.Lagging, err = scan.AppendLagging(r.coverage.Lagging, result)
		if err != nil {
			return failure{ErrUnavailable, err}
		}
	}
	return nil
}

// scan returns what the nodes gave for each result of a request.
func (r *read) scan(ctx context.Context, tasks []scan.Task) ([][][]byte, error) {
	request := r.request(tasks)
	results := make([][][]byte, request.Results())
	var replies []*scan.Reply
	for partitions := range slices.Chunk(r.tenant.Layout.Partitions(), r.partitionsPerRead) {
		more, err := r.gather(ctx, tasks, partitions)
		if err != nil {
			r.costs.recordUnfinished(shapeOf(r.id, tasks), r.stats.Fetch)
			return nil, err
		}
		replies = append(replies, more...)
	}
	resharded := false
	cost := time.Duration(0)
	for _, reply := range replies {
		r.cover(&request, reply)
		r.hasPairs = r.hasPairs || reply.Work.Pairs
		r.changes = r.changes.Union(reply.Changes)
		if r.slice == nil {
			r.stats.Series += reply.Work.Series
			r.stats.Points += reply.Work.Points
			r.stats.KeptPoints += reply.Work.KeptPoints
			r.moved += reply.Work.Moved
			r.hold = r.hold.Merge(reply.Hold)
		}
		resharded = resharded || reply.Resharded
		cost += reply.Work.Busy
		for i, result := range reply.Results {
			results[i] = append(results[i], result)
		}
	}
	r.costs.record(shapeOf(r.id, tasks), cost)
	switch {
	case scan.ExceedsSeries(r.tenant.Layout, r.stats.Series, r.moved, r.maxSeries):
		return nil, scan.TooManySeries(r.maxSeries)
	case r.maxPoints > 0 && r.stats.Points > r.maxPoints:
		return nil, request.TooManyPoints(r.maxPoints)
	case r.exceedsPointsWithoutKept():
		return nil, request.TooManyPoints(r.tenant.Settings.MaxQueryPoints)
	case resharded:
		ctx, cancel := context.WithTimeout(ctx, syncTimeout)
		defer cancel()
		if _, err := r.cfg.Catalog.Resharded(ctx, r.tenant); err == nil {
			return nil, errResharded
		}
		r.coverage.Complete = false
	}
	return results, r.noteLateHalves(replies)
}

// exceedsPointsWithoutKept has the tenant's limit mean the same with kept windows. Otherwise a rule could work until they are lost.
func (r *read) exceedsPointsWithoutKept() bool {
	limit := r.tenant.Settings.MaxQueryPoints
	return r.stats.KeptPoints > 0 && limit > 0 && r.stats.Points+r.stats.KeptPoints > limit
}

// cover adds to the coverage what a reply says of its results.
func (r *read) cover(q *scan.Request, reply *scan.Reply) {
	r.coverage.Watermark = min(r.coverage.Watermark, reply.Watermark)
	r.recoveries = append(r.recoveries, reply.Recoveries...)
	r.noteUnwitnessed(reply.Work.Unwitnessed)
	r.coverage.Downsampled = r.coverage.Downsampled || reply.Work.Downsampled
	r.coverage.Estimated = r.coverage.Estimated || (reply.Work.Downsampled && q.Estimates())
	if reply.Work.Rivals && !r.options.Background {
		r.noteSecondWriters()
	}
	// No target gives its own series a reserved name.
	if label := r.tenant.Settings.HAReplicaLabel; reply.Work.Disputed && !strings.HasPrefix(label, "__") {
		r.coverage.DisputedLabel = label
	}
}

// gather returns replies that cover each partition at most once, and marks as missing every partition that they do
// not cover in full. It keeps trying a partition that has a majority until unservedLimit has passed.
func (r *read) gather(ctx context.Context, tasks []scan.Task, partitions []model.Partition) (replies []*scan.Reply, err error) {
	leaveQueue, err := r.admitLarge(ctx, tasks)
	if err != nil {
		return nil, err
	}
	defer leaveQueue()
	replies, left, err := r.gatherAhead(ctx, tasks, partitions)
	if err != nil || len(left) == 0 {
		return replies, err
	}
	more, err := r.gatherAdmitted(ctx, tasks, left, leaveQueue)
	return append(replies, more...), err
}

func (r *read) gatherAdmitted(ctx context.Context, tasks []scan.Task, partitions []model.Partition, leaveQueue func()) (replies []*scan.Reply, err error) {
	defer r.timed(&r.stats.Fetch)()
	alive := r.readIndexes
	timeout := firstCatchUpTimeout
	var giveUpAt time.Duration
	for {
		for _, p := range partitions {
			_, known := r.readIndexes.ReadIndex(p)
			if _, majority := alive.ReadIndex(p); !known || !majority {
				r.markMissing(p)
			}
		}
		timer, awaitRecheck := r.recheck(ctx, partitions)
		result := fanout.Run(ctx, r.fanout, r.job(ctx, tasks, alive, timeout), partitions)
		unfired := timer.Stop()
		replies = append(replies, result.Replies...)
		partitions = result.Unserved
		if result.Err != nil || len(partitions) == 0 {
			return replies, result.Err
		}
		if err := cmp.Or(r.memoryRefusal(), r.ownBug(partitions)); err != nil {
			return nil, err
		}

		if giveUpAt == 0 {
			leaveQueue() // What is left is mostly waiting.
			giveUpAt = r.elapsed() + unservedLimit
		} else if !clock.Sleep(ctx, firstCatchUpTimeout) {
			return nil, context.Cause(ctx)
		}
		partitions = slices.DeleteFunc(partitions, func(p model.Partition) bool {
			_, lost := slices.BinarySearch(r.coverage.Missing, p)
			damaged, forGood := r.isDamaged(p)
			if !lost && !damaged && r.elapsed() > giveUpAt {
				r.waits.giveUp(p)
			}
			if !lost && (damaged || r.elapsed() > giveUpAt || r.waits.hasGivenUp(p)) {
				r.markMissing(p)
				r.coverage.Unreadable = append(r.coverage.Unreadable, p)
				slices.Sort(r.coverage.Unreadable)
				r.coverage.Lost = r.coverage.Lost || forGood
			}
			if lost || damaged {
				r.coverage.Watermark = 0
			}
			return lost || damaged
		})
		if len(partitions) == 0 {
			return replies, nil
		}
		if unfired {
			timer.Reset(0)
		}
		alive, err = awaitRecheck()
		if err != nil {
			return nil, err
		}
		timeout = laterCatchUpTimeout
	}
}

// recheck probes the partitions again when the timer fires, and wait returns the result. That result says only
// which nodes are alive. The read indexes remain those of the first probe.
func (r *read) recheck(ctx context.Context, partitions []model.Partition) (_ *time.Timer, wait func() (*probe.Result, error)) {
	var alive *probe.Result
	var err error
	done := make(chan struct{})
	timer := time.AfterFunc(recheckAfter, func() {
		defer close(done)
		alive, err = r.prober.Probe(ctx, partitions)
	})
	return timer, func() (*probe.Result, error) {
		<-done
		return alive, err
	}
}

// isDamaged reports whether every replica of a partition has said that it cannot read it, so that there is none to wait for.
// It is so for good if they have all found the points lost.
func (r *read) isDamaged(p model.Partition) (damaged, forGood bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	damaged = len(r.damaged[p]) > 0 && len(r.damaged[p]) >= len(r.cfg.Catalog.Replicas(p))
	return damaged, damaged && !slices.Contains(slices.Collect(maps.Values(r.damaged[p])), false)
}

func (r *read) noteDamage(node rpc.NodeID, reply *scan.Reply) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.damaged == nil {
		r.damaged = map[model.Partition]map[rpc.NodeID]bool{}
	}
	for _, p := range reply.Damaged {
		if r.damaged[p] == nil {
			r.damaged[p] = map[rpc.NodeID]bool{}
		}
		r.damaged[p][node] = slices.Contains(reply.Lost, p)
	}
}

func (r *read) markMissing(p model.Partition) {
	r.coverage.Complete = false
	if i, found := slices.BinarySearch(r.coverage.Missing, p); !found {
		r.coverage.Missing = slices.Insert(r.coverage.Missing, i, p)
	}
}

func (r *read) request(tasks []scan.Task) scan.Request {
	q := scan.Request{
		Tenant: r.id, ShardSize: r.tenant.Layout.ShardSize(), Background: r.options.Background, Tasks: tasks,
		MaxSeries: r.maxSeries, MaxPoints: r.maxPoints, MaxWork: r.maxWork, Outlook: r.options.Outlook, Raw: r.options.Raw,
		Retention:      r.retentionInForce(),
		SureTime:       r.sureTime,
		Generation:     &r.tenant.Generation,
		WasQuick:       r.options.wasQuick,
		CompleteBeyond: r.completeBeyond(),
		Check:          r.check(),
		Group:          r.options.Group,
		Revision:       r.standingRevision(tasks),

		ChangesSince:  r.changesSince,
		LaggingByTask: r.laggingByTask,
		ReplicaLabel:  r.replicaLabel(),
		Irreplaceable: r.options.Outlook != nil && r.options.Outlook.Irreplaceable,
	}
	q.Raw = q.Raw || (!r.options.Estimate && !r.tenant.Settings.EstimateLongQueries && q.Estimates())
	q.FollowsTargets = true
	if len(r.lateHalves) > 0 {
		q.LateHalves, q.LateAfter = r.lateHalves, r.lateAfter
	}
	if r.options.Asker != "" {
		q.Asker = xxh3.HashString(r.options.Asker)
	}
	if r.slice != nil {
		// These series and points have already been held to the limits, and judged by the outlook.
		q.Slice, q.MaxSeries, q.MaxPoints = *r.slice, 0, 0
		q.Outlook, q.LaggingByTask, q.Irreplaceable = nil, false, false
	}
	return q
}

// job describes the calls for package fanout. A partition without a majority has no read index, so it is read as
// far as a surviving replica has it.
func (r *read) job(ctx context.Context, tasks []scan.Task, alive *probe.Result, timeout time.Duration) fanout.Job[*scan.Reply] {
	cost := r.costs.get(shapeOf(r.id, tasks))
	var replicas fanout.Replicas = alive
	large := cost >= largeQuery
	var placement func(model.Partition) []rpc.NodeID
	if r.options.Background && cost < spreadRulesAbove {
		replicas, placement, large = probe.Steady{Result: alive}, r.cfg.Catalog.Replicas, false
	} else if large {
		// A small part of the cost is spent on waiting for nodes, so as to use them all.
		replicas = alive.Patient(ctx, min(cost/32, firstCatchUpTimeout))
		timeout = min(max(timeout, cost/16), laterCatchUpTimeout)
	} else if cost == 0 {
		cost = guessCost(tasks)
	}
	readIndexes := r.readIndexes
	missing := slices.Clone(r.coverage.Missing)
	request := r.request(tasks)
	request.CatchUpTimeout = timeout
	return fanout.Job[*scan.Reply]{
		Replicas: replicas, Cost: cost, Large: large, Placement: placement, Background: r.options.Background, Paced: request.IsOfEarlyPass(),
		Do: func(ctx context.Context, c fanout.Call) (*scan.Reply, []model.Partition, error) {
			if c.Node == r.cfg.Network.Self() {
				scheduler.GrowStack() // The scan runs on this goroutine.
			}
			q := request
			q.Sources = make([]scan.Source, len(c.Partitions))
			for i, p := range c.Partitions {
				q.Sources[i].Partition = p
				if _, lost := slices.BinarySearch(missing, p); !lost {
					q.Sources[i].ReadIndex, _ = readIndexes.ReadIndex(p)
				}
			}
			return r.callContained(ctx, c, &q)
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
	reply, bytes, err := r.exchange(ctx, c.Node, q)
	if err == nil && reply.Err == nil && len(reply.Refused) < len(q.Sources) && len(reply.Results) != q.Results() {
		err = fmt.Errorf("%d results for %d tasks", len(reply.Results), len(q.Tasks))
	}
	if err != nil {
		if ctx.Err() == nil {
			stats.Outcome = "failed: " + err.Error()
		}
		r.notePanic(c, err)
		return nil, c.Partitions, nil
	}
	stats.Outcome = "answered"
	stats.Bytes = bytes
	stats.Work = reply.Work
	if len(reply.Refused) > 0 {
		r.noteDamage(c.Node, reply)
		stats.Outcome = fmt.Sprintf("refused %d partitions", len(reply.Refused))
	}
	if reply.Err != nil {
		stats.Outcome = reply.Err.Error()
		refused, err := r.judgeFailure(c, reply.Err)
		return nil, refused, err
	}
	return reply, reply.Refused, r.lease.Grow(int64(bytes))
}

// judgeFailure returns the partitions to ask of other nodes after a node's error, or else the error that ends the read.
func (r *read) judgeFailure(c fanout.Call, err error) (refused []model.Partition, _ error) {
	switch excess, ok := err.(*budget.Excess); {
	case ok && excess.Limit == budget.QueryMemory:
		return nil, failure{errTooMuchForANode, excess}
	case ok && excess.Limit == budget.NodeMemory:
		r.mu.Lock()
		defer r.mu.Unlock()
		r.outOfMemory = err
		return c.Partitions, nil
	}
	return nil, err
}

func (r *read) memoryRefusal() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.outOfMemory
}

func (r *read) forgetMemoryRefusal() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.outOfMemory = nil
}

// exchange sends a request to a node, and returns its reply and the size of that.
func (r *read) exchange(ctx context.Context, node rpc.NodeID, q *scan.Request) (_ *scan.Reply, bytes int, _ error) {
	body, err := q.Encode()
	if err != nil {
		return nil, 0, err
	}
	body, err = r.cfg.Network.Call(ctx, node, rpc.Read, scan.Method, body)
	if err != nil {
		return nil, 0, err
	}
	reply, err := scan.DecodeReply(body)
	return reply, len(body), err
}

func (r *read) finish() Stats {
	r.mu.Lock()
	defer r.mu.Unlock()
	stats := r.stats
	stats.Total, stats.Calls = r.elapsed(), slices.Clone(stats.Calls)
	return stats
}
