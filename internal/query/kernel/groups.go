package kernel

import (
	"context"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/codec/simd"
	"github.com/harborlight/tidemark/internal/model"
)

// huge is the size of a value from which sums and squares might overflow, and
// the result would depend on the order of the series.
const huge = 1e140

// maxColumns is more than exact sums of values below huge can need.
const maxColumns = 256

// A reducer keeps a group's state in a few columns, each as long as a row. Those that
// keep exact sums append columns when they need more, so add and merge return the state.
type reducer interface {
	// initialValues returns the value that each column starts with.
	initialValues() []float64
	add(state, row []float64) ([]float64, error)
	merge(state, other []float64, steps int) []float64
	// finish leaves the result in the first column.
	finish(state []float64, steps int)
}

func reducerFor(op string) reducer {
	switch op {
	case "sum", "avg":
		return sumReducer{mean: op == "avg", level: simd.Best()}
	case "count", "group":
		return countReducer{one: op == "group"}
	case "max":
		return minMaxReducer{sign: 1}
	case "min":
		return minMaxReducer{sign: -1}
	case "stdvar", "stddev":
		return varianceReducer{root: op == "stddev"}
	}
	return nil
}

// groups is the Aggregator that gives one row for each group.
type groups struct {
	Grouping
	reducer
	steps   int
	initial []float64

	numbers map[string]int32
	states  [][]float64 // by number
	slabs   slabs
	size    int64
	key     model.Labels
	other   []float64
}

func newGroups(f Aggregation, steps int) *groups {
	r := reducerFor(f.Op)
	return &groups{Grouping: f.Grouping, reducer: r, steps: steps, initial: r.initialValues(), numbers: map[string]int32{}}
}

// Numbered is an Aggregator that can be given a row by the number of its group, which saves looking at its labels.
type Numbered interface {
	Aggregator
	// Number returns that of a series' group, to which a row must then be added.
	Number(l model.Labels) int32
	AddTo(number int32, row []float64) error
}

// numberOf makes a group if it is new.
func (t *groups) numberOf(key model.Labels) int32 {
	number, ok := t.numbers[string(key)]
	if !ok {
		state := t.slabs.take(len(t.initial) * t.steps)
		for i, v := range t.initial {
			if v != 0 {
				Fill(state[i*t.steps:][:t.steps], v)
			}
		}
		number, t.states = int32(len(t.states)), append(t.states, state)
		t.numbers[string(key)] = number
		t.size += int64(entryOverhead + len(key) + 8*len(state))
	}
	return number
}

// update stores a group's state again if it has grown.
func (t *groups) update(number int32, after []float64) {
	if more := len(after) - len(t.states[number]); more > 0 {
		t.states[number] = after
		t.size += int64(8 * more)
	}
}

func (t *groups) Number(l model.Labels) int32 {
	t.key = t.Append(t.key[:0], l)
	return t.numberOf(t.key)
}

func (t *groups) AddTo(number int32, row []float64) error {
	after, err := t.add(t.states[number], row)
	t.update(number, after)
	return err
}

func (t *groups) Add(l model.Labels, row []float64) error { return t.AddTo(t.Number(l), row) }

// mergeOther merges t.other into a group.
func (t *groups) mergeOther(key model.Labels) {
	number := t.numberOf(key)
	t.update(number, t.merge(t.states[number], t.other, t.steps))
}

func (t *groups) AppendTo(ctx context.Context, dst []byte) ([]byte, error) {
	dst = slices.Grow(dst, int(t.size))
	for key, number := range t.numbers {
		state := t.states[number]
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		dst = codec.AppendCount(codec.AppendString(dst, key), len(state)/t.steps)
		for column := range slices.Chunk(state, t.steps) {
			dst = appendColumn(dst, column)
		}
	}
	return dst, nil
}

