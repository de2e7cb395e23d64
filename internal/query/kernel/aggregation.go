package kernel

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/schema"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/ctxsort"
)

// Grouping picks some of a series' labels.
type Grouping struct {
	// Without picks all but Labels and those that describe the metric, such as its name.
	Without bool
	Labels  []string
}

// Append appends the picked labels of l.
func (g Grouping) Append(dst, l model.Labels) model.Labels {
	if !g.Without && len(g.Labels) == 0 {
		return dst
	}
	for name, _, rest, ok := l.Next(); ok; name, _, rest, ok = l.Next() {
		if g.Picks(name) {
			dst = append(dst, l[:len(l)-len(rest)]...)
		}
		l = rest
	}
	return dst
}

// Picks reports whether the grouping keeps a label.
func (g Grouping) Picks(name []byte) bool {
	for _, n := range g.Labels {
		if n == string(name) {
			return !g.Without
		}
	}
	return g.Without && !schema.IsMetadataLabel(string(name))
}

// Aggregation is one of PromQL's aggregations. With no Op it keeps every row as it is.
type Aggregation struct {
	Op string // as PromQL writes it
	Grouping
	K int // of topk, bottomk and limitk
}

// Valid reports whether there is an Aggregator for f.
func (f Aggregation) Valid() bool {
	return f.Op == "" || (f.ranks() && f.K > 0) || (f.Op == CountValues && len(f.Labels) > 0) || reducerFor(f.Op) != nil
}

// Reduces reports whether the result has one row for each group, with only the labels of that.
func (f Aggregation) Reduces() bool { return reducerFor(f.Op) != nil }

func (f Aggregation) ranks() bool { return f.Op == "topk" || f.Op == "bottomk" || f.Op == "limitk" }

// Keeps reports whether rows still have a label as they had it, unless that describes the metric.
func (f Aggregation) Keeps(name string) bool {
	return !f.HasGroups() || (f.Op != CountValues && f.Picks([]byte(name)))
}

// HasGroups reports whether the entries of its Aggregator are groups, and not series.
func (f Aggregation) HasGroups() bool { return f.Op != "" && !f.ranks() }

// An Aggregator applies an Aggregation to rows. A row has the value of one series at each step of the query, or
// [Absent] where it has none. Each node aggregates the series that it stores, and the query merges their states.
//
// Aggregators that were given different rows can be merged in any
// order, with the same result as if one had been given them all. It is not safe for concurrent use. The methods
// that go through all of its groups call their context's Err on the way.
type Aggregator interface {
	// Add takes a row that has a value at one step at least. It keeps neither argument.
	Add(l model.Labels, row []float64) error
	// AppendTo encodes the aggregator's state as entries with no header, so the states of several aggregators can
	// simply be concatenated.
	AppendTo(ctx context.Context, dst []byte) ([]byte, error)
	// Merge takes the next entry of another aggregator's encoding. It may keep parts of the reader's buffer.
	Merge(r *codec.Reader) error
	// Rows returns the result. Groups are in order of labels, an instant topk or bottomk is in order
	// of rank, and rows that were only kept are in the order in which they came.
	Rows(ctx context.Context) ([]Row, error)
	// Size is about the bytes held.
	Size() int64
	// Release, if it is called, lets other aggregators reuse the memory. It spares what the other methods have returned.
	Release()
}

// NewAggregator returns an empty Aggregator for a valid Aggregation.
func NewAggregator(f Aggregation, steps int) Aggregator {
	switch {
	case f.Op == "":
		return &list{steps: steps}
	case f.Op == CountValues:
		return newValueCounts(f, steps)
	case f.ranks():
		return newTopK(f, steps)
	}
	return newGroups(f, steps)
}

// entryOverhead is about what a row or group takes beside its labels and values.
const entryOverhead = 96

// list is the Aggregator that keeps every row.
type list struct {
	steps int
	rows  []Row
	size  int64
}

func (a *list) Add(l model.Labels, row []float64) error {
	a.keep(Row{slices.Clone(l), slices.Clone(row)})
	return nil
}

func (a *list) keep(r Row) {
	a.rows = append(a.rows, r)
	a.size += int64(entryOverhead + len(r.Labels) + 8*a.steps)
}

func (a *list) AppendTo(ctx context.Context, dst []byte) ([]byte, error) {
	for _, r := range a.rows {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		dst = AppendRow(dst, r.Labels, r.Values)
	}
	return dst, nil
}

func (a *list) Merge(r *codec.Reader) error {
	row := Row{Labels: r.Bytes(), Values: make([]float64, a.steps)}
	readColumn(r, row.Values)
	a.keep(row)
	return r.Err()
}

func (a *list) Rows(context.Context) ([]Row, error) { return a.rows, nil }

func (a *list) Size() int64 { return a.size }

func (*list) Release() {}

// Sorted sorts rows by their labels.
func Sorted(ctx context.Context, rows []Row) ([]Row, error) {
	return rows, ctxsort.Func(ctx, rows, func(a, b Row) int { return a.Labels.Compare(b.Labels) })
}
