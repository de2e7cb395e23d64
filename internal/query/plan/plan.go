// Package plan splits a PromQL expression between the nodes that hold the
// series and the node that was asked.
//
// Each selector becomes a leaf: a kernel.Pipeline that takes with it as much of
// the expression above it as can be done one series, or one node, at a time. What
// is left, such as a join or a quantile, is evaluated here
// on the merged rows.
//
// An expression that has no plan is left to Prometheus's engine, and FindSubplans finds
// the parts of it that have. A series may come in several rows, from
// several nodes, as long as only one of them has a value at any step.
package plan

import (
	"math"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/query/kernel"
)

// Plan evaluates one expression whose value is a vector. It is immutable.
type Plan struct {
	root   node
	leaves []*leaf
	// regexSize is that of the patterns of label_replace, which each evaluation compiles.
	regexSize int
}

// New returns the plan of an expression, or nil if it has none.
func New(expr parser.Expr) *Plan {
	p := &Plan{}
	p.root = p.compile(expr)
	if p.root == nil {
		return nil
	}
	return p
}

// Scan is what the nodes are to do for one leaf.
type Scan struct {
	Matchers []*labels.Matcher
	Pipeline kernel.Pipeline
}

// Leaves counts the plan's scans.
func (p *Plan) Leaves() int { return len(p.leaves) }

// RegexSize is the size, as package regex counts it, of the patterns that Evaluate compiles.
func (p *Plan) RegexSize() int { return p.regexSize }

// Scans lists the leaves' work for an evaluation.
func (p *Plan) Scans(g kernel.Grid, lookback time.Duration) []Scan {
	scans := make([]Scan, len(p.leaves))
	for i, l := range p.leaves {
		scans[i] = l.Scan
		scans[i].Pipeline.Grid = l.grid(g)
		if w := &scans[i].Pipeline.Window; w.LooksBack() {
			w.Range = lookback.Milliseconds()
		}
	}
	return scans
}

func (p *Plan) compile(expr parser.Expr) node {
	switch e := unwrapParens(expr).(type) {
	case *parser.VectorSelector:
		return p.selector(e, kernel.Window{Func: kernel.Latest}, e)
	case *parser.UnaryExpr:
		if e.Op == parser.ADD {
			return p.compile(e.Expr)
		}
		return apply(p.compile(e.Expr), kernel.Op{Func: kernel.Negate})
	case *parser.BinaryExpr:
		return p.binary(e)
	case *parser.AggregateExpr:
		return p.aggregation(e)
	case *parser.Call:
		return p.call(e)
	}
	return nil
}

func unwrapParens(expr parser.Expr) parser.Expr {
	if paren, ok := expr.(*parser.ParenExpr); ok {
		return unwrapParens(paren.Expr)
	}
	return expr
}

func (p *Plan) selector(s *parser.VectorSelector, w kernel.Window, at parser.Expr) node {
	if (s.Timestamp == nil && s.StartOrEnd != 0) || s.OriginalOffsetExpr != nil || s.Anchored || s.Smoothed || !w.Valid() {
		return nil
	}
	if s.Timestamp != nil && w.Func == "predict_linear" {
		return nil // It predicts from each step, wherever its points are.
	}
	w.Offset = s.OriginalOffset.Milliseconds()
	if s.OriginalOffset%time.Millisecond != 0 {
		return nil
	}
	l := &leaf{Scan: Scan{Matchers: s.LabelMatchers, Pipeline: kernel.Pipeline{Window: w}}, number: len(p.leaves), position: at.PositionRange(), fixedTime: s.Timestamp}
	for _, m := range s.LabelMatchers {
		l.oneMetric = l.oneMetric || (m.Name == model.MetricName && m.Type == labels.MatchEqual)
	}
	p.leaves = append(p.leaves, l)
	return l
}

func (p *Plan) window(name string, args parser.Expressions) node {
	w := kernel.Window{Func: name}
	var matrix *parser.MatrixSelector
	for _, arg := range args {
		if m, ok := unwrapParens(arg).(*parser.MatrixSelector); ok {
			matrix = m
		} else if v, ok := constant(arg); ok {
			w.Args = append(w.Args, v)
		} else {
			return nil
		}
	}
	if matrix == nil || matrix.RangeExpr != nil || matrix.Range%time.Millisecond != 0 {
		return nil
	}
	w.Range = matrix.Range.Milliseconds()
	return p.selector(matrix.VectorSelector.(*parser.VectorSelector), w, matrix)
}

func (p *Plan) call(e *parser.Call) node {
	switch name := e.Func.Name; name {
	case "absent":
		return absence(p.compile(e.Args[0]), unwrapParens(e.Args[0]))
	case "absent_over_time":
		return absence(p.window("last_over_time", e.Args), unwrapParens(e.Args[0]))
	case "histogram_quantile":
		if q, ok := constant(e.Args[0]); ok && q >= 0 && q <= 1 {
			if buckets := p.compile(e.Args[1]); buckets != nil {
				return &bucketQuantile{q: q, buckets: buckets, position: unwrapParens(e.Args[1]).PositionRange()}
			}
		}
		return nil
	case kernel.Timestamp:
		// With @, the engine ignores the selector's offset.
		if s, ok := unwrapParens(e.Args[0]).(*parser.VectorSelector); ok && s.Timestamp == nil {
			return p.selector(s, kernel.Window{Func: name}, s)
		}
		return nil
	case "clamp":
		least, ok := constant(e.Args[1])
		if most, both := constant(e.Args[2]); ok && both && least <= most {
			return apply(apply(p.compile(e.Args[0]), kernel.Op{Func: "clamp_max", Arg: most}), kernel.Op{Func: "clamp_min", Arg: least})
		}
		return nil
	case "label_replace":
		if in := p.compile(e.Args[0]); in != nil {
			r := &labelReplace{in: in, label: text(e.Args[1]), replacement: text(e.Args[2]), source: text(e.Args[3]), pattern: text(e.Args[4])}
			p.regexSize += regex.Size(r.pattern, math.MaxInt) // The query was checked for size before it was parsed.
			return r
		}
		return nil
	default:
		op := kernel.Op{Func: name, Arg: 1}
		ok := true // 1 is what round takes by default
		if !op.Valid() {
			return p.window(name, e.Args)
		}
		if len(e.Args) > 1 {
			op.Arg, ok = constant(e.Args[1])
			if !ok || math.IsNaN(op.Arg) {
				return nil
			}
		}
		return apply(p.compile(e.Args[0]), op)
	}
}

