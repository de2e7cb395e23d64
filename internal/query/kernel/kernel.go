// Package kernel is PromQL's arithmetic on floats, as tight loops over rows.
//
// A row is one series' value at every step of a query. A Window turns points into a row, Ops change the row in
// place, and an Aggregator combines rows into groups. A node runs all three on one series before it reads the
// next, in buffers that stay in the processor's cache, and sends only the aggregator's state.
//
// Invariants:
//   - A value at one step never depends on the other steps, so a graph and a rule agree to the bit.
//   - Each series' values are those of Prometheus's engine, also to the bit.
//   - Sums over several series are exact until they are rounded at the end, so they do not depend on where the
//     series are stored.
//   - Where a kernel cannot keep these cheaply, it returns ErrNeedsEngine, and Prometheus's engine answers the
//     query.
package kernel

import (
	"errors"
	"math"

	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/model"
)

// ErrNeedsEngine says that the data is of a kind that only Prometheus's engine handles.
var ErrNeedsEngine = errors.New("the data needs the general engine")

// MaxSteps bounds the length of a row.
const MaxSteps = 100_000

// Grid is the times of a row's values.
type Grid struct {
	Start, Step int64
	Count       int
}

// At is the time of step i.
func (g Grid) At(i int) int64 { return g.Start + int64(i)*g.Step }

// Valid reports whether a row can have so many steps.
func (g Grid) Valid() bool { return g.Count > 0 && g.Count <= MaxSteps }

// Absent stands in a row where a series has no value. It is Prometheus's
// staleness marker, which means the same, and which no arithmetic produces.
func Absent() float64 { return math.Float64frombits(value.StaleNaN) }

// Present reports whether v is a value, which may be NaN.
func Present(v float64) bool { return math.Float64bits(v) != value.StaleNaN }

// Row is a labelled row.
type Row struct {
	Labels model.Labels
	Values []float64
}

// Empty reports whether a row has no value at any step.
func Empty(row []float64) bool {
	for _, v := range row {
		if Present(v) {
			return false
		}
	}
	return true
}

// Fill sets every value of a row.
func Fill(row []float64, v float64) {
	// Beyond so many values, copying those that are set is quicker than setting more.
	const singly = 32
	for i := range row[:min(len(row), singly)] {
		row[i] = v
	}
	for n := singly; n < len(row); n *= 2 {
		copy(row[n:], row[:n])
	}
}

// Overlay copies values into a row, and reports whether it had none at their steps.
func Overlay(row, values []float64) (apart bool) {
	apart = true
	for i, v := range values {
		if Present(v) {
			apart = apart && !Present(row[i])
			row[i] = v
		}
	}
	return apart
}
