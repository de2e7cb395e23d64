package h2

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

type untracked struct{}

func (untracked) Established()   {}
func (untracked) BeforeClosing() {}
func (untracked) Buffered(int)   {}
func (untracked) Begin(ctx context.Context, _ http.ResponseWriter, _ *http.Request) (context.Context, func()) {
	return ctx, func() {}
}

func openUntracked(c net.Conn) (net.Conn, context.Context, Tracker) {
	return c, context.Background(), untracked{}
}

func newServer(handler http.HandlerFunc) *Server {
	return &Server{
		Handler: handler, ErrorLog: log.New(io.Discard, "", 0),
		PrefaceTimeout: time.Hour, ReadTimeout: time.Hour, WriteTimeout: time.Hour, IdleTimeout: time.Hour,
	}
}

func start(t *testing.T, s *Server) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = s.Serve(listener, openUntracked) }()
	t.Cleanup(s.Close)
	return listener.Addr().String()
}

// digest answers with the hash of the body, as often as the path has letters, unless the path says not to read it.
func digest(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/unread" {
		w.WriteHeader(http.StatusForbidden)
		return
	}
	body, err := io.ReadAll(r.Body)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	w.Header().Set(http.TrailerPrefix+"Tenant", r.Header.Get("X-Scope-OrgID"))
	_, _ = io.WriteString(w, strings.Repeat(fmt.Sprintf("%x", sha256.Sum256(body)), len(r.URL.Path)))
}

// If a window were not given back in full, whatever became of its request, the connection would stop.
func TestGosClientGetsEachAnswerOnOneConnection(t *testing.T) {
	transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 10_000}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	address := start(t, newServer(digest))
	client, err := transport.NewClientConn(t.Context(), "http", address)
	require.NoError(t, err)
	defer client.Close()
	var senders sync.WaitGroup
	for seed := range uint64(8) {
		senders.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for n := range 30 {
				body := bytes.Repeat([]byte{byte(n), byte(seed)}, random.IntN(1<<random.IntN(20)))
				path, tenant := "/"+strings.Repeat("a", random.IntN(1<<random.IntN(11))), fmt.Sprint("team-", random.IntN(300))
				from, fate := io.Reader(bytes.NewReader(body)), random.IntN(5)
				switch fate {
				case 0:
					path = "/unread"
				case 1:
					from = io.MultiReader(from, iotest.ErrReader(io.ErrClosedPipe))
				}
				request, _ := http.NewRequest(http.MethodPost, "http://"+address+path, from)
				request.Header.Set("X-Scope-OrgID", tenant)
				response, err := client.RoundTrip(request)
				if fate == 1 {
					assert.ErrorIs(t, err, io.ErrClosedPipe)
					continue
				} else if !assert.NoError(t, err) {
					return
				}
				answer, err := io.ReadAll(response.Body)
				if assert.NoError(t, errors.Join(err, response.Body.Close())); fate == 0 {
					assert.Equal(t, http.StatusForbidden, response.StatusCode)
					continue
				}
				assert.Equal(t, strings.Repeat(fmt.Sprintf("%x", sha256.Sum256(body)), len(path)), string(answer))
				assert.Equal(t, tenant, response.Trailer.Get("Tenant"))
			}
		})
	}
	senders.Wait()
}

// A client speaks in frames.
type client struct {
	*http2.Framer
	t    *testing.T
	conn net.Conn
}

func dial(t *testing.T, address string, settings ...http2.Setting) client {
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	_, err = io.WriteString(conn, http2.ClientPreface)
	require.NoError(t, err)
	c := client{http2.NewFramer(conn, conn), t, conn}
	c.ReadMetaHeaders = hpack.NewDecoder(tableBytes, nil)
	require.NoError(t, c.WriteSettings(settings...))
	return c
}

func headerBlock(path string, more ...string) []byte {
	var block bytes.Buffer
	for pair := range slices.Chunk(append([]string{":method", "POST", ":scheme", "http", ":path", path}, more...), 2) {
		_ = hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1], Sensitive: true})
	}
	return block.Bytes()
}

// open ignores errors, since the server may have closed the connection. next then says why.
func (c client) open(id uint32, path string, ended bool, more ...string) {
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: headerBlock(path, more...), EndHeaders: true, EndStream: ended})
}

