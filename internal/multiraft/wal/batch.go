package wal

import (
	"encoding/binary"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
)

const (
	magic        = "TWL"
	version      = 1
	batchHeader  = 12 // magic, version, length of the records, checksum
	recordHeader = 8  // length, checksum
)

// checksum is seeded with the place of the bytes, so that they are bad anywhere else.
func checksum(at Offset, data []byte) uint32 {
	return codec.Checksum(uint32(at)^uint32(at>>32), data)
}

// Batch is a run of records that become durable together.
type Batch struct {
	start        Offset
	opensSegment bool
	buf          []byte
	sealed       bool
	written      int
}

// NewBatch starts the batch that follows the one that ends at start. It takes
// over buf, which may be nil.
func NewBatch(start Offset, buf []byte) *Batch {
	return &Batch{start: start, buf: slices.Grow(buf[:0], batchHeader)[:batchHeader]}
}

// OpenSegment makes the batch the first of a new segment.
func (b *Batch) OpenSegment() { b.opensSegment = true }

// Add adds the record that encode appends to its argument. It must not be empty.
func (b *Batch) Add(encode func(dst []byte) []byte) Ref {
	at, from := b.End(), len(b.buf)
	b.buf = encode(binary.LittleEndian.AppendUint64(b.buf, 0))
	size := len(b.buf) - from
	binary.LittleEndian.PutUint32(b.buf[from:], uint32(size-recordHeader))
	return Ref{At: at, Size: uint32(size)}
}

// Start returns where the batch begins in the stream.
func (b *Batch) Start() Offset { return b.start }

// End returns where the batch ends so far.
func (b *Batch) End() Offset { return b.start + Offset(len(b.buf)) }

// Empty reports whether the batch has no records.
func (b *Batch) Empty() bool { return len(b.buf) == batchHeader }

// Release ends the use of a written batch and returns its memory.
func (b *Batch) Release() []byte { return b.buf }

// seal fills in the checksums, which Add leaves to the writing goroutine.
func (b *Batch) seal() []byte {
	if b.sealed {
		return b.buf
	}
	b.sealed = true
	copy(b.buf, magic)
	b.buf[3] = version
	binary.LittleEndian.PutUint32(b.buf[4:], uint32(len(b.buf)-batchHeader))
	binary.LittleEndian.PutUint32(b.buf[8:], checksum(b.start, b.buf[:8]))
	for i := batchHeader; i < len(b.buf); {
		end := i + recordHeader + int(binary.LittleEndian.Uint32(b.buf[i:]))
		binary.LittleEndian.PutUint32(b.buf[i+4:], checksum(b.start+Offset(i), b.buf[i+recordHeader:end]))
		i = end
	}
	return b.buf
}

// batchLength checks the header at the start of data and returns the length of
// the records behind it.
func batchLength(data []byte, at Offset) (int64, bool) {
	if len(data) < batchHeader || string(data[:3]) != magic || binary.LittleEndian.Uint32(data[8:]) != checksum(at, data[:8]) {
		return 0, false
	}
	return int64(binary.LittleEndian.Uint32(data[4:])), true
}

// cutRecord checks the record at the start of data, and splits it off.
func cutRecord(data []byte, at Offset) (record, rest []byte, ok bool) {
	if len(data) < recordHeader {
		return nil, nil, false
	}
	size := int64(binary.LittleEndian.Uint32(data))
	if size == 0 || size > int64(len(data)-recordHeader) {
		return nil, nil, false
	}
	record = data[recordHeader:][:size]
	rest = data[recordHeader+size:]
	return record, rest, binary.LittleEndian.Uint32(data[4:]) == checksum(at, record)
}
