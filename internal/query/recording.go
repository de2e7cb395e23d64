package query

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/scan"
)

// A recording rule samples its series once in each interval, as a subquery does, and so would repeat some deltas and skip
// others. That miscounts a result which keeps the mark of deltas. Where such a result is linear in its deltas, the rule
// therefore takes their sums over the interval. Any other rule records what its query gives, and no label ever changes.
// See journal/bugs/t101-recorded-deltas-were-sampled.md.

// recording is what a Prepared knows of the rule that records it.
type recording struct {
	interval time.Duration
	// sampled has the matchers of each selector that appendSampled finds.
	sampled [][]*labels.Matcher
	// back and ahead are how far from its own time the rule may read, in milliseconds.
	back, ahead int64
}

// PrepareRecorded is PrepareParsed for the expression of a recording rule, which is evaluated once in each interval.
func PrepareRecorded(text string, parsed parser.Expr, interval time.Duration) *Prepared {
	p := PrepareParsed(text, parsed)
	p.isRecorded = true
	sampled := appendSampled(nil, parsed)
	if len(sampled) == 0 || parsed.Type() != parser.ValueTypeVector || !keepsMark(parsed) {
		return p
	}
	// Preprocessing works out the offsets, but changes its expression. What fails here fails each evaluation too.
	expr, err := Parse(text)
	origin := time.UnixMilli(0)
	if err == nil {
		expr, err = promql.PreprocessExpr(expr, origin, origin, 0)
	}
	if err != nil {
		return p
	}
	minT, maxT := promql.FindMinMaxTime(&parser.EvalStmt{Expr: expr, Start: origin, End: origin, LookbackDelta: max(interval, defaultLookback)})
	p.recording = &recording{interval: interval, back: max(-minT, 0), ahead: max(maxT, 0)}
	for _, selector := range sampled {
		p.recording.sampled = append(p.recording.sampled, selector.LabelMatchers)
	}
	return p
}

// IsRecorded reports whether the expression is that of a recording rule.
func (p *Prepared) IsRecorded() bool { return p.isRecorded }

// SumsOver returns the time over which a recorded expression adds up its deltas, or 0 if it never does.
func (p *Prepared) SumsOver() time.Duration {
	if p.recording == nil {
		return 0
	}
	return p.recording.interval
}

// keepsMark reports whether some result of an expression may have model.TemporalityLabel from a series that it selects.
func keepsMark(expr parser.Expr) bool {
	switch e := withoutParens(expr).(type) {
	case *parser.VectorSelector:
		return true
	case *parser.UnaryExpr:
		return keepsMark(e.Expr)
	case *parser.AggregateExpr:
		return slices.Contains(e.Grouping, model.TemporalityLabel) != e.Without && keepsMark(e.Expr)
	case *parser.Call:
		return isLinear(e) && !setsMark(e) && keepsMark(e.Args[0])
	case *parser.BinaryExpr:
		switch m := e.VectorMatching; {
		case m == nil, e.Op == parser.LOR:
			return keepsMark(e.LHS) || keepsMark(e.RHS)
		case m.Card == parser.CardOneToMany:
			return keepsMark(e.RHS)
		default:
			return (m.Card != parser.CardOneToOne || slices.Contains(m.MatchingLabels, model.TemporalityLabel) == m.On) && keepsMark(e.LHS)
		}
	}
	return false
}

// isLinear reports whether a function is linear in its first argument.
func isLinear(e *parser.Call) bool {
	return slices.Contains([]string{"label_replace", "label_join", "histogram_count", "histogram_sum", "info"}, e.Func.Name)
}

func setsMark(e *parser.Call) bool {
	if !strings.HasPrefix(e.Func.Name, "label_") {
		return false
	}
	destination, ok := withoutParens(e.Args[1]).(*parser.StringLiteral)
	return ok && destination.Val == model.TemporalityLabel
}

