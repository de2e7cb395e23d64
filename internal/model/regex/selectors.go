package regex

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"
)

// Selectors match the series that have, for any one of their lists, labels that all its matchers accept.
type Selectors [][]Matcher

// NewSelectors returns Selectors for lists of matchers.
func NewSelectors(lists [][]*labels.Matcher) Selectors {
	selectors := make(Selectors, len(lists))
	for i, matchers := range lists {
		selectors[i] = AppendMatchers(nil, matchers)
	}
	return selectors
}

// Match reports whether a series matches, given a function that looks up its labels. It is safe for concurrent use.
func (s Selectors) Match(ctx context.Context, label func(name string) []byte) (matched bool, err error) {
	for _, selector := range s {
		matched = true
		for i := 0; i < len(selector) && matched; i++ {
			m := selector[i] // A copy, since a Matcher is not safe for concurrent use.
			matched, err = m.Accepts(ctx, label(m.Name))
			if err != nil {
				return false, err
			}
		}
		if matched {
			return true, nil
		}
	}
	return false, nil
}

// CompileSmall compiles a selector. It leaves out the regular expressions that would be costly, and so may select more.
func CompileSmall(matchers []*labels.Matcher) []*labels.Matcher {
	compiled, size := make([]*labels.Matcher, 0, len(matchers)), 0
	for _, m := range matchers {
		isRegex := m.Type >= labels.MatchRegexp
		if isRegex && size <= Small {
			size += MatcherSize(m.Value, Small)
		}
		if isRegex && size > Small {
			continue
		}
		if m, err := labels.NewMatcher(m.Type, m.Name, m.Value); err == nil {
			compiled = append(compiled, m)
		}
	}
	return compiled
}
