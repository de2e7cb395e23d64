package api

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/disk"
	"github.com/harborlight/tidemark/internal/disk/disktest"
)

// serve returns a way to connect to a server within the bounds, and its count of clients turned away.
func serve(t *testing.T, bounds Connections) (dial func() net.Conn, turnedAway *atomic.Int64) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})}
	t.Cleanup(func() { _ = server.Close() })
	turnedAway = new(atomic.Int64)
	bounds.TurnedAway = func(string) { turnedAway.Add(1) }
	go func() { _ = bounds.Serve(server, listener) }()
	return func() net.Conn {
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}, turnedAway
}

// toldToClose makes a request.
func toldToClose(t *testing.T, conn net.Conn) bool {
	_, err := io.WriteString(conn, "GET / HTTP/1.1\r\nHost: tidemark\r\n\r\n")
	require.NoError(t, err)
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	return answer.Close
}

func requireClosed(t *testing.T, conn net.Conn) {
	_, err := conn.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

func TestConnectionsAreShedBeforeTheyAreRefused(t *testing.T) {
	files := &disk.Counted{FS: disktest.NewMemory()}
	require.NoError(t, disk.WriteFile(files, "closed", nil))
	_, err := files.Create("open")
	require.NoError(t, err)
	dial, turnedAway := serve(t, Connections{
		Descriptors: 3, Files: files.OpenFiles, Memory: 1 << 30, Free: func() int64 { return 1 << 30 }, Grace: time.Hour,
	})
	require.False(t, toldToClose(t, dial()))
	second, third := dial(), dial()
	requireClosed(t, third)
	require.True(t, toldToClose(t, second))
	require.EqualValues(t, 1, turnedAway.Load())
}

func TestWhenMemoryIsShortASilentConnectionMakesWay(t *testing.T) {
	dial, turnedAway := serve(t, Connections{
		Descriptors: 1000, Files: func() int { return 0 }, Memory: 1 << 20, Free: func() int64 { return 2 * connectionBytes },
	})
	silent, _, newcomer := dial(), dial(), dial()
	requireClosed(t, silent)
	require.True(t, toldToClose(t, newcomer))
	require.EqualValues(t, 1, turnedAway.Load())
}

type exhaustedListener struct{ net.Listener }

func (exhaustedListener) Accept() (net.Conn, error) { return nil, errors.New("too many open files") }
func (exhaustedListener) Close() error              { return nil }

func TestAFailureToAcceptIsReported(t *testing.T) {
	var reported string
	require.Error(t, Connections{TurnedAway: func(how string) { reported = how }}.Serve(&http.Server{}, exhaustedListener{}))
	require.Equal(t, "too many open files", reported)
}
