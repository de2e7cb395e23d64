package rules

import (
	"context"

	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// seriesOf returns the series that recording rules would give in a window. It is nil if one fails or gives
// nothing, since its own input may not have been recorded that early.
func seriesOf(ctx context.Context, store Store, rules []*Rule, window int64) (map[string]bool, error) {
	series := map[string]bool{}
	for _, r := range rules {
		vector, err := instant(ctx, store, r.Expr, window)
		if err != nil || len(vector) == 0 {
			return nil, err
		}
		change, err := r.record(vector, rulestate.Rule{}, &output{at: window})
		if err != nil {
			return nil, err
		}
		for _, ls := range change.Appeared {
			series[string(ls)] = true
		}
	}
	return series, nil
}

func (w *Window) breachesIn(ctx context.Context, store Store, r *Rule, vector promql.Vector) (map[string]rulestate.Alert, error) {
	if limit := w.group.Limit; limit > 0 && len(vector) > limit {
		return nil, faultf("exceeded limit of %d with %d alerts", limit, len(vector))
	}
	return r.breaches(ctx, vector, &expander{store: store, external: w.external, at: w.state.Next})
}
