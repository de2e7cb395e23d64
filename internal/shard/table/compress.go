package table

import (
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

// A Compression is a way to store the rows of a page.
type Compression byte

// Zstandard is for compact tables only.
const (
	Plain Compression = iota
	S2
	Zstandard
)

// A page that compresses further is stored plain, which bounds what a reader allocates.
const maxRatio = 256

// Their constructors fail only for a wrong option. They start no goroutines, and wait for no other tenant's pages.
var (
	zstdEncoders = sync.Pool{New: func() any {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithSingleSegment(true), zstd.WithWindowSize(128<<10))
		return e
	}}
	zstdDecoders = sync.Pool{New: func() any {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true))
		return d
	}}
)

// compress may overwrite buf. It returns the rows themselves for Plain.
func (c Compression) compress(buf, rows []byte) []byte {
	switch c {
	case S2:
		return s2.EncodeBetter(buf[:cap(buf)], rows)
	case Zstandard:
		e := zstdEncoders.Get().(*zstd.Encoder)
		defer zstdEncoders.Put(e)
		return e.EncodeAll(rows, buf[:0])
	}
	return rows
}

// decompress may overwrite buf.
func (c Compression) decompress(buf, stored []byte) ([]byte, error) {
	switch c {
	case S2:
		if size, err := s2.DecodedLen(stored); err == nil && size <= len(stored)*maxRatio {
			return s2.Decode(buf[:cap(buf)], stored)
		}
	case Zstandard:
		var h zstd.Header
		if h.Decode(stored) == nil && h.HasFCS && h.FrameContentSize <= uint64(len(stored))*maxRatio {
			d := zstdDecoders.Get().(*zstd.Decoder)
			defer zstdDecoders.Put(d)
			return d.DecodeAll(stored, slices.Grow(buf[:0], int(h.FrameContentSize)))
		}
	}
	return nil, errors.New("bad compression, or bad compressed length")
}
