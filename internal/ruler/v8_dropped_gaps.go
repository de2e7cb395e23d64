package ruler

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rules"
)

// The hole in a metric outlasts the rule that left it. While the catalog has a revision with that rule, its readers depend on the
// group, whose state keeps the gap. The change that finishes the revision hands the gap to the catalog.
// The partition remembers it even then, for a copy of the catalog that lacks that change and so still has the rule.

// gapsOf returns the gaps of a group, with those that have left it. The state is nil for a group that the partition does not have.
// The second result is as in rulestate.State.FormerGaps.
func (s *Scheduler) gapsOf(in *rulestate.State, id uint64, state *rulestate.Group) (map[rulestate.RuleKey]rulestate.Gap, uint64) {
	var present map[rulestate.RuleKey]rulestate.Gap
	if state != nil {
		present = state.Gaps()
	}
	gaps, forgottenAt := in.FormerGaps(id)
	if gaps == nil {
		return present, forgottenAt
	}
	maps.DeleteFunc(gaps, func(_ rulestate.RuleKey, gap rulestate.Gap) bool { return s.isOfWrongDate(gap.To) })
	maps.Copy(gaps, present)
	return gaps, forgottenAt
}

// isOfWrongDate reports whether a gap that no rewind can reach ends in the future. It could hold its readers for years.
func (s *Scheduler) isOfWrongDate(end int64) bool { return end > s.Now()+farAhead.Milliseconds() }

// mayLackGaps reports whether a replica has forgotten gaps that the step's copy of the catalog has yet to be handed.
func (s *step) mayLackGaps(p progress) bool { return p.GapsForgottenAt > s.rulesVersion }

// gapsToKeep returns a rulestate.Define's KeepGaps.
func (s *step) gapsToKeep(state *rulestate.Group) []rulestate.RuleKey {
	gaps, _ := s.gapsOf(s.owner.Rules(), s.id, state)
	if len(gaps) == 0 {
		return nil
	}
	flow := (&groupEntry{revisions: s.listed}).knownFlow(s.cfg.Processors)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(gaps)), func(key rulestate.RuleKey) bool {
		return !flow.HasRecorder(key) && (state == nil || !s.keepsForHandover(state.Rule(key).Gap))
	})
}

// gapsToHandOver returns the gaps of the recording rules that only superseded revisions have, in the groups that are about to finish some.
func (s *Scheduler) gapsToHandOver(tenant string, through map[uint64]uint64, all map[uint64]map[rulestate.RuleKey]rulestate.Gap) (dropped []catalog.DroppedGap) {
	groups := newTenantGroups(s.cfg.Catalog.RuleRevisions(tenant), nil, s.cfg.Processors)
	for id := range through {
		gaps := all[id]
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

// droppedGaps returns the gaps that the catalog has been handed, and those that the step's own group keeps
// of rules which g lacks or another lane has.
func (s *step) droppedGaps(state *rulestate.Group, g *rules.Group) []rules.ShortOutput {
	graph := s.tenantGroups.graph()
	own := (&rulestate.Group{Rules: g.Lacking(state)}).Gaps()
	var short []rules.ShortOutput
	for _, gap := range graph.DroppedGaps(s.id, own) {
		short = append(short, gap.ShortOutput())
	}
	for _, lane := range s.owner.Rules().Lanes(s.id) {
		if lane.ID != state.ID {
			short = append(short, graph.ShortOutputs(s.id, lane.Gaps())...)
		}
	}
	// Clipping keeps the catalog's own list from being written to.
	for _, gap := range append(slices.Clip(s.cfg.Catalog.DroppedGaps(s.tenantID)), s.lostGaps...) {
		o := rules.DroppedGap(gap).ShortOutput()
		if gap.Metric == "" {
			o = rules.DroppedGap(gap).MergedOutput(gap.Covers)
		}
		if !s.isOfWrongDate(gap.To) && graph.Reads(s.id, o) {
			short = append(short, o)
		}
	}
	return short
}

// showGaps tells the step's window what it needs to deal with gaps.
func (s *step) showGaps(state *rulestate.Group) {
	gaps := append(s.tenantGroups.dependencyGaps(s.id), s.droppedGaps(state, s.rulesInForce())...)
	s.work.window.SetDependencyGaps(gaps)
	s.work.window.SetGapNames(s.gapName)
	if len(gaps)+len(state.Gaps()) > 0 && s.tenantGroups.entries[s.id].knownFlow(s.cfg.Processors).Records() {
		s.work.window.SetCircles(s.tenantGroups.circlesOf(s.id, s.cfg.Processors))
	}
}

// dependencyGaps returns what is known of the gaps in the groups that feed one.
func (b *tenantGroups) dependencyGaps(id uint64) (short []rules.ShortOutput) {
	for _, f := range b.graph().Dependencies(id) {
		e := b.entries[f.ID]
		e.mu.Lock()
		gaps := e.gaps
		e.mu.Unlock()
		short = append(short, b.graph().ShortOutputs(f.ID, gaps)...)
	}
	return short
}

// knownRecorders has those of every revision.
func (e *groupEntry) knownRecorders(p Processors) []rules.Recorder {
	e.recordersKnown.Do(func() {
		for _, source := range e.revisions {
			if g, _ := parse(p, source); g != nil { // A revision that is not valid records nothing.
				e.recorders = append(e.recorders, g.Recorders(source.Created)...)
			}
		}
	})
	return e.recorders
}

// circlesOf returns the circles that a group's recording rules could be in. It parses the groups of its cycle, since flows do not show them.
func (b *tenantGroups) circlesOf(id uint64, p Processors) *rules.Circles {
	b.circlesMu.Lock()
	if b.circles[id] == nil {
		cycle := b.graph().Cycle(id)
		find := sync.OnceValue(func() *rules.Circles {
			var recorders []rules.Recorder
			for _, member := range cycle {
				recorders = append(recorders, b.entries[member].knownRecorders(p)...)
			}
			return rules.NewCircles(recorders)
		})
		for _, member := range cycle {
			b.circles[member] = find
		}
	}
	find := b.circles[id]
	b.circlesMu.Unlock()
	return find()
}

func (s earlyStore) Gaps(ctx context.Context, r *rules.Rule) (gaps []rules.ShortOutput, _ error) {
	graph := s.tenantGroups.graph()
	var sources []*catalog.RuleGroup
	for _, f := range graph.Dependencies(s.id) {
		if graph.Feeds(f.ID, r) {
			sources = append(sources, s.tenantGroups.entries[f.ID].source)
		}
	}
	answers := s.gather(ctx, sources, false)
	for _, source := range sources {
		p := answers[source.Created]
		if !p.confirmed {
			return nil, waitf(WaitDependency, "too few replicas of group %s/%s answer", source.Namespace, source.Name)
		}
		if s.mayLackGaps(p) {
			return nil, catalogBehind()
		}
		gaps = append(gaps, graph.ShortOutputs(p.ID, p.Gaps)...)
	}
	return gaps, nil
}
