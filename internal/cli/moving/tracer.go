package moving

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// A presence says whether some series of a result have a label, and whether some lack it. It is 0 if that is not known.
type presence uint8

const (
	having presence = 1 << iota
	lacking
)

// A tracer follows one external label through some rules.
type tracer struct {
	label     string
	recorders map[string][]*Rule
	// stored are the metrics that are stored with the label.
	stored   map[string]bool
	byMetric map[string]presence
}

func newTracer(label string, all []*Rule, stored []string) *tracer {
	t := &tracer{label: label, recorders: map[string][]*Rule{}, stored: map[string]bool{}}
	t.byMetric = map[string]presence{"ALERTS": 0, "ALERTS_FOR_STATE": 0}
	for _, r := range all {
		if r.Recording {
			t.recorders[r.Name] = append(t.recorders[r.Name], r)
		}
	}
	for _, metric := range stored {
		t.stored[metric] = true
	}
	return t
}

// metricsIn returns those that an expression names.
func metricsIn(expr parser.Expr) (metrics []string) {
	for _, m := range slices.Concat(parser.ExtractSelectors(expr)...) {
		if m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual {
			metrics = append(metrics, m.Value)
		}
	}
	return metrics
}

// mismatch returns an operator of a rule that matches by the label, although only some of its series have it.
func (t *tracer) mismatch(r *Rule) (found *parser.BinaryExpr) {
	parser.Inspect(r.Expr, func(node parser.Node, _ []parser.Node) error {
		if n, ok := node.(*parser.BinaryExpr); ok && n.VectorMatching != nil && t.matchesBy(n) && t.of(n.LHS)|t.of(n.RHS) == having|lacking {
			found = n
		}
		return nil
	})
	return found
}

func (t *tracer) matchesBy(n *parser.BinaryExpr) bool {
	return slices.Contains(n.VectorMatching.MatchingLabels, t.label) == n.VectorMatching.On
}

func (t *tracer) ofMetric(metric string) presence {
	p, known := t.byMetric[metric]
	if known {
		return p
	} else if t.recorders[metric] == nil && t.stored[metric] {
		return having
	}
	t.byMetric[metric] = 0 // A rule that reads itself finds this.
	for _, r := range t.recorders[metric] {
		p |= t.ofRule(r)
	}
	t.byMetric[metric] = p
	return p
}

func (t *tracer) ofRule(r *Rule) presence {
	if r.Labels[t.label] != "" {
		return having
	}
	return t.of(r.Expr)
}

func (t *tracer) of(expr parser.Expr) presence {
	if expr.Type() == parser.ValueTypeScalar {
		return lacking
	}
	switch n := expr.(type) {
	case *parser.VectorSelector:
		if metrics := metricsIn(n); len(metrics) > 0 {
			return t.ofMetric(metrics[0])
		}
		return having
	case *parser.AggregateExpr:
		picksSeries := slices.Contains([]parser.ItemType{parser.TOPK, parser.BOTTOMK, parser.LIMITK, parser.LIMIT_RATIO}, n.Op)
		if !picksSeries && slices.Contains(n.Grouping, t.label) == n.Without {
			return lacking
		}
	case *parser.Call:
		if n.Func.Name == "absent" || n.Func.Name == "absent_over_time" {
			return lacking
		}
		if n.Func.Name == "label_replace" || n.Func.Name == "label_join" {
			if target, ok := n.Args[1].(*parser.StringLiteral); !ok || target.Val == t.label {
				return 0
			}
		}
	case *parser.BinaryExpr:
		if n.VectorMatching != nil && n.Op != parser.LOR {
			return t.ofMatched(n)
		}
	}
	return t.ofOperands(expr)
}

// ofOperands is for a node that passes on the labels of its vectors. One without any, such as hour(), has no labels.
func (t *tracer) ofOperands(expr parser.Expr) (p presence) {
	hasVector := false
	for child := range parser.ChildrenIter(expr) {
		if operand, ok := child.(parser.Expr); ok && (operand.Type() == parser.ValueTypeVector || operand.Type() == parser.ValueTypeMatrix) {
			p, hasVector = p|t.of(operand), true
		}
	}
	if !hasVector {
		return lacking
	}
	return p
}

func (t *tracer) ofMatched(n *parser.BinaryExpr) presence {
	m := n.VectorMatching
	switch {
	case m.Card == parser.CardOneToOne && !t.matchesBy(n):
		return lacking
	case (m.Card == parser.CardOneToMany) != slices.Contains(m.Include, t.label):
		return t.of(n.RHS)
	default:
		return t.of(n.LHS)
	}
}
