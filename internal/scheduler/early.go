package scheduler

import "time"

// This file keeps early passes to their allowance. They come due for every rule of every tenant that is held, which in
// an overload is all, and their scans run on other nodes than the one that has admitted them. So each turn of their queries
// first waits here, on whichever node it runs, and the tenant that has lately used least goes first. No turn is refused,
// so a pass may be late, but it ends.

const (
	earlyShare = 0.06
	// earlyBurst lets a short hold, or one of a few tenants, go by unpaced.
	earlyBurst = 3 * time.Second
	// costPerEarlyJob is what a scan, or the merging of scans, costs outside its turns.
	costPerEarlyJob = 300 * time.Microsecond
)

func (s *Scheduler) newEarlyQueue() *Queue {
	q := s.NewQueue(QueueConfig{places: func(q *Queue, _ *flow) int64 {
		if q.allowance.isSpent() {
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
		claim.cost += costPerEarlyJob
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

// ChargeEarlyPass counts work that a pass has done outside any turn. The turns that follow wait for that much longer.
func (s *Scheduler) ChargeEarlyPass(tenant string, took time.Duration) {
	q := s.early
	q.lock()
	defer q.mu.Unlock()
	// The wall clock also runs while the process is paused.
	q.charge(q.flowOf(Flow{Tenant: tenant}), min(took, burstPerCore))
}
