package kernel

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
)

// A Stretch is the encoded groups of an Aggregation that Reduces, over the steps of a grid.
type Stretch struct {
	Grid    Grid
	Entries [][]byte
}

// Splice returns the encoded groups over a grid. They are as in older for the steps before newer's first, and as in newer from
// there on. All three grids have steps at the same times. grow is told of the memory that it takes, and may refuse it.
func Splice(ctx context.Context, a Aggregation, g Grid, older, newer Stretch, grow func(bytes int64) error) ([]byte, error) {
	t := newGroups(a, g.Count)
	defer t.Release()
	seam := int(min(max((newer.Grid.Start-g.Start)/g.Step, 0), int64(g.Count)))
	if err := t.mergeSteps(ctx, older, int((older.Grid.Start-g.Start)/g.Step), 0, seam, grow); err != nil {
		return nil, err
	}
	if err := t.mergeSteps(ctx, newer, int((newer.Grid.Start-g.Start)/g.Step), seam, g.Count, grow); err != nil {
		return nil, err
	}
	return t.AppendTo(ctx, nil)
}

// mergeSteps merges, into the steps from one up to another, those of a stretch whose first is the step at.
func (t *groups) mergeSteps(ctx context.Context, s Stretch, at, from, to int, grow func(int64) error) error {
	from, to = max(from, at), min(to, at+s.Grid.Count)
	if from >= to {
		return nil
	}
	column := make([]float64, s.Grid.Count)
	// The first column alone tells whether any series of a group had a value.
	isUsed := func(v float64) bool { return math.Float64bits(v) != math.Float64bits(t.initial[0]) }
	for _, entries := range s.Entries {
		for r := codec.NewReader(entries); r.Len() > 0; {
			key, columns := r.Bytes(), r.Count(1)
			t.other = slices.Grow(t.other[:0], columns*t.steps)[:columns*t.steps]
			clear(t.other)
			Fill(t.other[:t.steps], t.initial[0])
			for other := range slices.Chunk(t.other, t.steps) {
				readColumn(r, column)
				copy(other[from:to], column[from-at:])
			}
			if err := r.Err(); err != nil {
				return err
			}
			size := t.size
			if slices.ContainsFunc(t.other[from:to], isUsed) {
				t.mergeOther(key)
			}
			if err := cmp.Or(grow(2*(t.size-size)), ctx.Err()); err != nil {
				return err
			}
		}
	}
	return nil
}
