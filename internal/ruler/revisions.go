package ruler

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rules"
)

// An edit or a deletion takes effect at the time when it was made, however far behind its group is. The catalog keeps the
// superseded revision, which evaluates the windows before that time and then gives way. So a hold changes nothing in which
// definition judges which window. If a recovered catalog lacks that revision, the newest takes over at once.

const (
	// never is the next window of a deleted group that has finished. It keeps no reader waiting.
	never = math.MaxInt64 / 2
	// finishEvery is how often a node tells the catalog of the revisions that its groups have finished.
	finishEvery = time.Second
)

// revisions are those that the catalog has of one group, oldest first. The last is superseded too if the group has been deleted.
type revisions []*catalog.RuleGroup

func (r revisions) newest() *catalog.RuleGroup { return r[len(r)-1] }

// changed returns the catalog's version at the group's last edit, or at its deletion.
func (r revisions) changed() uint64 { return max(r.newest().Revision, r.newest().EndedBy) }

// from leaves out the revisions that a group has left behind. The state is nil for a new group.
//
// It is also nil for a group whose deletion a recovered catalog has lost. That has finished its revisions from before the
// recovery, and must not judge their windows again. They are known by a successor that has been given a new number.
func (r revisions) from(state *rulestate.Group) revisions {
	for i := len(r) - 1; state == nil && i > 0; i-- {
		if r[i-1].EndedBy != r[i].Revision {
			return r[i:]
		}
	}
	for state != nil && len(r) > 1 && r[0].Revision < state.Revision {
		r = r[1:]
	}
	return r
}

// reached returns the time before which a lane is known to have written everything, given its revision and its next
// window. An older revision, whose windows may be further apart, says nothing of the time after it ended, and nothing
// at all if the catalog has not kept it.
func (r revisions) reached(revision uint64, next int64) int64 {
	if revision >= r.changed() {
		return next
	}
	if i := slices.IndexFunc(r, func(source *catalog.RuleGroup) bool { return source.Revision == revision }); i >= 0 {
		return min(next, r[i].EndedAt)
	}
	return 0
}

// byGroup sorts what the catalog lists by the groups' IDs.
func byGroup(listed []*catalog.RuleGroup) map[uint64]revisions {
	groups := make(map[uint64]revisions, len(listed))
	for _, source := range listed {
		groups[source.Created] = append(groups[source.Created], source)
	}
	return groups
}

// A succession is what a job has worked out from the revisions that follow its superseded one.
type succession struct {
	of revisions
	rules.Succession
}

// load makes the first of the step's revisions the one that it works by.
func (s *step) load() error {
	s.source = s.revisions[0]
	if s.work.revision != s.source.Revision {
		g, err := s.parseSource()
		if err != nil && !s.source.Superseded() {
			return waitf(WaitCatalog, "the stored group is not valid, so send it again: %v", err)
		}
		if err != nil {
			g = &rules.Group{Interval: rules.DefaultInterval} // It has nothing to evaluate until the revision that mends it.
		}
		w := s.work
		isNew, handedDown := w.revision == 0, w.confirm
		*w = work{
			group: g, revision: s.source.Revision,
			withdrawn: w.withdrawn, changed: w.changed, members: w.members, costly: w.costly, stall: w.stall,
		}
		if isNew {
			w.confirm = handedDown
		}
		s.streak = streak{}
		s.owner.parsed.Store(s.lane, parsedGroup{g, s.source})
	}
	s.tenantGroups.shareParsed(s.source, s.work.group)
	if s.source.Superseded() && !slices.Equal(s.work.succession.of, s.revisions) {
		s.work.succession = succession{of: s.revisions, Succession: s.work.group.SucceededBy(s.laterGroups)}
	}
	return nil
}

// parseSource lets the side lanes of a group share one copy, since there may be as many as it has rules.
func (s *step) parseSource() (*rules.Group, error) {
	owner, id, processors, source := s.owner, s.id, s.cfg.Processors, s.source
	parsed := sync.OnceValues(func() (*rules.Group, error) { return owner.parse(processors, id, source) })
	if e := s.tenantGroups.entries[s.id]; e != nil && s.lane != s.id {
		shared, _ := e.parsedForLanes.LoadOrStore(source.Revision, parsed)
		parsed = shared.(func() (*rules.Group, error))
	}
	return parsed()
}

