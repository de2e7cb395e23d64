package writeloop

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/rest"
)

const (
	smallWrite = "POST /write HTTP/1.1\r\nHost: tidemark\r\nContent-Length: 2\r\n\r\nhi"
	query      = "GET /query HTTP/1.1\r\nHost: tidemark\r\n\r\n"
)

type connNumber struct{}

// start serves until the test ends. The context of each request has the number of its connection.
func start(t *testing.T, handler http.HandlerFunc) (*Server, string) {
	var conns atomic.Int64
	s := New(&http.Server{
		Handler: handler, ReadTimeout: time.Hour, WriteTimeout: time.Hour, IdleTimeout: time.Hour,
		ErrorLog:  log.New(io.Discard, "", 0),
		ConnState: func(net.Conn, http.ConnState) {},
		ConnContext: func(ctx context.Context, _ net.Conn) context.Context {
			return context.WithValue(ctx, connNumber{}, conns.Add(1))
		},
	}, func(path string) bool { return path == "/write" })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = s.Serve(listener) }()
	t.Cleanup(func() { _ = s.Close() })
	return s, listener.Addr().String()
}

// echo answers with who served a request, on which connection, and with its tenant and body.
func echo(w http.ResponseWriter, r *http.Request) {
	by := "net/http"
	if _, ours := w.(*answer); ours {
		by = "loop"
	}
	body, _ := io.ReadAll(r.Body)
	fmt.Fprintf(w, "%s %d %s%.10s", by, r.Context().Value(connNumber{}), r.Header.Get("X-Scope-OrgID"), body)
}

type stream interface {
	net.Conn
	CloseWrite() error
}

type client struct {
	stream
	t       *testing.T
	answers *bufio.Reader
}

func dial(t *testing.T, address string) client {
	c, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = c.Close() })
	return client{c.(*net.TCPConn), t, bufio.NewReader(c)}
}

func (c client) send(text string) client {
	_, err := io.WriteString(c, text)
	require.NoError(c.t, err)
	return c
}

// answer returns the status and the body of the next answer.
func (c client) answer() string {
	response, err := http.ReadResponse(c.answers, nil)
	require.NoError(c.t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return strings.TrimSpace(fmt.Sprintf("%d %s", response.StatusCode, body))
}

func (c client) requireClosed() {
	_, err := c.answers.ReadByte()
	require.Error(c.t, err)
}

func withHeader(line string) string { return strings.Replace(smallWrite, "Host:", line+"\r\nHost:", 1) }

func TestAConnectionGoesToAndFroAndLosesNothing(t *testing.T) {
	large := fmt.Sprintf("POST /write HTTP/1.1\r\nHost: tidemark\r\nContent-Length: %d\r\n\r\n%s", maxBodyBytes+1, strings.Repeat("x", maxBodyBytes+1))
	steps := [][2]string{
		{smallWrite, "200 loop 1 hi"},
		{withHeader("x-scope-orgid: shop"), "200 loop 1 shophi"},
		{smallWrite, "200 loop 1 hi"},
		{query, "200 net/http 1"},
		{smallWrite, "200 loop 1 hi"},
		{large, "200 net/http 1 xxxxxxxxxx"},
		{smallWrite, "200 loop 1 hi"},
		{"POST /write HTTP/1.1\r\nHost: tidemark\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nho\r\n0\r\n\r\n", "200 net/http 1 ho"},
		{smallWrite, "200 loop 1 hi"},
		{withHeader("Cookie: " + strings.Repeat("c", 10_000)), "200 loop 1 hi"},
		{strings.Replace(smallWrite, "/write", "/rules", 1), "200 net/http 1 hi"},
	}
	t.Run("in turn", func(t *testing.T) {
		_, address := start(t, echo)
		c := dial(t, address)
		for _, step := range steps {
			require.Equal(t, step[1], c.send(step[0]).answer())
		}
	})
	t.Run("pipelined", func(t *testing.T) {
		const rounds = 20
		_, address := start(t, echo)
		c := dial(t, address)
		var all strings.Builder
		for i := range rounds * len(steps) {
			all.WriteString(steps[i%len(steps)][0])
		}
		go func() { _, _ = io.WriteString(c, all.String()) }()
		for i := range rounds * len(steps) {
			require.Equal(t, steps[i%len(steps)][1], c.answer())
		}
	})
}

// Package conntrack charges an idle connection a fixed amount, whatever it has sent before.
func TestAnIdleConnectionKeepsNoLargeHead(t *testing.T) {
	withLines := func(n int, last string) string {
		var lines strings.Builder
		for i := range n {
			fmt.Fprintf(&lines, "%x:\r\n", i)
		}
		return withHeader(lines.String() + "Last:" + last)
	}
	liveBytes := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	long := strings.Repeat("x", 60_000)
	var shrinking []string
	for n := 20; n > 0; n-- {
		shrinking = append(shrinking, withLines(n, long[:3500]))
	}
	for name, requests := range map[string][]string{
		"many lines at first":   {withLines(5000, "")},
		"many lines later":      {smallWrite, withLines(600, "")},
		"fewer lines each time": shrinking,
		"a long answer":         {withHeader("X-Scope-OrgID: " + long)},
	} {
		t.Run(name, func(t *testing.T) {
			const conns, bytesEach = 50, 40 << 10 // That is for both ends.
			s, address := start(t, echo)
			before := liveBytes()
			for range conns {
				c := dial(t, address)
				for _, request := range requests {
					require.Contains(t, c.send(request).answer(), "200")
				}
			}
			assert.Less(t, (liveBytes()-before)/conns, int64(bytesEach))
			require.NoError(t, s.Shutdown(t.Context()))
		})
	}
}

func TestWritesGoOnOverTLS(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(echo))
	server.Config.ReadTimeout, server.Config.WriteTimeout, server.Config.IdleTimeout = time.Hour, time.Hour, time.Hour
	server.Config.ConnState = func(net.Conn, http.ConnState) {}
	var conns atomic.Int64
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, connNumber{}, conns.Add(1))
	}
	s := New(server.Config, func(path string) bool { return path == "/write" })
	server.StartTLS()
	defer s.Close()
	for _, step := range [][2]string{{"/write", "loop 1 hi"}, {"/write", "loop 1 hi"}, {"/rules", "net/http 1 hi"}, {"/write", "loop 1 hi"}} {
		response, err := server.Client().Post(server.URL+step[0], "", strings.NewReader("hi"))
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, step[1], string(body))
	}
}

