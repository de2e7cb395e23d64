package shard

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/diskindex"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// A tenant whose pods come and go has most of a day's series only in indexes on disk, and a pattern or a listing goes through
// all of a metric's there. Those files never change. So a search that recurs, and has looked at far more than it needs,
// is kept for each file.
//
// The invariant: what is kept follows from the file and the matchers alone. Times and deletions are applied at each use.

const (
	// leastRowsToKeep take about as long to look at as a few pages take to read.
	leastRowsToKeep = 64
	// mostKeptBytes is for one search of one file.
	mostKeptBytes = 256 << 10
)

var errTooMuchToKeep = errors.New("too much to keep")

// A keptSearch is one way to keep what a search of a file finds.
type keptSearch struct {
	// kind tells it from other ways.
	kind string
	// once answers the query without keeping anything. It returns about the size of what could be kept.
	once func() (bytes int, _ error)
	// gather returns what to keep, given the query for all times, and use answers the query from that.
	gather func(always diskindex.Query) ([]byte, error)
	use    func(kept *codec.Reader) error
}

func (f *finder) searchOrRecall(file *table.Table, q diskindex.Query, s keptSearch) error {
	question := f.questionOf(file, q, s.kind)
	kept, isKept, isWanted := f.keeper.Recall(question)
	if isWanted {
		q.During = seriestable.Between(math.MinInt64, math.MaxInt64)
		var err error
		if kept, err = s.gather(q); err == errTooMuchToKeep {
			f.keeper.NoteTooLarge(question)
		} else if isKept = err == nil; isKept {
			f.keeper.Remember(question, slices.Clone(kept))
		} else {
			return err
		}
	}
	if isKept {
		return s.use(codec.NewReader(kept))
	}
	before := f.diskSearch.Rows()
	bytes, err := s.once()
	if err == nil && f.diskSearch.Rows()-before >= leastRowsToKeep && bytes <= mostKeptBytes {
		f.keeper.NoteAnswer(question, bytes)
	}
	return err
}

func (f *finder) questionOf(file *table.Table, q diskindex.Query, kind string) index.Question {
	b := codec.AppendString(codec.AppendString(make([]byte, 0, 256), kind), file.Name())
	b = codec.AppendUvarints(b, uint64(file.Sum()), uint64(file.Size()), uint64(q.Tenant))
	for _, m := range q.Matchers {
		b = codec.AppendString(codec.AppendString(append(b, byte(m.Type)), m.Name), m.Value)
	}
	return f.view.Question(b)
}

// findKept is diskindex.Search.Find.
func (f *finder) findKept(ctx context.Context, file *table.Table, q diskindex.Query, found func(diskindex.Series) error) error {
	const bytesPerSeries = 40
	if !f.sel.MayRecur {
		q.Wants = f.sel.wantsEvicted
		return f.diskSearch.Find(ctx, file, q, found)
	}
	return f.searchOrRecall(file, q, keptSearch{
		kind: "series",
		once: func() (bytes int, err error) {
			err = f.diskSearch.Find(ctx, file, q, func(s diskindex.Series) error {
				bytes += bytesPerSeries + len(s.Labels)
				return found(s)
			})
			return bytes, err
		},
		gather: func(always diskindex.Query) (kept []byte, err error) {
			err = f.diskSearch.Find(ctx, file, always, func(s diskindex.Series) error {
				kept = model.AppendID(codec.AppendUvarints(appendLifetime(kept, s.Lifetime), uint64(s.Key)), s.ID)
				if kept = codec.AppendBytes(kept, s.Labels); len(kept) > mostKeptBytes {
					return errTooMuchToKeep
				}
				return ctx.Err()
			})
			return kept, err
		},
		use: func(r *codec.Reader) (err error) {
			for r.Len() > 0 && err == nil {
				s := diskindex.Series{Lifetime: readLifetime(r), Key: seriestable.Key(r.Uvarint()), ID: model.ReadID(r), Labels: r.Bytes()}
				if s.Lifetime.Overlaps(q.During) {
					err = found(s)
				}
			}
			return err
		},
	})
}

func appendLifetime(dst []byte, l seriestable.Lifetime) []byte {
	return codec.AppendVarints(dst, int64(l.First), int64(l.Last))
}

func readLifetime(r *codec.Reader) seriestable.Lifetime {
	return seriestable.Lifetime{First: int32(r.Varint()), Last: int32(r.Varint())}
}

// addKeptFrom lists from the series of a file in which none has been deleted. It keeps each item, with the times at which some series had it.
func (l *lister) addKeptFrom(ctx context.Context, file *table.Table, q diskindex.Query) error {
	kind := "names"
	if !l.names {
		kind = "values of " + l.name
	}
	return l.searchOrRecall(file, q, keptSearch{
		kind: kind,
		once: func() (int, error) {
			return 0, l.diskSearch.Find(ctx, file, q, func(s diskindex.Series) error { return l.addLabels(ctx, s.Labels) })
		},
		gather: func(always diskindex.Query) ([]byte, error) { return l.gatherItems(ctx, file, always) },
		use: func(r *codec.Reader) (err error) {
			for r.Len() > 0 && err == nil {
				item, occurs := r.Bytes(), false
				for range r.Count(2) {
					occurs = readLifetime(r).Overlaps(q.During) || occurs
				}
				if occurs {
					err = l.add(item)
				}
			}
			return cmp.Or(err, ctx.Err())
		},
	})
}

func (l *lister) gatherItems(ctx context.Context, file *table.Table, q diskindex.Query) (kept []byte, _ error) {
	const bytesPerLifetime = 10
	items, bytes := map[string]*[]seriestable.Lifetime{}, 0
	err := l.diskSearch.Find(ctx, file, q, func(s diskindex.Series) error {
		for name, value := range s.Labels.All() {
			item, isListed := l.itemOf(name, value)
			if !isListed {
				continue
			}
			times := items[string(item)]
			if times == nil {
				times, bytes = new([]seriestable.Lifetime), bytes+len(item)
				items[string(item)] = times
			}
			before := len(*times)
			*times = withLifetime(*times, s.Lifetime)
			bytes += bytesPerLifetime * (len(*times) - before)
		}
		if bytes > mostKeptBytes {
			return errTooMuchToKeep
		}
		return ctx.Err()
	})
	for item, times := range items {
		kept = codec.AppendList(codec.AppendString(kept, item), *times, appendLifetime)
	}
	return kept, err
}

// withLifetime adds one to some lifetimes that are in order and apart, and keeps them so.
func withLifetime(all []seriestable.Lifetime, l seriestable.Lifetime) []seriestable.Lifetime {
	if l.First > l.Last {
		return all
	}
	from, _ := slices.BinarySearchFunc(all, l.First, func(other seriestable.Lifetime, first int32) int { return cmp.Compare(other.Last, first) })
	to := from
	for ; to < len(all) && all[to].Overlaps(l); to++ {
		l = l.Union(all[to])
	}
	return slices.Replace(all, from, to, l)
}
