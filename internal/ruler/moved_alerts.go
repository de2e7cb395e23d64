package ruler

import (
	"context"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rules"
)

// An alerting rule has *moved* if it is taken out of one place, and an equal rule, its *heir*, is new in another: see
// rules/moved_alerts.go. The catalog keeps the revision that it has left until the heir has had a window.

const (
	// moveTakes is how long after a rule was taken out of a group it may yet be put into another by the same command.
	moveTakes = time.Second
	// longestHeirWait bounds how long an heir's group waits for the last window of the old place, which may be stuck.
	longestHeirWait = 30 * time.Second
	maxAlertRosters = 4096
)

// An alertRoster is the alerting rules of a revision. Its group has no rules, and only tells the windows.
type alertRoster struct {
	group  rules.Group
	alerts []rules.AlertRule
}

// A rosterKey has the time, since a recovered catalog may use a number again.
type rosterKey struct {
	group, revision uint64
	updatedAt       int64
}

func newAlertRosters() *lru.Cache[rosterKey, *alertRoster] {
	cache, _ := lru.New[rosterKey, *alertRoster](maxAlertRosters) // It fails only for a size of 0.
	return cache
}

func (s *Scheduler) rosterOf(source *catalog.RuleGroup) *alertRoster {
	key := rosterKey{source.Created, source.Revision, source.UpdatedAt}
	if known, ok := s.rosters.Get(key); ok {
		return known
	}
	roster := &alertRoster{}
	if g, _ := parse(s.cfg.Processors, source); g != nil {
		roster = &alertRoster{rules.Group{Interval: g.Interval, Anchor: g.Anchor, Ahead: g.Ahead, QueryOffset: g.QueryOffset}, g.AlertRules()}
	}
	s.rosters.Add(key, roster)
	return roster
}

// equalIn returns a revision's rules that have the same breaches as one.
func (s *Scheduler) equalIn(source *catalog.RuleGroup, r rules.AlertRule) []rules.AlertRule {
	if !s.hasAlert(source, []byte(r.Name)) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.rosterOf(source).alerts), func(other rules.AlertRule) bool { return other.Sum != r.Sum })
}

// laneOf returns the lane that has an alerting rule.
func (p progress) laneOf(r rules.AlertRule) LaneStatus {
	if i := slices.IndexFunc(p.Lanes, func(lane LaneStatus) bool { return r.In(lane.Members) }); i >= 0 {
		return p.Lanes[i]
	}
	return LaneStatus{Revision: p.Revision, Last: p.Last, Next: p.Next}
}

// oldPlace is a rules.OldPlace. That may be deleted only some time after the new is made.
func (s *step) oldPlace(ctx context.Context, r rules.AlertRule, window int64) (last, pagesEnd int64, _ error) {
	var from *catalog.RuleGroup
	pagesEnd, lateness := window, s.tenant.Settings.Lateness()
	for _, source := range s.tenantGroups.sources {
		if source.Revision >= s.source.Revision {
			continue
		}
		equal := s.equalIn(source, r)
		if len(equal) == 0 || (source.Created == s.id && slices.Contains(equal, r)) {
			continue
		}
		g, end := &s.rosterOf(source).group, window
		if source.Superseded() {
			end = min(end, source.EndedAt)
		}
		at := g.WindowFrom(source.Created, end) - g.Interval.Milliseconds()
		// A rule that was gone for longer begins anew, since nothing says that its breach has lasted.
		longestMove := (g.Interval + s.work.group.Interval + lateness).Milliseconds()
		if at >= max(window-longestMove, source.UpdatedAt, last+1) {
			from, last = source, at
		}
		if at >= window-2*longestMove { // The page of the move before may still be waiting too.
			pagesEnd = min(pagesEnd, at-lateness.Milliseconds()-g.Wait(lateness))
		}
	}
	if from == nil || from.Created == s.id {
		return last, pagesEnd, nil
	}
	return last, pagesEnd, s.awaitOldPlace(ctx, from, r, last)
}

// awaitOldPlace fails for some time while a rule has yet to finish its last window in the group that it has left,
// unless that has no leader.
func (s *step) awaitOldPlace(ctx context.Context, from *catalog.RuleGroup, r rules.AlertRule, last int64) error {
	if p := s.gather(ctx, []*catalog.RuleGroup{from}, false)[from.Created]; p.laneOf(r).Next > last || !p.Leading {
		return nil
	}
	if s.work.heirWaitsUntil == 0 {
		s.work.heirWaitsUntil = s.cfg.Clock.Mono() + longestHeirWait
	}
	if s.cfg.Clock.Mono() >= s.work.heirWaitsUntil {
		return nil
	}
	return waitf(WaitDependency, "a rule has moved here from group %s/%s, which has yet to evaluate it for the last time", from.Namespace, from.Name)
}

