package ruler

import (
	"context"
	"slices"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// A revived catalog may be older than a recording rule. It then has neither the rule's gap nor a revision to finish, so the leader of
// the rule's partition hands it the gap by itself. Nothing tells a reader that there was such a rule, so all wait until their partitions have done so.

// awaitLostGaps fails while one of the tenant's partitions may have such a gap. A query needs each of them anyway.
func (s *step) awaitLostGaps() error {
	for _, p := range s.cfg.Catalog.GapsAwaited() {
		if slices.Contains(s.tenant.Layout.Partitions(), p) && flowOf(s.cfg.Processors, s.source).ReadsSeries() {
			return waitf(WaitCatalog, "the catalog has been recovered, and partition %d has yet to tell it of the holes in recorded series", p)
		}
	}
	return nil
}

// handOverLostGaps does that for the partitions that this node leads. If it fails, the next round tries again.
func (s *Scheduler) handOverLostGaps(ctx context.Context) {
	awaited := s.cfg.Catalog.GapsAwaited()
	var handed []model.Partition
	for p, r := range *s.replicas.Load() {
		if !r.Status().Leading {
			continue
		}
		// A gap that leaves its group meanwhile is found among the former ones.
		var lost []rulestate.FormerGap
		if slices.Contains(awaited, p) {
			lost = s.unlistedGaps(r.Rules())
		}
		if s.handOver(ctx, r.Rules(), lost) == nil && slices.Contains(awaited, p) {
			handed = append(handed, p)
		}
	}
	if len(handed) > 0 {
		_ = s.cfg.Catalog.FinishRuleRevisions(ctx, catalog.FinishRevisions{HandedBy: handed})
	}
}

// unlistedGaps returns the gaps that are still in their groups, though the catalog lacks their rules. Those groups may wait for the handover.
func (s *Scheduler) unlistedGaps(in *rulestate.State) (unlisted []rulestate.FormerGap) {
	for _, g := range in.Groups() {
		for key, gap := range g.Gaps() {
			if f := (rulestate.FormerGap{Rule: rulestate.RuleID{Group: g.ID, Key: key}, Tenant: g.Tenant, Gap: gap}); gap.Metric != "" && !s.isListed(f) {
				unlisted = append(unlisted, f)
			}
		}
	}
	return unlisted
}

// handOver gives the catalog those that it lacks of a partition's former gaps, and of the unlisted ones.
func (s *Scheduler) handOver(ctx context.Context, in *rulestate.State, unlisted []rulestate.FormerGap) error {
	version := s.cfg.Catalog.RulesVersion()
	byTenant := map[string][]rulestate.FormerGap{}
	for _, f := range slices.Concat(unlisted, in.AllFormerGaps()) {
		if f.Gap.Metric != "" && f.Catalog <= version && !s.isOfWrongDate(f.Gap.End()) {
			byTenant[f.Tenant] = append(byTenant[f.Tenant], f)
		}
	}
	for id, former := range byTenant {
		t, ok := s.cfg.Catalog.Tenant(id)
		if !ok {
			continue
		}
		known := map[string][]catalog.DroppedGap{}
		for _, gap := range s.cfg.Catalog.DroppedGaps(id) {
			known[gap.Metric] = append(known[gap.Metric], gap)
		}
		lost := catalog.FinishRevisions{Tenant: id}
		for _, f := range former {
			lacking := lackingParts(f.Gap, slices.Concat(known[f.Gap.Metric], known[""]))
			if len(lacking) > 0 && f.Rule.Group >= t.Generation && !s.takesBack(in, f) {
				lost.LostBy, lost.Gaps = f.Rule.Group, append(lost.Gaps, lacking...)
			}
		}
		if len(lost.Gaps) == 0 {
			continue
		}
		if err := s.cfg.Catalog.FinishRuleRevisions(ctx, lost); err != nil {
			return err
		}
	}
	return nil
}

// lackingParts returns those of a rule's gaps that none of the known ones covers. What the rule read is not known, so it may have been wrong.
func lackingParts(latest rulestate.Gap, known []catalog.DroppedGap) (lacking []catalog.DroppedGap) {
	for gap := range latest.All {
		covers := func(k catalog.DroppedGap) bool {
			return k.From <= gap.From && k.To >= gap.End() && k.Covers(latest.Metric)
		}
		if !slices.ContainsFunc(known, covers) {
			lacking = append(lacking, catalog.DroppedGap{
				Metric: latest.Metric, From: gap.From, To: gap.End(), Cause: gap.Cause, Result: gap.Result,
				Interval: max(gap.Interval, latest.Interval), Derived: true,
			})
		}
	}
	return lacking
}

// takesBack reports whether a gap's group has its rule again, or is about to. An unlisted gap has never left, and so has no Catalog.
func (s *Scheduler) takesBack(in *rulestate.State, f rulestate.FormerGap) bool {
	if g := in.Group(f.Rule.Group); g != nil && !g.Rule(f.Rule.Key).Gap.IsZero() && f.Catalog != 0 {
		return true
	}
	return s.isListed(f)
}

// isListed reports whether the catalog has a revision with a gap's rule.
func (s *Scheduler) isListed(f rulestate.FormerGap) bool {
	return slices.ContainsFunc(s.cfg.Catalog.RuleRevisions(f.Tenant), func(source *catalog.RuleGroup) bool {
		return source.Created == f.Rule.Group && flowOf(s.cfg.Processors, source).HasRecorder(f.Rule.Key)
	})
}
