package agents

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net/http"
	"sync"
)

// A grpcTransport makes each request a call of gRPC, and gives its outcome the status that HTTP would have. A connection
// carries one call at a time, as an agent's does.
type grpcTransport struct {
	dialer http.Transport

	mu   sync.Mutex
	idle map[string][]*http.ClientConn // by address
}

func newGRPCTransport(trust *tls.Config) *grpcTransport {
	g := &grpcTransport{dialer: http.Transport{TLSClientConfig: trust.Clone(), Protocols: new(http.Protocols)}, idle: map[string][]*http.ClientConn{}}
	g.dialer.Protocols.SetHTTP2(true)
	g.dialer.Protocols.SetUnencryptedHTTP2(true)
	return g
}

// grpcMessage puts a compressed message into gRPC's frame.
func grpcMessage(compressed []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{1}, uint32(len(compressed))), compressed...)
}

func (g *grpcTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	c, err := g.take(r)
	if err != nil {
		return nil, err
	}
	r.ContentLength = -1 // gRPC's clients announce none.
	resp, err := c.RoundTrip(r)
	if err == nil {
		_, err = io.Copy(io.Discard, resp.Body)
	}
	if err != nil {
		_ = c.Close()
		return nil, err
	}
	g.mu.Lock()
	g.idle[r.URL.Host] = append(g.idle[r.URL.Host], c)
	g.mu.Unlock()
	const ok, unavailable = "0", "14"
	switch cmp.Or(resp.Header.Get("Grpc-Status"), resp.Trailer.Get("Grpc-Status")) {
	case ok:
	case unavailable:
		resp.StatusCode = http.StatusServiceUnavailable
	default:
		resp.StatusCode = http.StatusBadRequest
	}
	resp.Body, resp.ContentLength = io.NopCloser(bytes.NewBufferString(resp.Header.Get("Grpc-Message"))), -1
	return resp, nil
}

func (g *grpcTransport) take(r *http.Request) (*http.ClientConn, error) {
	g.mu.Lock()
	for idle := g.idle[r.URL.Host]; len(idle) > 0; idle = g.idle[r.URL.Host] {
		c := idle[len(idle)-1]
		if g.idle[r.URL.Host] = idle[:len(idle)-1]; c.Available() > 0 {
			g.mu.Unlock()
			return c, nil
		}
		_ = c.Close()
	}
	g.mu.Unlock()
	return g.dialer.NewClientConn(r.Context(), r.URL.Scheme, r.URL.Host)
}

func (g *grpcTransport) close() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, idle := range g.idle {
		for _, c := range idle {
			_ = c.Close()
		}
	}
	clear(g.idle)
}
