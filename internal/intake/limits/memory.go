package limits

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
)

const (
	// The shares of the memory limit at which a MemoryLimiter acts.
	tight    = 0.75
	critical = 0.90

	// Each Semaphore gets this part of the limit.
	limitPerSemaphore = 16
	// More than this under way stores nothing sooner, however much memory there is.
	maxCapacity = 256 << 20
	// Replicas create this many series in a few tens of milliseconds, for which readers of their logs wait.
	maxSeriesInCreation = 16 << 10

	// BytesPerSeries is what a series costs, for judging whether a tenant's growth matters.
	BytesPerSeries = 1000
	growthHalfLife = time.Minute
)

// A MemoryLimiter keeps a node within its memory by turning away whoever fills it.
//
// Once memory is tight, the tenants that have lately asked for the most new
// series get no more, and the semaphores begin to narrow. Once it is critical nobody
// gets new series. Points of existing series always have a way in.
type MemoryLimiter struct {
	// An intake holds bodies as they come in under Arrivals, and what it decodes
	// under Requests. A leader holds entries under Proposals.
	Arrivals, Requests, Proposals *Semaphore
	// SeriesCreation counts the series that a leader's entries are about to create.
	SeriesCreation *Semaphore

	limit int64
	clock clock.Clock
	used  atomic.Int64

	mu     sync.Mutex
	growth map[string]float64 // series asked for, fading
	most   float64
	fadeAt time.Duration
	// promised is the memory of the series just allowed, which no measure shows yet.
	promised float64
}

// NewMemoryLimiter returns a MemoryLimiter for a node that may use limit bytes.
func NewMemoryLimiter(limit int64, c clock.Clock) *MemoryLimiter {
	capacity := semaphoreCapacity(limit)
	m := &MemoryLimiter{
		Arrivals: NewSemaphore(capacity), Requests: NewSemaphore(capacity), Proposals: NewSemaphore(capacity), SeriesCreation: NewSemaphore(maxSeriesInCreation),
		limit: limit, clock: c, growth: map[string]float64{},
	}
	m.Requests.pacer = newPacer()
	// What waits to create series is a batch, which has no connection of its own.
	m.SeriesCreation.maxWaiters = mostWaiters
	return m
}

func semaphoreCapacity(limit int64) int { return int(min(limit/limitPerSemaphore, maxCapacity)) }

// Observe tells m how much memory the node is using. It is to be called several times a second.
func (m *MemoryLimiter) Observe(used int64) {
	m.used.Store(used)
	const minFraction = 1.0 / 16
	capacity := int(float64(semaphoreCapacity(m.limit)) * max(minFraction, leeway(m.pressure())))
	m.Arrivals.Tick(capacity)
	m.Requests.Tick(capacity)
	m.Proposals.Tick(capacity)
	m.SeriesCreation.Tick(maxSeriesInCreation)
	m.fade()
}

// Largest is the most room that one request may ever need.
func (m *MemoryLimiter) Largest() int { return int(2 * m.limit / limitPerSemaphore) }

// MayHold decides whether one request may have so much room now. On its way into the log it is copied several times.
func (m *MemoryLimiter) MayHold(bytes int) *Refusal {
	const copies = 4
	if int64(bytes) > max(m.limit/256, (m.limit-m.used.Load())/copies) {
		return m.refusal("it takes only smaller requests")
	}
	return nil
}

func (m *MemoryLimiter) pressure() float64 { return float64(m.used.Load()) / float64(m.limit) }

// leeway falls from 1 to 0 as memory goes from tight to critical.
func leeway(pressure float64) float64 { return min(1, max(0, (critical-pressure)/(critical-tight))) }

func (m *MemoryLimiter) fade() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.promised *= 0.8
	now := m.clock.Mono()
	if now-m.fadeAt < growthHalfLife/10 {
		return
	}
	keep := math.Exp2(-float64(now-m.fadeAt) / float64(growthHalfLife))
	m.fadeAt = now
	m.most = m.most * keep
	for tenant, n := range m.growth {
		m.growth[tenant] = n * keep
		if n < 1 {
			delete(m.growth, tenant)
		}
	}
}

// MayCreate decides whether a tenant may create so many series here.
// Refused ones count too, so a tenant that keeps trying stays the culprit.
func (m *MemoryLimiter) MayCreate(tenant string, series int) *Refusal {
	m.mu.Lock()
	defer m.mu.Unlock()
	growth := m.growth[tenant] + float64(series)
	bytes := float64(series * BytesPerSeries)
	m.growth[tenant] = growth
	m.most = max(m.most, growth)
	// The tighter it gets, the less it takes to be a culprit: many tenants may be growing at once.
	foreseen := m.pressure() + (m.promised+bytes)/float64(m.limit)
	culprit := growth >= m.most/2*math.Pow(leeway(m.pressure()), 4) && growth*BytesPerSeries >= float64(m.limit)/100
	switch {
	case foreseen >= tight && culprit:
		return m.refusal("tenant " + tenant + " is creating the most series")
	case m.pressure() >= critical:
		return m.refusal("it creates no series for anyone")
	}
	m.promised += bytes
	return nil
}

// MayBackfill decides whether history may be written now.
func (m *MemoryLimiter) MayBackfill() *Refusal {
	if m.pressure() >= critical {
		return m.refusal("it takes no backfill")
	}
	return nil
}

func (m *MemoryLimiter) refusal(consequence string) *Refusal {
	return Refuse(Memory, 10*time.Second, "a node is using %d of the %d MiB that --memory allows, and %s", m.used.Load()>>20, m.limit>>20, consequence)
}
