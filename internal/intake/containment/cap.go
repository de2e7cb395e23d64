package containment

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	methodAdmit rpc.Method = "containment.admit"

	admitTimeout = 2*censusTimeout + 200*time.Millisecond
	recountAfter = time.Second
	// An admitted series is in its shard within settleTime, unless its partition is in trouble.
	settleTime = 5 * time.Second
	// maxAdmitted bounds the series and the pools that an account takes on in one period.
	maxAdmitted = 1 << 18
)

// An admitRequest asks the node that keeps a tenant's account for new series. It carries the limits and the partitions,
// so that the node need not wait for the catalog.
type admitRequest struct {
	accountKey
	Partitions []model.Partition `json:"partitions"`
	// Rules is as in censusRequest.
	Rules uint64 `json:"rules"`
	// Series has the low halves of their IDs, by metric, and Limit is that of each metric. Both may be absent.
	Limit  int                 `json:"limit"`
	Series map[string][]uint64 `json:"series"`
	// Budgets, from cluster version 11, are the other pools that the series are in.
	Budgets []claim `json:"budgets,omitempty"`
}

// A claim asks a pool for room.
type claim struct {
	limits.Pool
	Limit  int      `json:"limit"`
	Series []uint64 `json:"series"`
}

type accountKey struct {
	Tenant     string `json:"tenant"`
	Generation uint64 `json:"generation"`
}

func poolOf(metric string) limits.Pool { return limits.Pool{Label: model.MetricName, Value: metric} }

// claims has the metrics first, in order, and then the budgets.
func (q *admitRequest) claims() (all []claim) {
	for _, metric := range slices.Sorted(maps.Keys(q.Series)) {
		all = append(all, claim{poolOf(metric), q.Limit, q.Series[metric]})
	}
	return append(all, q.Budgets...)
}

func newAdmitRequest(t *tenant.Tenant, now time.Time, fresh []model.Series) admitRequest {
	q := admitRequest{
		accountKey: accountKey{t.ID, t.Generation}, Partitions: t.Layout.Partitions(), Rules: rulesSum(t),
		Limit: limits.Relax(t.Settings.MaxSeriesPerMetric, t, now), Series: map[string][]uint64{},
	}
	positions := map[limits.Pool]int{}
	for _, s := range fresh {
		if q.Limit > 0 {
			metric := string(s.Labels.Get(model.MetricName))
			q.Series[metric] = append(q.Series[metric], s.ID.Lo)
		}
		for _, b := range t.Settings.SeriesBudgets {
			value := s.Labels.Get(b.Label)
			limit := b.Limit(value)
			if b.DryRun || limit == 0 {
				continue
			}
			pool := limits.Pool{Label: b.Label, Value: string(value)}
			i, ok := positions[pool]
			if !ok {
				i, positions[pool] = len(q.Budgets), len(q.Budgets)
				q.Budgets = append(q.Budgets, claim{Pool: pool, Limit: limits.Relax(limit, t, now)})
			}
			q.Budgets[i].Series = append(q.Budgets[i].Series, s.ID.Lo)
		}
	}
	return q
}

// OverCap returns which of some new series have no room, by ID.Lo, each with the pool that is full. One node decides
// for all intakes: the first of the owners that answers, or else this one.
func (s *Service) OverCap(
	ctx context.Context, t *tenant.Tenant, now time.Time, owners []rpc.NodeID, fresh []model.Series,
) map[uint64]limits.Pool {
	q := newAdmitRequest(t, now, fresh)
	claims := q.claims()
	if len(claims) == 0 {
		return nil
	}
	over, refused := map[uint64]limits.Pool{}, s.askOwner(ctx, owners, q)
	if len(q.Budgets) > 0 {
		for ; len(refused) >= 2; refused = refused[2:] {
			over[refused[0]] = claims[min(refused[1], uint64(len(claims)-1))].Pool
		}
		return over
	}
	for _, id := range refused {
		over[id] = limits.Pool{}
	}
	for _, c := range claims {
		for _, id := range c.Series {
			if _, ok := over[id]; ok {
				over[id] = c.Pool
			}
		}
	}
	return over
}

func (s *Service) askOwner(ctx context.Context, owners []rpc.NodeID, q admitRequest) []uint64 {
	self := s.cfg.Network.Self()
	for _, node := range owners {
		if node == self {
			break
		}
		asking, cancel := context.WithTimeout(ctx, admitTimeout)
		refused, err := rpc.CallJSON[[]uint64](asking, s.cfg.Network, node, rpc.Write, methodAdmit, q)
		cancel()
		if err == nil {
			return refused
		}
	}
	refused, _ := s.serveAdmit(ctx, self, q) // It never fails.
	return refused
}

