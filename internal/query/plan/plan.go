// Package plan splits a PromQL expression between the nodes that hold the series and the coordinator.
//
// A plan is a tree. Each selector starts a chain, which takes in as much of the expression above it as can be done
// one series at a time: windows, subqueries, operators with a number, label_replace, joins, and at the end an aggregation.
// The nodes run a chain as a pipeline, as far as its first join.
//
// A join needs its other side first, so there are two ways to go on. If the chain has many series and the other side
// is small, the other side is broadcast to the nodes in a second round of calls, and they run the whole chain.
// Otherwise the chain's rows are gathered, and the coordinator runs the rest of it on all its cores.
//
// What does not fit in a chain, such as a quantile, is computed on the merged rows. An expression that has no plan at
// all is left to Prometheus's engine, and FindSubplans finds the parts of it that have one.
package plan

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/schema"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/pipeline"
)

// Plan evaluates one expression whose value is a vector or a scalar. It is immutable.
type Plan struct {
	root     node
	leaves   []*chain // those that start at a selector
	isScalar bool
	// order is that of the rows, if the expression sorts them, and sortedAt is where it does.
	order    *order
	sortedAt *posrange.PositionRange
	// regexSize is that of the patterns of label_replace, which each evaluation compiles.
	regexSize int

	// If the nodes could run some label_replace of the expression, pushedDown is the plan that relabelsOnNodes.
	// It has the same leaves, and Fits the same grids.
	canRelabelOnNodes, relabelsOnNodes bool
	pushedDown                         *Plan

	// If matchers could be copied across some join, narrowed is the plan that narrows. It too Fits the same grids.
	copied    []*labels.Matcher
	narrows   bool
	narrowed  *Plan
	keyChecks []keyCheck

	// planner is set only while the plan is being compiled.
	planner *Planner
}

// New returns the plan of a whole query, or nil if it has none.
func New(expr parser.Expr) *Plan {
	order, unsorted := splitOrder(expr)
	p := NewPlanner(context.Background()).plan(unsorted)
	if p == nil || order == nil {
		return p
	}
	if !slices.ContainsFunc(p.leaves, func(c *chain) bool { return !c.fixed() }) {
		return nil // The engine may then sort at one step only, and not warn that a graph cannot be sorted.
	}
	for _, variant := range []*Plan{p, p.PushedDown(), cmp.Or(p.narrowed, p)} {
		variant.order, variant.sortedAt = order, new(unwrapParens(expr).PositionRange())
	}
	return p
}

// PushedDown returns the plan in which the nodes also run label_replace, where they can.
func (p *Plan) PushedDown() *Plan { return cmp.Or(p.pushedDown, p) }

// Scan is work for the nodes.
type Scan struct {
	// Matchers are not compiled, so they can be sent but not used.
	Matchers []*labels.Matcher
	Pipeline pipeline.Pipeline
	// DeferAbove, unless 0, asks a node that has more series than this only to count them.
	DeferAbove int
	// KeysOn, unless it is empty, asks only for a hash of these labels of each series that the pipeline would select.
	KeysOn []string
}

// Leaves counts the plan's scans.
func (p *Plan) Leaves() int { return len(p.leaves) + len(p.keyChecks) }

// RegexSize is the size, as package regex counts it, of the patterns that Evaluate compiles.
func (p *Plan) RegexSize() int { return p.regexSize }

// Fits reports whether the plan can be evaluated on a grid. It cannot if a subquery would have no steps, or too many.
func (p *Plan) Fits(g kernel.Grid) bool {
	for _, c := range p.leaves {
		whole := c.pipeline
		whole.Grid = c.selector.grid(g)
		if _, ok := whole.InputGrid(); !ok {
			return false
		}
	}
	return true
}

// Scans lists the first round of work for the nodes, on a grid that the plan Fits.
func (p *Plan) Scans(g kernel.Grid, lookback time.Duration) []Scan {
	scans := make([]Scan, len(p.leaves))
	for i, c := range p.leaves {
		scans[i] = c.firstScan(c.selector.grid(g), lookback)
	}
	for _, k := range p.keyChecks {
		scans = append(scans, k.scan(g, lookback))
	}
	return scans
}

