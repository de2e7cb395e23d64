package scheduler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxWaiting bounds a Queue. Beyond it, only a tenant that has nothing waiting may join. One tenant may have a
	// quarter of it.
	maxWaiting = 8192
	// For overloadedFor after a tenant has had a request refused, its others are refused once they have waited
	// shortWait. Some will be refused in any case, and a long queue would only make the rest late as well.
	overloadedFor, shortWait = 10 * time.Second, time.Second
	// An Interactive flow is backed up once backedUp claims wait. Fewer may be only so many clients that each wait for
	// their answer, whom serving the newest first would starve. Claims that have waited stale are then passed over, and
	// from overdue on a newcomer has them refused.
	backedUp, stale, overdue = 256, 250 * time.Millisecond, 2 * time.Second
	// While both kinds wait, background work gets one part of the time, and other work backgroundWeight parts. It is
	// never starved, or one tenant's dashboards could stop everyone's alerts.
	backgroundWeight = 4
	// favouredWindows is how many times as wide the window of favoursUsual is.
	favouredWindows = 4
	// For resumingFor after a Queue was last idle, its window is resumingWindows times as wide.
	resumingFor, resumingWindows = 2 * usualPeriod, 3
	// A Queue that has waiters looks at them at least this often, since room and pressure change unannounced.
	reviewEvery = 25 * time.Millisecond
)

var (
	// ErrFull refuses a request because a Queue is too long or too slow.
	ErrFull = errors.New("this node has more work than it can do in time; try again shortly")
	// ErrAtLimit is the ErrFull of a request that waited for its own tenant's Claim.Limit.
	ErrAtLimit = fmt.Errorf("%w", ErrFull)
)

// A QueueConfig says how much a Queue lets be under way, in the units of its claims' sizes.
type QueueConfig struct {
	// Room is the most that all tenants may hold. A tenant may hold no more than it leaves free, so one gets half, two
	// get a third each, and a newcomer always finds some. If Room is nil, there is no such bound.
	Room func() int64
	// Places, unless it is 0, is a bound that any one tenant may fill.
	Places int64

	// window is a bound that any tenant may fill. It is told the size that has lately been released in each second.
	window func(released float64) int64
	// favoursUsual gives the tenants that are within their usual usage a window of their own, which is wider. So
	// an overload falls on those who brought it. Background work then gets only what is left, and all of it
	// together at most half of the room.
	favoursUsual bool
	// paces, unless nil, says whether a tenant is to be paced, given the usage of the other tenants' foreground work.
	paces func(others usage) bool
	// pacesAll paces all foreground work together too, as background work always is.
	pacesAll bool
	// spareShare is the share of a saturated node that a paced tenant gets.
	spareShare float64
}

// A Flow is the claims in a Queue that are counted together and served in order.
type Flow struct {
	Tenant     string
	Background bool
	// Group keeps some of a tenant's claims from waiting behind its others.
	Group int
}

// A Claim asks for a place in a Queue.
type Claim struct {
	Flow
	// Size is the room that the claim holds. It counts as at least 1, and as at most a quarter of all the room, so that
	// a huge claim can enter beside others.
	Size int64
	// Limit, unless it is 0, is the most room that the flow may hold.
	Limit int64
	// MaxWait is when the claim is refused. If it is 0, the claim never is: its callers must be bounded elsewhere.
	MaxWait time.Duration
	// MaxWaiting, unless it is 0, is how many of the flow's claims may wait.
	MaxWaiting int
	// Interactive says that somebody is waiting for the answer, and that a late one is worth little. Once such a flow is
	// backed up, its newest claim goes first, so that some answers are prompt and not all late.
	Interactive bool
	// BeforeWaiting, unless nil, is called if the claim is not granted at once.
	BeforeWaiting func()

	// cost is the processor time that is charged when the claim is granted. 0 counts as one turn.
	cost time.Duration
	// patience is how long the claim waits once its flow is overloaded. 0 counts as shortWait.
	patience time.Duration
	// Within a flow, claims of a lower rank go first.
	rank uint64
	// shareOfSeries is the fraction of the node's series that are the tenant's, for a dashboard's turn.
	shareOfSeries float64
}

// A Queue holds work back until there is room for it, and is fair between tenants. It is safe for concurrent use.
type Queue struct {
	scheduler *Scheduler
	cfg       QueueConfig
	used      atomic.Int64 // written with mu held

	mu       sync.Mutex
	now      time.Duration
	pressure float64
	flows    map[Flow]*flow
	// foreground and background are the two classes of work.
	foreground, background class
	// blocked holds the flows that have waiters, but are paced or have their share.
	blocked  map[*flow]struct{}
	waiting  int
	arrivals uint64
	favoured int64   // the part of used that is in the window of favoursUsual
	released float64 // size in each second
	// resumingUntil is when the tenants' usual rates will be known again, after a start or a silence.
	resumingUntil time.Duration

	timer              *time.Timer
	reviewAt           time.Duration // when the timer fires; 0 if it is not set
	sortedAt, prunedAt time.Duration
}

type class struct {
	account
	// ready holds the flows that have waiters and are not blocked.
	ready flowHeap
	// served is the weighted time that the class has been given while the other one was waiting too.
	served time.Duration
	// held is the room that all of its flows hold.
	held int64
	// shareOfSeries is the largest that one of its flows has had lately.
	shareOfSeries float64
}

