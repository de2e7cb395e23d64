package regions

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/maintenance/leadercall"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

// This file has the old cluster's part in a takeover, and what both do. takeover.go has the new one's.

const (
	methodFence  rpc.Method = "regions.fence"
	methodOldest rpc.Method = "regions.oldest_in_gap"
	fenceTimeout            = 3 * time.Second
)

// Yield answers a yieldRequest.
func (s *Source) Yield(ctx context.Context, body []byte) ([]byte, error) {
	var r yieldRequest
	if err := s.decode(body, &r, &r.Cluster); err != nil {
		return nil, err
	} else if len(r.Tenants) == 0 {
		return nil, refusef("the request names no tenant")
	}
	c := s.cfg.Catalog
	// This is asked first, so that the yield is sure to have taken an epoch.
	answer := yieldAnswer{Fenced: !c.Versions().Current.WritesV11(), Partitions: map[string][]model.Partition{}}
	answer.Recorded, answer.Bequests = map[string]map[string]time.Duration{}, map[string]catalog.Bequest{}
	if err := c.ChangeRegions(ctx, catalog.RegionChange{Peer: r.From, Yield: yieldsFor(c, r.Tenants)}); err != nil {
		return nil, err
	}
	var yielded []*tenant.Tenant
	asked := map[string]catalog.Yield{}
	for _, y := range r.Tenants {
		if t, ok := c.Tenant(y.Tenant); ok && t.Generation == y.Generation && t.Region.Standby {
			yielded, asked[t.ID] = append(yielded, t), y
		}
	}
	if err := s.cfg.applyAll(ctx, c.LackedRevocations(r.Revoked, r.All, func(id string) bool { return id == "" || asked[id].Tenant != "" })); err != nil {
		return nil, err
	}
	unfenced, copiedAsOf := s.cfg.fence(ctx, yielded), map[string]int64{}
	for _, t := range yielded {
		y := asked[t.ID]
		if unfenced[t.ID] {
			continue
		}
		answer.Partitions[t.ID], answer.Bequests[t.ID], copiedAsOf[t.ID] = s.partitionsOf(t), c.Bequest(y), y.Copied.AsOf
		if reaches := s.cfg.Records.editedSince(t, y.Copied.AsOf); len(reaches) > 0 {
			answer.Recorded[t.ID] = reaches
		}
		if r.All {
			copiedAsOf[""] = y.Copied.AsOf
		}
	}
	answer.Tokens, answer.Revoked = c.TokensMadeSince(copiedAsOf), revocationsFor(c, r.All)
	answer.Makers = c.Makers(func(id string) bool { return id == "" || answer.Partitions[id] != nil })
	if len(answer.Partitions) > 0 {
		s.cfg.Logger.Warn("tenants have been promoted in another cluster, and are standbys here from now on", "tenants", len(answer.Partitions))
	}
	return pack(answer)
}

// revocationsFor leaves out the people unless the clusters share all tenants.
func revocationsFor(c *catalog.Catalog, sharesAll bool) catalog.Revocations {
	revoked := c.Revocations()
	if !sharesAll {
		revoked.People = nil
	}
	return revoked
}

// applyAll makes changes that do not depend on each other. It passes over those that the catalog has a later edit for.
func (cfg *Config) applyAll(ctx context.Context, changes []catalog.Change) error {
	var all errgroup.Group
	all.SetLimit(changesAtOnce)
	for _, change := range changes {
		all.Go(func() error {
			err := cfg.Catalog.Apply(ctx, change)
			if change.Inherited && errors.As(err, new(*catalog.Invalid)) {
				cfg.Logger.Warn("an edit that the old cluster took before the promotion cannot be made here", "error", err)
			} else if !errors.Is(err, catalog.ErrConflict) {
				return err
			}
			return nil
		})
	}
	return all.Wait()
}

type fenceRequest struct {
	Partition model.Partition        `json:"partition"`
	Tenants   []partition.LeastEpoch `json:"tenants"`
}

