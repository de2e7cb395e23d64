package scheduler

import (
	"context"
	"math"
	"time"
)

const (
	// MaxWriteWait is longer than a failover holds up the writes ahead, and leaves a sender that gives up after 5
	// seconds time for its answer. Waiting slows a sender at no cost, and refusing it costs a third of what storing does.
	MaxWriteWait = 4 * time.Second
	// delayPerTenfold is how much later a write counts as having come if its tenant has lately used ten times as much.
	delayPerTenfold = 500 * time.Millisecond

	// bytesPerCore is the unit of the windows of writes. That is some hundreds of an agent's requests.
	bytesPerCore = 16 << 20
	// For settleTime after a start or a silence, no tenant has a usual rate yet, and each may have a backlog.
	settleTime = 2 * usualPeriod

	// A saturated node asks refused senders to come back at retriesPerCore a second, within maxRetryWait.
	retriesPerCore, maxRetryWait = 250, 30 * time.Second

	// More than maxWriteBytes under way stores nothing sooner, however much memory there is.
	maxWriteBytes = 256 << 20

	// What a write costs the whole cluster in processor time is estimated from its size. See journal/scheduler.md.
	costPerWrite, costPerByte = 100 * time.Microsecond, 3 * time.Nanosecond
	// CostPerNewSeries is what a write should be charged for each series that it creates.
	CostPerNewSeries = 20 * time.Microsecond
)

// AdmitWrite waits until a write that will hold so many bytes may be decoded and stored. The permit is released when
// the write has its answer.
func (s *Scheduler) AdmitWrite(ctx context.Context, w Writer, bytes int) (Permit, error) {
	memo, _ := w.memos()
	return s.writes.Acquire(ctx, Claim{
		Flow: w.flow(), memo: memo, Size: int64(bytes), MaxWait: MaxWriteWait,
		cost: costPerWrite + time.Duration(bytes)*costPerByte,
	})
}

// BeginDecoding waits, for maxWait at most, until a write that has been admitted may be decompressed and decoded.
//
// Nothing tells beforehand how long decoding will take, and it cannot pause. Go gives every goroutine the same share of the
// processors, so hundreds that decode at once would leave almost none to heartbeats and the logs. So one tenant decodes one
// request for each core, all tenants together twice that, and the tenant whose decoding has lately taken least goes first.
func (s *Scheduler) BeginDecoding(ctx context.Context, w Writer, maxWait time.Duration) (Decoding, error) {
	_, memo := w.memos()
	permit, err := s.decoding.Acquire(ctx, Claim{
		Flow: w.flow(), memo: memo, Limit: int64(s.Cores()), cost: costPerWrite,
		// The writes that wait here have been admitted already, so one tenant may have the whole queue.
		MaxWait: max(maxWait, turnLength), MaxWaiting: maxWaiting,
	})
	return Decoding{permit, s.clock.Mono()}, err
}

// A Decoding is one write's claim to a processor. It must be ended exactly once.
type Decoding struct {
	permit Permit
	began  time.Duration
}

// End charges the tenant for the time that decoding took.
func (d Decoding) End() {
	d.permit.settle(d.permit.queue.scheduler.clock.Mono() - d.began - costPerWrite)
}

func (s *Scheduler) decodingPlaces(*Queue, *flow) int64 { return 2 * int64(s.Cores()) }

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

// writePlaces bounds the bytes of the writes under way. The rest of an overload waits outside, undecoded. Writes that are
// slow while the processors are idle are waiting for a failover, and keeping others out would not help them.
func (s *Scheduler) writePlaces(q *Queue, f *flow) int64 {
	if q.isInExcess(f) {
		return s.excessPlaces(q)
	}
	places := q.excess.held + int64(s.livePlaces(q))
	if f.Background {
		places = int64(s.window(Bulk, 1) * bytesPerCore)
	}
	// Writes that find no place wait in order. If thousands lacked only room, each would be tried again and again.
	return min(places, q.cfg.Room()/16*15)
}

// writeOrder serves writes in the order in which they came, with two exceptions. Those of a lower tier
// go before all others, so an overload falls on those who brought it. And a write counts as having come a little
// later, the more its tenant has lately used. So a backlog delays all tenants about equally, whatever their size, but if
// some writes must be refused, they are those of the tenants that use the most.
func writeOrder(q *Queue, f *flow) float64 {
	return (f.waiters[0].since + f.handicap() + time.Duration(q.tierOf(f))*time.Hour).Seconds()
}

// handicap is how much later the flow's writes count as having come.
func (f *flow) handicap() time.Duration {
	return time.Duration(float64(delayPerTenfold) * math.Log10(1+f.recent/seldom))
}

// hasSettledWriters reports whether other tenants are writing at about their usual rates. After a start or an outage
// they are not, and every tenant has time to show what is usual for it.
func hasSettledWriters(others usage) bool {
	const negligible = 1e-6
	return others.recent > negligible && others.usual >= others.recent/2
}
