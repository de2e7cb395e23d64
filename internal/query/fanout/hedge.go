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
	firstLook    = 4 * time.Millisecond
	stalledAfter = 8 * time.Millisecond
	lateAfter    = 25 * time.Millisecond
	// lostAfter is the silence after which a call is given up, whatever the budget.
	lostAfter = 400 * time.Millisecond
	// perCall is about what it takes to send a call and take in its answer. The waits
	// above allow for fewCalls side by side.
	perCall, fewCalls = 100 * time.Microsecond, 16
	// patientFactor stretches the waits of a job that nobody is watching.
	patientFactor = 10
	// togetherFactor stretches the wait for a call whose fellows are as late.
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

// nextLook is how long to leave a call alone that has been out for so long.
func nextLook(elapsed time.Duration, patient bool) time.Duration {
	if patient {
		return patientFactor * firstLook
	}
	return min(max(firstLook, elapsed/8), lostAfter/8)
}

// A field is calls that were made side by side.
type field struct {
	calls int
	ended atomic.Int64
}

// lateness is how much of its time counts against one of them. While most are
// out, it is the job that is slow and not a node, and a hedge would only add to the work.
func (f *field) lateness(elapsed time.Duration) time.Duration {
	if int(f.ended.Load()) < f.calls/2 {
		return elapsed / togetherFactor
	}
	return elapsed
}

// reasonToHedge says whether a call that should cost so much is due a hedge, by
// returning the allowance that must pay for it, and as how many hedges it counts.
func (f *Fanout) reasonToHedge(cost, elapsed, silence time.Duration, patient bool) (Why, *allowance, int) {
	if patient {
		elapsed = elapsed / patientFactor
		silence = silence / patientFactor
	}
	switch {
	case silence > stalledAfter+cost/8:
		return Stalled, &f.stalls, 1
	case elapsed > lateAfter+2*cost:
		return Late, &f.delays, 1 + weight(cost)
	}
	return "", nil, 0
}

// weight is as how many more calls some work counts. In an overload it is the large
// calls that are late, and a tenth of the calls could be nearly all of the work.
func weight(cost time.Duration) int { return int(cost / (5 * time.Millisecond)) }

// allowance keeps hedges to a tenth of all calls, so that they can't double the
// load on a cluster that is slow because it is overloaded. What it saves up is
// enough for the calls that are on their way when a node stalls.
type allowance struct {
	mu    sync.Mutex
	spent int // in calls
}

const callsPerHedge, savedHedges = 10, 100

func (a *allowance) earn(calls int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.spent = max(0, a.spent-calls)
}

func (a *allowance) take(hedges int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.spent > (savedHedges-1)*callsPerHedge {
		return false
	}
	a.spent += hedges * callsPerHedge
	return true
}
