package ruler

import (
	"context"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/ruler/rules"
	"github.com/harborlight/tidemark/internal/tenant"
)

// usualLag is how far a watermark that nothing holds can be behind the tenant's lateness.
const usualLag = 3 * watermarkStep

// define brings the rule state to the group's revision. The state is nil for a new group.
func (s *step) define(ctx context.Context, state *rulestate.Group) (err error) {
	g := s.work.group
	// The node that took the group may have had a clock that was ahead.
	at := min(s.source.UpdatedAt, s.Now())
	op := rulestate.Define{
		Group: s.id, Tenant: s.tenantID, Catalog: s.rulesVersion, Revision: s.source.Revision, At: at,
		Delay: max(g.Ahead, g.QueryOffset).Milliseconds(), Rules: g.Keys(),
	}
	if s.cfg.allows(release.AlertNames) {
		op.Names = g.Names()
	}
	if state == nil {
		op.Next, err = s.firstWindow(ctx, at)
	} else {
		op.Expect, op.Next = state.Next, g.WindowFrom(s.id, max(state.Last+2, min(state.Next, at)))
		if finishing := s.rulesInForce(); finishing != g {
			op.Rules = append(op.Rules, finishing.Keys()...)
		}
		err = rules.EndAlerts(ctx, s, state, op.Rules)
	}
	if err != nil {
		return err
	}
	if state != nil || op.Next >= at || !s.cfg.allows(release.RecordingAhead) {
		return s.commit(ctx, op)
	}
	// The group may take over the series of one that it replaces. It must record them at least once, and for as long as that one has
	// recorded ahead, or an edit would leave nobody to mark them stale.
	ahead := rulestate.Ahead{Revision: op.Revision, Through: at, Source: s.source.YAML}
	return s.commit(ctx, op, rulestate.RecordAhead{Group: s.id, Expect: op.Next, Ahead: ahead})
}

// rulesInForce returns the rules for the group's next window. They are its own, unless an older revision has recorded ahead.
func (s *step) rulesInForce() *rules.Group {
	ahead := s.owner.Rules().Ahead(s.id)
	if ahead == nil || ahead.Revision == s.source.Revision {
		return s.work.group
	}
	if s.work.finishes != ahead.Revision {
		s.work.finishing, s.work.finishes = s.work.group, ahead.Revision
		// It was valid when it ran. If it no longer is, the new rules are the best that there is.
		if old, err := parse(s.cfg.Processors, &catalog.RuleGroup{Tenant: s.tenantID, YAML: ahead.Source}); err == nil {
			s.work.finishing = s.work.group.Finishing(old, s.tenantGroups.graph())
		}
	}
	return s.work.finishing
}

// firstWindow returns that of a group which was made at a time.
//
// Older groups are behind that time, by the tenant's lateness or by a whole hold. Those that read this one's recording
// rules must find no hole, so it begins where they are. During a hold it begins at the watermark in any case, since the edit that
// makes a group read it may be on its way. Window.SetUnrecorded deals with the few windows that are still left without input.
func (s *step) firstWindow(ctx context.Context, at int64) (int64, error) {
	g := s.work.group
	own := g.WindowFrom(s.id, at)
	if !g.Flow().Records() {
		return own, nil
	}
	oldest := int64(math.MaxInt64)
	for _, source := range s.tenantGroups.sources {
		oldest = min(oldest, source.CreatedAt)
	}
	if oldest >= at {
		return own, nil
	}
	earliest, err := s.earliestReader(ctx, at)
	if err != nil {
		return 0, err
	}
	// Groups that were made a moment before this one have no window to speak of yet.
	if usual := at - (s.tenant.Settings.Lateness() + usualLag).Milliseconds(); oldest < usual {
		mark := s.cfg.Marks.Outlooks(ctx, []*tenant.Tenant{s.tenant})[0].Tenant
		if mark == 0 {
			return 0, waitf(WaitWatermark, "it is not known yet, and the group's recording rules are to begin there")
		}
		if mark < usual {
			earliest = min(earliest, max(mark, oldest))
		}
	}
	if earliest >= at {
		return own, nil
	}
	return g.WindowFrom(s.id, earliest-g.Interval.Milliseconds()+1), nil
}

// earliestReader returns the earliest next window of the groups that were made before a time, and name one of this group's metrics.
func (s *step) earliestReader(ctx context.Context, before int64) (int64, error) {
	// The graph is not asked, since it would be built again for each of thousands of groups that are loaded together.
	feeds := s.work.group.Flow().Feeds()
	readers := slices.DeleteFunc(slices.Clone(s.tenantGroups.sources), func(source *catalog.RuleGroup) bool {
		return source.Created == s.id || source.CreatedAt >= before || !feeds(s.tenantGroups.entries[source.Created].knownFlow(s.cfg.Processors))
	})
	if len(readers) == 0 {
		return before, nil
	}
	answers := s.gather(ctx, readers, false)
	earliest := before
	for _, source := range readers {
		p, ok := answers[source.Created]
		if !ok {
			return 0, waitf(WaitDependency, "group %s/%s reads this one, and no replica says how far it has got", source.Namespace, source.Name)
		}
		if p.Next != 0 {
			earliest = min(earliest, p.Next)
		}
	}
	return earliest, nil
}

// endMoved is rules.EndMoved for the step's group, whose rules are nil if it has been deleted.
func (s *step) endMoved(ctx context.Context, g *rules.Group, state *rulestate.Group) error {
	last := state.Last
	if ahead := s.owner.Rules().Ahead(s.id); ahead != nil && g == nil {
		last = ahead.Through
	}
	parsed := map[uint64]*rules.Group{s.id: g}
	return rules.EndMoved(ctx, s, g, state, last, func(metric string) (successors []*rules.Rule) {
		ids := s.tenantGroups.graph().Recorders(metric)
		if !slices.ContainsFunc(ids, func(id uint64) bool { return id != s.id }) {
			return nil // The series have not moved, so the group's own window ends them.
		}
		for _, id := range ids {
			if _, known := parsed[id]; !known {
				parsed[id], _ = parse(s.cfg.Processors, s.tenantGroups.entries[id].source)
			}
			if parsed[id] == nil {
				return nil
			}
			successors = append(successors, parsed[id].RecordersOf(metric)...)
		}
		return successors
	})
}
