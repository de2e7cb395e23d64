package ruler

import (
	"container/heap"
	"time"

	"github.com/harborlight/tidemark/internal/ruler/plan"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/scheduler/indexheap"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// immediately is the due of work that waits for no watermark.
const immediately = plan.Immediately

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
	// tier is that of its last or next step.
	tier tier
	// turnAt is the limit of the outlook at which it has its next turn among the current windows, if it is still waiting then.
	// hasTurn says that it has been made ready for that. See catching_up.go.
	turnAt, lastTurn int64
	hasTurn          bool
	// heap is the one that the job is in, or nil, and index its position there.
	heap    *jobHeap
	index   int
	backoff time.Duration

	// work belongs to the step under way.
	work work
}

func (j *job) Before(other *job) bool { return j.readySince() < other.readySince() }
func (j *job) MoveTo(index int)       { j.index = index }

type jobHeap = indexheap.Heap[*job]

type tier = plan.Tier

const current, early, old, tiers = plan.Current, plan.Early, plan.Old, plan.Tiers

// A tenantQueue is one tenant's jobs on this node, earliest first. They share a
// watermark, so a tick has to look only at the first.
type tenantQueue struct {
	// While all its jobs wait for the watermark, a tick passes over the tenant until restsBy's clock passes restsUntil.
	restsBy    Replica
	restsUntil int64

	tenant string
	known  *tenant.Tenant
	// waiting has the jobs that wait for the watermark, and ready those that wait for a place.
	waiting    jobHeap
	ready      [tiers]jobHeap
	backingOff map[*job]time.Duration
	groups     *tenantGroups

	jobs    int
	running [tiers]int
	// inRound says whether the tenant has a turn coming in each tier.
	inRound [tiers]bool
	// outlook is the latest that the whole cluster has confirmed.
	outlook watermark.Outlook
	beliefs beliefs
	// outages are those that the outlooks have shown. The jobs were last woken to log them at loggedAt, as logged.
	outages, logged knownOutages
	loggedAt        time.Duration
	// checkedAt is the owner partition's clock when mayMissOutage last looked.
	checkedAt int64
	// lookedAt is the owner partition's clock when it was last decided whether to ask for one.
	lookedAt int64
	// catchingUp is a job that has just taken a step, and is still far behind its early passes or is stalled. Those
	// passes need a fresh outlook.
	catchingUp          *job
	askedAt, advancedAt time.Duration
	asking, unreachable bool
	// stands says that the outlook is held, and no further than the one before. passedOwner says that the owner partition's own
	// had passed the first job at the last look.
	stands, passedOwner bool
	// nextTurn is no later than the turnAt of any job that is ready in a later tier.
	nextTurn int64
}

func (l *tenantQueue) setOutlook(o watermark.Outlook, now time.Duration) {
	if o.Tenant < l.outlook.Tenant {
		return
	}
	l.stands = o.Held() && o.Tenant == l.outlook.Tenant
	if o.Tenant > l.outlook.Tenant {
		l.advancedAt = now
	}
	l.outlook, l.outages = o, l.outages.with(o.OwnFailures())
	if l.known != nil {
		l.beliefs = l.beliefs.with(&o, l.known.Settings.Confirm(), l.known.Settings.Lateness(), now)
	}
	for _, jobs := range []*jobHeap{&l.waiting, &l.ready[early]} {
		for len(*jobs) > 0 && (*jobs)[0].due < o.Tenant {
			j := (*jobs)[0]
			l.remove(j)
			l.enqueue(j, j.due)
		}
	}
	l.giveTurns()
	l.wakeEarly(now)
	l.wakeToLogOutages(now)
}

func (l *tenantQueue) mayStart(t tier) bool {
	return len(l.ready[t]) > 0 && l.running[t] < maxRunningPerTenant
}

// tierOf returns the tier of a window, given the time that the watermark had to pass for it.
func tierOf(due int64, g *rules.Group, o *watermark.Outlook) tier {
	if g == nil {
		return current
	}
	return plan.TierOf(due, g.Interval, o)
}

func classOf(due int64, g *rules.Group, o *watermark.Outlook) scheduler.Class {
	return scheduler.ClassOfWindow(time.Duration(o.Tenant-due)*time.Millisecond, g.Interval)
}

// startDelay spreads the windows of the watermark's latest step over the time until the next. Started
// together, they would stand in the way of dashboards. It is false for an older window, which is catching up.
func (l *tenantQueue) startDelay(j *job, now time.Duration) (_ time.Duration, onTime bool) {
	if j.due <= l.outlook.Tenant-watermarkStep.Milliseconds() || j.due >= l.outlook.Tenant {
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

// enqueue has a job wait until the watermark has passed a time, and then for a place.
func (l *tenantQueue) enqueue(j *job, due int64) {
	j.due, j.hasTurn, l.restsBy = due, false, nil
	if due < l.outlook.Tenant {
		l.makeReady(j, tierOf(due, j.work.group, &l.outlook))
		return
	}
	j.heap = &l.waiting
	heap.Push(j.heap, j)
}

func (l *tenantQueue) makeReady(j *job, t tier) {
	j.tier, j.heap, j.hasTurn = t, &l.ready[t], false
	if t != current {
		l.planTurn(j)
	}
	heap.Push(j.heap, j)
}

// remove takes a job out of the queue. It reports false for one that is under way.
func (l *tenantQueue) remove(j *job) bool {
	l.restsBy = nil
	if j.heap != nil {
		heap.Remove(j.heap, j.index)
		j.heap = nil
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
		l.makeReady(j, j.tier)
	}
}