// Span returns a range of times, both included, that holds every point on which the steps of a grid depend. The plan must Fit the grid.
func (p *Plan) Span(g kernel.Grid, lookback time.Duration) (minT, maxT int64) {
	minT = math.MaxInt64
	maxT = math.MinInt64
	for _, c := range p.leaves {
		s := c.scan(c.selector.grid(g), lookback)
		from, to := s.Pipeline.Span(s.Pipeline.Grid)
		minT = min(minT, from)
		maxT = max(maxT, to)
	}
	return minT, maxT
}

// compile returns nil if the expression has no plan, or if the planner has been stopped.
func (p *Plan) compile(expr parser.Expr) node {
	if p.planner.hasNoPlan[expr] || p.planner.ctx.Err() != nil {
		return nil
	}
	n := p.compileAfresh(expr)
	if n == nil {
		p.planner.hasNoPlan[expr] = true
	}
	return n
}

func (p *Plan) compileAfresh(expr parser.Expr) node {
	switch e := unwrapParens(expr).(type) {
	case *parser.VectorSelector:
		return p.selector(e, kernel.Window{Func: kernel.Latest}, e)
	case *parser.NumberLiteral:
		return number(e.Val)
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
	c := &chain{
		selector: &selector{matchers: uncompiled(s.LabelMatchers), number: len(p.leaves), fixedTime: s.Timestamp},
		pipeline: pipeline.Pipeline{Window: w}, hasNames: true,
	}
	c.oneMetric = slices.ContainsFunc(s.LabelMatchers, func(m *labels.Matcher) bool {
		return m.Name == model.MetricName && m.Type == labels.MatchEqual && m.Value != ""
	})
	c.noteWindow(w, at.PositionRange())
	p.leaves = append(p.leaves, c)
	return c
}

// uncompiled copies matchers without their compiled patterns. The nodes compile their own, and
// those of the parser would be most of the memory of a plan, which a rule keeps for as long as it exists.
func uncompiled(matchers []*labels.Matcher) []*labels.Matcher {
	copies := make([]*labels.Matcher, len(matchers))
	for i, m := range matchers {
		if copies[i] = m; m.Type == labels.MatchRegexp || m.Type == labels.MatchNotRegexp {
			copies[i] = &labels.Matcher{Type: m.Type, Name: m.Name, Value: m.Value}
		}
	}
	return copies
}

// window compiles a function of a range, which is either a selector or a subquery.
func (p *Plan) window(name string, args parser.Expressions) node {
	w := kernel.Window{Func: name}
	var over parser.Expr
	for _, arg := range args {
		if arg.Type() == parser.ValueTypeMatrix {
			over = unwrapParens(arg)
		} else if v, ok := constant(arg); ok {
			w.Args = append(w.Args, v)
		} else {
			return nil
		}
	}
	switch e := over.(type) {
	case *parser.MatrixSelector:
		if e.RangeExpr == nil && e.Range%time.Millisecond == 0 {
			w.Range = e.Range.Milliseconds()
			return p.selector(e.VectorSelector.(*parser.VectorSelector), w, e)
		}
	case *parser.SubqueryExpr:
		return p.subquery(e, w)
	}
	return nil
}

func (p *Plan) subquery(e *parser.SubqueryExpr, w kernel.Window) node {
	if e.Timestamp != nil || e.StartOrEnd != 0 || e.RangeExpr != nil || e.StepExpr != nil || e.OriginalOffsetExpr != nil || !w.Valid() {
		return nil
	}
	if e.Range%time.Millisecond != 0 || e.Step%time.Millisecond != 0 || e.OriginalOffset%time.Millisecond != 0 {
		return nil
	}
	w.Range = e.Range.Milliseconds()
	w.Offset = e.OriginalOffset.Milliseconds()
	s := &pipeline.Subquery{Window: w, Step: cmp.Or(e.Step, SubqueryStep).Milliseconds()}
	firstLeaf := len(p.leaves)
	inner := p.compile(e.Expr)
	if inner == nil || len(p.leaves) == firstLeaf { // Fits knows of a subquery only through its selectors.
		return nil
	}
	c, ok := inner.(*chain)
	// A subquery needs each series whole. It is so on its node, and once the coordinator has merged the rows.
	if !ok || !c.varies() || c.selector == nil || slices.ContainsFunc(c.pipeline.Stages, pipeline.Stage.Regroups) {
		c = &chain{source: &merged{inner}, hasNames: true}
		for _, leaf := range p.leaves[firstLeaf:] {
			leaf.selector.within = append(leaf.selector.within, s)
		}
	}
	c.pipeline.Stages = append(c.pipeline.Stages, pipeline.Stage{Subquery: s})
	c.noteWindow(w, e.PositionRange())
	return c
}

func (p *Plan) call(e *parser.Call) node {
	if len(e.Args) == 0 {
		return withoutArguments(e.Func.Name)
	}
	switch name := e.Func.Name; name {
	case "vector":
		return p.compile(e.Args[0])
	case "scalar":
		if vector := p.compile(e.Args[0]); vector != nil {
			return scalarOf{vector}
		}
		return nil
	case "label_join":
		if r := (&pipeline.Relabel{Label: text(e.Args[1]), Replacement: text(e.Args[2]), Joined: texts(e.Args[3:])}); len(r.Joined) > 0 {
			return p.relabel(p.compile(e.Args[0]), e, r)
		}
		return nil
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
		r := &pipeline.Relabel{Label: text(e.Args[1]), Replacement: text(e.Args[2]), Source: text(e.Args[3]), Pattern: text(e.Args[4])}
		return p.relabel(p.compile(e.Args[0]), e, r)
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
	op.Swap = vector.Type() == parser.ValueTypeScalar && scalar.Type() != parser.ValueTypeScalar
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
		return p.withScalar(vector, scalar, op)
	}
	return apply(p.compile(vector), op)
}

func (p *Plan) betweenVectors(e *parser.BinaryExpr, op kernel.Op) node {
	m := e.VectorMatching
	// Prometheus's engine marks a series whose name was dropped, and drops a name that the series then takes from
	// a partner again in some later functions. Rows carry no such mark, so these joins are left to that engine.
	if slices.ContainsFunc(m.Include, schema.IsMetadataLabel) && e.ReturnBool {
		return nil
	}
	left := p.compile(e.LHS)
	right := p.compile(e.RHS)
	if left == nil || right == nil || m.FillValues.LHS != nil || m.FillValues.RHS != nil {
		return nil
	}
	p.narrowSides(e, left, right)
	on := kernel.Grouping{Without: !m.On, Labels: m.MatchingLabels}
	switch {
	case e.Op == parser.LOR:
		return &chain{source: &union{left: left, right: right, on: on}, hasNames: true}
	case e.Op == parser.LAND:
		return join(left, pipeline.Join{Kind: pipeline.And, On: on}, existence(right))
	case e.Op == parser.LUNLESS:
		return join(left, pipeline.Join{Kind: pipeline.Unless, On: on}, existence(right))
	case m.Card == parser.CardOneToMany:
		return join(right, pipeline.Join{Kind: pipeline.OneToMany, Op: op, On: on, Include: m.Include}, left)
	case m.Card == parser.CardManyToOne:
		return join(left, pipeline.Join{Kind: pipeline.ManyToOne, Op: op, On: on, Include: m.Include}, right)
	}
	return join(left, pipeline.Join{Kind: pipeline.OneToOne, Op: op, On: on}, right)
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
	if e.Op == parser.LIMIT_RATIO {
		if ratio, ok := constant(e.Param); ok && ratio != 0 && math.Abs(ratio) <= 1 {
			if of := p.compile(e.Expr); givesSeries(of) {
				return &chain{source: &sample{ratio, of}, hasNames: true}
			}
		}
		return nil
	}
	if e.Op == parser.COUNT_VALUES {
		label := text(e.Param)
		if label == "" || !utf8.ValidString(label) || (f.Without && !f.Picks([]byte(label))) {
			return nil
		}
		f.Labels = append(slices.Clip(f.Labels), label)
	} else if e.Param != nil {
		if k, ok := constant(e.Param); ok && k >= 1 && k <= math.MaxInt32 {
			f.K = int(k)
		}
	}
	if !f.Valid() {
		return nil
	}
	of := p.compile(e.Expr)
	// Of rows that have been merged, limitk must keep the order, and count_values is better left to the engine.
	if (e.Op == parser.LIMITK || e.Op == parser.COUNT_VALUES) && !givesSeries(of) {
		return nil
	}
	return aggregate(of, f)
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
	case *parser.Call:
		return math.Pi, e.Func.Name == "pi"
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

func texts(exprs parser.Expressions) (all []string) {
	for _, expr := range exprs {
		all = append(all, text(expr))
	}
	return all
}
