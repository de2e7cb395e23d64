package decode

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
	"github.com/klauspost/compress/zlib"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
)

const (
	// MaxBodyBytes bounds a request as it is sent, and also once decompressed.
	MaxBodyBytes = 32 << 20

	// These bound what a format that repeats labels by reference can expand to.
	maxBatchBytes = 128 << 20
	maxPairs      = 1 << 16
	// maxBuckets bounds a native histogram's buckets, its spans and its custom bounds. At the finest schema it spans 11 orders of magnitude.
	maxBuckets = 10_000
	// maxHistogramBytes is checked first, because a decoded histogram takes several times its message's size.
	maxHistogramBytes = 256 << 10

	// The densest snappy element copies 64 bytes with 3.
	maxSnappyRatio = 22
	maxZstdBlock   = 128 << 10
	maxSnappyBlock = 64 << 10
	maxLZ4Block    = 8 << 20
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
	Zlib
	FramedSnappy
	LZ4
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
	case "gzip", "x-gzip":
		return Gzip, nil
	case "zstd", "zstd1": // Datadog's clients say zstd1.
		return Zstd, nil
	case "deflate", "zlib":
		return Zlib, nil
	case "x-snappy-framed":
		return FramedSnappy, nil
	case "lz4":
		return LZ4, nil
	}
	return 0, fmt.Errorf("%w: Content-Encoding is %s; use snappy, gzip, zstd, deflate, lz4, x-snappy-framed or identity",
		ErrUnsupported, quote([]byte(header)))
}

// A buffer grows for the bytes that come, never for those that a header announces.
type buffer struct {
	bytes   []byte
	reserve Reserve
	full    error // why it could not grow
}

// Size is the memory kept for reuse, in bytes.
func (b *buffer) Size() int { return cap(b.bytes) }

func (b *buffer) reset(reserve Reserve) { *b = buffer{bytes: b.bytes[:0], reserve: reserve} }

func (b *buffer) grow(size int) error {
	b.full = CheckLength(int64(size))
	if b.full == nil {
		b.full = b.reserve(size)
	}
	if b.full == nil {
		b.bytes = slices.Grow(b.bytes, size-len(b.bytes))
	}
	return b.full
}

func (b *buffer) readAll(r io.Reader) error {
	for granted := 0; len(b.bytes) < MaxBodyBytes; {
		if len(b.bytes) == granted {
			granted = min(max(2*granted, 8<<10), MaxBodyBytes)
			if err := b.grow(granted); err != nil {
				return err
			}
		}
		n, err := r.Read(b.bytes[len(b.bytes):granted])
		b.bytes = b.bytes[:len(b.bytes)+n]
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
	}
	beyond, err := io.Copy(io.Discard, io.LimitReader(r, 1))
	if beyond > 0 {
		return b.grow(MaxBodyBytes + 1)
	}
	return err
}

// A Body is a request as it was sent. It reuses its memory from one to the next.
type Body struct{ buffer }

// Receive reads a request.
func (b *Body) Receive(r io.Reader, reserve Reserve) error {
	b.reset(reserve)
	if err := b.readAll(r); err != nil {
		return cmp.Or(b.full, fmt.Errorf("%w: %w", ErrInterrupted, err))
	}
	return nil
}

// CopyFrom makes b a copy of other.
func (b *Body) CopyFrom(other *Body) { b.bytes = append(b.bytes[:0], other.bytes...) }

// Bytes returns what has been received, which is valid until the next Receive.
func (b *Body) Bytes() []byte { return b.bytes }

// actual returns the encoding of a body that is said to have e. Older Collectors call framed snappy "snappy".
func (b *Body) actual(e Encoding) Encoding {
	if e == Snappy && bytes.HasPrefix(b.bytes, []byte("\xff\x06\x00\x00sNaPpY")) {
		return FramedSnappy
	}
	return e
}

// Expected guesses the body's size once decompressed.
func (b *Body) Expected(e Encoding) int {
	const usualRatio = 8
	switch b.actual(e) {
	case Identity:
		return len(b.bytes)
	case Snappy:
		size, _ := binary.Uvarint(b.bytes)
		return int(min(size, uint64(len(b.bytes))*maxSnappyRatio, MaxBodyBytes))
	}
	return min(len(b.bytes)*usualRatio, MaxBodyBytes)
}

