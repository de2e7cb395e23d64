package limits

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	quotaTimeout = countTimeout + 200*time.Millisecond
	// A refusal of new series is repeated for this long without asking the quota owner again.
	refusalMemory = 250 * time.Millisecond

	// An intake answers so many of a tenant's requests a second with a refusal at once. A large one counts as several.
	refusalsPerSecond, bytesPerRefusal = 50, 64 << 10
	maxTarpitDelay                     = time.Second

	// SeriesIdle is how long a series stays active without a point, at least.
	SeriesIdle = 20 * time.Minute
	// MaxAhead is how far in the future a point's timestamp may be.
	MaxAhead = 10 * time.Minute
	// The rate of new series is not limited until reshardBurst after a resharding.
	reshardBurst = 5 * time.Minute
)

// Config configures a Limiter.
type Config struct {
	Network   rpc.Caller
	Placement Placement
	// Active counts a tenant's series in this node's replica of p, and is false if there is none.
	Active func(p model.Partition, tenant string) (int, bool)
	// Ended, if set, is shard.Shard.Ended for that replica.
	Ended   func(p model.Partition, tenant string, before int64) int
	CatchUp CatchUp
	// Unknown returns the positions of the series that are not active in this node's replica of p, and whether that
	// replica leads. Without a replica they are all unknown.
	Unknown func(p model.Partition, tenant string, series []model.Series) (positions []int, leading bool)
	// Unresponsive reports whether a node has stopped answering writes. Such a node is not asked for quota.
	Unresponsive func(rpc.NodeID) bool
	Clock        clock.Clock
	// Containment may be nil if no tenant uses it.
	Containment Containment
}

// A Limiter holds tenants to their limits. Every node has one, since it is also the node's QuotaOwner.
//
// Points are taken from a local copy of the tenant's bucket, which is squared
// with the quota owner's in the background, so no request waits for it. Only a
// request that brings new series asks first.
type Limiter struct {
	network      rpc.Caller
	placement    Placement
	clock        clock.Clock
	owner        *QuotaOwner
	unresponsive func(rpc.NodeID) bool
	unknown      func(p model.Partition, tenant string, series []model.Series) (positions []int, leading bool)
	failed       failedNodes

	mu      sync.RWMutex
	tenants map[string]*tenantState
}

// A tenantState is one intake's view of one tenant.
type tenantState struct {
	limiter *Limiter

	mu     sync.Mutex
	points bucket
	// unreported and unreportedBackfill are the points of which the quota owner has yet to hear.
	unreported, unreportedBackfill int
	reporting                      bool
	usage                          float64
	busiest                        topMetrics
	refusals                       bucket

	growing      topMetrics
	refusal      *Refusal
	refusedAt    time.Duration
	refusedUnder *tenant.Tenant
	// fullAt is when a count last found the tenant at max_series, and fullUnder has the settings of that time.
	fullAt    time.Duration
	fullUnder *tenant.Tenant
	fullFor   int64 // its endedBefore
}

// NewLimiter returns a Limiter, and serves the other nodes' on cfg.Network.
func NewLimiter(cfg Config) *Limiter {
	l := &Limiter{
		network: cfg.Network, placement: cfg.Placement, clock: cfg.Clock, unresponsive: cfg.Unresponsive,
		unknown: cfg.Unknown, owner: newQuotaOwner(cfg), tenants: map[string]*tenantState{},
	}
	l.network.Handle(methodKnown, l.serveKnown)
	return l
}

// Run frees the accounts of idle tenants until ctx ends.
func (l *Limiter) Run(ctx context.Context) error {
	tick := time.NewTicker(accountIdle / 2)
	defer tick.Stop()
	for {
		select {
		case <-tick.C:
			l.owner.sweep()
		case <-ctx.Done():
			return nil
		}
	}
}

func (l *Limiter) stateOf(t *tenant.Tenant) *tenantState {
	if t.Local == nil {
		return l.stateByName(t.ID)
	}
	state, _ := t.Local.Limits.Load().(*tenantState)
	if state == nil || state.limiter != l {
		state = l.stateByName(t.ID)
		t.Local.Limits.Store(state)
	}
	return state
}

