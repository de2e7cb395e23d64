package rules

import (
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// Reads returns, for each selector of the group, some of its matchers: all those on the metric's name, and perhaps more.
func (f Flow) Reads() (selectors [][]*labels.Matcher) {
	for _, s := range f.reads {
		selectors = append(selectors, s.known())
	}
	return selectors
}

func (s selector) known() []*labels.Matcher {
	if s.name == "" {
		return s.matchers
	}
	return append(slices.Clip(s.matchers), labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, s.name))
}

// NeedsFrom returns the earliest time that the group's windows from next on read by a selector for which counts holds.
// It is math.MaxInt64 if there is no such selector.
func (g *Group) NeedsFrom(next int64, counts func([]*labels.Matcher) bool) int64 {
	const lookback = 5 * time.Minute
	earliest := int64(math.MaxInt64)
	for _, r := range g.Rules {
		for _, s := range r.reads {
			if counts(s.known()) {
				from := next
				if s.fixed != 0 {
					from = min(next, s.fixed)
				}
				earliest = min(earliest, from-s.reach.Milliseconds()-lookback.Milliseconds())
			}
		}
	}
	return earliest
}