// next describes the next frame that is about a request, or answers a ping or ends the connection.
func (c client) next() string {
	for {
		frame, err := c.ReadFrame()
		if err != nil {
			return "closed"
		}
		switch f := frame.(type) {
		case *http2.MetaHeadersFrame:
			return strings.TrimSpace(fmt.Sprintf("%d headers %s", f.StreamID, f.PseudoValue("status")))
		case *http2.DataFrame:
			return fmt.Sprintf("%d data %d", f.StreamID, len(f.Data()))
		case *http2.RSTStreamFrame:
			return fmt.Sprintf("%d reset %v", f.StreamID, f.ErrCode)
		case *http2.GoAwayFrame:
			return fmt.Sprintf("away after %d %v", f.LastStreamID, f.ErrCode)
		case *http2.PingFrame:
			return "pong"
		}
	}
}

func (c client) expect(frames ...string) {
	c.t.Helper()
	for _, want := range frames {
		require.Equal(c.t, want, c.next())
	}
}

// sync returns once the server has dealt with all frames so far.
func (c client) sync() {
	c.t.Helper()
	require.NoError(c.t, c.WritePing(false, [8]byte{}))
	c.expect("pong")
}

func (c client) fillFirstWindow(id uint32) {
	c.t.Helper()
	for frame := range slices.Chunk(make([]byte, firstWindow), frameBytes) {
		require.NoError(c.t, c.WriteData(id, false, frame))
	}
	c.sync()
}

// counted is a Tracker that sums up what is buffered.
type counted struct {
	untracked
	bytes atomic.Int64
}

func (c *counted) Buffered(change int) { c.bytes.Add(int64(change)) }

// A handler may wait before it reads, as that of a tenant over its rate does, or in the middle of its body (E408).
func TestBodiesThatLieUnreadKeepNoOtherWaitingAndAreCounted(t *testing.T) {
	for read, unread := range map[int64]int{0: firstWindow, windowBytes: windowBytes - worthUpdate} {
		var tracker counted
		var stuck sync.WaitGroup
		s := newServer(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/stuck" {
				digest(w, r)
				return
			}
			_, _ = io.CopyN(io.Discard, r.Body, read)
			<-r.Context().Done()
		})
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		go func() {
			_ = s.Serve(listener, func(c net.Conn) (net.Conn, context.Context, Tracker) { return c, context.Background(), &tracker })
		}()
		t.Cleanup(s.Close)
		transport := &http.Transport{Protocols: new(http.Protocols)}
		transport.Protocols.SetUnencryptedHTTP2(true)
		client, err := transport.NewClientConn(t.Context(), "http", listener.Addr().String())
		require.NoError(t, err)
		post := func(ctx context.Context, path string) (*http.Response, error) {
			request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://node"+path, bytes.NewReader(make([]byte, 4*windowBytes)))
			return client.RoundTrip(request)
		}
		waiting, giveUp := context.WithCancel(t.Context())
		for range maxStreams - 1 {
			stuck.Go(func() { _, _ = post(waiting, "/stuck") })
		}
		require.Eventually(t, func() bool { return tracker.bytes.Load() >= int64((maxStreams-2)*unread) }, time.Minute, time.Millisecond)

		within, cancel := context.WithTimeout(t.Context(), time.Minute)
		response, err := post(within, "/")
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, response.StatusCode)
		cancel()
		giveUp()
		stuck.Wait()
		require.Eventually(t, func() bool { return tracker.bytes.Load() == 0 }, time.Minute, time.Millisecond)
	}
}

func TestAnAnswerWaitsForItsWindowAndHoldsUpNoOther(t *testing.T) {
	c := dial(t, start(t, newServer(digest)), http2.Setting{ID: http2.SettingInitialWindowSize, Val: 10})
	c.open(1, "/", true)
	c.expect("1 headers 200", "1 data 10")
	c.open(3, "/unread", false)
	c.expect("3 headers 403", "3 reset NO_ERROR")
	require.NoError(t, c.WriteWindowUpdate(1, 20))
	c.expect("1 data 20")
	require.NoError(t, c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1000}))
	c.expect("1 data 34", "1 headers")
}

