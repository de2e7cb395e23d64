package budget

import (
	"cmp"
	"container/heap"
	"context"
	"maps"
	"math/bits"
	"runtime"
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
	clock               clock.Clock
	threadTime          func() time.Duration
	count, first, procs int

	mu                     sync.Mutex
	free                   int
	jobs                   uint64
	dashboards, background class

	lastTenant    string
	sharedUntil   time.Duration
	large, floods pace
	alarmed       bool // a timer will dispatch when the pace allows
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
	debt
}

// NewCores returns a scheduler for count processors.
func NewCores(c clock.Clock, count int) *Cores {
	return &Cores{
		clock: c, threadTime: threadTime, count: count, first: count, procs: runtime.GOMAXPROCS(0), free: count, large: largePace(count), floods: floodPace(count),
		dashboards: class{cost: 1, accounts: map[string]*account{}},
		background: class{cost: backgroundCost, accounts: map[string]*account{}},
	}
}

// Count is the number of processors.
func (c *Cores) Count() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.count
}

// Job is one query's work on one node. Several goroutines may take turns for it at once.
type Job struct {
	cores   *Cores
	class   *class
	account *account
	number  uint64

	// Guarded by cores.mu:
	large          bool
	served, waited time.Duration
}

// Open starts a job, which must be closed after its last turn.
func (c *Cores) Open(tenant string, background bool) *Job {
	const sweepEvery = 4096
	j := &Job{cores: c, class: &c.dashboards}
	if background {
		j.class = &c.background
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.clock.Mono()
	count := c.first
	if Trying().Follow {
		count = max(1, cmp.Or(Trying().Cores, runtime.GOMAXPROCS(0)-1)*c.first/max(1, c.procs-1))
	}
	c.free, c.count = c.free+count-c.count, count
	if c.jobs > 0 && tenant != c.lastTenant {
		c.sharedUntil = now + lately
	}
	c.lastTenant = tenant
	if c.jobs++; c.jobs%sweepEvery == 0 {
		maps.DeleteFunc(j.class.accounts, func(_ string, a *account) bool { return a.jobs == 0 && a.paidUntil < now })
	}
	if j.account = j.class.accounts[tenant]; j.account == nil {
		j.account = &account{}
		j.class.accounts[tenant] = j.account
	}
	j.account.jobs++
	j.number = c.jobs
	return j
}

// Enlarge says that the job is large before its turns have shown it, so that those
// that it is about to ask for get none of the favour that small jobs do.
func (j *Job) Enlarge() {
	j.cores.mu.Lock()
	defer j.cores.mu.Unlock()
	j.enlarge()
}

func (j *Job) enlarge() {
	if !j.large {
		j.large = true
		j.account.large++
	}
}

// Ahead reports whether the job's tenant has been quiet enough to go before others.
func (j *Job) Ahead() bool {
	j.cores.mu.Lock()
	defer j.cores.mu.Unlock()
	return j.account.paidUntil < j.cores.clock.Mono()+sprint*sustainable
}

// Close ends the job, and says how long its turns took and waited in all.
func (j *Job) Close() (served, waited time.Duration) {
	j.cores.mu.Lock()
	defer j.cores.mu.Unlock()
	if j.account.jobs--; j.large {
		j.account.large--
		j.cores.dispatch(j.cores.clock.Mono())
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

// Begin waits for the job's next turn, which lasts until the same goroutine calls done.
func (j *Job) Begin(ctx context.Context) (done func(), err error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	c := j.cores
	asked := c.clock.Mono()
	t := c.join(j, asked)
	if t.granted != nil {
		select {
		case <-t.granted:
		case <-ctx.Done():
			if !c.withdraw(t) {
				c.leave(t, 0, 0, 0)
			}
			return nil, context.Cause(ctx)
		}
	}
	var ran time.Duration
	paced := t.level > 0 && !Trying().Unpaced
	if paced {
		runtime.LockOSThread()
		ran = c.threadTime()
	}
	began := c.clock.Mono()
	return func() {
		served := c.clock.Mono() - began
		if paced {
			ran = c.threadTime() - ran
			runtime.UnlockOSThread()
		}
		c.leave(t, began-asked, served, ran)
	}, nil
}

// turn is a job's claim to a core.
type turn struct {
	job     *Job
	level   int // rises each time the job's service has quadrupled
	paced   bool
	index   int           // in its account's queue; -1 once out of it
	granted chan struct{} // nil if it did not have to wait
}

// join takes a free core, or else a place in the queue.
func (c *Cores) join(j *Job, now time.Duration) *turn {
	c.mu.Lock()
	defer c.mu.Unlock()
	a, cl := j.account, j.class
	a.served = max(a.served, cl.now-time.Duration(Trying().Credit)*time.Millisecond)
	t := &turn{job: j, level: bits.Len64(uint64(j.served/Turn)) / 2}
	if t.level > 0 || j.large {
		t.level = max(t.level, 1)
		j.enlarge()
	}
	if c.free > 0 && t.level == 0 {
		c.grant(t, now)
		return t
	}
	if len(a.queue) == 0 {
		cl.waiting = append(cl.waiting, a)
	}
	t.granted = make(chan struct{})
	heap.Push(&a.queue, t)
	c.dispatch(now)
	return t
}

func (c *Cores) paces(t *turn, now time.Duration) bool {
	j := t.job
	return !Trying().Unpaced && t.level > 0 && now < c.sharedUntil && (j.account.floods(now) || j.served > marathon*time.Duration(c.count))
}

// grant charges a whole turn in advance, so that cores that fall free together
// do not all go to one tenant. leave makes up the difference.
func (c *Cores) grant(t *turn, now time.Duration) {
	j := t.job
	if c.free--; t.level > 0 {
		c.large.running++
	}
	if t.paced = c.paces(t, now); t.paced {
		c.floods.running++
	}
	j.class.now = max(j.class.now, j.account.served)
	j.charge(Turn)
	// A class saves up nothing while it has no work, or only what the pace holds back.
	for _, cl := range [...]*class{&c.dashboards, &c.background} {
		if cl != j.class && !slices.ContainsFunc(cl.waiting, func(a *account) bool { return !c.paces(a.queue[0], now) }) {
			cl.served = j.class.served
		}
	}
}

func (j *Job) charge(d time.Duration) {
	j.account.served += d
	j.class.served += d * j.class.cost
}

func (c *Cores) withdraw(t *turn) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if t.index < 0 {
		return false
	}
	t.dequeue()
	return true
}

func (c *Cores) leave(t *turn, waited, served, ran time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	j, now := t.job, c.clock.Mono()
	j.served += served
	j.waited += waited
	j.charge(served - Turn)
	j.account.add(served, len(j.account.queue) > 0, c.count, now)
	if t.level > 0 {
		c.large.record(served, ran, now)
	}
	if t.paced {
		c.floods.record(served, ran, now)
	}
	c.free++
	c.dispatch(now)
}

// dispatch hands out the free cores.
func (c *Cores) dispatch(now time.Duration) {
	for c.free > 0 {
		t := c.next(&c.dashboards, now)
		if other := c.next(&c.background, now); t == nil || other != nil && c.background.served < c.dashboards.served {
			t = other
		}
		if t == nil {
			break
		}
		t.dequeue()
		c.grant(t, now)
		close(t.granted)
	}
	if now < c.floods.next && !c.alarmed {
		c.alarmed = true
		time.AfterFunc(c.floods.next-now, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.alarmed = false
			c.dispatch(c.clock.Mono())
		})
	}
}

func (c *Cores) mayRun(t *turn, now time.Duration) bool {
	return t.level == 0 || Trying().Unpaced || c.large.hasRoom() && (!c.paces(t, now) || c.floods.hasRoom() && now >= c.floods.next)
}

func (c *Cores) next(cl *class, now time.Duration) (best *turn) {
	for _, a := range cl.waiting {
		t := a.queue[0]
		if (best == nil || a.served < best.job.account.served) && c.mayRun(t, now) {
			best = t
		}
	}
	return best
}

func (t *turn) dequeue() {
	a, cl := t.job.account, t.job.class
	heap.Remove(&a.queue, t.index)
	if len(a.queue) == 0 {
		cl.waiting = slices.DeleteFunc(cl.waiting, func(b *account) bool { return a == b })
	}
}

// queue is a heap by level, and within a level by age: of two large queries it
// is better to finish one than to get halfway through both.
type queue []*turn

func (q queue) Len() int { return len(q) }

func (q queue) Less(i, j int) bool {
	return q[i].level < q[j].level || q[i].level == q[j].level && q[i].job.number < q[j].job.number
}

func (q queue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].index, q[j].index = i, j
}

func (q *queue) Push(x any) {
	w := x.(*turn)
	w.index = len(*q)
	*q = append(*q, w)
}

func (q *queue) Pop() any {
	last := len(*q) - 1
	w := (*q)[last]
	(*q)[last], *q, w.index = nil, (*q)[:last], -1
	return w
}
