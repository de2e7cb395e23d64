package rules

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/watermark"
)

// A gap lowers a function that adds up its range for as long as that has the gap, but only by the gap's share. So a firing
// alert is kept while it is in breach with its gaps *filled*, which is as if they had been like the rest of the range.
// Filling changes no other function, and no series that has no gap.

// mayEndForGap reports whether an SDK's gap may be why an alert is no longer in breach.
func (j *holeJudge) mayEndForGap(ctx context.Context, window int64, a rulestate.Alert) (bool, error) {
	// For as long again as it has lasted, a gap may have any effect.
	until, err := j.readsGapUntil(ctx, window, a.Labels, absent, func(gap int64) int64 { return gap })
	// Filling is an estimate, which must bring no alert nearer to its page.
	if hasPaged := a.Firing() && a.Hole.Until == 0; until != 0 || err != nil || !hasPaged {
		return until != 0, err
	}
	fromSeries := labelFilter{}.without(append(labelNames(j.rule), model.MetricName, labels.AlertName)...)
	if j.shortfalls == nil || j.shortfallsAt != window {
		answer, err := j.breachesOnlyIfFilled(ctx, window)
		if err != nil {
			return false, err
		}
		j.shortfalls, j.shortfallsAt = map[string]bool{}, window
		for _, s := range answer.result {
			j.shortfalls[fromSeries.project(model.FromPrometheus(s.Metric))] = true
		}
	}
	return j.shortfalls[fromSeries.project(a.Labels)], nil
}

func labelNames(r *Rule) (names []string) {
	r.Labels.Range(func(l labels.Label) { names = append(names, l.Name) })
	return names
}

func (j *holeJudge) breachesOnlyIfFilled(ctx context.Context, window int64) (gapAnswer, error) {
	f := gapFiller{judge: j, window: window}
	filled, err := f.fillRule(ctx, j.rule)
	if filled == nil {
		return gapAnswer{}, err
	}
	// The line break ends a comment in the rule's text.
	return j.ask(ctx, gapQuery{expr: fmt.Sprintf("(%s) unless (%s\n)", filled, j.rule.Expr), at: window})
}

// A gapFiller rewrites expressions so that they fill their gaps in one window.
type gapFiller struct {
	judge  *holeJudge
	window int64
	// path has the rules that are being rewritten, which may read each other in a circle.
	path          []rulestate.RuleKey
	seen, changes int
}

// fillRule returns nil if a rule has nothing to fill.
func (f *gapFiller) fillRule(ctx context.Context, r *Rule) (parser.Expr, error) {
	expr, err := query.Parse(r.Expr.String())
	if err != nil || slices.Contains(f.path, r.Key) {
		return nil, nil
	}
	before := f.changes
	f.path = append(f.path, r.Key)
	err = f.fill(ctx, &expr)
	if f.path = f.path[:len(f.path)-1]; err != nil || f.changes == before {
		return nil, err
	}
	return expr, nil
}

// fill leaves subqueries alone, since each of their steps has another share of a gap.
func (f *gapFiller) fill(ctx context.Context, expr *parser.Expr) error {
	var operands []*parser.Expr
	switch e := (*expr).(type) {
	case *parser.VectorSelector:
		return f.fillRecorded(ctx, expr, e)
	case *parser.ParenExpr:
		operands = append(operands, &e.Expr)
	case *parser.UnaryExpr:
		operands = append(operands, &e.Expr)
	case *parser.AggregateExpr:
		operands = append(operands, &e.Expr)
	case *parser.BinaryExpr:
		operands = append(operands, &e.LHS, &e.RHS)
	case *parser.Call:
		if slices.Contains([]string{"rate", "increase", "sum_over_time", "count_over_time"}, e.Func.Name) {
			return f.fillRange(ctx, expr, e)
		}
		for i := range e.Args {
			operands = append(operands, &e.Args[i])
		}
	}
	for _, operand := range operands {
		if err := f.fill(ctx, operand); err != nil {
			return err
		}
	}
	return nil
}

// prefer makes an expression give the filled series where there are any, and its own elsewhere.
func (f *gapFiller) prefer(expr *parser.Expr, filled parser.Expr) {
	*expr = operation(filled, parser.LOR, *expr)
	f.changes++
}

// operation returns a binary expression whose result has the labels of its left side.
func operation(left parser.Expr, op parser.ItemType, right parser.Expr, ignoring ...string) parser.Expr {
	matching := &parser.VectorMatching{MatchingLabels: ignoring}
	if len(ignoring) > 0 && !op.IsSetOperator() {
		matching.Card = parser.CardManyToOne
	}
	return &parser.ParenExpr{Expr: &parser.BinaryExpr{LHS: left, Op: op, RHS: right, VectorMatching: matching}}
}

