package rules

import (
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A look blames late points for any difference from what a window gave. So it must rule out the other reasons for one: what rules
// have written since, and what has been deleted. This file does so for each rule and each output, and never for a whole tenant.

// A pastView is a rule that reads in a past window only what had been written when its lane got there.
type pastView struct {
	*Rule
	// isRough says that its values may differ a little from the rule's, and isFalse that it may read other windows than the rule did.
	isRough, isFalse bool
}

// viewOf takes the window's own points from the selectors that read rules which come later.
func (l *Look) viewOf(r *Rule) pastView {
	view := pastView{Rule: r, isRough: r.analysis.opaque}
	if !l.Dependences.Graph.readsRules(r.reads) {
		return view
	}
	expr, err := query.Parse(r.Expr.String())
	if err != nil {
		return view
	}
	resolveDurations(expr)
	isChanged := false
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		v, ok := node.(*parser.VectorSelector)
		if !ok || choosesInfoLabels(v, path) || timesOf(v, path).ahead < 0 {
			return nil
		}
		read := readsOf(v)[0]
		switch earlier, later := l.writersOf(r, read); {
		case !later:
		case earlier || read.selector().name == "" || !readsThePresent(v):
			view.isFalse = true
		default:
			v.OriginalOffset, isChanged = time.Millisecond, true
			for _, outer := range path {
				switch n := outer.(type) {
				case *parser.MatrixSelector:
					n.Range, n.RangeExpr, view.isRough = max(n.Range-time.Millisecond, time.Millisecond), nil, true
				case *parser.SubqueryExpr:
					view.isRough = true
				}
			}
		}
		return nil
	})
	if isChanged {
		view.Rule = new(*r)
		if view.Expr = query.PrepareParsed(expr.String(), expr); r.Expr.IsRecorded() {
			view.Expr = query.PrepareRecorded(expr.String(), expr, l.Group.Interval)
		}
	}
	return view
}

// writersOf reports whether a rule's selector reads rules that write a window before it is evaluated, and any that do so afterwards.
func (l *Look) writersOf(r *Rule, read Read) (earlier, later bool) {
	s, place := read.selector(), slices.Index(l.Group.Rules, r)
	for i, other := range l.Group.Rules {
		// One that names no metric can see any ALERTS, but is hardly meant to.
		if other.MayBeSeenBy(read) && (other.Recording || s.name != "") {
			earlier, later = earlier || i < place, later || i >= place
		}
	}
	graph, id := l.Dependences.Graph, l.State.GroupID()
	for _, d := range graph.Dependencies(id) {
		f := graph.flows[d.ID]
		if slices.ContainsFunc(f.records, func(name string) bool { return s.sees(name, true) }) ||
			(s.name != "" && slices.ContainsFunc(f.alerts, func(name string) bool { return s.sees(name, false) })) {
			goesLater := d.ID > id && graph.InSameCycle(id, d.ID)
			earlier, later = earlier || !goesLater, later || goesLater
		}
	}
	return earlier, later
}

// deletedThrough returns the last window in which a deletion may have changed what a rule reads or has written for an output,
// or for any if that is nil. It is 0 if none can have.
func (c *confirmer) deletedThrough(r *Rule, output model.Labels) (last int64) {
	if len(c.Deletions) == 0 {
		return 0
	}
	reaches := func(matchers []*labels.Matcher, kept labelFilter, after time.Duration) {
		var known []tenant.TracedLabel
		add := func(name, value string) {
			if value != "" && !strings.Contains(value, ",") { // A deletion may name one of a tag's several values.
				known = append(known, tenant.TraceLabel(name, value))
			}
		}
		for _, m := range matchers {
			if m.Type == labels.MatchEqual {
				add(m.Name, m.Value)
			}
		}
		for name, value := range output.All() {
			if kept.has(string(name)) {
				add(string(name), string(value))
			}
		}
		for _, t := range c.Deletions {
			if t.MayHave(known) {
				last = max(last, min(t.To+min(after, longestReach).Milliseconds(), t.OverBy))
			}
		}
	}
	for _, read := range r.Reads() {
		kept, _ := r.influenceOf(read)
		after := read.reach + lookback
		if read.fixed != 0 {
			after = longestReach
		}
		reaches(read.Matchers, kept, after)
	}
	written := r.Name
	if !r.Recording {
		written = alertsMetric
	}
	reaches([]*labels.Matcher{{Type: labels.MatchEqual, Name: model.MetricName, Value: written}}, labelFilter{}, 0)
	return last
}

// readsAlerts reports whether a rule asks for ALERTS by name. Those of a late page are written by a look, so its own comes after that.
func (r *Rule) readsAlerts() bool {
	return slices.ContainsFunc(r.reads, func(s selector) bool { return s.name != "" && s.seesAlerts() })
}

// ReadsAlertsOf reports whether one of the group's rules asks by name for the ALERTS among some outputs.
func (g *Group) ReadsAlertsOf(o Outputs) bool {
	return slices.ContainsFunc(g.Rules, func(r *Rule) bool { return r.readsAlerts() && Outputs{alerts: o.alerts}.ReadBy(r) })
}
