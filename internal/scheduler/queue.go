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

// maxWaiting bounds a Queue. Beyond it, only a tenant that has nothing waiting may join. One tenant may have a quarter
// of it.
const maxWaiting = 8192

var (
	// ErrFull refuses a request because a Queue is too long or too slow.
	ErrFull = errors.New("this node has more work than it can do in time; try again shortly")
	// ErrAtLimit is the ErrFull of a request that waited for its own tenant's Claim.Limit.
	ErrAtLimit = fmt.Errorf("%w", ErrFull)
)

// A QueueConfig says how much a Queue lets be under way, in the units of its claims' sizes.
type QueueConfig struct {
	// Room, unless nil, is the most that all tenants may hold. They share it by budget.Share, and all background work
	// together gets half of it at most.
	Room func() int64
	// Places, unless it is 0, is a bound that any one tenant may fill.
	Places int64

	// places stands for Places in a queue whose bound changes. It is given the flow that is next.
	places func(*Queue, *flow) int64
	// order is lowest for the flow that goes first. Without one, that is the flow that has lately used least.
	order func(*Queue, *flow) float64
	// backgroundLast gives background work only what is left over, and not a part of the time.
	backgroundLast bool
	// pacing, unless nil, slows down floods.
	pacing *pacing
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
	// Within a flow, claims of a lower rank go first.
	rank uint64
	// shareOfSeries is the fraction of the node's series that are the tenant's, for a dashboard's turn.
	shareOfSeries float64
	// memo may be nil. See flowFor.
	memo *atomic.Pointer[flow]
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
	// silentAt is when the Queue last had had no foreground work for a while. idleAt is later if claims have had to wait since.
	silentAt, idleAt time.Duration
	standing         standing
	drain            drain
	// allowance is nil unless the Queue has a fixed share of the cores.
	allowance *allowance
	// excess is nil but for the Queue of writes, and assurance but for that of dashboards.
	excess    *excess
	assurance *assurance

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
}

type flow struct {
	Flow
	account
	class                       *class
	held                        int64
	waiters                     waiterHeap
	backedUpUntil, surgingUntil time.Duration
	// A claim from silentFrom on ends a silence, before which the flow's usual rate was lastUsual. The flow may then use
	// rateOnReturn until returningUntil.
	silentFrom, returningUntil time.Duration
	lastUsual, rateOnReturn    float64
	// beforeSurge is its usual rate when it last used about that.
	beforeSurge float64
	// asksMuch says that its latest claim alone is more than a flow uses that works seldom.
	asksMuch bool
	// position is the flow's index in its class's ready heap, or -1, and priority is its key there.
	position int
	priority float64
	// pruned says that its queue has forgotten it.
	queue  *Queue
	pruned bool
}

type waiter struct {
	Claim
	flow    *flow
	since   time.Duration
	arrival uint64
	// tier and handicap are its flow's when it came.
	tier     tier
	handicap time.Duration
	position int // in the flow's waiters; -1 once it has an answer
	answer   chan error
	permit   Permit // set before a nil answer
}

// A Permit is a claim that has been granted. It must be released exactly once.
type Permit struct {
	queue *Queue
	flow  *flow
	size  int64
	// late is the claim's context if it waited longer than longWait, and otherwise nil.
	late context.Context
	// surging and inExcess say that its flow was when it was granted.
	surging, inExcess bool
	waited            bool
	// stalled is the room that it holds in place of its own. See StallWrite.
	stalled *Permit
}

// NewQueue returns a Queue for something other than the processors themselves.
func (s *Scheduler) NewQueue(cfg QueueConfig) *Queue {
	if cfg.Room == nil {
		cfg.Room = unlimited
	}
	if cfg.places == nil {
		cfg.places = func(*Queue, *flow) int64 { return cmp.Or(cfg.Places, unlimited()) }
	}
	if cfg.order == nil {
		cfg.order = func(_ *Queue, f *flow) float64 { return f.recent }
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
// That is so if too many wait, or if the first of them has used up nine tenths of its time, or if the queue stands.
func (q *Queue) Overloaded(key Flow) bool {
	if _, waiting := q.Load(); waiting == 0 {
		return false
	}
	q.lock()
	defer q.mu.Unlock()
	f := q.flows[key]
	if !key.Background && q.turnsAway(f) {
		return true
	}
	if f == nil || len(f.waiters) == 0 {
		return false
	}
	first := f.waiters[0]
	return q.tooLong(f, first.MaxWaiting) || q.now-first.since > first.MaxWait/10*9
}

// Load returns the room that is held, and the number of claims that wait.
func (q *Queue) Load() (held int64, waiting int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.used.Load(), q.waiting
}

// Release gives the permit's room back.
func (p Permit) Release() {
	if p.stalled != nil {
		p = *p.stalled
	}
	p.settle(0)
}

// WaitedLong reports whether the claim had to wait for over a second.
func (p Permit) WaitedLong() bool { return p.late != nil }

// Charge adds processor time to the tenant's usage.
func (p Permit) Charge(cost time.Duration) {
	p.queue.lock()
	defer p.queue.mu.Unlock()
	p.queue.charge(p.flow, cost)
}

// HeldBack reports whether the claim had to wait, while its tenant was asking for far more than usual.
func (p Permit) HeldBack() bool { return p.waited && p.surging }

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
	f := q.flowFor(&c)
	if permit, ok := q.try(f, &c); ok {
		q.mu.Unlock()
		return permit, nil
	}
	w := q.join(f, c)
	q.dispatch()
	waits := w.position >= 0
	if waits {
		q.noteDelay(f, recentPeriod)
	}
	q.mu.Unlock()
	if waits && c.BeforeWaiting != nil {
		c.BeforeWaiting()
	}
	if err := q.await(ctx, w); err != nil {
		return Permit{}, err
	}
	permit := w.permit
	permit.waited = waits
	if waits && q.scheduler.clock.Mono()-w.since > longWait {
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
		q.noteFailure(w, ctx.Err() != nil)
		q.answer(w, w.refusal())
		q.reconsider(w.flow)
		q.dispatch()
	}
	if err := <-w.answer; err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}
