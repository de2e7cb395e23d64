package ruler

import (
	"container/heap"
	"math"
	"time"

	"github.com/harborlight/tidemark/internal/scheduler/indexheap"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// immediately is the due of work that waits for no watermark.
const immediately = math.MinInt64

// watermarkStep is how far a healthy watermark moves at a time.
const watermarkStep = time.Second

// A job is a lane of a group that this node looks after. It is in its tenant's queue, backing off, or under way.
type job struct {
	// id is the group's, and lane the ID of the lane's state. They are equal in a main lane.
	id, lane uint64
	owner    *ownerPartition
	queue    *tenantQueue
	// revisions are empty once the catalog has forgotten a group that has been deleted.
	revisions revisions
	listedAt  uint64
	dropped   bool

	// due is the time that the tenant's watermark must pass.
	due int64
	// index is the job's position in its tenant's queue, or -1.
	index   int
	backoff time.Duration

	// work belongs to the step under way.
	work work
}

func (j *job) Before(other *job) bool { return j.due < other.due }
func (j *job) MoveTo(index int)       { j.index = index }

// A tenantQueue is one tenant's jobs on this node, earliest first. They share a
// watermark, so a tick has to look only at the first.
type tenantQueue struct {
	tenant     string
	known      *tenant.Tenant
	due        indexheap.Heap[*job]
	backingOff map[*job]time.Duration
	groups     *tenantGroups

	jobs, running int
	// outlook is the latest that the whole cluster has confirmed.
	outlook watermark.Outlook
	// outages are those that the outlooks have shown. The jobs were last woken to log them at loggedAt, as logged.
	outages, logged knownOutages
	loggedAt        time.Duration
	// askedAt is the owner partition's clock when it was last asked for.
	askedAt int64
	// lookedAt is that clock when mayMissOutage last looked.
	lookedAt int64
	// catchingUp is a job that has just taken a step, and is still far behind its early passes or is stalled. Those
	// passes need a fresh outlook.
	catchingUp                    *job
	advancedAt                    time.Duration
	asking, unreachable, runnable bool
}

func (l *tenantQueue) earliest() *job {
	if len(l.due) == 0 {
		return nil
	}
	return l.due[0]
}

// firstWaiting returns the earliest job that waits for the watermark, at or under a place in the heap, or nil. It looks past
// the jobs that are ready, since there may always be some: those that wait for one of the others are tried again and again.
func (l *tenantQueue) firstWaiting(place int) *job {
	if place >= len(l.due) {
		return nil
	}
	if l.due[place].due >= l.outlook.Tenant {
		return l.due[place]
	}
	left, right := l.firstWaiting(2*place+1), l.firstWaiting(2*place+2)
	if left == nil || (right != nil && right.Before(left)) {
		return right
	}
	return left
}

func (l *tenantQueue) setOutlook(o watermark.Outlook, now time.Duration) {
	if o.Tenant < l.outlook.Tenant {
		return
	}
	if o.Tenant > l.outlook.Tenant {
		l.advancedAt = now
	}
	l.outlook, l.outages = o, l.outages.with(o.OwnFailures())
	l.wakeEarly(now)
	l.wakeToLogOutages(now)
}

func (l *tenantQueue) ready() bool {
	return len(l.due) > 0 && l.due[0].due < l.outlook.Tenant && l.running < maxRunningPerTenant
}

// startDelay spreads the windows of the watermark's latest step over the time until the next. Started
// together, they would stand in the way of dashboards. It is false for an older window, which is catching up.
func (l *tenantQueue) startDelay(j *job, now time.Duration) (_ time.Duration, onTime bool) {
	if j.due <= l.outlook.Tenant-watermarkStep.Milliseconds() {
		return 0, false
	}
	return max(0, l.advancedAt+watermarkStep-time.Duration(l.outlook.Tenant-j.due)*time.Millisecond-now), true
}

// batchInterval is the flush interval of a busy intake. Windows that are on time start together, halfway through
// one, so that they share probes and network writes. They commit at its end, when every leader is about to
// write to its log anyway. Windows that are catching up wait for neither.
const batchInterval = time.Second / 8

// untilBatch returns the time from a moment until the wall clock is next so far into a batchInterval.
func untilBatch(wall time.Time, phase time.Duration) time.Duration {
	return (batchInterval + phase - time.Duration(wall.Nanosecond())%batchInterval) % batchInterval
}

func (l *tenantQueue) enqueue(j *job, due int64) {
	j.due = due
	heap.Push(&l.due, j)
}

// remove takes a job out of the queue. It reports false for one that is under way.
func (l *tenantQueue) remove(j *job) bool {
	if j.index >= 0 {
		heap.Remove(&l.due, j.index)
		return true
	}
	_, backingOff := l.backingOff[j]
	delete(l.backingOff, j)
	return backingOff
}

func (l *tenantQueue) backOff(j *job, until time.Duration) {
	if l.backingOff == nil {
		l.backingOff = map[*job]time.Duration{}
	}
	l.backingOff[j] = until
}

// endBackoffs puts jobs back in the queue. One that keeps failing goes behind the windows that have come due since. Its own
// is older, so enough of its kind would otherwise take every turn, even that of the group that they wait for.
func (l *tenantQueue) endBackoffs(now time.Duration) {
	for j, until := range l.backingOff {
		if until > now {
			continue
		}
		delete(l.backingOff, j)
		if j.backoff == lastRetry {
			j.due = max(j.due, l.outlook.Tenant-watermarkStep.Milliseconds())
		}
		l.enqueue(j, j.due)
	}
}
