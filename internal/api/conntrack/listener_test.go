package conntrack

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const request = "POST / HTTP/1.1\r\nHost: tidemark\r\nContent-Length: 2\r\n\r\nhi"

func listen(t testing.TB) *Listener { return listenWithin(t, limitsOf(10_000, 1<<30)) }

func listenWithin(t testing.TB, limits Limits) *Listener {
	in, err := Listen("127.0.0.1:0", limits)
	require.NoError(t, err)
	t.Cleanup(func() { _ = in.Close() })
	return in
}

func serve(t testing.TB, in *Listener, server *http.Server) {
	ConfigureServer(server)
	go func() { _ = server.Serve(in) }()
	t.Cleanup(func() { _ = server.Close() })
}

func send(t testing.TB, in *Listener, text string) net.Conn {
	c, err := net.Dial("tcp", in.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = c.Close() })
	_, err = io.WriteString(c, text)
	require.NoError(t, err)
	return c
}

func catchesUp(t *testing.T, in *Listener, within time.Duration) bool {
	ctx, cancel := context.WithTimeout(t.Context(), within)
	defer cancel()
	return in.CatchUp(ctx)
}

func TestARequestIsAwaitedWhereverItIsHeldUp(t *testing.T) {
	for _, place := range []string{"accept queue", "accept loop", "socket", "handler"} {
		t.Run(place, func(t *testing.T) {
			in, free := listen(t), make(chan struct{})
			at := func(here string) {
				if here == place {
					<-free
				}
			}
			serve(t, in, &http.Server{
				BaseContext: func(net.Listener) context.Context {
					at("accept queue")
					return context.Background()
				},
				ConnState: func(_ net.Conn, state http.ConnState) {
					at(map[http.ConnState]string{http.StateNew: "accept loop", http.StateIdle: "socket"}[state])
				},
				Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
					if r.Method == http.MethodPost {
						at("handler")
						MarkSeen(r.Context())
						<-t.Context().Done()
					}
				}),
			})
			c := send(t, in, "")
			if place == "socket" {
				fmt.Fprint(c, "GET / HTTP/1.1\r\nHost: tidemark\r\n\r\n")
				_, err := http.ReadResponse(bufio.NewReader(c), nil)
				require.NoError(t, err)
			}
			fmt.Fprint(c, request)
			early := catchesUp(t, in, 200*time.Millisecond)
			close(free)
			require.False(t, early)
			require.True(t, catchesUp(t, in, time.Minute))
		})
	}
}

func TestNoClientCanKeepTheNodeFromCatchingUp(t *testing.T) {
	in := listen(t)
	serve(t, in, &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for r.URL.Path == "/endless" && r.Context().Err() == nil {
			_, _ = w.Write(make([]byte, 1<<20))
		}
	})})
	send(t, in, "")
	send(t, in, "POST / HTTP/1.1\r\nHos")
	send(t, in, "GET /endless HTTP/1.1\r\nHost: tidemark\r\n\r\n"+strings.Repeat("unread", 2000))
	require.NoError(t, send(t, in, request).Close())
	flood := send(t, in, "")
	go func() { _, _ = io.Copy(io.Discard, flood) }()
	go func() {
		for err := error(nil); err == nil; {
			_, err = io.WriteString(flood, strings.Repeat("OPTIONS * HTTP/1.1\r\nHost: tidemark\r\n\r\n", 1000))
		}
	}()
	for range 20 {
		require.True(t, catchesUp(t, in, time.Minute))
	}
	require.NoError(t, in.Close())
	require.True(t, catchesUp(t, in, time.Minute))
}

// The server reads like this when it discards a body that comes in tiny TLS records, or between updates of the keys.
func TestAClientThatSendsWithoutPauseIsNotAwaitedForLong(t *testing.T) {
	in := listen(t)
	flood := send(t, in, "")
	go func() { _, _ = io.Copy(flood, rand.Reader) }()
	c, err := in.Accept()
	require.NoError(t, err)
	defer c.Close()
	go func() { _, _ = in.Accept() }()
	go func() {
		for err := error(nil); err == nil; time.Sleep(time.Millisecond) {
			_, err = c.Read(make([]byte, 1024))
		}
	}()
	for range 3 {
		require.True(t, catchesUp(t, in, 20*time.Second))
	}
}

func TestAllThatWasSentBeforeIsSeenAfter(t *testing.T) {
	in := listen(t)
	var sent, seen [16]atomic.Int64
	serve(t, in, &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		seen[r.URL.Path[1]-'a'].Add(1)
		MarkSeen(r.Context())
	})})
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for i := range sent {
		c := send(t, in, "")
		clients.Go(func() {
			for answers := bufio.NewReader(c); ctx.Err() == nil; {
				fmt.Fprintf(c, "POST /%c HTTP/1.1\r\nHost: tidemark\r\nContent-Length: 2\r\n\r\nhi", 'a'+i)
				sent[i].Add(1)
				_, _ = http.ReadResponse(answers, nil)
			}
		})
	}
	for range 100 {
		var before [len(sent)]int64
		for i := range sent {
			before[i] = sent[i].Load()
		}
		require.True(t, catchesUp(t, in, time.Minute))
		for i := range sent {
			require.GreaterOrEqual(t, seen[i].Load(), before[i])
		}
	}
}

func BenchmarkCatchUpWith5000Connections(b *testing.B) {
	in := listen(b)
	serve(b, in, &http.Server{Handler: http.NotFoundHandler()})
	for range 5000 {
		send(b, in, request)
	}
	for b.Loop() {
		in.CatchUp(b.Context())
	}
}

// The handler leaves the body unread, so the server's own watch on the connection never starts.
func TestAHandlerCanLearnAtOnceThatItsClientHasGone(t *testing.T) {
	for name, linger := range map[string]int{"closed": -1, "reset": 0} {
		t.Run(name, func(t *testing.T) {
			in, requests := listen(t), make(chan context.Context)
			serve(t, in, &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				requests <- r.Context()
				<-t.Context().Done()
			})})
			c := send(t, in, request)
			ctx := <-requests
			CancelIfGone(ctx)
			require.NoError(t, ctx.Err())

			require.NoError(t, c.(*net.TCPConn).SetLinger(linger))
			require.NoError(t, c.Close())
			require.Eventually(t, func() bool {
				CancelIfGone(ctx)
				return ctx.Err() != nil
			}, 10*time.Second, time.Millisecond)
		})
	}
}
