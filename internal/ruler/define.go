package ruler

import (
	"context"
	"slices"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rules"
)

// define brings the rule state to the group's revision. The state is nil for a new group.
func (s *step) define(ctx context.Context, state *rulestate.Group) error {
	var members rulestate.Members
	if state != nil {
		members = state.Members
	}
	g := s.work.group.Lane(members)
	op := rulestate.Define{
		Group: s.lane, Tenant: s.tenantID, Catalog: s.rulesVersion, Revision: s.source.Revision, At: s.beganAt(),
		Next: s.nextWindow(state), Delay: max(g.Ahead, g.QueryOffset).Milliseconds(), Rules: g.Keys(), Names: g.Names(),
		Members: members.Sum(), FormerGaps: true,
	}
	if s.cfg.looksAgain() {
		op.Definitions = g.RuleDefinitions()
	}
	if state != nil {
		op.Expect, op.PagesEnd = state.Next, s.pagesEnd(op.At)
		if finishing := s.rulesInForce(); finishing != s.work.group {
			op.Rules = append(op.Rules, finishing.Lane(members).Keys()...)
		}
		if err := rules.EndAlerts(ctx, s, state, op.Rules); err != nil {
			return err
		}
	}
	return s.commit(ctx, op)
}

// definedAt is when the step's revision was made. The node that took it may have had a clock that was ahead.
func (s *step) definedAt() int64 {
	if s.source.Revision == s.source.Created && !s.mayBeForgotten() {
		return min(s.source.CreatedAt, s.Now()) // A revived catalog dates it to the deletion.
	}
	return min(s.source.UpdatedAt, s.Now())
}

// mayBeForgotten reports whether the group has been deleted, and its partition may have finished and removed it before.
func (s *step) mayBeForgotten() bool {
	newest := s.listed.newest()
	return newest.Superseded() && s.owner.Rules().MayHaveRemoved(s.id, newest.EndedBy)
}

// beganAt is definedAt, but for the later revisions of a deleted group, which a revived catalog dates to the deletion. Each began as the one before it ended.
func (s *step) beganAt() int64 {
	for _, earlier := range s.listed {
		if earlier.EndedBy == s.source.Revision {
			return min(earlier.EndedAt, s.definedAt())
		}
	}
	return s.definedAt()
}

// nextWindow returns the first window of the step's revision. The state is that from before it, and nil for a new group.
func (s *step) nextWindow(state *rulestate.Group) int64 {
	if state == nil {
		return s.work.group.WindowFrom(s.id, s.pastDeletions(s.definedAt()))
	}
	from := s.beganAt()
	if state.Last == 0 && s.mayBeForgotten() {
		from = s.definedAt() // The partition may have finished and forgotten a deleted group, and must not evaluate its windows again.
	}
	if state.Last == 0 {
		from = s.pastDeletions(from)
	}
	return s.work.group.WindowFrom(s.id, max(state.Last+2, min(state.Next, from)))
}

// pastDeletions moves the beginning of a group whose state a recovery has lost, so that it writes nothing again that was deleted.
func (s *step) pastDeletions(from int64) int64 {
	if from < s.owner.RecoveredAt() {
		return max(from, min(s.tenant.Deletions.Through+1, s.Now()))
	}
	return from
}

// rulesInForce returns the rules for the group's next window. They are its own, unless an older revision has recorded ahead.
func (s *step) rulesInForce() *rules.Group {
	ahead := s.owner.Rules().Ahead(s.lane)
	if ahead == nil || ahead.Revision == s.source.Revision {
		return s.work.group
	}
	if s.work.finishes != ahead.Revision {
		s.work.finishing, s.work.finishes = s.work.group, ahead.Revision
		// It was valid when it ran. If it no longer is, the new rules are the best that there is.
		if old, err := parse(s.cfg.Processors, &catalog.RuleGroup{Tenant: s.tenantID, YAML: catalog.TextOf(ahead.Source)}); err == nil {
			s.work.finishing = s.work.group.Finishing(old, s.tenantGroups.graph())
		}
	}
	return s.work.finishing
}

// endSeries marks stale what a group that was deleted at a time has written.
func (s *step) endSeries(ctx context.Context, state *rulestate.Group, at int64) error {
	if err := rules.EndAlerts(ctx, s, state, nil); err != nil {
		return err
	}
	if err := s.endMoved(ctx, nil, state.Rules, state, at); err != nil {
		return err
	}
	return rules.EndOutputs(ctx, s, state, s.tenantGroups.graph(), at)
}

