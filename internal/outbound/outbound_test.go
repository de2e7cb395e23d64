package outbound

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A mortalConn takes all that is written and delivers none of it, once it is dead.
type mortalConn struct {
	net.Conn
	dead *atomic.Bool
}

func (c mortalConn) Write(p []byte) (int, error) {
	if c.dead.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestTheCallAfterATimeoutLeavesADeadConnection(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.EnableHTTP2 = true
	server.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	defer server.Close()

	transport := NewTransport()
	defer transport.CloseIdleConnections()
	transport.TLSClientConfig = &tls.Config{RootCAs: server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}
	var firstIsDead atomic.Bool
	var dialled atomic.Int32
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err == nil && dialled.Add(1) == 1 {
			conn = mortalConn{conn, &firstIsDead}
		}
		return conn, err
	}
	call := func(timeout time.Duration) error {
		response, err := (&http.Client{Transport: transport, Timeout: timeout}).Get(server.URL)
		if err == nil {
			response.Body.Close()
		}
		return err
	}
	require.NoError(t, call(time.Minute))
	firstIsDead.Store(true)
	require.Eventually(t, func() bool { return call(time.Second) == nil }, 30*time.Second, time.Millisecond)
	require.Greater(t, dialled.Load(), int32(1))
}
