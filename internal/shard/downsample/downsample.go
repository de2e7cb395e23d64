// Package downsample picks the few points of each hour from which long-range queries are answered.
//
// Time is divided at boundaries: every full hour, and five minutes before it. From the points between two
// boundaries it keeps the first, the last, the least and the greatest, and both sides of every counter reset and gap.
// It also records how many it left out, since a rate's extrapolation depends on that. A window that begins and ends
// at boundaries therefore has the same rate, count and extremes as before. For any other, an [Estimator] fills in the edges.
//
// docs/formats/block.md gives the layout of a row.
package downsample

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/shard/chunk"
)

const (
	// Resolution is an hour, in milliseconds.
	Resolution = 60 * 60 * 1000
	// shortRange is the commonest range in dashboards, which keep it however far they are zoomed out.
	shortRange = 5 * 60 * 1000

	// A series is downsampled only if that leaves at most one point in minGain.
	minGain = 8
	// A series that falls more often than once in so many points is taken for a gauge, and its falls are not kept.
	pointsPerReset = 64
	// A gap is a time without points that is longer than this, and half as long again as the series' mean interval.
	minGap = 60 * 1000
)

// A Need says what a reader must find in downsampled points.
type Need uint8

// The needs.
const (
	Raw    Need = iota // every point, so downsampled ones will not do
	Values             // the first, last, least and greatest, and the number of points
	Resets             // those, and every fall
)

// IsBoundary reports whether the points up to and including t were downsampled apart from those after it.
func IsBoundary(t int64) bool { return untilBoundary(t) == 0 }

func untilBoundary(t int64) int64 {
	untilHour := (Resolution - t%Resolution) % Resolution
	if untilHour >= shortRange {
		return untilHour - shortRange
	}
	return untilHour
}

// Points are downsampled floats.
type Points struct {
	chunk.Points
	// Skipped counts, for each point, those that were left out just before it.
	Skipped []int64
}

// Truncate keeps the first n points.
func (p *Points) Truncate(n int) {
	p.Keep(0, n)
	p.Skipped = p.Skipped[:n]
}

// An Encoder holds buffers. The zero Encoder is ready.
type Encoder struct {
	chunks chunk.Encoder
	kept   Points
	picks  []int
	buf    []byte
}

// AppendRows downsamples normalized points, and appends the rows, each behind its length.
// It reports false, and appends nothing, if they have histograms or are too sparse to gain from it.
func (e *Encoder) AppendRows(dst []byte, p *chunk.Points) ([]byte, bool) {
	if slices.ContainsFunc(p.H, func(h []byte) bool { return h != nil }) {
		return dst, false
	}
	falls := 0
	for i := 1; i < len(p.V); i++ {
		if p.V[i] < p.V[i-1] {
			falls++
		}
	}
	withResets := falls*pointsPerReset <= p.Len()
	e.kept.Truncate(0)
	for from, to := 0, 0; from < p.Len(); from = to {
		length := uint64(untilBoundary(p.T[from]))
		for to < p.Len() && uint64(p.T[to]-p.T[from]) <= length {
			to++
		}
		previous := -1
		for _, i := range e.pick(p.T[from:to], p.V[from:to], withResets) {
			e.kept.AddFloat(p.T[from+i], p.V[from+i])
			e.kept.Skipped = append(e.kept.Skipped, int64(i-previous-1))
			previous = i
		}
	}
	if e.kept.Len()*minGain > p.Len() {
		return dst, false
	}
	for from, to := 0, 0; from < e.kept.Len(); from = to {
		var encoded []byte
		encoded, to = e.chunks.Append(nil, &e.kept.Points, from, 0)
		e.buf = codec.AppendBytes(codec.AppendBool(e.buf[:0], withResets), encoded)
		for _, n := range e.kept.Skipped[from:to] {
			e.buf = binary.AppendUvarint(e.buf, uint64(n))
		}
		dst = codec.AppendBytes(dst, e.buf)
	}
	return dst, true
}

// pick returns, in order, the positions to keep among the points between two boundaries.
func (e *Encoder) pick(times []int64, values []float64, withResets bool) []int {
	last := len(values) - 1
	picks := append(e.picks[:0], 0, last)
	least := 0
	greatest := 0
	// Some functions see staleness markers and others do not, so no choice among their neighbours would suit all.
	// Nothing can be estimated from an infinity.
	all := slices.ContainsFunc(values, func(v float64) bool { return math.IsNaN(v) || math.IsInf(v, 0) })
	gap := max(minGap, (times[last]-times[0])*3/int64(2*max(last, 1)))
	for i := 1; i <= last; i++ {
		if all || times[i]-times[i-1] > gap || (withResets && values[i] < values[i-1]) {
			picks = append(picks, i-1, i)
		}
		if values[i] < values[least] {
			least = i
		}
		if values[i] > values[greatest] {
			greatest = i
		}
	}
	for _, i := range []int{least, greatest} {
		// The last value can stand for an equal extreme, unless they may be zeros of different signs.
		if values[i] != values[last] || values[i] == 0 {
			picks = append(picks, i)
		}
	}
	slices.Sort(picks)
	e.picks = slices.Compact(picks)
	return e.picks
}

// Decode appends a row's points, if it has any in [minT, maxT]. It reports false if the row does not meet the need.
func Decode(p *Points, row []byte, need Need, minT, maxT int64) (bool, error) {
	r := codec.NewReader(row)
	withResets := r.Bool()
	encoded := r.Bytes()
	if s := chunk.Summarize(encoded, 0); s.MinT > maxT || s.MaxT < minT {
		return true, r.Err()
	}
	if need == Resets && !withResets {
		return false, nil
	}
	if err := chunk.Decode(&p.Points, encoded, 0); err != nil {
		return false, err
	}
	for len(p.Skipped) < p.Len() {
		p.Skipped = append(p.Skipped, int64(r.Uvarint()))
	}
	return true, r.Finish()
}
