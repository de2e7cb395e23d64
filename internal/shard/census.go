package shard

import (
	"context"
	"math"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// A Home is a resharded tenant's layout at one time. It puts each series in one partition, although two may have it.
type Home struct {
	Route func(id model.SeriesID, t int64) model.Partition
	At    int64
}

// moveTime is how soon after a resharding a running series has its first point in its new partition, in milliseconds.
const moveTime = 2 * 60_000

func (h *Home) has(rec *seriestable.Record, p model.Partition) bool {
	return h == nil || h.Route(rec.ID, h.At) == p
}

// hasMoved reports whether a series began in a partition just as resharding brought it there, and so is likely not new.
func (h *Home) hasMoved(rec *seriestable.Record, p model.Partition) bool {
	first, _ := rec.Lifetime.Bounds()
	return h != nil && h.Route(rec.ID, max(first, math.MinInt64+moveTime)-moveTime) != p
}

// hasEnded reports whether a series has no point from some time on, and is active only because its points came late.
// None has ended before 0.
func hasEnded(rec *seriestable.Record, before int64) bool {
	_, newest := rec.Lifetime.Bounds()
	return before != 0 && newest < before && 1000*int64(rec.At)-newest > lateBy
}

// lateBy is in milliseconds. A series whose points came sooner than that falls idle at about the right time.
const lateBy = 2 * 60_000

// Ended counts a tenant's active series that came late, and have no point from some time on.
func (sh *Shard) Ended(tenant string, before int64) (ended int) {
	sh.eachActiveRecord(tenant, func(rec *seriestable.Record) {
		if hasEnded(rec, before) {
			ended++
		}
	})
	return ended
}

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
	f, err := s.match(ctx, sel, bounded, 0)
	if err != nil {
		return err
	}
	defer s.release(f)
	var series model.Labels
	var docs []index.Doc
	var ids []model.SeriesID
	for i, p := range f.shards {
		// A few series are gathered at a time, since counts must not run under the shard's lock.
		for from, all := 0, f.docsOf(i); from < len(all); from += seriesPerLock {
			docs, ids = docs[:0], ids[:0]
			err := f.searchPlaces(ctx, i, from, min(from+seriesPerLock, len(all)), &f.searchBuffers, func(n int, _ uint32, rec *seriestable.Record) bool {
				_, newest := rec.Lifetime.Bounds()
				isHistory := historyBefore > 0 && rec.Via == 0 && newest < historyBefore
				if rec.IsActive() && !isHistory && !hasEnded(rec, sel.EndedBefore) && sel.Home.has(rec, p.partition) {
					docs, ids = append(docs, all[n]), append(ids, rec.ID)
				}
				return true
			})
			for n := 0; n < len(docs) && err == nil; n++ {
				counted := true
				if counts != nil {
					series = f.view.Labels(series[:0], docs[n])
					counted, err = counts(series)
				}
				if counted && err == nil {
					visit(ids[n])
				}
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
