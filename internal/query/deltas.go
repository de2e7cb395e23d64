package query

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/scan"
)

// A subquery samples its series at each step. That suits a running total, but repeats some deltas and skips others,
// so no function of the samples gives their increase. Where such a subquery meets deltas, the function is therefore
// moved inside it, to the stored points: increase(sum(x)[1h:1m]) becomes sum(increase(x[1h])).

// A counterSubquery is a call of rate, increase or irate on a subquery.
type counterSubquery struct {
	call     *parser.Call
	subquery *parser.SubqueryExpr
	// sampled are the selectors whose values reach the function.
	sampled []*parser.VectorSelector
}

// counterSubqueries returns those of an expression that sample some selector.
func counterSubqueries(expr parser.Expr) (found []counterSubquery) {
	parser.Inspect(expr, func(n parser.Node, _ []parser.Node) error {
		call, ok := n.(*parser.Call)
		if !ok || !takesRate(call) {
			return nil
		}
		if subquery, ok := withoutParens(call.Args[0]).(*parser.SubqueryExpr); ok {
			if sampled := appendReaching(nil, subquery.Expr, keepsTotals()); len(sampled) > 0 {
				found = append(found, counterSubquery{call, subquery, sampled})
			}
		}
		return nil
	})
	return found
}

func takesRate(call *parser.Call) bool {
	return slices.Contains([]string{"rate", "increase", "irate"}, call.Func.Name)
}

func withoutParens(expr parser.Expr) parser.Expr {
	switch e := expr.(type) {
	case *parser.ParenExpr:
		return withoutParens(e.Expr)
	case *parser.StepInvariantExpr:
		return withoutParens(e.Expr)
	}
	return expr
}

// appendSampled appends the selectors from whose single points a node's values are made.
func appendSampled(sampled []*parser.VectorSelector, node parser.Node) []*parser.VectorSelector {
	return appendReaching(sampled, node, picksOnePoint())
}

// picksOnePoint lists the functions that pick one point of their range, as an instant selector does.
func picksOnePoint() []string {
	return []string{"first_over_time", "last_over_time", "min_over_time", "max_over_time"}
}

// keepsTotals lists the range functions that make a running total of a running total, so that a query may take their rate.
// Of deltas they make none.
func keepsTotals() []string {
	return append(picksOnePoint(),
		"sum_over_time", "avg_over_time", "quantile_over_time", "integral", "predict_linear", "double_exponential_smoothing")
}

func isRange(e parser.Expr) bool { return e.Type() == parser.ValueTypeMatrix }

// appendReaching appends the selectors whose values reach a node's, through no range functions but some.
func appendReaching(sampled []*parser.VectorSelector, node parser.Node, through []string) []*parser.VectorSelector {
	switch e := node.(type) {
	case *parser.VectorSelector:
		return append(sampled, e)
	case *parser.MatrixSelector, *parser.SubqueryExpr:
		return sampled
	case *parser.AggregateExpr:
		if e.Op == parser.COUNT || e.Op == parser.GROUP {
			return sampled
		}
	case *parser.Call:
		if e.Func.Name == "timestamp" || e.Func.Name == "absent" {
			return sampled
		}
		if at := slices.IndexFunc(e.Args, isRange); at >= 0 && slices.Contains(through, e.Func.Name) {
			for inner := range parser.ChildrenIter(withoutParens(e.Args[at])) {
				sampled = appendReaching(sampled, inner, through)
			}
			return sampled
		}
	case *parser.BinaryExpr:
		if e.Op == parser.LAND || e.Op == parser.LUNLESS {
			return appendReaching(sampled, e.LHS, through)
		}
	}
	for child := range parser.ChildrenIter(node) {
		if onlySteers(node, child) {
			sampled = appendSampled(sampled, child)
		} else {
			sampled = appendReaching(sampled, child, through)
		}
	}
	return sampled
}

// onlySteers reports whether a node's child is a condition or a parameter, which need be no running total for the node to be one.
func onlySteers(node, child parser.Node) bool {
	if e, ok := node.(*parser.BinaryExpr); ok {
		isThreshold := child == e.RHS && e.LHS.Type() == parser.ValueTypeVector
		if e.Op.IsComparisonOperator() && (e.ReturnBool || isThreshold) {
			return true
		}
	}
	operand, ok := child.(parser.Expr)
	return ok && operand.Type() == parser.ValueTypeScalar
}

