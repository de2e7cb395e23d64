package kernel

import (
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/series"
)

// huge is the size of a value from which sums and squares might overflow, and
// the result would depend on the order of the series.
const huge = 1e140

// A reducer keeps a group's state in a few columns, each as long as a row.
type reducer interface {
	// blank returns the value that each column starts with.
	blank() []float64
	add(state, row []float64) error
	merge(state, other []float64)
	// finish leaves the result in the first column.
	finish(state []float64)
}

func reducerFor(op string) reducer {
	switch op {
	case "sum", "avg":
		return summer{mean: op == "avg"}
	case "count", "group":
		return counter{one: op == "group"}
	case "max":
		return extremer{sign: 1}
	case "min":
		return extremer{sign: -1}
	case "stdvar", "stddev":
		return spreader{root: op == "stddev"}
	}
	return nil
}

// groups is the Table that gives one row for each group.
type groups struct {
	Grouping
	reducer
	steps   int
	initial []float64

	states map[string][]float64
	size   int64
	key    series.Labels
	other  []float64
}

func newGroups(f Fold, steps int) *groups {
	r := reducerFor(f.Op)
	return &groups{Grouping: f.Grouping, reducer: r, steps: steps, initial: r.blank(), states: map[string][]float64{}}
}

func (t *groups) state(key series.Labels) []float64 {
	state, ok := t.states[string(key)]
	if !ok {
		state = make([]float64, len(t.initial)*t.steps)
		for i, v := range t.initial {
			if v != 0 {
				Fill(state[i*t.steps:][:t.steps], v)
			}
		}
		t.states[string(key)] = state
		t.size += int64(entryOverhead + len(key) + 8*len(state))
	}
	return state
}

func (t *groups) Add(l series.Labels, row []float64) error {
	t.key = t.Append(t.key[:0], l)
	return t.add(t.state(t.key), row)
}

func (t *groups) AppendTo(dst []byte) []byte {
	dst = slices.Grow(dst, int(t.size))
	for key, state := range t.states {
		dst = codec.AppendString(dst, key)
		for column := range slices.Chunk(state, t.steps) {
			dst = appendColumn(dst, column)
		}
	}
	return dst
}

func (t *groups) Merge(r *codec.Reader) error {
	state := t.state(r.Bytes())
	if t.other == nil {
		t.other = make([]float64, len(state))
	}
	for column := range slices.Chunk(t.other, t.steps) {
		readColumn(r, column)
	}
	t.merge(state, t.other)
	return r.Err()
}

func (t *groups) Rows() []Row {
	rows := make([]Row, 0, len(t.states))
	for key, state := range t.states {
		t.finish(state)
		rows = append(rows, Row{series.Labels(key), state[:t.steps]})
	}
	return Sorted(rows)
}

func (t *groups) Size() int64 { return t.size }

func thirds(state []float64) (a, b, c []float64) {
	n := len(state) / 3
	return state[:n], state[n:][:n], state[2*n:][:n]
}

// summer keeps a sum, what its roundings lost, and a count.
type summer struct{ mean bool }

func (summer) blank() []float64 { return []float64{0, 0, 0} }

func (summer) add(state, row []float64) error {
	sums, losses, counts := thirds(state)
	sums, losses, counts = sums[:len(row)], losses[:len(row)], counts[:len(row)]
	for i, v := range row {
		if !(math.Abs(v) < huge) {
			if !Present(v) {
				continue
			}
			if math.Abs(v) <= math.MaxFloat64 {
				return ErrIrregular
			}
		}
		sum, lost := twoSum(sums[i], v)
		sums[i] = sum
		losses[i] += lost
		counts[i]++
	}
	return nil
}

func (summer) merge(state, other []float64) {
	sums, losses, counts := thirds(state)
	otherSums, otherLosses, otherCounts := thirds(other)
	for i := range sums {
		sum, lost := twoSum(sums[i], otherSums[i])
		sums[i] = sum
		losses[i] += lost + otherLosses[i]
		counts[i] += otherCounts[i]
	}
}

func (s summer) finish(state []float64) {
	sums, losses, counts := thirds(state)
	for i, n := range counts {
		switch {
		case n == 0:
			sums[i] = Absent()
		case math.IsInf(sums[i], 0):
		case s.mean:
			// Split afresh, so that the result does not depend on who added what.
			sum, lost := twoSum(sums[i], losses[i])
			sums[i] = sum/n + lost/n
		default:
			sums[i] += losses[i]
		}
	}
}

type counter struct{ one bool }

func (counter) blank() []float64 { return []float64{0} }

func (counter) add(counts, row []float64) error {
	for i, v := range row {
		if Present(v) {
			counts[i]++
		}
	}
	return nil
}

func (counter) merge(counts, other []float64) {
	for i, n := range other {
		counts[i] += n
	}
}

func (c counter) finish(counts []float64) {
	for i, n := range counts {
		if n == 0 {
			counts[i] = Absent()
		} else if c.one {
			counts[i] = 1
		}
	}
}

// extremer keeps the largest value, or with a negative sign the smallest. Any value beats NaN.
type extremer struct{ sign float64 }

func (extremer) blank() []float64 { return []float64{Absent()} }

func (e extremer) add(best, row []float64) error {
	e.merge(best, row)
	return nil
}

func (e extremer) merge(best, row []float64) {
	for i, v := range row {
		if e.sign*v > e.sign*best[i] || math.IsNaN(best[i]) && Present(v) {
			best[i] = v
		}
	}
}

func (extremer) finish([]float64) {}

// spreader keeps the sum of squared deviations, the mean and a count, by
// Welford's method within a table and Chan's between tables.
type spreader struct{ root bool }

func (spreader) blank() []float64 { return []float64{0, 0, 0} }

func (spreader) add(state, row []float64) error {
	squares, means, counts := thirds(state)
	for i, v := range row {
		if size := math.Abs(v); size >= huge && size <= math.MaxFloat64 {
			return ErrIrregular
		}
		if Present(v) {
			counts[i]++
			off := v - means[i]
			means[i] += off / counts[i]
			squares[i] += off * (v - means[i])
		}
	}
	return nil
}

func (spreader) merge(state, other []float64) {
	squares, means, counts := thirds(state)
	otherSquares, otherMeans, otherCounts := thirds(other)
	for i, n := range otherCounts {
		if n > 0 {
			off, share := otherMeans[i]-means[i], n/(counts[i]+n)
			squares[i] += otherSquares[i] + off*off*counts[i]*share
			means[i] += off * share
			counts[i] += n
		}
	}
}

func (s spreader) finish(state []float64) {
	squares, _, counts := thirds(state)
	for i, n := range counts {
		if squares[i] /= n; n == 0 {
			squares[i] = Absent()
		} else if s.root {
			squares[i] = math.Sqrt(squares[i])
		}
	}
}
