// Package fanout reads each of a set of partitions from exactly one node.
//
// It assigns the partitions to nodes and calls them all at once. When a call fails, its partitions are assigned
// again without that node. When a call is slow, they are also asked of other nodes while it runs, which is called
// a hedge.
//
// A node answers for several partitions at once, perhaps with their sum, so a reply can only be used whole or not
// at all. Either the slow call's reply is kept or all the replies of its hedge are, and the loser is cancelled.
// Nothing is ever counted twice.
package fanout

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

// A job is spread over as many nodes as possible if it costs more than spreadAbove, and each call would get at
// least minCostPerCall of it. Otherwise the calls would cost more than the extra cores gain.
const spreadAbove, minCostPerCall = 3 * time.Millisecond, 500 * time.Microsecond

// Config configures a Fanout.
type Config struct {
	Self  rpc.NodeID
	Clock clock.Clock
	// Silence says for how long a node has given no sign of life, and asks for one.
	Silence func(rpc.NodeID) time.Duration
	// LostToHedge is told of a node whose call lost to a hedge.
	LostToHedge func(rpc.NodeID)
	// Stuck, if set, is told too if the call was of a background job, and so had been waited for longer.
	Stuck func(rpc.NodeID)
	// Usual, if set, is the round trip of a call that takes no work, as things are.
	Usual func() time.Duration
}

// Fanout holds what all the reads of one node share.
type Fanout struct {
	cfg Config
	// The two reasons to hedge have separate budgets, so that a tenant whose own flood makes its calls late cannot
	// use up the hedges that are needed when a node stalls.
	stalls, delays hedgeBudget
}

// New returns a Fanout.
func New(cfg Config) *Fanout { return &Fanout{cfg: cfg} }

// Replicas knows from whom a partition can be read.
type Replicas interface {
	// Candidates appends them best first. The first preferred of them are equally good.
	Candidates(dst []rpc.NodeID, p model.Partition) (nodes []rpc.NodeID, preferred int)
}

// Call is one request to one node.
type Call struct {
	Node       rpc.NodeID
	Partitions []model.Partition
	Why        Why
}

// Job is one read.
type Job[R any] struct {
	Replicas Replicas
	// Cost is the processor time that all of it is expected to take.
	Cost time.Duration
	// Large says that the cost is no guess, and is far more than that of the calls.
	Large bool
	// Placement, if set, asks for the fewest nodes, and for the same ones each time. It names a partition's replicas.
	Placement func(model.Partition) []rpc.NodeID
	// Unprobed says that no node has just been heard from. Most may then be silent for a fault that they share, as in one zone.
	Unprobed bool
	// Background says that no person is waiting, so that a hedge is seldom worth its cost.
	Background bool
	// Paced says that the nodes keep its calls waiting on purpose. One that is late then says nothing against its node.
	Paced bool
	// Do makes a call, and stops when ctx ends. Its reply covers the call's
	// partitions except those refused; a node that fails has refused them all.
	// An error is one that no other node would avoid, and ends the job.
	Do func(ctx context.Context, c Call) (reply R, refused []model.Partition, err error)
}

// Result holds replies that together cover, once each, all partitions but the unserved.
type Result[R any] struct {
	Replies  []R
	Unserved []model.Partition
	Err      error
}

func (r *Result[R]) add(other Result[R]) {
	r.Replies = append(r.Replies, other.Replies...)
	r.Unserved = append(r.Unserved, other.Unserved...)
	if r.Err == nil {
		r.Err = other.Err
	}
}

func (r *Result[R]) complete() bool { return r.Err == nil && len(r.Unserved) == 0 }

// Run reads the partitions, trying each of a partition's candidates at most once.
func Run[R any](ctx context.Context, f *Fanout, job Job[R], partitions []model.Partition) Result[R] {
	r := &run[R]{Fanout: f, job: job, partitions: len(partitions)}
	calls, unserved := r.assign(partitions, nil, First)
	r.queueingTime = time.Duration(max(0, len(calls)-fewCalls)) * perCall
	f.stalls.earn(len(calls))
	f.delays.earn(len(calls) + weight(job.Cost))
	return r.cover(ctx, calls, unserved, nil)
}

type run[R any] struct {
	*Fanout
	job        Job[R]
	partitions int
	// queueingTime is how long a call may wait behind the job's other calls. That wait is no sign of a stall.
	queueingTime time.Duration
	// pace is the nanoseconds that a partition has been seen to take. It stays 0 while calls end within lateAfter.
	pace atomic.Int64
}

