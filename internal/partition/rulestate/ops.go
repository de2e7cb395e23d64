package rulestate

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate/rulestatepb"
	"github.com/harborlight/tidemark/internal/watermark"
)

// An Op is one change to a rule state. Where it has a Group, that is the ID of a lane.
type Op interface {
	toProto() *rulestatepb.Op
	apply(s *State) bool
}

// Define creates a group, or moves it to a newer revision. Rules that it names
// again keep their state; the alerts of the others are resolved.
type Define struct {
	Group  uint64
	Tenant string
	// Catalog is a catalog version that holds the group.
	Catalog  uint64
	Revision uint64
	// At is when the revision was made.
	At int64
	// PagesEnd is when the pages of the dropped rules end, if that is after the group's last window.
	PagesEnd int64
	// Expect is the group's Next before the change, and 0 for a new group.
	Expect      int64
	Next, Delay int64
	Rules       []RuleKey
	// Names has a Rule.Name beside each of the first rules. A new rule takes over the Since of one with the same name that
	// is dropped, so that an edit of its labels leaves no window unjudged.
	Names []uint64
	// Definitions has a Rule.Definition beside each of the first rules.
	Definitions []uint64
	// KeepGaps are the rules, in order, whose gap stays in the state until the next Define even if they are dropped.
	KeepGaps []RuleKey
	// FormerGaps has the state remember the gaps that are not kept, and give back to KeepGaps those that it remembers.
	FormerGaps bool
	// Paces replace the group's.
	Paces Paces
	// Members is the Sum of the lane's.
	Members uint64
}

func (d Define) apply(s *State) bool {
	g := Group{ID: d.Group, Tenant: d.Tenant}
	if old := s.groups[d.Group]; old != nil {
		g = *old
	} else if d.Catalog < s.removedAt {
		return false
	}
	if !g.isAt(d.Expect, d.Members) || d.Revision <= g.Revision || d.Next <= g.Last {
		return false
	}
	keys := slices.Compact(slices.Sorted(slices.Values(d.Rules)))
	rules := make([]Rule, 0, len(keys))
	droppedSince := map[uint64]int64{}
	for _, r := range g.Rules {
		if _, kept := slices.BinarySearch(keys, r.Key); kept {
			continue
		}
		s.resolveAll(&g, r, max(g.Last, d.PagesEnd))
		if r.Name != 0 {
			droppedSince[r.Name] = max(droppedSince[r.Name], r.Since)
		}
		retired := Rule{Key: r.Key, Retired: true, Outputs: r.Outputs}
		if _, kept := slices.BinarySearch(d.KeepGaps, r.Key); kept {
			retired.Gap = r.Gap
		}
		if !retired.spent() {
			rules = append(rules, retired)
		}
	}
	names := map[RuleKey]uint64{}
	for i := range min(len(d.Names), len(d.Rules)) {
		names[d.Rules[i]] = d.Names[i]
	}
	definitions := map[RuleKey]uint64{}
	for i := range min(len(d.Definitions), len(d.Rules)) {
		definitions[d.Rules[i]] = d.Definitions[i]
	}
	for _, key := range keys {
		r := g.Rule(key)
		r.define(definitions[key], d.Next)
		name, named := names[key]
		r.Name = name
		if r.Since == 0 {
			r.Retired, r.Since = false, cmp.Or(droppedSince[name], d.At)
			if named && name == 0 && g.First != 0 {
				r.First = d.Next
			}
		}
		rules = append(rules, r)
	}
	slices.SortFunc(rules, byKey)
	g.Revision = d.Revision
	g.Next = d.Next
	s.forgetAhead(&g)
	g.Delay, g.Paces = d.Delay, d.Paces
	before := g
	g.Rules = rules
	if d.FormerGaps {
		s.takeBackGaps(&g, d.KeepGaps)
		s.rememberGaps(&before, &g, d.Catalog)
	}
	s.moveLane(&g)
	return true
}

// Advance records the outcome of a group's next window.
type Advance struct {
	Group    uint64
	Revision uint64
	Window   int64
	Next     int64
	// Skipped marks a window that was passed over because what the group reads
	// was not being recorded yet.
	Skipped bool
	// Changes name only the rules whose state differs from the last window's.
	Changes []Change
	// Members is the Sum of the lane's.
	Members uint64
}

// A Change is what one window did to one rule.
type Change struct {
	Rule  RuleKey
	Error string
	// Put are new or changed alerts, and Drop those that have ended.
	Put  []Alert
	Drop []model.Labels
	// Appeared and Vanished change the rule's outputs.
	Appeared, Vanished []model.Labels
	// Gap, unless it is zero, replaces the rule's. So do Results.
	Gap     Gap
	Results Results
	// Unjudged says that an alerting rule had no result, for a reason that may pass.
	Unjudged bool
	// Unwritten says that some of its ALERTS were left out.
	Unwritten bool
}

