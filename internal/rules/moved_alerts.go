package rules

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
)

// State is kept by group, so an alerting rule that moves to another, as when its file is renamed, seems to be deleted and
// made anew. Its alerts must last through that. So its first window takes their starts from the ALERTS_FOR_STATE of its last
// window in the old place, and the old pages are not resolved until then: see ruler/moved_alerts.go.

// Equal returns the group's alerting rule that gives the same alerts as another, or nil.
func (g *Group) Equal(r *Rule) *Rule {
	i := slices.IndexFunc(g.Rules, func(other *Rule) bool {
		return !other.Recording && other.Name == r.Name && other.For == r.For && other.definition() == r.definition()
	})
	if i < 0 {
		return nil
	}
	return g.Rules[i]
}

// inheritStarts dates back the new alerts of a rule's first window that it had in its old place.
func (w *Window) inheritStarts(ctx context.Context, store Store, r *Rule, before rulestate.Rule, breaches map[string]rulestate.Alert) error {
	isFirst := before.Since > w.state.Last || before.DefinedAt == w.state.Next
	if !isFirst || len(breaches) == 0 || w.LastElsewhere == nil {
		return nil
	}
	last := w.LastElsewhere(r, w.state.Next)
	expr, err := query.Prepare(fmt.Sprintf("%s{%s=%q}", forStateMetric, labels.AlertName, r.Name))
	if last == 0 || err != nil {
		return nil
	}
	starts, err := instant(ctx, store, expr, last)
	if isFault(err) {
		return nil // The alerts begin anew, which only makes them later.
	}
	for _, s := range starts {
		key := string(model.FromPrometheus(labels.NewBuilder(s.Metric).Del(model.MetricName).Labels()))
		if a, lasts := breaches[key]; lasts {
			a.ActiveAt = min(a.ActiveAt, 1000*int64(s.F))
			if firedAt := a.ActiveAt + r.For.Milliseconds(); firedAt <= last {
				a.FiredAt = firedAt // Its page then overlaps the old one, and so takes that over.
			}
			breaches[key] = a
		}
	}
	return err
}