func (r *run[R]) assign(partitions []model.Partition, tried []rpc.NodeID, why Why) (calls []Call, unserved []model.Partition) {
	choices, unserved := choose(r.job.Replicas, partitions, tried)
	if r.job.Placement != nil {
		keepToUsual(choices, r.job.Placement, r.cfg.Self)
	} else if r.job.Cost > spreadAbove {
		calls = assignEvenly(choices)
		if r.job.Large && len(choices) < 2*len(calls) {
			calls = oneForEachPartition(calls)
		}
	}
	if calls == nil || r.job.Cost < time.Duration(len(calls))*minCostPerCall {
		calls = assignToFewest(choices, r.cfg.Self)
	}
	for i := range calls {
		calls[i].Why = why
	}
	return calls, unserved
}

// cover makes some calls at the same time, and merges their results.
func (r *run[R]) cover(ctx context.Context, calls []Call, unserved []model.Partition, tried []rpc.NodeID) Result[R] {
	all := Result[R]{Unserved: unserved}
	group := siblings{calls: len(calls)}
	if len(calls) == 1 {
		all.add(r.callWithFailover(ctx, calls[0], tried, &group))
		return all
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began := r.cfg.Clock.Mono()
	results := make(chan Result[R], len(calls))
	for _, c := range calls {
		go func() {
			result := r.callWithFailover(ctx, c, tried, &group)
			r.noteEnd(&group, c, r.cfg.Clock.Mono()-began)
			results <- result
		}()
	}
	for range calls {
		all.add(<-results)
		if all.Err != nil {
			break
		}
	}
	return all
}

// callWithFailover makes a call, and asks other nodes for the partitions that it leaves unserved.
func (r *run[R]) callWithFailover(ctx context.Context, c Call, tried []rpc.NodeID, f *siblings) Result[R] {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tried = append(slices.Clip(tried), c.Node)
	own, hedge := r.callWithHedge(ctx, c, tried, f)
	switch {
	case own.Err != nil || len(own.Unserved) == 0:
		return own
	case hedge != nil:
		return hedge()
	}
	calls, unserved := r.assign(own.Unserved, tried, Failover)
	rest := r.cover(ctx, calls, unserved, tried)
	rest.Replies = append(rest.Replies, own.Replies...)
	return rest
}

// callWithHedge returns the call's result, or that of its hedge if the hedge serves every partition first. If a
// hedge was started and has not won, the returned function waits for its result.
func (r *run[R]) callWithHedge(ctx context.Context, c Call, tried []rpc.NodeID, f *siblings) (_ Result[R], hedge func() Result[R]) {
	if c.Node == r.cfg.Self && !r.hasOtherReplica(c) {
		return r.do(ctx, c), nil // Waking two goroutines is a tenth of a small query.
	}
	began := r.cfg.Clock.Mono()
	own := make(chan Result[R], 1)
	go func() { own <- r.do(ctx, c) }()
	var hedgeResult chan Result[R]
	check := time.NewTimer(nextCheck(0, r.job.Background) + r.queueingTime)
	defer check.Stop()
	for {
		select {
		case result := <-own:
			return result, hedge
		case result := <-hedgeResult:
			if result.complete() {
				r.noteLoser(c.Node)
				return result, nil
			}
			hedge = func() Result[R] { return result }
		case <-check.C:
			elapsed := r.cfg.Clock.Mono() - began
			silence := r.cfg.Silence(c.Node)
			if silence > lostAfter {
				return Result[R]{Unserved: c.Partitions}, hedge
			}
			check.Reset(nextCheck(elapsed, r.job.Background) + r.queueingTime)
			if why, budget, price := r.reasonToHedge(c, f, elapsed-r.queueingTime, silence-r.queueingTime); budget != nil && hedge == nil && budget.hasRoom() {
				if calls, unserved := r.assign(c.Partitions, tried, why); len(unserved) == 0 && budget.take(price) {
					hedgeResult = make(chan Result[R], 1)
					go func() { hedgeResult <- r.cover(ctx, calls, nil, tried) }()
					hedge = func() Result[R] { return <-hedgeResult }
				}
			}
		}
	}
}

func (r *run[R]) noteLoser(node rpc.NodeID) {
	if r.job.Paced {
		return
	}
	r.cfg.LostToHedge(node)
	if r.job.Background && r.cfg.Stuck != nil {
		r.cfg.Stuck(node)
	}
}

// hasOtherReplica is false if no hedge could ever serve the whole call.
func (r *run[R]) hasOtherReplica(c Call) bool {
	nodes, _ := r.job.Replicas.Candidates(nil, c.Partitions[0])
	return len(nodes) > 1
}

func (r *run[R]) do(ctx context.Context, c Call) Result[R] {
	reply, refused, err := r.job.Do(ctx, c)
	switch {
	case ctx.Err() != nil:
		return Result[R]{Err: context.Cause(ctx)}
	case err != nil || len(refused) == len(c.Partitions):
		return Result[R]{Unserved: refused, Err: err}
	}
	return Result[R]{Replies: []R{reply}, Unserved: refused}
}