// laterGroups yields the revisions after the step's. It yields nil for one that is not valid, and for a deletion.
func (s *step) laterGroups(yield func(*rules.Group) bool) {
	for _, source := range s.revisions[1:] {
		if g, _ := parse(s.cfg.Processors, source); !yield(g) {
			return
		}
	}
	if s.revisions.newest().Superseded() {
		yield(nil)
	}
}

// giveWay moves the group on to its next revision, or ends it if there is none. The series that have moved to
// other groups are ended first, since their readers go on as soon as the rule state has changed.
func (s *step) giveWay(ctx context.Context, state *rulestate.Group) error {
	if err := s.restAfterStall(state); err != nil {
		return err
	}
	s.lookBeforeEdit(ctx, state)
	if now := s.state(); now != nil && now.Next == state.Next && now.Revision == state.Revision && now.Members.Sum() == state.Members.Sum() {
		state = now // It may have more alerts to end.
	}
	end := min(s.source.EndedAt, s.Now())
	if len(s.revisions) == 1 {
		if err := s.endSeries(ctx, state, end); err != nil {
			return err
		}
		return s.commit(ctx, rulestate.Define{
			Group: s.lane, Tenant: s.tenantID, Catalog: s.rulesVersion, Revision: s.source.EndedBy, At: end,
			Expect: state.Next, Next: never, PagesEnd: s.pagesEnd(end),
			Members: state.Members.Sum(), FormerGaps: true,
		})
	}
	s.revisions = s.revisions[1:]
	if err := s.load(); err != nil {
		return err
	}
	if s.owner.Rules().Ahead(s.lane) == nil {
		keys := s.work.group.Keys()
		gone := slices.DeleteFunc(slices.Clone(state.Rules), func(r rulestate.Rule) bool { return slices.Contains(keys, r.Key) })
		if err := s.endMoved(ctx, s.work.group, gone, state, s.nextWindow(state)); err != nil {
			return err
		}
	}
	return s.define(ctx, state)
}

// withdraw resolves the firing alerts of the rules that have been deleted, without waiting for the windows that those have left.
// Whoever deletes a rule wants its pages to stop. A breach in those windows that has not paged yet still does.
func (s *step) withdraw(ctx context.Context, state *rulestate.Group) error {
	deleted := max(s.listed.newest().UpdatedAt, s.listed.newest().EndedAt)
	for _, key := range s.work.succession.DeletedAlerts {
		op := rulestate.Early{Group: s.lane, Revision: state.Revision, Expect: state.Next, Rule: key, Withdraws: true}
		op.PagesEnd = s.pagesEnd(deleted)
		for _, page := range s.owner.Rules().OpenPages(state, key) {
			// One that was first sent after the deletion is such a breach, which an earlier leader has found. Its windows end it.
			if len(page.Deliveries) > 0 && page.Deliveries[0].At > deleted {
				continue
			}
			// The windows before the deletion must not open the page again.
			op.Transitions = append(op.Transitions, rulestate.Transition{Alert: rulestate.Alert{Labels: page.Labels}, Window: max(deleted, state.Next)})
		}
		if len(op.Transitions) == 0 {
			continue
		}
		if err := s.commit(ctx, op); err != nil {
			return err
		}
	}
	s.work.withdrawn = s.listed.changed()
	return nil
}

// pagesEnd returns when the pages of a rule end that was removed at a time: as far as its windows would have come by then without
// a hold. A page is left firing for as long as it lasted, so one that ended at the last window of a held group would reach nobody.
func (s *step) pagesEnd(removed int64) int64 {
	return min(removed, s.Now()) - s.tenant.Settings.Lateness().Milliseconds() - s.wait()
}

