package shard

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
)

// A matcher on the tenant's replica label judges each stored series by the value that its sender gave that label, as
// any other matcher does. bindSelector is the one definition of that, for reads, listings and deletions alike. Whether a
// read then shows the halves that it has selected apart or as one series is for NamesHalves to say.

// bindSelector returns selectors of stored labels that together match what a tenant's selector means, and no series twice.
//
// There are two if it has the replica label, since that is stored under two names. It is model.HalfLabel, except in series
// that were written while it was an ordinary label. Those keep it as their own, and may be halves by an earlier setting.
func bindSelector(selector []*labels.Matcher, replicaLabel string) [][]*labels.Matcher {
	ofReplica, others := splitByLabel(selector, replicaLabel)
	if len(ofReplica) == 0 {
		return [][]*labels.Matcher{others}
	}
	asOwn := append(slices.Clip(selector), &labels.Matcher{Type: labels.MatchNotEqual, Name: replicaLabel})
	asHalf := append(others, &labels.Matcher{Type: labels.MatchEqual, Name: replicaLabel})
	for _, m := range ofReplica {
		renamed := *m
		renamed.Name = model.HalfLabel
		asHalf = append(asHalf, &renamed)
	}
	return [][]*labels.Matcher{asOwn, asHalf}
}

// splitByLabel takes the matchers on the replica label out of a selector. It drops one that accepts everything.
func splitByLabel(selector []*labels.Matcher, replicaLabel string) (ofReplica, others []*labels.Matcher) {
	if replicaLabel == "" || !slices.ContainsFunc(selector, func(m *labels.Matcher) bool { return m.Name == replicaLabel }) {
		return nil, selector
	}
	for _, m := range selector {
		if m.Name != replicaLabel {
			others = append(others, m)
		} else if m.Type != labels.MatchRegexp || m.Value != ".*" {
			ofReplica = append(ofReplica, m)
		}
	}
	return ofReplica, others
}

// NamesHalves reports whether a matcher requires the replica label. A read then shows each half as a series of its own,
// with the label. Otherwise it joins the halves that it has selected.
func NamesHalves(matchers []*labels.Matcher, replicaLabel string) bool {
	requires := func(m *labels.Matcher) bool { return m.Name == replicaLabel && !m.Matches("") }
	return replicaLabel != "" && slices.ContainsFunc(matchers, requires)
}

// keepReplicas drops the series that some matchers on the replica label do not select.
func (f *finder) keepReplicas(ctx context.Context, ofReplica []*labels.Matcher) error {
	selectors := regex.NewSelectors(bindSelector(ofReplica, f.sel.ReplicaLabel))
	set := Set{f: f}
	var l model.Labels
	kept := 0
	for i := range f.series {
		l = set.StoredLabels(i, l)
		matched, err := selectors.Match(ctx, l.Get)
		if err != nil {
			return err
		}
		if matched {
			f.series[kept] = f.series[i]
			kept++
		}
	}
	f.series = f.series[:kept]
	return nil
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
