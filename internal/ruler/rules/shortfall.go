package rules

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/watermark"
)

// A gap lowers a rate or a sum for as long as its range has the gap, but only by the gap's share of the range. So an alert is
// kept for that long only if it misses its threshold by no more. One whose cause has really gone ends soon all the same.

// mayEndForGap reports whether an SDK's gap may be why an alert is no longer in breach.
func (j *holeJudge) mayEndForGap(ctx context.Context, window int64, alert model.Labels) (bool, error) {
	// For as long again as it has lasted, a gap may have any effect.
	until, err := j.readsGapUntil(ctx, window, alert, absent, func(gap int64) int64 { return gap })
	if until != 0 || err != nil {
		return until != 0, err
	}
	for _, d := range j.Dependences.of(j.rule, absent) {
		if d.comparison == nil || d.tolerated != 0 {
			continue
		}
		if explains, err := j.gapsExplainShortfall(ctx, window, alert, d); explains || err != nil {
			return explains, err
		}
	}
	return false, nil
}

// gapsExplainShortfall reports whether a comparison is false that would be true, had the gaps been like the rest of the range.
func (j *holeJudge) gapsExplainShortfall(ctx context.Context, window int64, alert model.Labels, d dependence) (bool, error) {
	// The gaps may have been busier than the rest by so much. The scale stays finite if they fill the range.
	const margin, leastLeft = 1.25, 0.01
	gaps, err := j.gapsRead(ctx, window, alert, d, heededAfter)
	if len(gaps) == 0 {
		return false, err
	}
	left := 1.0
	for _, gap := range gaps {
		left -= margin * float64(gap.To-gap.From) / float64(max(d.length.Milliseconds(), 1))
	}
	answer, err := j.ask(ctx, gapQuery{narrowMisses(*d.comparison, 1/max(left, leastLeft)), window, watermark.Span{}})
	isRead := func(s promql.Series) bool { return d.kept.agree(model.FromPrometheus(s.Metric), alert) }
	return slices.ContainsFunc(answer.result, isRead), err
}

// narrowMisses returns the query for the series of which an inequality is true only once its greater side is scaled up.
func narrowMisses(inequality parser.BinaryExpr, scale float64) string {
	inequality.ReturnBool = false
	scaled := inequality
	greater := &scaled.LHS
	if towardsTrue(&inequality) == low {
		greater = &scaled.RHS
	}
	*greater = &parser.BinaryExpr{Op: parser.MUL, LHS: &parser.ParenExpr{Expr: *greater}, RHS: &parser.NumberLiteral{Val: scale}}
	return fmt.Sprintf("(%s) unless (%s)", &scaled, &inequality)
}

func isInequality(n *parser.BinaryExpr) bool {
	return n.Op.IsComparisonOperator() && n.Op != parser.EQLC && n.Op != parser.NEQ
}
