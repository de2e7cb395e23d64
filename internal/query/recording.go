package query

import (
	"bytes"
	"context"
	"fmt"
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
// others. Where a rule's result is linear in its deltas, it therefore takes their sums over the interval, and the
// result is marked as deltas. Any other result is a sample of the last changes, and loses that mark.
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
	sampled := appendSampled(nil, parsed)
	if len(sampled) == 0 || parsed.Type() != parser.ValueTypeVector {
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

// MayMarkDeltas reports whether the results may gain or lose model.TemporalityLabel, whatever the expression says.
func (p *Prepared) MayMarkDeltas() bool { return p.recording != nil }

// searches returns a task for each sampled selector. It lists the metrics of its deltas, or with MatchNotEqual of its
// other series. There are none for an expression that is not recorded.
func (rec *recording) searches(s span, match labels.MatchType) (tasks []scan.Task) {
	if rec == nil {
		return nil
	}
	for _, matchers := range rec.sampled {
		tasks = append(tasks, scan.Task{
			Kind: scan.LabelValues, Label: model.MetricName,
			Matchers: withTemporality(&parser.VectorSelector{LabelMatchers: matchers}, match).LabelMatchers,
			MinT:     s.start.UnixMilli() - rec.back, MaxT: s.end.UnixMilli() + rec.ahead,
		})
	}
	return tasks
}

// isFound reports whether any node has listed something for a task.
func isFound(lists [][]byte) bool {
	return slices.ContainsFunc(lists, func(list []byte) bool { return len(list) > 0 })
}

// recordingDeltas returns the expression to evaluate in place of one that is recorded.
func (r *read) recordingDeltas(ctx context.Context, p *Prepared, s span) (rewritten *Prepared, _ error) {
	deltas, err := r.fetch(ctx, p.recording.searches(s, labels.MatchEqual))
	if p.metDeltas.Store(slices.ContainsFunc(deltas, isFound)); err != nil || !slices.ContainsFunc(deltas, isFound) {
		return p, err
	}
	others, err := r.fetch(ctx, p.recording.searches(s, labels.MatchNotEqual))
	if err != nil {
		return nil, err
	}
	err = r.reparsing(ctx, p.text, func(ctx context.Context) error {
		expr, err := Parse(p.text)
		if err != nil {
			return err
		}
		sums := intervalSums{interval: p.recording.interval, found: map[*parser.VectorSelector]selected{}, keepsLabels: r.cfg.ClusterVersion().WritesV9()}
		for i, selector := range appendSampled(nil, expr) {
			metrics, err := r.mergeLists(ctx, deltas[i], bytes.Compare)
			if err != nil {
				return err
			}
			sums.found[selector] = selected{metrics: metrics, isMixed: len(metrics) > 0 && isFound(others[i])}
		}
		text, err := sums.rewrite(expr)
		if err == nil {
			rewritten, err = Prepare(text)
		}
		return err
	})
	return rewritten, err
}

// selected is what the index has for a sampled selector.
type selected struct {
	// metrics are the names of its deltas, and isMixed says that it has other series beside those.
	metrics [][]byte
	isMixed bool
}

// intervalSums rewrites one recorded expression.
type intervalSums struct {
	interval time.Duration
	found    map[*parser.VectorSelector]selected
	// keepsLabels leaves the mark of deltas where a node of cluster version 9 would, which may evaluate the next window.
	keepsLabels bool
	// addsOthers says that the expression adds up deltas with other series, or takes either.
	addsOthers bool
}

func (s *intervalSums) rewrite(expr parser.Expr) (string, error) {
	text, mark, isMixed := expr.String(), "", s.mixes(expr)
	if summed := s.sum(expr); summed != nil {
		text, mark = summed.String(), model.Delta
	}
	switch {
	case s.addsOthers:
		return "", failure{ErrExecution, fmt.Errorf("this rule would record deltas and other series as one, of which no function gives "+
			"the increase: %.200s. Record their rates, as in sum(rate(x[5m]))", text)}
	case s.keepsLabels, isMixed && mark == model.Delta:
		return text, nil
	}
	return fmt.Sprintf(`label_replace(%s, %q, %q, "", "")`, text, model.TemporalityLabel, mark), nil
}

func (s *intervalSums) hasDeltas(expr parser.Expr) bool {
	return slices.ContainsFunc(appendSampled(nil, expr), func(selector *parser.VectorSelector) bool { return len(s.found[selector].metrics) > 0 })
}

func (s *intervalSums) mixes(expr parser.Expr) bool {
	return slices.ContainsFunc(appendSampled(nil, expr), func(selector *parser.VectorSelector) bool { return s.found[selector].isMixed })
}

// sum replaces the deltas of an expression, which it changes, by their sums. It returns nil unless it is linear in them.
func (s *intervalSums) sum(expr parser.Expr) parser.Expr {
	var operands []*parser.Expr
	switch e := expr.(type) {
	case *parser.VectorSelector:
		return s.sumOf(e)
	case *parser.ParenExpr:
		operands = append(operands, &e.Expr)
	case *parser.UnaryExpr:
		operands = append(operands, &e.Expr)
	case *parser.AggregateExpr:
		if e.Op == parser.SUM || e.Op == parser.AVG {
			operands = append(operands, &e.Expr)
			s.keepApart(e)
		}
	case *parser.Call:
		if slices.Contains([]string{"label_replace", "label_join", "histogram_count", "histogram_sum", "info"}, e.Func.Name) {
			operands = append(operands, &e.Args[0])
		}
	case *parser.BinaryExpr:
		operands = s.operandsOf(e)
	}
	for _, operand := range operands {
		if *operand = s.sum(*operand); *operand == nil {
			return nil
		}
	}
	if len(operands) == 0 {
		return nil
	}
	return expr
}

// keepApart has an aggregation of both deltas and other series give a result for each kind.
func (s *intervalSums) keepApart(e *parser.AggregateExpr) {
	if s.keepsLabels || !s.mixes(e.Expr) {
		return
	}
	e.Grouping = slices.DeleteFunc(e.Grouping, func(name string) bool { return name == model.TemporalityLabel })
	if !e.Without {
		e.Grouping = append(e.Grouping, model.TemporalityLabel)
	}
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
		if isZero(*other) {
			return []*parser.Expr{own}
		}
		s.addsOthers = s.addsOthers || (len(appendSampled(nil, *other)) > 0 && s.sum(*own) != nil)
	}
	return nil
}

// isZero knows the usual ways to write a default of 0: vector(0), and a product with 0.
func isZero(expr parser.Expr) bool {
	switch e := withoutParens(expr).(type) {
	case *parser.NumberLiteral:
		return e.Val == 0
	case *parser.Call:
		return e.Func.Name == "vector" && isZero(e.Args[0])
	case *parser.BinaryExpr:
		return e.Op == parser.MUL && (isZero(e.LHS) || isZero(e.RHS))
	}
	return false
}

// sumOf returns a selector's other series as they are, and the sums of its deltas. An interval without any has a sum of 0
// for as long as the selector itself would show the series, so that the recorded one is not absent in between.
func (s *intervalSums) sumOf(selector *parser.VectorSelector) parser.Expr {
	if selector.Timestamp != nil || selector.StartOrEnd != 0 {
		return nil
	}
	var all parser.Expr = withTemporality(selector, labels.MatchNotEqual)
	// A function drops the metric's name, by which the rule may group, and without which two series may be alike.
	for _, metric := range s.found[selector].metrics {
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
