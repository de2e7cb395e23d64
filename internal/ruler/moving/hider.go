package moving

import (
	"regexp"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// A hider takes the label of continued metrics off where it would change a rule's result. Inside Prometheus they lack it.
type hider struct {
	label labels.Label
	// stored follows the label from all series, and gained only from those of continued metrics.
	stored, gained *tracer
}

func newHider(l labels.Label, asWritten *tracer, continued map[string]bool) *hider {
	h := &hider{l, newTracer(l.Name, nil, nil), newTracer(l.Name, nil, nil)}
	h.stored.stored, h.gained.ofUnnamed = asWritten.stored, 0
	for metric := range asWritten.recorders {
		h.stored.byMetric[metric] = asWritten.ofMetric(metric)
	}
	for metric, is := range continued {
		if is {
			h.stored.byMetric[metric], h.gained.byMetric[metric] = having, having
		}
	}
	return h
}

// hideIn changes a rule's expression, and reports whether it has. With fromResult, its result must lack the label too.
func (h *hider) hideIn(r *Rule, fromResult bool) (changed bool) {
	changed = h.hideFromOperators(r.Expr)
	return (fromResult && h.hide(&r.Expr)) || changed
}

// hideFromOperators leaves the label on two sides that both have it.
func (h *hider) hideFromOperators(node parser.Node) (changed bool) {
	for child := range parser.ChildrenIter(node) {
		changed = h.hideFromOperators(child) || changed
	}
	n, ok := node.(*parser.BinaryExpr)
	if !ok || n.VectorMatching == nil || (n.Op != parser.LOR && !h.stored.matchesBy(n)) || (h.stored.of(n.LHS) == having && h.stored.of(n.RHS) == having) {
		return changed
	}
	left, right := h.hide(&n.LHS), h.hide(&n.RHS)
	return changed || left || right
}

func (h *hider) hide(expr *parser.Expr) bool {
	if h.gained.of(*expr)&having == 0 {
		return false
	}
	call := &parser.Call{Func: parser.Functions["label_replace"], Args: parser.Expressions{*expr}}
	for _, text := range []string{h.label.Name, "", h.label.Name, regexp.QuoteMeta(h.label.Value)} {
		call.Args = append(call.Args, &parser.StringLiteral{Val: text})
	}
	*expr = call
	return true
}
