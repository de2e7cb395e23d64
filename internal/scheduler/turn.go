package scheduler

import (
	"context"
	"math"
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	turnLength = time.Millisecond
	// A job that is at least longJob offers its processor to other threads after each yieldEvery, since the logs and
	// other programs take no turns. In each turn it stops once it has given away as much as a turn.
	longJob, yieldEvery = 32 * turnLength, turnLength / 8
)

// Parallelism is how many processors one job should try to use: those that are free, and at least a quarter. More threads
// would finish it no sooner, and every small query would wait behind them in the kernel's queue.
func (s *Scheduler) Parallelism() int {
	cores := float64(s.Cores())
	return int(max(math.Ceil(cores/4), math.Round(cores*(1-s.machine.Pressure()))))
}

// A Job is one query's work on one node, which it does in turns of a millisecond. Several goroutines may take turns
// for it at once. Of a tenant's jobs the smaller go first, and of those of a size the older: it is better to finish one
// than to get halfway through two.
type Job struct {
	scheduler *Scheduler
	flow      Flow
	number    uint64
	limit     time.Duration
	overLimit func()
	share     float64 // of the node's series
	early     bool    // see LimitToEarlyPasses

	served, charged, expected, waited atomic.Int64 // nanoseconds
}

// NewJob returns a Job.
func (s *Scheduler) NewJob(tenant string, background bool) *Job {
	return &Job{scheduler: s, flow: Flow{Tenant: tenant, Background: background}, number: s.noteReader(tenant)}
}

// Limit, before the first turn, has f called if the turns take longer than d in all, even in the middle of one. 0 is no limit.
func (j *Job) Limit(d time.Duration, f func()) {
	j.limit = d
	j.overLimit = f
}

// SetShareOfSeries, before the first turn, says what fraction of the node's series are the tenant's.
// It counts only for dashboards.
func (j *Job) SetShareOfSeries(share float64) {
	if !j.flow.Background {
		j.share = share
	}
}

// Expect says about how many more turns the job needs, so that it waits behind smaller jobs from now on, and not only
// once it has had more than they.
func (j *Job) Expect(turns int) { j.expected.Store(j.served.Load() + int64(turns)*int64(turnLength)) }

// Times says how long the job's turns have taken, and how long they have waited.
func (j *Job) Times() (served, waited time.Duration) {
	return time.Duration(j.served.Load()), time.Duration(j.waited.Load())
}

// Charged is how long the job's turns have taken, without most of the time for which their threads were off the processor.
func (j *Job) Charged() time.Duration { return time.Duration(j.charged.Load()) }

func (j *Job) size() time.Duration { return time.Duration(max(j.served.Load(), j.expected.Load())) }

// nextClaim returns the claim for the job's next turn, and the queue for it.
func (j *Job) nextClaim() (*Queue, Claim) {
	// The level rises each time the size has quadrupled.
	level := uint64(bits.Len64(uint64(j.size()/turnLength)) / 2)
	claim := Claim{Flow: j.flow, rank: level<<56 | j.number, shareOfSeries: j.share}
	if level == 0 {
		return j.scheduler.small, claim
	}
	return j.scheduler.large, claim
}

func (s *Scheduler) smallTurnPlaces(*Queue, *flow) int64 { return int64(s.Cores()) }

// largeTurnPlaces are the cores that small turns leave, and always one. Rules may have only the window of Bulk, since a
// large one has long left its place among those that start.
func (s *Scheduler) largeTurnPlaces(q *Queue, f *flow) int64 {
	places := max(1, int64(s.Cores())-s.small.used.Load())
	if f.Background {
		return min(places, q.foreground.held+s.places(Bulk))
	}
	return places
}

// A Turn is one goroutine's claim to a processor, for one turn after another.
type Turn struct {
	ctx context.Context
	job *Job

	holding        bool
	permit         Permit
	share          Permit // only for a job of an early pass
	began, yielded time.Duration
	given          time.Duration        // to other threads, in this turn
	stopwatch      func() time.Duration // nil for a small turn, for which the wall clock will do
	alarm          *time.Timer          // nil without a limit
}

// Begin waits for a processor. End must follow, and does nothing if Begin has failed.
func (j *Job) Begin(ctx context.Context) (*Turn, error) {
	t := &Turn{ctx: ctx, job: j}
	return t, t.renew()
}

// Pause is to be called every few microseconds, with no lock held. When the turn is over, or has been ended, it waits
// for the next. It fails if the context has ended.
func (t *Turn) Pause() error {
	s := t.job.scheduler
	switch now := s.clock.Mono(); {
	case !t.holding || now-t.began-t.given >= turnLength:
		return t.renew()
	case now-t.yielded >= yieldEvery && t.given < turnLength && t.job.size() >= longJob:
		s.machine.Yield()
		t.yielded = s.clock.Mono()
		t.given += t.yielded - now
	}
	return nil
}

// End gives the processor back.
func (t *Turn) End() {
	if t.holding {
		t.permit.settle(t.finish())
	}
}

// finish adds the turn's time to its job's, and returns by how much it was longer than what was charged for it.
func (t *Turn) finish() (correction time.Duration) {
	t.holding = false
	if t.alarm != nil {
		t.alarm.Stop()
	}
	// The wall clock also runs while the process is paused, and a tenant would take many seconds to pay that off.
	served := min(t.job.scheduler.clock.Mono()-t.began, burstPerCore)
	// A small turn that took longer was most likely off the processor. If not, its job now counts as large.
	charged := min(served, 2*turnLength)
	if t.stopwatch != nil {
		served = t.stopwatch()
		charged = served
		t.stopwatch = nil
	}
	t.job.served.Add(int64(served))
	t.job.charged.Add(int64(charged))
	if t.job.early {
		t.share.settle(charged - turnLength)
	}
	return charged - turnLength
}

func (t *Turn) renew() error {
	if t.ctx.Err() != nil {
		t.End()
		return context.Cause(t.ctx)
	}
	j := t.job
	s := j.scheduler
	asked := s.clock.Mono()
	if err := t.acquire(); err != nil {
		return err
	}
	t.holding = true
	t.began = s.clock.Mono()
	t.yielded = t.began
	t.given = 0
	j.waited.Add(int64(t.began - asked))
	if t.permit.queue == s.large {
		t.stopwatch = s.machine.Stopwatch()
	}
	if j.limit > 0 {
		t.alarm = time.AfterFunc(j.limit-time.Duration(j.served.Load()), j.overLimit)
	}
	return nil
}

func (t *Turn) acquire() (err error) {
	if t.job.early {
		return t.acquireEarly()
	}
	held := t.holding
	var correction time.Duration
	if held {
		correction = t.finish()
	}
	queue, claim := t.job.nextClaim()
	if held && queue == t.permit.queue {
		t.permit, err = t.permit.exchange(t.ctx, correction, claim)
		return err
	}
	if held {
		t.permit.settle(correction)
	}
	t.permit, err = queue.Acquire(t.ctx, claim)
	return err
}
