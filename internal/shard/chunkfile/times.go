package chunkfile

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// A target's series have the same timestamps, but lie far apart in a file, which goes by metric. So a Writer remembers the
// columns of times that it has encoded. In a block, a chunk whose column has been seen before borrows it: the column is
// stored once more, in a row named after the chunk that had it first. Those rows are in order of serial number, as the
// series of any one metric are, so a query reads through them once.

const (
	// maxRememberedBytes bounds a Writer's memory. A tenant's further columns are not shared.
	maxRememberedBytes = 32 << 20
	bytesPerColumn     = 96
	// A column of fewer points is quickly encoded again.
	minRememberedPoints = 8
	maxKeptPoints       = 32
	// A shorter column, as that of times without jitter is, is not worth another page to a reader.
	minLentBytes = 12
)

// knownTimes are the columns of one tenant.
type knownTimes struct {
	numbers map[timesSummary]int
	columns []timesColumn
	bytes   []byte
	short   []int64
	lent    map[chunkName]int // numbers of columns
}

type timesSummary struct{ first, sum int64 }

// A chunkName tells a tenant's chunks apart, by their series' serial number and their first time.
type chunkName struct {
	serial uint64
	first  int64
}

type timesColumn struct {
	chunkName     // the first that had it
	from, to  int // in bytes
	// times are kept, in short, if they are few. They are compared more quickly than the column is decoded.
	times []int64
}

func serialOf(key []byte) uint64 { return seriestable.Key(binary.BigEndian.Uint64(key[5:])).Serial() }

func appendTimesKey(dst []byte, tenant uint32, name chunkName) []byte {
	dst = binary.BigEndian.AppendUint64(append(table.AppendTenant(dst, tenant), table.TimesRow), name.serial)
	return binary.BigEndian.AppendUint64(dst, uint64(name.first)^1<<63)
}

// appendTimes is the encoder's way to write the times of a chunk of the series w.serial.
func (w *Writer) appendTimes(dst []byte, times []int64) []byte {
	if len(times) < minRememberedPoints {
		return w.encoder.AppendTimes(dst, times)
	}
	known, summary := &w.times, timesSummary{first: times[0]}
	for _, t := range times {
		summary.sum += t
	}
	if number, ok := known.numbers[summary]; ok {
		c := &known.columns[number]
		switch column := known.bytes[c.from:c.to]; {
		case !slices.Equal(c.times, times) && !w.encoder.AreTimes(column, times):
		case w.table.IsCompact() && len(column) >= minLentBytes && known.lend(number):
			return chunk.AppendLender(dst, int64(c.serial-w.serial))
		default:
			return append(dst, column...)
		}
	}
	start := len(dst)
	dst = w.encoder.AppendTimes(dst, times)
	known.add(summary, w.serial, times, dst[start:])
	return dst
}

func (k *knownTimes) add(summary timesSummary, serial uint64, times []int64, column []byte) {
	if len(k.bytes)+8*len(k.short)+len(k.columns)*bytesPerColumn >= maxRememberedBytes {
		return
	}
	if k.numbers == nil {
		k.numbers, k.lent = map[timesSummary]int{}, map[chunkName]int{}
	}
	k.numbers[summary] = len(k.columns)
	c := timesColumn{chunkName: chunkName{serial, summary.first}, from: len(k.bytes), to: len(k.bytes) + len(column)}
	if len(times) <= maxKeptPoints {
		k.short = append(k.short, times...)
		c.times = k.short[len(k.short)-len(times):]
	}
	k.columns = append(k.columns, c)
	k.bytes = append(k.bytes, column...)
}

// lend gives a column a row, unless another has one of that name.
func (k *knownTimes) lend(number int) bool {
	name := k.columns[number].chunkName
	other, isTaken := k.lent[name]
	if !isTaken {
		k.lent[name] = number
	}
	return !isTaken || other == number
}

// EndTenant writes the columns that the last tenant's chunks have borrowed. A compact table needs it after each tenant, once
// all that tenant's rows of lower kinds have been added.
func (w *Writer) EndTenant() {
	known := &w.times
	byKey := func(a, b chunkName) int {
		return cmp.Or(cmp.Compare(a.serial, b.serial), cmp.Compare(a.first, b.first))
	}
	for _, name := range slices.SortedFunc(maps.Keys(known.lent), byKey) {
		c := known.columns[known.lent[name]]
		w.buf = appendTimesKey(w.buf[:0], w.tenant, name)
		w.table.Add(w.buf, known.bytes[c.from:c.to])
	}
	*known = knownTimes{columns: known.columns[:0], bytes: known.bytes[:0], short: known.short[:0]}
}

// decode appends the points of the chunk at a cursor, given its summary.
func decode(p *chunk.Points, c *table.Cursor, s *chunk.Summary, baseTime int64) (err error) {
	var times []byte
	if s.Borrows {
		lender := chunkName{serialOf(c.Key()) + uint64(s.Lender), s.MinT}
		times, err = c.Referred(appendTimesKey(make([]byte, 0, 24), c.Tenant(), lender))
		if err != nil {
			return err
		}
	}
	if err := chunk.DecodeWith(p, c.Value(), baseTime, times); err != nil {
		c.Fail(err)
	}
	return c.Err()
}
