package chunk

import (
	"encoding/binary"
	"slices"
)

// borrowedTimes takes the place of a column's width in a chunk whose times are stored elsewhere. A varint follows, which tells
// the chunk's user where.
const borrowedTimes = 0xff

// AppendTimes appends the column of a chunk's times.
func (e *Encoder) AppendTimes(dst []byte, times []int64) []byte { return e.column.append(dst, times) }

// AppendLender appends what stands for that column if it is stored elsewhere. The chunk must have several points.
func AppendLender(dst []byte, lender int64) []byte {
	return binary.AppendVarint(append(dst, borrowedTimes), lender)
}

// AreTimes reports whether a column of AppendTimes has just these times, given the first.
func (e *Encoder) AreTimes(column []byte, times []int64) bool {
	decoded := slices.Grow(e.column.steps[:0], len(times))[:len(times)]
	e.column.steps = decoded
	r := cursor{data: column}
	readColumn(&r, decoded, times[0])
	return r.at == len(column) && slices.Equal(decoded, times)
}

// lender reads what AppendLender wrote, if that comes next in a chunk of so many points.
func (c *cursor) lender(points int) (lender int64, borrows bool) {
	if points < 2 || c.at >= len(c.data) || c.data[c.at] != borrowedTimes {
		return 0, false
	}
	c.at++
	return c.varint(), true
}

// readTimes is readColumn for times that may be borrowed, from the given column.
func readTimes(r *cursor, times []int64, first int64, borrowed []byte) {
	if _, borrows := r.lender(len(times)); !borrows {
		readColumn(r, times, first)
		return
	}
	column := cursor{data: borrowed}
	if readColumn(&column, times, first); column.at != len(borrowed) {
		r.fail()
	}
}
