package conntrack

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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

func TestARequestsAgeCountsItsWaitToBeAccepted(t *testing.T) {
	in, ages := listen(t), make(chan time.Duration, 1)
	send(t, in, get("a", "/"))
	time.Sleep(300 * time.Millisecond)
	serve(t, in, &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { ages <- Age(r.Context()) })})
	require.Greater(t, <-ages, 200*time.Millisecond)
}
