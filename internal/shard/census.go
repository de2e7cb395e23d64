package shard

import (
	"context"
	"math"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// CountActive counts the known series of a selection. If counts is set, it picks among them. The selection's times do not
// matter, but for this: if MinT is positive, it leaves out history, which no live sender has written and which ends before that.
func (s *Store) CountActive(ctx context.Context, sel Selection, counts func(model.Labels) (bool, error)) (int, error) {
	historyBefore := sel.MinT
	sel.MinT, sel.MaxT = math.MinInt64, math.MaxInt64
	f, err := s.match(ctx, sel)
	if err != nil {
		return 0, err
	}
	defer s.release(f)
	var docs []index.Doc
	for i := range f.shards {
		err := f.searchMemory(ctx, i, func(doc index.Doc, _ uint32, rec *seriestable.Record) bool {
			_, newest := rec.Lifetime.Bounds()
			if isHistory := historyBefore > 0 && rec.Via == 0 && newest < historyBefore; !rec.Forgotten() && !isHistory {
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
