package promengine

import (
	"cmp"
	"math"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/query/plan"
	"github.com/harborlight/tidemark/internal/query/raw"
)

const (
	// What the engine holds for a sample and for a series, apart from its labels.
	bytesPerSample = 32
	bytesPerSeries = 512
	// Hashing or comparing so many bytes of labels is about as much work as handling a sample.
	labelBytesPerSample = 128
	// smallWork is the most samples that an evaluation in this process may handle.
	smallWork = 500_000
)

// Cost is what evaluating a query takes.
type Cost struct {
	// Small is true if the work is known to take no more than a moment, and no more than Memory.
	Small bool
	// Memory is in bytes. Unless the cost is Small, it is only a first guess.
	Memory int64
}

// Cost bounds the work of evaluating the query on the given data.
func (q *Query) Cost(data []Data) Cost {
	e := estimate{selectors: q.selectors, sizes: make([]raw.Size, len(data)), lookback: q.request.Lookback}
	steps := q.request.Grid().Count
	guess := 0
	for i, d := range data {
		size := raw.Measure(d.Batches, d.Rows)
		e.sizes[i] = size
		guess += size.Bytes + size.Series*(bytesPerSeries+steps*bytesPerSample)
	}
	e.expr(q.statement().Expr, times{span: millis(q.request.End.Sub(q.request.Start)), step: millis(q.request.Step)})
	if e.work <= smallWork { // It is false for NaN too.
		return Cost{Small: true, Memory: int64(e.memory)}
	}
	return Cost{Memory: 2 * int64(guess)}
}

func millis(d time.Duration) float64 { return float64(d.Milliseconds()) }

// times are the steps at which an expression is evaluated, in milliseconds. They are floats so that nothing overflows.
type times struct{ span, step float64 }

func (t times) count() float64 {
	if t.span == 0 {
		return 1
	}
	return t.span/t.step + 1
}

// shape bounds the value of an expression: its series over all steps, and the bytes of any one's labels.
type shape struct{ series, labelBytes float64 }

// estimate adds up upper bounds for the parts of an expression. Work is counted in samples handled.
type estimate struct {
	selectors    map[*parser.VectorSelector]int
	sizes        []raw.Size
	lookback     time.Duration
	work, memory float64
}

func (e *estimate) unbounded() shape {
	e.work = math.Inf(1)
	return shape{}
}

// produce charges for a value that is built at every step.
func (e *estimate) produce(s shape, t times) shape {
	e.work += t.count() * (1 + s.series*(1+s.labelBytes/labelBytesPerSample))
	e.memory += s.series * (bytesPerSeries + 2*s.labelBytes + t.count()*bytesPerSample)
	return s
}

// windows charges for reading so many points through a window at every step. A window that @ pins is read in full each time.
func (e *estimate) windows(points float64, window time.Duration, pinned bool, t times) {
	overlap := t.count()
	if !pinned && t.step > 0 {
		overlap = min(overlap, millis(window)/t.step+1)
	}
	e.work += points * overlap
	e.memory += points * bytesPerSample
}

func (e *estimate) expr(expr parser.Expr, t times) shape {
	switch n := expr.(type) {
	case *parser.NumberLiteral:
		return e.produce(shape{series: 1}, t)
	case *parser.ParenExpr:
		return e.expr(n.Expr, t)
	case *parser.UnaryExpr:
		return e.produce(e.expr(n.Expr, t), t)
	case *parser.StepInvariantExpr:
		return e.produce(e.expr(n.Expr, times{}), t)
	case *parser.VectorSelector:
		return e.selector(n, 0, t)
	case *parser.MatrixSelector:
		return e.selector(n.VectorSelector.(*parser.VectorSelector), n.Range, t)
	case *parser.SubqueryExpr:
		inner := times{span: t.span + millis(n.Range), step: millis(cmp.Or(n.Step, plan.SubqueryStep))}
		s := e.expr(n.Expr, inner)
		e.windows(s.series*inner.count(), n.Range, n.Timestamp != nil, t)
		return s
	case *parser.AggregateExpr:
		return e.aggregation(n, t)
	case *parser.BinaryExpr:
		return e.binary(n, t)
	case *parser.Call:
		return e.call(n, t)
	}
	return e.unbounded()
}

