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
	methodAdmit   rpc.Method = "containment.admit"
	methodAreFull rpc.Method = "containment.are_full"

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
	// EndedBefore is limits.EndedBefore for the series.
	EndedBefore int64 `json:"ended_before,omitempty"`
	// Homes is absent from a request of the last release.
	Homes []*home `json:"homes,omitempty"`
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

// A periodKey gives a backlog accounts of its own, in which the series that had ended by its time take no room. Series that
// are about current share one, although their EndedBefore may differ by a step.
type periodKey struct {
	accountKey
	endedBefore int64
}

func (s *Service) accountOf(q *admitRequest) *account {
	const aboutCurrent = limits.SeriesIdle + time.Minute
	key := periodKey{accountKey: q.accountKey}
	if s.cfg.Clock.Now().Sub(time.UnixMilli(q.EndedBefore)) > aboutCurrent {
		key.endedBefore = q.EndedBefore
	}
	return s.accounts.get(key)
}

func poolOf(metric string) limits.Pool { return limits.Pool{Label: model.MetricName, Value: metric} }

// claims has the metrics first, in order, and then the budgets.
func (q *admitRequest) claims() (all []claim) {
	for _, metric := range slices.Sorted(maps.Keys(q.Series)) {
		all = append(all, claim{poolOf(metric), q.Limit, q.Series[metric]})
	}
	return append(all, q.Budgets...)
}

func (s *Service) emptyAdmitRequest(t *tenant.Tenant, now time.Time) admitRequest {
	return admitRequest{
		accountKey: accountKey{t.ID, t.Generation}, Partitions: t.Layout.Partitions(), Rules: rulesSum(t), Homes: s.homesOf(t, now),
		Limit: s.inForce(t.Settings.MaxSeriesPerMetric, t, now), Series: map[string][]uint64{},
	}
}

func (s *Service) newAdmitRequest(t *tenant.Tenant, now time.Time, fresh []model.Series) admitRequest {
	q := s.emptyAdmitRequest(t, now)
	q.EndedBefore = limits.EndedBefore(fresh, now)
	positions := map[limits.Pool]int{}
	for _, series := range fresh {
		if q.Limit > 0 {
			metric := string(series.Labels.Get(model.MetricName))
			q.Series[metric] = append(q.Series[metric], series.ID.Lo)
		}
		for _, b := range t.Settings.SeriesBudgets {
			value := series.Labels.Get(b.Label)
			limit := b.Limit(value)
			if b.DryRun || limit == 0 {
				continue
			}
			pool := limits.Pool{Label: b.Label, Value: string(value)}
			i, ok := positions[pool]
			if !ok {
				i, positions[pool] = len(q.Budgets), len(q.Budgets)
				q.Budgets = append(q.Budgets, claim{Pool: pool, Limit: s.inForce(limit, t, now)})
			}
			q.Budgets[i].Series = append(q.Budgets[i].Series, series.ID.Lo)
		}
	}
	return q
}

