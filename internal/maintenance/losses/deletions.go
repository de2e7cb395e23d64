package losses

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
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
	found := s.survey(ctx, partitions, t.ID)
	if now, exists := s.cfg.Catalog.Tenant(t.ID); exists {
		t = now
	}
	at := max(found.latest(partitions...), t.LatestLoss())
	const wayOn = "an administrator first restores what can be, and then runs tidemark tenant set %s loss_accepted_until=$(date +%%s)"
	if t.HasGap() {
		return refusef("nothing has been deleted, since the tenant was promoted at %s, and the old cluster could still bring the points back; "+
			"to give up what that has, an administrator runs tidemark tenant set %s loss_accepted_until=$(date +%%s)", date(t.Region.PromotedAt), t.ID)
	}
	isOpen := t.HasOpenLoss(at)
	if isOpen && !d.AfterRestores {
		return refusef("nothing has been deleted, since the recovery of %s is still open, and a restore could bring the points back; "+wayOn, date(at), t.ID)
	}
	hasLists := false
	for p, r := range found.replies {
		if !slices.ContainsFunc(r.Asides, func(a shard.Aside) bool { return s.isOwed(a, t.ID) }) {
			continue
		}
		if hasLists = true; !isOpen || t.RestoredThrough < found.latest(partitions...) {
			return refusef("nothing has been deleted, since partition %d has points set aside in the bucket that a deletion would not reach; "+wayOn, p, t.ID)
		}
	}
	if found.pending != nil {
		return fmt.Errorf("nothing has been deleted yet, so send the request again: %w", found.pending)
	}
	group, metric := s.owingRule(ctx, t.ID, d, min(at, d.MaxT))
	switch {
	case group != nil && isOpen:
		return refusef("nothing has been deleted, since the rule group %s/%s owes the time of the recovery, and would record %s again; "+
			"name only metrics that no rule records, and delete the others once loss_accepted_until is set", group.Namespace, group.Name, metric)
	case group != nil:
		return fmt.Errorf("nothing has been deleted yet, since the rule group %s/%s is still making up the time of a recovery, and would "+
			"record these series again; send the request again once it has caught up", group.Namespace, group.Name)
	case hasLists:
		// The tenant leaves the lists as at an acceptance. None is stored, so its rules go on waiting.
		return s.Close(ctx, Acceptance{Tenant: t.ID, Until: max(s.cfg.Clock.Now().Unix(), at/1000)})
	}
	return nil
}

// isOwed reports whether a list has points of a name that has not been deleted since.
func (s *Service) isOwed(a shard.Aside, id string) bool {
	generation, has := a.Tenants[id]
	return has && generation >= s.cfg.Catalog.Generation(id)
}

// owingRule finds a rule that has yet to make up its windows until a time, and may record what is to be deleted. A restore has
// brought records of those windows, which the rule would write again.
func (s *Service) owingRule(ctx context.Context, id string, d shard.Deletion, until int64) (_ *catalog.RuleGroup, metric string) {
	if until <= 0 {
		return nil, ""
	}
	for _, status := range s.cfg.RuleStatus(ctx, s.cfg.Catalog.RuleGroups(id)) {
		if max(status.Next, status.Source.CreatedAt) > until {
			continue
		}
		g, err := rules.Parse(status.Source.YAML.Bytes())
		if err != nil {
			continue
		}
		if i := slices.IndexFunc(g.Rules, func(r *rules.Rule) bool { return r.Recording && maySelect(d, r.Name) }); i >= 0 {
			return status.Source, g.Rules[i].Name
		}
	}
	return nil, ""
}

func maySelect(d shard.Deletion, metric string) bool {
	rulesOut := func(m *labels.Matcher) bool { return m.Name == model.MetricName && !m.Matches(metric) }
	return slices.ContainsFunc(d.Selectors, func(all []*labels.Matcher) bool { return !slices.ContainsFunc(regex.CompileSmall(all), rulesOut) })
}