func (e *estimate) selector(n *parser.VectorSelector, window time.Duration, t times) shape {
	size := e.sizes[e.selectors[n]]
	if size.Histograms {
		return e.unbounded() // A sum of histograms can be as large as all of them together.
	}
	// A plain instant selector takes one point of its lookback, and so counts as an empty range.
	before, after := plan.Margins(n, true, e.lookback)
	window += before + after
	e.windows(float64(size.Points), window, n.Timestamp != nil, t)
	s := shape{series: float64(size.Series), labelBytes: float64(size.LongestLabels)}
	for _, m := range n.LabelMatchers { // absent makes labels of these.
		s.labelBytes += float64(len(m.Name) + len(m.Value))
	}
	return e.produce(s, t)
}

// names is what a list of label names adds to the work on each series.
func names(list []string) (bytes float64) {
	for _, name := range list {
		bytes += float64(len(name) + 16)
	}
	return bytes
}

func (e *estimate) aggregation(n *parser.AggregateExpr, t times) shape {
	s := e.expr(n.Expr, t)
	s.labelBytes += names(n.Grouping)
	e.produce(s, t)
	groups := s.series
	if len(n.Grouping) == 0 && !n.Without {
		groups = min(1, groups)
	}
	if n.Param != nil {
		e.expr(n.Param, t)
	}
	switch n.Op {
	case parser.SUM, parser.AVG, parser.COUNT, parser.GROUP, parser.MIN, parser.MAX, parser.STDDEV, parser.STDVAR, parser.QUANTILE:
		return e.produce(shape{groups, s.labelBytes}, t)
	case parser.TOPK, parser.BOTTOMK:
		// At every step, each group gets room for k series, or for all there are.
		k := s.series
		if literal, ok := n.Param.(*parser.NumberLiteral); ok {
			k = max(1, min(k, literal.Val))
		}
		e.produce(shape{series: groups * k}, t)
		return e.produce(s, t)
	}
	return e.unbounded()
}

func (e *estimate) binary(n *parser.BinaryExpr, t times) shape {
	left := e.expr(n.LHS, t)
	right := e.expr(n.RHS, t)
	s := shape{series: left.series + right.series, labelBytes: max(left.labelBytes, right.labelBytes)}
	m := n.VectorMatching
	if m == nil { // One side is a scalar.
		s.series = max(left.series, right.series)
		return e.produce(s, t)
	}
	s.labelBytes += names(m.MatchingLabels) + names(m.Include)
	if len(m.Include) > 0 {
		// A series can take labels from a different partner at each step.
		s.series = min(s.series+left.series*right.series, s.series*t.count())
		s.labelBytes += min(left.labelBytes, right.labelBytes)
	}
	return e.produce(s, t)
}

func (e *estimate) call(n *parser.Call, t times) shape {
	if n.Func.Name == "label_join" {
		return e.labelJoin(n, t)
	}
	if n.Func == reduceFloatsFunction || n.Func == compactFunction || n.Func == restoreSidesFunction {
		return e.produce(e.expr(n.Args[0], t), t)
	}
	if !isLinear(n.Func.Name) {
		return e.unbounded()
	}
	s := shape{series: 1}
	for _, arg := range n.Args {
		in := e.expr(arg, t)
		s = shape{max(s.series, in.series), max(s.labelBytes, in.labelBytes)}
	}
	e.produce(s, t)
	if n.Type() == parser.ValueTypeScalar {
		return shape{series: 1}
	}
	return s
}

// labelJoin allows for each argument to add its own text, a separator and the longest label.
func (e *estimate) labelJoin(n *parser.Call, t times) shape {
	s := e.expr(n.Args[0], t)
	longest := s.labelBytes
	for _, arg := range n.Args[1:] {
		text, ok := arg.(*parser.StringLiteral)
		if !ok {
			return e.unbounded()
		}
		longest = max(longest, float64(len(text.Val)))
	}
	s.labelBytes += 2 * longest * float64(len(n.Args))
	return e.produce(s, t)
}

// isLinear lists the functions that make no more series and no longer labels than they are given, with about
// as much work as they are given samples. Leaving a function out costs only speed.
func isLinear(function string) bool {
	switch function {
	case "time", "vector", "scalar", "timestamp", "absent", "sort", "sort_desc", "histogram_quantile",
		"abs", "ceil", "floor", "round", "sgn", "sqrt", "exp", "ln", "log2", "log10", "clamp", "clamp_min", "clamp_max",
		"minute", "hour", "day_of_week", "day_of_month", "day_of_year", "days_in_month", "month", "year",
		"rate", "irate", "increase", "delta", "idelta", "deriv", "predict_linear", "changes", "resets",
		"avg_over_time", "min_over_time", "max_over_time", "sum_over_time", "count_over_time", "last_over_time",
		"present_over_time", "absent_over_time", "stddev_over_time", "stdvar_over_time", "quantile_over_time":
		return true
	}
	return false
}
