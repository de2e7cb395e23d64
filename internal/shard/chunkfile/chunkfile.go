// Package chunkfile keeps points on disk. A chunk file is a table with a row for each
// chunk, under the key of its tenant and series.
//
// Within a chunk file a series' chunks are in order of time and do not overlap.
// Between chunk files anything goes; a shard keeps its chunk files in the order of the log,
// so where two disagree about a timestamp the earlier chunk file is right.
package chunkfile

import (
	"bytes"
	"encoding/binary"

	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// Format has small pages, since a query may want one series from each.
func Format() table.Format { return table.Format{PageBytes: 4 << 10} }

// A Key is a series' place in any chunk file of its shard.
type Key [13]byte

// KeyOf returns the place of a series.
func KeyOf(tenant uint32, series seriestable.Key) (k Key) {
	binary.BigEndian.AppendUint64(append(table.AppendTenant(k[:0], tenant), table.ChunkRow), uint64(series))
	return k
}

// A Writer fills a table with chunks.
type Writer struct {
	table    *table.Writer
	encoder  chunk.Encoder
	buf      []byte
	baseTime int64
	begun    bool
	times    knownTimes
	// These are of the series that is being added.
	tenant uint32
	serial uint64
}

// NewWriter writes to an empty table. If that is compact, chunks may borrow their times. The Writer then needs EndTenant, and
// Merge cannot read the result.
func NewWriter(t *table.Writer) *Writer {
	w := &Writer{table: t}
	w.encoder.Times = w.appendTimes
	return w
}

// Add appends normalized points. They follow, by key and then by time, all that were added before.
func (w *Writer) Add(key []byte, p *chunk.Points) {
	if tenant := binary.BigEndian.Uint32(key); tenant != w.tenant {
		w.EndTenant()
		w.tenant = tenant
	}
	w.serial = serialOf(key)
	for from, to := 0, 0; from < p.Len(); from = to {
		w.buf, to = w.encoder.Append(w.buf[:0], p, from, w.baseTimeFor(p.T[from]))
		w.table.Add(key, w.buf)
		w.table.Extend(uint64(to-from), p.T[from], p.T[to-1])
	}
}

// addChunk is Add for a chunk of another chunk file.
func (w *Writer) addChunk(key, data []byte, baseTime int64) {
	s := chunk.Summarize(data, baseTime)
	w.buf = chunk.Rebase(w.buf[:0], data, baseTime, w.baseTimeFor(s.MinT))
	w.table.Add(key, w.buf)
	w.table.Extend(uint64(s.Points), s.MinT, s.MaxT)
}

// baseTimeFor makes the chunk file's first timestamp its base time.
func (w *Writer) baseTimeFor(t int64) int64 {
	if !w.begun {
		w.baseTime, w.begun = t, true
		w.table.SetBaseTime(t)
	}
	return w.baseTime
}

// Read appends to p those chunks of a series that have points in [minT, maxT].
// It turns c to the chunk file, and is fastest when c last read the series before.
func Read(p *chunk.Points, c *table.Cursor, file *table.Table, key []byte, minT, maxT int64) error {
	c.Use(file)
	for ok := c.Seek(key) && bytes.Equal(c.Key(), key); ok; ok = c.NextOfKey(key) {
		s := chunk.Summarize(c.Value(), file.BaseTime())
		if s.MinT <= maxT && s.MaxT >= minT {
			known := len(p.H)
			if err := decode(p, c, &s, file.BaseTime()); err != nil {
				return err
			}
			if err := p.Meter.Add(int(s.Points), p.HistogramBytes(known)); err != nil {
				return err
			}
		}
		if s.MaxT >= maxT {
			break
		}
	}
	return c.Err()
}
