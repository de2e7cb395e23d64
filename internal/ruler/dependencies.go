package ruler

import (
	"context"
	"slices"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rules"
)

// A window waits as a whole for the main lanes of the groups that feed it, which are behind only briefly. A side lane
// may be behind for days, so only the rules that read it wait for that.
//
// Groups that may read each other take turns, and hundreds of those would never catch up. Mostly only their alerts read
// the others. So where a queue has formed, those stay behind in a side lane, and the recorders go on without a turn.

// leastQueue is how many groups of its cycle a window must wait for before its recorders go on alone.
const leastQueue = 3

// awaitDependencies fails while the main lane of a group that feeds this one is behind.
func (s *step) awaitDependencies(ctx context.Context, state *rulestate.Group) error {
	window := state.Next
	for _, source := range s.notKnownReady(state, window) {
		if p, ok := s.localProgress(source.Owner, source.Created); ok {
			s.tenantGroups.entries[p.ID].noteProgress(p)
		}
	}
	if sources := s.notKnownReady(state, window); len(sources) > 0 {
		for id, p := range s.gather(ctx, sources, false) {
			s.tenantGroups.entries[id].noteProgress(p)
			s.stalled = s.stalled || p.Leader.Stalled
		}
	}
	sources := s.awaited(window)
	if len(sources) > 0 && !s.mayRecordOutOfTurn(state, sources) {
		return waitForGroup(sources[0])
	}
	return nil
}

// mayRecordOutOfTurn reports whether a main lane has only a queue of its own cycle before it, and a recorder that reads none of that.
func (s *step) mayRecordOutOfTurn(state *rulestate.Group, awaited []*catalog.RuleGroup) bool {
	graph := s.tenantGroups.graph()
	isOutside := func(source *catalog.RuleGroup) bool { return !graph.InSameCycle(s.id, source.Created) }
	if !state.IsMain() || len(awaited) < leastQueue || slices.ContainsFunc(awaited, isOutside) {
		return false
	}
	return slices.ContainsFunc(s.work.group.Rules, func(r *rules.Rule) bool {
		return r.Recording && r.In(state.Members) && !slices.ContainsFunc(awaited, func(source *catalog.RuleGroup) bool {
			return s.allOutputsOf(source.Created).ReadBy(r)
		})
	})
}

func (s *step) allOutputsOf(id uint64) rules.Outputs {
	e := s.tenantGroups.entries[id]
	e.outputsKnown.Do(func() { e.outputs = s.tenantGroups.graph().OutputsOf(id, []rulestate.Members{{}}) })
	return e.outputs
}

func waitForGroup(source *catalog.RuleGroup) *Wait {
	return waitf(WaitDependency, "group %s/%s has yet to write what this one reads", source.Namespace, source.Name)
}

// waitsFor reports whether a window must wait for a lane of a dependency, whose next window is given.
func (s *step) waitsFor(window int64, dependency uint64, next int64) bool {
	horizon := max(s.work.group.Pinned, window+s.work.group.Ahead.Milliseconds())
	return s.tenantGroups.graph().Waits(s.id, window, horizon, dependency, next)
}

// awaited returns the groups whose main lanes are not known to have written all that a window may read.
func (s *step) awaited(window int64) (sources []*catalog.RuleGroup) {
	for _, f := range s.tenantGroups.graph().Dependencies(s.id) {
		e := s.tenantGroups.entries[f.ID]
		if _, next := e.progress(); s.waitsFor(window, f.ID, next) {
			sources = append(sources, e.source)
		}
	}
	return sources
}

// notKnownReady is awaited, with the groups whose side lanes hold one of the lane's rules.
func (s *step) notKnownReady(state *rulestate.Group, window int64) (sources []*catalog.RuleGroup) {
	for _, f := range s.tenantGroups.graph().Dependencies(s.id) {
		e := s.tenantGroups.entries[f.ID]
		_, next := e.progress()
		if _, lags := s.lagOf(e, state, window); lags || s.waitsFor(window, f.ID, next) {
			sources = append(sources, e.source)
		}
	}
	return sources
}

// lags returns what the dependencies, and the group's own other lanes, have yet to write for a
// window.
func (s *step) lags(state *rulestate.Group, window int64) (lags []rules.Lag) {
	graph := s.tenantGroups.graph()
	for _, f := range graph.Dependencies(s.id) {
		e := s.tenantGroups.entries[f.ID]
		if _, next := e.progress(); s.waitsFor(window, f.ID, next) {
			// Only a main lane gets here, and that never shows its cause.
			lags = append(lags, rules.Lag{Outputs: s.allOutputsOf(f.ID), Cause: rules.ErrOtherLane})
		} else if lag, ok := s.lagOf(e, state, window); ok {
			lags = append(lags, lag)
		}
	}
	var behind []rulestate.Members
	for _, lane := range s.owner.Rules().Lanes(s.id) {
		// Of two lanes at one window, that with the older revision goes first, so they never wait for each other.
		next := s.listed.reached(lane.Revision, lane.Next)
		goesFirst := next < window || (next == window && lane.Revision <= state.Revision)
		if lane.ID != state.ID && goesFirst {
			behind = append(behind, lane.Members)
		}
	}
	if behind != nil {
		lags = append(lags, rules.Lag{Outputs: graph.OutputsOf(s.id, behind), Cause: rules.ErrOtherLane})
	}
	return lags
}

// lagOf returns what the side lanes of a dependency have yet to write for a window, if one of the lane's rules reads
// that.
func (s *step) lagOf(e *groupEntry, state *rulestate.Group, window int64) (_ rules.Lag, ok bool) {
	var behind []rulestate.Members
	for _, lane := range e.knownSideLanes() {
		if s.waitsFor(window, e.source.Created, e.revisions.reached(lane.Revision, lane.Next)) {
			behind = append(behind, lane.Members)
		}
	}
	if behind == nil {
		return rules.Lag{}, false
	}
	outputs := s.tenantGroups.graph().OutputsOf(e.source.Created, behind)
	return rules.Lag{Outputs: outputs, Cause: waitForGroup(e.source)}, s.reads(state, outputs)
}

// reads reports whether one of a lane's rules may read some outputs.
func (s *step) reads(state *rulestate.Group, o rules.Outputs) bool {
	return slices.ContainsFunc(s.work.group.Rules, func(r *rules.Rule) bool {
		return r.In(state.Members) && o.ReadBy(r)
	})
}

// hasInputs reports whether the other lanes and groups are known to have written all that a lane reads in a window.
func (s *step) hasInputs(state *rulestate.Group, window int64) bool {
	holdsARule := func(l rules.Lag) bool { return s.reads(state, l.Outputs) }
	return len(s.awaited(window)) == 0 && !slices.ContainsFunc(s.lags(state, window), holdsARule)
}

// lastReady returns the latest window that waits for nothing but the group's earlier ones. The next must be such a
// window.
func (s *step) lastReady(state *rulestate.Group) int64 {
	last := state.Next
	for range maxBatchWindows - 1 {
		window := last + s.work.group.Interval.Milliseconds()
		due := window+s.wait() < s.outlook.Tenant && (!s.source.Superseded() || window < s.source.EndedAt)
		if !due || !s.hasInputs(state, window) {
			break
		}
		last = window
	}
	return last
}
