package conntrack

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

// An answering server has read one request, and answers it once free is closed.
type answering struct {
	in     *Listener
	tcp    *net.TCPConn
	client net.Conn
	free   chan struct{}
	lost   atomic.Int32
}

func startAnswering(t *testing.T, secure bool) *answering {
	a, asked := &answering{in: listen(t), free: make(chan struct{})}, make(chan struct{})
	server := &httptest.Server{Listener: a.in, Config: &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		IfAnswerIsLost(r.Context(), func() { a.lost.Add(1) })
		close(asked)
		<-a.free
	})}}
	ConfigureServer(server.Config)
	t.Cleanup(server.Close)
	a.tcp = send(t, a.in, "").(*net.TCPConn)
	if a.client = a.tcp; secure {
		server.StartTLS()
		a.client = tls.Client(a.tcp, &tls.Config{InsecureSkipVerify: true})
	} else {
		server.Start()
	}
	_, err := io.WriteString(a.client, request)
	require.NoError(t, err)
	<-asked
	return a
}

func (a *answering) read(t *testing.T) {
	close(a.free)
	_, err := http.ReadResponse(bufio.NewReader(a.client), nil)
	require.NoError(t, err)
}

// settled waits for the verdict on the answer, and returns how often it was called lost.
func (a *answering) settled(t *testing.T) int32 {
	require.Eventually(t, func() bool {
		a.in.CatchUp(t.Context())
		return !slices.ContainsFunc(a.in.openConns(), func(c *conn) bool { return c.answers.anyDueBy(a.in.now()) })
	}, time.Minute, 10*time.Millisecond)
	return a.lost.Load()
}

func TestAnAnswerThatItsClientResetsUnreadIsLost(t *testing.T) {
	if knownbug.Open(t, "A19", "is not awaited") {
		return
	}
	a := startAnswering(t, false)
	close(a.free)
	_, err := a.tcp.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, a.tcp.Close())
	require.EqualValues(t, 1, a.settled(t), "it is not awaited")
}

func TestAnAnswerIsLostOnlyIfItsClientDidNotGetIt(t *testing.T) {
	for name, c := range map[string]struct {
		play func(*testing.T, *answering)
		lost int32
	}{
		"closes before it": {func(_ *testing.T, a *answering) { _ = a.client.Close(); close(a.free) }, 1},
		"closes after it":  {func(t *testing.T, a *answering) { a.read(t); _ = a.client.Close() }, 0},
		"resets after it":  {func(t *testing.T, a *answering) { a.read(t); _ = a.tcp.SetLinger(0); _ = a.tcp.Close() }, 0},
		"stays":            {func(t *testing.T, a *answering) { a.read(t) }, 0},
	} {
		for way, secure := range map[string]bool{"plain": false, "TLS": true} {
			if secure && c.lost > 0 {
				continue // The next test has it.
			}
			t.Run(name+"/"+way, func(t *testing.T) {
				t.Parallel()
				a := startAnswering(t, secure)
				c.play(t, a)
				require.Equal(t, c.lost, a.settled(t))
			})
		}
	}
}

func TestAnAnswerIsLostIfItsClientHasClosedTLSJustBefore(t *testing.T) {
	if knownbug.OpenByChance(t, "A19", "is not awaited") {
		return
	}
	a := startAnswering(t, true)
	require.NoError(t, a.client.Close())
	close(a.free)
	require.EqualValues(t, 1, a.settled(t), "it is not awaited")
}
