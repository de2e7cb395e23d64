package rules

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// Many rules may record one metric, as the generated rules of SLOs do for each service. Their fixed labels tell whose series are whose.

// fixedLabels are those that every series of a recording rule has. An empty value says that none has the label.
type fixedLabels []labels.Label

// fixedLabels returns the labels that the rule sets, and those that all its selectors ask for and its expression keeps.
func (r *Rule) fixedLabels() (fixed fixedLabels) {
	r.Labels.Range(func(l labels.Label) { fixed = append(fixed, l) })
	a := &r.analysis
	if len(a.influences) == 0 || a.opaque || a.makesSeries {
		return fixed
	}
	for _, m := range a.influences[0].equal {
		same := func(other *labels.Matcher) bool { return other.Name == m.Name && other.Value == m.Value }
		mayDiffer := func(in influence) bool { return !in.kept.has(m.Name) || !slices.ContainsFunc(in.equal, same) }
		if !slices.ContainsFunc(a.influences, mayDiffer) {
			fixed = append(fixed, labels.Label{Name: m.Name, Value: m.Value})
		}
	}
	return fixed
}

// A lookup is a selector that names its metric.
type lookup struct {
	name string
	// equal are its matchers of equality, and back is as in a selector.
	equal []*labels.Matcher
	back  time.Duration
	// leavesOnlyDefault says that it is its rule's only selector, and that the rule gives a default if it finds nothing.
	leavesOnlyDefault bool
}

func (r *Rule) lookups() (all []lookup) {
	for _, s := range r.reads {
		if s.name == "" {
			continue
		}
		l := lookup{name: s.name, back: s.back, leavesOnlyDefault: s.hasDefault && len(r.reads) == 1}
		if i := slices.IndexFunc(r.analysis.influences, func(in influence) bool { return in.position == s.position }); i >= 0 {
			l.equal = r.analysis.influences[i].equal
		}
		all = append(all, l)
	}
	return all
}

// mayMatch reports whether a lookup could find a series that has the labels.
func (f fixedLabels) mayMatch(s lookup) bool {
	return !slices.ContainsFunc(f, func(l labels.Label) bool {
		return slices.ContainsFunc(s.equal, func(m *labels.Matcher) bool { return m.Name == l.Name && m.Value != l.Value })
	})
}

// conflicts counts the fixed labels that none of some series agrees with.
func (f fixedLabels) conflicts(series []model.Labels) (n int) {
	for _, l := range f {
		if !slices.ContainsFunc(series, func(ls model.Labels) bool { return string(ls.Get(l.Name)) == l.Value }) {
			n++
		}
	}
	return n
}

// A recipe is what one recording rule reads and writes.
type recipe struct {
	fixed fixedLabels
	reads []lookup
	// expr is a hash of the expression.
	expr uint64
	rule *Rule
}

// Recipes say for each recording rule of a group what its Flow says only of the whole group.
type Recipes map[rulestate.RuleKey]recipe

// Recipes sums up the group's recording rules.
func (g *Group) Recipes() Recipes {
	recipes := Recipes{}
	for _, r := range g.Rules {
		if r.Recording {
			recipes[r.Key] = recipe{fixed: r.fixedLabels(), reads: r.lookups(), expr: xxh3.HashString(r.Expr.String()), rule: r}
		}
	}
	return recipes
}
