package ruler

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// A revived catalog may be older than a recording rule. It then has neither the rule's gap nor a revision to finish, so the leader of
// the rule's partition hands it the gap by itself. Nothing tells a reader that there was such a rule, so all wait until their partitions have done so.
// Meanwhile they ask those leaders themselves, since the catalog may have failed again. See v8_asked_gaps.go.

const (
	// maxGapName bounds the name that a gap carries, since a partition keeps thousands that no quota counts.
	maxGapName = 512
	// hashedName comes before the hash that stands for a longer one. No name begins so, as it is not UTF-8.
	hashedName = "\xff"
)

// awaitLostGaps fails while one of the tenant's partitions may have such a gap, and its leader does not answer. A query needs each of them anyway.
func (s *step) awaitLostGaps(ctx context.Context) error {
	s.gapsAwaited = s.cfg.Catalog.GapsAwaited()
	for _, p := range s.gapsAwaited {
		if !slices.Contains(s.tenant.Layout.Partitions(), p) || !flowOf(s.cfg.Processors, s.source).ReadsSeries() {
			continue
		}
		gaps, ok := s.askForLostGaps(ctx, p)
		if !ok {
			return waitf(WaitCatalog, "the catalog has been recovered, and partition %d has yet to tell it of the holes in recorded series", p)
		}
		s.lostGaps = append(s.lostGaps, gaps...)
	}
	return nil
}

// keepsForHandover reports whether a gap of the step's group is one that a revived catalog may have yet to be handed.
func (s *step) keepsForHandover(gap rulestate.Gap) bool {
	return gap.Metric != "" && slices.Contains(s.cfg.Catalog.GapsAwaited(), s.owner.ID())
}

// awaitRoomForGaps puts off the removal of a group with such gaps, if the partition could not remember them all.
func (s *step) awaitRoomForGaps(state *rulestate.Group) error {
	isKept := func(r rulestate.Rule) bool { return s.keepsForHandover(r.Gap) }
	if in := s.owner.Rules(); slices.ContainsFunc(state.Rules, isKept) && len(namedGaps(in))+len(in.AllFormerGaps()) > rulestate.MaxFormerGaps {
		return waitf(WaitCatalog, "the catalog has been recovered, and has yet to be told of the holes in what this group recorded")
	}
	return nil
}

// checkLayout must follow each query. A revived catalog may lack a resharding, of which a query then learns from the partitions.
// The step has not waited for the gaps of the new ones.
func (s *step) checkLayout() error {
	if len(s.gapsAwaited) == 0 {
		return nil
	}
	if now, ok := s.cfg.Catalog.Tenant(s.tenantID); ok && now.Layout.ShardSize() > s.tenant.Layout.ShardSize() {
		return waitf(WaitCatalog, "the catalog has been recovered, and the tenant has more partitions than it knew of")
	}
	return nil
}

// handOverLostGaps hands over those of the partitions that this node leads. If it fails, the next round tries again.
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
			// Until the handover, groups keep the gaps of rules that the catalog lacks.
			lost = slices.DeleteFunc(namedGaps(r.Rules()), s.isListed)
		}
		if s.handOver(ctx, r.Rules(), lost) == nil && slices.Contains(awaited, p) {
			handed = append(handed, p)
		}
	}
	if len(handed) > 0 {
		_ = s.cfg.Catalog.FinishRuleRevisions(ctx, catalog.FinishRevisions{HandedBy: handed})
	}
}

// namedGaps returns the gaps that are still in their groups, and name their metrics.
func namedGaps(in *rulestate.State) (named []rulestate.FormerGap) {
	for _, g := range in.Groups() {
		for key, gap := range g.Gaps() {
			if gap.Metric != "" {
				named = append(named, rulestate.FormerGap{Rule: rulestate.RuleID{Group: g.GroupID(), Key: key}, Tenant: g.Tenant, Gap: gap})
			}
		}
	}
	return named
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
		known := byHash(s.cfg.Catalog.DroppedGaps(id))
		lost := catalog.FinishRevisions{Tenant: id}
		for _, f := range former {
			lacking := slices.DeleteFunc(partsOf(f.Gap), known.covers)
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

// partsOf returns a rule's gaps as the catalog keeps them. What the rule read is not known, so it may have been wrong.
func partsOf(latest rulestate.Gap) (parts []catalog.DroppedGap) {
	part := catalog.DroppedGap{Metric: latest.Metric, Derived: true}
	if hash, hashed := strings.CutPrefix(latest.Metric, hashedName); hashed {
		part.Metric, part.Hashes = "", hash
	}
	for gap := range latest.All {
		part.From, part.To, part.Cause, part.Result, part.Interval = gap.From, gap.End(), gap.Cause, gap.Result, max(gap.Interval, latest.Interval)
		parts = append(parts, part)
	}
	return parts
}

// knownGaps are a tenant's in the catalog, by the hashes of their metrics. The merged ones have an empty key.
type knownGaps map[string][]catalog.DroppedGap

func byHash(gaps []catalog.DroppedGap) knownGaps {
	known := knownGaps{}
	for _, gap := range gaps {
		hash := ""
		if gap.Metric != "" {
			hash = catalog.HashOfMetric(gap.Metric)
		}
		known[hash] = append(known[hash], gap)
	}
	return known
}

// covers reports whether the catalog has one of the results of partsOf.
func (known knownGaps) covers(part catalog.DroppedGap) bool {
	hash := cmp.Or(part.Hashes, catalog.HashOfMetric(part.Metric))
	return slices.ContainsFunc(slices.Concat(known[hash], known[""]), func(k catalog.DroppedGap) bool {
		return k.From <= part.From && k.To >= part.To && (k.Metric != "" || k.CoversHash(hash))
	})
}

// gapName returns the rulestate.Gap.Metric for a metric.
func (s *Scheduler) gapName(metric string) string {
	if len(metric) <= maxGapName {
		return metric
	}
	return hashedName + catalog.HashOfMetric(metric)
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