// OverCap returns which of some new series have no room, by ID.Lo, each with the pool that is full. One node decides
// for all intakes: the first of the owners that answers, or else this one.
func (s *Service) OverCap(
	ctx context.Context, t *tenant.Tenant, now time.Time, owners []rpc.NodeID, fresh []model.Series,
) map[uint64]limits.Pool {
	q := s.newAdmitRequest(t, now, fresh)
	claims := q.claims()
	if len(claims) == 0 {
		return nil
	}
	over, refused := map[uint64]limits.Pool{}, askOwner(ctx, s, owners, methodAdmit, s.serveAdmit, q)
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

// AreFull reports whether a count shows each of some pools to have all that it may. It asks the node that OverCap does.
func (s *Service) AreFull(ctx context.Context, t *tenant.Tenant, now time.Time, owners []rpc.NodeID, pools []limits.Pool, endedBefore int64) bool {
	q := s.emptyAdmitRequest(t, now)
	q.EndedBefore = endedBefore
	for _, p := range pools {
		if p.Label == model.MetricName {
			q.Series[p.Value] = nil
		}
		for _, b := range t.Settings.SeriesBudgets {
			if b.Label == p.Label {
				q.Budgets = append(q.Budgets, claim{Pool: p, Limit: s.inForce(b.Limit([]byte(p.Value)), t, now)})
			}
		}
	}
	return askOwner(ctx, s, owners, methodAreFull, s.serveAreFull, q)
}

func askOwner[Answer any](
	ctx context.Context, s *Service, owners []rpc.NodeID, m rpc.Method,
	serve func(context.Context, rpc.NodeID, admitRequest) (Answer, error), q admitRequest,
) Answer {
	self := s.cfg.Network.Self()
	for _, node := range owners {
		if node == self {
			break
		}
		asking, cancel := context.WithTimeout(ctx, admitTimeout)
		answer, err := rpc.CallJSON[Answer](asking, s.cfg.Network, node, rpc.Write, m, q)
		cancel()
		if err == nil {
			return answer
		}
	}
	answer, _ := serve(ctx, self, q) // It never fails.
	return answer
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
	// censuses rises whenever one may begin.
	censuses uint64
	// untrimmed has the room for dropped series of the metrics that trim has yet to see to. It is nil unless that is running.
	untrimmed map[string]int
}

type tally struct {
	estimate  int
	admitted  [2]int
	countedAt time.Duration
	// stored is what a census found at storedAt, without any series on their way. census numbers the latest that has ended.
	stored   int
	storedAt time.Duration
	census   uint64
	// counting is closed when the census that is under way ends. It is nil if none is.
	counting chan struct{}
}

// serveAdmit returns the series that have no room. If the request has budgets, each is followed by the position of the
// full pool among its claims.
func (s *Service) serveAdmit(ctx context.Context, _ rpc.NodeID, q admitRequest) (refused []uint64, _ error) {
	a, claims := s.accountOf(&q), q.claims()
	tallies := s.currentTallies(ctx, a, &q, claims, func(*tally, claim) bool { return false })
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

// serveAreFull counts again the pools that no count has shown to be full, since the series that fill them may have been
// stored only just now. A census that was under way already may have missed those, so it takes up to two.
func (s *Service) serveAreFull(ctx context.Context, _ rpc.NodeID, q admitRequest) (areFull bool, _ error) {
	a, claims := s.accountOf(&q), q.claims()
	a.mu.Lock()
	earlier := a.censuses
	a.mu.Unlock()
	mayHaveFilled := func(m *tally, c claim) bool { return m.stored < c.Limit && m.census <= earlier }
	s.currentTallies(ctx, a, &q, claims, mayHaveFilled)
	tallies := s.currentTallies(ctx, a, &q, claims, mayHaveFilled)
	a.mu.Lock()
	defer a.mu.Unlock()
	for i, m := range tallies {
		if m.stored < claims[i].Limit {
			return false, nil
		}
	}
	return true, nil
}

// currentTallies returns the tally of each claim, once those that are old or in doubt have been counted. The account is not
// locked during a census, since a budget by host has as many pools as the tenant has senders.
func (s *Service) currentTallies(ctx context.Context, a *account, q *admitRequest, claims []claim, isInDoubt func(*tally, claim) bool) (tallies []*tally) {
	count := censusRequest{Tenant: q.Tenant, Partitions: q.Partitions, Rules: q.Rules, EndedBefore: q.EndedBefore}
	counted, awaited := make(chan struct{}), map[chan struct{}]bool{}
	var stale []*tally
	a.mu.Lock()
	now := s.cfg.Clock.Mono()
	if a.pools == nil || a.rules != q.Rules || len(a.pools) >= maxAdmitted {
		a.pools, a.rules, a.admitted, a.rotatedAt = map[limits.Pool]*tally{}, q.Rules, [2]map[uint64]bool{{}}, now
	}
	a.rotate(now)
	a.censuses++
	number := a.censuses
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
		case known && m.countedAt >= max(a.rotatedAt, now-recountAfter) && !isInDoubt(m, c):
		case c.Label == model.MetricName:
			m.counting, stale, count.Metrics = counted, append(stale, m), append(count.Metrics, c.Value)
		default:
			m.counting, stale, count.Pools = counted, append(stale, m), append(count.Pools, c.Pool)
		}
	}
	a.mu.Unlock()
	if len(stale) > 0 {
		// Other requests wait for this census, so it must not end with this one.
		totals, isWhole := s.countPools(context.WithoutCancel(ctx), count, q.Homes)
		a.correct(stale, totals, isWhole, number, s.cfg.Clock.Mono())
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
func (a *account) correct(tallies []*tally, totals []int, isWhole bool, census uint64, now time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for i, m := range tallies {
		total := totals[i]
		m.estimate, m.countedAt, m.census, m.counting = max(m.estimate, total), now, census, nil
		// A burst may make a census late now and then, and that must not keep its senders from hearing that the pool is full.
		if isWhole || total >= m.stored || now-m.storedAt > 2*settleTime {
			m.stored, m.storedAt = total, now
		}
		if isWhole {
			m.estimate = min(m.estimate, total+m.admitted[0]+m.admitted[1])
		}
	}
}
