package ruler

import (
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/ruler/rules"
)

// The hole in a metric outlasts the rule that left it. While the catalog has a revision with that rule, its readers depend on the
// group, whose state keeps the gap. The change that finishes the revision hands the gap to the catalog.

// gapsToKeep returns a rulestate.Define's KeepGaps.
func (s *step) gapsToKeep(state *rulestate.Group) []rulestate.RuleKey {
	gaps := state.Gaps()
	if len(gaps) == 0 || !s.cfg.allows(release.DroppedGaps) {
		return nil
	}
	flow := (&groupEntry{revisions: s.listed}).knownFlow(s.cfg.Processors)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(gaps)), func(key rulestate.RuleKey) bool { return !flow.HasRecorder(key) })
}

// gapsToHandOver returns the gaps of the recording rules that only superseded revisions have, in the groups that are about to finish some.
func (s *Scheduler) gapsToHandOver(tenant string, through map[uint64]uint64, states map[uint64]*rulestate.Group) (dropped []catalog.DroppedGap) {
	if !s.cfg.allows(release.DroppedGaps) {
		return nil
	}
	groups := newTenantGroups(s.cfg.Catalog.RuleRevisions(tenant), nil, s.cfg.Processors)
	for id := range through {
		gaps := states[id].Gaps()
		maps.DeleteFunc(gaps, func(key rulestate.RuleKey, _ rulestate.Gap) bool { return !groups.graph().Ceases(id, key) })
		if len(gaps) == 0 {
			continue
		}
		for _, gap := range groups.graph().DroppedGaps(id, gaps) {
			dropped = append(dropped, catalog.DroppedGap(gap))
		}
	}
	return dropped
}

// droppedGaps returns the gaps that the catalog has been handed, and those that the step's own group keeps of rules which g lacks.
func (s *step) droppedGaps(state *rulestate.Group, g *rules.Group) []rules.ShortOutput {
	graph := s.tenantGroups.graph()
	own := (&rulestate.Group{Rules: g.Lacking(state)}).Gaps()
	var short []rules.ShortOutput
	for _, gap := range graph.DroppedGaps(s.id, own) {
		short = append(short, gap.ShortOutput())
	}
	for _, gap := range s.cfg.Catalog.DroppedGaps(s.tenantID) {
		// As in a rewind, a gap that ends in the future is of a date that was wrong. It could hold its readers for years.
		if gap.To <= s.Now()+farAhead.Milliseconds() && graph.Reads(s.id, gap.Metric) {
			short = append(short, rules.DroppedGap(gap).ShortOutput())
		}
	}
	return short
}
