package tenant

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"
)

// These decide what applying a change of the catalog does, so they must not change.
const maxTraces, maxTracedSelectors, maxTracedLabels = 8, 4, 4

// A Trace tells what a deletion has surely left alone, for the rules that evaluate past windows again. It has 16 bits of a hash
// of each value, which is too little to say what was deleted.
type Trace struct {
	// To is the latest time of a deleted point, and OverBy a time after which no window can have seen any.
	To     int64 `json:"to"`
	OverBy int64 `json:"over_by"`
	// Selectors each have some of the labels that their series had. One that has none stands for any series.
	Selectors [][]TracedLabel `json:"selectors"`
}

// A TracedLabel has a hash of a label's name, and one of its value.
type TracedLabel struct {
	Name  uint32 `json:"name"`
	Value uint16 `json:"value"`
}

// TraceLabel hashes a label.
func TraceLabel(name, value string) TracedLabel {
	return TracedLabel{uint32(xxh3.HashString(name)), uint16(xxh3.HashString(value))}
}

// NewTrace returns that of a deletion of the points up to a time.
func NewTrace(selectors [][]*labels.Matcher, to, overBy int64) Trace {
	t := Trace{To: min(to, overBy), OverBy: overBy}
	for _, matchers := range selectors {
		traced := []TracedLabel{}
		for _, m := range matchers {
			if m.Type == labels.MatchEqual && m.Value != "" && len(traced) < maxTracedLabels {
				traced = append(traced, TraceLabel(m.Name, m.Value))
			}
		}
		t.Selectors = append(t.Selectors, traced)
	}
	return t.bounded()
}

// bounded keeps only what too many selectors have in common.
func (t Trace) bounded() Trace {
	if len(t.Selectors) <= maxTracedSelectors {
		return t
	}
	t.Selectors = [][]TracedLabel{slices.DeleteFunc(slices.Clone(t.Selectors[0]), func(l TracedLabel) bool {
		return slices.ContainsFunc(t.Selectors, func(other []TracedLabel) bool { return !slices.Contains(other, l) })
	})}
	return t
}

// MayHave reports whether the deletion may have taken a series that has some labels, and any others.
func (t Trace) MayHave(known []TracedLabel) bool {
	rulesOut := func(l TracedLabel) bool {
		return slices.ContainsFunc(known, func(other TracedLabel) bool { return other.Name == l.Name && other.Value != l.Value })
	}
	return slices.ContainsFunc(t.Selectors, func(traced []TracedLabel) bool { return !slices.ContainsFunc(traced, rulesOut) })
}

// Traces cover all of a tenant's deletions but those of its retention rules. The latest is last.
type Traces []Trace

// With returns a copy that has one more. If that makes too many, it joins the oldest two.
func (all Traces) With(t Trace) Traces {
	all = append(slices.Clone(all), t)
	if len(all) > maxTraces {
		a, b := all[0], all[1]
		all = slices.Replace(all, 0, 2, Trace{max(a.To, b.To), max(a.OverBy, b.OverBy), slices.Concat(a.Selectors, b.Selectors)}.bounded())
	}
	return all
}
