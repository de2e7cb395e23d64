package budget

import (
	"fmt"
	"maps"
	"math"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
)

const (
	// BytesPerSeries is what a series costs, for judging whether a tenant's growth matters.
	BytesPerSeries = 1000
	growthHalfLife = time.Minute
	// The memory of a new series shows in the node's measurements after a few times promiseHalfLife.
	promiseHalfLife = 300 * time.Millisecond
)

// growth remembers who has asked for new series.
type growth struct {
	clock clock.Clock

	mu    sync.Mutex
	asked map[string]float64 // series, fading
	most  float64
	// granted is the bytes that each tenant has been allowed since the last census, fading.
	granted      map[string]float64
	watchedUntil time.Duration
	// promised is the memory of the series just allowed, which no measurement shows yet.
	promised            float64
	fadedAt, promisedAt time.Duration
	// reserved is the memory of the series that have been allowed by Reserve, and do not exist yet.
	reserved int64
}

// MayCreate decides whether a tenant may create so many series in a partition that this node leads, and otherwise says why
// not. follower is the fullest of its other replicas. Refused series count too, so a tenant that keeps trying stays the culprit.
func (b *Budget) MayCreate(tenant string, series int, follower Fullness) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	bytes := float64(series * BytesPerSeries)
	if err := b.judge(tenant, bytes, follower); err != nil {
		return err
	}
	b.promised += bytes
	return nil
}

// Reserve is MayCreate for series that will take so many bytes, and may be long in coming. Unless it fails, their memory
// counts as used until Unreserve is called.
func (b *Budget) Reserve(tenant string, bytes int64, follower Fullness) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.judge(tenant, float64(bytes), follower); err != nil {
		return err
	}
	b.reserved += bytes
	return nil
}

// Unreserve says that the series of a call of Reserve have been created, or will not be.
func (b *Budget) Unreserve(bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.fade()
	b.reserved -= bytes
	b.promised += float64(bytes)
}

// judge is called with mu held.
func (b *Budget) judge(tenant string, bytes float64, follower Fullness) error {
	b.fade()
	asked := b.asked[tenant] + bytes/BytesPerSeries
	b.asked[tenant] = asked
	b.most = max(b.most, asked)

	fullest := max(b.Fullness(), follower)
	if fullest >= watched {
		b.watchedUntil = b.clock.Mono() + watchTime
	}
	foreseen := fullest + (b.promised+float64(b.reserved)+bytes)/float64(b.limit)
	wouldHold := float64(b.census.Load().byTenant[tenant].Bytes) + b.granted[tenant] + bytes
	// The tighter it gets, the less it takes to be a culprit, since many tenants may be growing at once.
	leeway := min(1, max(0, (critical-fullest)/(critical-Tight)))
	culprit := asked >= b.most/2*math.Pow(leeway, 4) && asked*BytesPerSeries >= float64(notable.Of(b.limit))
	switch {
	case foreseen >= Tight && culprit && !b.isModest(wouldHold, foreseen):
		return b.shortageBeside(follower, "tenant "+tenant+" is creating the most series")
	case fullest >= critical && !b.mayHoldWhenCritical(wouldHold, foreseen):
		return b.shortageBeside(follower, "tenant "+tenant+" holds too much of it to create more series")
	}
	b.granted[tenant] += bytes
	return nil
}

// MayBackfill decides whether history may be written now, and otherwise says why not.
func (b *Budget) MayBackfill() error {
	if b.Fullness() >= critical {
		return b.Shortage("it takes no backfill")
	}
	return nil
}

// Shortage describes the node's memory, and what follows from that.
func (b *Budget) Shortage(consequence string) error {
	owed := ""
	if mib := b.owed.Load() >> 20; mib > 0 {
		owed = fmt.Sprintf(", keeps %d more for its series' next points", mib)
	}
	return fmt.Errorf("a node is using %d of the %d MiB that --memory allows%s, and %s", b.used()>>20, b.limit>>20, owed, consequence)
}

// shortageBeside is Shortage for this node or its follower, whichever is fuller.
func (b *Budget) shortageBeside(follower Fullness, consequence string) error {
	if follower <= b.Fullness() {
		return b.Shortage(consequence)
	}
	return fmt.Errorf("a replica's node needs %.0f%% of what --memory allows, and %s", 100*follower, consequence)
}

func (g *growth) fade() {
	now := g.clock.Mono()
	g.promised *= math.Exp2(-float64(now-g.promisedAt) / float64(promiseHalfLife))
	g.promisedAt = now
	if now-g.fadedAt < growthHalfLife/10 {
		return
	}
	keep := math.Exp2(-float64(now-g.fadedAt) / float64(growthHalfLife))
	g.fadedAt = now
	g.most *= keep
	for tenant := range g.asked {
		g.asked[tenant] *= keep
	}
	for tenant := range g.granted {
		g.granted[tenant] *= keep
	}
	maps.DeleteFunc(g.granted, func(_ string, bytes float64) bool { return bytes < BytesPerSeries })
	maps.DeleteFunc(g.asked, func(_ string, series float64) bool { return series < 1 })
}
