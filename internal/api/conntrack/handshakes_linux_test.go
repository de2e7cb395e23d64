package conntrack

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnAddressThatWastesHandshakesIsTurnedAwayUnlessTenantsUseIt(t *testing.T) {
	limits := limitsOf(10_000, 1<<30)
	limits.Handshakes = 1
	in := listenWithin(t, limits)
	server := &httptest.Server{Listener: in, Config: &http.Server{ErrorLog: log.New(io.Discard, "", 0)}}
	server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { Identify(w, r, r.URL.Path[1:]) })
	ConfigureServer(server.Config)
	server.StartTLS()
	defer server.Close()

	dial := func(from string) (net.Conn, error) {
		dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}
		return tls.DialWithDialer(dialer, "tcp", in.Addr().String(), &tls.Config{InsecureSkipVerify: true})
	}
	connect := func(from, tenant string) {
		c, err := dial(from)
		require.NoError(t, err)
		t.Cleanup(func() { _ = c.Close() })
		_, err = io.WriteString(c, "GET /"+tenant+" HTTP/1.1\r\nHost: tidemark\r\n\r\n")
		require.NoError(t, err)
		_, err = http.ReadResponse(bufio.NewReader(c), nil)
		require.NoError(t, err)
	}
	turnedAway := func(from string, attempts int) bool {
		for range attempts {
			c, err := dial(from)
			if err != nil {
				return true
			}
			_ = c.Close()
		}
		return false
	}
	const balancer, stranger = "127.0.0.1", "127.0.0.2"
	connect(balancer, "a")
	require.True(t, turnedAway(stranger, 1000))
	require.False(t, turnedAway(balancer, 50))
}

// The handler leaves the body unread, so the server's own watch on the connection never starts.
func TestAHandlerLearnsThatItsClientHasGoneThoughTLSSaidGoodbye(t *testing.T) {
	in, requests := listen(t), make(chan context.Context)
	server := &httptest.Server{Listener: in, Config: &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		requests <- r.Context()
		<-t.Context().Done()
	})}}
	ConfigureServer(server.Config)
	server.StartTLS()
	t.Cleanup(server.Close)
	c, err := tls.Dial("tcp", in.Addr().String(), &tls.Config{InsecureSkipVerify: true})
	require.NoError(t, err)
	_, err = io.WriteString(c, request)
	require.NoError(t, err)
	ctx := <-requests
	CancelIfGone(ctx)
	require.NoError(t, ctx.Err())

	require.NoError(t, c.Close())
	require.Eventually(t, func() bool {
		CancelIfGone(ctx)
		return ctx.Err() != nil
	}, 10*time.Second, time.Millisecond)
}
