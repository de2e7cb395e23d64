package limits

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	// A granted series is in its shard within this time, unless its partition is in trouble.
	settleTime = 5 * time.Second
	// maxRecent bounds the granted series that an account remembers, in each of two generations.
	maxRecent = 1 << 19

	// An account that has not been used for accountIdle is dropped.
	accountIdle = time.Minute

	recountAfter = time.Second
	countHedge   = 25 * time.Millisecond
	countTimeout = 400 * time.Millisecond
)

// A QuotaOwner holds the cluster-wide accounts of some tenants: those whose first
// partition is here. It also counts series for other quota owners.
//
// Series are granted one by one against the tenant's whole total, so how they
// happen to hash plays no part. The total is an estimate that each grant raises
// and that a count of the shards corrects.
type QuotaOwner struct {
	network   rpc.Caller
	placement Placement
	active    func(p model.Partition, tenant string) (int, bool)
	clock     clock.Clock

	containment Containment
	catchUp     CatchUp
	ended       func(p model.Partition, tenant string, before int64) int
	// endedCounts has a count for each endedKey.
	endedCounts sync.Map

	mu       sync.Mutex
	accounts map[string]*account
}

type account struct {
	generation uint64
	usedAt     time.Duration // guarded by the QuotaOwner's lock

	// lock guards the rest. It is held while other nodes are asked for counts.
	lock chan struct{}

	points, series           bucket
	pointsUsage, seriesUsage meter

	estimate  int
	counts    map[model.Partition]int // nil before the first count
	countedAt time.Duration
	// countedFor is the limit at that time. Series may have been made unseen while there was none.
	countedFor int
	// dropped is how many series that count let off, and releases is how many counts have found some forgotten.
	// See freeDroppedRoom.
	dropped  int
	releases uint32
	// hadRoom says that the last count found room for its request, if need be that of dropped series.
	hadRoom bool

	// ended has what counts since endedAt have found, by their endedBefore.
	ended   map[int64]int
	endedAt time.Duration

	// The series granted lately, which may not be in any count yet. Each has the releases at that time. Asking for one
	// again is free until the next release, which may have given its room to another.
	recent, older map[uint64]uint32
	rotatedAt     time.Duration
}

func newQuotaOwner(cfg Config) *QuotaOwner {
	owner := &QuotaOwner{network: cfg.Network, placement: cfg.Placement, active: cfg.Active, clock: cfg.Clock, accounts: map[string]*account{}}
	owner.containment, owner.catchUp, owner.ended = cfg.Containment, cfg.CatchUp, cfg.Ended
	owner.network.Handle(methodQuota, owner.serveQuota)
	owner.network.Handle(methodCount, owner.serveCount)
	return owner
}

func (owner *QuotaOwner) serveQuota(ctx context.Context, _ rpc.NodeID, body []byte) ([]byte, error) {
	var c quotaRequest
	if err := c.decode(body); err != nil {
		return nil, err
	}
	g := owner.decide(ctx, &c)
	return g.encode()
}

func (owner *QuotaOwner) decide(ctx context.Context, c *quotaRequest) quotaGrant {
	a := owner.accountOf(c.tenant, c.generation)
	a.lock <- struct{}{}
	defer func() { <-a.lock }()
	now := owner.clock.Mono()
	a.points.fill(c.pointsRate, now)
	a.points.level -= float64(c.points)
	a.points.borrow(float64(c.backfillPoints))
	a.pointsUsage.add(float64(c.points+c.backfillPoints), now)
	g := quotaGrant{pointsLevel: a.points.level, backfillOwed: a.points.owed, pointsUsage: a.pointsUsage.perSecond()}
	if len(c.fresh) == 0 {
		return g
	}
	a.rotate(now)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), countTimeout)
	defer cancel()
	if a.needsCount(c, now) {
		owner.count(ctx, c, a)
	}
	c.headroom += owner.endedRoom(ctx, c, a, now)
	a.grantSeries(c, now, &g)
	return g
}

// accountOf starts afresh for a later tenant of the name, which has none of the deleted one's series.
func (owner *QuotaOwner) accountOf(tenant string, generation uint64) *account {
	owner.mu.Lock()
	defer owner.mu.Unlock()
	a := owner.accounts[tenant]
	if a == nil || a.generation < generation {
		a = &account{generation: generation, lock: make(chan struct{}, 1)}
		owner.accounts[tenant] = a
	}
	a.usedAt = owner.clock.Mono()
	return a
}

// sweep drops the accounts that have been idle for long enough to say nothing.
func (owner *QuotaOwner) sweep() {
	owner.endedCounts.Clear()
	owner.mu.Lock()
	defer owner.mu.Unlock()
	now := owner.clock.Mono()
	maps.DeleteFunc(owner.accounts, func(_ string, a *account) bool { return now-a.usedAt > accountIdle })
}

func (a *account) rotate(now time.Duration) {
	age := now - a.rotatedAt
	if a.recent != nil && age < settleTime && len(a.recent) < maxRecent {
		return
	}
	a.older = a.recent
	a.recent = map[uint64]uint32{}
	a.rotatedAt = now
	if age >= 2*settleTime {
		a.older = nil
	}
}

// needsCount does not trust an old count, however far that was from the limit. Any intake that failed to reach this node
// has gone to another quota owner, and only a count shows what that has granted.
func (a *account) needsCount(c *quotaRequest, now time.Duration) bool {
	becameShort := a.hadRoom && a.estimate+len(c.fresh) > c.maxSeries
	return c.maxSeries > 0 && (becameShort || c.maxSeries != a.countedFor || now-a.countedAt >= recountAfter)
}

func (a *account) grantSeries(c *quotaRequest, now time.Duration, g *quotaGrant) {
	// A quota request without a rate must neither use up the tenant's bucket nor start it afresh.
	tokens := &bucket{}
	if c.seriesRate > 0 {
		tokens = &a.series
		tokens.fill(c.seriesRate, now)
	}
	a.seriesUsage.add(float64(len(c.fresh)), now)
	g.allowed = make([]byte, len(c.fresh))
	for i, id := range c.fresh {
		if c.maxSeries == 0 {
			id = ^id // The series may be history, which must be granted again before it is active.
		}
		releases, granted := a.recent[id]
		if !granted {
			releases, granted = a.older[id]
		}
		switch {
		case granted && releases == a.releases:
		case c.maxSeries > 0 && a.estimate >= c.maxSeries+c.headroom:
			continue
		case c.seriesRate > 0 && tokens.level < 1:
			g.byRate = true
			continue
		default:
			tokens.level--
			a.estimate += min(c.maxSeries, 1)
			a.recent[id] = a.releases
		}
		g.allowed[i] = 1
	}
	g.active = a.estimate
	g.seriesUsage = a.seriesUsage.perSecond()
}

// count asks for the series in each of the tenant's partitions. One that does not answer keeps its last count.
func (owner *QuotaOwner) count(ctx context.Context, c *quotaRequest, a *account) {
	if a.counts == nil {
		a.counts = map[model.Partition]int{}
	}
	for p, n := range owner.gatherCounts(ctx, c, 0) {
		a.counts[p] = n.active
	}
	total := 0
	for _, n := range a.counts {
		total += n
	}
	total -= owner.freeDroppedRoom(ctx, c, a, total)
	a.estimate = a.corrected(total)
	a.countedAt = owner.clock.Mono()
	a.countedFor = c.maxSeries
}

// corrected returns the estimate, given a count that may lack the latest grants.
func (a *account) corrected(total int) int {
	return min(max(a.estimate, total), total+len(a.recent)+len(a.older))
}
