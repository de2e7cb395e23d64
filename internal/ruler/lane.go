package ruler

import (
	"container/heap"
	"math"
	"time"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// atOnce is the due of work that waits for no watermark.
const atOnce = math.MinInt64

// stride is how far a healthy watermark moves at a time.
const stride = time.Second

// A job is a group that this node looks after. It is in its lane's queue, resting, or under way.
type job struct {
	id   uint64
	home *home
	lane *lane
	// source is nil for a group that has been deleted.
	source    *catalog.RuleGroup
	listedAt  uint64
	dismissed bool

	// due is the time that the tenant's watermark must pass.
	due     int64
	queued  bool
	index   int
	backoff time.Duration

	// work belongs to the step under way.
	work work
}

// A lane is one tenant's jobs on this node, earliest first. They share a
// watermark, so a tick has to look only at the first.
type lane struct {
	tenant  string
	known   *tenant.Tenant
	queue   jobQueue
	resting map[*job]time.Duration
	book    *book

	jobs, running int
	// outlook is the latest that the whole cluster has confirmed.
	outlook watermark.Outlook
	// askedAt is the home partition's clock when it was last asked for.
	askedAt                  int64
	learntAt                 time.Duration
	asking, troubled, inTurn bool
}

func (l *lane) earliest() *job {
	if len(l.queue) == 0 {
		return nil
	}
	return l.queue[0]
}

func (l *lane) learn(o watermark.Outlook, now time.Duration) {
	if o.Tenant < l.outlook.Tenant {
		return
	}
	if o.Tenant > l.outlook.Tenant {
		l.learntAt = now
	}
	l.outlook = o
	l.wakeEarly(now)
}

func (l *lane) ready() bool {
	return len(l.queue) > 0 && l.queue[0].due < l.outlook.Tenant && l.running < maxRunningPerTenant
}

// pause spreads the windows of the watermark's latest stride over the time until
// the next. Started together, they would stand in the way of dashboards.
func (l *lane) pause(j *job, now time.Duration) time.Duration {
	if j.due <= l.outlook.Tenant-stride.Milliseconds() {
		return 0
	}
	return l.learntAt + stride - time.Duration(l.outlook.Tenant-j.due)*time.Millisecond - now
}

func (l *lane) enqueue(j *job, due int64) {
	j.due, j.queued = due, true
	heap.Push(&l.queue, j)
}

// withdraw takes a job out of the lane. It reports false for one that is under way.
func (l *lane) withdraw(j *job) bool {
	if j.queued {
		j.queued = false
		heap.Remove(&l.queue, j.index)
		return true
	}
	_, resting := l.resting[j]
	delete(l.resting, j)
	return resting
}

func (l *lane) rest(j *job, until time.Duration) {
	if l.resting == nil {
		l.resting = map[*job]time.Duration{}
	}
	l.resting[j] = until
}

func (l *lane) rouse(now time.Duration) {
	for j, until := range l.resting {
		if until <= now {
			delete(l.resting, j)
			l.enqueue(j, j.due)
		}
	}
}

type jobQueue []*job

func (q jobQueue) Len() int           { return len(q) }
func (q jobQueue) Less(i, j int) bool { return q[i].due < q[j].due }

func (q jobQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].index, q[j].index = i, j
}

func (q *jobQueue) Push(x any) {
	j := x.(*job)
	j.index = len(*q)
	*q = append(*q, j)
}

func (q *jobQueue) Pop() any {
	last := len(*q) - 1
	j := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return j
}
