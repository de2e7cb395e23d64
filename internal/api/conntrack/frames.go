package conntrack

import (
	"encoding/binary"

	"golang.org/x/net/http2"
)

const frameHeaderBytes = 9

// A frame is the start of one of HTTP/2: its header, and as much of its payload as a GOAWAY's fixed part takes.
type frame [frameHeaderBytes + 8]byte

func (f *frame) length() int           { return frameHeaderBytes + int(binary.BigEndian.Uint32(f[:])>>8) }
func (f *frame) kind() http2.FrameType { return http2.FrameType(f[3]) }
func (f *frame) stream() uint32        { return binary.BigEndian.Uint32(f[5:]) &^ (1 << 31) }

func (f *frame) endsHeaders() bool {
	hasHeaders := f.kind() == http2.FrameHeaders || f.kind() == http2.FrameContinuation
	return hasHeaders && http2.Flags(f[4]).Has(http2.FlagHeadersEndHeaders)
}

// lastServed returns the highest stream that the sender of a GOAWAY will still serve.
func (f *frame) lastServed() uint32 {
	if http2.ErrCode(binary.BigEndian.Uint32(f[frameHeaderBytes+4:])) != http2.ErrCodeNo {
		return 0
	}
	return binary.BigEndian.Uint32(f[frameHeaderBytes:])
}

// A frameScanner finds where frames end in one direction of a connection. Whether they are valid is for net/http to say.
type frameScanner struct {
	frame frame
	// at is how many bytes of the current frame have passed.
	at int
}

// left returns how many bytes can pass without going beyond the end of a frame.
func (s *frameScanner) left() int {
	if s.at < frameHeaderBytes {
		return frameHeaderBytes - s.at
	}
	return s.frame.length() - s.at
}

// scan calls ended for each frame whose last byte is in p.
func (s *frameScanner) scan(p []byte, ended func(*frame)) {
	for len(p) > 0 {
		n := min(len(p), s.left())
		copy(s.frame[min(s.at, len(s.frame)):], p[:n])
		p, s.at = p[n:], s.at+n
		if s.left() == 0 {
			ended(&s.frame)
			s.at = 0
		}
	}
}
