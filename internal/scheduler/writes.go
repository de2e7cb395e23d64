package scheduler

import (
	"context"
	"time"
)

const (
	// MaxWriteWait is about as long as a failover holds up the writes ahead.
	MaxWriteWait = 5 * time.Second
	// writePatience is how long the writes of an overloaded tenant wait. Waiting slows a sender at no cost, and refusing
	// it costs a third of what storing does. This leaves a sender that gives up after 5 seconds time for its answer.
	writePatience = 3 * time.Second

	// A saturated node asks refused senders to come back at retriesPerCore a second, within maxRetryWait.
	retriesPerCore, maxRetryWait = 250, 30 * time.Second

	// A saturated node admits the writes that it finishes in writeDelay, and always minWindowPerCore bytes of them for
	// each core. That is about a hundred of an agent's requests, or some tens of milliseconds of work.
	writeDelay, minWindowPerCore = 250 * time.Millisecond, 4 << 20
	// More than maxWriteBytes under way stores nothing sooner, however much memory there is.
	maxWriteBytes = 256 << 20

	// What a write costs the whole cluster in processor time is estimated from its size. See journal/scheduler.md.
	costPerWrite, costPerByte = 100 * time.Microsecond, 3 * time.Nanosecond
	// CostPerNewSeries is what a write should be charged for each series that it creates.
	CostPerNewSeries = 20 * time.Microsecond
)

// AdmitWrite waits until a write that will hold so many bytes may be decoded and stored. The permit is released when
// the write has its answer.
func (s *Scheduler) AdmitWrite(ctx context.Context, tenant string, backfill bool, bytes int) (Permit, error) {
	return s.writes.Acquire(ctx, Claim{
		Flow: Flow{Tenant: tenant, Background: backfill}, Size: int64(bytes), MaxWait: MaxWriteWait, patience: writePatience,
		cost: costPerWrite + time.Duration(bytes)*costPerByte,
	})
}

// BookRetry returns how long the sender of a refused write should stay away. Each is given a time after the last
// one's, because the retries of many senders would otherwise take all of the processors, and keep the node refusing
// long after the cause has gone. The lower the pressure, the closer together those times are.
func (s *Scheduler) BookRetry() time.Duration {
	gap := time.Duration(s.machine.Pressure() * float64(time.Second) / float64(retriesPerCore*s.Cores()))
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.clock.Mono()
	wait := min(max(s.lastRetry-now, 0)+gap, maxRetryWait)
	s.lastRetry = now + wait
	return wait
}

// Writes returns the queue of AdmitWrite.
func (s *Scheduler) Writes() *Queue { return s.writes }

// writeWindow bounds the bytes of the writes under way. By Little's law, a saturated node that admits only what it
// finishes in writeDelay keeps writes that quick, whatever they cost, and the rest of an overload waits outside,
// undecoded. The lower the pressure, the wider the window: writes that are slow while the processors are idle are
// waiting for a failover, and keeping others out would not help them.
func (s *Scheduler) writeWindow(releasedPerSecond float64) int64 {
	floor := float64(minWindowPerCore * s.Cores())
	return int64(max(floor, releasedPerSecond*writeDelay.Seconds()) / max(s.writes.pressure, minPressure))
}

// hasSettledWriters reports whether other tenants are writing at about their usual rates. After a start or an outage
// they are not, and every tenant has time to show what is usual for it.
func hasSettledWriters(others usage) bool {
	const negligible = 1e-6
	return others.recent > negligible && others.usual >= others.recent/2
}
