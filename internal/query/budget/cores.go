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
}

type class struct {
	cost     time.Duration
	served   time.Duration
	now      time.Duration // what the account last served had had; newcomers start here
	accounts map[string]*account
	waiting  []*account
}

type account struct {
	jobs   int
	served time.Duration
	queue  queue
}

// NewCores returns a scheduler for count processors.
func NewCores(c clock.Clock, count int) *Cores {
	return &Cores{
		clock: c, count: count, free: count,
		dashboards: class{cost: 1, accounts: map[string]*account{}},
		background: class{cost: backgroundCost, accounts: map[string]*account{}},
	}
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
	if w := c.join(j); w != nil {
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
func (c *Cores) join(j *Job) *waiter {
	c.mu.Lock()
	defer c.mu.Unlock()
	a, cl := j.account, j.class
	a.served = max(a.served, cl.now)
	if c.free > 0 {
		c.free--
		c.grant(j)
		return nil
	}
	if len(a.queue) == 0 {
		cl.waiting = append(cl.waiting, a)
	}
	// A job drops a level each time its service has quadrupled.
	w := &waiter{job: j, level: bits.Len64(uint64(j.served/Turn)) / 2, turn: make(chan struct{})}
	heap.Push(&a.queue, w)
	return w
}

// grant charges a whole turn in advance, so that cores that fall free together
// do not all go to one tenant. leave makes up the difference.
func (c *Cores) grant(j *Job) {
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

	cl := &c.dashboards
	if len(cl.waiting) == 0 || len(c.background.waiting) > 0 && c.background.served < cl.served {
		cl = &c.background
	}
	if len(cl.waiting) == 0 {
		c.free++
		return
	}
	w := slices.MinFunc(cl.waiting, func(a, b *account) int { return int(a.served - b.served) }).queue[0]
	w.dequeue()
	c.grant(w.job)
	close(w.turn)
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