// fillRange fills a call of a function that adds up its range.
func (f *gapFiller) fillRange(ctx context.Context, expr *parser.Expr, call *parser.Call) error {
	matrix, ok := call.Args[0].(*parser.MatrixSelector)
	if f.seen++; !ok || f.seen > maxSelectors {
		return nil
	}
	selector := *matrix.VectorSelector.(*parser.VectorSelector)
	if hasOwnTime(&selector) {
		return nil
	}
	end := f.window - selector.OriginalOffset.Milliseconds()
	read := watermark.Span{From: end - matrix.Range.Milliseconds(), To: end}
	gaps, err := f.gapsIn(ctx, &selector, read, read.To)
	if len(gaps) == 0 {
		return err
	}
	if call.Func.Name == "rate" || call.Func.Name == "increase" {
		// A running total has lost nothing to a gap that has points of the range on both sides.
		if atStart, err := f.gapsIn(ctx, &selector, read, read.From+1); err != nil {
			return err
		} else if len(atStart) > 0 {
			f.prefer(expr, f.scaled(call.Func, selector, matrix.Range, atStart))
		}
		selector.LabelMatchers = append(slices.Clip(selector.LabelMatchers),
			labels.MustNewMatcher(labels.MatchEqual, model.TemporalityLabel, model.Delta))
	}
	f.prefer(expr, f.scaled(call.Func, selector, matrix.Range, gaps))
	return nil
}

func hasOwnTime(s *parser.VectorSelector) bool {
	return s.Timestamp != nil || s.OriginalOffsetExpr != nil
}

// gapsIn returns, for each outage, the part of a range that lies in the median of the gaps of a selector's series.
// It heeds those that have begun by some time.
func (f *gapFiller) gapsIn(
	ctx context.Context, s *parser.VectorSelector, read watermark.Span, begunBy int64,
) (parts []watermark.Span, _ error) {
	isHeeded := func(gap watermark.Span) bool {
		return max(gap.From, read.From) < min(gap.To, read.To) && read.To <= gap.To+min(heededAfter(gap.To-gap.From), mostHeld)
	}
	all := dependence{selector: selectorAgo(s, 0).String(), kept: labelFilter{only: true}}
	for _, outage := range f.judge.Outages {
		if !isHeeded(outage.WidestGap()) {
			continue
		}
		gaps, err := f.judge.gapsOf(ctx, all, outage, model.FromStrings())
		if err != nil {
			return nil, err
		}
		// One gap may reach over several outages.
		gaps = slices.DeleteFunc(gaps, func(gap watermark.Span) bool {
			return !isHeeded(gap) || gap.From > begunBy || (len(parts) > 0 && gap.From < parts[len(parts)-1].To)
		})
		if len(gaps) > 0 {
			median := medianGap(gaps)
			parts = append(parts, watermark.Span{From: max(median.From, read.From), To: min(median.To, read.To)})
		}
	}
	return parts, nil
}

// medianGap sorts some gaps, and returns their median with each weighed by its length. An SDK that is kept waiting leaves short
// gaps beside the long one.
func medianGap(gaps []watermark.Span) watermark.Span {
	slices.SortFunc(gaps, func(a, b watermark.Span) int {
		return cmp.Or(cmp.Compare(a.To-a.From, b.To-b.From), cmp.Compare(a.To, b.To))
	})
	var total int64
	for _, gap := range gaps {
		total += gap.To - gap.From
	}
	for left := total / 2; left > gaps[0].To-gaps[0].From; gaps = gaps[1:] {
		left -= gaps[0].To - gaps[0].From
	}
	return gaps[0]
}

// selectorAgo returns a selector of the same series, with no modifier but an offset in milliseconds.
func selectorAgo(s *parser.VectorSelector, offset int64) *parser.VectorSelector {
	return &parser.VectorSelector{Name: s.Name, LabelMatchers: s.LabelMatchers, OriginalOffset: time.Duration(offset) * time.Millisecond}
}

// scaled returns a function of a range, made up for the share of some gaps, for the series that have no point in their middles.
func (f *gapFiller) scaled(function *parser.Function, s parser.VectorSelector, length time.Duration, gaps []watermark.Span) parser.Expr {
	const leastLeft = 0.01 // The scale stays finite if gaps fill the range.
	of := func(function *parser.Function, s *parser.VectorSelector, length time.Duration) parser.Expr {
		return &parser.Call{Func: function, Args: parser.Expressions{&parser.MatrixSelector{VectorSelector: s, Range: length}}}
	}
	expr, left := of(function, &s, length), 1.0
	for _, gap := range gaps {
		left -= float64(gap.To-gap.From) / float64(length.Milliseconds())
		third := (gap.To-gap.From)/3 + 1
		middle := of(parser.Functions["count_over_time"], selectorAgo(&s, f.window-gap.To+third), time.Duration(third)*time.Millisecond)
		expr = operation(expr, parser.LUNLESS, middle, model.TemporalityLabel)
	}
	return operation(expr, parser.MUL, &parser.NumberLiteral{Val: 1 / max(left, leastLeft)})
}

// fillRecorded gives recorded series the values of their rules, filled.
func (f *gapFiller) fillRecorded(ctx context.Context, expr *parser.Expr, s *parser.VectorSelector) error {
	if f.seen++; f.seen > maxSelectors || s.OriginalOffset != 0 || hasOwnTime(s) {
		return nil
	}
	reads, _ := inspect(s)
	finder := lackFinder{graph: f.judge.Dependences.Graph, group: f.judge.Dependences.Group}
	for _, g := range finder.writersOf(reads[0]) {
		for _, r := range g.Rules {
			if !r.Recording || !reads[0].sees(r.Name, true) {
				continue
			}
			filled, err := f.fillRule(ctx, r)
			if err != nil {
				return err
			}
			if filled != nil {
				onlyLabels := operation(s, parser.MUL, &parser.NumberLiteral{})
				f.prefer(expr, operation(onlyLabels, parser.ADD, &parser.ParenExpr{Expr: filled}, append(labelNames(r), model.TemporalityLabel)...))
			}
		}
	}
	return nil
}
