// Package scheduler decides whose work a node does next.
//
// All work that a client asks for waits in a [Queue] before it starts. Every Queue follows the same rules:
//
//   - Order. Dashboards and live writes go before background work, which is rules and backfill. Within each of the
//     two, the tenant that has lately used least goes first. Writes also count how long they have waited.
//   - Room. A Queue lets only so much be under way, and a tenant may hold no more of that than it leaves free.
//   - Refusal. A request that has waited its time is refused. Queries that are backed up go newest first (newest.go),
//     and writes that would wait long in a standing queue are refused at once (standing.go).
//
// That is not enough by itself, because a queue orders only its own process's work, while most of what a write costs is
// spent later, by the logs of other nodes, which may even share these processors. So a probe measures how often and how
// long runnable work waits for a processor (machine.go). By how long, one controller decides how much work of each
// [Class] may be under way (controller.go). By how often, a tenant that uses far more than usual is paced, well before
// the node is full (pace.go). Writes beyond their tenants' usual rates get what is to spare (excess.go), and dashboards
// always get some starts (assured.go).
//
// The logs, heartbeats and the cluster's own upkeep wait for nothing here. docs/sharing.md says what users can rely on.
package scheduler

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
)

const (
	// sharedFor is how long a node counts as shared after two tenants have read from it. A tenant that has a node to
	// itself is not paced.
	sharedFor = time.Minute
	// These are the shares of a saturated node that a flood gets. That of writes is smaller, because a write is flushed
	// together with its neighbours' and cannot yield to them.
	readShare, writeShare = 1.0 / 64, 1.0 / 192
)

// A Scheduler shares one node's processors. It is safe for concurrent use.
type Scheduler struct {
	clock   clock.Clock
	machine Machine

	// The turns of small jobs have a queue of their own, so that they never wait for a large turn to end.
	small, large                    *Queue
	writes, alerts, decoding, whole *Queue
	stalled, early                  *Queue
	checks                          checks
	// starts has a queue for each class whose work is counted in places.
	starts map[Class]*Queue

	// sheddingUntil is a little after a query was last refused its start.
	sheddingUntil atomic.Int64

	mu          sync.Mutex
	jobs        uint64
	lastReader  string
	sharedUntil time.Duration
	// lastRetry is the latest time that BookRetry has given out.
	lastRetry time.Duration
}

// New returns a Scheduler. The writes under way will hold only a part of the memory for writes, since what each will
// need is only an estimate when it is admitted.
func New(c clock.Clock, m Machine, memoryForWrites func() int64) *Scheduler {
	s := &Scheduler{clock: c, machine: m}
	reads := &pacing{applies: s.hasSeveralReaders, share: readShare}
	heavyReads := &pacing{applies: s.hasSeveralReaders, share: readShare, together: true}
	s.small = s.NewQueue(QueueConfig{places: s.smallTurnPlaces, pacing: reads})
	s.large = s.NewQueue(QueueConfig{places: s.largeTurnPlaces, pacing: heavyReads})
	s.starts = map[Class]*Queue{}
	for _, c := range []Class{CurrentWindow, EarlyPass, OldWindow} {
		// A tenant holds no more of a window than it leaves free.
		s.starts[c] = s.NewQueue(QueueConfig{places: func(_ *Queue, f *flow) int64 { return s.places(c) - f.held }})
	}
	s.starts[Dashboard] = s.NewQueue(QueueConfig{places: s.dashboardPlaces})
	s.starts[Dashboard].assurance = &assurance{}
	s.starts[CatchUp] = s.NewQueue(QueueConfig{places: func(*Queue, *flow) int64 { return s.places(CatchUp) }})
	s.decoding = s.NewQueue(QueueConfig{places: s.decodingPlaces})
	s.whole = s.NewQueue(QueueConfig{places: s.smallTurnPlaces})
	s.alerts = s.NewQueue(QueueConfig{pacing: heavyReads})
	s.writes = s.NewQueue(QueueConfig{
		Room:   func() int64 { return min(memoryForWrites()/4, maxWriteBytes) },
		places: s.writePlaces, order: writeOrder, backgroundLast: true,
		pacing: &pacing{applies: hasSettledWriters, share: writeShare, shareOfSeries: func(string) float64 { return 0 }},
	})
	s.writes.excess = &excess{}
	s.stalled = s.NewQueue(QueueConfig{Room: func() int64 { return min(memoryForWrites()/2, 4*maxWriteBytes) }})
	s.early = s.newEarlyQueue()
	s.checks.allowance = allowance{share: checkShare, burst: checkBurst}
	return s
}

// SetShareOfSeries, before the first write, says how to find the fraction of the series that are a tenant's, on the node or in the cluster.
func (s *Scheduler) SetShareOfSeries(of func(tenant string) float64) {
	s.writes.cfg.pacing.shareOfSeries = of
}

// Cores is the number of processors that queries may use.
func (s *Scheduler) Cores() int { return s.machine.Cores() }

func (s *Scheduler) hasSeveralReaders(usage) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.clock.Mono() < s.sharedUntil
}

// noteReader records that a tenant has begun a job, and returns the job's number.
func (s *Scheduler) noteReader(tenant string) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.jobs > 0 && tenant != s.lastReader {
		s.sharedUntil = s.clock.Mono() + sharedFor
	}
	s.lastReader = tenant
	s.jobs++
	return s.jobs
}

func unlimited() int64 { return math.MaxInt64 / 4 }
