package containment

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/scatter"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/tenant/relabel"
)

const (
	methodCensus rpc.Method = "containment.census"

	censusHedge   = 50 * time.Millisecond
	censusTimeout = 400 * time.Millisecond
	// Finding the dropped series takes a look at all of a tenant's, so the result is used for scanLife.
	scanLife = 10 * time.Second
)

// A censusRequest asks how many active series of each metric some partitions have, without the dropped ones.
// With no metrics or pools it asks for one number: the active series that are dropped.
type censusRequest struct {
	Tenant     string            `json:"tenant"`
	Partitions []model.Partition `json:"partitions"`
	Metrics    []string          `json:"metrics,omitempty"`
	// Pools, from cluster version 11, are counted after the Metrics.
	Pools []limits.Pool `json:"pools,omitempty"`
	// Rules stands for the tenant's metric_relabel_configs. A node that has others does not count.
	Rules uint64 `json:"rules"`
	// Home, from cluster version 12, has the pools counted without the series that the layout of that time puts elsewhere.
	Home *home `json:"home,omitempty"`
	// EndedBefore is as in shard.Selection.
	EndedBefore int64 `json:"ended_before,omitempty"`
	// Forget, from cluster version 10, asks the leaders to forget the dropped series, and for the number of the others.
	Forget bool `json:"forget,omitempty"`
	// Spares, from cluster version 11, narrows that. A partition keeps as many dropped series as Spared says, or all if
	// that does not name it, and also answers how many it has kept. Metrics may name one, whose series alone are meant.
	Spares bool                    `json:"spares,omitempty"`
	Spared map[model.Partition]int `json:"spared,omitempty"`
}

// numbers is how many a partition answers.
func (q *censusRequest) numbers() int {
	if q.Spares {
		return droppedLeft + 1
	}
	return max(1, len(q.Metrics)+len(q.Pools))
}

func rulesSum(t *tenant.Tenant) uint64 {
	return xxh3.HashString(string(t.Settings.MetricRelabelConfigs))
}

// A census has those numbers for the partitions that could be counted.
type census map[model.Partition][]int

// takeCensus asks one replica of each of a tenant's partitions.
func (s *Service) takeCensus(ctx context.Context, q censusRequest) census {
	ctx, cancel := context.WithTimeout(ctx, censusTimeout)
	defer cancel()
	all := census{}
	scatter.Gather[model.Partition, census]{
		Replicas: s.cfg.Catalog.Replicas,
		Ask: func(ctx context.Context, node rpc.NodeID, asked []model.Partition) (census, error) {
			part := q
			part.Partitions = asked
			return rpc.CallJSON[census](ctx, s.cfg.Network, node, rpc.Write, methodCensus, part)
		},
		Take: func(asked []model.Partition, answer census) {
			for _, p := range asked {
				if len(answer[p]) == q.numbers() {
					all[p] = answer[p]
				}
			}
		},
		Quality: func(p model.Partition) scatter.Quality { return scatter.QualityOf(all[p] != nil, all[p] != nil) },
		Hedge:   censusHedge,
	}.Run(ctx, q.Partitions)
	return all
}

func (s *Service) serveCensus(ctx context.Context, _ rpc.NodeID, q censusRequest) (census, error) {
	t, ok := s.cfg.Catalog.Tenant(q.Tenant)
	if !ok || rulesSum(t) != q.Rules || !q.Home.fits(t) {
		return nil, errors.New("this node has other settings for the tenant")
	}
	q.Partitions = s.cfg.CatchUp.Current(ctx, q.Partitions, censusTimeout/2)
	if q.Forget && s.mayForget() {
		return s.forgetByScans(ctx, t, q), nil
	}
	var pools []limits.Pool
	for _, metric := range q.Metrics {
		pools = append(pools, poolOf(metric))
	}
	if pools = append(pools, q.Pools...); len(pools) == 0 {
		return s.countByScans(ctx, t, q), nil
	}
	var isKept func(model.Labels) (bool, error)
	if judge := s.judge(t); judge != nil {
		isKept = func(series model.Labels) (bool, error) {
			drops, err := judge.Drops(ctx, series)
			return !drops, err
		}
	}
	answer := census{}
	for _, p := range q.Partitions {
		sel := shard.Selection{Tenant: t.ID, Partitions: []model.Partition{p}, MinT: s.cfg.Clock.Now().Add(-limits.SeriesIdle).UnixMilli()}
		sel.Home, sel.EndedBefore = q.Home.in(t), q.EndedBefore
		for _, pool := range pools {
			sel.Matchers = []*labels.Matcher{{Type: labels.MatchEqual, Name: pool.Label, Value: pool.Value}}
			n, err := s.cfg.CountActive(ctx, sel, isKept)
			if err != nil {
				delete(answer, p)
				break
			}
			answer[p] = append(answer[p], n)
		}
	}
	return answer, nil
}