// searches returns a task for each sampled selector. It lists the metrics of its deltas.
// There are none for an expression that is not recorded.
func (rec *recording) searches(s span) (tasks []scan.Task) {
	if rec == nil {
		return nil
	}
	for _, matchers := range rec.sampled {
		tasks = append(tasks, scan.Task{
			Kind: scan.LabelValues, Label: model.MetricName,
			Matchers: withTemporality(&parser.VectorSelector{LabelMatchers: matchers}, labels.MatchEqual).LabelMatchers,
			MinT:     s.start.UnixMilli() - rec.back, MaxT: s.end.UnixMilli() + rec.ahead,
		})
	}
	return tasks
}

// isFound reports whether any node has listed something for a task.
func isFound(lists [][]byte) bool {
	return slices.ContainsFunc(lists, func(list []byte) bool { return len(list) > 0 })
}

// evaluateRecorded is evaluatePrepared for an expression that has a recording.
func (r *read) evaluateRecorded(ctx context.Context, p *Prepared, s span, a *Answer) error {
	deltas, err := r.fetch(ctx, p.recording.searches(s))
	if err != nil {
		return err
	}
	meetsDeltas := slices.ContainsFunc(deltas, isFound)
	if p.metDeltas.Store(meetsDeltas); !meetsDeltas {
		return r.evaluatePrepared(ctx, p, s, a)
	}
	summed, err := r.summingDeltas(ctx, p, deltas)
	if err != nil {
		return err
	}
	r.options.NoCache = true // markPauses changes the answer.
	err = r.evaluatePrepared(ctx, p, s, a)
	samples := a.Value
	if err == nil && summed != nil {
		r.forgetCounts()
		err = r.evaluatePrepared(ctx, summed, s, a)
	}
	if err == nil {
		markPauses(a.Value, samples)
	}
	return err
}

// summingDeltas returns the expression to record in place of another, or nil. It takes the results of its searches.
func (r *read) summingDeltas(ctx context.Context, p *Prepared, deltas [][][]byte) (summed *Prepared, _ error) {
	err := r.reparsing(ctx, p.text, func(ctx context.Context) error {
		expr, err := Parse(p.text)
		if err != nil {
			return err
		}
		sums := intervalSums{interval: p.recording.interval, metrics: map[*parser.VectorSelector][][]byte{}}
		for i, selector := range appendSampled(nil, expr) {
			if sums.metrics[selector], err = r.mergeLists(ctx, deltas[i], bytes.Compare); err != nil {
				return err
			}
		}
		selectors := sums.counted(&expr)
		for _, place := range selectors {
			*place = sums.sumOf((*place).(*parser.VectorSelector))
		}
		if len(selectors) > 0 {
			summed, err = Prepare(expr.String())
		}
		return err
	})
	return summed, err
}

// intervalSums rewrites one recorded expression.
type intervalSums struct {
	interval time.Duration
	// metrics has the names of each sampled selector's deltas.
	metrics map[*parser.VectorSelector][][]byte
}

// counted returns the places of the selectors whose deltas a marked result must count. Each side of an `or` stands alone.
func (s *intervalSums) counted(place *parser.Expr) []*parser.Expr {
	if e, ok := withoutParens(*place).(*parser.BinaryExpr); ok && e.Op == parser.LOR {
		return append(s.counted(&e.LHS), s.counted(&e.RHS)...)
	}
	if !keepsMark(*place) || !s.hasDeltas(*place) {
		return nil
	}
	return s.terms(place)
}

func (s *intervalSums) hasDeltas(expr parser.Expr) bool {
	return slices.ContainsFunc(appendSampled(nil, expr), func(selector *parser.VectorSelector) bool { return len(s.metrics[selector]) > 0 })
}

