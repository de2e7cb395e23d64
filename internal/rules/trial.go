package rules

import (
	"context"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
)

// A Querier is the part of a Store that templates need.
type Querier interface {
	Query(ctx context.Context, expr *query.Prepared, at int64) (parser.Value, error)
}

// A Trial takes one rule through past windows, by the same steps as a Window, and keeps its state to itself.
type Trial struct {
	group *Group
	rule  *Rule
	state rulestate.Rule
}

// NewTrial begins a trial of one of the group's rules.
func (g *Group) NewTrial(r *Rule) *Trial {
	return &Trial{g, r, rulestate.Rule{Alerts: map[string]rulestate.Alert{}, Outputs: map[string]struct{}{}}}
}

// NeedsInstantQueries reports whether the rule would mean something else in a range query.
func (r *Rule) NeedsInstantQueries() bool { return r.analysis.opaque }

func (t *Trial) checkLimit(result promql.Vector) error {
	if limit := t.group.Limit; limit > 0 && len(result) > limit {
		return faultf("exceeded limit of %d with %d series", limit, len(result))
	}
	return nil
}

// Record returns the points and the stale markers that a recording rule writes in its next window.
func (t *Trial) Record(at int64, result promql.Vector) ([]model.Series, error) {
	if err := t.checkLimit(result); err != nil {
		return nil, err
	}
	out := output{at: at}
	change, err := t.rule.record(result, t.state, &out)
	for _, ls := range change.Appeared {
		t.state.Outputs[string(ls)] = struct{}{}
	}
	for _, ls := range change.Vanished {
		delete(t.state.Outputs, string(ls))
	}
	return out.batch(), err
}

// Alert returns the alerts that begin to fire in an alerting rule's next window, and the labels of those that end in it.
func (t *Trial) Alert(
	ctx context.Context, q Querier, external External, at int64, result promql.Vector,
) (fired []rulestate.Alert, ended []model.Labels, _ error) {
	if err := t.checkLimit(result); err != nil {
		return nil, nil, err
	}
	breaches, err := t.rule.breaches(ctx, result, &expander{store: q, external: external, at: at})
	if err != nil {
		return nil, nil, err
	}
	change := t.rule.changeOf(breaches, t.state, at)
	for _, a := range change.Put {
		t.state.Alerts[string(a.Labels)] = a
		if a.FiredAt == at {
			fired = append(fired, a)
		}
	}
	for _, ls := range change.Drop {
		delete(t.state.Alerts, string(ls))
	}
	return fired, change.Drop, nil
}

// Breaching returns the labels of the alerts that a result of an alerting rule stands for. The trial stays as it is.
func (t *Trial) Breaching(ctx context.Context, q Querier, external External, at int64, result promql.Vector) ([]model.Labels, error) {
	found, _, err := t.rule.label(ctx, result, nil, &expander{store: q, external: external, at: at})
	alerts := make([]model.Labels, len(found))
	for i, b := range found {
		alerts[i] = b.labels
	}
	return alerts, err
}

// AlertSeries returns the series of ALERTS that an alerting rule has in its latest window.
func (t *Trial) AlertSeries() (series []model.Labels) {
	for _, a := range t.state.Alerts {
		series = append(series, stateSeries(a))
	}
	return series
}
