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
func (s *Store) CountActive(ctx context.Context, sel Selection, counts func(model.Labels) (bool, error)) (total int, _ error) {
	err := s.eachActive(ctx, sel, counts, func(model.SeriesID) { total++ })
	return total, err
}

// ListActive returns the series that CountActive counts.
func (s *Store) ListActive(ctx context.Context, sel Selection, counts func(model.Labels) (bool, error)) (ids []model.SeriesID, _ error) {
	err := s.eachActive(ctx, sel, counts, func(id model.SeriesID) { ids = append(ids, id) })
	return ids, err
}

func (s *Store) eachActive(ctx context.Context, sel Selection, counts func(model.Labels) (bool, error), visit func(model.SeriesID)) error {
	historyBefore := sel.MinT
	sel.MinT, sel.MaxT = math.MinInt64, math.MaxInt64
	f, err := s.match(ctx, sel)
	if err != nil {
		return err
	}
	defer s.release(f)
	var docs []index.Doc
	var ids []model.SeriesID
	for i := range f.shards {
		err := f.searchMemory(ctx, i, func(doc index.Doc, _ uint32, rec *seriestable.Record) bool {
			_, newest := rec.Lifetime.Bounds()
			if isHistory := historyBefore > 0 && rec.Via == 0 && newest < historyBefore; rec.IsActive() && !isHistory {
				docs, ids = append(docs, doc), append(ids, rec.ID)
			}
			return true
		})
		if err != nil {
			return err
		}
	}
	var series model.Labels
	for i, doc := range docs {
		counted := true
		if counts != nil {
			series = f.view.Labels(series[:0], doc)
			if counted, err = counts(series); err != nil {
				return err
			}
		}
		if counted {
			visit(ids[i])
		}
	}
	return nil
}
