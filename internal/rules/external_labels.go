package rules

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/query"
)

// Inside a Prometheus server no series has the server's external labels. It adds them to all that it sends: scraped
// series, recorded series and alerts. So a rule that moves here would read other labels than it did there.
//
// A group that declares external_labels means what it would inside that server. Its expressions are rewritten to keep
// one invariant: every series of every subexpression has those labels, with the declared values. A label that is the
// same everywhere changes no grouping and no matching, so the result is Prometheus's own, with the labels added.

const (
	maxExternalLabelBytes = 2048
	// hiddenLabel is read in place of an external label, which has no value inside Prometheus. No series has it.
	hiddenLabel = "__external__"
)

// parseExternalLabels leaves out the labels without a value, as Prometheus does.
func parseExternalLabels(written map[string]string) (labels.Labels, error) {
	if err := checkLabels(written); err != nil {
		return labels.EmptyLabels(), err
	}
	external := labels.FromMap(written).WithoutEmpty()
	if len(external.String()) > maxExternalLabelBytes {
		return external, fmt.Errorf("they may have %d bytes at most", maxExternalLabelBytes)
	}
	return external, external.Validate(func(l labels.Label) error {
		switch {
		case strings.HasPrefix(l.Name, "__"):
			return fmt.Errorf("stored series do not show %s, so leave it out", l.Name)
		case strings.Contains(l.Value, "{{"):
			return fmt.Errorf("%s cannot be a template", l.Name)
		}
		return nil
	})
}

// withExternalLabels returns the text and the syntax tree that keep the invariant. It changes the tree that it is given.
func withExternalLabels(expr parser.Expr, external labels.Labels) (string, parser.Expr, error) {
	c := labelCarrier{external: external}
	external.Range(func(l labels.Label) { c.names = append(c.names, l.Name) })
	if c.rewrite(&expr); c.err != nil {
		return "", nil, c.err
	}
	text := expr.String()
	expr, err := query.Parse(text) // Positions in the tree must be those of the text.
	return text, expr, err
}

// A labelCarrier rewrites one expression.
type labelCarrier struct {
	external labels.Labels
	names    []string
	err      error
}

func (c *labelCarrier) rewrite(place *parser.Expr) {
	switch n := (*place).(type) {
	case *parser.VectorSelector:
		c.narrow(n)
	case *parser.MatrixSelector:
		c.rewrite(&n.VectorSelector)
	case *parser.SubqueryExpr:
		c.rewrite(&n.Expr)
	case *parser.ParenExpr:
		c.rewrite(&n.Expr)
	case *parser.UnaryExpr:
		c.rewrite(&n.Expr)
	case *parser.AggregateExpr:
		if n.Op == parser.COUNT_VALUES {
			c.refuseToSet(n.Param)
		}
		c.rewrite(&n.Param)
		c.rewrite(&n.Expr)
		n.Grouping = c.listed(n.Grouping, !n.Without)
	case *parser.BinaryExpr:
		c.rewrite(&n.LHS)
		c.rewrite(&n.RHS)
		if m := n.VectorMatching; m != nil {
			m.MatchingLabels, m.Include = c.listed(m.MatchingLabels, m.On), c.listed(m.Include, false)
		}
	case *parser.Call:
		*place = c.rewriteCall(n)
	}
}

// listed returns a list of label names with all of the external ones, or with none.
func (c *labelCarrier) listed(names []string, with bool) []string {
	if names = slices.DeleteFunc(names, c.external.Has); with {
		return append(names, c.names...)
	}
	return names
}

