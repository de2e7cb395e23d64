package rulestate

import (
	"maps"
	"slices"
)

// A group whose partition was reset evaluates its windows again, which gives it back its alerts and its recorded series. The pages that
// ended before its PagedUntil have been delivered, so the windows before that open none. The alerts that still fire then get theirs,
// since they must be repeated and resolved.

// endReplay opens the pages of the alerts that fire, if a group has just reached its PagedUntil.
func (s *State) endReplay(g *Group) {
	if g.PagedUntil == 0 || g.Next < g.PagedUntil {
		return
	}
	g.PagedUntil = 0
	g.Rules = slices.Clone(g.Rules)
	for i := range g.Rules {
		r := &g.Rules[i]
		r.Alerts = maps.Clone(r.Alerts)
		// Pages are numbered as they are opened, so every replica must take them in the same order.
		for _, key := range slices.Sorted(maps.Keys(r.Alerts)) {
			a := r.Alerts[key]
			if _, early := r.Early[key]; a.Firing() && a.page == 0 && !early {
				a.page = s.outbox.open(g, r.Key, a)
				r.Alerts[key] = a
			}
		}
	}
}

// pageAfterReplay does the same for an alert without a page that makes an early transition. It returns the page, or 0 if none is due.
func (s *State) pageAfterReplay(g *Group, r *Rule, t Transition) uint64 {
	before := r.Alerts[string(t.Labels)]
	if earlier, ok := r.Early[string(t.Labels)]; ok {
		before = earlier.Alert
	}
	if g.PagedUntil == 0 || t.Window < g.PagedUntil || !before.Firing() {
		return 0
	}
	return s.outbox.open(g, r.Key, before)
}
