package shard

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/pair"
)

// learnFailures tells the buffer's pair, which is series i, which of its scrapes have failed, if it is a report that cannot
// tell by itself. It takes the surest informant that the node holds. As with witnesses, a read does not fail for one of those.
func (set *Set) learnFailures(ctx context.Context, i int, history int64, buffer *Samples) {
	for _, metric := range buffer.pair.Informants() {
		sel := set.selectionOfWitnesses()
		sel.MinT, sel.MaxT = pair.Before(set.f.sel.MinT, history), set.f.sel.MaxT
		sel.Matchers = append(sel.Matchers, equalMatcher(model.MetricName, metric))
		for name, value := range set.Labels(i, nil).All() {
			if string(name) != model.MetricName {
				sel.Matchers = append(sel.Matchers, equalMatcher(string(name), string(value)))
			}
		}
		if set.store.inform(ctx, sel, buffer) {
			return
		}
	}
}

// inform has the buffer's pair learn from the selected series, and reports whether there was one to read.
func (s *Store) inform(ctx context.Context, sel Selection, buffer *Samples) (informed bool) {
	informants, err := s.Select(ctx, sel, bounded)
	if err != nil {
		return false
	}
	defer informants.Close()
	theirs := Samples{Room: buffer.Room}
	for i := 0; i < informants.Len() && informants.HasPairs(); i++ {
		if informant, err := informants.ReadPair(ctx, i, &theirs); err == nil {
			buffer.pair.LearnFailures(informant)
			informed = true
		}
	}
	return informed
}

func equalMatcher(name, value string) *labels.Matcher {
	return &labels.Matcher{Type: labels.MatchEqual, Name: name, Value: value}
}
