// Package moving compares what rules mean in the Prometheus that they come from with what they mean in Tidemark.
//
// Inside Prometheus no series has the server's external labels. It adds them to all that it sends, recorded series too.
// In Tidemark a rule reads series that have them, and an aggregation takes them off. And Prometheus has an
// evaluation_interval, which no rule file shows.
//
// It only names the rules that will differ, and changes none: nothing stored says which rules come from a Prometheus.
package moving

import (
	"fmt"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/query/plan"
	"github.com/harborlight/tidemark/internal/rules"
)

// A Rule is one of a file's, or a running one.
type Rule struct {
	Name      string
	Recording bool
	Expr      parser.Expr
	// Labels include its group's.
	Labels map[string]string
	// LacksInterval says that its group gives none.
	LacksInterval bool

	// Differences say how it will differ, and what to do about that.
	Differences []string
}

func (r *Rule) differs(format string, args ...any) {
	if text := fmt.Sprintf(format, args...); !slices.Contains(r.Differences, text) {
		r.Differences = append(r.Differences, text)
	}
}

// A Move is the loading of some rule files into a tenant.
type Move struct {
	// Replaced are the running rules of the files' namespaces, and Others those of the rest.
	Files, Replaced, Others []*Rule
	// ExternalLabels are the tenant's.
	ExternalLabels map[string]string
	// MetricsWith has, for each of those, the metrics that are stored with it.
	MetricsWith map[string][]string
}

// Compare sets the Differences of the files' rules.
func (m Move) Compare() {
	for _, name := range slices.Sorted(maps.Keys(m.ExternalLabels)) {
		m.compareLabel(name, m.ExternalLabels[name])
	}
	unpaced := map[string]bool{}
	for _, r := range m.Files {
		unpaced[r.Name] = unpaced[r.Name] || (r.Recording && r.LacksInterval)
	}
	for _, r := range m.Files {
		r.compareIntervals(unpaced)
	}
}

func (m Move) compareLabel(name, value string) {
	if len(m.MetricsWith[name]) == 0 {
		return // The label is only for alerts.
	}
	traced := newTracer(name, slices.Concat(m.Files, m.Others), m.MetricsWith[name])
	split := m.splitBy(traced)
	for _, r := range split {
		r.differs("its series are stored with %s=%q, and will go on without; add %[1]s: %[2]q to its labels", name, value)
	}
	for _, r := range m.Files {
		if op := traced.mismatch(r); op != nil {
			r.differs("only some series around its %q have the external label %s, so they will not match; add %[2]s to each by (...), or use ignoring (%[2]s)", op.Op.String(), name)
		}
		for _, metric := range metricsIn(r.Expr) {
			if slices.ContainsFunc(split, func(writer *Rule) bool { return writer.Name == metric }) {
				r.differs("it reads %s, and will see each series twice, with and without %s, while its ranges reach back to the move", metric, name)
			}
		}
	}
}

// splitBy returns the files' new recording rules that take off an external label with which their metric is stored.
func (m Move) splitBy(t *tracer) (split []*Rule) {
	running := map[string]bool{}
	for _, r := range slices.Concat(m.Replaced, m.Others) {
		running[r.Name] = running[r.Name] || (r.Recording && t.ofRule(r) == lacking)
	}
	for _, r := range m.Files {
		if r.Recording && !running[r.Name] && t.stored[r.Name] && t.ofRule(r) == lacking {
			split = append(split, r)
		}
	}
	return split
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
