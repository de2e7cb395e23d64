package budget

import (
	"container/heap"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
)

const (
	// backgroundCost weighs the time of background work, which thus gets a
	// fifth of the cores while dashboards want them all. It is never starved,
	// or one tenant's queries could stop everyone's alerts.
	backgroundCost = 4

	// halfLife is how fast the time that a tenant has had is forgotten.
	halfLife = 2 * time.Second
)

// Cores hands out turns on the processors. When one is free it goes to dashboards
// before background work; among those to the tenant that has had least lately; and among
// a tenant's jobs to a small one.
type Cores struct {
	clock   clock.Clock
	machine Machine

	mu sync.Mutex
	throttle
	small, large           int // turns under way
	jobs                   uint64
	halved                 time.Duration
	dashboards, background class
}

type class struct {
	cost     time.Duration
	served   time.Duration
	accounts map[string]*account
	waiting  []*account
}

type account struct {
	jobs   int
	lately time.Duration
	coming time.Duration // what its jobs are expected to need yet
	queue  queue
}

// NewCores returns a scheduler for a machine.
func NewCores(c clock.Clock, m Machine) *Cores {
	return &Cores{
		clock: c, machine: m,
		dashboards: class{cost: 1, accounts: map[string]*account{}},
		background: class{cost: backgroundCost, accounts: map[string]*account{}},
	}
}

// Count is the number of processors.
func (c *Cores) Count() int { return c.machine.Cores() }

// Job is one query's work on one node. Several goroutines may take turns for it at once.
type Job struct {
	cores     *Cores
	class     *class
	account   *account
	number    uint64
	waited    atomic.Int64
	limit     time.Duration
	overLimit func()

	// Guarded by cores.mu:
	served, coming, size time.Duration
}

// Open starts a job, which must be closed after its last turn.
func (c *Cores) Open(tenant string, background bool) *Job {
	j := &Job{cores: c, class: &c.dashboards}
	count := c.Count()
	if background {
		j.class = &c.background
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forget(c.clock.Mono())
	c.meet(tenant)
	j.account = j.class.accounts[tenant]
	if j.account == nil {
		j.account = &account{}
		j.class.accounts[tenant] = j.account
	}
	j.account.jobs++
	c.jobs++
	j.number = c.jobs
	c.count = count
	return j
}

func (c *Cores) forget(now time.Duration) {
	halvings := (now - c.halved) / halfLife
	if halvings == 0 {
		return
	}
	c.halved += halvings * halfLife
	c.age(halvings)
	for _, cl := range [...]*class{&c.dashboards, &c.background} {
		maps.DeleteFunc(cl.accounts, func(_ string, a *account) bool {
			a.lately >>= halvings
			return a.jobs == 0 && a.lately < turnLength
		})
	}
}

// Limit, before the first turn, has f called if the turns take longer than d in all, even in the middle of one. 0 is no limit.
func (j *Job) Limit(d time.Duration, f func()) { j.limit, j.overLimit = d, f }

// Expect says about how many more turns the job needs, so that it waits behind
// smaller jobs from now on, and not only once it has had more than they.
func (j *Job) Expect(turns int) {
	j.cores.mu.Lock()
	defer j.cores.mu.Unlock()
	j.size = j.served + time.Duration(turns)*turnLength
	j.setComing(j.size - j.served)
}

func (j *Job) setComing(d time.Duration) {
	j.account.coming += d - j.coming
	j.coming = d
}

// Close ends the job, and says how long its turns took and waited in all.
func (j *Job) Close() (served, waited time.Duration) {
	j.cores.mu.Lock()
	defer j.cores.mu.Unlock()
	j.account.jobs--
	j.setComing(0)
	return j.served, time.Duration(j.waited.Load())
}

func (j *Job) charge(d time.Duration) {
	j.account.lately += d
	j.class.served += d * j.class.cost
}

// enqueue, release, dispatch and all below are called with c.mu held.
func (c *Cores) enqueue(t *Turn) {
	j := t.job
	t.level = bits.Len64(uint64(max(j.served, j.size)/turnLength)) / 2
	if len(j.account.queue) == 0 {
		j.class.waiting = append(j.class.waiting, j.account)
	}
	heap.Push(&j.account.queue, t)
}

// release takes back a core that was used for so long, and kept from others for so long.
func (c *Cores) release(t *Turn, served, wanted time.Duration) {
	j := t.job
	j.served += served
	j.setComing(max(0, j.coming-served))
	j.charge(served - turnLength)
	if t.level == 0 {
		c.small--
		return
	}
	c.large--
	if d, usage := c.rest(j.account, served, wanted); d > 0 {
		time.AfterFunc(d, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.resting[usage]--
			c.dispatch()
		})
	}
}

// dispatch hands out the free cores.
func (c *Cores) dispatch() {
	for c.small < c.count {
		t := c.next(&c.dashboards)
		rival := c.next(&c.background)
		switch {
		case t == nil && rival == nil:
			return
		case t == nil || (rival != nil && c.background.served < c.dashboards.served):
			t, rival = rival, t
		}
		c.grant(t)
		if rival == nil {
			// A class saves up nothing while it has no use for a core.
			c.dashboards.served, c.background.served = 0, 0
		}
	}
}

func (c *Cores) next(cl *class) (best *Turn) {
	for _, a := range cl.waiting {
		if t := a.queue[0]; (best == nil || a.lately < best.job.account.lately) && c.hasRoom(t) {
			best = t
		}
	}
	return best
}

// hasRoom lets a small turn begin beside large ones, which will soon be over.
func (c *Cores) hasRoom(t *Turn) bool {
	return t.level == 0 || c.small+c.large+c.restingFor(t.job.account) < c.count
}

// grant charges a whole turn in advance, so that cores that fall free together
// do not all go to one tenant. release makes up the difference.
func (c *Cores) grant(t *Turn) {
	t.dequeue()
	t.usage = c.usage(t.job.account)
	t.allowed = t.job.limit - t.job.served
	t.job.charge(turnLength)
	if t.level == 0 {
		c.small++
	} else {
		c.large++
	}
	t.granted <- struct{}{}
}

func (t *Turn) dequeue() {
	a := t.job.account
	cl := t.job.class
	heap.Remove(&a.queue, t.index)
	if len(a.queue) == 0 {
		cl.waiting = slices.DeleteFunc(cl.waiting, func(b *account) bool { return a == b })
	}
}

// queue is a heap by level, and within a level by age: of two large queries it
// is better to finish one than to get halfway through both.
type queue []*Turn

func (q queue) Len() int { return len(q) }

func (q queue) Less(i, j int) bool {
	return q[i].level < q[j].level || (q[i].level == q[j].level && q[i].job.number < q[j].job.number)
}

func (q queue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].index, q[j].index = i, j
}

func (q *queue) Push(x any) {
	w := x.(*Turn)
	w.index = len(*q)
	*q = append(*q, w)
}

func (q *queue) Pop() any {
	last := len(*q) - 1
	w := (*q)[last]
	(*q)[last] = nil
	*q = (*q)[:last]
	w.index = -1
	return w
}
