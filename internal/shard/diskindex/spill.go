package diskindex

import (
	"bytes"
	"cmp"
	"context"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// runsPerMerge bounds the runs that are read at once, for each level.
const runsPerMerge = 16

// Scratch makes a temporary table of the rows that fill adds, which are at least one. The caller must remove it.
type Scratch func(fill func(*table.Writer) error) (_ *table.Table, remove func(), _ error)

// A SpillingWriter writes the index of one tenant's series in bounded memory, whatever their labels. It is an external
// sort: postings that do not fit go to temporary tables, called runs, which are merged at the end. It must be closed.
type SpillingWriter struct {
	writer  *Writer
	scratch Scratch
	runs    []run // in falling order of level
}

type run struct {
	table  *table.Table
	remove func()
	// level counts the merges that its rows have been through.
	level int
}

// NewSpillingWriter adds to a table that has no index rows of the tenant yet. If the table is compact, so is the index.
func NewSpillingWriter(t *table.Writer, scratch Scratch) *SpillingWriter {
	w := &SpillingWriter{writer: NewWriter(t), scratch: scratch}
	if t.IsCompact() {
		w.writer.targets = &targets{serials: map[uint64]uint64{}, labels: map[uint64]model.Labels{}}
	}
	return w
}

// Add appends a series. They must come in order of key.
func (w *SpillingWriter) Add(ctx context.Context, tenant uint32, s Series) error {
	if w.writer.Full() {
		if err := w.spill(ctx); err != nil {
			return err
		}
	}
	w.writer.Add(tenant, s)
	return nil
}

// Flush must follow the last Add.
func (w *SpillingWriter) Flush(ctx context.Context) error {
	if len(w.runs) == 0 {
		w.writer.Flush()
		return nil
	}
	if err := w.spill(ctx); err != nil {
		return err
	}
	return mergeRuns(ctx, w.writer.table, w.runs)
}

// AddTargets must follow Flush, once the tenant's rows of all lower kinds have been added.
func (w *SpillingWriter) AddTargets() {
	if w.writer.targets != nil {
		w.writer.targets.addRows(w.writer.table, w.writer.tenant)
	}
}

// Close removes the runs.
func (w *SpillingWriter) Close() { w.removeFrom(0) }

func (w *SpillingWriter) removeFrom(first int) {
	for _, r := range w.runs[first:] {
		r.remove()
	}
	w.runs = w.runs[:first]
}

func (w *SpillingWriter) spill(ctx context.Context) error {
	t, remove, err := w.scratch(func(t *table.Writer) error {
		w.writer.flushTo(t)
		return nil
	})
	for level := 0; err == nil; level++ {
		w.runs = append(w.runs, run{t, remove, level})
		first := len(w.runs) - runsPerMerge
		if first < 0 || w.runs[first].level != level {
			break
		}
		t, remove, err = w.scratch(func(t *table.Writer) error { return mergeRuns(ctx, t, w.runs[first:]) })
		w.removeFrom(first)
	}
	return err
}

// mergeRuns makes one row of a label that is in several runs. A posting is only ever in one.
func mergeRuns(ctx context.Context, to *table.Writer, runs []run) error {
	cursors := make([]table.Cursor, len(runs))
	for i, r := range runs {
		cursors[i].Use(r.table)
		cursors[i].Seek(nil)
	}
	var lowest []*table.Cursor
	var value []byte
	for to.Err() == nil && ctx.Err() == nil {
		lowest = lowest[:0]
		for i := range cursors {
			switch c := &cursors[i]; {
			case c.Err() != nil:
				return c.Err()
			case !c.Valid():
			case len(lowest) == 0 || bytes.Compare(c.Key(), lowest[0].Key()) < 0:
				lowest = append(lowest[:0], c)
			case bytes.Equal(c.Key(), lowest[0].Key()):
				lowest = append(lowest, c)
			}
		}
		if len(lowest) == 0 {
			break
		}
		value = append(value[:0], lowest[0].Value()...)
		if len(lowest) > 1 {
			value = appendLifetime(value[:0], unionOfLifetimes(lowest))
		}
		to.Add(lowest[0].Key(), value)
		for _, c := range lowest {
			c.Next()
		}
	}
	return cmp.Or(to.Err(), ctx.Err())
}

func unionOfLifetimes(labelRows []*table.Cursor) seriestable.Lifetime {
	union := seriestable.EmptyLifetime()
	for _, c := range labelRows {
		r := codec.NewReader(c.Value())
		union = union.Union(seriestable.Lifetime{First: int32(r.Varint()), Last: int32(r.Varint())})
	}
	return union
}
