package ruler

import (
	"context"
	"slices"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// A revived catalog may be older than a recording rule. It then has neither the rule's gap nor a revision to finish, so the leader of
// the rule's partition hands it the gap by itself. Readers do not wait for that, since nothing tells them that there was such a rule.

// handOverLostGaps gives the catalog the former gaps that it lacks. If that fails, the next round tries again.
func (s *Scheduler) handOverLostGaps(ctx context.Context, in *rulestate.State) {
	version := s.cfg.Catalog.RulesVersion()
	byTenant := map[string][]rulestate.FormerGap{}
	for _, f := range in.AllFormerGaps() {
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
		if len(lost.Gaps) > 0 && s.cfg.Catalog.FinishRuleRevisions(ctx, lost) != nil {
			return
		}
	}
}

// lackingParts returns those of a rule's gaps that none of the known ones covers. What the rule read is not known, so it may have been wrong.
func lackingParts(latest rulestate.Gap, known []catalog.DroppedGap) (lacking []catalog.DroppedGap) {
	for gap := range latest.All {
		covers := func(k catalog.DroppedGap) bool {
			return k.From <= gap.From && k.To >= gap.End() && k.Covers(latest.Metric)
		}
		if !slices.ContainsFunc(known, covers) {
			lacking = append(lacking, catalog.DroppedGap{
				Metric: latest.Metric, From: gap.From, To: gap.End(), Cause: gap.Cause, Interval: max(gap.Interval, latest.Interval), Derived: true,
			})
		}
	}
	return lacking
}

// takesBack reports whether a gap's group has its rule again, or is about to.
func (s *Scheduler) takesBack(in *rulestate.State, f rulestate.FormerGap) bool {
	if g := in.Group(f.Rule.Group); g != nil && !g.Rule(f.Rule.Key).Gap.IsZero() {
		return true
	}
	return slices.ContainsFunc(s.cfg.Catalog.RuleRevisions(f.Tenant), func(source *catalog.RuleGroup) bool {
		return source.Created == f.Rule.Group && flowOf(s.cfg.Processors, source).HasRecorder(f.Rule.Key)
	})
}
