package rules

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
)

// A window still has the points for which there was no room. So an alerting rule that reads only the newest points of an earlier rule
// of its group need not be suspended for them. They are written into its expression, and its result is what it would be had they been stored.

// maxKeptLeftOut bounds the points of one rule that a window keeps for its readers. Many more would not fit into a query.
const maxKeptLeftOut = 100

// withLeftOut returns an alerting rule's expression with the points that were left out, or nil unless those are all that it lacks.
func (w *Window) withLeftOut(r *Rule) *query.Prepared {
	if old, _ := w.checkOldGaps(r); old.flaws != nil || r.analysis.opaque {
		return nil
	}
	text := r.Expr.String()
	expr, err := query.Parse(text)
	if err != nil || callsTimestamp(expr) {
		return nil
	}
	selectors := selectorsIn(expr)
	added := map[*parser.VectorSelector]string{}
	for i, v := range selectors {
		points, known := w.leftOutOf(r.reads[i], v)
		if !known {
			return nil
		}
		if len(points) > 0 {
			added[v] = asExpression(points)
		}
	}
	// The last is replaced first, so that the others keep their places.
	slices.SortFunc(selectors, func(a, b *parser.VectorSelector) int { return int(b.PosRange.Start - a.PosRange.Start) })
	for _, v := range selectors {
		if points, ok := added[v]; ok {
			text = fmt.Sprintf("%s(%s or %s)%s", text[:v.PosRange.Start], points, v, text[v.PosRange.End:])
		}
	}
	prepared, err := query.Prepare(text)
	if err != nil {
		return nil // It has become too long.
	}
	return prepared
}

// leftOutOf returns the points that a selector lacks, and whether those are known to be all.
func (w *Window) leftOutOf(s selector, v *parser.VectorSelector) (points []model.Series, known bool) {
	at := w.state.Next
	if slices.ContainsFunc(w.dependencyGaps, func(o ShortOutput) bool { return o.affects(s, at) }) {
		return nil, false
	}
	// Two rules of one name may record the same series, and which value would have stayed is not known.
	hasOneRecorder := len(w.group.recorders()[s.name]) == 1
	readsNewest := s.name != "" && s.reach == 0 && s.ahead == 0 && v.Timestamp == nil
	for writer, latest := range w.gaps {
		o := w.ownOutput(writer, latest)
		affected, onlyLacksSeries := false, true
		for o.gap = range latest.All {
			if o.affects(s, at) {
				affected, onlyLacksSeries = true, onlyLacksSeries && o.onlyLacksSeries()
			}
		}
		if !affected {
			continue
		}
		kept := w.out.kept[writer]
		if !hasOneRecorder || !readsNewest || !onlyLacksSeries || !w.recorded[writer] || len(kept) < w.out.leftOut[writer] {
			return nil, false
		}
		for _, p := range kept {
			if labels.Selector(v.LabelMatchers).Matches(p.Labels.Prometheus()) {
				points = append(points, p)
			}
		}
	}
	return points, true
}

// callsTimestamp matters because that function gives a point's own time only for a bare selector.
func callsTimestamp(expr parser.Expr) (found bool) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		call, ok := node.(*parser.Call)
		found = found || (ok && call.Func.Name == "timestamp")
		return nil
	})
	return found
}

// asExpression returns PromQL whose result is the one point of each series.
func asExpression(points []model.Series) string {
	if half := len(points) / 2; half > 0 {
		return "(" + asExpression(points[:half]) + " or " + asExpression(points[half:]) + ")"
	}
	text := "vector(" + strconv.FormatFloat(points[0].Points[0].V, 'e', -1, 64) + ")"
	for name, value := range points[0].Labels.All() {
		text = fmt.Sprintf(`label_replace(%s, %q, %q, "", "")`, text, name, strings.ReplaceAll(string(value), "$", "$$"))
	}
	return text
}