// finishRevisions has the catalog forget the superseded revisions that this node's groups have finished, and the
// partitions their old askers, until ctx ends.
func (s *Scheduler) finishRevisions(ctx context.Context) {
	var timer releaseTimer[partitionPage]
	var askers releaseTimer[partitionAsker]
	gapsCopied := map[model.Partition]bool{}
	for clock.Sleep(ctx, finishEvery) {
		s.forgetAskers(&askers)
		timer.beginRound()
		finished := map[string][]*catalog.RuleGroup{}
		s.copyGaps(ctx, gapsCopied)
		for p, r := range *s.replicas.Load() {
			shown := map[string]map[uint64]bool{}
			version := s.cfg.Catalog.RulesVersion()
			listed := s.cfg.Catalog.RuleRevisionsAt(p)
			forgetRemovals(r.Rules(), listed, version)
			for _, source := range listed {
				if !source.Superseded() || !r.Status().Leading {
					break
				}
				state := rulestate.Whole(r.Rules().Lanes(source.Created))
				if state == nil || state.Revision <= source.Revision {
					continue
				}
				if shown[source.Tenant] == nil {
					shown[source.Tenant] = s.stillShown(r, source.Tenant, &timer)
				}
				if !shown[source.Tenant][source.Created] {
					finished[source.Tenant] = append(finished[source.Tenant], source)
				}
			}
		}
		for tenant, sources := range finished {
			if through := s.passedByReaders(ctx, tenant, s.passedByHeirs(ctx, tenant, s.inheritedFrom(ctx, tenant, sources))); len(through) > 0 {
				finish := catalog.FinishRevisions{Tenant: tenant, Through: through}
				if err := s.cfg.Catalog.FinishRuleRevisions(ctx, finish); err != nil {
					break // The next round tries again.
				}
			}
		}
	}
}

// forgetRemovals has a replica forget the old removals that cannot be mistaken for that of a group which has yet to
// run. Such a group has been deleted, and has no state. The partition's revisions are listed as of a version, or later.
func forgetRemovals(in *rulestate.State, listed []*catalog.RuleGroup, version uint64) {
	needed := version + 1
	for _, source := range listed {
		if !source.Superseded() {
			break
		}
		if in.Group(source.Created) == nil {
			needed = min(needed, source.EndedBy)
		}
	}
	in.ForgetRemovals(needed)
}

// passedByReaders returns, for each group, the latest of some superseded revisions that no reader needs any more. Until a reader has
// passed a revision's end, it must know that the metrics were being recorded, or it would take a real absence for a rule that had not begun.
func (s *Scheduler) passedByReaders(ctx context.Context, tenant string, finished []*catalog.RuleGroup) map[uint64]uint64 {
	var recorders []rules.Flow
	neededUntil := map[*catalog.RuleGroup]int64{}
	listed := s.cfg.Catalog.RuleRevisions(tenant)
	groups := byGroup(listed)
	for _, source := range finished {
		flow := flowOf(s.cfg.Processors, source)
		if flow.Records() {
			recorders = append(recorders, flow)
		}
		neededUntil[source] = source.EndedAt
		if next, first := s.recordersAfter(source, flow, groups[source.Created]); first != 0 {
			recorders, neededUntil[source] = append(recorders, next), first
		}
	}
	var readers []*catalog.RuleGroup
	if len(recorders) > 0 {
		feeds := rules.Feeds(recorders)
		for _, source := range listed {
			// Asking after a group that has no flow costs less than parsing it.
			if flow, ok := rules.StoredFlow(source.Flow.Bytes(), source.YAML.Bytes()); !ok || feeds(flow) {
				readers = append(readers, source)
			}
		}
	}
	slowest := int64(never)
	answers := s.gather(ctx, readers, false)
	for _, source := range readers {
		slowest = min(slowest, answers[source.Created].Next)
	}
	through := map[uint64]uint64{}
	for _, source := range finished {
		if slowest >= min(neededUntil[source], s.Now()) {
			through[source.Created] = source.Revision
		}
	}
	return through
}

// recordersAfter returns the flow of the revision that follows a superseded one, and the first window of the recording
// rules that it adds, or 0. Only the two revisions together tell a late reader that those rules are new.
func (s *Scheduler) recordersAfter(source *catalog.RuleGroup, flow rules.Flow, all revisions) (rules.Flow, int64) {
	i := slices.IndexFunc(all, func(next *catalog.RuleGroup) bool { return next.Revision == source.EndedBy })
	if i < 0 {
		return rules.Flow{}, 0
	}
	next := flowOf(s.cfg.Processors, all[i])
	for _, first := range next.AddedTo(flow, source.Created, source.EndedAt) {
		return next, first
	}
	return next, 0
}
