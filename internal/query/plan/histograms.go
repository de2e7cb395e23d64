package plan

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/harborlight/tidemark/internal/query/buckets"
	"github.com/harborlight/tidemark/internal/query/kernel"
)

// HistogramSum returns a plan that takes native histograms as well as floats, or nil. The sum of one metric's rates or
// increases has one, whose rows are those of package buckets if the metric has histograms. So has a quantile of that sum,
// and whatever the nodes make floats of by themselves.
func (pl *Planner) HistogramSum(expr parser.Expr) *Plan {
	if call, ok := unwrapParens(expr).(*parser.Call); ok && call.Func.Name == "histogram_quantile" {
		return pl.quantileOfSum(call)
	}
	p := pl.Plan(expr)
	if p == nil {
		return nil
	}
	c, ok := p.root.(*chain)
	switch {
	case !ok || c.selector == nil || len(c.partners) > 0:
		return nil
	case c.pipeline.MakesFloatsOfHistograms():
		return p
	case !c.oneMetric || c.fixed() || !c.pipeline.CanSumHistograms():
		return nil
	}
	c.pipeline.Histograms = true
	if by := &c.pipeline.Aggregation.Grouping; !by.Without {
		by.Labels = append(slices.Clip(by.Labels), buckets.LayoutLabel, buckets.PartLabel)
	}
	return p
}

// quantileOfSum plans a call of histogram_quantile whose argument cannot be classic buckets, since it drops their label.
func (pl *Planner) quantileOfSum(call *parser.Call) *Plan {
	q, ok := constant(call.Args[0])
	sum, isAggregation := unwrapParens(call.Args[1]).(*parser.AggregateExpr)
	if isValid := ok && q >= 0 && q <= 1; !isValid || !isAggregation {
		return nil
	}
	p := pl.HistogramSum(sum)
	if p == nil {
		return nil
	}
	c := p.root.(*chain)
	if !c.pipeline.Histograms || c.pipeline.Aggregation.Picks([]byte(labels.BucketLabel)) {
		return nil
	}
	p.root = &nativeQuantile{q: q, sum: c, position: sum.PositionRange()}
	return p
}

// nativeQuantile is histogram_quantile of a sum of native histograms.
type nativeQuantile struct {
	q        float64
	sum      *chain
	position posrange.PositionRange
}

func (n *nativeQuantile) evaluate(e *evaluation) ([]kernel.Row, error) {
	parts, err := n.sum.evaluate(e)
	if err != nil || len(parts) == 0 {
		return nil, err
	}
	if !buckets.IsPart(parts[0].Labels) {
		e.out.Annotations.Add(annotations.NewBadBucketLabelWarning("", "", n.position))
		return nil, nil
	}
	groups, err := buckets.Groups(e.ctx, parts)
	if err != nil {
		return nil, err
	}
	milliseconds := millisecondsFor(len(parts), e.Grid.Count)
	rows, notes := make([]kernel.Row, len(groups)), make([]annotations.Annotations, e.Coordinator.Workers(e.ctx, milliseconds))
	err = e.divide(len(groups), len(notes), milliseconds, func(ctx context.Context, worker, from, to int) (err error) {
		for i := from; i < to && err == nil; i++ {
			rows[i], err = groups[i].Quantile(ctx, n.q, n.position, &notes[worker])
		}
		return err
	})
	for _, some := range notes {
		e.out.Annotations.Merge(some)
	}
	return rows, err
}