// narrow makes a selector match the external labels. A matcher that needs a value for one of them asks for series
// that had a label of that name before Prometheus sent them. Nothing stored says which server sent such a series.
func (c *labelCarrier) narrow(selector *parser.VectorSelector) {
	selector.LabelMatchers = slices.DeleteFunc(selector.LabelMatchers, func(m *labels.Matcher) bool {
		if c.external.Has(m.Name) && !m.Matches("") {
			c.err = fmt.Errorf("it selects %s, but its group's external_labels hide that label, as Prometheus does. "+
				"Take the matcher out, or put the rule in a group without that external label", m)
		}
		return c.external.Has(m.Name)
	})
	c.external.Range(func(l labels.Label) {
		selector.LabelMatchers = append(selector.LabelMatchers, labels.MustNewMatcher(labels.MatchEqual, l.Name, l.Value))
	})
}

func (c *labelCarrier) rewriteCall(call *parser.Call) parser.Expr {
	switch call.Func.Name {
	case "info":
		c.err = errors.New("info cannot keep to its group's external_labels: join with target_info instead")
	case "histogram_quantiles":
		c.refuseToSet(call.Args[1])
	case "label_replace":
		c.refuseToSet(call.Args[1])
		c.hide(call.Args[3:4])
	case "label_join":
		c.refuseToSet(call.Args[1])
		c.hide(call.Args[3:])
	}
	for i := range call.Args {
		c.rewrite(&call.Args[i])
	}
	if !makesLabels(call) {
		return call
	}
	var labelled parser.Expr = call
	c.external.Range(func(l labels.Label) {
		args := parser.Expressions{labelled}
		for _, text := range []string{l.Name, strings.ReplaceAll(l.Value, "$", "$$"), "", ""} {
			args = append(args, &parser.StringLiteral{Val: text})
		}
		labelled = &parser.Call{Func: parser.Functions["label_replace"], Args: args}
	})
	return labelled
}

// makesLabels reports whether a call gives a series whose labels come from no series and from no selector.
func makesLabels(call *parser.Call) bool {
	subject := subjectOf(call)
	if strings.HasPrefix(call.Func.Name, "absent") {
		switch subject.(type) {
		case *parser.VectorSelector, *parser.MatrixSelector:
			return false
		}
		return true
	}
	return call.Type() == parser.ValueTypeVector && (subject == nil || subject.Type() == parser.ValueTypeScalar)
}

// isExternal reports whether a string argument names an external label.
func (c *labelCarrier) isExternal(arg parser.Expr) bool {
	if paren, ok := arg.(*parser.ParenExpr); ok {
		return c.isExternal(paren.Expr)
	}
	name, ok := arg.(*parser.StringLiteral)
	return ok && c.external.Has(name.Val)
}

func (c *labelCarrier) hide(sources parser.Expressions) {
	for i, source := range sources {
		if c.isExternal(source) {
			sources[i] = &parser.StringLiteral{Val: hiddenLabel}
		}
	}
}

func (c *labelCarrier) refuseToSet(destination parser.Expr) {
	if c.isExternal(destination) {
		c.err = errSetsExternal(destination.String())
	}
}

func errSetsExternal(name string) error {
	return fmt.Errorf("it sets the label %s, which is one of its group's external_labels. "+
		"Put the rule in a group without that external label", name)
}

// checkRecordedLabels refuses a recording rule whose series the other rules of its Prometheus could no longer select.
func (r *Rule) checkRecordedLabels() error {
	return r.external.Validate(func(l labels.Label) error {
		if r.Recording && r.Labels.Get(l.Name) != l.Value {
			return errSetsExternal(l.Name)
		}
		return nil
	})
}

// withoutExternalLabels returns a sample as templates see it.
func withoutExternalLabels(s promql.Sample, external labels.Labels) promql.Sample {
	if !external.IsEmpty() {
		b := labels.NewBuilder(s.Metric)
		external.Range(func(l labels.Label) { b.Del(l.Name) })
		s.Metric = b.Labels()
	}
	return s
}

// prepareWithin prepares a template's query.
func prepareWithin(text string, external labels.Labels) (*query.Prepared, error) {
	expr, err := query.Parse(text)
	if err == nil && !external.IsEmpty() {
		text, expr, err = withExternalLabels(expr, external)
	}
	if err != nil {
		return nil, err
	}
	return query.PrepareParsed(text, expr), nil
}
