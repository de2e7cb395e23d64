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

	// What a series costs, for judging whether a tenant's growth matters.
	bytesPerSeries = 1000
	growthHalfLife = time.Minute
)

// A MemoryLimiter keeps a node within its memory by turning away whoever fills it.
//
// Once memory is tight, the tenants that have lately asked for the most new
// series get no more, and the gates begin to narrow. Once it is critical nobody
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
	g := &MemoryLimiter{
		Arrivals: NewSemaphore(capacity), Requests: NewSemaphore(capacity), Proposals: NewSemaphore(capacity), SeriesCreation: NewSemaphore(maxSeriesInCreation),
		limit: limit, clock: c, growth: map[string]float64{},
	}
	// What waits to create series is a parcel, which has no connection of its own.
	g.Requests.pacer = newPacer()
	g.SeriesCreation.maxWaiters = mostWaiters
	return g
}

func semaphoreCapacity(limit int64) int { return int(min(limit/limitPerSemaphore, maxCapacity)) }

// Observe tells g how much memory the node is using. It is to be called several times a second.
func (g *MemoryLimiter) Observe(used int64) {
	g.used.Store(used)
	const minFraction = 1.0 / 16
	capacity := int(float64(semaphoreCapacity(g.limit)) * max(minFraction, leeway(g.pressure())))
	g.Arrivals.Tick(capacity)
	g.Requests.Tick(capacity)
	g.Proposals.Tick(capacity)
	g.SeriesCreation.Tick(maxSeriesInCreation)
	g.fade()
}

// Largest is the most room that one request may ever need.
func (g *MemoryLimiter) Largest() int { return int(2 * g.limit / limitPerSemaphore) }

// MayHold decides whether one request may have so much room now. On its way into the log it is copied several times.
func (g *MemoryLimiter) MayHold(bytes int) *Refusal {
	const copies = 4
	if int64(bytes) > max(g.limit/256, (g.limit-g.used.Load())/copies) {
		return g.refusal("it takes only smaller requests")
	}
	return nil
}

func (g *MemoryLimiter) pressure() float64 { return float64(g.used.Load()) / float64(g.limit) }

// leeway falls from 1 to 0 as memory goes from tight to critical.
func leeway(pressure float64) float64 { return min(1, max(0, (critical-pressure)/(critical-tight))) }

func (g *MemoryLimiter) fade() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.promised *= 0.8
	now := g.clock.Mono()
	if now-g.fadeAt < growthHalfLife/10 {
		return
	}
	keep := math.Exp2(-float64(now-g.fadeAt) / float64(growthHalfLife))
	g.fadeAt = now
	g.most = g.most * keep
	for tenant, n := range g.growth {
		g.growth[tenant] = n * keep
		if n < 1 {
			delete(g.growth, tenant)
		}
	}
}

// MayCreate decides whether a tenant may create so many series here.
// Refused ones count too, so a tenant that keeps trying stays the culprit.
func (g *MemoryLimiter) MayCreate(tenant string, series int) *Refusal {
	g.mu.Lock()
	defer g.mu.Unlock()
	growth := g.growth[tenant] + float64(series)
	bytes := float64(series * bytesPerSeries)
	g.growth[tenant] = growth
	g.most = max(g.most, growth)
	// The tighter it gets, the less it takes to be a culprit: many tenants may be growing at once.
	foreseen := g.pressure() + (g.promised+bytes)/float64(g.limit)
	culprit := growth >= g.most/2*math.Pow(leeway(g.pressure()), 4) && growth*bytesPerSeries >= float64(g.limit)/100
	switch {
	case foreseen >= tight && culprit:
		return g.refusal("tenant " + tenant + " is creating the most series")
	case g.pressure() >= critical:
		return g.refusal("it creates no series for anyone")
	}
	g.promised += bytes
	return nil
}

// MayBackfill decides whether history may be written now.
func (g *MemoryLimiter) MayBackfill() *Refusal {
	if g.pressure() >= critical {
		return g.refusal("it takes no backfill")
	}
	return nil
}

func (g *MemoryLimiter) refusal(consequence string) *Refusal {
	return Refuse(Memory, 10*time.Second, "a node is using %d of the %d MiB that --memory allows, and %s", g.used.Load()>>20, g.limit>>20, consequence)
}