func TestABodyThatIsLeftUnreadIsNotTakenForARequest(t *testing.T) {
	_, address := start(t, func(w http.ResponseWriter, r *http.Request) { http.Error(w, r.URL.Path, http.StatusUnauthorized) })
	smuggler := fmt.Sprintf("POST /write HTTP/1.1\r\nHost: tidemark\r\nContent-Length: %d\r\n\r\n%s", len(query), query)
	c := dial(t, address).send(smuggler + smuggler + smallWrite)
	for range 3 {
		require.Equal(t, "401 /write", c.answer())
	}
}

func TestABodyThatIsCutShortEndsItsRequest(t *testing.T) {
	_, address := start(t, func(w http.ResponseWriter, r *http.Request) {
		_, err := io.ReadAll(r.Body)
		fmt.Fprint(w, err, ", ", r.Context().Err())
	})
	c := dial(t, address).send(strings.TrimSuffix(smallWrite, "i"))
	require.NoError(t, c.CloseWrite())
	require.Equal(t, "200 unexpected EOF, context canceled", c.answer())
	c.requireClosed()
}

func TestAHandlerCanEndItsConnection(t *testing.T) {
	_, address := start(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Panic") != "" {
			panic("a bug")
		}
		w.Header().Set("Connection", "close")
		w.WriteHeader(http.StatusNoContent)
	})
	c := dial(t, address).send(smallWrite)
	require.Equal(t, "204", c.answer())
	c.requireClosed()
	dial(t, address).send(withHeader("Panic: yes")).requireClosed()
}

func TestShutdownClosesIdleConnectionsAndWaitsForWrites(t *testing.T) {
	entered, release := make(chan struct{}), make(chan struct{})
	s, address := start(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Slow") != "" {
			close(entered)
			<-release
		}
		w.WriteHeader(http.StatusNoContent)
	})
	quiet := dial(t, address).send(smallWrite)
	require.Equal(t, "204", quiet.answer())
	busy := dial(t, address).send(withHeader("Slow: yes"))
	<-entered

	brief, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, s.Shutdown(brief), context.DeadlineExceeded)
	quiet.requireClosed()
	close(release)
	require.NoError(t, s.Shutdown(t.Context()))
	require.Equal(t, "204", busy.answer())
	busy.requireClosed()
}

// FuzzHead checks that net/http reads each head that the loop accepts, and reads it alike.
func FuzzHead(f *testing.F) {
	f.Add(smallWrite)
	f.Add(strings.Replace(smallWrite, "/write", "/write?db=a%20b", 1))
	f.Add(strings.Replace(smallWrite, ": 2", ": +2", 1))
	for _, line := range []string{
		"a_b-c:  d ", "Content-Length: 3", "content-length: 2", "Transfer-Encoding: chunked", "Transfer-Encoding : chunked",
		"A: b\nTransfer-Encoding: chunked", "A: b\r\n folded", "Connection: close", "Connection: Keep-Alive", "Pragma: no-cache", "Trailer: A",
		"user-AGENT: a\r\nX-Forwarded-For: 10.0.0.1", "Authorization:\r\nAuthorization: b", "Host: other", "A: 0123456\x7f89",
	} {
		f.Add(withHeader(line))
	}
	f.Fuzz(func(t *testing.T, text string) {
		var h head
		var got http.Request
		h.parse([]byte(withHeader("Earlier: request")), new(http.Request))
		var forLane rest.Head
		if size, plain := h.parseForLane([]byte(text), &forLane); plain {
			source := strings.NewReader(text)
			unread := bufio.NewReader(source)
			want, err := http.ReadRequest(unread)
			require.NoError(t, err)
			assert.Equal(t, len(text)-size, source.Len()+unread.Buffered())
			assert.Equal(t, rest.HeadOf(want), forLane)
		}
		size, plain := h.parse([]byte(text), &got)
		if !plain {
			return
		}
		source := strings.NewReader(text)
		rest := bufio.NewReader(source)
		want, err := http.ReadRequest(rest)
		require.NoError(t, err)
		assert.Equal(t, len(text)-size, source.Len()+rest.Buffered())
		want.Body = nil
		assert.Equal(t, want, &got)
	})
}

// Some clients send an empty line after a POST's body. RFC 9112 says to ignore it, and net/http does.
func TestAnEmptyLineAfterABodyIsIgnored(t *testing.T) {
	for name, first := range map[string]string{
		"after a write that net/http served": "POST /rules HTTP/1.1\r\nHost: tidemark\r\nContent-Length: 2\r\n\r\nhi",
		"after a write that the loop served": smallWrite,
	} {
		t.Run(name, func(t *testing.T) {
			_, address := start(t, echo)
			c := dial(t, address)
			require.Contains(t, c.send(first+"\r\n").answer(), "200")
			require.Equal(t, "200 loop 1 hi", c.send(smallWrite).answer())
		})
	}
}