func (a Advance) apply(s *State) bool {
	old := s.groups[a.Group]
	if old == nil || old.Revision != a.Revision || !old.isAt(a.Window, a.Members) || a.Next <= a.Window {
		return false
	}
	g := *old
	g.Next = a.Next
	s.forgetAhead(&g)
	if !a.Skipped {
		g.Last = a.Window
		if g.First == 0 {
			g.First = a.Window
		}
	}
	if len(a.Changes) > 0 || slices.ContainsFunc(g.Rules, func(r Rule) bool { return len(r.Early) > 0 }) {
		g.Rules = slices.Clone(g.Rules)
		for _, c := range a.Changes {
			if i, ok := g.find(c.Rule); ok {
				r := &g.Rules[i]
				r.Error = c.Error
				if !c.Gap.IsZero() {
					r.Gap = c.Gap
				}
				if c.Unjudged {
					r.noteUnjudged(a.Window)
				}
				if c.Unwritten {
					r.noteUnwritten(watermark.Span{From: a.Window, To: a.Window})
				}
				r.Results = cmp.Or(c.Results, r.Results)
				r.Alerts = s.changeAlerts(&g, r, c)
				r.Outputs = changeOutputs(r.Outputs, c)
			}
		}
		for i := range g.Rules {
			s.adopt(&g, &g.Rules[i], a.Window)
		}
		g.Rules = slices.DeleteFunc(g.Rules, Rule.spent)
	}
	s.moveLane(&g)
	return true
}

func (s *State) changeAlerts(g *Group, r *Rule, c Change) map[string]Alert {
	old := r.Alerts
	if len(c.Put)+len(c.Drop) == 0 {
		return old
	}
	alerts := make(map[string]Alert, len(old)+len(c.Put))
	maps.Copy(alerts, old)
	for _, ls := range c.Drop {
		s.outbox.resolve(g.Tenant, alerts[string(ls)].page, g.Last)
		s.reportIfHidden(g, r, alerts[string(ls)])
		delete(alerts, string(ls))
	}
	for _, a := range c.Put {
		if _, early := r.Early[string(a.Labels)]; !early {
			a.page = s.settlePage(g, r.Key, alerts[string(a.Labels)].page, a, g.Last)
		}
		alerts[string(a.Labels)] = a
	}
	if len(alerts) == 0 {
		return nil
	}
	return alerts
}

func changeOutputs(old map[string]struct{}, c Change) map[string]struct{} {
	if len(c.Appeared)+len(c.Vanished) == 0 {
		return old
	}
	outputs := make(map[string]struct{}, len(old)+len(c.Appeared))
	maps.Copy(outputs, old)
	for _, ls := range c.Vanished {
		delete(outputs, string(ls))
	}
	for _, ls := range c.Appeared {
		outputs[string(ls)] = struct{}{}
	}
	return outputs
}

// Rewind brings back to the present a group that has run with a date far ahead.
// Alerts that began or fired later than At are ended.
type Rewind struct {
	Group uint64
	At    int64
	// Expect is the group's Next before the change.
	Expect, Next int64
	// Remember keeps how far the group had come, in case it is the earlier date that is wrong.
	Remember bool
}

func (w Rewind) apply(s *State) bool {
	old := s.groups[w.Group]
	if old == nil || old.Next != w.Expect {
		return false
	}
	g := *old
	if w.Remember {
		g.Left, g.SetBack = g.Next, g.Last-w.At
	}
	g.Next, g.Paces, g.LookedAt = w.Next, nil, min(g.LookedAt, w.At)
	delete(s.ahead, g.ID)
	g.Last = min(g.Last, w.At-1)
	g.Rules = slices.Clone(g.Rules)
	if g.First > g.Last {
		g.First, g.Last = 0, 0
	}
	for i := range g.Rules {
		r := &g.Rules[i]
		s.adopt(&g, r, math.MaxInt64)
		r.First, r.DefinedAt, r.Unjudged = min(r.First, w.Next), min(r.DefinedAt, w.Next), watermark.Span{}
		r.Gap = r.Gap.endedBy(w.At)
		if max(r.Results.From, r.Results.To, r.Results.Again) > w.At {
			r.Results = Results{}
		}
		var c Change
		for _, a := range r.Alerts {
			if max(a.ActiveAt, a.FiredAt) > w.At {
				c.Drop = append(c.Drop, a.Labels)
			} else if a.KeptSince > w.At {
				a.KeptSince = 0
				c.Put = append(c.Put, a)
			}
		}
		r.Since, r.Alerts = min(r.Since, w.At), s.changeAlerts(&g, r, c)
	}
	s.moveLane(&g)
	return true
}

// Remove forgets a group with all its lanes, and resolves its alerts.
type Remove struct {
	Group uint64
	// Catalog is a catalog version that no longer holds the group.
	Catalog uint64
	// Expect is the group's Next.
	Expect int64
	// FormerGaps has the state remember the group's gaps.
	FormerGaps bool
}

func (r Remove) apply(s *State) bool {
	g := s.groups[r.Group]
	if g == nil || g.Next != r.Expect || r.Catalog <= g.Revision {
		return false
	}
	for _, lane := range s.lanes(g.ID) {
		for _, rule := range lane.Rules {
			s.resolveAll(lane, rule, lane.Last)
		}
		if r.FormerGaps {
			s.rememberGaps(lane, &Group{}, r.Catalog)
		}
	}
	s.remove(g.ID, r.Catalog)
	s.removedAt = max(s.removedAt, r.Catalog)
	return true
}

func (s *State) resolveAll(g *Group, r Rule, at int64) {
	for _, a := range r.Alerts {
		s.outbox.resolve(g.Tenant, a.page, at)
	}
	for _, t := range r.Early {
		s.outbox.resolve(g.Tenant, t.page, at)
	}
}
