package rulestate

import (
	"cmp"
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/watermark"
)

// While a tenant's watermark is held, the windows of a group wait, but the series of most alerts are complete.
// The ruler then evaluates those alerts early, and records only when they start and stop firing. When the
// group's windows catch up, they find the same transitions, and must not page for them a second time.
//
// So an alert that has an early transition takes no page from the windows up to that transition's. Once
// the group has evaluated that window, the alert takes over the transition's page.

// A Transition is an alert's start or end of firing, found ahead of its group's windows.
type Transition struct {
	// Alert is firing if the transition is a start. At an end, only its labels are set.
	Alert
	Window int64
	// Hides spans the windows in which late points may yet show spells that have not paged. A page of such a spell would
	// end the alert's later one, so it is held for a report. An Early gives only its end.
	Hides watermark.Span
}

// Early records the transitions that one rule's alerts make in windows that the group has yet to evaluate.
type Early struct {
	Group    uint64
	Revision uint64
	// Expect is the group's Next, from whose state the transitions were worked out.
	Expect int64
	Rule   RuleKey
	// Transitions are in the order of their windows. Those that are already recorded are ignored.
	Transitions []Transition
	// Withdraws says that the transitions are ends because the rule has been deleted. Their pages end at PagesEnd, or
	// at the group's last window if that is later.
	Withdraws bool
	PagesEnd  int64
}

func (e Early) apply(s *State) bool {
	old := s.groups[e.Group]
	if old == nil || old.Revision != e.Revision || old.Next != e.Expect {
		return false
	}
	i, ok := old.find(e.Rule)
	if !ok || old.Rules[i].Retired || !slices.ContainsFunc(e.Transitions, old.Rules[i].IsNews) {
		return false
	}
	g := *old
	g.Rules = slices.Clone(g.Rules)
	r := &g.Rules[i]
	r.Early = cloneOrMake(r.Early)
	r.Alerts = cloneOrMake(r.Alerts)
	for _, t := range e.Transitions {
		if t.Window >= g.Next && r.IsNews(t) {
			at := t.Window
			if e.Withdraws {
				at = max(g.Last, e.PagesEnd)
			}
			s.recordEarly(&g, r, t, at)
		}
	}
	s.groups[g.ID] = &g
	return true
}

func cloneOrMake[V any](m map[string]V) map[string]V {
	clone := make(map[string]V, len(m))
	maps.Copy(clone, m)
	return clone
}

// IsNews reports whether a transition comes after every early one that is recorded for its alert.
func (r Rule) IsNews(t Transition) bool { return t.Window > r.Early[string(t.Labels)].Window }

// recordEarly moves the alert's page, if it has one, to the transition, and then opens or resolves it at a time.
func (s *State) recordEarly(g *Group, r *Rule, t Transition, at int64) {
	key := string(t.Labels)
	before := r.Early[key]
	if t.Hides.To == 0 {
		t.Hides = before.Hides
	} else {
		t.Hides.From = cmp.Or(before.Hides.From, max(before.Window+1, g.Next))
	}
	t.page = before.page
	if a, ok := r.Alerts[key]; ok && a.page != 0 {
		t.page = a.page
		a.page = 0
		r.Alerts[key] = a
	}
	t.page = s.settlePage(g, r.Key, t.page, t.Alert, at)
	r.Early[key] = t
}

// reportIfHidden takes an alert that ends in the group's last window.
func (s *State) reportIfHidden(g *Group, r *Rule, a Alert) {
	if hides := r.Early[string(a.Labels)].Hides; a.Firing() && hides.From <= a.FiredAt && g.Last <= hides.To {
		a.Hole = Hole{Until: g.Last, Cause: Late}
		s.outbox.resolve(g.Tenant, s.outbox.open(g, r.Key, a), g.Last)
	}
}

// settlePage makes an alert's page, or 0 if it has none, agree with its state. It returns the page that is left open.
func (s *State) settlePage(g *Group, rule RuleKey, page uint64, a Alert, window int64) uint64 {
	switch {
	case !a.Firing():
		s.outbox.resolve(g.Tenant, page, window)
		return 0
	case page == 0:
		return s.outbox.open(g, rule, a)
	}
	s.outbox.update(g.Tenant, page, a, window)
	return page
}

// adopt ends the early transitions up to a window, and gives their pages to the rule's alerts.
// If the two disagree, the group's own evaluation is the better informed, and prevails.
func (s *State) adopt(g *Group, r *Rule, through int64) {
	var due []string
	for key, t := range r.Early {
		if t.Window <= through {
			due = append(due, key)
		}
	}
	if len(due) == 0 {
		return
	}
	// Pages are numbered as they are opened, so every replica must take them in the same order.
	slices.Sort(due)
	r.Early = maps.Clone(r.Early)
	r.Alerts = cloneOrMake(r.Alerts)
	for _, key := range due {
		a, active := r.Alerts[key]
		a.page = s.settlePage(g, r.Key, r.Early[key].page, a, g.Last)
		if active {
			r.Alerts[key] = a
		}
		delete(r.Early, key)
	}
}

// Current returns the rule's alerts as Alertmanager knows them: those of the last window, with the early transitions applied.
func (r Rule) Current() map[string]Alert {
	if len(r.Early) == 0 {
		return r.Alerts
	}
	alerts := cloneOrMake(r.Alerts)
	for key, t := range r.Early {
		if t.Firing() {
			alerts[key] = t.Alert
		} else {
			delete(alerts, key)
		}
	}
	return alerts
}
