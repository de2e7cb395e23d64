package wire

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
)

const (
	// MaxBodyBytes bounds a request as it is sent, and also once decompressed.
	MaxBodyBytes = 32 << 20

	// These bound what a format that repeats labels by reference can expand to.
	maxBatchBytes = 128 << 20
	maxPairs      = 1 << 16

	// The densest snappy element copies 64 bytes with 3.
	maxSnappyRatio = 22
)

// ErrInterrupted is wrapped by errors that are the connection's fault, not the request's.
var ErrInterrupted = errors.New("the request's body did not arrive")

// An Encoding is a way to compress a request.
type Encoding int

// The encodings. Snappy is the block format, as remote write uses it.
const (
	Identity Encoding = iota
	Snappy
	Gzip
	Zstd
)

// ParseEncoding reads a Content-Encoding header, whose absence means usual.
func ParseEncoding(header string, usual Encoding) (Encoding, error) {
	switch strings.ToLower(header) {
	case "":
		return usual, nil
	case "identity":
		return Identity, nil
	case "snappy":
		return Snappy, nil
	case "gzip":
		return Gzip, nil
	case "zstd":
		return Zstd, nil
	}
	return 0, fmt.Errorf("%w: Content-Encoding is %s; use snappy, gzip, zstd or identity", ErrUnsupported, quote([]byte(header)))
}

// A Body reads and decompresses requests, reusing its memory from one to the next.
// It allocates for the bytes that arrive, never for those that a header announces.
type Body struct {
	sent, plain []byte
	room        Room
	full        error // why the request could not grow
	source      bytes.Reader
	gzip        *gzip.Reader
	zstd        *zstd.Decoder
}

// Receive reads a request as it was sent.
func (b *Body) Receive(r io.Reader, room Room) (err error) {
	b.room, b.full = room, nil
	if b.sent, err = b.readAll(b.sent[:0], r); err != nil {
		return cmp.Or(b.full, fmt.Errorf("%w: %w", ErrInterrupted, err))
	}
	return nil
}

// Expected guesses the size of what Receive read, once decompressed.
func (b *Body) Expected(e Encoding) int {
	const usualRatio = 8
	switch e {
	case Identity:
		return len(b.sent)
	case Snappy:
		size, _ := binary.Uvarint(b.sent)
		return int(min(size, uint64(len(b.sent))*maxSnappyRatio, MaxBodyBytes))
	}
	return min(len(b.sent)*usualRatio, MaxBodyBytes)
}

// Plain decompresses what Receive read. The result is valid until b is next used.
func (b *Body) Plain(e Encoding, room Room) (plain []byte, err error) {
	b.plain, b.room = b.plain[:0], room
	switch e {
	case Identity:
		return b.sent, nil
	case Snappy:
		err = b.unsnappy()
	case Gzip:
		err = b.gunzip()
	case Zstd:
		err = b.unzstd()
	}
	if err != nil {
		name := [...]string{Snappy: "snappy (block format)", Gzip: "gzip", Zstd: "zstd"}[e]
		return nil, cmp.Or(b.full, fmt.Errorf("the body is not valid %s: %w", name, err))
	}
	return b.plain, nil
}

// Size is the memory that b holds, in bytes.
func (b *Body) Size() int { return cap(b.sent) + cap(b.plain) }

// grow asks whether a buffer may have so many bytes.
func (b *Body) grow(size int) error {
	if b.full = CheckLength(int64(size)); b.full == nil {
		b.full = b.room(size)
	}
	return b.full
}

func (b *Body) unsnappy() error {
	size, n := binary.Uvarint(b.sent)
	if n <= 0 || size > math.MaxUint32 || size <= MaxBodyBytes && size > uint64(len(b.sent))*maxSnappyRatio {
		return snappy.ErrCorrupt
	}
	if err := b.grow(int(min(size, MaxBodyBytes+1))); err != nil {
		return err
	}
	b.plain = slices.Grow(b.plain, int(size))[:size]
	_, err := snappy.Decode(b.plain, b.sent)
	return err
}

func (b *Body) gunzip() (err error) {
	if b.gzip == nil {
		b.gzip = new(gzip.Reader)
	}
	b.source.Reset(b.sent)
	if err = b.gzip.Reset(&b.source); err == nil {
		b.plain, err = b.readAll(b.plain, b.gzip)
	}
	return err
}

func (b *Body) unzstd() (err error) {
	if b.zstd == nil {
		if b.zstd, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxBodyBytes)); err != nil {
			return err
		}
	}
	b.source.Reset(b.sent)
	if err = b.zstd.Reset(&b.source); err == nil {
		b.plain, err = b.readAll(b.plain, b.zstd)
	}
	if errors.Is(err, zstd.ErrDecoderSizeExceeded) {
		return b.grow(MaxBodyBytes + 1)
	}
	return err
}

func (b *Body) readAll(dst []byte, r io.Reader) ([]byte, error) {
	for granted := 0; ; {
		if len(dst) == granted {
			granted = min(max(2*granted, 8<<10), MaxBodyBytes)
			if len(dst) == MaxBodyBytes {
				return dst, b.expectEnd(r)
			}
			if err := b.grow(granted); err != nil {
				return dst, err
			}
			dst = slices.Grow(dst, granted-len(dst))
		}
		n, err := r.Read(dst[len(dst):granted])
		if dst = dst[:len(dst)+n]; err == io.EOF {
			return dst, nil
		} else if err != nil {
			return dst, err
		}
	}
}

func (b *Body) expectEnd(r io.Reader) error {
	n, err := io.Copy(io.Discard, io.LimitReader(r, 1))
	if n > 0 {
		return b.grow(MaxBodyBytes + 1)
	}
	return err
}

// CheckLength refuses a body of so many bytes if it is too large.
func CheckLength(bytes int64) error {
	if bytes > MaxBodyBytes {
		return fmt.Errorf("%w: a body may have %d MiB, before and after decompression; send smaller batches", ErrTooLarge, MaxBodyBytes>>20)
	}
	return nil
}
