package ruler

import (
	"context"
	"slices"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rules"
)

// An alerting rule has *moved* if it is taken out of one place, and an equal rule is new in another: see rules/moved_alerts.go.
// The catalog keeps the revision that it has left for as long as its pages are shown.

// lastElsewhere is rules.Inputs's LastElsewhere. The old place may be deleted only a moment after the new is made.
func (s *step) lastElsewhere(r *rules.Rule, window int64) (last int64) {
	since := s.beganAt()
	for _, source := range s.tenantGroups.sources {
		hadEnded := source.Superseded() && source.EndedAt < since-s.tenant.Settings.Lateness().Milliseconds()
		if source.Revision >= s.source.Revision || hadEnded || !s.hasAlert(source, []byte(r.Name)) {
			continue
		}
		g, _ := parse(s.cfg.Processors, source)
		if g == nil {
			continue
		}
		if old := g.Equal(r); old != nil && (source.Created != s.id || old.Key != r.Key) {
			end := window
			if source.Superseded() {
				end = min(end, source.EndedAt)
			}
			last = max(last, g.WindowFrom(source.Created, end)-g.Interval.Milliseconds())
		}
	}
	return last
}

// awaitedHeirs returns a namesake to wait for in the place of each page whose rule has moved, and has had no window since.
// If it has, its pages may be newer than those that the caller has of its own partition.
func (s *Scheduler) awaitedHeirs(ctx context.Context, r Replica, tenant string, to uint64, ending []*rulestate.Page) (awaited []notify.Namesake) {
	sources := s.cfg.Catalog.RuleRevisions(tenant)
	if len(sources) == 0 || !sources[0].Superseded() {
		return nil
	}
	waits := map[rulestate.RuleID]bool{}
	for _, page := range ending {
		if _, known := waits[page.Rule]; !known {
			heirs := s.newPlacesOf(page, sources)
			progress := s.gather(ctx, heirs, false)
			waits[page.Rule] = slices.ContainsFunc(heirs, func(heir *catalog.RuleGroup) bool {
				return progress[heir.Created].Last < min(heir.UpdatedAt, s.Now())
			})
		}
		if waits[page.Rule] {
			awaited = append(awaited, notify.Namesake{Labels: page.Labels})
		}
	}
	labels := codec.Convert(ending, func(page *rulestate.Page) model.Labels { return page.Labels })
	return append(awaited, notify.Namesakes(r.Rules().Pages(tenant), to, labels)...)
}

// newPlacesOf returns the groups with a rule that is equal to a page's, if that has been taken out of its own.
func (s *Scheduler) newPlacesOf(page *rulestate.Page, sources []*catalog.RuleGroup) (heirs []*catalog.RuleGroup) {
	own, name := byGroup(sources)[page.Rule.Group], page.Labels.Get("alertname")
	if len(own) == 0 || !own[0].Superseded() {
		return nil
	}
	var left *rules.Rule
	for _, source := range own {
		if g, _ := parse(s.cfg.Processors, source); g == nil {
			continue
		} else if i := slices.Index(g.Keys(), page.Rule.Key); i >= 0 && !source.Superseded() {
			return nil
		} else if i >= 0 {
			left = g.Rules[i]
		}
	}
	for _, source := range sources {
		if left == nil || source.Superseded() || !s.hasAlert(source, name) {
			continue
		}
		if g, _ := parse(s.cfg.Processors, source); g != nil && g.Equal(left) != nil {
			heirs = append(heirs, source)
		}
	}
	return heirs
}
