package rules

import (
	"context"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// Step takes a rule of either kind through its next window, which may be at the time 0, as in a rule's unit test.
// It returns what the rule writes, and the alerts that are then pending or firing.
func (t *Trial) Step(
	ctx context.Context, q Querier, external External, at int64, result promql.Vector,
) (written []model.Series, alerts []rulestate.Alert, err error) {
	if t.rule.Recording {
		written, err = t.Record(at, result)
		return written, nil, err
	}
	if err := t.checkLimit(result); err != nil {
		return nil, nil, err
	}
	breaches, err := t.rule.breaches(ctx, result, &expander{store: q, external: external, at: at})
	if err != nil {
		return nil, nil, err
	}
	// In an alert's state the time 0 means never, so the state's clock is a millisecond ahead.
	for key, a := range breaches {
		a.ActiveAt++
		breaches[key] = a
	}
	change, before := t.rule.changeOf(breaches, t.state, at+1), maps.Clone(t.state.Alerts)
	for _, a := range change.Put {
		t.state.Alerts[string(a.Labels)] = a
	}
	for _, ls := range change.Drop {
		delete(t.state.Alerts, string(ls))
	}
	out := output{at: at}
	for key, old := range before {
		if a, lasts := t.state.Alerts[key]; !lasts {
			out.ended(old)
		} else if a.Firing() != old.Firing() {
			out.stale(stateSeries(old))
		}
	}
	for _, a := range t.state.Alerts {
		a.ActiveAt--
		out.alert(a)
	}
	return out.batch(), slices.Collect(maps.Values(t.state.Alerts)), nil
}
