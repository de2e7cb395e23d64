package rules

import (
	"context"
	"fmt"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
)

// State is kept by group, so an alerting rule that moves to another, as when its file is renamed, seems to be deleted and
// made anew. Its alerts must last through that. So its first window takes their starts from the ALERTS_FOR_STATE of its last
// window in the old place, and the old pages are not resolved until then: see ruler/moved_alerts.go.

// An AlertRule is what is needed to know an alerting rule again in another place.
type AlertRule struct {
	Key  rulestate.RuleKey
	Name string
	// Sum is the same for rules that have the same breaches.
	Sum uint64
}

// In is as for a Rule.
func (a AlertRule) In(m rulestate.Members) bool { return m.Has(laneName(a.Name, false)) }

func (r *Rule) asAlertRule() AlertRule {
	return AlertRule{Key: r.Key, Name: r.Name, Sum: xxh3.HashString(fmt.Sprint(r.Name, r.definition()))}
}

// AlertRules returns the group's.
func (g *Group) AlertRules() (all []AlertRule) {
	for _, r := range g.Rules {
		if !r.Recording {
			all = append(all, r.asAlertRule())
		}
	}
	return all
}

// An OldPlace returns the last window that a rule had in another place shortly before a window, or 0, and the earliest that its
// pages can have ended there. It fails if that window has yet to be written.
type OldPlace func(ctx context.Context, r AlertRule, window int64) (last, pagesEnd int64, _ error)

// inheritStarts dates back the alerts of a rule's first window that it had in its old place.
func (w *Window) inheritStarts(ctx context.Context, store Store, r *Rule, before rulestate.Rule, breaches map[string]rulestate.Alert) error {
	isFirst := before.Since > w.state.Last || before.DefinedAt == w.state.Next
	if !isFirst || len(breaches) == 0 || w.OldPlace == nil {
		return nil
	}
	last, pagesEnd, err := w.OldPlace(ctx, r.asAlertRule(), w.state.Next)
	if last == 0 || err != nil {
		return err
	}
	expr, err := query.Prepare(fmt.Sprintf("last_over_time(%s{%s=%q}[1ms])", forStateMetric, labels.AlertName, r.Name))
	if err != nil {
		return nil // The name is too long for a query. Its alerts begin anew, which only makes them later.
	}
	starts, err := instant(ctx, store, expr, last)
	if isFault(err) {
		return nil
	}
	for _, s := range starts {
		key := string(model.FromPrometheus(labels.NewBuilder(s.Metric).Del(model.MetricName).Labels()))
		if a, lasts := breaches[key]; lasts {
			a.ActiveAt = min(a.ActiveAt, 1000*int64(s.F))
			// The page starts only now. One that has to wait for its destination is shown for as long as it has fired, so
			// each move would otherwise repeat the whole spell.
			if firedAt := a.ActiveAt + r.For.Milliseconds(); firedAt <= last && w.LooksAgain {
				a.TakesOverAt = max(firedAt, pagesEnd)
			}
			breaches[key] = a
		}
	}
	return err
}
