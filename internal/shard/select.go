package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	series "github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/diskindex"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// Set is the series that a Selection matched, each once for every partition that
// holds it. Some may have no points in the span. They are in the order of the disk,
// so runs of them are read fastest. A Set is safe for concurrent use until it is closed.
type Set struct {
	store *Store
	f     *finder
}

// found is the contents of a Set.
type found struct {
	lives  []life
	series []int32 // the latest life of each
	labels []byte  // of the archived lives
	// While a part is searched: the latest life of each series that has been forgotten at some time.
	returning map[series.SeriesID]int32
}

// A life is a series from its first point until it was forgotten. Most have one.
type life struct {
	id      series.SeriesID
	key     seriestable.Key
	at      int    // its Doc or, if it has a size, where its labels are
	size    uint32 // of an archived life's labels
	slot    uint32
	part    int32
	earlier int32 // the series' life before, or -1
}

// Select finds series. It fails, and never answers short, if a partition is not open
// or is closed or found damaged on the way.
func (s *Store) Select(ctx context.Context, sel Selection) (*Set, error) {
	f, err := s.match(ctx, sel)
	if err != nil {
		return nil, err
	}
	f.lives = f.lives[:0]
	f.series = f.series[:0]
	f.labels = f.labels[:0]
	for i, p := range f.parts {
		if len(f.search.Of(i)) == 0 && p.archived.Load() < p.minT {
			continue
		}
		if err := f.collect(ctx, i); err != nil {
			s.release(f)
			if errors.Is(err, ErrTooManySeries) {
				err = fmt.Errorf("%w: more than %d match", err, sel.MaxSeries)
			}
			return nil, err
		}
	}
	return &Set{s, f}, nil
}

func (f *finder) collect(ctx context.Context, part int) error {
	start := len(f.series)
	if len(f.returning) > stride {
		f.returning = nil
	}
	clear(f.returning)
	withinLimit := func() bool {
		return f.sel.MaxSeries <= 0 || max(len(f.series), start+len(f.returning)) <= f.sel.MaxSeries
	}
	err := f.searchMemory(ctx, part, func(doc index.Doc, slot uint32, rec *seriestable.Record) bool {
		i := int32(len(f.lives))
		f.lives = append(f.lives, life{id: rec.ID, key: rec.Key, at: int(doc), slot: slot, part: int32(part), earlier: -1})
		if rec.Forgotten {
			f.link(i)
		} else {
			f.series = append(f.series, i)
		}
		return withinLimit()
	})
	if err != nil {
		return err
	}
	err = f.searchArchives(ctx, part, func(s diskindex.Series) error {
		l := life{id: s.ID, key: s.Key, part: int32(part), earlier: -1}
		if other, ok := f.returning[s.ID]; ok {
			l.at = f.lives[other].at
			l.size = f.lives[other].size
		} else {
			if err := f.sel.hold(len(s.Labels)); err != nil {
				return err
			}
			l.at = len(f.labels)
			l.size = uint32(len(s.Labels))
			f.labels = append(f.labels, s.Labels...)
		}
		f.lives = append(f.lives, l)
		f.link(int32(len(f.lives) - 1))
		if !withinLimit() {
			return ErrTooManySeries
		}
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	f.join(start)
	if !withinLimit() {
		return ErrTooManySeries
	}
	slices.SortFunc(f.series[start:], func(a, b int32) int { return cmp.Compare(f.lives[a].key, f.lives[b].key) })
	return nil
}

// link puts a life among those of its series, by age, unless it is there already.
func (f *found) link(i int32) {
	l := &f.lives[i]
	latest, ok := f.returning[l.id]
	if !ok {
		latest = -1
	}
	next := &latest
	for *next >= 0 && f.lives[*next].key.Serial() > l.key.Serial() {
		next = &f.lives[*next].earlier
	}
	if *next < 0 || f.lives[*next].key != l.key {
		l.earlier, *next = *next, i
	}
	if f.returning == nil {
		f.returning = map[series.SeriesID]int32{}
	}
	f.returning[l.id] = latest
}

// join makes one series of the known ones from start on and their earlier lives.
func (f *found) join(start int) {
	if len(f.returning) == 0 {
		return
	}
	known := f.series[start:]
	f.series = f.series[:start]
	for _, i := range known {
		if _, ok := f.returning[f.lives[i].id]; ok {
			f.link(i)
		} else {
			f.series = append(f.series, i)
		}
	}
	for _, i := range f.returning {
		f.series = append(f.series, i)
	}
}

// Len counts the series.
func (set *Set) Len() int { return len(set.f.series) }

func (set *Set) life(i int) *life { return &set.f.lives[set.f.series[i]] }

// ID is the identity of series i.
func (set *Set) ID(i int) series.SeriesID { return set.life(i).id }

// Labels appends the labels of series i to buf[:0].
func (set *Set) Labels(i int, buf []byte) series.Labels {
	l := set.life(i)
	if l.size > 0 {
		return append(buf[:0], set.f.labels[l.at:][:l.size]...)
	}
	return set.f.view.Labels(buf[:0], index.Doc(l.at))
}

// Close releases the set, after its last use. It may be called again.
func (set *Set) Close() {
	if set.f != nil {
		set.store.release(set.f)
		set.f = nil
	}
}
