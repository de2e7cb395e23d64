package promapi

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/flate"
)

const (
	// An answer goes out in pieces of about pieceSize, each of which the client
	// must take within pieceTimeout.
	pieceSize    = 64 << 10
	pieceTimeout = 30 * time.Second
	// bytesPerPoint is typical of a rate, which has all its digits.
	bytesPerPoint = 32
	// piecesAhead bounds the pieces of one answer that are made and not yet sent.
	piecesAhead = 12
)

// stream sends the pieces of one answer.
//
// Writing out and compressing a thousand series takes one core longer than the
// whole cluster took to compute them. So the pieces of a large answer are made
// side by side, each as deflate blocks of its own, and joined into one gzip
// member here. An answer of one piece is left to the server's usual compression.
type stream struct {
	w       http.ResponseWriter
	helpers chan struct{} // has an element for each goroutine that is helping any answer
	gzip    bool

	started        bool
	checksum, size uint32
	err            error
}

func acceptsGzip(r *http.Request) bool {
	for coding := range strings.SplitSeq(r.Header.Get("Accept-Encoding"), ",") {
		if name, weight, _ := strings.Cut(coding, ";"); strings.TrimSpace(name) == "gzip" {
			q, err := strconv.ParseFloat(strings.TrimPrefix(strings.TrimSpace(weight), "q="), 64)
			return err != nil || q > 0
		}
	}
	return false
}

var deflaters = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.BestSpeed) // The level is valid.
	return w
}}

// pack readies what e holds for send. It is safe for concurrent use.
func (s *stream) pack(e *encoder) {
	if s.gzip {
		packed := bytes.NewBuffer(e.packed[:0])
		w := deflaters.Get().(*flate.Writer)
		w.Reset(packed)
		_, _ = w.Write(e.buf) // A buffer takes everything.
		_ = w.Flush()
		deflaters.Put(w)
		e.packed = packed.Bytes()
	}
}

func (s *stream) send(e *encoder) {
	if s.gzip {
		if !s.started {
			s.w.Header().Set("Content-Encoding", "gzip")
			s.write([]byte{0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff}) // deflate, and nothing else known
		}
		s.checksum = crc32.Update(s.checksum, crc32.IEEETable, e.buf)
		s.size = s.size + uint32(len(e.buf))
		s.write(e.packed)
	} else {
		s.write(e.buf)
	}
	s.started = true
	e.buf = e.buf[:0]
}

// finish sends the last piece.
func (s *stream) finish(e *encoder) {
	s.gzip = s.gzip && s.started
	s.pack(e)
	s.send(e)
	if s.gzip {
		lastBlock := []byte{1, 0, 0, 0xff, 0xff} // stored, and empty
		s.write(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(lastBlock, s.checksum), s.size))
	}
}

func (s *stream) write(b []byte) {
	if s.err == nil {
		// A writer that has no deadlines does without.
		_ = http.NewResponseController(s.w).SetWriteDeadline(time.Now().Add(pieceTimeout))
		_, s.err = s.w.Write(b)
	}
}

// list is array for an answer's own items, which may be many. size estimates the JSON of one.
func list[T any](e *encoder, items []T, size func(T) int, encode func(*encoder, T)) {
	if firstPiece(items, size) == len(items) {
		array(e, items, encode)
		return
	}
	s := e.out
	e.raw("[")
	e.flush()
	var ahead []chan *encoder
	for len(ahead) > 0 || (len(items) > 0 && s.err == nil) {
		if len(ahead) < piecesAhead && len(items) > 0 && s.err == nil {
			n := firstPiece(items, size)
			ahead = append(ahead, startPiece(s, items[:n], n < len(items), encode))
			items = items[n:]
			continue
		}
		piece, ok := <-ahead[0]
		if !ok {
			panic("promapi: a helper failed to encode its series")
		}
		ahead = ahead[1:]
		s.send(piece)
		encoders.Put(piece)
	}
	e.raw("]")
}

// firstPiece counts the items that fill one piece.
func firstPiece[T any](items []T, size func(T) int) (n int) {
	for bytes := 0; n < len(items) && bytes < pieceSize; n++ {
		bytes += size(items[n])
	}
	return n
}

// startPiece has a helper make a piece, or makes it at once if all are busy.
func startPiece[T any](s *stream, some []T, more bool, encode func(*encoder, T)) chan *encoder {
	done := make(chan *encoder, 1)
	work := func() {
		piece := encoders.Get().(*encoder)
		for i, item := range some {
			encode(piece, item)
			if more || i+1 < len(some) {
				piece.raw(",")
			}
		}
		s.pack(piece)
		done <- piece
	}
	select {
	case s.helpers <- struct{}{}:
		go func() {
			defer func() {
				// The server spares the node only from the panics of its own goroutines.
				<-s.helpers
				if recover() != nil {
					close(done)
				}
			}()
			work()
		}()
	default:
		work()
	}
	return done
}
