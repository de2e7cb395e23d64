package query

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A recording rule that cannot add up its deltas (see recording.go) records one of them in each interval. That suits an
// alert on the bare name. But nothing in such points says how many deltas lay between them, so a rate of them has no
// right answer. The tenant's Samplings name those metrics, and a query that takes their rate fails.

// rated returns the selectors whose points an expression takes for a running total or for deltas.
func rated(expr parser.Expr) (selectors []*parser.VectorSelector) {
	parser.Inspect(expr, func(n parser.Node, _ []parser.Node) error {
		if call, ok := n.(*parser.Call); ok && takesRate(call) {
			for inner := range parser.ChildrenIter(withoutParens(call.Args[0])) {
				selectors = appendReaching(selectors, inner, keepsTotals())
			}
		}
		return nil
	})
	return selectors
}

// metricsNamedBy returns each selector's metric, or "" for one that may select several.
func metricsNamedBy(selectors []*parser.VectorSelector) (metrics []string) {
	for _, selector := range selectors {
		metrics = append(metrics, append(metricsOf([][]*labels.Matcher{selector.LabelMatchers}), "")[0])
	}
	return slices.Compact(metrics)
}

// samplingsOf returns the Samplings that may concern some metrics, of which "" stands for any.
func (r *read) samplingsOf(metrics []string) (found tenant.Samplings) {
	if len(metrics) == 0 {
		return nil
	}
	add := func(t *tenant.Tenant) {
		for _, s := range t.Samplings {
			if slices.Contains(metrics, s.Metric) || slices.Contains(metrics, "") {
				found = append(found, s)
			}
		}
	}
	if r.tenant != nil {
		add(r.tenant)
	} else if tenant.IsSeveral(r.id) {
		for _, id := range tenant.Split(r.id) {
			if t, ok := r.cfg.Catalog.Tenant(id); ok {
				add(t)
			}
		}
	}
	return found
}

// refuseRatesOfSamples fails if an expression takes the rate of points that a rule has sampled from deltas.
func (r *read) refuseRatesOfSamples(ctx context.Context, p *Prepared, s span) error {
	samplings := r.samplingsOf(p.ratedMetrics)
	if len(samplings) == 0 {
		return nil
	}
	expr, search, err := r.reparseForSearch(ctx, p.text, s)
	if err != nil {
		return err
	}
	metrics, err := r.listMetrics(ctx, search, rated(expr))
	if metric := firstSampled(samplings, slices.Concat(metrics...), search); metric != "" {
		return failure{ErrExecution, fmt.Errorf("%s has no rate or increase, because its recording rule samples deltas, "+
			"which repeats some and skips others. Query its bare name, or record a rate of the deltas, "+
			"as in sum by (job) (rate(x[5m]))", metric)}
	}
	return err
}

// firstSampled returns one of some metrics that has sampled points in a task's range, or "".
func firstSampled(samplings tenant.Samplings, metrics [][]byte, search scan.Task) string {
	for _, s := range samplings {
		if s.Overlaps(search.MinT, search.MaxT) && slices.ContainsFunc(metrics, func(m []byte) bool { return string(m) == s.Metric }) {
			return s.Metric
		}
	}
	return ""
}

// reparseForSearch returns an expression's tree, and a task without matchers that lists the metrics in its times.
func (r *read) reparseForSearch(ctx context.Context, text string, s span) (expr parser.Expr, search scan.Task, _ error) {
	search = scan.Task{Kind: scan.LabelValues, Label: model.MetricName}
	err := r.reparsing(ctx, text, func(context.Context) error {
		resolved, err := Parse(text)
		if err == nil {
			resolved, err = promql.PreprocessExpr(resolved, s.start, s.end, s.step)
		}
		if err != nil {
			return failure{ErrBadQuery, err}
		}
		search.MinT, search.MaxT = promql.FindMinMaxTime(
			&parser.EvalStmt{Expr: resolved, Start: s.start, End: s.end, Interval: s.step, LookbackDelta: s.lookback})
		expr, err = Parse(text) // Preprocessing has changed the first tree.
		return err
	})
	return expr, search, err
}

// listMetrics runs a search for each selector.
func (r *read) listMetrics(ctx context.Context, search scan.Task, selectors []*parser.VectorSelector) ([][][]byte, error) {
	tasks := slices.Repeat([]scan.Task{search}, len(selectors))
	for i, selector := range selectors {
		tasks[i].Matchers = selector.LabelMatchers
	}
	lists, err := r.fetch(ctx, tasks)
	for i := 0; i < len(lists) && err == nil; i++ {
		lists[i], err = r.mergeLists(ctx, lists[i], bytes.Compare)
	}
	return lists, err
}

// MaySample reports whether a rule that records the expression could sample deltas.
func (p *Prepared) MaySample() bool { return p.passesOnPoints }

// SamplesDeltas reports whether a rule that records an expression between two times samples deltas, or passes on the
// points of a metric that was sampled from them. It reads only the index.
func (e *Engine) SamplesDeltas(ctx context.Context, id string, p *Prepared, from, to time.Time) (samples bool, _ error) {
	coverage, _, err := e.run(ctx, id, Options{Background: true}, func(ctx context.Context, r *read) error {
		expr, search, err := r.reparseForSearch(ctx, p.text, span{start: from, end: to, step: time.Second, lookback: defaultLookback})
		if err != nil {
			return err
		}
		sampled, reaching := appendSampled(nil, expr), appendReaching(nil, expr, keepsTotals())
		var selectors []*parser.VectorSelector
		for _, selector := range sampled {
			selectors = append(selectors, withTemporality(selector, labels.MatchEqual))
		}
		samplings := r.samplingsOf(metricsNamedBy(reaching))
		if len(samplings) > 0 {
			selectors = append(selectors, reaching...)
		}
		metrics, err := r.listMetrics(ctx, search, selectors)
		if err != nil {
			return err
		}
		sums := intervalSums{metrics: map[*parser.VectorSelector][][]byte{}}
		for i, selector := range sampled {
			sums.metrics[selector] = metrics[i]
		}
		if p.recording != nil {
			for _, place := range sums.counted(&expr) {
				delete(sums.metrics, (*place).(*parser.VectorSelector))
			}
		}
		samples = sums.hasDeltas(expr) || firstSampled(samplings, slices.Concat(metrics[len(sampled):]...), search) != ""
		return nil
	})
	if err == nil && !samples && !coverage.Complete {
		err = failure{ErrUnavailable, fmt.Errorf("partitions %v cannot be read", coverage.Missing)}
	}
	return samples, err
}
