package ruler

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/watermark"
)

// Cluster version 8 kept a gap with the rule that left it, but the hole is in the metric, whichever rule records that later.
// So a partition's leader copies its gaps to the catalog, once. Until a reader's catalog has them, it learns of them with
// their groups' progress. See rules.Unrecorded.

// hashedName comes before the hash that stands for a long rulestate.Gap.Metric.
const hashedName = "\xff"

// gapsOf returns the gaps of a group, with those that have left it. The state may be nil.
func gapsOf(in *rulestate.State, id uint64, state *rulestate.Group) map[rulestate.RuleKey]rulestate.Gap {
	former, _ := in.FormerGaps(id)
	if state == nil {
		return former
	}
	if former == nil {
		return state.Gaps()
	}
	maps.Copy(former, state.Gaps())
	return former
}

// byMetric returns the gaps of a group's recording rules as the catalog keeps them. The entry is nil if the catalog lacks the group.
func (s *Scheduler) byMetric(e *groupEntry, gaps map[rulestate.RuleKey]rulestate.Gap) (named []catalog.DroppedGap) {
	for _, key := range slices.Sorted(maps.Keys(gaps)) {
		part := catalog.DroppedGap{Metric: gaps[key].Metric, Derived: true}
		if e != nil {
			part.Metric = cmp.Or(e.knownFlow(s.cfg.Processors).MetricOf(key), part.Metric)
		}
		if part.Metric == "" {
			continue
		}
		if hash, hashed := strings.CutPrefix(part.Metric, hashedName); hashed {
			part.Metric, part.Hashes = "", hash
		}
		for gap := range gaps[key].All {
			part.From, part.To, part.Cause, part.Result, part.Interval = gap.From, gap.End(), gap.Cause, gap.Result, gap.Interval
			named = append(named, part)
		}
	}
	return named
}

// unrecorded returns the gaps that the lane's rules may read.
func (s *step) unrecorded() (holes []rules.Unrecorded) {
	groups := s.tenantGroups
	own := gapsOf(s.owner.Rules(), s.id, rulestate.Whole(s.owner.Rules().Lanes(s.id)))
	gaps := slices.Concat(s.cfg.Catalog.DroppedGaps(s.tenantID), s.byMetric(groups.entries[s.id], own))
	for _, f := range groups.graph().Dependencies(s.id) {
		e := groups.entries[f.ID]
		e.mu.Lock()
		theirs := e.gaps
		e.mu.Unlock()
		gaps = append(gaps, s.byMetric(e, theirs)...)
	}
	for _, gap := range gaps {
		if !s.hasWrongDate(gap.To) {
			// Its last window's output was the newest until the next.
			to := gap.To + cmp.Or(gap.Interval, rules.DefaultInterval.Milliseconds())
			holes = append(holes, rules.Unrecorded{Span: watermark.Span{From: gap.From, To: to}, Covers: gap.Covers})
		}
	}
	return holes
}

// copyGaps does that for the partitions that this node leads. The map has those that are done.
func (s *Scheduler) copyGaps(ctx context.Context, copied map[model.Partition]bool) {
	var awaited []model.Partition
	for p, r := range *s.replicas.Load() {
		if status := r.Status(); !status.Leading || !status.Serving {
			continue
		}
		copied[p] = copied[p] || s.copyGapsOf(ctx, r.Rules()) == nil
		// The last release's rules wait for that after the recovery of a catalog of version 8.
		if copied[p] && slices.Contains(s.cfg.Catalog.GapsAwaited(), p) {
			awaited = append(awaited, p)
		}
	}
	if len(awaited) > 0 {
		_ = s.cfg.Catalog.FinishRuleRevisions(ctx, catalog.FinishRevisions{HandedBy: awaited}) // The next round tries again.
	}
}

func (s *Scheduler) copyGapsOf(ctx context.Context, in *rulestate.State) error {
	tenants := map[uint64]string{}
	for _, f := range in.AllFormerGaps() {
		tenants[f.Rule.Group] = f.Tenant
	}
	for _, g := range in.Groups() {
		if g.Gaps() != nil {
			tenants[g.GroupID()] = g.Tenant
		}
	}
	for id, tenant := range tenants {
		groups := newTenantGroups(s.cfg.Catalog.RuleRevisions(tenant), nil, s.cfg.Processors)
		known := s.cfg.Catalog.DroppedGaps(tenant)
		gaps := s.byMetric(groups.entries[id], gapsOf(in, id, rulestate.Whole(in.Lanes(id))))
		gaps = slices.DeleteFunc(gaps, func(gap catalog.DroppedGap) bool { return slices.Contains(known, gap) })
		if len(gaps) == 0 {
			continue
		}
		if err := s.cfg.Catalog.FinishRuleRevisions(ctx, catalog.FinishRevisions{Tenant: tenant, LostBy: id, Gaps: gaps}); err != nil {
			return err
		}
	}
	return nil
}
