// Package moving names the rules that may not do in Tidemark what they did in the Prometheus or vmalert that they come from.
//
// Prometheus has an evaluation_interval, which no rule file shows. And a group with external labels sees only the series
// that have them, which a series with its own label of such a name does not. The package changes no rule.
package moving

import (
	"fmt"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/query/plan"
	"github.com/harborlight/tidemark/internal/rules"
)

// A Rule is one of a file's.
type Rule struct {
	Name      string
	Recording bool
	Expr      parser.Expr
	// LacksInterval says that its group gives none.
	LacksInterval bool
	// Hidden are the stored metrics of which no series has its group's external labels.
	Hidden map[string]bool

	// Differences say how it will differ, and what to do about that.
	Differences []string
}

func (r *Rule) differs(format string, args ...any) {
	if text := fmt.Sprintf(format, args...); !slices.Contains(r.Differences, text) {
		r.Differences = append(r.Differences, text)
	}
}

// Compare sets the Differences of some files' rules.
func Compare(all []*Rule) {
	recorded, unpaced := map[string]bool{}, map[string]bool{}
	for _, r := range all {
		if r.Recording {
			recorded[r.Name], unpaced[r.Name] = true, unpaced[r.Name] || r.LacksInterval
		}
	}
	for _, r := range all {
		r.compareIntervals(unpaced)
		for _, metric := range metricsIn(r.Expr) {
			if r.Hidden[metric] && !recorded[metric] {
				r.differs("no series of %s has its group's external_labels, so it sees none; put it in a group without them", metric)
			}
		}
	}
}

// metricsIn returns the metrics that an expression names.
func metricsIn(expr parser.Expr) (metrics []string) {
	for _, m := range slices.Concat(parser.ExtractSelectors(expr)...) {
		if m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual {
			metrics = append(metrics, m.Value)
		}
	}
	return metrics
}

// compareIntervals takes the metrics that are recorded by a group without an interval.
func (r *Rule) compareIntervals(unpaced map[string]bool) {
	parser.Inspect(r.Expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.SubqueryExpr:
			if n.Step == 0 && n.StepExpr == nil {
				r.differs("its subquery has no step, which is %v here, and evaluation_interval in Prometheus; write the step", model.Duration(plan.SubqueryStep))
			}
		case *parser.Call:
			if n.Func.Name != "sum_over_time" && n.Func.Name != "count_over_time" {
				break
			}
			if _, isRange := n.Args[0].(*parser.MatrixSelector); isRange && slices.ContainsFunc(metricsIn(n), func(m string) bool { return unpaced[m] }) {
				r.differs("it adds up the points of a group without an interval, which is %v here, and evaluation_interval in Prometheus; write the interval", rules.DefaultInterval)
			}
		}
		return nil
	})
}
