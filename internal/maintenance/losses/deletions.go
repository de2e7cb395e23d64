package losses

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// CheckUnshared is blockstore.Claim.CheckUnshared. The deletion of a tenant needs no more, since a restore knows a deleted
// tenant's points by their generation.
func (s *Service) CheckUnshared(ctx context.Context) error {
	if s.cfg.Claim == nil {
		return nil
	}
	if err := s.cfg.Claim.CheckUnshared(ctx); err != nil {
		return fmt.Errorf("nothing has been deleted, since %w", err)
	}
	return nil
}

// AdmitDeletion returns nil if neither a restore nor a rule can bring back what a deletion of series is about to take.
func (s *Service) AdmitDeletion(ctx context.Context, t *tenant.Tenant, d shard.Deletion) error {
	if err := s.CheckUnshared(ctx); err != nil {
		return err
	}
	cluster := s.cfg.Catalog.Cluster()
	partitions := tenant.NewLayout(t.ID, cluster.Seed, cluster.Partitions, tenant.FirstSpan(t.Settings.Partitions)).Partitions()
	var found survey
	if s.cfg.Catalog.Versions().Current.WritesV10() {
		found = s.surveyV10(ctx, t)
	} else {
		found = s.survey(ctx, partitions, t.ID)
	}
	if now, exists := s.cfg.Catalog.Tenant(t.ID); exists {
		t = now
	}
	at := max(found.latest(partitions...), t.LatestLoss())
	const wayOn = "an administrator first restores what can be, and then runs tidemark tenant set %s loss_accepted_until=$(date +%%s)"
	if at != 0 && !t.Settings.AcceptsLoss(at) {
		return refusef("nothing has been deleted, since the recovery of %s is still open, and a restore could bring the points back; "+wayOn, date(at), t.ID)
	}
	for p, r := range found.replies {
		if slices.ContainsFunc(r.Asides, func(a shard.Aside) bool { return s.isOwed(a, t.ID) }) {
			return refusef("nothing has been deleted, since partition %d has points set aside in the bucket that a deletion would not reach; "+wayOn, p, t.ID)
		}
	}
	if found.pending != nil {
		return fmt.Errorf("nothing has been deleted yet, so send the request again: %w", found.pending)
	}
	return s.checkRules(ctx, t.ID, d, min(at, d.MaxT))
}

// isOwed reports whether a list has points of a name that has not been deleted since.
func (s *Service) isOwed(a shard.Aside, id string) bool {
	generation, has := a.Tenants[id]
	return has && generation >= s.cfg.Catalog.Generation(id)
}

// checkRules fails while a rule has yet to make up its windows until a time, and may record what is to be deleted. A restore has
// brought records of those windows, which the rule would write again.
func (s *Service) checkRules(ctx context.Context, id string, d shard.Deletion, until int64) error {
	if until <= 0 {
		return nil
	}
	for _, status := range s.cfg.RuleStatus(ctx, s.cfg.Catalog.RuleGroups(id)) {
		if max(status.Next, status.Source.CreatedAt) > until {
			continue
		}
		g, err := rules.Parse(status.Source.YAML)
		if err == nil && slices.ContainsFunc(g.Rules, func(r *rules.Rule) bool { return r.Recording && maySelect(d, r.Name) }) {
			return fmt.Errorf("nothing has been deleted yet, since the rule group %s/%s is still making up the time of a recovery, and would "+
				"record these series again; send the request again once it has caught up", status.Source.Namespace, status.Source.Name)
		}
	}
	return nil
}

func maySelect(d shard.Deletion, metric string) bool {
	rulesOut := func(m *labels.Matcher) bool { return m.Name == model.MetricName && !m.Matches(metric) }
	return slices.ContainsFunc(d.Selectors, func(all []*labels.Matcher) bool { return !slices.ContainsFunc(regex.CompileSmall(all), rulesOut) })
}
