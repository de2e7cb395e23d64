package resultcache

import (
	"context"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/util/annotations"

	"github.com/harborlight/tidemark/internal/query/kernel"
)

// An Entry is a complete answer.
type Entry struct {
	// Time is on the partitions' clocks. The answer has every change that is dated before it.
	Time int64
	// Settled is the timestamp before which points are not expected to change after Time. It is only a guess.
	Settled int64

	grid        kernel.Grid
	rows        []kernel.Row // in order of labels
	annotations []string
	bytes       int64
}

// NewEntry copies an answer whose rows are in order of labels.
func NewEntry(ctx context.Context, g kernel.Grid, rows []kernel.Row, notes annotations.Annotations) (*Entry, error) {
	const entryOverhead, rowOverhead = 512, 64
	e := &Entry{grid: g, rows: make([]kernel.Row, len(rows)), annotations: slices.Collect(maps.Keys(notes)), bytes: entryOverhead}
	for i, r := range rows {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		e.rows[i] = kernel.Row{Labels: slices.Clone(r.Labels), Values: slices.Clone(r.Values)}
		e.bytes += int64(rowOverhead + len(r.Labels) + 8*len(r.Values))
	}
	for _, text := range e.annotations {
		e.bytes += int64(len(text))
	}
	return e, nil
}

// Bytes implements Sized.
func (e *Entry) Bytes() int64 { return e.bytes }

// Rows counts the entry's rows.
func (e *Entry) Rows() int { return len(e.rows) }

// Reusable returns how many of a grid's first steps the entry has before it is Settled. The last step is never among
// them, since it takes a call to the nodes in any case to learn what has changed.
func (e *Entry) Reusable(g kernel.Grid) int {
	if g.Step != e.grid.Step || g.Start < e.grid.Start || (g.Start-e.grid.Start)%g.Step != 0 || e.Settled <= g.Start {
		return 0
	}
	last := min(e.grid.At(e.grid.Count-1), e.Settled-1)
	if last < g.Start {
		return 0
	}
	return int(min((last-g.Start)/g.Step+1, int64(g.Count-1)))
}

// AnnotationsAreAmong reports whether the entry adds nothing to the annotations of the newest steps. If it does, they
// may belong to steps that are no longer asked for, and there is no telling.
func (e *Entry) AnnotationsAreAmong(notes annotations.Annotations) bool {
	return !slices.ContainsFunc(e.annotations, func(text string) bool { return notes[text] == nil })
}

// Splice returns the rows of a whole grid, given how many of its steps to reuse and the rows of the others. Both the
// argument and the result are in order of labels.
func (e *Entry) Splice(ctx context.Context, g kernel.Grid, reused int, newest []kernel.Row) ([]kernel.Row, error) {
	first := int((g.Start - e.grid.Start) / g.Step)
	rows := make([]kernel.Row, 0, len(e.rows))
	for old := e.rows; len(old)+len(newest) > 0; {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		row := kernel.Row{Values: make([]float64, g.Count)}
		kernel.Fill(row.Values, kernel.Absent())
		order := compareFirst(old, newest)
		if order <= 0 {
			row.Labels = old[0].Labels
			copy(row.Values[:reused], old[0].Values[first:])
			old = old[1:]
		}
		if order >= 0 {
			row.Labels = newest[0].Labels
			copy(row.Values[reused:], newest[0].Values)
			newest = newest[1:]
		}
		if !kernel.Empty(row.Values) {
			rows = append(rows, row)
		}
	}
	return rows, nil
}

// compareFirst compares the first rows of two lists. An empty list comes last.
func compareFirst(a, b []kernel.Row) int {
	if len(a) == 0 || len(b) == 0 {
		return len(b) - len(a)
	}
	return a[0].Labels.Compare(b[0].Labels)
}
