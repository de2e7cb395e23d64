package containment

import (
	"context"
	"sync/atomic"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

func (s *Service) mayForget() bool { return s.cfg.Replicas != nil }

// Release has the shards forget the series that a tenant's metric_relabel_configs drop. Given how many were active in each
// partition, it returns how many of those no longer count. It does nothing, and is not ok, on a node without replicas.
func (s *Service) Release(ctx context.Context, id string, active map[model.Partition]int) (released int, ok bool) {
	if !s.mayForget() {
		return 0, false
	}
	if t, ok := s.cfg.Catalog.Tenant(id); ok && t.Settings.MetricRelabelConfigs != "" {
		for p, kept := range s.forgetDropped(ctx, t) {
			released += max(0, active[p]-kept[0])
		}
	}
	return released, true
}

func (s *Service) forgetDropped(ctx context.Context, t *tenant.Tenant) (kept census) {
	return s.takeCensus(ctx, censusRequest{Tenant: t.ID, Partitions: t.Layout.Partitions(), Rules: rulesSum(t), Forget: true})
}

// forgetPatiently goes on for a while if a leader is missing, or has yet to hear of the rules.
func (s *Service) forgetPatiently(t *tenant.Tenant) {
	ctx, cancel := context.WithTimeout(context.Background(), scanLife/2)
	defer cancel()
	for len(s.forgetDropped(ctx, t)) < len(t.Layout.Partitions()) && clock.Sleep(ctx, censusTimeout) {
	}
}

// forgetInPartition returns how many active series will be left. It does not wait for the log, or a slow disk would cost
// a tenant that rejects what is over its limit the series for which it has just made room.
func (s *Service) forgetInPartition(ctx context.Context, t *tenant.Tenant, p model.Partition) (int, error) {
	r, ok := s.cfg.Replicas.Get(p)
	if !ok {
		return 0, multiraft.ErrNoReplica
	}
	ids, err := s.cfg.ListActive(ctx, shard.Selection{Tenant: t.ID, Partitions: []model.Partition{p}}, s.isDropped(ctx, t))
	if err != nil {
		return 0, err
	}
	left, underWay := max(0, r.Shard().Active(t.ID)-len(ids)), s.forgettingIn(t, p)
	underWay.Add(1)
	go func() {
		defer underWay.Add(-1)
		ctx, cancel := context.WithTimeout(context.Background(), scanLife/2)
		defer cancel()
		_ = r.ForgetSeries(ctx, t.ID, ids) // Those that stay count again, until the next scan finds them.
	}()
	return left, nil
}

func (s *Service) forgettingIn(t *tenant.Tenant, p model.Partition) *atomic.Int32 {
	return s.forgetting.get(scanKey{accountKey{t.ID, t.Generation}, p, true})
}

// kept is what forgetInPartition foresaw while its entries are on their way, and the shard's own count afterwards.
func (s *Service) kept(t *tenant.Tenant, p model.Partition, foreseen int) int {
	if r, ok := s.cfg.Replicas.Get(p); ok && s.forgettingIn(t, p).Load() == 0 {
		return r.Shard().Active(t.ID)
	}
	return foreseen
}