// The intake takes the end of a body for a final error, and anything else for a sender that will be back.
func TestABodyThatIsCutShortDoesNotSeemToEnd(t *testing.T) {
	for name, cut := range map[string]func(client){
		"reset":   func(c client) { require.NoError(t, c.WriteRSTStream(1, http2.ErrCodeCancel)) },
		"closed":  func(c client) { require.NoError(t, c.conn.Close()) },
		"garbled": func(c client) { require.NoError(t, c.WriteRawFrame(http2.FrameData, 0, 0, nil)) },
	} {
		ended := make(chan error)
		c := dial(t, start(t, newServer(func(_ http.ResponseWriter, r *http.Request) {
			_, err := io.ReadAll(r.Body)
			<-r.Context().Done()
			ended <- err
		})))
		c.open(1, "/", false)
		require.NoError(t, c.WriteData(1, false, []byte("half")))
		c.sync()
		cut(c)
		err := <-ended
		require.Error(t, err, name)
		require.False(t, errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF), name)
	}
}

func TestAClientIsHeldToItsLimits(t *testing.T) {
	stuck := func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }
	for want, send := range map[string]func(client){
		"129 reset REFUSED_STREAM": func(c client) {
			for id := uint32(1); id <= 2*maxStreams+1; id += 2 {
				c.open(id, "/", false)
			}
		},
		"away after 511 ENHANCE_YOUR_CALM": func(c client) {
			for id := uint32(1); id < 2*mostHandlers; id += 2 {
				c.open(id, "/", false)
				require.NoError(t, c.WriteRSTStream(id, http2.ErrCodeCancel))
			}
			c.open(2*mostHandlers+1, "/", false)
		},
		"away after 1 FLOW_CONTROL_ERROR": func(c client) {
			c.open(1, "/", false)
			c.fillFirstWindow(1)
			require.NoError(t, c.WriteData(1, false, []byte{0}))
		},
		"1 headers 431":               func(c client) { c.open(1, "/", true, "a", strings.Repeat("a", 5000), "b", strings.Repeat("b", 5000)) },
		"1 reset PROTOCOL_ERROR":      func(c client) { c.open(1, "no path", true) },
		"away after 0 PROTOCOL_ERROR": func(c client) { require.NoError(t, c.WriteData(7, true, nil)) },
	} {
		c := dial(t, start(t, newServer(stuck)))
		send(c)
		c.expect(want)
	}
}

func TestAServerThatSendsItsClientAwayAnswersWhatItHasAndTakesNoMore(t *testing.T) {
	for _, byShutdown := range []bool{true, false} {
		var served atomic.Int32
		s := newServer(func(w http.ResponseWriter, r *http.Request) {
			if served.Add(1); r.URL.Path == "/last" {
				w.Header().Set("Connection", "close")
				return
			}
			digest(w, r)
		})
		c, stopped := dial(t, start(t, s)), make(chan error, 1)
		c.open(1, "/", false)
		if c.sync(); byShutdown {
			go func() { stopped <- s.Shutdown(t.Context()) }()
			c.expect("away after 1 NO_ERROR")
		} else {
			c.open(3, "/last", true)
			c.expect("away after 3 NO_ERROR", "3 headers 200")
			served.Add(-1)
			stopped <- nil
		}
		c.open(5, "/", false)
		require.NoError(t, errors.Join(c.WriteData(5, true, []byte("late")), c.WriteData(1, true, []byte("whole"))))
		c.expect("1 headers 200", "1 data 64", "1 headers", "closed")
		require.NoError(t, <-stopped)
		require.EqualValues(t, 1, served.Load())
	}
}

func TestTimeoutsAndPanicsEndWhatTheyMust(t *testing.T) {
	s := newServer(digest)
	s.ReadTimeout = time.Millisecond
	c := dial(t, start(t, s))
	c.open(1, "/", false)
	c.expect("1 headers 400")

	s = newServer(digest)
	s.IdleTimeout = time.Millisecond
	conn, err := net.Dial("tcp", start(t, s))
	require.NoError(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, http2.ClientPreface)
	require.NoError(t, err)
	client{http2.NewFramer(conn, conn), t, conn}.expect("away after 0 NO_ERROR", "closed")

	c = dial(t, start(t, newServer(func(http.ResponseWriter, *http.Request) { panic("a bug") })))
	c.open(1, "/", true)
	c.expect("1 reset INTERNAL_ERROR")
	c.sync()
}

