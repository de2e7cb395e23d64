package conntrack

import (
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
)

// A throttledServer has one address that has wasted too many handshakes, and another that has too, but that a tenant uses.
type throttledServer struct {
	*Listener
	missed atomic.Bool
}

const balancer, stranger = "127.0.0.1", "127.0.0.2"

func serveThrottled(t *testing.T) *throttledServer {
	limits := limitsOf(10_000, 1<<30)
	limits.Handshakes = 1
	s := &throttledServer{Listener: listenWithin(t, limits)}
	s.Missed = func(string) { s.missed.Store(true) }
	server := &httptest.Server{Listener: s.Listener, Config: &http.Server{ErrorLog: log.New(io.Discard, "", 0)}}
	server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { Identify(w, r, r.Host) })
	ConfigureServer(server.Config)
	server.StartTLS()
	t.Cleanup(server.Close)
	keptAlive(t, s.dial(t, balancer), "a")
	for _, from := range []string{balancer, stranger} {
		for !isThrottled(s.Listener, from) {
			c := s.dial(t, from)
			require.NoError(t, c.Handshake())
			require.NoError(t, c.Close())
		}
	}
	// A client is done with its handshake before the server is. What is left of those would wait in line with the test's own.
	require.Eventually(t, func() bool { return s.open.Load() == 1 }, time.Minute, time.Millisecond)
	return s
}

func (s *throttledServer) dial(t *testing.T, from string) *tls.Conn {
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}).Dial("tcp", s.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
}

// crowd makes even an empty line count as long.
func (s *throttledServer) crowd() {
	s.turns.mu.Lock()
	defer s.turns.mu.Unlock()
	s.turns.short = 0
}

// flood also lets a handshake wait until CatchUp gives up on it, and then forgets that report.
func (s *throttledServer) flood(t *testing.T) {
	s.crowd()
	stuck := s.dial(t, balancer)
	require.NoError(t, stuck.Handshake())
	takeAllTurns(s.Listener)
	_, err := io.WriteString(stuck, get("a", "/"))
	require.NoError(t, err)
	awaitHandshakes(t, s.Listener, 1)
	began := s.now()
	require.True(t, s.CatchUp(t.Context()))
	s.turns.give()
	require.True(t, s.missed.Swap(false))
	until := time.Duration(s.floodedUntil.Load())
	require.Greater(t, until, began+2*handshakePatience, "the throttle ends before CatchUp can report again")
	require.Less(t, until, s.now()+10*time.Second, "the throttle outlasts its flood")
	s.floodedUntil.Add(int64(time.Hour)) // However slow the machine is, the flood outlasts the test.
}

func (s *throttledServer) turnsAway(t *testing.T, from string, attempts int) bool {
	for range attempts {
		c := s.dial(t, from)
		if c.Handshake() != nil {
			return true
		}
		_ = c.Close()
	}
	return false
}

func TestAnAddressThatWastesHandshakesIsTurnedAwayUnlessTenantsUseIt(t *testing.T) {
	s := serveThrottled(t)
	s.flood(t)
	require.True(t, s.turnsAway(t, stranger, 1000))
	require.False(t, s.turnsAway(t, balancer, 50))
}

// The connection may be that of a tenant's sender, which shares its address with the stranger who wasted the handshakes.
func TestAConnectionThatIsTurnedAwayIsReportedAsMissed(t *testing.T) {
	s := serveThrottled(t)
	s.flood(t)
	require.True(t, s.turnsAway(t, stranger, 1000))
	require.True(t, s.missed.Load(), "a connection was turned away, and no watermark waits for it")
}

// A burst makes the line long for a moment. To turn some of it away would hold every tenant for a whole retry horizon.
func TestABurstOfWastedHandshakesThatTheNodeSoonSignsHoldsNobody(t *testing.T) {
	s := serveThrottled(t)
	s.crowd()
	require.False(t, s.turnsAway(t, stranger, 50))
	s.floodedUntil.Store(int64(s.now()))
	require.False(t, s.turnsAway(t, stranger, 50), "after a flood has ended")
	require.False(t, s.missed.Load())
}

// A fleet whose token has been revoked wastes every handshake, for as long as it runs.
func TestWastedHandshakesThatTheNodeHasTimeForHoldNobody(t *testing.T) {
	s := serveThrottled(t)
	require.False(t, s.turnsAway(t, stranger, 50))
	require.True(t, s.CatchUp(t.Context()))
	require.False(t, s.missed.Load())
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

func isThrottled(in *Listener, address string) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.wasteful[address] != nil && in.now() < in.wasteful[address].throttleEnd
}

func TestAConnectionThatIsClosedWhileItWaitsKeepsNoTurn(t *testing.T) {
	in := listen(t)
	send(t, in, "hello")
	accepted, err := in.Accept()
	require.NoError(t, err)
	c := unwrap(accepted)
	c.hadTurn = true
	c.handshaking.Store(true)
	takeAllTurns(in)
	read := make(chan struct{})
	go func() {
		defer close(read)
		_, _ = c.Read(make([]byte, 5))
	}()
	awaitHandshakes(t, in, 1)
	require.NoError(t, c.Close())
	in.turns.give()
	<-read
	require.Equal(t, 1, in.turns.free)
}
