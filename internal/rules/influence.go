package rules

import (
	"bytes"
	"slices"
	"strings"

	prommodel "github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/watermark"
)

// This file works out which outputs of a rule a late series could change.
//
// A series can change an output only if it matches one of the rule's selectors, and agrees with the output
// on the labels that the expression carries through unchanged. So "sum by (service) (x)" waits for a late x
// only in that series' own service.
//
// A series that has never been seen has no labels to compare. It cannot change an output that is made from
// one series, but it can change an aggregate. The exception is an aggregate of one source, since a source's
// new series come from the same sender as its old ones. Those show whether that sender has had any trouble.

// exposure is how far an output depends on the series of one selector that have never been seen.
type exposure uint8

const (
	// unexposed outputs can only be joined by others.
	unexposed exposure = iota
	// aggregated outputs are safe if the selector or the output names a source.
	aggregated
	// shadowed outputs, from the right of an "or", are safe if the output names a source.
	shadowed
	// exposed outputs exist because series do not, as those of absent do.
	exposed
)

// A labelFilter is a set of label names: the given ones, or all but those.
type labelFilter struct {
	only  bool
	names []string
}

func (f labelFilter) has(name string) bool { return slices.Contains(f.names, name) == f.only }

func (f labelFilter) without(names ...string) labelFilter {
	if f.only {
		return labelFilter{only: true, names: slices.DeleteFunc(slices.Clone(f.names), func(n string) bool { return slices.Contains(names, n) })}
	}
	return labelFilter{names: slices.Concat(f.names, names)}
}

func (f labelFilter) within(names ...string) labelFilter {
	return labelFilter{only: true, names: slices.DeleteFunc(slices.Clone(names), func(n string) bool { return !f.has(n) })}
}

func (f labelFilter) and(other labelFilter) labelFilter {
	if other.only {
		return f.within(other.names...)
	}
	return f.without(other.names...)
}

// project returns the labels that are in the set, as a key for a map.
func (f labelFilter) project(ls model.Labels) string {
	var kept model.Labels
	for name, value := range ls.All() {
		if f.has(string(name)) {
			kept = model.AppendLabel(kept, name, value)
		}
	}
	return string(kept)
}

func (f labelFilter) agree(a, b model.Labels) bool { return f.project(a) == f.project(b) }

// An influence says how the series of one selector reach the outputs of a rule.
type influence struct {
	// equal are the selector's matchers of equality. The others are taken to match, which is safe and costs nothing.
	equal []*labels.Matcher
	// kept are the labels on which a series agrees with every output that it can change.
	kept     labelFilter
	exposure exposure
	// partner says that the series is matched by only some of its labels, so that another could take its place.
	partner bool
	// survives are the moves of the selector's result that leave every alert standing.
	survives moves
	// alternative is the metric on the other side of an "or" of two selectors.
	alternative string
	// position is where the selector starts in the expression.
	position int
	// below says that the result is compared in such a way that a lower value may breach.
	below bool
	// countsLack says that this result is a count or a sum, so that the alert can fire for the lack of a series.
	countsLack bool
}

// isHarmless reports whether an alert that is made from several of the selector's series stands whichever others join
// them.
func (in influence) isHarmless() bool { return in.exposure != unexposed && in.survives.has(appears) }

func (in influence) selects(ls model.Labels) bool {
	return !slices.ContainsFunc(in.equal, func(m *labels.Matcher) bool { return !mayEqual(ls.Get(m.Name), m.Value) })
}

// mayEqual reports whether a matcher of equality may accept a label's value, which can list several values of a Datadog tag.
func mayEqual(value []byte, wanted string) bool {
	for item := range bytes.SplitSeq(value, []byte{','}) {
		if string(item) == wanted {
			return true
		}
	}
	return string(value) == wanted
}

// couldReach reports whether a series that has never been seen, and has the labels of a pattern and any others, could change an output.
func (in influence) couldReach(pattern, output model.Labels) bool {
	for name, value := range pattern.All() {
		excludes := func(m *labels.Matcher) bool { return m.Name == string(name) && !mayEqual(value, m.Value) }
		if slices.ContainsFunc(in.equal, excludes) || (in.kept.has(string(name)) && !bytes.Equal(output.Get(string(name)), value)) {
			return false
		}
	}
	return in.exposure != unexposed || in.isReplaceable(output)
}