// addingUpDeltas returns the expression to evaluate in place of one that has counterSubqueries.
func (r *read) addingUpDeltas(ctx context.Context, p *Prepared, s span) (*Prepared, error) {
	var subqueries []counterSubquery
	var tasks []scan.Task
	var text string
	err := r.reparsing(ctx, p.text, func(context.Context) error {
		// The positions in a syntax tree are off if the parser has added a space, which it never does to its own text.
		expr, err := Parse(p.text)
		if err == nil {
			text = expr.String()
			subqueries, tasks, err = searchForDeltas(text, s)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	temporalities, err := r.fetch(ctx, tasks)
	if err != nil {
		return nil, err
	}
	subqueries = slices.DeleteFunc(subqueries, func(c counterSubquery) bool {
		own := slices.Concat(temporalities[:len(c.sampled)]...)
		temporalities = temporalities[len(c.sampled):]
		return len(slices.Concat(own...)) == 0
	})
	if len(subqueries) == 0 {
		return p, nil
	}
	text, err = rewrite(text, subqueries)
	if err != nil {
		return nil, failure{ErrExecution, err}
	}
	err = r.reparsing(ctx, text, func(context.Context) (err error) {
		p, err = Prepare(text)
		return err
	})
	return p, err
}

// searchForDeltas returns a task for each selector that the subqueries sample. Its list is empty unless it has deltas.
func searchForDeltas(text string, s span) (subqueries []counterSubquery, tasks []scan.Task, _ error) {
	expr, err := Parse(text)
	if err == nil {
		expr, err = promql.PreprocessExpr(expr, s.start, s.end, s.step)
	}
	if err != nil {
		return nil, nil, failure{ErrBadQuery, err}
	}
	task := scan.Task{Kind: scan.LabelValues, Label: model.TemporalityLabel}
	task.MinT, task.MaxT = promql.FindMinMaxTime(
		&parser.EvalStmt{Expr: expr, Start: s.start, End: s.end, Interval: s.step, LookbackDelta: s.lookback})
	subqueries = counterSubqueries(expr)
	for _, c := range subqueries {
		for _, selector := range c.sampled {
			task.Matchers = withTemporality(selector, labels.MatchEqual).LabelMatchers
			tasks = append(tasks, task)
		}
	}
	return subqueries, tasks, nil
}

// withTemporality returns a copy of a selector that takes only deltas, or none.
func withTemporality(selector *parser.VectorSelector, match labels.MatchType) *parser.VectorSelector {
	narrowed := *selector
	narrowed.LabelMatchers = append(slices.Clip(selector.LabelMatchers),
		labels.MustNewMatcher(match, model.TemporalityLabel, model.Delta))
	return &narrowed
}

// rewrite replaces some calls in the text that they were parsed from.
func rewrite(text string, subqueries []counterSubquery) (string, error) {
	rewrittenFrom := len(text)
	for _, c := range slices.Backward(subqueries) {
		at := c.call.PositionRange()
		moved := c.moveInto(c.subquery.Expr)
		if moved == nil || int(at.End) > rewrittenFrom {
			return "", fmt.Errorf("%s cannot add up the deltas in this subquery, which samples them: %.200s. "+
				"Apply %[1]s to the series themselves, as in sum(%[1]s(x[5m]))", c.call.Func.Name, text[at.Start:])
		}
		text, rewrittenFrom = text[:at.Start]+"("+moved.String()+")"+text[at.End:], int(at.Start)
	}
	return text, nil
}

// moveInto applies the function to each selector of an expression, which it changes. It returns nil unless the
// expression is linear in them, since the result would then differ.
func (c counterSubquery) moveInto(expr parser.Expr) parser.Expr {
	if readsMetricName(expr) {
		return nil // The function would drop the name first.
	}
	var operands []*parser.Expr
	switch e := expr.(type) {
	case *parser.VectorSelector:
		if e.Timestamp == nil {
			return c.applyTo(e)
		}
	case *parser.ParenExpr:
		operands = append(operands, &e.Expr)
	case *parser.AggregateExpr:
		if e.Op == parser.SUM || e.Op == parser.AVG {
			operands = append(operands, &e.Expr)
		}
	case *parser.Call:
		if e.Func.Name == "label_replace" || e.Func.Name == "label_join" {
			operands = append(operands, &e.Args[0])
		}
	case *parser.BinaryExpr:
		operands = linearOperands(e)
	}
	for _, operand := range operands {
		if *operand = c.moveInto(*operand); *operand == nil {
			return nil
		}
	}
	if len(operands) == 0 {
		return nil
	}
	return expr
}

func readsMetricName(expr parser.Expr) bool {
	switch e := expr.(type) {
	case *parser.AggregateExpr:
		return !e.Without && slices.Contains(e.Grouping, model.MetricName)
	case *parser.BinaryExpr:
		m := e.VectorMatching
		return m != nil && m.On && slices.Contains(m.MatchingLabels, model.MetricName)
	case *parser.Call:
		return slices.ContainsFunc(e.Args, func(arg parser.Expr) bool {
			label, ok := withoutParens(arg).(*parser.StringLiteral)
			return ok && label.Val == model.MetricName
		})
	}
	return false
}

func linearOperands(e *parser.BinaryExpr) []*parser.Expr {
	_, leftIsNumber := withoutParens(e.LHS).(*parser.NumberLiteral)
	_, rightIsNumber := withoutParens(e.RHS).(*parser.NumberLiteral)
	switch {
	case e.Op == parser.ADD:
		return []*parser.Expr{&e.LHS, &e.RHS}
	case e.Op == parser.MUL && leftIsNumber:
		return []*parser.Expr{&e.RHS}
	case (e.Op == parser.MUL || e.Op == parser.DIV) && rightIsNumber:
		return []*parser.Expr{&e.LHS}
	}
	return nil
}

// applyTo takes a selector's deltas as they are stored, and its other series through the subquery.
func (c counterSubquery) applyTo(selector *parser.VectorSelector) parser.Expr {
	deltas := withTemporality(selector, labels.MatchEqual)
	deltas.Timestamp, deltas.StartOrEnd = c.subquery.Timestamp, 0
	deltas.OriginalOffset, deltas.OriginalOffsetExpr = selector.OriginalOffset+c.subquery.OriginalOffset, nil
	deltas.Anchored, deltas.Smoothed = false, false
	totals := *c.subquery
	totals.Expr = withTemporality(selector, labels.MatchNotEqual)
	of := func(arg parser.Expr) parser.Expr {
		return &parser.Call{Func: c.call.Func, Args: parser.Expressions{arg}}
	}
	return &parser.ParenExpr{Expr: &parser.BinaryExpr{
		Op: parser.LOR, LHS: of(&parser.MatrixSelector{VectorSelector: deltas, Range: totals.Range}), RHS: of(&totals),
	}}
}