// terms returns the places of an expression's selectors of deltas, or none unless it is linear in them.
func (s *intervalSums) terms(place *parser.Expr) (selectors []*parser.Expr) {
	var operands []*parser.Expr
	switch e := (*place).(type) {
	case *parser.VectorSelector:
		if e.Timestamp == nil && e.StartOrEnd == 0 {
			return []*parser.Expr{place}
		}
	case *parser.ParenExpr:
		operands = append(operands, &e.Expr)
	case *parser.UnaryExpr:
		operands = append(operands, &e.Expr)
	case *parser.AggregateExpr:
		if e.Op == parser.SUM || e.Op == parser.AVG {
			operands = append(operands, &e.Expr)
		}
	case *parser.Call:
		if isLinear(e) {
			operands = append(operands, &e.Args[0])
		}
	case *parser.BinaryExpr:
		operands = s.operandsOf(e)
	}
	for _, operand := range operands {
		terms := s.terms(operand)
		if terms == nil {
			return nil
		}
		selectors = append(selectors, terms...)
	}
	return selectors
}

// operandsOf returns the sides of an operator that have deltas, or none if it is not linear in them.
func (s *intervalSums) operandsOf(e *parser.BinaryExpr) []*parser.Expr {
	left, right := s.hasDeltas(e.LHS), s.hasDeltas(e.RHS)
	own, other := &e.LHS, &e.RHS
	if !left {
		own, other = other, own
	}
	switch e.Op {
	case parser.LAND, parser.LUNLESS:
		return []*parser.Expr{&e.LHS}
	case parser.MUL, parser.DIV:
		if !right || (!left && e.Op == parser.MUL) {
			return []*parser.Expr{own}
		}
	case parser.ADD, parser.SUB, parser.LOR:
		if left && right {
			return []*parser.Expr{own, other}
		}
		if e.Op == parser.LOR || isZero(*other) {
			return []*parser.Expr{own}
		}
	}
	return nil
}

// isZero knows the usual ways to write a default of 0: vector(0), a product with 0, and either of those after a quiet series.
func isZero(expr parser.Expr) bool {
	switch e := withoutParens(expr).(type) {
	case *parser.NumberLiteral:
		return e.Val == 0
	case *parser.Call:
		return e.Func.Name == "vector" && isZero(e.Args[0])
	case *parser.BinaryExpr:
		return (e.Op == parser.MUL && isZero(e.LHS)) || ((e.Op == parser.MUL || e.Op == parser.LOR) && isZero(e.RHS))
	}
	return false
}

// sumOf returns a selector's other series as they are, and the sums of its deltas. An interval without any has a sum of 0
// for as long as the selector itself would show the series, so that the recorded one is not ended in between.
func (s *intervalSums) sumOf(selector *parser.VectorSelector) parser.Expr {
	var all parser.Expr = withTemporality(selector, labels.MatchNotEqual)
	// A function drops the metric's name, by which the rule may group, and without which two series may be alike.
	for _, metric := range s.metrics[selector] {
		deltas := withTemporality(selector, labels.MatchEqual)
		deltas.Anchored, deltas.Smoothed = false, false
		if deltas.Name == "" {
			deltas.LabelMatchers = append(deltas.LabelMatchers, labels.MustNewMatcher(labels.MatchEqual, model.MetricName, string(metric)))
		}
		window := &parser.MatrixSelector{VectorSelector: deltas, Range: s.interval}
		args := parser.Expressions{&parser.BinaryExpr{
			Op:  parser.LOR,
			LHS: &parser.Call{Func: parser.Functions["sum_over_time"], Args: parser.Expressions{window}},
			RHS: &parser.BinaryExpr{Op: parser.MUL, LHS: &parser.NumberLiteral{}, RHS: deltas},
		}}
		for _, text := range []string{model.MetricName, strings.ReplaceAll(string(metric), "$", "$$"), "", ""} {
			args = append(args, &parser.StringLiteral{Val: text})
		}
		sums := &parser.Call{Func: parser.Functions["label_replace"], Args: args}
		byKind := &parser.VectorMatching{Card: parser.CardManyToMany, On: true, MatchingLabels: []string{model.MetricName, model.TemporalityLabel}}
		all = &parser.BinaryExpr{Op: parser.LOR, LHS: all, RHS: sums, VectorMatching: byKind}
	}
	return &parser.ParenExpr{Expr: all}
}
