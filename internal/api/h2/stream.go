package h2

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"net/url"
	"os"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/harborlight/tidemark/internal/convoy"
	"github.com/harborlight/tidemark/internal/wakeup"
)

// A stream is one request. It is that request's body, too.
type stream struct {
	conn    *conn
	id      uint32
	began   time.Time
	ctx     context.Context
	cancel  context.CancelFunc
	request *http.Request
	// tooLarge says that the request lacks some of its headers.
	tooLarge bool
	answer   answer
	// changed is signalled whenever the handler's goroutine may have something to go on with.
	changed wakeup.Signal

	// These are guarded by the connection's lock.
	unread bytes.Buffer
	// ended says that the client has sent all of the body, and err why the stream is no longer open.
	ended bool
	err   error
	// window is what the client may still send, and owed what has been read since that was last widened.
	window, owed int
	sendWindow   int64
}

// newStream returns nil if the headers are no request's.
func newStream(c *conn, f *http2.MetaHeadersFrame) *stream {
	method, path, fields := f.PseudoValue("method"), f.PseudoValue("path"), f.RegularFields()
	target, err := url.ParseRequestURI(path)
	if err != nil || method == "" || f.PseudoValue("scheme") == "" {
		return nil
	}
	s := &stream{
		conn: c, id: f.StreamID, began: time.Now(), tooLarge: f.Truncated, answer: answer{header: http.Header{}},
		changed: wakeup.New(), ended: f.StreamEnded(), window: firstWindow, sendWindow: c.streamSendWindow,
	}
	s.ctx, s.cancel = context.WithCancel(c.ctx)
	header, values := make(http.Header, len(fields)), make([]string, len(fields))
	for i, field := range fields {
		name := http.CanonicalHeaderKey(field.Name)
		if values[i] = field.Value; header[name] == nil {
			header[name] = values[i : i+1 : i+1]
		} else {
			header[name] = append(header[name], field.Value)
		}
	}
	s.request = &http.Request{
		Method: method, URL: target, RequestURI: path, Proto: "HTTP/2.0", ProtoMajor: 2, Header: header,
		Host: cmp.Or(f.PseudoValue("authority"), header.Get("Host")), RemoteAddr: c.remote, Body: s, ContentLength: -1,
	}
	return s
}

// serve is the request's goroutine.
func (s *stream) serve(r *http.Request, end func()) {
	convoy.GrowStack()
	c, returned := s.conn, false
	defer func() {
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler {
			c.server.ErrorLog.Printf("h2: panic serving %v: %v\n%s", c.remote, cause, debug.Stack())
		}
		end()
		s.finish(returned)
	}()
	if s.tooLarge {
		http.Error(&s.answer, "the request's headers are too large", http.StatusRequestHeaderFieldsTooLarge)
	} else {
		c.server.Handler.ServeHTTP(&s.answer, r)
	}
	returned = true
}

// Read implements the request's Body.
func (s *stream) Read(p []byte) (int, error) {
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	for s.err == nil && s.unread.Len() == 0 && !s.ended {
		if !s.wait(s.began.Add(c.server.ReadTimeout)) {
			return 0, os.ErrDeadlineExceeded
		}
	}
	if s.err != nil {
		return 0, s.err
	}
	n, _ := s.unread.Read(p)
	c.countUnread(-n)
	s.consumed(n)
	if c.flush(); s.unread.Len() > 0 {
		return n, nil
	}
	s.unread = bytes.Buffer{} // Otherwise each stream could keep the room of a whole window.
	if s.ended {
		return n, io.EOF
	}
	return n, nil
}

// Close implements the request's Body. What is unread is dropped when the handler returns.
func (s *stream) Close() error { return nil }

