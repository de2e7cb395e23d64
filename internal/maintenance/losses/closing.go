package losses

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/tenant"
)

// clockSlack allows for an operator's clock that is a little ahead.
const clockSlack = 2 * time.Second

// ErrFuture refuses the acceptance of losses that have yet to happen.
var ErrFuture = errors.New("loss_accepted_until is in the future, and would hide later losses")

// An Acceptance is a new loss_accepted_until.
type Acceptance struct {
	// Tenant may be tenant.Template, which stands for all that have no value of their own, known or not.
	Tenant string
	// Until is in Unix seconds.
	Until int64
	// Discard gives up the points that are set aside and have not been restored.
	Discard bool
}

// Close must succeed before an acceptance is stored. It takes the tenants whose recoveries end out of the lists that are set aside.
// It is safe to repeat.
func (s *Service) Close(ctx context.Context, a Acceptance) error {
	c, now := s.cfg.Catalog, s.cfg.Clock.Now()
	isFuture := a.Until > now.Add(clockSlack).Unix()
	t, exists := c.Tenant(a.Tenant)
	var partitions []model.Partition
	// A catalog that has gone back may not know where a tenant's points are.
	if a.Tenant == tenant.Template || c.RecoveredAt() != 0 {
		partitions = s.allPartitions()
	} else if exists {
		partitions = t.Layout.Partitions()
	}
	var found survey
	if a.Until > 0 && (s.cfg.Claim != nil || isFuture) {
		found = s.survey(ctx, partitions, "")
	}
	// A loss may have been dated by a clock that was wrong.
	latest := max(found.latest(partitions...), c.RecoveredAt())
	if exists {
		latest = max(latest, t.LatestLoss(), t.Settings.RestoredLossAt*1000)
	}
	if isFuture && a.Until > latest/1000 {
		return fmt.Errorf("%w; the time here is %d", ErrFuture, now.Unix())
	}
	if found.pending != nil && s.cfg.Claim != nil {
		return fmt.Errorf("no loss can be accepted until each log has been compared with the bucket, so try again: %w", found.pending)
	}
	seals, releases, err := s.plan(a, found)
	if err != nil {
		return err
	}
	if len(releases) > 0 {
		// A copy of the cluster must leave the original's lists alone.
		if err := s.CheckUnshared(ctx); err != nil {
			return err
		}
	}
	// Until the restored points are sealed, the lists are all that the bucket has of them.
	if _, err = s.askAll(ctx, seals); err == nil {
		_, err = s.askAll(ctx, releases)
	}
	if err != nil {
		return fmt.Errorf("the recovery is still open, so try again: %w", err)
	}
	return nil
}

// plan returns the requests that carry an acceptance out.
func (s *Service) plan(a Acceptance, found survey) (seals, releases []request, _ error) {
	toSeal, unrestored := map[model.Partition]bool{}, map[string]bool{}
	for p, r := range found.replies {
		leaving, isEmptied := map[string][]string{}, true
		for _, aside := range r.Asides {
			for id := range aside.Tenants {
				t, exists := s.cfg.Catalog.Tenant(id)
				if !exists {
					t = &tenant.Tenant{ID: id}
				}
				switch at := max(found.latest(t.Layout.Partitions()...), r.RecoveredAt); {
				case !s.isOwed(aside, id):
				case !a.concerns(t) || a.Until < max(at, t.LatestLoss())/1000:
					isEmptied = false
					continue
				case t.RestoredThrough >= max(at, 1):
					for _, own := range t.Layout.Partitions() {
						toSeal[own] = true
					}
				case !a.Discard:
					unrestored[id] = true
				}
				leaving[aside.Name] = append(leaving[aside.Name], id)
			}
			if isEmptied && leaving[aside.Name] == nil {
				leaving[aside.Name] = []string{} // An earlier attempt has left it without tenants.
			}
		}
		if len(leaving) > 0 {
			releases = append(releases, request{Group: multiraft.Group(p), Release: leaving})
		}
	}
	if ids := slices.Sorted(maps.Keys(unrestored)); len(ids) > 0 {
		return nil, nil, refusef("the bucket has points set aside that have not been restored, of tenant %s and %d more; "+
			"bring them back with tidemark restore --from-bucket, or add --discard to give them up for good", ids[0], len(ids)-1)
	}
	for p := range toSeal {
		seals = append(seals, request{Group: multiraft.Group(p), Seal: true})
	}
	return seals, releases, nil
}

func (a Acceptance) concerns(t *tenant.Tenant) bool {
	return t.ID == a.Tenant || (a.Tenant == tenant.Template && t.Overrides["loss_accepted_until"] == nil)
}