func (l *Limiter) stateByName(id string) *tenantState {
	l.mu.RLock()
	state := l.tenants[id]
	l.mu.RUnlock()
	if state != nil {
		return state
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.tenants[id] == nil {
		l.tenants[id] = &tenantState{limiter: l}
	}
	return l.tenants[id]
}

// Exhausted refuses a tenant that has no points or bytes to spare, so that its request need not be decoded.
func (l *Limiter) Exhausted(t *tenant.Tenant, backfill bool) *Refusal {
	if t.IsFull() {
		return Refuse(MaxStoredBytes, 30*time.Second,
			"tenant %s may store %d bytes and has %d; delete series, or have the limit raised or retention_days lowered",
			t.ID, t.Settings.MaxStoredBytes, t.StoredBytes)
	}
	if t.Settings.MaxPointsPerSecond == 0 {
		return nil
	}
	state := l.stateOf(t)
	state.mu.Lock()
	defer state.mu.Unlock()
	state.points.fill(t.Settings.MaxPointsPerSecond, l.clock.Mono())
	return state.afford(t, 1, backfill)
}

// Points lets in all the points of a batch, or none. Backfill leaves half of the burst to live data.
func (l *Limiter) Points(t *tenant.Tenant, batch []model.Series, points int, backfill bool) *Refusal {
	if t.Settings.MaxPointsPerSecond == 0 {
		return nil
	}
	state := l.stateOf(t)
	state.mu.Lock()
	defer state.mu.Unlock()
	now := l.clock.Mono()
	state.points.fill(t.Settings.MaxPointsPerSecond, now)
	if state.points.level-float64(points) < state.points.burst()*3/4 {
		state.busiest.age(now)
		sampleMetrics(&state.busiest, batch, func(s *model.Series) int { return len(s.Points) + len(s.Histograms) })
	}
	if refusal := state.afford(t, points, backfill); refusal != nil {
		return refusal
	}
	if backfill {
		state.points.borrow(float64(points))
		state.unreportedBackfill += points
	} else {
		state.points.level -= float64(points)
		state.unreported += points
	}
	if !state.reporting && state.worthReporting() {
		state.reporting = true
		go l.report(t, state)
	}
	return nil
}

// afford lets live data overdraw the bucket. So a tenant at its limit is mostly in
// debt, and is refused by Exhausted and not after each request has been decoded.
func (state *tenantState) afford(t *tenant.Tenant, points int, backfill bool) *Refusal {
	need := 1.0
	if backfill {
		need = min(float64(points)+state.points.burst()/2, state.points.burst()) + state.points.owed
	}
	if state.points.level >= need {
		return nil
	}
	return Refuse(MaxPoints, state.points.until(need),
		"tenant %s may write %s points a second and has used up its burst of %s; it is writing about %s a second%s",
		t.ID, number(state.points.rate), number(state.points.burst()), number(state.usage), blame(", most of them to", &state.busiest))
}

// TarpitDelay returns how long to keep a refusal from a sender whose body had so many bytes.
// It is zero unless the tenant is refused so often that its retries would become a load of their own.
func (l *Limiter) TarpitDelay(tenant string, bytes int64) time.Duration {
	state := l.stateByName(tenant)
	state.mu.Lock()
	defer state.mu.Unlock()
	state.refusals.fill(refusalsPerSecond, l.clock.Mono())
	state.refusals.level = max(state.refusals.level-1-float64(bytes)/bytesPerRefusal, -refusalsPerSecond*maxTarpitDelay.Seconds())
	return max(0, state.refusals.until(0))
}

func (state *tenantState) worthReporting() bool {
	return float64(state.unreported+state.unreportedBackfill) >= state.points.burst()/200
}

// report tells the quota owner what this intake has let in, and learns what the others have.
func (l *Limiter) report(t *tenant.Tenant, state *tenantState) {
	state.mu.Lock()
	defer state.mu.Unlock()
	for state.worthReporting() {
		c := quotaRequest{tenant: t.ID, generation: t.Generation, pointsRate: state.points.rate, points: state.unreported}
		c.backfillPoints, state.unreported, state.unreportedBackfill = state.unreportedBackfill, 0, 0
		state.mu.Unlock()
		g := l.ask(context.Background(), t, &c)
		state.mu.Lock()
		if state.points.rate == c.pointsRate {
			state.points.fill(c.pointsRate, l.clock.Mono())
			state.points.level = min(state.points.level, g.pointsLevel-float64(state.unreported))
			state.points.owed = max(state.points.owed, g.backfillOwed)
			state.usage = g.pointsUsage
		}
	}
	state.reporting = false
}

// seriesWithinLimits is Series by max_series and max_new_series_per_second.
func (l *Limiter) seriesWithinLimits(ctx context.Context, t *tenant.Tenant, fresh []model.Series) (allowed []byte, _ *Refusal) {
	c := l.seriesRequest(t)
	if c.maxSeries == 0 && c.seriesRate == 0 {
		return nil, nil
	}
	state := l.stateOf(t)
	now := l.clock.Mono()
	state.mu.Lock()
	state.growing.age(now)
	sampleMetrics(&state.growing, fresh, func(*model.Series) int { return 1 })
	refusal := state.refusal
	repeat := state.refusedUnder == t && now-state.refusedAt < refusalMemory
	state.mu.Unlock()
	if repeat {
		return make([]byte, len(fresh)), refusal
	}
	c.fresh, c.endedBefore = idsOf(fresh), EndedBefore(fresh, l.clock.Now())
	g := l.ask(ctx, t, &c)
	first := bytes.IndexByte(g.allowed, 0)
	if first < 0 {
		return nil, nil
	}
	// The quota owner has little time to have dropped series forgotten, and goes on without their room if that runs out.
	if !g.byRate && l.owner.containment != nil && l.owner.containment.MayRelease(ctx, t) {
		return g.allowed, Refuse(Unavailable, recountAfter,
			"tenant %s needs the room of the series that its rules drop, which is not free yet. Points of its existing series are stored", t.ID)
	}
	state.mu.Lock()
	defer state.mu.Unlock()
	refusal = refuseSeries(t, &g, blame("; the metric growing fastest is", &state.growing))
	if refusal.Final {
		refusal.Detail += "; the first series left out is " + fresh[first].Labels.WithoutHalf().String()
	} else {
		state.refusal = refusal
		state.refusedAt = now
		state.refusedUnder = t
	}
	return g.allowed, refusal
}

// SeriesWithHeadroom is Series by max_series alone, which the headroom raises or, if negative, lowers.
func (l *Limiter) SeriesWithHeadroom(ctx context.Context, t *tenant.Tenant, fresh []model.Series, headroom int) (allowed []byte) {
	c := l.seriesRequest(t)
	c.headroom = headroom
	c.seriesRate = 0
	c.fresh = idsOf(fresh)
	allowed = l.ask(ctx, t, &c).allowed
	l.allowMoved(ctx, t, fresh, allowed)
	return allowed
}

func idsOf(fresh []model.Series) []uint64 {
	ids := make([]uint64, len(fresh))
	for i := range fresh {
		ids[i] = fresh[i].ID.Lo
	}
	return ids
}

// seriesRequest relaxes the limits just after a resharding, when the series that have moved are counted twice.
func (l *Limiter) seriesRequest(t *tenant.Tenant) quotaRequest {
	s := &t.Settings
	c := quotaRequest{tenant: t.ID, generation: t.Generation, partitions: t.Layout.Partitions(), maxSeries: s.MaxSeries, seriesRate: s.MaxNewSeriesPerSecond, pointsRate: s.MaxPointsPerSecond}
	for _, span := range t.Layout.Spans[1:] {
		age := l.clock.Now().Sub(time.UnixMilli(span.End()))
		if span.Overlaps(l.clock.Now()) {
			c.maxSeries += s.MaxSeries
		}
		if age < reshardBurst {
			c.seriesRate = 0
		}
	}
	c.maxSeries = BesideFormerNames(c.maxSeries, t, l.clock.Now())
	return c
}

func refuseSeries(t *tenant.Tenant, g *quotaGrant, culprit string) *Refusal {
	if g.byRate {
		return Refuse(MaxNewSeries, 2*time.Second,
			"tenant %s may create %s series a second and has used up its burst; it is asking for about %s a second%s. Points of its existing series are stored",
			t.ID, number(t.Settings.MaxNewSeriesPerSecond), number(g.seriesUsage), culprit)
	}
	refusal := Refuse(MaxSeries, 10*time.Second,
		"tenant %s may have %d active series and has %d%s. Points of its existing series are stored",
		t.ID, t.Settings.MaxSeries, g.active, culprit)
	refusal.Final = t.Settings.OverSeriesLimit == tenant.Reject
	refusal.Estimate.total = refusal.Final
	return refusal
}

// owners lists the nodes that may keep a tenant's accounts, in the order in which they are asked.
func (l *Limiter) owners(t *tenant.Tenant) []rpc.NodeID {
	return slices.DeleteFunc(slices.Clone(l.placement.Replicas(t.Layout.First())), l.unresponsive)
}

// ask takes a quota request to the first of the tenant's quota owners that answers, and in the end to this node's own.
func (l *Limiter) ask(ctx context.Context, t *tenant.Tenant, c *quotaRequest) quotaGrant {
	owners := l.owners(t)
	for range owners {
		node := l.failed.firstHealthy(owners, l.clock.Mono())
		if node == 0 || node == l.network.Self() {
			break
		}
		if g, err := l.askNode(ctx, node, c); err == nil {
			return g
		}
		l.failed.add(node, l.clock.Mono())
	}
	return l.owner.decide(ctx, c)
}

func (l *Limiter) askNode(ctx context.Context, node rpc.NodeID, c *quotaRequest) (quotaGrant, error) {
	body, err := c.encode()
	if err != nil {
		return quotaGrant{}, err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), quotaTimeout)
	defer cancel()
	answer, err := l.network.Call(ctx, node, rpc.Control, methodQuota, body)
	if err != nil {
		return quotaGrant{}, err
	}
	var g quotaGrant
	err = g.decode(answer, len(c.fresh))
	return g, err
}

// sampleMetrics shows a few evenly spaced series of a batch to a table of top metrics.
func sampleMetrics(to *topMetrics, batch []model.Series, weight func(*model.Series) int) {
	const samples = 16
	step := len(batch)/samples + 1
	for i := rand.IntN(step); i < len(batch); i += step {
		to.add(batch[i].Labels.Get(model.MetricName), float64(step*weight(&batch[i])))
	}
}

func blame(lead string, s *topMetrics) string {
	if metric := s.worst(); metric != "" {
		return lead + " " + metric
	}
	return ""
}
