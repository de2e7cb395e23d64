package conntrack

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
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
