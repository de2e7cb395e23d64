package rules

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
)

// A running recorder such as `up unless healthy` may be turned to a metric whose rule has not begun. Evaluated as it is,
// it would record its default. Passed over, it would be blind to its other inputs. So the expression of the new rule
// *stands in* for that rule's series until it has begun.

// maxStandIns bounds the rules that stand in for one recorder's inputs, directly or not.
const maxStandIns = 64

// standIns rewrite one recorder's expression for one window.
type standIns struct {
	*Beginnings
	store  Querier
	reader reader
	used   int
	// within are the metrics that are being replaced. A rule that reads its own finds nothing at first.
	within []string
}

// queryWithStandIns returns a recorder's result if it needs stand-ins. One that fails is left out, as its series will be.
func (w *Window) queryWithStandIns(ctx context.Context, store Store, r *Rule) (_ promql.Vector, ok bool, _ error) {
	if w.Beginnings == nil || !slices.ContainsFunc(r.reads, func(s selector) bool { return s.hasDefault && w.out.graph.seesRecorded(s) }) {
		return nil, false, nil
	}
	reader, err := w.Beginnings.readerOf(ctx, w.state, r)
	if err != nil {
		return nil, false, err
	}
	s := standIns{Beginnings: w.Beginnings, store: store, reader: reader}
	text, err := s.rewrite(ctx, reader.group, r)
	if err != nil || s.used == 0 {
		return nil, false, err
	}
	expr, err := query.Parse(text)
	if err != nil {
		return nil, false, nil
	}
	prepared := query.PrepareParsed(text, expr)
	if r.Expr.SumsOver() != 0 {
		prepared = query.PrepareRecorded(text, expr, w.seamOf(r).sincePrevious())
	}
	vector, err := instant(ctx, store, prepared, w.state.Next)
	if isFault(err) || Owe.owes(err, true) {
		return nil, false, nil
	}
	return vector, err == nil, err
}

// rewrite returns a rule's expression with stand-ins. The recorder itself needs them only where it has a default.
func (s *standIns) rewrite(ctx context.Context, group uint64, r *Rule) (string, error) {
	text := r.plainExpr() // Only the parser's own text has exact positions.
	expr, err := query.Parse(text)
	if err != nil {
		return text, nil
	}
	var rewritten strings.Builder
	copied := 0
	parser.Inspect(expr, func(n parser.Node, path []parser.Node) error {
		v, ok := n.(*parser.VectorSelector)
		if !ok || !readsThePresent(v) || (len(s.within) == 0 && !hasDefault(v, path)) {
			return nil
		}
		var series string
		if series, err = s.seriesOf(ctx, group, v); series == "" {
			return err
		}
		replaced, by := inPlaceOf(v, path, series, s.Graph.flows[s.reader.group].Interval)
		rewritten.WriteString(text[copied:replaced.PositionRange().Start] + by)
		copied = int(replaced.PositionRange().End)
		return nil
	})
	return rewritten.String() + text[copied:], err
}

func readsThePresent(v *parser.VectorSelector) bool {
	return v.OriginalOffset == 0 && v.OriginalOffsetExpr == nil && v.Timestamp == nil && v.StartOrEnd == 0 && !v.Anchored && !v.Smoothed
}

// inPlaceOf returns the node that a selector's stand-in replaces, and the text to put there.
func inPlaceOf(v *parser.VectorSelector, path []parser.Node, series string, interval time.Duration) (replaced parser.Node, by string) {
	replaced, by = v, "("+series+")"
	sampled := by
	for _, outer := range slices.Backward(path) {
		switch n := outer.(type) {
		case *parser.ParenExpr:
			continue
		case *parser.MatrixSelector:
			step := min(n.Range, max(interval, n.Range/10))
			// A rule that begins has one point, and no past that a sum or a count could take in.
			replaced, by, sampled = n, by+"[1ms:1ms]", fmt.Sprintf("%s[%dms:%dms]", by, n.Range.Milliseconds(), step.Milliseconds())
			continue
		case *parser.Call:
			if slices.Contains([]string{"rate", "irate", "increase", "delta", "deriv", "predict_linear"}, n.Func.Name) {
				return replaced, sampled // A slope needs several points, and does not grow with their number.
			}
			if strings.HasPrefix(n.Func.Name, "absent") { // Its labels come from the selector.
				return n, fmt.Sprintf("(%s and on () %s(%s))", n, n.Func.Name, by)
			}
		}
		break
	}
	return replaced, by
}