// Dropped counts a tenant's active series that its metric_relabel_configs drop.
func (s *Service) Dropped(ctx context.Context, id string) (total int) {
	t, ok := s.cfg.Catalog.Tenant(id)
	if !ok || t.Settings.MetricRelabelConfigs == "" {
		return 0
	}
	for _, counts := range s.takeCensus(ctx, censusRequest{Tenant: id, Partitions: t.Layout.Partitions(), Rules: rulesSum(t)}) {
		total += counts[0]
	}
	return total
}

type scanKey struct {
	accountKey
	partition model.Partition
	forget    bool
	metric    string // empty for all
}

// A scan looks for the dropped series of one tenant and partition. It may outlast the census that began it.
type scan struct {
	mu sync.Mutex
	// running is closed when the scan that is under way ends. It is nil if none is.
	running chan struct{}
	// The last result, the rules that it is for, and when it was found. A count has no ids, and a list loses those that
	// are forgotten.
	scanResult
	rules    relabel.Configs
	revision uint64
	at       time.Duration
	// forgetting counts the calls of ForgetSeries that are under way, and foreseen is how many active series they will leave.
	forgetting, foreseen int
	// leaving has the series that were sent to be forgotten while a scan could still find them.
	leaving map[model.SeriesID]bool
}

type scanResult struct {
	count int
	ids   []model.SeriesID
}

func (s *Service) countByScans(ctx context.Context, t *tenant.Tenant, q censusRequest) census {
	answer := census{}
	for _, p := range q.Partitions {
		c := s.scans.get(scanKey{accountKey: accountKey{t.ID, t.Generation}, partition: p})
		if s.awaitScan(ctx, c, t, func(ctx context.Context) (found scanResult, err error) {
			found.count, err = s.cfg.CountActive(ctx, shard.Selection{Tenant: t.ID, Partitions: []model.Partition{p}}, s.isDropped(ctx, t))
			return found, err
		}) {
			c.mu.Lock()
			answer[p] = []int{c.count}
			c.mu.Unlock()
		}
	}
	return answer
}

// awaitScan reports whether a scan has a result that can be used. That is renewed well before it is too old, so that a
// large tenant's census seldom has to wait.
func (s *Service) awaitScan(ctx context.Context, c *scan, t *tenant.Tenant, work scanWork) bool {
	if !c.hasResult(t, s.cfg.Clock.Mono()-scanLife/2) && ctx.Err() == nil {
		if done := s.startScan(c, t, work); !c.hasResult(t, s.cfg.Clock.Mono()-scanLife) {
			select {
			case <-done:
			case <-ctx.Done():
			}
		}
	}
	return c.hasResult(t, s.cfg.Clock.Mono()-scanLife)
}

// hasResult reports whether there is one for the tenant's rules that was found since some time.
func (c *scan) hasResult(t *tenant.Tenant, since time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.rules == t.Settings.MetricRelabelConfigs && c.revision == t.Revision && c.at >= since
}

// A scanWork finds a scan's result.
type scanWork func(context.Context) (scanResult, error)

// startScan starts one unless one is under way, and returns a channel that is closed at its end.
func (s *Service) startScan(c *scan, t *tenant.Tenant, work scanWork) <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.running != nil {
		return c.running
	}
	c.running = make(chan struct{})
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), scanLife/2)
		defer cancel()
		var found scanResult
		err := s.cfg.Guard.Contain("count of dropped series", t.ID, func() (err error) {
			found, err = work(ctx)
			return err
		})
		c.mu.Lock()
		defer c.mu.Unlock()
		if err == nil {
			// The new list may still have the series that have left the old one since.
			found.ids = slices.DeleteFunc(found.ids, func(id model.SeriesID) bool { return c.leaving[id] })
			c.scanResult, c.rules, c.revision, c.at = found, t.Settings.MetricRelabelConfigs, t.Revision, s.cfg.Clock.Mono()
		}
		close(c.running)
		if c.running = nil; c.forgetting == 0 {
			c.leaving = nil
		}
	}()
	return c.running
}

// isDropped picks the series that a tenant's rules keep from being written.
func (s *Service) isDropped(ctx context.Context, t *tenant.Tenant) func(model.Labels) (bool, error) {
	judge := s.judge(t)
	recorded := sync.OnceValue(func() map[string]bool { return s.cfg.Recorded(t.ID) })
	return func(series model.Labels) (bool, error) {
		if judge == nil {
			return false, nil
		}
		drops, err := judge.Drops(ctx, series)
		return drops && !recorded()[string(series.Get(model.MetricName))], err
	}
}