func (t *groups) Merge(r *codec.Reader) error {
	key := r.Bytes()
	columns := r.Count(1)
	if columns < len(t.initial) || columns > maxColumns {
		r.Fail("a group of %d columns", columns)
		return r.Err()
	}
	t.other = slices.Grow(t.other[:0], columns*t.steps)[:columns*t.steps]
	for column := range slices.Chunk(t.other, t.steps) {
		readColumn(r, column)
	}
	t.mergeOther(key)
	return r.Err()
}

func (t *groups) Rows(ctx context.Context) ([]Row, error) {
	rows := make([]Row, 0, len(t.states))
	for key, number := range t.numbers {
		state := t.states[number]
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		t.finish(state, t.steps)
		rows = append(rows, Row{model.Labels(key), slices.Clone(state[:t.steps])})
	}
	return Sorted(ctx, rows)
}

func (t *groups) Size() int64 { return t.size }

func (t *groups) Release() {
	t.numbers, t.states = nil, nil
	t.slabs.release()
}

// addCounts adds the first column of other to that of state.
func addCounts(state, other []float64, steps int) {
	for i, n := range other[:steps] {
		state[i] += n
	}
}

// sumReducer keeps a count, and then the terms of the exact sum.
type sumReducer struct {
	mean  bool
	level simd.Level
}

func (sumReducer) initialValues() []float64 { return []float64{0, 0, 0} }

func (s sumReducer) add(state, row []float64) ([]float64, error) {
	steps := len(row)
	for i := s.addToTwoTerms(state, row, 0); i < steps; i = s.addToTwoTerms(state, row, i+1) {
		if isHuge(row[i]) {
			return state, ErrNeedsEngine
		}
		state[i]++
		state = addExactly(state, steps+i, steps, row[i])
	}
	return state, nil
}

// addToTwoTerms adds the row's values from step i on. It returns the first step
// at which a value is out of the ordinary or the sum needs a third term.
func (s sumReducer) addToTwoTerms(state, row []float64, i int) int {
	steps := len(row)
	counts := state[:steps]
	firsts := state[steps:][:steps]
	seconds := state[2*steps:][:steps]
	for i = addVectors(s.level, counts, firsts, seconds, row, i); uint(i) < uint(steps); i++ {
		v := row[i]
		if !(math.Abs(v) < huge) {
			if Present(v) {
				return i
			}
			continue
		}
		first, lost := twoSum(firsts[i], v)
		second := seconds[i] + lost
		if second-lost != seconds[i] || second-seconds[i] != lost {
			return i
		}
		firsts[i] = first
		seconds[i] = second
		counts[i]++
	}
	return i
}

func isHuge(v float64) bool { return math.Abs(v) >= huge && !math.IsInf(v, 0) }

func (sumReducer) merge(state, other []float64, steps int) []float64 {
	addCounts(state, other, steps)
	for terms := range slices.Chunk(other[steps:], steps) {
		for i := mergeIntoTwoTerms(state, terms, 0); i < steps; i = mergeIntoTwoTerms(state, terms, i+1) {
			state = addExactly(state, steps+i, steps, terms[i])
		}
	}
	return state
}

// mergeIntoTwoTerms is addToTwoTerms for terms of another sum, which are not counted and are never absent.
func mergeIntoTwoTerms(state, terms []float64, i int) int {
	steps := len(terms)
	firsts := state[steps:][:steps]
	seconds := state[2*steps:][:steps]
	for ; uint(i) < uint(steps); i++ {
		first, lost := twoSum(firsts[i], terms[i])
		second := seconds[i] + lost
		if second-lost != seconds[i] || second-seconds[i] != lost {
			return i
		}
		firsts[i] = first
		seconds[i] = second
	}
	return i
}

func (s sumReducer) finish(state []float64, steps int) {
	var buffer [maxColumns]float64
	twoTerms := len(state) == 3*steps && !s.mean
	for i, n := range state[:steps] {
		if twoTerms && n > 0 {
			state[i] = state[steps+i] + state[2*steps+i] // The processor rounds the sum of two floats as round would.
			continue
		}
		sum, rest := round(appendTerms(buffer[:0], state, steps+i, steps))
		switch {
		case n == 0:
			state[i] = Absent()
		case s.mean:
			lost, _ := round(rest)
			state[i] = sum/n + lost/n
		default:
			state[i] = sum
		}
	}
}

