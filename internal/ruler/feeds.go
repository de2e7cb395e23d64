package ruler

import (
	"context"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rules"
)

// A lane's feeds (see rules/confirm_feeds.go) are part of its leader's status, and so reach other groups with its progress.

// feeds returns those that the lane has for its readers.
func (s *step) feeds() map[string]rules.Feed {
	state := s.state()
	if state == nil || state.IsMain() || s.work.group == nil || !s.cfg.looksAgain() {
		return nil
	}
	return s.work.early.progress.Feeds(s.work.group, state.Next)
}

// latestDue returns the last of a lane's windows that the watermark has passed.
func (s *step) latestDue(state *rulestate.Group) int64 {
	interval := s.work.group.Interval.Milliseconds()
	return state.Next + (s.outlook.Tenant-1-s.wait()-state.Next)/interval*interval
}

// suppliers returns the other lanes that are not known to have written all for the windows which are due.
func (s *step) suppliers(state *rulestate.Group) (all []rules.Supplier) {
	graph, latest := s.tenantGroups.graph(), s.latestDue(state)
	add := func(id uint64, of revisions, lane LaneStatus) {
		if next := of.reached(lane.Revision, lane.Next); next <= latest {
			if lane.Revision < of.changed() {
				lane.Feeds = nil
			}
			all = append(all, rules.Supplier{Outputs: graph.OutputsOf(id, []rulestate.Members{lane.Members}), Next: next, Feeds: lane.Feeds})
		}
	}
	for _, f := range graph.Dependencies(s.id) {
		e := s.tenantGroups.entries[f.ID]
		if _, next := e.progress(); next <= latest {
			all = append(all, rules.Supplier{Outputs: s.allOutputsOf(f.ID), Next: next})
		}
		for _, lane := range e.knownSideLanes() {
			add(f.ID, e.revisions, lane)
		}
	}
	for _, lane := range s.owner.Rules().Lanes(s.id) {
		if lane.ID != state.ID {
			add(s.id, s.listed, LaneStatus{Members: lane.Members, Revision: lane.Revision, Next: lane.Next, Feeds: s.leaderStatusOf(lane.ID).feeds})
		}
	}
	return all
}

// askAfterInputs learns how far the groups have come that a lane reads in the windows which are due.
func (s *step) askAfterInputs(ctx context.Context, state *rulestate.Group) {
	if sources := s.notKnownReady(state, s.latestDue(state)); len(sources) > 0 {
		for id, p := range s.gather(ctx, sources, false) {
			s.tenantGroups.entries[id].noteProgress(p)
		}
	}
}

// fedThrough returns a number that changes as the feeds which a lane reads grow. It is 0 if there are none.
func (s *step) fedThrough(state *rulestate.Group) (sum int64) {
	var others int64
	for _, lane := range s.suppliers(state) {
		if !s.reads(state, lane.Outputs) {
			continue
		}
		others += lane.Next
		for _, f := range lane.Feeds {
			sum += f.Before + int64(len(f.KeptBack))
		}
	}
	if sum == 0 {
		return 0
	}
	return sum + others
}

// hasBeenFed reports whether a lane that waits for a feed could get further than in its last early pass.
func (s *step) hasBeenFed(ctx context.Context, state *rulestate.Group) bool {
	if s.fedThrough(state) == 0 {
		return false
	}
	s.askAfterInputs(ctx, state)
	return s.fedThrough(state) != s.work.early.fedThrough
}
