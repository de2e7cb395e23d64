package table

import (
	"errors"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

// A Compression is a way to store pages.
type Compression byte

const (
	Plain Compression = iota
	Fast              // S2, for pages that queries read
	Dense             // Zstandard
)

// A page that compresses further is stored plain, which bounds what a reader allocates.
const maxRatio = 256

// A compressor holds buffers. The zero compressor is ready.
type compressor struct {
	buf     []byte
	encoder *zstd.Encoder
	decoder *zstd.Decoder
}

// compress returns a page as it is to be stored, and how that is.
func (c *compressor) compress(page []byte, how Compression) ([]byte, Compression) {
	switch how {
	case Plain:
		return page, Plain
	case Fast:
		c.buf = s2.EncodeBetter(c.buf[:cap(c.buf)], page)
	case Dense:
		if c.encoder == nil {
			c.encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
				zstd.WithWindowSize(128<<10), zstd.WithLowerEncoderMem(true), zstd.WithSingleSegment(true), zstd.WithEncoderCRC(false))
		}
		c.buf = c.encoder.EncodeAll(page, c.buf[:0])
	}
	if len(c.buf) >= len(page) || len(c.buf)*maxRatio < len(page) {
		return page, Plain
	}
	return c.buf, how
}

func (c *compressor) expand(stored []byte, how Compression) (page []byte, err error) {
	var size uint64
	switch how {
	case Plain:
		return stored, nil
	case Fast:
		var n int
		n, err = s2.DecodedLen(stored)
		size = uint64(n)
	case Dense:
		var header zstd.Header
		err = header.Decode(stored)
		size = header.FrameContentSize
	}
	if err != nil || size == 0 || size > uint64(len(stored))*maxRatio {
		return nil, errors.New("bad compression")
	}
	if uint64(cap(c.buf)) < size+slack {
		c.buf = make([]byte, size+size/8+slack)
	}
	if how == Fast {
		return s2.Decode(c.buf[:size], stored)
	}
	if c.decoder == nil {
		c.decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true))
	}
	return c.decoder.DecodeAll(stored, c.buf[:0])
}

// slack past its output lets the Zstandard decoder take its fast path.
const slack = 16
