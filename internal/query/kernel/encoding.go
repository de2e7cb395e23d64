package kernel

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
)

// EncodedRow is a row whose values are still in the form in which they travel. That is
// far smaller than the row if they seldom change, and it need not be copied out of a reply.
type EncodedRow struct {
	Labels model.Labels
	Column []byte
}

// Encode returns the row with its values encoded.
func (r Row) Encode() EncodedRow {
	return EncodedRow{Labels: r.Labels, Column: appendColumn(nil, r.Values)}
}

// ReadRow reads what AppendRow wrote, for a row of so many steps. It checks the column without decoding it.
func ReadRow(r *codec.Reader, steps int) EncodedRow {
	l := r.Bytes()
	column := *r
	if skipColumn(r, steps); r.Err() != nil {
		return EncodedRow{}
	}
	return EncodedRow{Labels: l, Column: column.Take(column.Len() - r.Len())}
}

// SkipGroup passes over an entry of an Aggregation that HasGroups.
func SkipGroup(r *codec.Reader, steps int) {
	r.Bytes()
	for range r.Count(1) {
		skipColumn(r, steps)
	}
}

func skipColumn(r *codec.Reader, steps int) {
	for steps > 0 {
		n, repeats := readRunHeader(r, steps)
		if n == 0 {
			return
		}
		steps -= n
		if repeats {
			n = 1
		}
		r.Take(8 * n)
	}
}

// Decode fills a row that has the length given to ReadRow.
func (e EncodedRow) Decode(row []float64) { readColumn(codec.NewReader(e.Column), row) }

// AppendRow appends an entry of an Aggregator that keeps every row.
func AppendRow(dst []byte, l model.Labels, row []float64) []byte {
	return appendColumn(codec.AppendBytes(dst, l), row)
}

// appendColumn writes runs: each a length, and either so many values or one that repeats.
func appendColumn(dst []byte, column []float64) []byte {
	// A shorter run would save a few bytes, but each run costs the reader a step that depends on the one before.
	const worthRepeating = 8
	written := 0
	literal := func(end int) {
		if end > written {
			dst = codec.AppendCount(dst, (end-written)<<1)
			at := len(dst)
			dst = slices.Grow(dst, 8*(end-written))[:at+8*(end-written)]
			for i, out := written, dst[at:]; i < end && len(out) >= 8; i, out = i+1, out[8:] {
				binary.LittleEndian.PutUint64(out, math.Float64bits(column[i]))
			}
		}
	}
	same := func(i, j int) bool { return math.Float64bits(column[i]) == math.Float64bits(column[j]) }
	// Any run that is worth repeating spans two of these strides' ends, so most values are never compared.
	const stride = worthRepeating / 2
	for i := 0; i+stride < len(column); i = max(i+stride, written) {
		if !same(i, i+stride) {
			continue
		}
		from, to := i, i+1
		for from > written && same(from-1, i) {
			from--
		}
		for to < len(column) && same(to, i) {
			to++
		}
		if to-from >= worthRepeating {
			literal(from)
			dst = codec.AppendFloat(codec.AppendCount(dst, (to-from)<<1|1), column[i])
			written = to
		}
	}
	literal(len(column))
	return dst
}

// readRunHeader returns the length of a run, or 0 if it is malformed.
func readRunHeader(r *codec.Reader, stepsLeft int) (n int, repeats bool) {
	header := r.Uvarint()
	if header < 2 || header>>1 > uint64(stepsLeft) {
		r.Fail("a run of %d values where %d are left", header>>1, stepsLeft)
		return 0, false
	}
	return int(header >> 1), header&1 == 1
}

func readColumn(r *codec.Reader, column []float64) {
	for len(column) > 0 {
		n, repeats := readRunHeader(r, len(column))
		if n == 0 {
			return
		}
		run := column[:n]
		column = column[n:]
		if repeats {
			Fill(run, r.Float())
		} else if b := r.Take(8 * n); b != nil {
			for i := range run {
				run[i] = math.Float64frombits(binary.LittleEndian.Uint64(b[8*i:]))
			}
		}
	}
}