// fence has the partitions of some tenants refuse all writes from before their present epochs. It returns those for which one has not said so.
func (cfg *Config) fence(ctx context.Context, tenants []*tenant.Tenant) (unfenced map[string]bool) {
	ctx, cancel := context.WithTimeout(ctx, fenceTimeout)
	defer cancel()
	byPartition := map[model.Partition][]partition.LeastEpoch{}
	for _, t := range tenants {
		if t.Region.Epoch == 0 {
			continue
		}
		for _, p := range cfg.writablePartitions(t) {
			byPartition[p] = append(byPartition[p], partition.LeastEpoch{Tenant: t.ID, Generation: t.Generation, Epoch: t.Region.Epoch})
		}
	}
	var mu sync.Mutex
	var all sync.WaitGroup
	unfenced = map[string]bool{}
	for p, own := range byPartition {
		all.Go(func() {
			if _, err := leadercall.Call[adoptReply](ctx, cfg.Network, cfg.Catalog.Replicas(p), methodFence, fenceRequest{p, own}); err != nil {
				mu.Lock()
				defer mu.Unlock()
				for _, least := range own {
					unfenced[least.Tenant] = true
				}
			}
		})
	}
	all.Wait()
	return unfenced
}

func (cfg *Config) serveFence(ctx context.Context, _ rpc.NodeID, r fenceRequest) (adoptReply, error) {
	replica, ok := cfg.Replicas.Get(r.Partition)
	if !ok || !replica.Status().Leading {
		return adoptReply{}, nil
	}
	err := replica.RaiseEpochs(ctx, r.Tenants...)
	return adoptReply{Committed: err == nil}, err
}

// writablePartitions allows for a widening, in which points reach the new partitions before the catalog has the new span.
func (cfg *Config) writablePartitions(t *tenant.Tenant) []model.Partition {
	cluster := cfg.Catalog.Cluster()
	return tenant.NewLayout(t.ID, cluster.Seed, cluster.Partitions, tenant.FirstSpan(t.Settings.Partitions)).Partitions()
}

type oldestRequest struct {
	Partition model.Partition `json:"partition"`
	Tenant    string          `json:"tenant"`
	Term      uint64          `json:"term"`
}

type oldestReply struct {
	adoptReply
	Oldest int64 `json:"oldest"`
}

// oldestWrittenInGap is partition.Replica.OldestWrittenInGap for all of a promoted tenant's partitions.
func (cfg *Config) oldestWrittenInGap(ctx context.Context, t *tenant.Tenant) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, adoptTimeout)
	defer cancel()
	if err := cfg.Catalog.Sync(ctx); err != nil {
		return 0, err
	}
	t, exists := cfg.Catalog.Tenant(t.ID)
	if !exists || t.GapTerm() == 0 {
		return math.MinInt64, nil // It was promoted before cluster version 12, and any point may be its own.
	}
	partitions := cfg.writablePartitions(t)
	oldest := make([]int64, len(partitions))
	var all errgroup.Group
	for i, p := range partitions {
		all.Go(func() error {
			reply, err := leadercall.Call[oldestReply](ctx, cfg.Network, cfg.Catalog.Replicas(p), methodOldest, oldestRequest{p, t.ID, t.GapTerm()})
			oldest[i] = reply.Oldest
			return err
		})
	}
	err := all.Wait()
	return slices.Min(oldest), err
}

func (cfg *Config) serveOldest(ctx context.Context, _ rpc.NodeID, r oldestRequest) (oldestReply, error) {
	if replica, ok := cfg.Replicas.Get(r.Partition); !ok || !replica.Status().Leading {
		return oldestReply{}, nil
	} else if err := cfg.CatchUp(ctx, r.Partition); err != nil {
		return oldestReply{}, err
	}
	replica, ok := cfg.Replicas.Get(r.Partition)
	if !ok {
		return oldestReply{}, nil
	}
	return oldestReply{adoptReply{Committed: true}, replica.OldestWrittenInGap(r.Tenant, r.Term)}, nil
}
