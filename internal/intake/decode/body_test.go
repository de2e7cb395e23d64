package decode

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zlib"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"github.com/stretchr/testify/require"
)

func roomFor(most int, full error) Reserve {
	return func(bytes int) error {
		if bytes > most {
			return full
		}
		return nil
	}
}

func anyRoom(int) error { return nil }

type reader struct {
	body     Body
	inflater Decompressor
}

func (b *reader) read(r io.Reader, e Encoding, reserve Reserve) ([]byte, error) {
	if err := b.body.Receive(r, reserve); err != nil {
		return nil, err
	}
	return b.inflater.Decompress(&b.body, e, reserve)
}

func compress(t testing.TB, e Encoding, plain []byte) []byte {
	var out bytes.Buffer
	var w io.WriteCloser
	switch e {
	case Identity:
		return plain
	case Snappy:
		return snappy.Encode(nil, plain)
	case Gzip:
		w, _ = gzip.NewWriterLevel(&out, gzip.BestSpeed)
	case Zlib:
		w = zlib.NewWriter(&out)
	case FramedSnappy:
		w = snappy.NewBufferedWriter(&out)
	case LZ4:
		w = lz4.NewWriter(&out)
	case Zstd:
		w, _ = zstd.NewWriter(&out, zstd.WithEncoderLevel(zstd.SpeedFastest))
	}
	_, err := w.Write(plain)
	require.NoError(t, errors.Join(err, w.Close()))
	return out.Bytes()
}

func TestEncodings(t *testing.T) {
	var b reader
	text := bytes.Repeat([]byte("cpu.load host=a "), 5000)
	for _, name := range []string{"identity", "snappy", "GZIP", "zstd", "deflate", "zlib", "x-snappy-framed", "lz4"} {
		e, err := ParseEncoding(name, Snappy)
		require.NoError(t, err)
		packed := compress(t, e, text)
		plain, err := b.read(iotest.HalfReader(bytes.NewReader(packed)), e, anyRoom)
		require.NoError(t, err, name)
		require.Equal(t, text, plain, name)

		_, err = b.read(io.MultiReader(bytes.NewReader(packed[:9]), iotest.ErrReader(io.ErrUnexpectedEOF)), e, anyRoom)
		require.ErrorIs(t, err, ErrInterrupted, name)

		full := errors.New("full")
		_, err = b.read(bytes.NewReader(packed), e, roomFor(len(text)/2, full))
		require.Equal(t, full, err, name)

		if e != Identity {
			_, err = b.read(bytes.NewReader(packed[:len(packed)-3]), e, anyRoom)
			require.ErrorContains(t, err, "the body is not valid", name)
			require.NotErrorIs(t, err, ErrInterrupted, name)
		}
	}
	_, err := ParseEncoding("br", Snappy)
	require.ErrorIs(t, err, ErrUnsupported)
}

func TestBodiesAreBounded(t *testing.T) {
	var b reader
	zeros := make([]byte, MaxBodyBytes+1)
	for _, e := range []Encoding{Identity, Snappy, Gzip, Zstd} {
		_, err := b.read(bytes.NewReader(compress(t, e, zeros)), e, anyRoom)
		require.ErrorIs(t, err, ErrTooLarge, e)
		plain, err := b.read(bytes.NewReader(compress(t, e, zeros[1:])), e, anyRoom)
		require.NoError(t, err, e)
		require.Equal(t, MaxBodyBytes, len(plain))
	}
}

func TestAnAnnouncedSizeAllocatesNothing(t *testing.T) {
	var b reader
	_, err := b.read(bytes.NewReader(binary.AppendUvarint(nil, MaxBodyBytes)), Snappy, anyRoom)
	require.ErrorContains(t, err, "not valid snappy")
	require.Less(t, b.inflater.Size()+b.body.Expected(Snappy), 64<<10)
}

func FuzzBody(f *testing.F) {
	for _, e := range []Encoding{Snappy, Gzip, Zstd} {
		f.Add(byte(e), compress(f, e, []byte("some text, some text, some text")))
	}
	f.Fuzz(func(t *testing.T, e byte, packed []byte) {
		const most = 1 << 20
		var b reader
		plain, _ := b.read(bytes.NewReader(packed), Encoding(e%4), roomFor(most, ErrTooLarge))
		require.LessOrEqual(t, len(plain), most)
	})
}

func TestAnAnnouncedZstdWindowAllocatesNothing(t *testing.T) {
	// The frame announces a window of 32 MiB, and has one raw block of one byte.
	frame := []byte{0x28, 0xb5, 0x2f, 0xfd, 0, 15 << 3, 1<<3 | 1, 0, 0, 'x'}
	var b reader
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	plain, err := b.read(bytes.NewReader(frame), Zstd, anyRoom)
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.Equal(t, "x", string(plain))
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(1<<20))
}

func TestZstdOfUnknownSizeIsReadWhole(t *testing.T) {
	var text []byte
	for i := 0; len(text) < 3<<20; i++ {
		text = fmt.Appendf(text, "cpu.load,host=web-%d,region=%s value=1\n", i%977, strings.Repeat("x", i%300))
	}
	var b reader
	for size := 1; size < len(text); size += size/3 + 1 {
		plain, err := b.read(bytes.NewReader(compress(t, Zstd, text[:size])), Zstd, anyRoom)
		require.NoError(t, err, size)
		require.True(t, bytes.Equal(text[:size], plain), size)
	}
}

func TestFramedSnappyMayBeCalledSnappy(t *testing.T) {
	var b reader
	plain, err := b.read(bytes.NewReader(compress(t, FramedSnappy, []byte("cpu load=1"))), Snappy, anyRoom)
	require.NoError(t, err)
	require.Equal(t, "cpu load=1", string(plain))
}