func (p *Plan) binary(e *parser.BinaryExpr) node {
	op := kernel.Op{Func: e.Op.String(), Bool: e.ReturnBool}
	if !op.Valid() && !e.Op.IsSetOperator() {
		return nil
	}
	vector, scalar := e.LHS, e.RHS
	op.Swap = vector.Type() == parser.ValueTypeScalar
	if op.Swap {
		vector, scalar = scalar, vector
	}
	if scalar.Type() != parser.ValueTypeScalar {
		return p.betweenVectors(e, op)
	}
	call, _ := unwrapParens(scalar).(*parser.Call)
	op.Time = call != nil && call.Func.Name == "time"
	var ok bool
	op.Arg, ok = constant(scalar)
	if !ok && !op.Time {
		return nil
	}
	return apply(p.compile(vector), op)
}

func (p *Plan) betweenVectors(e *parser.BinaryExpr, op kernel.Op) node {
	m := e.VectorMatching
	sides := operands{left: p.compile(e.LHS), right: p.compile(e.RHS), on: kernel.Grouping{Without: !m.On, Labels: m.MatchingLabels}}
	switch {
	case sides.left == nil || sides.right == nil || m.FillValues.LHS != nil || m.FillValues.RHS != nil:
		return nil
	case e.Op.IsSetOperator():
		return &setOperation{sides, e.Op}
	}
	return &join{operands: sides, op: op, card: m.Card, include: kernel.Grouping{Labels: m.Include}}
}

func (p *Plan) aggregation(e *parser.AggregateExpr) node {
	f := kernel.Aggregation{Op: e.Op.String(), Grouping: kernel.Grouping{Without: e.Without, Labels: e.Grouping}}
	if e.Op == parser.QUANTILE {
		if q, ok := constant(e.Param); ok && q >= 0 && q <= 1 {
			if of := p.compile(e.Expr); of != nil {
				return &quantile{q: q, by: f.Grouping, of: of}
			}
		}
		return nil
	}
	if e.Param != nil {
		if k, ok := constant(e.Param); ok && k >= 1 && k <= math.MaxInt32 {
			f.K = int(k)
		}
	}
	if !f.Valid() {
		return nil
	}
	return aggregate(p.compile(e.Expr), f)
}

// apply and aggregate give the work to the nodes if they can.
func apply(n node, op kernel.Op) node {
	if l, ok := n.(*leaf); ok && l.canPushDown() && !(op.Time && l.fixedTime != nil) {
		l.Pipeline.Ops = append(l.Pipeline.Ops, op)
		return l
	}
	if n == nil {
		return nil
	}
	return &scalarOperation{op, n}
}

func aggregate(n node, f kernel.Aggregation) node {
	if l, ok := n.(*leaf); ok && l.canPushDown() {
		l.Pipeline.Aggregation = f
		return l
	}
	if n == nil {
		return nil
	}
	return &aggregation{f, n}
}

// absence labels its result with what the argument's matchers, if any, say for certain.
func absence(n node, arg parser.Expr) node {
	if n == nil {
		return nil
	}
	if m, ok := arg.(*parser.MatrixSelector); ok {
		arg = m.VectorSelector
	}
	certain := labels.NewBuilder(labels.EmptyLabels())
	if s, ok := arg.(*parser.VectorSelector); ok {
		set := map[string]bool{}
		for _, m := range s.LabelMatchers {
			certain.Del(m.Name)
			if m.Type == labels.MatchEqual && !set[m.Name] {
				certain.Set(m.Name, m.Value)
				set[m.Name] = true
			}
		}
	}
	_, rest := kernel.SplitMetric(model.FromPrometheus(certain.Labels()), nil, nil)
	return &absent{rest, aggregate(n, kernel.Aggregation{Op: "group"})}
}

// constant works out an expression of numbers alone.
func constant(expr parser.Expr) (v float64, ok bool) {
	switch e := unwrapParens(expr).(type) {
	case *parser.NumberLiteral:
		return e.Val, true
	case *parser.StepInvariantExpr:
		return constant(e.Expr)
	case *parser.UnaryExpr:
		v, ok = constant(e.Expr)
		if e.Op == parser.SUB {
			v = -v
		}
		return v, ok
	case *parser.BinaryExpr:
		op := kernel.Op{Func: e.Op.String(), Bool: true}
		op.Arg, ok = constant(e.RHS)
		if !ok || !op.Valid() {
			return 0, false
		}
		v, ok = constant(e.LHS)
		return op.Of(v), ok
	}
	return 0, false
}

// text is the value of an expression of type string.
func text(expr parser.Expr) string {
	if invariant, ok := unwrapParens(expr).(*parser.StepInvariantExpr); ok {
		return text(invariant.Expr)
	}
	return unwrapParens(expr).(*parser.StringLiteral).Val
}
