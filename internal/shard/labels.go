package shard

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model/ctxsort"
	"github.com/harborlight/tidemark/internal/shard/diskindex"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// LabelNames lists, sorted, the label names of the selected series.
func (s *Store) LabelNames(ctx context.Context, sel Selection) ([]string, error) {
	return s.distinct(ctx, sel, func(name, _ []byte) []byte { return name })
}

// LabelValues lists, sorted, the values that the selected series have for a label.
func (s *Store) LabelValues(ctx context.Context, sel Selection, name string) ([]string, error) {
	sel.Matchers = append(slices.Clip(sel.Matchers), &labels.Matcher{Type: labels.MatchNotEqual, Name: name})
	return s.distinct(ctx, sel, func(n, value []byte) []byte {
		if string(n) != name {
			return nil
		}
		return value
	})
}

// distinct gathers what pick makes of each label of the selected series.
func (s *Store) distinct(ctx context.Context, sel Selection, pick func(name, value []byte) []byte) ([]string, error) {
	f, err := s.match(ctx, sel)
	if err != nil {
		return nil, err
	}
	defer s.release(f)
	seen := map[string]struct{}{}
	note := func(name, value []byte) error {
		const bytesPerEntry = 64
		picked := pick(name, value)
		if _, ok := seen[string(picked)]; ok || picked == nil {
			return nil
		}
		seen[string(picked)] = struct{}{}
		return sel.hold(bytesPerEntry + len(picked))
	}
	counter := f.view.NewLabelCounter()
	var docs []index.Doc
	for i := range f.shards {
		docs = docs[:0]
		err := f.searchMemory(ctx, i, func(doc index.Doc, _ uint32, _ *seriestable.Record) bool {
			docs = append(docs, doc)
			return true
		})
		if err != nil {
			return nil, err
		}
		if err := counter.Add(ctx, docs); err != nil {
			return nil, err
		}
		err = f.searchDisk(ctx, i, func(s diskindex.Series) error {
			for name, value := range s.Labels.All() {
				if err := note(name, value); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
		if err != nil {
			return nil, err
		}
	}
	if err := counter.Each(ctx, nil, func(name, value []byte, _, _ int) error { return note(name, value) }); err != nil {
		return nil, err
	}
	list := slices.Collect(maps.Keys(seen))
	return list, ctxsort.Func(ctx, list, strings.Compare)
}
