package shard

import (
	"context"
	"math"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// CountActive counts the known series of a selection, whatever its times. If counts is set, it picks among them.
func (s *Store) CountActive(ctx context.Context, sel Selection, counts func(model.Labels) (bool, error)) (int, error) {
	sel.MinT, sel.MaxT = math.MinInt64, math.MaxInt64
	f, err := s.match(ctx, sel)
	if err != nil {
		return 0, err
	}
	defer s.release(f)
	var docs []index.Doc
	for i := range f.shards {
		err := f.searchMemory(ctx, i, func(doc index.Doc, _ uint32, rec *seriestable.Record) bool {
			if !rec.Forgotten() {
				docs = append(docs, doc)
			}
			return true
		})
		if err != nil {
			return 0, err
		}
	}
	if counts == nil {
		return len(docs), nil
	}
	total := 0
	var series model.Labels
	for _, doc := range docs {
		series = f.view.Labels(series[:0], doc)
		counted, err := counts(series)
		if err != nil {
			return 0, err
		}
		if counted {
			total++
		}
	}
	return total, nil
}
