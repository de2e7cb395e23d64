package conntrack

import (
	"bytes"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/harborlight/tidemark/internal/api/h2"
)

func serveHTTP2(t *testing.T, handler http.HandlerFunc) *Listener {
	in, err := listen(t).ListenBeside("127.0.0.1:0")
	require.NoError(t, err)
	server := &h2.Server{Handler: handler, PrefaceTimeout: time.Hour, ReadTimeout: time.Hour, WriteTimeout: time.Hour, IdleTimeout: time.Hour, ErrorLog: log.Default()}
	go func() { _ = in.ServeHTTP2(server, nil) }()
	t.Cleanup(server.Close)
	return in
}

// A framer has put each frame into the server's socket by the time that its method returns.
type framer struct {
	*http2.Framer
	next uint32
	conn net.Conn
}

func dialHTTP2(t *testing.T, in *Listener) *framer {
	c := send(t, in, http2.ClientPreface)
	go func() { _, _ = io.Copy(io.Discard, c) }()
	f := &framer{http2.NewFramer(c, nil), 1, c}
	require.NoError(t, f.WriteSettings())
	return f
}

// open sends a request's headers, in two frames.
func (f *framer) open(t *testing.T, path string, more ...string) {
	var block bytes.Buffer
	for pair := range slices.Chunk(append([]string{":method", "POST", ":scheme", "http", ":path", path}, more...), 2) {
		require.NoError(t, hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1]}))
	}
	require.NoError(t, f.WriteHeaders(http2.HeadersFrameParam{StreamID: f.next, BlockFragment: block.Next(3)}))
	require.NoError(t, f.WriteContinuation(f.next, true, block.Bytes()))
	f.next += 2
}

func TestAStreamIsAwaitedThoughOthersOfItsConnectionAreSeen(t *testing.T) {
	var seen atomic.Int32
	stuck, free := make(chan struct{}), make(chan struct{})
	in := serveHTTP2(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/slow" {
			close(stuck)
			<-free
		}
		Identify(w, r, r.URL.Path)
		seen.Add(1)
		MarkSeen(r.Context())
		<-t.Context().Done()
	})
	f := dialHTTP2(t, in)
	for _, path := range []string{"/a", "/slow", "/b"} {
		f.open(t, path)
	}
	<-stuck
	require.False(t, catchesUp(t, in, 200*time.Millisecond))
	close(free)
	require.True(t, catchesUp(t, in, time.Minute))
	require.EqualValues(t, 3, seen.Load())
}

// The reader has gone back to the socket in each case, so only the request itself can keep CatchUp waiting.
func TestTheLastStreamIsAwaitedWhateverFollowsIt(t *testing.T) {
	for name, follow := range map[string]func(*framer) error{
		"nothing":   func(*framer) error { return nil },
		"its reset": func(f *framer) error { return f.WriteRSTStream(1, http2.ErrCodeCancel) },
		"the end":   func(f *framer) error { return f.conn.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			stuck, free := make(chan struct{}), make(chan struct{})
			in := serveHTTP2(t, func(_ http.ResponseWriter, r *http.Request) {
				close(stuck)
				<-free
				MarkSeen(r.Context())
				<-t.Context().Done()
			})
			f := dialHTTP2(t, in)
			f.open(t, "/")
			<-stuck
			require.NoError(t, follow(f))
			require.False(t, catchesUp(t, in, 100*time.Millisecond))
			require.False(t, catchesUp(t, in, 100*time.Millisecond))
			close(free)
			require.True(t, catchesUp(t, in, time.Minute))
		})
	}
}

// Otherwise a client whose next request is always there could keep a round from ending.
func TestARoundDoesNotAwaitAStreamThatCameAfterIt(t *testing.T) {
	stuck := make(chan struct{})
	in := serveHTTP2(t, func(http.ResponseWriter, *http.Request) {
		close(stuck)
		<-t.Context().Done()
	})
	f := dialHTTP2(t, in)
	round := in.round.Add(1)
	require.NoError(t, f.WritePing(false, [8]byte{}))
	require.Eventually(t, func() bool {
		conns := in.openConns()
		return len(conns) == 1 && conns[0].cleared.Load() == round
	}, time.Minute, time.Millisecond)
	f.open(t, "/")
	<-stuck
	require.Empty(t, behind(in.openConns(), round))
	require.Len(t, behind(in.openConns(), in.round.Add(1)), 1)
}

func TestAClientOfHTTP2CannotKeepCatchUpWaiting(t *testing.T) {
	for name, c := range map[string]struct {
		send     func(*testing.T, *framer)
		survives bool
	}{
		"a request that the server resets": {func(t *testing.T, f *framer) { f.open(t, "") }, true},
		"one that it answers by itself":    {func(t *testing.T, f *framer) { f.open(t, "/", "te", "x") }, true},
		"too many headers": {func(t *testing.T, f *framer) {
			f.open(t, "/", "a", strings.Repeat("a", 5000), "b", strings.Repeat("b", 5000))
		}, true},
		"one that is never marked": {func(t *testing.T, f *framer) { f.open(t, "/") }, true},
		"headers without an end": {func(t *testing.T, f *framer) {
			require.NoError(t, f.WriteHeaders(http2.HeadersFrameParam{StreamID: 1}))
		}, false},
		"headers that cannot be read": {func(t *testing.T, f *framer) {
			require.NoError(t, f.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0xff}, EndHeaders: true}))
		}, false},
		"frames without pause": {func(_ *testing.T, f *framer) {
			go func() {
				for f.WriteRawFrame(0xee, 0, 0, make([]byte, 1000)) == nil {
				}
			}()
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			var served atomic.Bool
			in := serveHTTP2(t, func(_ http.ResponseWriter, r *http.Request) { served.Store(r.URL.Path == "/next") })
			f := dialHTTP2(t, in)
			c.send(t, f)
			require.True(t, catchesUp(t, in, time.Minute))
			if c.survives {
				f.open(t, "/next")
				require.Eventually(t, served.Load, time.Minute, time.Millisecond)
			}
		})
	}
}

// The sender of such a request will back off and try again, so the watermark must wait for it (W1000).
func TestAStreamIsSeenThoughItsClientHasGoneAndCannotBeAnswered(t *testing.T) {
	for name, ahead := range map[string]func(*framer) error{
		"behind a request": func(*framer) error { return nil },
		"behind a ping":    func(f *framer) error { return f.WritePing(false, [8]byte{}) },
	} {
		t.Run(name, func(t *testing.T) {
			const requests = 20
			var seen atomic.Int32
			stuck, free := make(chan struct{}), make(chan struct{})
			in := serveHTTP2(t, func(_ http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/slow" {
					close(stuck)
					<-free
				}
				seen.Add(1)
			})
			f := dialHTTP2(t, in)
			f.open(t, "/slow")
			<-stuck
			var packet bytes.Buffer // Of many small ones, the kernel would hold some back, and the reset would drop them.
			f.Framer = http2.NewFramer(&packet, nil)
			for range requests - 1 {
				f.open(t, "/")
				require.NoError(t, ahead(f))
			}
			_, err := packet.WriteTo(f.conn)
			require.NoError(t, err)
			require.NoError(t, f.conn.(*net.TCPConn).SetLinger(0))
			require.NoError(t, f.conn.Close())
			close(free)
			require.True(t, catchesUp(t, in, time.Minute))
			require.EqualValues(t, requests, seen.Load())
		})
	}
}
