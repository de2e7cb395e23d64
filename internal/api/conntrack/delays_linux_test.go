package conntrack

import (
	"bufio"
	"crypto/tls"
	"io"
	"math"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A starvedServer has one client, whose handshake waits for its turn. CatchUp never runs out of patience there.
type starvedServer struct {
	*Listener
	missed atomic.Bool
	raw    net.Conn
	client *tls.Conn
	shaken chan error
}

func serveStarved(t *testing.T) *starvedServer {
	s := &starvedServer{Listener: listen(t), shaken: make(chan error, 1)}
	s.Missed, s.calmRounds = func(string) { s.missed.Store(true) }, math.MaxInt
	takeAllTurns(s.Listener)
	serveFleetOn(t, s.Listener, &slowKey{}, nil)
	s.raw = send(t, s.Listener, "")
	s.client = tls.Client(s.raw, &tls.Config{InsecureSkipVerify: true})
	go func() { s.shaken <- s.client.Handshake() }()
	awaitHandshakes(t, s.Listener, 1)
	return s
}

// sign lets the handshake go on as if it had waited for so long, however long the test has taken so far.
func (s *starvedServer) sign(waited time.Duration) {
	s.openConns()[0].delay.since.Store(int64(s.now() - waited))
	s.turns.give()
}

func (s *starvedServer) ask(t *testing.T) {
	require.NoError(t, <-s.shaken)
	_, err := io.WriteString(s.client, get("a", "/"))
	require.NoError(t, err)
	_, err = http.ReadResponse(bufio.NewReader(s.client), nil)
	require.NoError(t, err)
}

func (s *starvedServer) hangUp(t *testing.T) {
	require.NoError(t, s.raw.Close())
	require.Eventually(t, func() bool { return s.openConns()[0].hungUp() }, time.Minute, time.Millisecond)
}

func TestAHeartbeatWaitsForASlowHandshakeAndHoldsNobody(t *testing.T) {
	t.Parallel()
	s := serveStarved(t)
	caughtUp := make(chan bool, 1)
	go func() { caughtUp <- s.CatchUp(t.Context()) }()
	time.Sleep(handshakePatience * 3 / 2)
	require.Empty(t, caughtUp, "the heartbeat has passed a handshake")
	s.sign(handshakePatience * 3 / 2)
	s.ask(t)
	require.True(t, <-caughtUp)
	require.False(t, s.missed.Load())
}

func TestASlowHandshakeIsReportedOnlyIfItsClientMayHaveGivenUp(t *testing.T) {
	gone := func(t *testing.T, s *starvedServer, waited time.Duration) {
		s.hangUp(t)
		s.sign(waited)
	}
	asks := func(t *testing.T, s *starvedServer, waited time.Duration) {
		s.sign(waited)
		s.ask(t)
	}
	idles := func(t *testing.T, s *starvedServer, waited time.Duration) {
		s.sign(waited)
		require.NoError(t, <-s.shaken)
	}
	closes := func(t *testing.T, s *starvedServer, waited time.Duration) {
		idles(t, s, waited)
		require.NoError(t, s.client.Close())
		require.Eventually(t, func() bool { return s.open.Load() == 0 }, time.Minute, time.Millisecond)
	}
	for name, c := range map[string]struct {
		client func(*testing.T, *starvedServer, time.Duration)
		waited time.Duration
		missed bool
	}{
		"it hangs up at once":                  {gone, 0, false},
		"it hangs up after a wait":             {gone, leastDelay, true},
		"it sends its request, however late":   {asks, 2 * longDelay, false},
		"a spare connection stays idle":        {idles, leastDelay, false},
		"a spare connection is closed":         {closes, leastDelay, false},
		"it stays idle after a very long wait": {idles, longDelay, true},
		"it is closed after a very long wait":  {closes, longDelay, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := serveStarved(t)
			c.client(t, s, c.waited)
			require.True(t, s.CatchUp(t.Context()))
			require.Equal(t, c.missed, s.missed.Load())
		})
	}
}

// The request follows a round trip after the node's answer, and its points are as old as the handshake.
func TestAHeartbeatWaitsForTheRequestThatASlowHandshakeHasKeptBack(t *testing.T) {
	t.Parallel()
	s := serveStarved(t)
	c := s.openConns()[0]
	s.sign(handshakePatience)
	require.NoError(t, <-s.shaken)
	require.True(t, s.CatchUp(t.Context()))
	require.NotZero(t, c.delay.requestDue.Load())
	require.GreaterOrEqual(t, s.now(), time.Duration(c.delay.requestDue.Load()))
}

func TestAHandshakeIsDelayedFromWhenItReachedTheMachine(t *testing.T) {
	t.Parallel()
	in := listen(t)
	var missed atomic.Bool
	in.Missed, in.calmRounds = func(string) { missed.Store(true) }, math.MaxInt
	require.NoError(t, send(t, in, "\x16\x03\x01").Close())
	time.Sleep(leastDelay + 100*time.Millisecond)
	serveFleetOn(t, in, &slowKey{}, nil)
	require.True(t, in.CatchUp(t.Context()))
	require.True(t, missed.Load())
}

// Otherwise any stranger could hold every tenant.
func TestShortWaitsOfAHandshakeDoNotAddUpToAReport(t *testing.T) {
	s := serveStarved(t)
	s.openConns()[0].delay.total.Store(int64(longDelay))
	s.hangUp(t)
	s.sign(0)
	require.True(t, s.CatchUp(t.Context()))
	require.False(t, s.missed.Load())
}

func TestAfterAFloodAHeartbeatWaitsForHandshakesOnlyASecond(t *testing.T) {
	t.Parallel()
	s := serveStarved(t)
	s.floodedUntil.Store(int64(s.now()))
	require.True(t, s.CatchUp(t.Context()))
	require.True(t, s.missed.Load())
	s.turns.give()
}