// isReplaceable reports whether an output's partner in a join could be replaced by a series of another host.
func (in influence) isReplaceable(output model.Labels) bool {
	return in.partner && !in.namesHost(output)
}

// namesHost reports whether the selector or an output names a host or an instance. A pod will not do, since it may move to another sender.
func (in influence) namesHost(output model.Labels) bool {
	return slices.ContainsFunc([]string{"host", "instance"}, func(label string) bool {
		return in.pins(label) || (in.kept.has(label) && len(output.Get(label)) > 0)
	})
}

// pins reports whether the selector allows only one value of a label.
func (in influence) pins(label string) bool {
	return slices.ContainsFunc(in.equal, func(m *labels.Matcher) bool { return m.Name == label && m.Value != "" })
}

// safe reports whether unseen series of the selector leave an output alone. has says which labels the output has.
func (in influence) safe(has func(label string) bool) bool {
	if in.exposure == unexposed || in.exposure == exposed {
		return in.exposure == unexposed
	}
	for _, label := range watermark.SourceLabels() {
		if (in.pins(label) && in.exposure == aggregated) || (in.kept.has(label) && has(label)) {
			return true
		}
	}
	return false
}

// An analysis is what a rule's text says about evaluating it early.
type analysis struct {
	influences []influence
	// opaque says that the rule reads more than its selectors show, or means something else in a range query.
	opaque bool
	// keepsLabels says that each selector names its metric, and that the expression drops no other label of its series.
	keepsLabels bool
	// makesSeries says that the result may have a series that comes from no selector.
	makesSeries bool
}

// keepsSeriesApart reports whether each output depends only on series with its own labels.
func (a *analysis) keepsSeriesApart() bool {
	return a.keepsLabels && !a.opaque && !a.isExposed()
}

// replacedLabels are the labels on which a rule's output may differ from the series that it was made from, whatever the
// expression. The rule sets its own labels and name, and most of PromQL drops a metric's type and unit along with its name.
func (r *Rule) replacedLabels() []string {
	replaced := []string{prommodel.MetricNameLabel, prommodel.MetricTypeLabel, prommodel.MetricUnitLabel, prommodel.AlertNameLabel, model.InheritedLabel}
	r.Labels.Range(func(l labels.Label) {
		if !r.external.Has(l.Name) || r.external.Get(l.Name) != l.Value { // The series have an external label already.
			replaced = append(replaced, l.Name)
		}
	})
	return replaced
}

// analyse needs the rule's labels to have been compiled.
func analyse(r *Rule, expr parser.Expr) analysis {
	var a analysis
	replaced := r.replacedLabels()
	root := influence{kept: labelFilter{names: replaced}}
	// A recorded point needs its exact value, and so does an alert that may put the value in a label.
	mayUseValue := func(f field) bool { return f.printsValue || f.program != "" }
	if !r.Recording && !slices.ContainsFunc(r.labels, mayUseValue) {
		root.survives = anyMove
	}
	a.walk(expr, root)
	a.keepsLabels = !slices.ContainsFunc(a.influences, func(in influence) bool {
		namesMetric := slices.ContainsFunc(in.equal, func(m *labels.Matcher) bool { return m.Name == model.MetricName })
		return !namesMetric || in.kept.only || len(in.kept.names) > len(replaced)
	})
	if slices.ContainsFunc(r.labels, func(f field) bool { return strings.Contains(f.program, "query") }) {
		a.opaque = true
	}
	return a
}