// leftBy returns the alerting rules of a superseded revision that its group no longer has as they were.
func (s *Scheduler) leftBy(source, newest *catalog.RuleGroup) []rules.AlertRule {
	left := slices.Clone(s.rosterOf(source).alerts)
	if newest.Superseded() {
		return left
	}
	still := map[rules.AlertRule]bool{}
	for _, r := range s.rosterOf(newest).alerts {
		still[r] = true
	}
	return slices.DeleteFunc(left, func(r rules.AlertRule) bool { return still[r] })
}

// withHeirsToCome returns the Sum of each of some rules that has an heir among a tenant's revisions which has had no window yet.
// It takes them all at once, since a whole folder may have been renamed.
func (s *Scheduler) withHeirsToCome(ctx context.Context, left []rules.AlertRule, sources []*catalog.RuleGroup) map[uint64]bool {
	if len(left) == 0 {
		return nil
	}
	names, sums := map[string]bool{}, map[uint64]bool{}
	for _, r := range left {
		names[r.Name], sums[r.Sum] = true, true
	}
	isNamed, isHeir := func(name string) bool { return names[name] }, func(r rules.AlertRule) bool { return sums[r.Sum] }
	places := slices.DeleteFunc(slices.Clone(sources), func(source *catalog.RuleGroup) bool {
		return source.Superseded() || source.UpdatedAt > s.Now()+farAhead.Milliseconds() ||
			!slices.ContainsFunc(flowOf(s.cfg.Processors, source).AlertNames(), isNamed) || !slices.ContainsFunc(s.rosterOf(source).alerts, isHeir)
	})
	if len(places) == 0 {
		return nil
	}
	progress, toCome := s.gather(ctx, places, false), map[uint64]bool{}
	for _, place := range places {
		for _, r := range s.rosterOf(place).alerts {
			if progress[place.Created].laneOf(r).Last < place.UpdatedAt {
				toCome[r.Sum] = true
			}
		}
	}
	return toCome
}

// awaitedHeirs returns a namesake to wait for in the place of each page whose rule has moved, and has had no window since.
// If it has, its pages may be newer than those that the caller has of its own partition, so they are added.
func (s *Scheduler) awaitedHeirs(ctx context.Context, r Replica, tenant string, to uint64, ending []*rulestate.Page) (awaited []notify.Namesake) {
	sources := s.cfg.Catalog.RuleRevisions(tenant)
	if len(sources) == 0 || !sources[0].Superseded() {
		return nil
	}
	groups, left, hasJustLeft := byGroup(sources), map[rulestate.RuleID][]rules.AlertRule{}, map[rulestate.RuleID]bool{}
	var all []rules.AlertRule
	for _, page := range ending {
		if _, known := left[page.Rule]; !known {
			left[page.Rule], hasJustLeft[page.Rule] = s.leftUnder(page.Rule.Key, groups[page.Rule.Group])
			all = append(all, left[page.Rule]...)
		}
	}
	toCome := s.withHeirsToCome(ctx, all, sources)
	for _, page := range ending {
		if hasJustLeft[page.Rule] || slices.ContainsFunc(left[page.Rule], func(r rules.AlertRule) bool { return toCome[r.Sum] }) {
			awaited = append(awaited, notify.Namesake{Labels: page.Labels})
		}
	}
	labels := codec.Convert(ending, func(page *rulestate.Page) model.Labels { return page.Labels })
	return append(awaited, notify.Namesakes(r.Rules().Pages(tenant), to, labels)...)
}

// leftUnder returns the rules of a key that have left a group, and whether one has so lately that it may be about to get an heir.
func (s *Scheduler) leftUnder(key rulestate.RuleKey, own revisions) (left []rules.AlertRule, isRecent bool) {
	for _, source := range own {
		if !source.Superseded() {
			break
		}
		for _, r := range s.leftBy(source, own.newest()) {
			if r.Key == key {
				// A command deletes groups last, but edits them in any order.
				age := s.Now() - source.EndedAt
				left, isRecent = append(left, r), isRecent || (!own.newest().Superseded() && 0 <= age && age < moveTakes.Milliseconds())
			}
		}
	}
	return left, isRecent
}

// inheritedFrom leaves out those of some finished revisions that an heir has yet to inherit from, and their groups' later ones.
func (s *Scheduler) inheritedFrom(ctx context.Context, tenant string, finished []*catalog.RuleGroup) []*catalog.RuleGroup {
	sources := s.cfg.Catalog.RuleRevisions(tenant)
	groups, left := byGroup(sources), map[*catalog.RuleGroup][]rules.AlertRule{}
	var all []rules.AlertRule
	for _, source := range finished {
		if own := groups[source.Created]; len(own) > 0 {
			left[source] = s.leftBy(source, own.newest())
			all = append(all, left[source]...)
		}
	}
	toCome, kept := s.withHeirsToCome(ctx, all, sources), map[uint64]bool{}
	return slices.DeleteFunc(finished, func(source *catalog.RuleGroup) bool {
		kept[source.Created] = kept[source.Created] || slices.ContainsFunc(left[source], func(r rules.AlertRule) bool { return toCome[r.Sum] })
		return kept[source.Created]
	})
}