// A scriptedConn is a client that sends some bytes and closes.
type scriptedConn struct {
	net.Conn
	script io.Reader
}

func (c scriptedConn) Read(p []byte) (int, error)  { return c.script.Read(p) }
func (c scriptedConn) Write(p []byte) (int, error) { return len(p), nil }

// Whatever a client sends, its connection ends, its handlers return, and all of its window and its bodies are accounted for.
func FuzzFrames(f *testing.F) {
	var script bytes.Buffer
	c := client{Framer: http2.NewFramer(&script, nil)}
	c.open(1, "/", false)
	c.open(3, "/unread", true)
	require.NoError(f, errors.Join(c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}), c.WriteWindowUpdate(1, 5),
		c.WriteDataPadded(1, false, []byte("body"), make([]byte, 9)), c.WriteRSTStream(3, 0), c.WritePing(false, [8]byte{})))
	c.open(1, "/", true)
	f.Add(script.Bytes())
	f.Fuzz(func(t *testing.T, frames []byte) {
		pipe, _ := net.Pipe()
		scripted := scriptedConn{pipe, io.MultiReader(strings.NewReader(http2.ClientPreface), bytes.NewReader(frames))}
		c := newConn(t.Context(), newServer(digest), scripted, scripted, untracked{})
		c.serve()
		require.Eventually(t, func() bool {
			c.mu.Lock()
			defer c.mu.Unlock()
			return c.handlers == 0
		}, time.Minute, time.Millisecond)
		if require.Empty(t, c.streams); c.window >= 0 {
			require.Equal(t, allWindows, c.window+c.owed)
		}
		require.Zero(t, c.unread)
		require.Zero(t, c.reported)
	})
}

// A refused request is drained, which no budget is charged for (W1001).
func TestStreamsThatStallKeepNoMemoryForWhatHasBeenRead(t *testing.T) {
	read, hasRead := make(chan struct{}), make(chan struct{})
	c := dial(t, start(t, newServer(func(_ http.ResponseWriter, r *http.Request) {
		<-read
		_, _ = io.CopyN(io.Discard, r.Body, firstWindow)
		hasRead <- struct{}{}
		_, _ = io.Copy(io.Discard, r.Body)
	})))
	live := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	before := live()
	for id := uint32(1); id < 2*maxStreams; id += 2 {
		c.open(id, "/", false)
		c.fillFirstWindow(id)
		read <- struct{}{}
		<-hasRead
	}
	require.Less(t, live()-before, maxStreams*firstWindow/4+windowBytes)
}

// A deafConn is a client to which nothing can be sent.
type deafConn struct{ scriptedConn }

func (c deafConn) Write([]byte) (int, error) { return 0, io.ErrClosedPipe }

// If its context went on, the intake would take the request for answered, and not wait for its retry.
func TestARequestThatCannotBeAnsweredIsCancelled(t *testing.T) {
	var script bytes.Buffer
	client{Framer: http2.NewFramer(&script, nil)}.open(1, "/", true)
	pipe, other := net.Pipe()
	deaf := deafConn{scriptedConn{pipe, io.MultiReader(strings.NewReader(http2.ClientPreface), &script, pipe)}}
	ended := errors.New("the handler was not called")
	c := newConn(t.Context(), newServer(func(_ http.ResponseWriter, r *http.Request) {
		ended = r.Context().Err()
		_ = other.Close()
	}), deaf, deaf, untracked{})
	c.serve()
	require.ErrorIs(t, ended, context.Canceled)
}

func TestAClientThatTakesNoAnswersLosesItsConnection(t *testing.T) {
	s := newServer(digest)
	s.WriteTimeout = time.Millisecond
	pipe, other := net.Pipe()
	go func() {
		_, err := io.WriteString(other, http2.ClientPreface)
		for f := http2.NewFramer(other, nil); err == nil; {
			err = f.WritePing(false, [8]byte{})
		}
	}()
	newConn(t.Context(), s, pipe, pipe, untracked{}).serve()
	_, err := other.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}
