package tenant

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
)

// A label leaves a Scope once it has more than maxScopeValues, or they have more than maxScopeBytes.
const maxScopeValues, maxScopeBytes = 16, 512

// A Scope bounds some series: each has, for every label here, one of its sorted values. An empty Scope has all series.
type Scope map[string][]string

// ScopeOf returns the scope of some series in the labels of the enforced budgets.
func (all SeriesBudgets) ScopeOf(series []model.Labels) (scope Scope) {
	for _, b := range all {
		if b.DryRun {
			continue
		}
		values := map[string]bool{}
		for _, s := range series {
			if value := s.Get(b.Label); !values[string(value)] {
				values[string(value)] = true
			}
		}
		scope = scope.with(b.Label, slices.Sorted(maps.Keys(values)))
	}
	return scope
}

func (s Scope) with(label string, values []string) Scope {
	if len(values) == 0 || len(values) > maxScopeValues || len(strings.Join(values, "")) > maxScopeBytes {
		return s
	}
	if s == nil {
		s = Scope{}
	}
	s[label] = values
	return s
}

// Union returns a scope that has the series of both.
func (s Scope) Union(other Scope) (both Scope) {
	for label, values := range s {
		if more, ok := other[label]; ok {
			both = both.with(label, slices.Compact(slices.Sorted(slices.Values(slices.Concat(values, more)))))
		}
	}
	return both
}

// Covers reports whether the scope has all the series of another.
func (s Scope) Covers(other Scope) bool {
	for label, values := range s {
		inner, ok := other[label]
		if !ok || slices.ContainsFunc(inner, func(value string) bool { return !slices.Contains(values, value) }) {
			return false
		}
	}
	return true
}

// Excludes reports whether a selector can match none of the scope's series.
func (s Scope) Excludes(selector []*labels.Matcher) bool {
	return slices.ContainsFunc(selector, func(m *labels.Matcher) bool {
		values, ok := s[m.Name]
		return ok && !slices.ContainsFunc(values, m.Matches)
	})
}

func (s Scope) bytes() (n int) {
	for label, values := range s {
		n += len(label) + len(values) + len(strings.Join(values, ""))
	}
	return n
}

// String gives, for example, ` with job="a" or "b"`, and nothing for an empty scope.
func (s Scope) String() string {
	var parts []string
	for _, label := range slices.Sorted(maps.Keys(s)) {
		var quoted []string
		for _, value := range s[label] {
			quoted = append(quoted, fmt.Sprintf("%q", value))
		}
		parts = append(parts, label+"="+strings.Join(quoted, " or "))
	}
	if len(parts) == 0 {
		return ""
	}
	return " with " + strings.Join(parts, " and ")
}
