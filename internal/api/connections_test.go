package api

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/disk"
)

func TestConnectionsAreShedBeforeTheyAreRefused(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})}
	defer server.Close()
	files := &disk.Counted{FS: disk.NewMemory()}
	require.NoError(t, disk.WriteFile(files, "closed", nil))
	_, err = files.Create("open")
	require.NoError(t, err)
	var turnedAway atomic.Int64
	bounds := Connections{Kept: 1, Descriptors: 3, Files: files.OpenFiles, TurnedAway: func(string) { turnedAway.Add(1) }}
	go func() { _ = bounds.Serve(server, listener) }()

	dial := func() net.Conn {
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	closes := func(conn net.Conn) bool {
		_, err := io.WriteString(conn, "GET / HTTP/1.1\r\nHost: tidemark\r\n\r\n")
		require.NoError(t, err)
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		return answer.Close
	}
	require.False(t, closes(dial()))
	second, third := dial(), dial()
	_, err = third.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.True(t, closes(second))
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
