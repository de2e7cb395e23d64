package promapi

import (
	"strconv"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/query"
)

// maxFormatWork bounds a query's length times the square of its depth. Prometheus's formatter prints
// each subexpression once for every level above it, and cannot be interrupted.
const maxFormatWork = 1 << 27

func (a api) formatQuery(q *request) (*response, error) {
	return a.describe(q, func(expr parser.Expr) (any, error) {
		if levels := depth(expr); levels*levels*len(q.Form.Get("query")) > maxFormatWork {
			return nil, budget.Exceeded("query_length", "it is nested %d deep, which is too much to format at its length", levels)
		}
		return expr.Pretty(0), nil
	})
}

func depth(n parser.Node) (levels int) {
	for child := range parser.ChildrenIter(n) {
		levels = max(levels, depth(child))
	}
	return levels + 1
}

func (a api) parseQuery(q *request) (*response, error) {
	return a.describe(q, func(expr parser.Expr) (any, error) { return tree(expr), nil })
}

// describe answers with what f makes of the request's expression. It waits for a core even if the text is short, since f may be slow.
func (a api) describe(q *request, f func(parser.Expr) (any, error)) (r *response, err error) {
	q.require("query")
	text := q.Form.Get("query")
	o := q.options()
	if q.err != nil {
		return nil, q.err
	}
	err = a.Engine.ParsingLarge(q.ctx, q.tenant, &o, []string{text}, func() error {
		expr, err := query.Parse(text)
		if err != nil {
			return err
		}
		description, err := f(expr)
		r = &response{data: value(description)}
		return err
	})
	return r, err
}

// tree gives an expression the shape that Prometheus's query explainer reads.
func tree(expr parser.Expr) object {
	switch n := expr.(type) {
	case *parser.NumberLiteral:
		return object{"type": "numberLiteral", "val": strconv.FormatFloat(n.Val, 'f', -1, 64)}
	case *parser.StringLiteral:
		return object{"type": "stringLiteral", "val": n.Val}
	case *parser.ParenExpr:
		return object{"type": "parenExpr", "expr": tree(n.Expr)}
	case *parser.UnaryExpr:
		return object{"type": "unaryExpr", "op": n.Op.String(), "expr": tree(n.Expr)}
	case *parser.BinaryExpr:
		return object{
			"type": "binaryExpr", "op": n.Op.String(), "lhs": tree(n.LHS), "rhs": tree(n.RHS), "bool": n.ReturnBool,
			"matching": matching(n.VectorMatching),
		}
	case *parser.AggregateExpr:
		return object{
			"type": "aggregation", "op": n.Op.String(), "expr": tree(n.Expr), "param": tree(n.Param),
			"grouping": names(n.Grouping), "without": n.Without,
		}
	case *parser.Call:
		args := make([]object, len(n.Args))
		for i, arg := range n.Args {
			args[i] = tree(arg)
		}
		f := n.Func
		return object{
			"type": "call", "args": args,
			"func": object{"name": f.Name, "argTypes": f.ArgTypes, "variadic": f.Variadic, "returnType": f.ReturnType},
		}
	case *parser.VectorSelector:
		return selector(n)
	case *parser.MatrixSelector:
		o := tree(n.VectorSelector)
		o["type"] = "matrixSelector"
		o["range"] = n.Range.Milliseconds()
		o["rangeExpr"] = arithmetic(n.RangeExpr)
		return o
	case *parser.SubqueryExpr:
		return object{
			"type": "subquery", "expr": tree(n.Expr),
			"range": n.Range.Milliseconds(), "rangeExpr": arithmetic(n.RangeExpr),
			"step": n.Step.Milliseconds(), "stepExpr": arithmetic(n.StepExpr),
			"offset": n.OriginalOffset.Milliseconds(), "offsetExpr": arithmetic(n.OriginalOffsetExpr),
			"timestamp": n.Timestamp, "startOrEnd": anchor(n.StartOrEnd),
		}
	}
	return nil
}

func selector(n *parser.VectorSelector) object {
	matchers := make([]object, len(n.LabelMatchers))
	for i, m := range n.LabelMatchers {
		matchers[i] = object{"type": m.Type.String(), "name": m.Name, "value": m.Value}
	}
	return object{
		"type": "vectorSelector", "name": n.Name, "matchers": matchers, "anchored": n.Anchored, "smoothed": n.Smoothed,
		"offset": n.OriginalOffset.Milliseconds(), "offsetExpr": arithmetic(n.OriginalOffsetExpr),
		"timestamp": n.Timestamp, "startOrEnd": anchor(n.StartOrEnd),
	}
}

// arithmetic is tree for durations, such as the range of rate(x[2 * 5m]).
func arithmetic(expr parser.Expr) object {
	if n, ok := expr.(*parser.NumberLiteral); ok {
		o := tree(n)
		o["duration"] = n.Duration
		return o
	}
	if n, _ := expr.(*parser.DurationExpr); n != nil {
		return object{
			"type": "durationExpr", "op": n.Op.String(), "lhs": arithmetic(n.LHS), "rhs": arithmetic(n.RHS),
			"wrapped": n.Wrapped,
		}
	}
	return nil
}

func matching(m *parser.VectorMatching) object {
	if m == nil {
		return nil
	}
	return object{
		"card": m.Card.String(), "on": m.On, "labels": names(m.MatchingLabels), "include": names(m.Include),
		"fillValues": object{"lhs": m.FillValues.LHS, "rhs": m.FillValues.RHS},
	}
}

func names(list []string) []string { return append([]string{}, list...) }

func anchor(at parser.ItemType) any {
	if at == 0 {
		return nil
	}
	return at.String()
}
