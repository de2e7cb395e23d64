package conntrack

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func limitsOf(connections int, bytes int64) Limits {
	return Limits{Connections: func() int { return connections }, Bytes: func() int64 { return bytes }}
}

// crowded serves requests whose host names their tenant, or is "anonymous". A request for /stuck is never answered.
func crowded(t *testing.T, limits Limits) *Listener {
	in := listenWithin(t, limits)
	serve(t, in, &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Host != "anonymous" {
			Identify(w, r, r.Host)
		}
		MarkSeen(r.Context())
		switch r.URL.Path {
		case "/stuck":
			<-r.Context().Done()
		case "/endless":
			for r.Context().Err() == nil {
				_, _ = w.Write(make([]byte, 64<<10))
			}
		}
	})})
	return in
}

func get(tenant, path string) string {
	return fmt.Sprintf("GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", path, tenant)
}

// keptAlive makes a request, which must be answered.
func keptAlive(t *testing.T, c net.Conn, tenant string) bool {
	t.Helper()
	_, err := io.WriteString(c, get(tenant, "/"))
	require.NoError(t, err)
	answer, err := http.ReadResponse(bufio.NewReader(c), nil)
	require.NoError(t, err)
	return !answer.Close
}

func requireClosed(t *testing.T, c net.Conn) {
	t.Helper()
	require.NoError(t, c.SetReadDeadline(time.Now().Add(time.Minute)))
	if _, err := io.Copy(io.Discard, c); err != nil {
		require.ErrorContains(t, err, "reset")
	}
}

func agents(t *testing.T, in *Listener, tenant string, n int) (conns []net.Conn) {
	for range n {
		c := send(t, in, "")
		require.True(t, keptAlive(t, c, tenant))
		conns = append(conns, c)
	}
	return conns
}

func TestAnonymousClientsEvictOnlyAnonymousClients(t *testing.T) {
	in := crowded(t, limitsOf(64, 1<<30))
	honest := agents(t, in, "honest", 48)
	first := send(t, in, "")
	for range 200 {
		send(t, in, "GET / HT")
	}
	requireClosed(t, first)
	require.True(t, catchesUp(t, in, time.Minute))
	require.LessOrEqual(t, in.open.Load(), int64(65))
	for _, c := range honest {
		require.True(t, keptAlive(t, c, "honest"))
	}
	keptAlive(t, send(t, in, get("newcomer", "/")), "newcomer")
}

func TestTheAddressWithTheMostAnonymousClientsLosesThem(t *testing.T) {
	in := crowded(t, limitsOf(64, 1<<30))
	slow := send(t, in, "")
	require.True(t, catchesUp(t, in, time.Minute))
	in.mu.Lock()
	for c := range in.conns {
		c.address = "elsewhere" // Only Linux has more than one loopback address.
	}
	in.mu.Unlock()
	for range 200 {
		send(t, in, "")
	}
	require.True(t, catchesUp(t, in, time.Minute))
	keptAlive(t, slow, "honest")
}

func TestTheTenantWithTheMostConnectionsLosesThem(t *testing.T) {
	limits := limitsOf(64, 1<<30)
	limits.Grace = time.Hour
	in := crowded(t, limits)
	honest := agents(t, in, "honest", 16)
	first := send(t, in, get("greedy", "/stuck"))
	for range 100 {
		send(t, in, get("greedy", "/stuck"))
		require.True(t, catchesUp(t, in, time.Minute))
	}
	requireClosed(t, first)
	for _, c := range honest {
		require.True(t, keptAlive(t, c, "honest"))
	}
	require.False(t, keptAlive(t, send(t, in, ""), "greedy"))
}

func TestMoreAgentsThanConnectionsTakeTurns(t *testing.T) {
	in := crowded(t, limitsOf(10, 1<<30))
	kept := agents(t, in, "fleet", 8)
	for range 50 {
		c := send(t, in, "")
		require.False(t, keptAlive(t, c, "fleet"))
		requireClosed(t, c)
	}
	keptAlive(t, kept[0], "fleet")
}

func TestManyAnonymousClientsGetOneAnswerEach(t *testing.T) {
	in := crowded(t, limitsOf(1000, 1<<30))
	agents(t, in, "anonymous", maxKeptAnonymous)
	require.False(t, keptAlive(t, send(t, in, ""), "anonymous"))
	require.True(t, keptAlive(t, send(t, in, ""), "honest"))
}

func TestARequestWithALongFirstLineIsTheLastOnItsConnection(t *testing.T) {
	in := crowded(t, limitsOf(1000, 1<<30))
	long := strings.Repeat("X", 60_000)
	for _, text := range []string{get("shop", "/?"+long), long + get("shop", "/"), get("anonymous", "/?"+long)} {
		answer, err := http.ReadResponse(bufio.NewReader(send(t, in, text)), nil)
		require.NoError(t, err)
		require.True(t, answer.Close)
	}
}

func TestWhatAClientMakesTheNodeHoldIsCharged(t *testing.T) {
	for name, text := range map[string]string{
		"unfinished headers": "GET / HTTP/1.1\r\n" + strings.Repeat("a:\r\n", 16<<10),
		"an unread answer":   get("anonymous", "/endless"),
	} {
		t.Run(name, func(t *testing.T) {
			in := crowded(t, limitsOf(1000, 32*connectionBytes))
			honest := agents(t, in, "honest", 1)[0]
			send(t, in, text)
			require.True(t, catchesUp(t, in, time.Minute))
			require.Eventually(t, func() bool { return in.open.Load() == 1 }, time.Minute, time.Millisecond)
			require.True(t, keptAlive(t, honest, "honest"))
			require.NoError(t, honest.Close())
			require.Eventually(t, func() bool { return in.open.Load() == 0 }, time.Minute, time.Millisecond)
			require.Zero(t, in.charged.Load())
		})
	}
}

func TestAnUnseenRequestIsNeverEvicted(t *testing.T) {
	in := listenWithin(t, limitsOf(4, 1<<30))
	starved := make(chan struct{})
	var conns []net.Conn
	for range 20 {
		conns = append(conns, send(t, in, request))
	}
	serve(t, in, &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		<-starved
		// The connection may be evicted once its body has been read, and this header lets the answer leave before that.
		w.Header().Set("Connection", "close")
		_ = http.NewResponseController(w).Flush()
	})})
	early := catchesUp(t, in, 200*time.Millisecond)
	close(starved)
	require.False(t, early)
	for _, c := range conns {
		_, err := http.ReadResponse(bufio.NewReader(c), nil)
		require.NoError(t, err)
	}
}

func TestWhoIsBlamedForAFullAcceptQueue(t *testing.T) {
	for name, c := range map[string]struct {
		opened     map[string]int // of 100 connections
		held       string
		heartbeats bool
	}{
		"anonymous clients":                   {opened: map[string]int{}, heartbeats: true},
		"anonymous clients beside two agents": {opened: map[string]int{"a": 5, "b": 1}, heartbeats: true},
		"one tenant":                          {opened: map[string]int{"a": 90, "b": 10}, held: "a", heartbeats: true},
		"the fleets of many tenants":          {opened: map[string]int{"a": 20, "b": 20, "c": 20, "d": 20}},
	} {
		var held string
		in := &Listener{accepted: 100, opened: c.opened, Overflowed: func(tenant string) { held = tenant }}
		require.Equal(t, c.heartbeats, in.blameOverflow(), name)
		require.Equal(t, c.held, held, name)
	}
}
