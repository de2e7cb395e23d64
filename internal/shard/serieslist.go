package shard

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/chunkfile"
	"github.com/harborlight/tidemark/internal/shard/diskindex"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// A seriesList holds one tenant's series while its part of some blocks is written.
type seriesList struct {
	// series begins with those that are in memory, in order of key. A partition may have millions, so their labels are
	// left in the view, and they are not in positions.
	series    []listedSeries
	inMemory  int
	view      index.View
	positions map[seriestable.Key]int
	labels    model.Labels

	// The labels of the other series are copied into the list. Whenever those come to maxListedLabelBytes, they are moved
	// to a temporary table. The series from held on still have theirs.
	held, heldBytes int
	scratch         diskindex.Scratch
	spilled         []spilledLabels
	cursor          table.Cursor
}

// maxListedLabelBytes bounds a seriesList's copies of labels. One series may have a quarter of a megabyte of them.
const maxListedLabelBytes = 16 << 20

type spilledLabels struct {
	table  *table.Table
	remove func()
}

func (l *seriesList) close() {
	l.view.Close()
	for _, s := range l.spilled {
		s.remove()
	}
}

type listedSeries struct {
	diskindex.Series
	slot uint32 // in the series table, if it is still there
	// If Labels is nil, they are in the list's spilled[spill-1]. If spill is 0 too, they are at doc in the list's view.
	doc   index.Doc
	spill int
	// deleted are the tombstones that match it, while it is being read.
	deleted tombstones
}

func (l *seriesList) sort() {
	slices.SortFunc(l.series, func(x, y listedSeries) int { return cmp.Compare(x.Key, y.Key) })
}

func findListed(sorted []listedSeries, key seriestable.Key) (int, bool) {
	return sort.Find(len(sorted), func(i int) int { return cmp.Compare(key, sorted[i].Key) })
}

// labelsOf is for a series of a list that has been sorted. The result is valid until the next call.
func (l *seriesList) labelsOf(key seriestable.Key) (model.Labels, error) {
	i, _ := findListed(l.series, key)
	s := &l.series[i]
	switch {
	case s.Labels != nil:
		return s.Labels, nil
	case s.spill == 0:
		l.labels = l.view.Labels(l.labels[:0], s.doc)
		return l.labels, nil
	}
	row := chunkfile.KeyOf(0, key)
	l.cursor.Use(l.spilled[s.spill-1].table)
	if !l.cursor.Seek(row[:]) || !bytes.Equal(l.cursor.Key(), row[:]) {
		return nil, cmp.Or(l.cursor.Err(), errors.New("a temporary file has lost the labels of a series"))
	}
	return l.cursor.Value(), nil
}

func (l *seriesList) add(s diskindex.Series) error {
	i, ok := l.positions[s.Key]
	if !ok {
		i, ok = findListed(l.series[:l.inMemory], s.Key)
	}
	if ok {
		l.series[i].Lifetime = l.series[i].Lifetime.Union(s.Lifetime)
		return nil
	}
	s.Labels = slices.Clone(s.Labels)
	l.positions[s.Key] = len(l.series)
	l.series = append(l.series, listedSeries{Series: s})
	l.heldBytes += len(s.Labels)
	if l.heldBytes < maxListedLabelBytes {
		return nil
	}
	return l.spillLabels()
}

func (l *seriesList) spillLabels() error {
	var held []*listedSeries
	for i := max(l.held, l.inMemory); i < len(l.series); i++ {
		held = append(held, &l.series[i])
	}
	slices.SortFunc(held, func(x, y *listedSeries) int { return cmp.Compare(x.Key, y.Key) })
	t, remove, err := l.scratch(func(w *table.Writer) error {
		for _, s := range held {
			row := chunkfile.KeyOf(0, s.Key)
			w.Add(row[:], s.Labels)
		}
		return nil
	})
	if err != nil {
		return withoutDamage(err)
	}
	l.spilled = append(l.spilled, spilledLabels{t, remove})
	for _, s := range held {
		s.Labels = nil
		s.spill = len(l.spilled)
	}
	l.held = len(l.series)
	l.heldBytes = 0
	return nil
}

// addFrom adds all that an on-disk index has of a tenant.
func (l *seriesList) addFrom(ctx context.Context, index *table.Table, tenant uint32) error {
	return diskindex.All(ctx, index, tenant, func(s diskindex.Series) error {
		return cmp.Or(l.add(s), ctx.Err())
	})
}

// scratchTable is a diskindex.Scratch. The table lies among the blocks that are not yet published, and no list ever names it.
func (c *compaction) scratchTable(fill func(*table.Writer) error) (_ *table.Table, remove func(), _ error) {
	out, err := c.blocks.Create(c.next.NewName())
	if err != nil {
		return nil, nil, err
	}
	w := table.NewWriter(out, diskindex.Format())
	var sum uint32
	err = fill(w)
	if err == nil {
		sum, err = w.End()
	}
	if err != nil {
		out.Abort()
		return nil, nil, err
	}
	b, err := out.Finish()
	if err != nil {
		return nil, nil, err
	}
	t, err := table.OpenReader(b.Name, b, b.Size, sum)
	if err != nil {
		b.Release()
		return nil, nil, err
	}
	return t, b.Release, nil
}

// withoutDamage is for the errors of temporary tables. A bad one fails the attempt, but says nothing against the replica's own files.
func withoutDamage(err error) error {
	if errors.Is(err, ErrDamaged) {
		return fmt.Errorf("reading a temporary file: %v", err)
	}
	return err
}
