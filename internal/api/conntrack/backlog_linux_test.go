package conntrack

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAStreamOfConnectionsDoesNotKeepTheNodeFromCatchingUp(t *testing.T) {
	in := listen(t)
	send(t, in, "")
	send(t, in, "")
	serve(t, in, &http.Server{
		Handler: http.NotFoundHandler(),
		// For each connection that is accepted, another joins the queue.
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state != http.StateNew {
				return
			}
			if c, err := net.Dial("tcp", in.Addr().String()); err == nil {
				context.AfterFunc(t.Context(), func() { _ = c.Close() })
			}
			time.Sleep(10 * time.Millisecond)
		},
	})
	require.True(t, catchesUp(t, in, 30*time.Second))
}

// Anonymous clients fill the queue again before each connection is accepted, so no sender would find room in it.
func TestAnAcceptQueueThatStaysFullIsReportedAsMissed(t *testing.T) {
	const capacity = 8
	in := listen(t)
	require.NoError(t, unix.Listen(int(in.fd), capacity))
	var missed atomic.Bool
	in.Missed = func(string) { missed.Store(true) }
	fill := func() {
		for length, _ := backlog(in.fd); length < capacity && t.Context().Err() == nil; length, _ = backlog(in.fd) {
			if c, err := net.DialTimeout("tcp", in.Addr().String(), time.Second); err == nil {
				context.AfterFunc(t.Context(), func() { _ = c.Close() })
			}
		}
	}
	fill()
	serve(t, in, &http.Server{Handler: http.NotFoundHandler(), ConnState: func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			fill()
		}
	}})
	for round := 1; round <= 3; round++ {
		require.True(t, catchesUp(t, in, 30*time.Second))
		require.Equal(t, round == 3, missed.Load(), "after round %d", round)
	}
}

func TestARequestsAgeCountsItsWaitToBeAccepted(t *testing.T) {
	in, ages := listen(t), make(chan time.Duration, 1)
	send(t, in, get("a", "/"))
	time.Sleep(300 * time.Millisecond)
	serve(t, in, &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { ages <- Age(r.Context()) })})
	require.Greater(t, <-ages, 200*time.Millisecond)
}

// With TLS and small packets, reading the headers frees enough of the socket for the sender to go on.
func TestALargeRequestThatHasFilledItsSocketKeepsItsAgeWhenItsHeadersAreRead(t *testing.T) {
	const held = 500 * time.Millisecond
	type dated struct {
		age    time.Duration
		filled bool
	}
	in, requests, idle := listen(t), make(chan dated, 1), make(chan *conn)
	goOn, resume := context.WithCancel(t.Context())
	defer resume()
	server := &http.Server{
		Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			time.Sleep(20 * time.Millisecond) // Its token is checked.
			requests <- dated{FirstAge(r.Context()), r.Context().Value(key{}).(*conn).filled.Load() != 0}
			_, _ = io.Copy(io.Discard, r.Body)
		}),
		// The node is paused after its first answer.
		ConnState: func(c net.Conn, state http.ConnState) {
			if state == http.StateIdle && goOn.Err() == nil {
				idle <- unwrap(c)
				<-goOn.Done()
			}
		},
	}
	ConfigureServer(server)
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	go func() { _ = server.Serve(tls.NewListener(in, &tls.Config{Certificates: donor.TLS.Certificates})) }()
	defer server.Close()

	smallPackets := &net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, 536) })
	}}
	client, err := tls.DialWithDialer(smallPackets, "tcp", in.Addr().String(), &tls.Config{InsecureSkipVerify: true})
	require.NoError(t, err)
	defer client.Close()
	post := func(size int) {
		_, _ = fmt.Fprintf(client, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", size, make([]byte, size))
	}
	post(1)
	<-requests
	paused := <-idle
	sent := make(chan struct{})
	go func() {
		post(2 << 20)
		close(sent)
	}()
	require.Eventually(t, func() bool {
		return mayBeFull(paused.handle.Load().fd) && sinceLastData(paused.handle.Load().fd) > held
	}, time.Minute, 10*time.Millisecond)
	resume()
	require.Greater(t, (<-requests).age, held/2)

	<-sent
	post(1)
	require.False(t, (<-requests).filled, "the next request has the date of the large one")
}