// walk finds the selectors under a node, whose own outputs reach those of the rule as in says.
func (a *analysis) walk(node parser.Node, in influence) {
	switch n := node.(type) {
	case *parser.VectorSelector:
		a.opaque = a.opaque || n.StartOrEnd != 0 || n.Smoothed || dependsOnSteps(n.OriginalOffsetExpr)
		in.equal = slices.DeleteFunc(slices.Clone(n.LabelMatchers), func(m *labels.Matcher) bool { return m.Type != labels.MatchEqual })
		in.position = int(n.PosRange.Start)
		a.influences = append(a.influences, in)
	case *parser.AggregateExpr:
		a.walkAggregate(n, in)
	case *parser.BinaryExpr:
		a.walkBinary(n, in)
	case *parser.Call:
		a.walkCall(n, in)
	case *parser.UnaryExpr:
		in.survives &^= yields
		if n.Op == parser.SUB {
			in.survives = in.survives.mirrored()
		}
		a.walk(n.Expr, in)
	case *parser.SubqueryExpr:
		a.opaque = a.opaque || n.StartOrEnd != 0 || dependsOnSteps(n.RangeExpr) || dependsOnSteps(n.StepExpr) || dependsOnSteps(n.OriginalOffsetExpr)
		a.walk(n.Expr, in)
	case *parser.MatrixSelector:
		a.opaque = a.opaque || dependsOnSteps(n.RangeExpr)
		a.walk(n.VectorSelector, in)
	default:
		for child := range parser.ChildrenIter(node) {
			a.walk(child, in)
		}
	}
}

// dependsOnSteps reports whether a duration uses step() or range(), which are zero in a window but not in a replay.
func dependsOnSteps(duration parser.Expr) bool {
	d, _ := duration.(*parser.DurationExpr)
	return d != nil && (d.Op == parser.STEP || d.Op == parser.RANGE || dependsOnSteps(d.LHS) || dependsOnSteps(d.RHS))
}

// everywhere is the influence of series that can change any output, even by not existing.
func everywhere() influence { return influence{kept: labelFilter{only: true}, exposure: exposed} }

func (a *analysis) walkAggregate(n *parser.AggregateExpr, in influence) {
	if n.Without {
		in.kept = in.kept.without(n.Grouping...)
	} else {
		in.kept = in.kept.within(n.Grouping...)
	}
	if n.Op == parser.COUNT_VALUES {
		in.kept = a.withoutNamed(in.kept, n.Param)
	} else if n.Param != nil {
		a.walk(n.Param, everywhere())
	}
	in.exposure = max(in.exposure, aggregated)
	in.countsLack = in.countsLack || (in.below && (n.Op == parser.COUNT || n.Op == parser.SUM))
	in.survives = in.survives.ofAggregated(n.Op.String(), n.Expr)
	a.walk(n.Expr, in)
}

func (a *analysis) walkBinary(n *parser.BinaryExpr, in influence) {
	left, right := in.ofOperands(n)
	left.survives, right.survives = in.survives.ofOperands(n)
	switch {
	case n.Op.IsComparisonOperator():
		left.below = n.Op != parser.GTR && n.Op != parser.GTE
		right.below = n.Op != parser.LSS && n.Op != parser.LTE
	case n.Op == parser.SUB:
		right.below = !in.below
	case n.Op == parser.DIV && isAggregate(n.RHS): // A series that is lacking is so on both sides of a ratio.
		left.below, right.below = false, false
	}
	first := len(a.influences)
	a.walk(n.LHS, left)
	second := len(a.influences)
	a.walk(n.RHS, right)
	if both := a.influences[first:]; n.Op == parser.LOR && len(both) == 2 && second == first+1 {
		both[0].alternative, both[1].alternative = both[1].metric(), both[0].metric()
	}
}

func isAggregate(expr parser.Expr) bool {
	if inner, ok := expr.(*parser.ParenExpr); ok {
		return isAggregate(inner.Expr)
	}
	_, ok := expr.(*parser.AggregateExpr)
	return ok
}

