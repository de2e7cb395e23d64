package rpc

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/harborlight/tidemark/internal/codec"
)

type frameKind byte

const (
	kindHello frameKind = iota + 1
	kindMessage
	kindCall
	kindCancel
	kindAnswer
	kindError
	kindAsk     // whether the caller still waits for a call
	kindConfirm // that it did when it was asked
)

const headerSize = 22

// A frame is one message, call or answer on a connection. Its header is encoded by hand, because every
// point passes through one and its body must not be copied. docs/formats/rpc.md has the layout.
type frame struct {
	kind   frameKind
	call   uint64
	method Method
	body   []byte
}

var errChecksum = errors.New("a frame failed its checksum: " +
	"the other side is not Tidemark, or uses another cluster secret, or the network damaged it")

// writeTo leaves errors in w, which reports them at its next Flush.
func (f frame) writeTo(w *bufio.Writer) {
	h := append(w.AvailableBuffer(), byte(f.kind), byte(len(f.method)))
	h = binary.LittleEndian.AppendUint64(h, f.call)
	h = binary.LittleEndian.AppendUint32(h, uint32(len(f.body)))
	h = append(append(h, make([]byte, 8)...), f.method...)
	binary.LittleEndian.PutUint32(h[14:], codec.Checksum(codec.Checksum(0, h[headerSize:]), f.body))
	binary.LittleEndian.PutUint32(h[18:], codec.Checksum(0, h[:18]))
	_, _ = w.Write(h)
	_, _ = w.Write(f.body)
}

func readFrame(r *bufio.Reader, maxBody int) (frame, error) {
	h, err := r.Peek(headerSize)
	if err != nil {
		return frame{}, err
	}
	if codec.Checksum(0, h[:18]) != binary.LittleEndian.Uint32(h[18:]) {
		return frame{}, errChecksum
	}
	f := frame{kind: frameKind(h[0]), call: binary.LittleEndian.Uint64(h[2:])}
	methodSize := int(h[1])
	bodySize := int(binary.LittleEndian.Uint32(h[10:]))
	sum := binary.LittleEndian.Uint32(h[14:])
	if bodySize > maxBody {
		return frame{}, fmt.Errorf("a frame of %d bytes is over the limit of %d", bodySize, maxBody)
	}
	_, _ = r.Discard(headerSize) // Cannot fail after Peek.
	payload := make([]byte, methodSize+bodySize)
	if _, err := io.ReadFull(r, payload); err != nil {
		return frame{}, err
	}
	if codec.Checksum(0, payload) != sum {
		return frame{}, errChecksum
	}
	f.method = Method(payload[:methodSize])
	f.body = payload[methodSize:]
	return f, nil
}
