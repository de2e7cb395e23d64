package chunk

import (
	"fmt"

	"github.com/harborlight/tidemark/internal/codec"
)

// A cursor reads a chunk's numbers. It does what a codec.Reader does, but its methods can be inlined: the last
// hour is in chunks of about twenty points, whose headers would otherwise cost more than their points.
// A position beyond the end stands for malformed data, and every read from there returns zero.
type cursor struct {
	data []byte
	at   int
}

func (c *cursor) fail() { c.at = len(c.data) + 1 }

func (c *cursor) finish() error {
	if c.at != len(c.data) {
		return fmt.Errorf("%w: a chunk's columns do not agree with its header and length", codec.ErrMalformed)
	}
	return nil
}

func (c *cursor) byte() byte {
	c.at++
	if c.at > len(c.data) {
		return 0
	}
	return c.data[c.at-1]
}

func (c *cursor) uvarint() (u uint64) {
	at := c.at
	for shift := uint(0); uint(at) < uint(len(c.data)); shift += 7 {
		b := c.data[at]
		if u |= uint64(b&0x7f) << (shift & 63); b < 0x80 {
			break
		}
		at++
	}
	c.at = at + 1
	return u
}

func (c *cursor) varint() int64 {
	u := c.uvarint()
	return int64(u>>1) ^ -int64(u&1)
}
