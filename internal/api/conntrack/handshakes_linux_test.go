package conntrack

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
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

// Whatever the node knows of an address, a tenant that it has not seen there may be behind it.
func TestSlowHandshakesHoldEveryTenant(t *testing.T) {
	for name, c := range map[string]struct {
		tenants  int
		wasteful bool
	}{
		"a flood":                       {tenants: 1, wasteful: true},
		"a flood at a load balancer":    {tenants: 5, wasteful: true},
		"a rush of senders, behind NAT": {tenants: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			limits := limitsOf(10_000, 1<<30)
			limits.Handshakes = 1
			in := serveFleet(t, limits, &slowKey{}, nil)
			dial := func(from string) *tls.Conn {
				conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}).Dial("tcp", in.Addr().String())
				require.NoError(t, err)
				t.Cleanup(func() { _ = conn.Close() })
				return tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
			}
			const suspect = "127.0.0.2"
			keptAlive(t, dial("127.0.0.1"), "bystander")
			for i := range c.tenants {
				keptAlive(t, dial(suspect), fmt.Sprint("tenant", i))
			}
			for c.wasteful && !isThrottled(in, suspect) {
				conn := dial(suspect)
				require.NoError(t, conn.Handshake())
				require.NoError(t, conn.Close())
			}
			missed := false
			in.Missed = func(string) { missed = true }
			stuck := dial(suspect)
			require.NoError(t, stuck.Handshake())
			takeAllTurns(in)
			_, err := io.WriteString(stuck, get("unseen", "/"))
			require.NoError(t, err)
			awaitHandshakes(t, in, 1)

			require.True(t, in.CatchUp(t.Context()))
			require.True(t, missed)
			in.turns.give()
		})
	}
}

// The connection may be that of a tenant's sender, which shares its address with the stranger who wasted the handshakes.
func TestAConnectionThatIsTurnedAwayIsReportedAsMissed(t *testing.T) {
	if knownbug.Open(t, "X17", "a connection was turned away, and no watermark waits for it") {
		return
	}
	limits := limitsOf(10_000, 1<<30)
	limits.Handshakes = 1
	in := listenWithin(t, limits)
	var missed atomic.Bool
	in.Missed = func(string) { missed.Store(true) }
	server := &httptest.Server{Listener: in, Config: &http.Server{Handler: http.NotFoundHandler(), ErrorLog: log.New(io.Discard, "", 0)}}
	ConfigureServer(server.Config)
	server.StartTLS()
	defer server.Close()
	for {
		c, err := tls.Dial("tcp", in.Addr().String(), &tls.Config{InsecureSkipVerify: true})
		if err != nil {
			break
		}
		_ = c.Close()
	}
	require.True(t, in.CatchUp(t.Context()))
	require.True(t, missed.Load(), "a connection was turned away, and no watermark waits for it")
}

func isThrottled(in *Listener, address string) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.wasteful[address] != nil && in.now() < in.wasteful[address].throttleEnd
}