// finish sends the answer, if there is one and the client still wants it.
func (s *stream) finish(hasAnswer bool) {
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.answer.header.Get("Connection") == "close" {
		c.sendAway()
	}
	if s.err == nil {
		switch sent := hasAnswer && s.send(); {
		case !sent && s.err == nil:
			_ = c.writer.WriteRSTStream(s.id, http2.ErrCodeInternal)
		case sent && !s.ended:
			_ = c.writer.WriteRSTStream(s.id, http2.ErrCodeNo)
		}
		s.abort(http.ErrBodyReadAfterClose)
	}
	c.handlers--
	c.flush()
	c.lingerIfDone()
}

// The methods below are called with the connection's lock held.

// wait lets go of the lock until something may have changed, and reports false if the deadline comes first.
func (s *stream) wait(deadline time.Time) bool {
	s.conn.mu.Unlock()
	defer s.conn.mu.Lock()
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	select {
	case <-s.changed:
		return true
	case <-timer.C:
		return false
	}
}

// consumed is like that of the connection, for both windows.
func (s *stream) consumed(bytes int) {
	s.conn.consumed(bytes)
	if s.owed += bytes; s.owed >= worthUpdate && !s.ended {
		more := windowBytes - s.window - s.unread.Len()
		_ = s.conn.writer.WriteWindowUpdate(s.id, uint32(more))
		s.window, s.owed = s.window+more, 0
	}
}

// abort closes the stream. Its caller must flush, unless the connection is ending.
func (s *stream) abort(why error) {
	s.err = why
	delete(s.conn.streams, s.id)
	s.conn.consumed(s.unread.Len())
	s.conn.countUnread(-s.unread.Len())
	s.unread = bytes.Buffer{}
	s.cancel()
	s.changed.Send()
}

// send writes the answer's frames, and reports whether it has written all.
func (s *stream) send() bool {
	c, a := s.conn, &s.answer
	hasTrailers := false
	for name := range a.header {
		hasTrailers = hasTrailers || strings.HasPrefix(name, http.TrailerPrefix)
	}
	_ = c.encoder.WriteField(hpack.HeaderField{Name: ":status", Value: strconv.Itoa(cmp.Or(a.status, http.StatusOK))})
	s.sendHeaders(false, !hasTrailers && len(a.body) == 0)
	for body, deadline := a.body, time.Now().Add(c.server.WriteTimeout); len(body) > 0; {
		n := min(int64(len(body)), frameBytes, s.sendWindow, c.sendWindow)
		if n > 0 {
			s.sendWindow, c.sendWindow = s.sendWindow-n, c.sendWindow-n
			_ = c.writer.WriteData(s.id, !hasTrailers && n == int64(len(body)), body[:n])
			body = body[n:]
		} else if c.flush(); c.mute || !s.wait(deadline) || s.err != nil {
			return false
		}
	}
	if hasTrailers {
		s.sendHeaders(true, true)
	}
	return true
}

// sendHeaders writes the answer's headers or its trailers, behind whatever has been encoded.
func (s *stream) sendHeaders(trailers, last bool) {
	c := s.conn
	for name, values := range s.answer.header {
		if name, isTrailer := strings.CutPrefix(name, http.TrailerPrefix); isTrailer == trailers && name != "Connection" {
			for _, value := range values {
				_ = c.encoder.WriteField(hpack.HeaderField{Name: strings.ToLower(name), Value: value})
			}
		}
	}
	first := c.block.Next(frameBytes)
	_ = c.writer.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: first, EndHeaders: c.block.Len() == 0, EndStream: last})
	for c.block.Len() > 0 {
		next := c.block.Next(frameBytes)
		_ = c.writer.WriteContinuation(s.id, c.block.Len() == 0, next)
	}
	c.block.Reset()
}

// An answer is an http.ResponseWriter that keeps all that it is given.
type answer struct {
	header http.Header
	status int
	body   []byte
}

func (a *answer) Header() http.Header    { return a.header }
func (a *answer) WriteHeader(status int) { a.status = cmp.Or(a.status, status) }

func (a *answer) Write(p []byte) (int, error) {
	a.WriteHeader(http.StatusOK)
	a.body = append(a.body, p...)
	return len(p), nil
}
