package containment

import (
	"context"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A home is one of tenant.Layout.Homes. A nil one counts every series wherever it is.
type home struct {
	At int64 `json:"at"`
	// ShardSize tells whether the node that counts knows of the same reshardings as the one that asks.
	ShardSize int `json:"shard_size"`
}

// homesOf returns at least one home. A pool has as many series as the largest of their counts.
func (s *Service) homesOf(t *tenant.Tenant, now time.Time) (homes []*home) {
	if s.writesV11() {
		return []*home{nil}
	}
	for _, at := range t.Layout.Homes(now) {
		homes = append(homes, &home{at, t.Layout.ShardSize()})
	}
	return homes
}

func (h *home) fits(t *tenant.Tenant) bool { return h == nil || h.ShardSize == t.Layout.ShardSize() }

func (h *home) in(t *tenant.Tenant) *shard.Home {
	if h == nil || t.Layout.Fixed() {
		return nil
	}
	return &shard.Home{Route: t.Layout.Route, At: h.At}
}

// inForce returns a cap or a budget as it applies now.
func (s *Service) inForce(limit int, t *tenant.Tenant, now time.Time) int {
	return limits.BesideFormerNames(s.besideV11(limit, t, now), t, now)
}

// countPools returns the series of each of a request's pools, and whether every partition was counted.
func (s *Service) countPools(ctx context.Context, q censusRequest, homes []*home) (totals []int, isWhole bool) {
	if len(homes) == 0 {
		homes = []*home{nil}
	}
	found := make([]census, len(homes))
	var all sync.WaitGroup
	for i, h := range homes {
		inHome := q
		inHome.Home = h
		all.Go(func() { found[i] = s.takeCensus(ctx, inHome) })
	}
	all.Wait()
	totals, isWhole = make([]int, q.numbers()), true
	for _, counted := range found {
		isWhole = isWhole && len(counted) == len(q.Partitions)
		for i := range totals {
			total := 0
			for _, counts := range counted {
				total += counts[i]
			}
			totals[i] = max(totals[i], total)
		}
	}
	return totals, isWhole
}
