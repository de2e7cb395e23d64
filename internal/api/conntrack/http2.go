package conntrack

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"

	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"github.com/harborlight/tidemark/internal/api/h2"
	"github.com/harborlight/tidemark/internal/wakeup"
)

// With HTTP/1, a connection whose reader comes back for more has no unseen request. With HTTP/2 that is not so: the reader
// starts a goroutine for each request and reads on, and on a busy node that goroutine may not run for a long time.
//
// So the reader leaves that request with the connection, where CatchUp finds it until it is marked as seen. It starts no
// other meanwhile, and does not close the connection. Requests that are seen go on side by side.

const (
	// socketBytes bounds what can lie in the kernel before a request's headers, and so how long CatchUp waits for a
	// client that never pauses. Linux doubles it, and lets the last packet overshoot.
	socketBytes, mostQueuedBytes = 128 << 10, 4 * socketBytes
	// multiplexedBytes is charged for a connection's goroutine, buffers and tables, and streamBytes for each request's.
	multiplexedBytes, streamBytes = 96 << 10, 16 << 10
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
func (in *Listener) ServeHTTP2(server *h2.Server, secure *tls.Config) error {
	if secure != nil {
		secure = secure.Clone()
		secure.NextProtos = []string{http2.NextProtoTLS}
	}
	return server.Serve(in, func(accepted net.Conn) (net.Conn, context.Context, h2.Tracker) {
		c := accepted.(*conn)
		if secure != nil {
			accepted = tls.Server(accepted, secure)
		}
		return accepted, c.begin(context.Background(), accepted), multiplexed{c}
	})
}

// multiplexed is the h2.Tracker of a connection.
type multiplexed struct{ *conn }

type streamKey struct{}

// A stream is a request of a multiplexed connection, and its context.
type stream struct {
	Context
	// cleared is what the connection's was when the headers had been read. They were whole only after that round had begun.
	cleared uint64
	seen    wakeup.Signal
}

// Value implements context.Context.
func (s *stream) Value(k any) any {
	if _, ok := k.(streamKey); ok {
		return s
	}
	return s.Context.Value(k)
}

func (s *stream) markSeen() {
	if s.conn.unseen.CompareAndSwap(s, nil) {
		s.seen.Send()
	}
}

func (m multiplexed) Established() {
	m.awaitRequest()
	m.beginRequest(multiplexedBytes)
}

func (m multiplexed) Begin(ctx context.Context, w http.ResponseWriter, r *http.Request) (context.Context, func()) {
	m.awaitSeen()
	s := &stream{Context: Context{ctx, m.conn}, cleared: m.cleared.Load(), seen: wakeup.New()}
	m.unseen.Store(s)
	cost := streamBytes + headerBytes(r)
	m.charge(cost)
	m.listener.makeRoom()
	m.setKeepAlive(w, r)
	return s, func() {
		m.charge(-cost)
		s.markSeen()
	}
}

// Buffered charges twice the bytes, since buffers grow by doubling.
func (m multiplexed) Buffered(change int) {
	if m.charge(2 * int64(change)); change > 0 {
		m.listener.makeRoom()
	}
}

// BeforeClosing keeps the connection among those that CatchUp waits for, until its last request is seen.
func (m multiplexed) BeforeClosing() { m.awaitSeen() }

func (m multiplexed) awaitSeen() {
	if s := m.unseen.Load(); s != nil {
		<-s.seen
	}
}

// hasUnseenStream reports whether a request from before a round may have been handed to a goroutine, and not yet be seen. It
// must be asked after all else, since the reader sets unseen before it goes on.
func (c *conn) hasUnseenStream(round uint64) bool {
	s := c.unseen.Load()
	return s != nil && s.cleared < round
}

func (c *conn) isMultiplexed() bool { return c.listener.queuedBytes > 0 }

// sharesConn reports whether later requests may be using the connection of the one whose context this is.
func sharesConn(ctx context.Context) bool {
	s := ctx.Value(streamKey{}).(*stream)
	return s.conn.unseen.Load() != s
}
