package containment

import (
	"context"
	"errors"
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
// With no metrics it asks for one number: the active series that are dropped.
type censusRequest struct {
	Tenant     string            `json:"tenant"`
	Partitions []model.Partition `json:"partitions"`
	Metrics    []string          `json:"metrics,omitempty"`
	// Rules stands for the tenant's metric_relabel_configs. A node that has others does not count.
	Rules uint64 `json:"rules"`
	// Forget, from cluster version 10, asks the leaders to forget the dropped series, and for the number of the others.
	Forget bool `json:"forget,omitempty"`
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
			part := censusRequest{q.Tenant, asked, q.Metrics, q.Rules, q.Forget}
			return rpc.CallJSON[census](ctx, s.cfg.Network, node, rpc.Write, methodCensus, part)
		},
		Take: func(asked []model.Partition, answer census) {
			for _, p := range asked {
				if len(answer[p]) == max(1, len(q.Metrics)) {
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
	if !ok || rulesSum(t) != q.Rules {
		return nil, errors.New("this node has other settings for the tenant")
	}
	if len(q.Metrics) == 0 {
		return s.countByScans(ctx, t, q), nil
	}
	var isKept func(model.Labels) (bool, error)
	var anyDropped bool
	if judge := s.judge(t); judge != nil {
		isKept = func(series model.Labels) (bool, error) {
			drops, err := judge.Drops(ctx, series)
			anyDropped = anyDropped || drops
			return !drops, err
		}
	}
	answer := census{}
	for _, p := range q.Partitions {
		sel := shard.Selection{Tenant: t.ID, Partitions: []model.Partition{p}, MinT: s.cfg.Clock.Now().Add(-limits.SeriesIdle).UnixMilli()}
		for _, metric := range q.Metrics {
			sel.Matchers = []*labels.Matcher{{Type: labels.MatchEqual, Name: model.MetricName, Value: metric}}
			n, err := s.cfg.CountActive(ctx, sel, isKept)
			if err != nil {
				delete(answer, p)
				break
			}
			answer[p] = append(answer[p], n)
		}
	}
	if anyDropped && s.mayForget() {
		go s.forgetPatiently(t)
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
}

// A scan looks for the dropped series of one tenant and partition. It may outlast the census that began it.
type scan struct {
	mu sync.Mutex
	// running is closed when the scan that is under way ends. It is nil if none is.
	running chan struct{}
	// The last result, the rules that it is for, and when it was found.
	count    int
	rules    relabel.Configs
	revision uint64
	at       time.Duration
}

func (s *Service) countByScans(ctx context.Context, t *tenant.Tenant, q censusRequest) census {
	answer := census{}
	for _, p := range q.Partitions {
		work := s.countDropped
		if q.Forget {
			if r, ok := s.cfg.Replicas.Get(p); !ok || !r.Status().Leading {
				continue
			}
			work = s.forgetInPartition
		}
		c := s.scans.get(scanKey{accountKey{t.ID, t.Generation}, p, q.Forget})
		// A result is renewed well before it is too old, so that a large tenant's census seldom has to wait.
		if _, ok := c.result(t, s.cfg.Clock.Mono()-scanLife/2); !ok {
			done := s.startScan(c, t, p, work)
			if _, ok := c.result(t, s.cfg.Clock.Mono()-scanLife); !ok {
				select {
				case <-done:
				case <-ctx.Done():
					return answer
				}
			}
		}
		if n, ok := c.result(t, s.cfg.Clock.Mono()-scanLife); ok {
			if q.Forget {
				n = s.kept(t, p, n)
			}
			answer[p] = []int{n}
		}
	}
	return answer
}

// result reports whether there is one for the tenant's rules that was found since some time.
func (c *scan) result(t *tenant.Tenant, since time.Duration) (count int, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.count, c.rules == t.Settings.MetricRelabelConfigs && c.revision == t.Revision && c.at >= since
}

// A scanWork finds a scan's result.
type scanWork func(context.Context, *tenant.Tenant, model.Partition) (int, error)

// startScan starts one unless one is under way, and returns a channel that is closed at its end.
func (s *Service) startScan(c *scan, t *tenant.Tenant, p model.Partition, work scanWork) <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.running != nil {
		return c.running
	}
	c.running = make(chan struct{})
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), scanLife/2)
		defer cancel()
		var n int
		err := s.cfg.Guard.Contain("count of dropped series", t.ID, func() (err error) {
			n, err = work(ctx, t, p)
			return err
		})
		c.mu.Lock()
		defer c.mu.Unlock()
		if err == nil {
			c.count, c.rules, c.revision, c.at = n, t.Settings.MetricRelabelConfigs, t.Revision, s.cfg.Clock.Mono()
		}
		close(c.running)
		c.running = nil
	}()
	return c.running
}

func (s *Service) countDropped(ctx context.Context, t *tenant.Tenant, p model.Partition) (int, error) {
	return s.cfg.CountActive(ctx, shard.Selection{Tenant: t.ID, Partitions: []model.Partition{p}}, s.isDropped(ctx, t))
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