// seriesOf returns an expression for the series that a selector lacks because their rules have not begun, if it has no others.
func (s *standIns) seriesOf(ctx context.Context, group uint64, v *parser.VectorSelector) (string, error) {
	var l lookup
	for _, m := range v.LabelMatchers {
		if m.Type == labels.MatchEqual {
			if l.equal = append(l.equal, m); m.Name == model.MetricName {
				l.name = m.Value
			}
		}
	}
	if slices.Contains(s.within, l.name) {
		return "", nil
	}
	in, err := s.inputsAmong(ctx, s.store, s.reader, l, s.Graph.suppliers(group, l.name))
	pending := slices.DeleteFunc(in.pending, func(p input) bool { return !s.cameBy(p, s.reader, s.reader.changedAt) || !p.rule.canStandIn() })
	if err != nil || len(pending) == 0 || len(in.running) > 0 || s.used+len(pending) > maxStandIns {
		return "", err
	}
	if absent, err := s.isAbsent(ctx, s.store, l, nil, s.reader.window); !absent {
		return "", err
	}
	s.used += len(pending)
	s.within = append(s.within, l.name)
	defer func() { s.within = s.within[:len(s.within)-1] }()
	var parts []string
	for _, p := range pending {
		text, err := s.rewrite(ctx, p.group, p.rule)
		if err != nil {
			return "", err
		}
		parts = append(parts, p.rule.asRecorded(text))
	}
	slices.Sort(parts)
	return matching(strings.Join(parts, " or "), v.LabelMatchers), nil
}

// canStandIn reports whether all that a rule reads is complete in the window of one of its readers.
func (r *Rule) canStandIn() bool {
	return !slices.ContainsFunc(r.reads, func(s selector) bool { return s.seesAlerts() || s.ahead > 0 })
}

// asRecorded gives the result of an expression the name and the labels of a recording rule.
func (r *Rule) asRecorded(text string) string {
	if expr, err := query.Parse(text); err == nil && expr.Type() == parser.ValueTypeScalar {
		text = "vector(" + text + ")"
	}
	text = withLabel(text, model.MetricName, r.Name)
	r.Labels.Range(func(l labels.Label) { text = withLabel(text, l.Name, l.Value) })
	return text
}

func withLabel(text, name, value string) string {
	return fmt.Sprintf(`label_replace(%s, %q, %q, "", "")`, text, name, strings.ReplaceAll(value, "$", "$$"))
}

// matching filters the result of an expression as a selector's matchers would. PromQL can do that only by a join.
func matching(text string, matchers []*labels.Matcher) string {
	const mark = "__matches__"
	for _, m := range matchers {
		pattern, operator := m.Value, "and"
		if m.Type == labels.MatchEqual || m.Type == labels.MatchNotEqual {
			pattern = regexp.QuoteMeta(pattern)
		}
		if m.Type == labels.MatchNotEqual || m.Type == labels.MatchNotRegexp {
			operator = "unless"
		}
		if m.Name != model.MetricName {
			marked := fmt.Sprintf(`label_replace(%s, %q, "1", %q, %q)`, text, mark, m.Name, pattern)
			text = withLabel(fmt.Sprintf("%s %s on (%s) %s", marked, operator, mark, withLabel("vector(1)", mark, "1")), mark, "")
		}
	}
	return text
}
