package sandbox

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"

	"github.com/harborlight/tidemark/internal/codec"
)

const (
	headerBytes = 12
	bufferBytes = 32 << 10
)

// errBroken means that the other process has gone, or has sent what it should not.
var errBroken = errors.New("the connection to the other process broke")

// Conn carries messages between a parent and its child. docs/formats/sandbox.md has the format.
type Conn struct {
	r *bufio.Reader
	w *bufio.Writer
}

func newConn(r io.Reader, w io.Writer) *Conn {
	return &Conn{r: bufio.NewReaderSize(r, bufferBytes), w: bufio.NewWriterSize(w, bufferBytes)}
}

// Send sends one message, which is the parts joined together.
func (c *Conn) Send(parts ...[]byte) error {
	var size uint64
	var sum uint32
	for _, part := range parts {
		size += uint64(len(part))
		sum = codec.Checksum(sum, part)
	}
	// The writer keeps its first error for Flush.
	_, _ = c.w.Write(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, size), sum))
	for _, part := range parts {
		_, _ = c.w.Write(part)
	}
	if c.w.Flush() != nil {
		return errBroken
	}
	return nil
}

// Receive returns the next message. If admit is not nil, it may refuse the message by its size before any memory is taken for it.
func (c *Conn) Receive(admit func(bytes int64) error) ([]byte, error) {
	var header [headerBytes]byte
	if _, err := io.ReadFull(c.r, header[:]); err != nil {
		return nil, errBroken
	}
	size := int64(binary.LittleEndian.Uint64(header[:]))
	if admit != nil {
		if err := admit(size); err != nil {
			return nil, err
		}
	}
	message := make([]byte, size)
	if _, err := io.ReadFull(c.r, message); err != nil {
		return nil, errBroken
	}
	if codec.Checksum(0, message) != binary.LittleEndian.Uint32(header[8:]) {
		return nil, errBroken
	}
	return message, nil
}
