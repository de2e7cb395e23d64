package shard

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
)

// NamesHalves reports whether a matcher requires the replica label. One that would also accept its absence selects pairs
// as a whole, since they do not have it.
func NamesHalves(matchers []*labels.Matcher, replicaLabel string) bool {
	requires := func(m *labels.Matcher) bool { return m.Name == replicaLabel && !m.Matches("") }
	return replicaLabel != "" && slices.ContainsFunc(matchers, requires)
}

// selectHalves is Select for matchers that require the replica label. The index has it under two names, because series
// that were written while another label was the replica label keep it as their own. So it is matched series by series.
func (s *Store) selectHalves(ctx context.Context, sel Selection) (*Set, error) {
	isOfReplica := func(m *labels.Matcher) bool { return m.Name == sel.ReplicaLabel }
	ofReplica := regex.AppendMatchers(nil, slices.DeleteFunc(slices.Clone(sel.Matchers), func(m *labels.Matcher) bool { return !isOfReplica(m) }))
	sel.Matchers = slices.DeleteFunc(slices.Clone(sel.Matchers), isOfReplica)
	sel.NeededLabels = nil // The replica label may be among them.
	f, err := s.findSeries(ctx, sel)
	if err != nil {
		return nil, err
	}
	set := &Set{store: s, f: f, replicaLabel: sel.ReplicaLabel}
	var l model.Labels
	kept := 0
	for i := range f.series {
		l = set.Labels(i, l)
		accepted := true
		for n := 0; n < len(ofReplica) && accepted && err == nil; n++ {
			accepted, err = ofReplica[n].Accepts(ctx, l.Get(sel.ReplicaLabel))
		}
		if err != nil {
			set.Close()
			return nil, err
		}
		if accepted {
			f.series[kept] = f.series[i]
			kept++
		}
	}
	f.series = f.series[:kept]
	return set, nil
}

// nameHalf gives a half's model.HalfLabel a name again. A half that has a label of that name already keeps that.
func nameHalf(l model.Labels, name string) model.Labels {
	half := model.AppendLabel(nil, name, string(l.Get(model.HalfLabel)))
	l = l.WithoutHalf()
	for rest := l; ; {
		other, _, next, ok := rest.Next()
		if ok && string(other) == name {
			return l
		}
		if !ok || string(other) > name {
			return slices.Insert(l, len(l)-len(rest), half...)
		}
		rest = next
	}
}
