package budget

import (
	"container/heap"
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
)

const (
	// Turn is about how long a job should keep a core before it asks again.
	Turn = time.Millisecond

	// backgroundCost weighs the time of background work, which thus gets a
	// fifth of the cores while dashboards want them all. It is never starved,
	// or one tenant's queries could stop everyone's alerts.
	backgroundCost = 4

	// A tenant floods if it has more than fewJobs open, and has used more than its
	// sustainable share of the cores by what all of them do in a sprint. If it has
	// had neighbours lately, its large jobs are then held to that share. Idle cores
	// are not really spare: writes and the log, which take no turns, need them at once.
	fewJobs     = 2
	sustainable = 8 // an eighth
	sprint      = 250 * time.Millisecond
	lately      = 30 * time.Second
)

// Cores hands out turns on a fixed number of processors. When one is free it
// goes to dashboards before background work; among those to the tenant that has
// had least; and among a tenant's jobs to one that has had little, so that a
// small query waits for one turn of a large one and not for all of it.
type Cores struct {
	clock clock.Clock
	count int

	mu                     sync.Mutex
	free                   int
	jobs                   uint64
	dashboards, background class
	lastTenant             string
	crowdedUntil           time.Duration
}

type class struct {
	cost     time.Duration
	served   time.Duration
	now      time.Duration // what the account last served had had; newcomers start here
	accounts map[string]*account
	waiting  []*account
}

type account struct {
	jobs, running int
	served        time.Duration
	// paidUntil is when its sustainable share will have covered what it has used.
	paidUntil time.Duration
	queue     queue
}

// NewCores returns a scheduler for count processors.
func NewCores(c clock.Clock, count int) *Cores {
	return &Cores{
		clock: c, count: count, free: count,
		dashboards: class{cost: 1, accounts: map[string]*account{}},
		background: class{cost: backgroundCost, accounts: map[string]*account{}},
	}
}

func (c *Cores) share() int { return max(1, c.count/sustainable) }

// mayRun reports whether one of an account's jobs may have a core that is free.
func (c *Cores) mayRun(a *account, level int, now time.Duration) bool {
	return level == 0 || a.jobs <= fewJobs || a.running < c.share() || a.paidUntil-now < c.credit() || now >= c.crowdedUntil
}

// credit is how far ahead of its share a sprint takes an account.
func (c *Cores) credit() time.Duration {
	return sprint * time.Duration(c.count) / time.Duration(c.share())
}

// Count is the number of processors.
func (c *Cores) Count() int { return c.count }

// Job is one query's work on one node. Several goroutines may take turns for it at once.
type Job struct {
	cores   *Cores
	class   *class
	tenant  string
	account *account
	number  uint64

	served, waited time.Duration // guarded by cores.mu
}

