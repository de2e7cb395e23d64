package containment

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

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
	// maxAdmitted bounds the series and the metrics that an account takes on in one period.
	maxAdmitted = 1 << 18
)

// An admitRequest asks the node that keeps a tenant's account for new series. It carries the limit and the partitions,
// so that the node need not wait for the catalog.
type admitRequest struct {
	accountKey
	Partitions []model.Partition `json:"partitions"`
	Limit      int               `json:"limit"`
	// Rules is as in censusRequest.
	Rules uint64 `json:"rules"`
	// Series has the low halves of their IDs, by metric.
	Series map[string][]uint64 `json:"series"`
}

type accountKey struct {
	Tenant     string `json:"tenant"`
	Generation uint64 `json:"generation"`
}

// OverCap returns which of some new series their metrics have no room for, by ID.Lo. One node decides for all intakes:
// the first of the owners that answers, or else this one.
func (s *Service) OverCap(
	ctx context.Context, t *tenant.Tenant, limit int, owners []rpc.NodeID, fresh []model.Series,
) map[uint64]bool {
	q := admitRequest{accountKey{t.ID, t.Generation}, t.Layout.Partitions(), limit, rulesSum(t), map[string][]uint64{}}
	for i := range fresh {
		metric := string(fresh[i].Labels.Get(model.MetricName))
		q.Series[metric] = append(q.Series[metric], fresh[i].ID.Lo)
	}
	over := map[uint64]bool{}
	for _, id := range s.askOwner(ctx, owners, q) {
		over[id] = true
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

// An account has an estimate for each metric that has had new series lately. Admissions raise it, and counts correct it.
type account struct {
	// mu is held during a census.
	mu      sync.Mutex
	metrics map[string]*tally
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
}

func (s *Service) serveAdmit(ctx context.Context, _ rpc.NodeID, q admitRequest) (refused []uint64, _ error) {
	a := s.accounts.get(q.accountKey)
	a.mu.Lock()
	defer a.mu.Unlock()
	now := s.cfg.Clock.Mono()
	if a.metrics == nil || a.rules != q.Rules || len(a.metrics) >= maxAdmitted {
		a.metrics, a.rules, a.admitted, a.rotatedAt = map[string]*tally{}, q.Rules, [2]map[uint64]bool{{}}, now
	}
	a.rotate(now)
	stale := slices.DeleteFunc(slices.Collect(maps.Keys(q.Series)), func(metric string) bool {
		m := a.metrics[metric]
		return m != nil && m.countedAt >= max(a.rotatedAt, now-recountAfter)
	})
	if len(stale) > 0 {
		counted := s.takeCensus(ctx, censusRequest{Tenant: q.Tenant, Partitions: q.Partitions, Metrics: stale, Rules: q.Rules})
		a.correct(stale, counted, len(counted) == len(q.Partitions), s.cfg.Clock.Mono())
	}
	for metric, ids := range q.Series {
		m := a.metrics[metric]
		for _, id := range ids {
			switch {
			case a.admitted[0][id] || a.admitted[1][id]:
			case m.estimate >= q.Limit:
				refused = append(refused, id)
			default:
				a.admitted[0][id] = true
				m.admitted[0]++
				m.estimate++
			}
		}
	}
	s.trim(a, q)
	return refused, nil
}

// rotate begins a new period if the last is over, and forgets the metrics that are idle.
func (a *account) rotate(now time.Duration) {
	periods := min((now-a.rotatedAt)/settleTime, 2)
	if len(a.admitted[0]) >= maxAdmitted {
		periods = max(periods, 1)
	}
	for range periods {
		a.admitted, a.rotatedAt = [2]map[uint64]bool{{}, a.admitted[0]}, now
		maps.DeleteFunc(a.metrics, func(_ string, m *tally) bool {
			m.admitted = [2]int{0, m.admitted[0]}
			return now-m.countedAt > idleTime
		})
	}
}

// correct brings estimates in line with a census. One that lacks a partition can only raise them.
func (a *account) correct(metrics []string, counted census, isWhole bool, now time.Duration) {
	for i, metric := range metrics {
		m := a.metrics[metric]
		if m == nil {
			m = &tally{}
			a.metrics[metric] = m
		}
		total := 0
		for _, counts := range counted {
			total += counts[i]
		}
		m.estimate, m.countedAt = max(m.estimate, total), now
		if isWhole {
			m.estimate = min(m.estimate, total+m.admitted[0]+m.admitted[1])
		}
	}
}
