package promapi

import (
	"bytes"
	"io"
	"net/http"
	"sync"
)

const chunkBytes = 16 << 10

// chunks holds buffers of chunkBytes.
type chunks struct{ sync.Pool }

// awaitBody receives a body that may be large into pooled chunks, and replaces r.Body with all of it once it is
// complete. ParseForm would read it into a buffer that grows. Clients that are evicted halfway through their bodies
// would then leave garbage faster than a busy node collects it.
func (p *chunks) awaitBody(r *http.Request) error {
	if r.ContentLength >= 0 && r.ContentLength <= chunkBytes {
		return nil
	}
	var received [][]byte
	for {
		chunk, ok := p.Get().(*[chunkBytes]byte)
		if !ok {
			chunk = new([chunkBytes]byte)
		}
		defer p.Put(chunk)
		n, err := fill(chunk[:], r.Body)
		received = append(received, chunk[:n])
		if err == io.EOF {
			r.Body = io.NopCloser(bytes.NewReader(bytes.Join(received, nil)))
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// fill is like io.ReadFull, but tells a body that has ended from one that was cut short.
func fill(buffer []byte, r io.Reader) (filled int, err error) {
	for filled < len(buffer) && err == nil {
		var n int
		n, err = r.Read(buffer[filled:])
		filled += n
	}
	return filled, err
}