type flow struct {
	Flow
	account
	class           *class
	held            int64
	shareOfSeries   float64 // that of its latest claim
	waiters         waiterHeap
	overloadedUntil time.Duration
	// position is the flow's index in its class's ready heap, or -1, and priority is its key there.
	position int
	priority float64
}

type waiter struct {
	Claim
	flow     *flow
	since    time.Duration
	arrival  uint64
	position int // in the flow's waiters; -1 once it has an answer
	answer   chan error
	permit   Permit // set before a nil answer
}

// A Permit is a claim that has been granted. It must be released exactly once.
type Permit struct {
	queue          *Queue
	flow           *flow
	size, favoured int64
	// late is the claim's context if it waited longer than shortWait, and otherwise nil.
	late context.Context
}

// NewQueue returns a Queue for something other than the processors themselves.
func (s *Scheduler) NewQueue(cfg QueueConfig) *Queue {
	if cfg.Room == nil {
		cfg.Room = unlimited
	}
	if cfg.Places > 0 {
		cfg.window = func(float64) int64 { return cfg.Places }
	}
	if cfg.window == nil {
		cfg.window = func(float64) int64 { return unlimited() }
	}
	return &Queue{scheduler: s, cfg: cfg, flows: map[Flow]*flow{}, blocked: map[*flow]struct{}{}}
}

// Acquire waits until a claim is granted. The error is ErrFull, or the cause of ctx.
func (q *Queue) Acquire(ctx context.Context, c Claim) (Permit, error) {
	q.lock()
	return q.acquireAndUnlock(ctx, c)
}

// TryAcquire grants a claim if it need not wait.
func (q *Queue) TryAcquire(c Claim) (Permit, bool) {
	q.lock()
	defer q.mu.Unlock()
	return q.try(q.flowOf(c.Flow), &c)
}

// Overloaded reports whether a claim of the flow would very likely be refused, so that nothing need be spent on it.
func (q *Queue) Overloaded(key Flow) bool {
	q.lock()
	defer q.mu.Unlock()
	f := q.flows[key]
	if f == nil || len(f.waiters) == 0 {
		return false
	}
	tooSlow := q.now < f.overloadedUntil && q.now-f.waiters[0].since > cmp.Or(f.waiters[0].patience, shortWait)-shortWait/2
	if tooSlow || q.tooLong(f, 0) {
		f.overloadedUntil = q.now + overloadedFor
		return true
	}
	return false
}

// Load returns the room that is held, and the number of claims that wait.
func (q *Queue) Load() (held int64, waiting int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.used.Load(), q.waiting
}

// Release gives the permit's room back.
func (p Permit) Release() { p.settle(0) }

// Charge adds processor time to the tenant's usage.
func (p Permit) Charge(cost time.Duration) {
	p.queue.lock()
	defer p.queue.mu.Unlock()
	p.queue.charge(p.flow, cost)
}

// settle releases the permit, and corrects what was charged for it.
func (p Permit) settle(correction time.Duration) {
	q := p.queue
	q.lock()
	defer q.mu.Unlock()
	q.release(p, correction)
	q.dispatch()
}

// exchange settles the permit and acquires another in one step, so that its holder goes on unless somebody has a
// better claim.
func (p Permit) exchange(ctx context.Context, correction time.Duration, c Claim) (Permit, error) {
	p.queue.lock()
	p.queue.release(p, correction)
	return p.queue.acquireAndUnlock(ctx, c)
}

func (q *Queue) acquireAndUnlock(ctx context.Context, c Claim) (Permit, error) {
	f := q.flowOf(c.Flow)
	if permit, ok := q.try(f, &c); ok {
		q.mu.Unlock()
		return permit, nil
	}
	w := q.join(f, c)
	q.dispatch()
	waits := w.position >= 0
	if waits {
		q.noteDelay(f)
	}
	q.mu.Unlock()
	if waits && c.BeforeWaiting != nil {
		c.BeforeWaiting()
	}
	if err := q.await(ctx, w); err != nil {
		return Permit{}, err
	}
	permit := w.permit
	if waits && q.scheduler.clock.Mono()-w.since > shortWait {
		permit.late = ctx
	}
	return permit, nil
}

// await returns nil once the waiter's claim has been granted.
func (q *Queue) await(ctx context.Context, w *waiter) error {
	if len(w.answer) > 0 {
		return <-w.answer
	}
	var expired <-chan time.Time
	if w.MaxWait > 0 {
		timer := time.NewTimer(w.MaxWait)
		defer timer.Stop()
		expired = timer.C
	}
	select {
	case err := <-w.answer:
		return err
	case <-expired:
	case <-ctx.Done():
	}
	q.lock()
	defer q.mu.Unlock()
	if w.position >= 0 {
		// A client that gives up after a long wait is as much a sign of overload as a refusal. A few slow queries
		// that wait only for each other are none, and keep their order.
		waitedForItsOwn := w.Interactive && ctx.Err() == nil && w.flow.atLimit(&w.Claim)
		if q.now-w.since > shortWait && !waitedForItsOwn {
			w.flow.overloadedUntil = q.now + overloadedFor
		}
		q.answer(w, w.refusal())
		q.reconsider(w.flow)
		q.dispatch()
	}
	if err := <-w.answer; err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}
