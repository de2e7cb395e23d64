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
	// From tight, the tenants that have lately asked for the most new series get no more. From critical, nobody does.
	// Both are fractions of the limit.
	tight, critical = 0.75, 0.90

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
	// promised is the memory of the series just allowed, which no measurement shows yet.
	promised            float64
	fadedAt, promisedAt time.Duration
	// reserved is the memory of the series that have been allowed by Reserve, and do not exist yet.
	reserved int64
}

// MayCreate decides whether a tenant may create so many series on this node, and otherwise says why not. Refused
// series count too, so a tenant that keeps trying stays the culprit.
func (b *Budget) MayCreate(tenant string, series int) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	bytes := float64(series * BytesPerSeries)
	if err := b.judge(tenant, bytes); err != nil {
		return err
	}
	b.promised += bytes
	return nil
}

// Reserve is MayCreate for series that will take so many bytes, and may be long in coming. Unless it fails, their memory
// counts as used until Unreserve is called.
func (b *Budget) Reserve(tenant string, bytes int64) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.judge(tenant, float64(bytes)); err != nil {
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
func (b *Budget) judge(tenant string, bytes float64) error {
	b.fade()
	asked := b.asked[tenant] + bytes/BytesPerSeries
	b.asked[tenant] = asked
	b.most = max(b.most, asked)

	used := b.usedFraction()
	foreseen := used + (b.promised+float64(b.reserved)+bytes)/float64(b.limit)
	// The tighter it gets, the less it takes to be a culprit, since many tenants may be growing at once.
	leeway := min(1, max(0, (critical-used)/(critical-tight)))
	culprit := asked >= b.most/2*math.Pow(leeway, 4) && asked*BytesPerSeries >= float64(b.limit)/100
	switch {
	case foreseen >= tight && culprit:
		return b.Shortage("tenant " + tenant + " is creating the most series")
	case used >= critical:
		return b.Shortage("it creates no series for anyone")
	}
	return nil
}

// MayBackfill decides whether history may be written now, and otherwise says why not.
func (b *Budget) MayBackfill() error {
	if b.usedFraction() >= critical {
		return b.Shortage("it takes no backfill")
	}
	return nil
}

// Shortage describes the node's memory, and what follows from that.
func (b *Budget) Shortage(consequence string) error {
	return fmt.Errorf("a node is using %d of the %d MiB that --memory allows, and %s", (b.limit-b.free())>>20, b.limit>>20, consequence)
}

func (b *Budget) usedFraction() float64 { return 1 - float64(b.free())/float64(b.limit) }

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
	maps.DeleteFunc(g.asked, func(_ string, series float64) bool { return series < 1 })
}