// An Decompressor decompresses bodies, and reuses its memory from one to the next.
type Decompressor struct {
	buffer
	source bytes.Reader
	gzip   *gzip.Reader
	zstd   *zstd.Decoder
}

// Decompress decompresses a body. The result is valid until either is next used.
func (f *Decompressor) Decompress(body *Body, e Encoding, reserve Reserve) (plain []byte, err error) {
	f.reset(reserve)
	f.source.Reset(body.bytes)
	switch e = body.actual(e); e {
	case Identity:
		return body.bytes, nil
	case Snappy:
		err = f.unsnappy(body.bytes)
	case Gzip:
		err = f.gunzip()
	case Zstd:
		err = f.unzstd(body)
	case Zlib:
		err = f.unzlib()
	case FramedSnappy:
		err = f.readBlocks(snappy.NewReader(&f.source), maxSnappyBlock)
	case LZ4:
		err = f.readBlocks(lz4.NewReader(&f.source), maxLZ4Block)
	}
	if err != nil {
		name := [...]string{
			Snappy: "snappy (block format)", Gzip: "gzip", Zstd: "zstd",
			Zlib: "deflate (zlib format)", FramedSnappy: "snappy (framed format)", LZ4: "lz4",
		}[e]
		return nil, cmp.Or(f.full, fmt.Errorf("the body is not valid %s: %w", name, err))
	}
	return f.bytes, nil
}

func (f *Decompressor) unsnappy(sent []byte) error {
	size, n := binary.Uvarint(sent)
	if n <= 0 || size > math.MaxUint32 || (size <= MaxBodyBytes && size > uint64(len(sent))*maxSnappyRatio) {
		return snappy.ErrCorrupt
	}
	if err := f.grow(int(min(size, MaxBodyBytes+1))); err != nil {
		return err
	}
	f.bytes = f.bytes[:size]
	_, err := snappy.Decode(f.bytes, sent)
	return err
}

func (f *Decompressor) gunzip() error {
	if f.gzip == nil {
		f.gzip = new(gzip.Reader)
	}
	if err := f.gzip.Reset(&f.source); err != nil {
		return err
	}
	return f.readAll(f.gzip)
}

func (f *Decompressor) unzlib() error {
	r, err := zlib.NewReader(&f.source)
	if err != nil {
		return err
	}
	return f.readAll(r)
}

// readBlocks reads a stream whose reader holds one block as it was sent, and one decompressed.
func (f *Decompressor) readBlocks(r io.Reader, blockBytes int) error {
	reserve := f.reserve
	f.reserve = func(bytes int) error { return reserve(bytes + 2*blockBytes) }
	return f.readAll(r)
}

// unzstd decodes into the buffer, and starts again with twice the room if that is too small.
// A streaming decoder would allocate whatever window the frame announces, however little follows.
func (f *Decompressor) unzstd(body *Body) (err error) {
	if f.zstd == nil {
		f.zstd, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxBodyBytes), zstd.WithDecodeAllCapLimit(true))
		if err != nil {
			return err
		}
	}
	for size := max(body.Expected(Zstd), 8<<10); ; size = min(2*size, MaxBodyBytes) {
		if err := f.grow(size); err != nil {
			return err
		}
		plain, err := f.zstd.DecodeAll(body.bytes, f.bytes[:0:size])
		switch {
		case err == nil:
			f.bytes = append(f.bytes, plain...) // It is normally there already.
			return nil
		// The library also reports a block that does not fit as a damaged one.
		case !errors.Is(err, zstd.ErrDecoderSizeExceeded) && len(plain)+maxZstdBlock < size:
			return err
		case size == MaxBodyBytes:
			return f.grow(MaxBodyBytes + 1)
		}
	}
}

// CheckLength refuses a body of so many bytes if it is too large.
func CheckLength(bytes int64) error {
	if bytes > MaxBodyBytes {
		return fmt.Errorf("%w: a body may have %d MiB, before and after decompression; send smaller batches", ErrTooLarge, MaxBodyBytes>>20)
	}
	return nil
}