func (in influence) ofOperands(n *parser.BinaryExpr) (left, right influence) {
	m := n.VectorMatching
	if m == nil || n.LHS.Type() != parser.ValueTypeVector || n.RHS.Type() != parser.ValueTypeVector {
		// The series under a scalar are dealt with at the call of scalar().
		return in, in
	}
	// A series on the side that supplies the output's labels keeps its own. Any other is known by the labels that are matched.
	own, matched := in, in
	own.kept = in.kept.without(m.Include...)
	if m.On {
		matched.kept = own.kept.within(m.MatchingLabels...)
	} else {
		matched.kept = own.kept.without(m.MatchingLabels...)
	}
	matched.partner = in.partner || m.On || len(m.MatchingLabels) > 0
	if n.Op.IsSetOperator() && (m.On || len(m.MatchingLabels) > 0) {
		matched.exposure = max(matched.exposure, aggregated)
	}
	left, right = matched, matched
	switch {
	case m.FillValues.LHS != nil || m.FillValues.RHS != nil:
		left.exposure, right.exposure = exposed, exposed
	case n.Op == parser.LOR:
		left.exposure = max(left.exposure, shadowed)
		right = own
	case n.Op == parser.LUNLESS:
		left = own
		right.exposure = exposed
	case n.Op == parser.LAND, m.Card == parser.CardManyToOne:
		left = own
	case m.Card == parser.CardOneToMany:
		right = own
	}
	return left, right
}

func (a *analysis) walkCall(n *parser.Call, in influence) {
	switch n.Func.Name {
	case "absent", "absent_over_time", "scalar":
		in = everywhere()
	case "vector":
		a.makesSeries = true
	case "label_replace", "label_join":
		in.kept = a.withoutNamed(in.kept, n.Args[1])
	case "histogram_quantile", "histogram_fraction":
		in.kept = in.kept.without(prommodel.BucketLabel)
		in.exposure, in.survives = max(in.exposure, aggregated), 0
	case "histogram_quantiles":
		in.kept = a.withoutNamed(in.kept.without(prommodel.BucketLabel), n.Args[1])
		in.exposure, in.survives = max(in.exposure, aggregated), 0
	case "info", "start", "end", "range", "step":
		a.opaque = true
	}
	survives := in.survives
	for _, arg := range n.Args {
		in.survives = survives.ofArgument(n.Func.Name, arg)
		a.walk(arg, in)
	}
}

// withoutNamed takes out the label that a string argument names.
func (a *analysis) withoutNamed(f labelFilter, arg parser.Expr) labelFilter {
	name, ok := arg.(*parser.StringLiteral)
	if !ok {
		a.opaque = true
		return f
	}
	return f.without(name.Val)
}

// aggregatesSources reports whether the rule has outputs that are safe from unseen series only because they name a source.
func (a analysis) aggregatesSources() bool {
	return slices.ContainsFunc(a.influences, func(in influence) bool {
		return in.exposure != unexposed && in.safe(func(string) bool { return true })
	})
}

func (a analysis) hasHarmless() bool { return slices.ContainsFunc(a.influences, influence.isHarmless) }

func (a analysis) withoutHarmless() analysis {
	a.influences = slices.DeleteFunc(slices.Clone(a.influences), influence.isHarmless)
	return a
}

// reach returns the latest watermark up to which any output of the rule can be decided or inevitable.
func (a analysis) reach(o *watermark.Outlook) int64 {
	return a.withoutHarmless().unseenBound(o, func(string) bool { return true })
}

// maySucceed reports whether another series could take the place of the given one in a count or sum across hosts.
func (a analysis) maySucceed(ls model.Labels) bool {
	return slices.ContainsFunc(a.influences, func(in influence) bool {
		return in.countsLack && in.selects(ls) && !in.namesHost(ls)
	})
}

// isExposed reports whether series that have never been seen could change some output.
func (a analysis) isExposed() bool {
	return slices.ContainsFunc(a.influences, func(in influence) bool { return in.exposure != unexposed })
}

func (a analysis) unseenBound(o *watermark.Outlook, has func(label string) bool) int64 {
	// A new recorded series may be written long after the others of its source.
	if o.Recorded != 0 && a.isExposed() {
		return min(o.Recorded, o.Unseen)
	}
	if slices.ContainsFunc(a.influences, func(in influence) bool { return !in.safe(has) }) {
		return o.Unseen
	}
	return o.Limit
}

// setsTemporality reports whether the rule's own labels decide if its series are marked as deltas.
func (r *Rule) setsTemporality() bool { return r.Labels.Has(model.TemporalityLabel) }
