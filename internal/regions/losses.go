package regions

import (
	"context"
	"fmt"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/maintenance/losses"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A standby that has been recovered may lack points that its catalog takes for copied. The other cluster has them, so nobody need accept
// that loss: each tenant is copied again from the beginning, and its answers are marked until that is done. This needs cluster version 12.

// lossesEvery is how often the partitions are asked for their recoveries. Those mark answers by themselves meanwhile.
const lossesEvery = 30 * time.Second

// watchLosses keeps the share's losses up to date until ctx ends.
func (s *share) watchLosses(ctx context.Context) {
	for wait := time.Duration(0); s.run != nil && clock.Sleep(ctx, wait); {
		if wait = roundEvery; len(s.ownCopies()) == 0 {
			continue
		}
		status := s.cfg.Losses.Status(ctx)
		if s.losses.Store(&status); status.Pending == "" {
			s.discardSetAside(ctx, status)
			wait = lossesEvery
		}
	}
}

func (s *share) ownCopies() []*tenant.Tenant {
	link := s.cfg.Catalog.Link()
	return s.cfg.Catalog.TenantsWhere(func(t *tenant.Tenant) bool {
		return s.isCopy(t) && catalog.ShareOf(t.ID) == s.number && link.Covers(t.ID)
	})
}

// mendLosses has the tenants begin again that have had a loss since they last did.
func (s *share) mendLosses(ctx context.Context) error {
	status := s.losses.Load()
	if status == nil {
		return nil
	}
	for _, t := range s.ownCopies() {
		if at := latestLoss(t, status); !t.IsMended(at) {
			if err := s.change(ctx, catalog.RegionChange{Restart: t.ID, Mended: at}); err != nil {
				return fmt.Errorf("copying tenant %s again after this cluster's recovery: %w", t.ID, err)
			}
		}
	}
	return nil
}

func latestLoss(t *tenant.Tenant, status *losses.Status) int64 {
	at := t.LatestLoss()
	if len(status.RecoveredAt) > 0 {
		for _, p := range t.Layout.Partitions() {
			at = max(at, status.RecoveredAt[p])
		}
	}
	return at
}

// discardSetAside gives up the points that a recovery has set aside in the bucket, once all of them that have not been deleted have been copied again.
// Otherwise the tenant could delete no series after a promotion.
func (s *share) discardSetAside(ctx context.Context, status losses.Status) {
	isListed := map[string]bool{}
	for _, lists := range status.SetAside {
		for _, list := range lists {
			for id := range list.Tenants {
				isListed[id] = true
			}
		}
	}
	for _, t := range s.ownCopies() {
		r := t.Region
		if isListed[t.ID] && r.Current && t.IsMended(latestLoss(t, &status)) && t.Settings.AcceptsLoss(max(r.LostAt, r.PeerGapAt)) {
			_ = s.cfg.Losses.Close(ctx, losses.Acceptance{Tenant: t.ID, Until: r.Mended / 1000, Discard: true}) // The next turn tries again.
		}
	}
}