// An account has an estimate for each pool that has had new series lately. Admissions raise it, and counts correct it.
type account struct {
	mu    sync.Mutex
	pools map[limits.Pool]*tally
	// rules are those by which the estimates leave out dropped series.
	rules uint64
	// admitted has the series of this period and of the last, which may be in no count yet. Asking again for one is free.
	admitted  [2]map[uint64]bool
	rotatedAt time.Duration
	// untrimmed has the room for dropped series of the metrics that trim has yet to see to. It is nil unless that is running.
	untrimmed map[string]int
}

type tally struct {
	estimate  int
	admitted  [2]int
	countedAt time.Duration
	// counting is closed when the census that is under way ends. It is nil if none is.
	counting chan struct{}
}

// serveAdmit returns the series that have no room. If the request has budgets, each is followed by the position of the
// full pool among its claims.
func (s *Service) serveAdmit(ctx context.Context, _ rpc.NodeID, q admitRequest) (refused []uint64, _ error) {
	a, claims := s.accounts.get(q.accountKey), q.claims()
	tallies := s.currentTallies(ctx, a, &q, claims)
	var order []uint64
	claimsOf := map[uint64][]int{}
	for i, c := range claims {
		for _, id := range c.Series {
			if claimsOf[id] == nil {
				order = append(order, id)
			}
			if !slices.Contains(claimsOf[id], i) {
				claimsOf[id] = append(claimsOf[id], i)
			}
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	isFull := func(i int) bool { return tallies[i].estimate >= claims[i].Limit }
	for _, id := range order {
		own := claimsOf[id]
		switch full := slices.IndexFunc(own, isFull); {
		case a.admitted[0][id] || a.admitted[1][id]:
		case full < 0:
			a.admitted[0][id] = true
			for _, i := range own {
				tallies[i].admitted[0]++
				tallies[i].estimate++
			}
		case len(q.Budgets) > 0:
			refused = append(refused, id, uint64(own[full]))
		default:
			refused = append(refused, id)
		}
	}
	s.trim(a, q, tallies)
	return refused, nil
}

// currentTallies returns the tally of each claim, once those that are stale have been counted. The account is not locked
// during a census, since a budget by host has as many pools as the tenant has senders.
func (s *Service) currentTallies(ctx context.Context, a *account, q *admitRequest, claims []claim) (tallies []*tally) {
	count := censusRequest{Tenant: q.Tenant, Partitions: q.Partitions, Rules: q.Rules}
	counted, awaited := make(chan struct{}), map[chan struct{}]bool{}
	var stale []*tally
	a.mu.Lock()
	now := s.cfg.Clock.Mono()
	if a.pools == nil || a.rules != q.Rules || len(a.pools) >= maxAdmitted {
		a.pools, a.rules, a.admitted, a.rotatedAt = map[limits.Pool]*tally{}, q.Rules, [2]map[uint64]bool{{}}, now
	}
	a.rotate(now)
	for _, c := range claims {
		m, known := a.pools[c.Pool]
		if !known {
			m = &tally{countedAt: now}
			a.pools[c.Pool] = m
		}
		tallies = append(tallies, m)
		switch {
		case m.counting != nil:
			awaited[m.counting] = true
		case known && m.countedAt >= max(a.rotatedAt, now-recountAfter):
		case c.Label == model.MetricName:
			m.counting, stale, count.Metrics = counted, append(stale, m), append(count.Metrics, c.Value)
		default:
			m.counting, stale, count.Pools = counted, append(stale, m), append(count.Pools, c.Pool)
		}
	}
	a.mu.Unlock()
	if len(stale) > 0 {
		// Other requests wait for this census, so it must not end with this one.
		found := s.takeCensus(context.WithoutCancel(ctx), count)
		a.correct(stale, found, len(found) == len(q.Partitions), s.cfg.Clock.Mono())
		close(counted)
	}
	for ended := range awaited {
		<-ended
	}
	return tallies
}

// rotate begins a new period if the last is over, and forgets the pools that are idle.
func (a *account) rotate(now time.Duration) {
	periods := min((now-a.rotatedAt)/settleTime, 2)
	if len(a.admitted[0]) >= maxAdmitted {
		periods = max(periods, 1)
	}
	for range periods {
		a.admitted, a.rotatedAt = [2]map[uint64]bool{{}, a.admitted[0]}, now
		maps.DeleteFunc(a.pools, func(_ limits.Pool, m *tally) bool {
			m.admitted = [2]int{0, m.admitted[0]}
			return m.counting == nil && now-m.countedAt > idleTime
		})
	}
}

// correct brings estimates in line with a census. One that lacks a partition can only raise them.
func (a *account) correct(tallies []*tally, counted census, isWhole bool, now time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for i, m := range tallies {
		total := 0
		for _, counts := range counted {
			total += counts[i]
		}
		m.estimate, m.countedAt, m.counting = max(m.estimate, total), now, nil
		if isWhole {
			m.estimate = min(m.estimate, total+m.admitted[0]+m.admitted[1])
		}
	}
}
