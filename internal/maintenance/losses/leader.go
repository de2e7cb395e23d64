package losses

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// This file is the part of the logs' leaders.

const (
	method rpc.Method = "losses"

	compareEvery, longestPause = time.Second, 15 * time.Second
	// compareTimeout allows for blocks that must be uploaded under new names.
	compareTimeout        = time.Hour
	concurrentComparisons = 8
)

// A request has a leader compare its log with the bucket, unless its node has done so.
type request struct {
	Group multiraft.Group `json:"group"`
	// Tenant, if set, is the only one that the reply's lists name.
	Tenant string `json:"tenant,omitempty"`
	// Seal has the partition's points sealed.
	Seal bool `json:"seal,omitempty"`
	// Release is for shard.Shard.Release.
	Release map[string][]string `json:"release,omitempty"`
}

type reply struct {
	Led         bool          `json:"led"`
	RecoveredAt int64         `json:"recovered_at,omitempty"`
	Asides      []shard.Aside `json:"asides,omitempty"`
	// Failure says why the request is not done. RecoveredAt is set all the same.
	Failure string `json:"failure,omitempty"`
}

func (r reply) IsLeaders() bool { return r.Led }

// comparisons has the logs that this process has compared with the bucket. Once is enough, since a log goes back only while
// all its nodes are stopped.
type comparisons struct{ sync.Map }

func (c *comparisons) has(g multiraft.Group) bool {
	_, done := c.Load(g)
	return done
}

// Run compares each log that this node comes to lead, until ctx ends. A log that has nothing to seal would never do so by itself.
func (s *Service) Run(ctx context.Context) error {
	for pause := compareEvery; s.cfg.Claim != nil && clock.Sleep(ctx, pause); {
		var all errgroup.Group
		all.SetLimit(concurrentComparisons)
		if s.cfg.LeadsCatalog() {
			all.Go(func() error { return s.compare(ctx, catalog.Group, nil) })
		}
		for _, r := range s.cfg.Replicas.All() {
			if g := multiraft.Group(r.ID()); !s.compared.has(g) && r.Status().Leading {
				all.Go(func() error { return s.compare(ctx, g, r) })
			}
		}
		// The bucket's failures are counted and logged by those who seal into it.
		if pause = min(2*pause, longestPause); all.Wait() == nil {
			pause = compareEvery
		}
	}
	return nil
}

// compare takes a nil replica for the catalog.
func (s *Service) compare(ctx context.Context, g multiraft.Group, r *partition.Replica) (err error) {
	if s.cfg.Claim == nil || s.compared.has(g) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	if r == nil {
		err = s.cfg.CompareCatalog(ctx)
	} else if err = r.Shard().CompareHead(ctx, r.ProposeBlocks); err == nil {
		err = s.noteStrays(ctx, r)
	}
	if err == nil {
		s.compared.Store(g, true)
	}
	return err
}

// noteStrays opens a recovery for all if a list that is set aside has a tenant which the catalog does not place in the partition.
// The catalog has then gone back too, though the bucket's copy of it may be too old to show that.
func (s *Service) noteStrays(ctx context.Context, r *partition.Replica) error {
	c := s.cfg.Catalog
	asides, err := r.Shard().Asides(ctx)
	if err != nil || len(asides) == 0 {
		return err
	}
	if err := c.Sync(ctx); err != nil || c.Template().AcceptsLoss(r.RecoveredAt()) {
		return err
	}
	for _, aside := range asides {
		for id, generation := range aside.Tenants {
			t, exists := c.Tenant(id)
			isPlaced := exists && slices.Contains(t.Layout.Partitions(), r.ID())
			if !isPlaced && generation >= c.Generation(id) && aside.Clock > c.RecoveredAt() {
				return c.Apply(ctx, catalog.Change{OpenRecovery: &catalog.OpenRecovery{Loss: tenant.Loss{At: r.RecoveredAt()}}})
			}
		}
	}
	return nil
}

func (s *Service) serve(ctx context.Context, _ rpc.NodeID, q request) (answer reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, workTimeout)
	defer cancel()
	if q.Group == catalog.Group {
		if answer.Led = s.cfg.LeadsCatalog(); answer.Led {
			err = s.compare(ctx, q.Group, nil)
		}
	} else if r, held := s.cfg.Replicas.Get(model.Partition(q.Group)); held && r.Status().Leading {
		answer.Asides, err = s.carryOut(ctx, r, q)
		answer.Led, answer.RecoveredAt = true, r.RecoveredAt()
	}
	if err != nil {
		answer.Failure = err.Error()
	}
	return answer, nil
}

func (s *Service) carryOut(ctx context.Context, r *partition.Replica, q request) ([]shard.Aside, error) {
	if err := s.compare(ctx, q.Group, r); err != nil {
		return nil, err
	}
	switch {
	case q.Seal:
		return nil, r.Seal(ctx)
	case q.Release != nil:
		return nil, r.Shard().Release(ctx, q.Release, r.ProposeBlocks)
	}
	asides, err := r.Shard().Asides(ctx)
	for _, aside := range asides {
		maps.DeleteFunc(aside.Tenants, func(id string, _ uint64) bool { return q.Tenant != "" && id != q.Tenant })
	}
	return asides, err
}