// Open starts a job, which must be closed after its last turn.
func (c *Cores) Open(tenant string, background bool) *Job {
	j := &Job{cores: c, class: &c.dashboards, tenant: tenant}
	if background {
		j.class = &c.background
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if j.account = j.class.accounts[tenant]; j.account == nil {
		j.account = &account{}
		j.class.accounts[tenant] = j.account
	}
	if c.jobs > 0 && tenant != c.lastTenant {
		c.crowdedUntil = c.clock.Mono() + lately
	}
	c.lastTenant = tenant
	j.account.jobs++
	c.jobs++
	j.number = c.jobs
	return j
}

// Close ends the job, and says how long its turns took and waited in all.
func (j *Job) Close() (served, waited time.Duration) {
	j.cores.mu.Lock()
	defer j.cores.mu.Unlock()
	if j.account.jobs--; j.account.jobs == 0 {
		delete(j.class.accounts, j.tenant)
	}
	return j.served, j.waited
}

// Do runs f in the job's next turn.
func (j *Job) Do(ctx context.Context, f func() error) error {
	done, err := j.Begin(ctx)
	if err != nil {
		return err
	}
	defer done()
	return f()
}

// Begin waits for the job's next turn, which lasts until done is called.
func (j *Job) Begin(ctx context.Context) (done func(), err error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	c := j.cores
	asked := c.clock.Mono()
	began := asked
	if w := c.join(j, asked); w != nil {
		select {
		case <-w.turn:
			began = c.clock.Mono()
		case <-ctx.Done():
			if !c.withdraw(w) {
				c.leave(j, 0, 0)
			}
			return nil, context.Cause(ctx)
		}
	}
	return func() { c.leave(j, c.clock.Mono()-began, began-asked) }, nil
}

// join takes a free core, or else a place in the queue.
func (c *Cores) join(j *Job, now time.Duration) *waiter {
	c.mu.Lock()
	defer c.mu.Unlock()
	a, cl := j.account, j.class
	a.served = max(a.served, cl.now)
	// A job drops a level each time its service has quadrupled.
	level := bits.Len64(uint64(j.served/Turn)) / 2
	if c.free > 0 && c.mayRun(a, level, now) {
		c.grant(j)
		return nil
	}
	if len(a.queue) == 0 {
		cl.waiting = append(cl.waiting, a)
	}
	w := &waiter{job: j, level: level, turn: make(chan struct{})}
	heap.Push(&a.queue, w)
	return w
}

// grant charges a whole turn in advance, so that cores that fall free together
// do not all go to one tenant. leave makes up the difference.
func (c *Cores) grant(j *Job) {
	c.free--
	j.account.running++
	j.class.now = max(j.class.now, j.account.served)
	j.charge(Turn)
	// A class saves up nothing while it has no work.
	for _, cl := range [...]*class{&c.dashboards, &c.background} {
		if cl != j.class && len(cl.waiting) == 0 {
			cl.served = j.class.served
		}
	}
}

func (j *Job) charge(d time.Duration) {
	j.account.served += d
	j.class.served += d * j.class.cost
}

func (c *Cores) withdraw(w *waiter) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if w.index < 0 {
		return false
	}
	w.dequeue()
	return true
}

func (c *Cores) leave(j *Job, served, waited time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	j.served += served
	j.waited += waited
	j.charge(served - Turn)
	c.free++
	a, now := j.account, c.clock.Mono()
	a.running--
	// The debt is bounded, so that a tenant is soon forgiven once it eases off.
	a.paidUntil = min(max(a.paidUntil, now)+served/time.Duration(c.share()), now+2*c.credit())

	for c.free > 0 {
		w := c.next(&c.dashboards, now)
		if other := c.next(&c.background, now); w == nil || other != nil && c.background.served < c.dashboards.served {
			w = other
		}
		if w == nil {
			return
		}
		w.dequeue()
		c.grant(w.job)
		close(w.turn)
	}
}

func (c *Cores) next(cl *class, now time.Duration) (best *waiter) {
	for _, a := range cl.waiting {
		if w := a.queue[0]; (best == nil || a.served < best.job.account.served) && c.mayRun(a, w.level, now) {
			best = w
		}
	}
	return best
}

type waiter struct {
	job   *Job
	level int
	index int // in its account's queue; -1 once out of it
	turn  chan struct{}
}

func (w *waiter) dequeue() {
	a, cl := w.job.account, w.job.class
	heap.Remove(&a.queue, w.index)
	if len(a.queue) == 0 {
		cl.waiting = slices.DeleteFunc(cl.waiting, func(b *account) bool { return a == b })
	}
}

// queue is a heap by level, and within a level by age: of two large queries it
// is better to finish one than to get halfway through both.
type queue []*waiter

func (q queue) Len() int { return len(q) }

func (q queue) Less(i, j int) bool {
	return q[i].level < q[j].level || q[i].level == q[j].level && q[i].job.number < q[j].job.number
}

func (q queue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].index, q[j].index = i, j
}

func (q *queue) Push(x any) {
	w := x.(*waiter)
	w.index = len(*q)
	*q = append(*q, w)
}

func (q *queue) Pop() any {
	last := len(*q) - 1
	w := (*q)[last]
	(*q)[last], *q, w.index = nil, (*q)[:last], -1
	return w
}
