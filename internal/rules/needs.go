package rules

import (
	"bytes"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// ReadsOf returns, for each selector of a stored group and of its templates, some of its matchers: all those on the
// metric's name, and perhaps more. It parses the group only if its encoded flow does not tell.
// unknown says that some template's query may read any other series too.
func ReadsOf(encodedFlow, text []byte) (selectors [][]*labels.Matcher, unknown bool, _ error) {
	flow, ok := StoredFlow(encodedFlow, text)
	if !ok || bytes.Contains(text, []byte("query")) {
		g, err := Parse(text)
		if err != nil {
			return nil, false, err
		}
		flow = g.Flow()
		for _, r := range g.Rules {
			for _, read := range r.TemplateReads() {
				if unknown = unknown || len(read.Matchers) == 0; len(read.Matchers) > 0 {
					flow.reads = append(flow.reads, read.selector())
				}
			}
		}
	}
	for _, s := range flow.reads {
		selectors = append(selectors, s.known())
	}
	return selectors, unknown, nil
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
	earliest := int64(math.MaxInt64)
	for _, r := range g.Rules {
		for _, read := range append(r.Reads(), r.TemplateReads()...) {
			if counts(read.selector().known()) {
				earliest = min(earliest, read.From(next))
			}
		}
	}
	return earliest
}
