package plan

import (
	"context"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/buckets"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/pipeline"
)

// HistogramSum returns a plan that takes native histograms as well as floats, or nil. The sum of one metric's rates or
// increases has one, whose rows are those of package buckets if the metric has histograms. So has a function of that sum,
// and whatever the nodes make floats of by themselves.
func (pl *Planner) HistogramSum(expr parser.Expr) *Plan {
	if call, ok := unwrapParens(expr).(*parser.Call); ok && len(call.Args) > 0 {
		if p := pl.functionOfSum(call); p != nil {
			return p
		}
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

// HistogramSumOrQuantiles is HistogramSum for nodes of cluster version 11, which can also take a quantile of each series' rate.
func (pl *Planner) HistogramSumOrQuantiles(expr parser.Expr) *Plan {
	call, ok := unwrapParens(expr).(*parser.Call)
	if !ok || call.Func.Name != kernel.HistogramQuantile {
		return pl.HistogramSum(expr)
	}
	q, ok := constant(call.Args[0])
	if _, isCall := unwrapParens(call.Args[1]).(*parser.Call); !isCall || !ok || !(q >= 0 && q <= 1) {
		return pl.HistogramSum(expr)
	}
	p := pl.Plan(call.Args[1])
	if p == nil {
		return nil
	}
	c, ok := p.root.(*chain)
	if !ok || !c.givesSeries() || !c.oneMetric || c.fixed() || slices.ContainsFunc(c.selector.matchers, namesClassicBuckets) {
		return nil
	}
	c.pipeline.Stages = append(c.pipeline.Stages, pipeline.Stage{Op: kernel.Op{Func: kernel.HistogramQuantile, Arg: q}})
	if !c.pipeline.TakesQuantiles() {
		return nil
	}
	return p
}

// namesClassicBuckets is a guess. Floats that it misses only send all of the query's points to the engine.
func namesClassicBuckets(m *labels.Matcher) bool {
	return m.Name == model.MetricName && strings.HasSuffix(m.Value, "_bucket")
}

// functionOfSum plans a call that makes floats of a sum of histograms.
func (pl *Planner) functionOfSum(call *parser.Call) *Plan {
	sum, isAggregation := unwrapParens(call.Args[len(call.Args)-1]).(*parser.AggregateExpr)
	if !isAggregation {
		return nil
	}
	n := &nativeFunction{position: sum.PositionRange()}
	if n.f, n.takesClassic = functionOf(call, n.position); n.f == nil {
		return nil
	}
	p := pl.HistogramSum(sum)
	if p == nil {
		return nil
	}
	n.sum = p.root.(*chain)
	if !n.sum.pipeline.Histograms || (n.takesClassic && n.sum.pipeline.Aggregation.Picks([]byte(labels.BucketLabel))) {
		return nil
	}
	if (kernel.Op{Func: call.Func.Name}).TakesHistograms() {
		n.sum.pipeline.Aggregation.K = pipeline.OnlyTotals
	}
	p.root = n
	return p
}

// functionOf returns nil unless a call makes a float of each histogram, and its other arguments are valid constants.
func functionOf(call *parser.Call, at posrange.PositionRange) (_ buckets.Function, takesClassic bool) {
	switch name := call.Func.Name; name {
	case kernel.HistogramQuantile:
		if q, ok := constant(call.Args[0]); ok && q >= 0 && q <= 1 {
			return buckets.QuantileOf(q, at), true
		}
	case "histogram_fraction":
		lower, ok := constant(call.Args[0])
		if upper, both := constant(call.Args[1]); ok && both {
			return buckets.FractionOf(lower, upper, at), true
		}
	case kernel.HistogramCount, kernel.HistogramSum, kernel.HistogramMean, "histogram_stddev", "histogram_stdvar":
		return buckets.Named(name), false
	}
	return nil, false
}

// nativeFunction makes floats of a sum of native histograms.
type nativeFunction struct {
	f buckets.Function
	// takesClassic says that it would take floats for classic buckets. The sum has dropped their label.
	takesClassic bool
	sum          *chain
	position     posrange.PositionRange
}

func (n *nativeFunction) evaluate(e *evaluation) ([]kernel.Row, error) {
	parts, err := n.sum.evaluate(e)
	if err != nil || len(parts) == 0 {
		return nil, err
	}
	if !buckets.IsPart(parts[0].Labels) {
		if n.takesClassic {
			e.out.Annotations.Add(annotations.NewBadBucketLabelWarning("", "", n.position))
		}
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
			rows[i], err = groups[i].Apply(ctx, n.f, &notes[worker])
		}
		return err
	})
	for _, some := range notes {
		e.out.Annotations.Merge(some)
	}
	return rows, err
}
