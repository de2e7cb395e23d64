package watermark

import (
	"bytes"
	"slices"
	"strings"

	"github.com/harborlight/tidemark/internal/model"
)

const (
	maxPatterns = 8
	// maxPatternBytes bounds one pattern. Labels that do not fit are left out, which only makes it match more.
	maxPatternBytes = 256
)

// Patterns describe any number of series in few bytes. Each is the labels that the series of one metric
// have in common, and matches every series that has those. With too many metrics there is one pattern for all.
type Patterns []model.Labels

// With returns patterns that also match the given series, or all that the given patterns match. It changes nothing in place.
func (ps Patterns) With(more ...model.Labels) Patterns {
	for _, ls := range more {
		if ps.match(ls) {
			continue
		}
		name := ls.Get(model.MetricName)
		i := slices.IndexFunc(ps, func(p model.Labels) bool {
			other := p.Get(model.MetricName)
			return len(other) == 0 || bytes.Equal(other, name)
		})
		switch {
		case i >= 0:
			ps = slices.Clone(ps)
			ps[i] = common(ps[i], ls)
		case len(ps) < maxPatterns:
			ps = append(slices.Clip(ps), common(ls, ls))
		default:
			for _, p := range ps {
				ls = common(ls, p)
			}
			ps = Patterns{ls}
		}
	}
	return ps
}

func (ps Patterns) match(ls model.Labels) bool {
	return slices.ContainsFunc(ps, func(p model.Labels) bool {
		for name, value := range p.All() {
			if !bytes.Equal(ls.Get(string(name)), value) {
				return false
			}
		}
		return true
	})
}

func (ps Patterns) cover(other Patterns) bool {
	return !slices.ContainsFunc(other, func(ls model.Labels) bool { return !ps.match(ls) })
}

// common returns a copy of the labels that a and b share, as far as they fit in a pattern.
func common(a, b model.Labels) model.Labels {
	shared := model.Labels{}
	for name, value := range a.All() {
		if bytes.Equal(b.Get(string(name)), value) && len(shared)+len(name)+len(value) <= maxPatternBytes {
			shared = model.AppendLabel(shared, name, value)
		}
	}
	return shared
}

// Metrics returns the names of the metrics that the patterns are for. There are none if one pattern stands for many metrics.
func (ps Patterns) Metrics() (names []string) {
	for _, p := range ps {
		if name := p.Get(model.MetricName); len(name) > 0 {
			names = append(names, string(name))
		}
	}
	return names
}

// String gives the patterns as selectors.
func (ps Patterns) String() string {
	selectors := make([]string, len(ps))
	for i, p := range ps {
		selectors[i] = p.String()
	}
	return strings.Join(selectors, ", ")
}
