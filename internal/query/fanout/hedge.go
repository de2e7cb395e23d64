package fanout

import (
	"sync"
	"sync/atomic"
	"time"
)

// When to hedge. A node that has stopped answering probes has stalled, and that
// shows within milliseconds however large the query. A node that answers them
// but not the call may only be slow, so that takes a few times as long as the call should.
const (
	firstCheck   = 4 * time.Millisecond
	stalledAfter = 8 * time.Millisecond
	lateAfter    = 25 * time.Millisecond
	// lostAfter is the silence after which a call is given up, whatever the budget.
	lostAfter = 400 * time.Millisecond
	// perCall is about what it takes to send a call and take in its answer. The waits
	// above allow for fewCalls side by side.
	perCall, fewCalls = 100 * time.Microsecond, 16
	// backgroundFactor stretches the waits of a background job.
	backgroundFactor = 10
	// togetherFactor stretches the wait for a call whose siblings are just as late.
	togetherFactor = 8
)

// Why says why a call was made.
type Why string

// The reasons.
const (
	First    Why = "first"
	Failover Why = "failover"       // another node failed, or refused these partitions
	Stalled  Why = "hedge: stalled" // another node has them, and has fallen silent
	Late     Why = "hedge: late"    // another node has them, and is taking too long
)

// nextCheck is how long to leave a call alone that has been out for so long.
func nextCheck(elapsed time.Duration, background bool) time.Duration {
	if background {
		return backgroundFactor * firstCheck
	}
	return min(max(firstCheck, elapsed/8), lostAfter/8)
}

// siblings counts calls that were made at the same time.
type siblings struct {
	calls int
	ended atomic.Int64
}

// lateness returns how much of a call's elapsed time counts towards a hedge. While most of its siblings are
// unanswered too, the job is slow and not the node, and a hedge would only add to the work.
func (f *siblings) lateness(elapsed time.Duration) time.Duration {
	if int(f.ended.Load()) < f.calls/2 {
		return elapsed / togetherFactor
	}
	return elapsed
}

// reasonToHedge decides whether a call with the given expected cost is due a hedge. If so, it returns the budget
// that must pay for the hedge, and its price. Otherwise the budget is nil.
func (f *Fanout) reasonToHedge(cost, elapsed, silence time.Duration, background bool) (Why, *hedgeBudget, int) {
	if background {
		elapsed = elapsed / backgroundFactor
		silence = silence / backgroundFactor
	}
	switch {
	case silence > stalledAfter+cost/8:
		return Stalled, &f.stalls, 1
	case elapsed > lateAfter+2*cost:
		return Late, &f.delays, 1 + weight(cost)
	}
	return "", nil, 0
}

// weight converts work to a number of calls. In an overload it is the large calls that are late, so a budget that
// counted only calls could let hedges double the work.
func weight(cost time.Duration) int { return int(cost / (5 * time.Millisecond)) }

// hedgeBudget keeps hedges to a tenth of all calls, so that they can't double the
// load on a cluster that is slow because it is overloaded. What it saves up is
// enough for the calls that are on their way when a node stalls.
type hedgeBudget struct {
	mu    sync.Mutex
	spent int // in calls
}

const callsPerHedge, savedHedges = 10, 100

func (a *hedgeBudget) earn(calls int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.spent = max(0, a.spent-calls)
}

func (a *hedgeBudget) take(hedges int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.spent > (savedHedges-1)*callsPerHedge {
		return false
	}
	a.spent += hedges * callsPerHedge
	return true
}
