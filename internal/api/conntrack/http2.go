package conntrack

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"github.com/harborlight/tidemark/internal/convoy"
)

// With HTTP/1, a connection whose reader comes back for more has no unseen request. With HTTP/2 that is not so: the reader
// starts a goroutine for each request and reads on, and on a busy node that goroutine may not run for a long time.
//
// So a gate lies between the connection and net/http. It ends a read where a request's headers end, and lets no more
// through until that request is marked as seen, or the server has turned it down. A connection thus has at most one unseen
// request, and while it has, its reader does not come back for more. Requests that are seen go on side by side.

const (
	// socketBytes bounds what can lie in the kernel before a request's headers, and so how long CatchUp waits for a
	// client that never pauses. Linux doubles it, and lets the last packet overshoot.
	socketBytes, mostQueuedBytes = 128 << 10, 4 * socketBytes
	maxStreams                   = 64
	// gateBytes is charged for a connection's goroutines, buffers and tables, and streamBytes for each request's.
	gateBytes, streamBytes = 96 << 10, 16 << 10
)

// ListenBeside opens a second port, for ServeHTTP2, before either is served. The two share in's limits: each may take
// what the other leaves, and at least half.
func (in *Listener) ListenBeside(address string) (*Listener, error) {
	second, err := Listen(address, in.limits)
	if err != nil {
		return nil, err
	}
	if err := unix.SetsockoptInt(int(second.fd), unix.SOL_SOCKET, unix.SO_RCVBUF, socketBytes); err != nil {
		return nil, errors.Join(err, second.Close())
	}
	second.queuedBytes = mostQueuedBytes
	in.limits, second.limits = in.limits.leftBy(second), in.limits.leftBy(in)
	return second, nil
}

func (l Limits) leftBy(other *Listener) Limits {
	left := l
	left.Connections = func() int { all := l.Connections(); return max(all-int(other.open.Load()), all/2) }
	left.Bytes = func() int64 {
		all := l.Bytes()
		return max(all-other.used(allowance{all, connectionBytes, restingBytes}), all/2)
	}
	return left
}

// ServeHTTP2 has a server speak HTTP/2 alone on a port from ListenBeside, with TLS unless secure is nil.
func (in *Listener) ServeHTTP2(server *http.Server, secure *tls.Config) error {
	if secure != nil {
		secure = secure.Clone()
		secure.NextProtos = []string{http2.NextProtoTLS}
	}
	server.Protocols = new(http.Protocols)
	server.Protocols.SetUnencryptedHTTP2(true) // The gate must see the frames, so TLS ends below it.
	server.HTTP2 = &http.HTTP2Config{
		MaxConcurrentStreams: maxStreams, MaxReadFrameSize: 16 << 10, MaxReceiveBufferPerConnection: 2 * socketBytes,
	}
	server.MaxHeaderBytes, server.DisableGeneralOptionsHandler = largestWriteHeader, true
	server.ConnContext = func(ctx context.Context, accepted net.Conn) context.Context {
		g := accepted.(*gate)
		_ = g.SetDeadline(time.Now().Add(server.ReadHeaderTimeout)) // If it is closed, the first read says so.
		ctx = g.raw.begin(ctx, secure != nil)
		g.closed = ctx.Done()
		return context.WithValue(ctx, gateKey{}, g)
	}
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		convoy.GrowStack()
		r.Context().Value(gateKey{}).(*gate).serve(handler, w, r)
	})
	return server.Serve(gatedListener{in, secure})
}

type gatedListener struct {
	*Listener
	tls *tls.Config
}

func (l gatedListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	g := &gate{Conn: accepted, raw: accepted.(*conn), preface: len(http2.ClientPreface), lastServed: math.MaxUint32}
	if l.tls != nil {
		g.Conn = tls.Server(accepted, l.tls)
	}
	g.in = bufio.NewReader(g.Conn)
	return g, nil
}

type (
	gateKey   struct{}
	streamKey struct{}
)

// A gate is a connection's plain text.
type gate struct {
	net.Conn
	raw    *conn
	closed <-chan struct{}

	// The server reads from one goroutine at a time, and writes likewise.
	in             *bufio.Reader
	preface        int // its bytes that have yet to come
	received, sent frameScanner

	mu sync.Mutex
	// latest is the last request that was let through. Only the reader changes it.
	latest     *stream
	lastServed uint32
}

// A stream is a request that has passed a gate.
type stream struct {
	id       uint32
	seen     context.Context
	markSeen func()
}

func (g *gate) Read(p []byte) (int, error) {
	if g.preface > 0 {
		return g.readPreface(p)
	}
	if g.latest != nil {
		select {
		case <-g.latest.seen.Done():
		case <-g.closed:
			return 0, net.ErrClosed
		}
	}
	n, err := g.in.Read(p[:min(len(p), g.received.left())])
	g.received.scan(p[:n], g.noteReceived)
	return n, err
}

func (g *gate) readPreface(p []byte) (int, error) {
	n, err := g.in.Read(p[:min(len(p), g.preface)])
	if g.preface -= n; g.preface > 0 || err != nil {
		return n, err
	}
	g.raw.awaitRequest()
	g.raw.beginRequest(gateBytes)
	return n, g.SetDeadline(time.Time{})
}

func (g *gate) noteReceived(f *frame) {
	if !f.endsHeaders() || (g.latest != nil && f.stream() <= g.latest.id) {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if f.stream() <= g.lastServed {
		g.latest = &stream{id: f.stream()}
		g.latest.seen, g.latest.markSeen = context.WithCancel(context.Background())
	}
}

func (g *gate) Write(p []byte) (int, error) {
	g.sent.scan(p, g.noteSent)
	return g.Conn.Write(p)
}

// noteSent opens the gate if the server has dealt with the latest request without calling the handler.
func (g *gate) noteSent(f *frame) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch s := g.latest; {
	case f.kind() == http2.FrameGoAway:
		g.goAway(f.lastServed())
	case s != nil && f.stream() == s.id:
		s.markSeen()
	}
}

// goAway notes that the server takes no more requests, and may stop reading. The client sends later ones elsewhere.
func (g *gate) goAway(lastServed uint32) {
	g.lastServed = lastServed
	done := func() { g.raw.readDone.Store(true) }
	if g.latest == nil {
		done()
		return
	}
	if g.latest.id > lastServed {
		g.latest.markSeen()
	}
	context.AfterFunc(g.latest.seen, done)
}

func (g *gate) serve(handler http.Handler, w http.ResponseWriter, r *http.Request) {
	g.mu.Lock()
	s := g.latest // It is this request's, since the gate is shut behind it.
	g.mu.Unlock()
	defer s.markSeen()
	cost := streamBytes + headerBytes(r)
	g.raw.charge(cost)
	defer g.raw.charge(-cost)
	g.raw.listener.makeRoom()
	g.raw.setKeepAlive(w, r)
	handler.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), streamKey{}, s)))
}

func (c *conn) isMultiplexed() bool { return c.listener.queuedBytes > 0 }

// sharesConn reports whether later requests may be using the connection of the one whose context this is.
func sharesConn(ctx context.Context) bool {
	return ctx.Value(streamKey{}).(*stream).seen.Err() != nil
}
