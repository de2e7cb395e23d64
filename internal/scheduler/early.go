package scheduler

import "time"

// This file gives early passes a fixed part of a node. They come due for every rule of every tenant that is held, which in
// an overload is all, and their scans run on other nodes than the one that has admitted them. So each turn of such a scan
// first waits here, and the tenant that has lately used least goes first. Invariants:
//   - Over any time, the turns take at most earlyShare of the cores, and earlyBurst for each core besides.
//   - No turn is refused, and the share does not shrink on a full node. So a pass may be late, but it ends.

const (
	earlyShare = 0.06
	// earlyBurst lets a short hold, or one of a few tenants, go by unpaced.
	earlyBurst = 3 * time.Second
	// costPerEarlyScan is what a scan costs outside its turns, on this node and on the one that asks.
	costPerEarlyScan = 300 * time.Microsecond
)

// An allowance is the token bucket of a Queue that has a share of the cores.
type allowance struct {
	share   float64
	burst   time.Duration
	debt    time.Duration
	updated time.Duration
}

func (a *allowance) advance(now time.Duration, cores int) {
	a.debt = max(0, a.debt-time.Duration(float64(now-a.updated)*a.share*float64(cores)))
	a.updated = now
}

func (s *Scheduler) newEarlyQueue() *Queue {
	q := s.NewQueue(QueueConfig{places: func(q *Queue, _ *flow) int64 {
		if q.allowance.debt >= q.allowance.burst*time.Duration(s.Cores()) {
			return 0
		}
		return unlimited()
	}})
	q.allowance = &allowance{share: earlyShare, burst: earlyBurst}
	return q
}

// LimitToEarlyPasses, before the first turn, has the job's turns come out of the share of early passes.
func (j *Job) LimitToEarlyPasses() { j.early = true }

// awaitEarlyShare charges a turn in advance. The permit is settled when the turn ends.
func (t *Turn) awaitEarlyShare() (err error) {
	claim := Claim{Flow: Flow{Tenant: t.job.flow.Tenant}, cost: turnLength}
	if t.job.served.Load() == 0 {
		claim.cost += costPerEarlyScan
	}
	t.share, err = t.job.scheduler.early.Acquire(t.ctx, claim)
	return err
}

// acquireEarly is acquire for a job of an early pass, which holds no processor while it waits for its share.
func (t *Turn) acquireEarly() (err error) {
	t.End()
	if err := t.awaitEarlyShare(); err != nil {
		return err
	}
	queue, claim := t.job.nextClaim()
	if t.permit, err = queue.Acquire(t.ctx, claim); err != nil {
		t.share.settle(-turnLength)
	}
	return err
}