type countReducer struct{ one bool }

func (countReducer) initialValues() []float64 { return []float64{0} }

func (countReducer) add(counts, row []float64) ([]float64, error) {
	for i, v := range row {
		if Present(v) {
			counts[i]++
		}
	}
	return counts, nil
}

func (countReducer) merge(counts, other []float64, steps int) []float64 {
	addCounts(counts, other, steps)
	return counts
}

func (c countReducer) finish(counts []float64, _ int) {
	for i, n := range counts {
		if n == 0 {
			counts[i] = Absent()
		} else if c.one {
			counts[i] = 1
		}
	}
}

// minMaxReducer keeps the largest value, or with a negative sign the smallest. Any
// value beats NaN, and zero counts as larger than negative zero.
type minMaxReducer struct{ sign float64 }

func (minMaxReducer) initialValues() []float64 { return []float64{Absent()} }

func (e minMaxReducer) add(best, row []float64) ([]float64, error) {
	return e.merge(best, row, len(row)), nil
}

func (e minMaxReducer) merge(best, row []float64, steps int) []float64 {
	for i, v := range row[:steps] {
		score := e.sign * v
		rival := e.sign * best[i]
		if score > rival || (score == rival && !math.Signbit(score)) || (math.IsNaN(rival) && Present(v)) {
			best[i] = v
		}
	}
	return best
}

func (minMaxReducer) finish([]float64, int) {}

// varianceReducer keeps a count, and then in alternate columns the terms of two exact sums: of the
// values and of their squares. Because they are exact, their difference loses no digits.
type varianceReducer struct{ root bool }

func (varianceReducer) initialValues() []float64 { return []float64{0, 0, 0} }

func (varianceReducer) add(state, row []float64) ([]float64, error) {
	steps := len(row)
	for i, v := range row {
		if isHuge(v) {
			return state, ErrNeedsEngine
		}
		if Present(v) {
			square, lost := twoProduct(v, v)
			state[i]++
			state = addExactly(state, steps+i, 2*steps, v)
			state = addExactly(state, 2*steps+i, 2*steps, square)
			state = addExactly(state, 2*steps+i, 2*steps, lost)
		}
	}
	return state, nil
}

func (varianceReducer) merge(state, other []float64, steps int) []float64 {
	addCounts(state, other, steps)
	for terms := range slices.Chunk(other[steps:], 2*steps) {
		for i, v := range terms {
			if v != 0 {
				state = addExactly(state, steps+i, 2*steps, v)
			}
		}
	}
	return state
}

func (s varianceReducer) finish(state []float64, steps int) {
	var values, squares [maxColumns]float64
	for i, n := range state[:steps] {
		if n == 0 {
			state[i] = Absent()
			continue
		}
		state[i] = variance(n, appendTerms(values[:0], state, steps+i, 2*steps), appendTerms(squares[:0], state, 2*steps+i, 2*steps))
		if s.root {
			state[i] = math.Sqrt(state[i])
		}
	}
}

// variance takes the terms of the sums of n values and of their squares, and overwrites them.
func variance(n float64, values, squares []float64) float64 {
	sum, values := round(values)
	low, _ := round(values)
	// The terms add up to n times the sum of the squares, less the square of the sum.
	var terms [12]float64
	terms[0], terms[1] = twoProduct(-sum, sum)
	terms[2], terms[3] = twoProduct(-2*sum, low)
	terms[4], terms[5] = twoProduct(-low, low)
	for i := 6; i < len(terms); i += 2 {
		var part float64
		part, squares = round(squares)
		terms[i], terms[i+1] = twoProduct(n, part)
	}
	if math.IsInf(sum, 0) {
		return math.NaN()
	}
	scaled, _ := round(terms[:])
	return max(0, scaled) / (n * n)
}