// endMoved is rules.EndMoved for the rules that the step's group loses at a time. It has g from then on, or nil if it has been deleted.
func (s *step) endMoved(ctx context.Context, g *rules.Group, gone []rulestate.Rule, state *rulestate.Group, end int64) error {
	if len(gone) == 0 {
		return nil
	}
	last := state.Last
	if ahead := s.owner.Rules().Ahead(state.ID); ahead != nil && g == nil {
		last = ahead.Through
	}
	// Without a hold, a rule that is made any later would not be known yet.
	latest := end
	if g != nil {
		latest = max(end, s.source.UpdatedAt)
	}
	lateness := s.tenant.Settings.Lateness().Milliseconds()
	latest += lateness
	parsed := map[*catalog.RuleGroup]*rules.Group{}
	ending := rules.Ending{Evaluated: state.Last, Written: last, At: end, Lateness: lateness, Graph: s.tenantGroups.graph(), Watermark: s.outlook.Tenant}
	ending.AwaitEarlier = func(metric string) error { return s.awaitEarlierHandovers(ctx, metric, state.Last) }
	return rules.EndMoved(ctx, s, s.policy(state), gone, ending, func(metric string) (handovers []rules.Handover) {
		if g != nil && len(g.RecordersOf(metric)) > 0 && s.source.Superseded() && s.source.EndedAt <= end {
			return nil // This revision has no window in which to take over, so the next decides.
		}
		for _, id := range s.tenantGroups.graph().Recorders(metric) {
			if id != s.id {
				handovers = append(handovers, s.successor(s.tenantGroups.entries[id].revisions, metric, last, latest, parsed))
			}
		}
		if handovers != nil && g != nil {
			handovers = append(handovers, rules.Handover{Rules: g.RecordersOf(metric), At: end})
		}
		// The move may have been taken back.
		if handovers != nil && g != nil && len(g.RecordersOf(metric)) == 0 && len(s.revisions) > 1 && s.source.EndedAt <= latest {
			handovers = append(handovers, s.successor(s.revisions[1:], metric, last, latest, parsed))
		}
		return handovers
	})
}

// awaitEarlierHandovers is rules.Ending's AwaitEarlier for a last window. Each revision waits only for those that ended
// before its own last window, so no two wait for each other.
func (s *step) awaitEarlierHandovers(ctx context.Context, metric string, last int64) error {
	for _, t := range s.tenantGroups.tenures()[metric] {
		if t.Group == s.id || t.Until == 0 || t.Until > last {
			continue
		}
		e := s.tenantGroups.entries[t.Group]
		if !e.hasRecordedPast(metric, last) {
			e.noteProgress(s.gather(ctx, []*catalog.RuleGroup{e.source}, false)[t.Group])
		}
		if !e.hasRecordedPast(metric, last) {
			return waitForGroup(e.source)
		}
	}
	return nil
}

// hasRecordedPast reports whether the group is known to have written all of a metric up to and including a time.
func (e *groupEntry) hasRecordedPast(metric string, at int64) bool {
	_, next := e.progress()
	return next > at && !slices.ContainsFunc(e.knownSideLanes(), func(lane LaneStatus) bool {
		return len(rules.MetricsIn(lane.Members, []string{metric})) > 0 && e.revisions.reached(lane.Revision, lane.Next) <= at
	})
}

// successor returns the rules by which another group next records a metric after a window, and since when it does. There
// are none unless that revision began by the latest time. The map keeps the revisions that have been parsed.
func (s *step) successor(other revisions, metric string, after, latest int64, parsed map[*catalog.RuleGroup]*rules.Group) rules.Handover {
	began := other[0].CreatedAt
	// The revisions before the oldest have been finished, so it began when it was made.
	if other[0].UpdatedAt <= latest {
		began = other[0].UpdatedAt
	}
	for _, source := range other {
		if began > latest {
			break
		}
		if _, known := parsed[source]; !known {
			parsed[source], _ = parse(s.cfg.Processors, source)
		}
		g := parsed[source]
		if g != nil && len(g.RecordersOf(metric)) > 0 && (!source.Superseded() || g.WindowFrom(source.Created, max(began, after+1)) < source.EndedAt) {
			return rules.Handover{Rules: g.RecordersOf(metric), At: g.WindowFrom(source.Created, began)}
		}
		began = source.EndedAt
	}
	return rules.Handover{}
}
