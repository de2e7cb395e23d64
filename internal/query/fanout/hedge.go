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
	// usualTrips are added to the waits above.
	usualTrips = 2
	// backgroundFactor stretches the waits of a background job.
	backgroundFactor = 10
	// backgroundLateAfter is the least time after which its call is late. On a busy node it waits behind all else, and another node lacks its kept windows.
	backgroundLateAfter = 2 * time.Second
	// pacedLateAfter is the same for a paced job. Other nodes pace it too, so a hedge mostly does the work twice, and uses up those of dashboards.
	pacedLateAfter = time.Minute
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

// mostlyOut reports whether most of the calls are unanswered. The job is then slow and not any one node, and a hedge
// would only add to the work.
func (f *siblings) mostlyOut() bool { return int(f.ended.Load()) < f.calls/2 }

// noteEnd learns from the quicker half of some siblings how long a partition takes. An estimate knows nothing of a
// query that is new to this node, nor of how busy the cluster is.
func (r *run[R]) noteEnd(f *siblings, c Call, took time.Duration) {
	if int(f.ended.Add(1)) <= f.calls/2 {
		r.pace.Store(max(r.pace.Load(), int64(took-lateAfter)/int64(len(c.Partitions))))
	}
}

// expected is how long a call may well take.
func (r *run[R]) expected(c Call) time.Duration {
	return max(r.job.Cost/time.Duration(r.partitions), time.Duration(r.pace.Load())) * time.Duration(len(c.Partitions))
}

// reasonToHedge decides whether a call is due a hedge. If so, it returns the budget that must pay for the hedge, and
// its price. Otherwise the budget is nil.
func (r *run[R]) reasonToHedge(c Call, f *siblings, elapsed, silence time.Duration) (Why, *hedgeBudget, int) {
	if r.cfg.Usual != nil {
		// Where every call is slow, the budget must last for those that are slower still.
		slack := usualTrips * r.cfg.Usual()
		elapsed, silence = elapsed-slack, silence-slack
	}
	mayBeLate := (!r.job.Background || elapsed > backgroundLateAfter) && (!r.job.Paced || elapsed > pacedLateAfter)
	if r.job.Background {
		elapsed = elapsed / backgroundFactor
		silence = silence / backgroundFactor
	}
	expected := r.expected(c)
	// A hedge must do again whatever the node did before it fell silent.
	worked := elapsed - silence - firstCheck
	switch {
	case silence > stalledAfter+max(expected/8, worked/2) && (r.job.Unprobed || !f.mostlyOut()):
		return Stalled, &r.stalls, 1
	case f.mostlyOut() || !mayBeLate:
	case elapsed > lateAfter+2*expected:
		return Late, &r.delays, 1 + weight(expected)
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

// hasRoom spares a late call the planning of a hedge at each check, in an overload that has used up the budget.
func (a *hedgeBudget) hasRoom() bool { return a.take(0) }

func (a *hedgeBudget) take(hedges int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.spent > (savedHedges-1)*callsPerHedge {
		return false
	}
	a.spent += hedges * callsPerHedge
	return true
}
