package h2

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// maxHeaderBytes bounds a request's headers, as HTTP/2 counts them.
	maxHeaderBytes = 8 << 10
	maxStreams     = 64
	// A handler may outlast its stream's reset. A client that piles up more of them than mostHandlers loses its connection.
	mostHandlers = 4 * maxStreams
	// windowBytes is how much of a body may lie unread once its handler has read worthUpdate of it. Until then that is
	// firstWindow, since a handler may wait for seconds before it reads, or refuse the request.
	windowBytes = 256 << 10
	worthUpdate = windowBytes / 8
	// allWindows is the connection's window. It has room for every stream's, so a body that lies unread keeps no other waiting.
	allWindows = (maxStreams + 1) * windowBytes
	// These are what HTTP/2 begins with. The server never sends larger frames or uses a larger table, nor takes them.
	firstWindow, frameBytes, tableBytes = 65535, 16 << 10, 4 << 10
	// lingerTime lets a client read its last answer and close. If the server closed first, a late frame would reset that answer.
	lingerTime = time.Second
)

var errClosed = errors.New("the connection was closed")

// A conn is one client's connection.
type conn struct {
	server *Server
	// plain is raw, or TLS over it.
	raw, plain net.Conn
	ctx        context.Context
	cancel     context.CancelFunc
	remote     string
	tracker    Tracker
	in         *bufio.Reader
	// reader is used by the connection's goroutine alone.
	reader *http2.Framer

	// mu guards the rest, and the streams. It is held while writing, so a client that does not read stops only itself.
	mu      sync.Mutex
	streams map[uint32]*stream // those that the client may count as open
	// lastSeen is the highest stream that the client has used, and lastServed the highest that a handler may have been given.
	lastSeen, lastServed uint32
	handlers             int
	// established says that the server's settings have been sent, which must precede all else.
	established, goingAway bool
	// mute says that a write has failed, so that nothing more is sent.
	mute bool
	// window is what the client may still send. owed has been read or dropped, and not yet given back.
	window, owed int
	// unread is the bytes of bodies that wait for their handlers, and reported how many of them the tracker knows of.
	unread, reported int
	// sendWindow is the connection's, and streamSendWindow what a new stream begins with.
	sendWindow, streamSendWindow int64

	// writer fills out, and encoder fills block.
	writer     *http2.Framer
	encoder    *hpack.Encoder
	out, block bytes.Buffer
}

func newConn(ctx context.Context, s *Server, raw, plain net.Conn, tracker Tracker) *conn {
	c := &conn{
		server: s, raw: raw, plain: plain, tracker: tracker, remote: raw.RemoteAddr().String(),
		streams: map[uint32]*stream{}, sendWindow: firstWindow, streamSendWindow: firstWindow, window: firstWindow,
	}
	c.ctx, c.cancel = context.WithCancel(context.WithValue(ctx, http.LocalAddrContextKey, raw.LocalAddr()))
	c.in = bufio.NewReader(plain)
	c.reader, c.writer, c.encoder = http2.NewFramer(nil, c.in), http2.NewFramer(&c.out, nil), hpack.NewEncoder(&c.block)
	c.reader.ReadMetaHeaders, c.reader.MaxHeaderListSize = hpack.NewDecoder(tableBytes, nil), maxHeaderBytes
	c.reader.SetMaxReadFrameSize(frameBytes)
	c.reader.SetReuseFrames()
	return c
}

// serve reads until the connection ends.
func (c *conn) serve() {
	defer c.server.forget(c)
	defer c.cancel()
	err := c.greet()
	for err == nil {
		var frame http2.Frame
		if frame, err = c.reader.ReadFrame(); err == nil {
			err = c.handle(frame)
		}
		if ofStream, ok := errors.AsType[http2.StreamError](err); ok {
			c.reset(ofStream)
			err = nil
		}
	}
	c.tracker.BeforeClosing()
	c.end(err)
}

// greet exchanges the prefaces.
func (c *conn) greet() error {
	_ = c.plain.SetDeadline(time.Now().Add(c.server.PrefaceTimeout)) // If it is closed, the read says so.
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(c.in, preface); err != nil {
		return err
	}
	if string(preface) != http2.ClientPreface {
		return errors.New("the client does not speak HTTP/2")
	}
	c.tracker.Established()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.established = true
	_ = c.plain.SetReadDeadline(time.Now().Add(c.server.IdleTimeout))
	// Frames are written to a buffer, and are valid. So here and elsewhere that cannot fail.
	_ = c.writer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxStreams},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderBytes},
	)
	c.consumed(allWindows - firstWindow)
	if c.goingAway {
		c.goingAway = false
		c.sendAway()
	}
	c.flush()
	return nil
}

// end tells the client why the connection ends, if it may still be listening, and closes it.
func (c *conn) end(cause error) {
	code, isProtocols := errors.AsType[http2.ConnectionError](cause)
	if errors.Is(cause, http2.ErrFrameTooLarge) {
		code, isProtocols = http2.ConnectionError(http2.ErrCodeFrameSize), true
	}
	c.mu.Lock()
	for _, s := range c.streams {
		s.abort(errClosed)
	}
	if c.established && (isProtocols || (errors.Is(cause, os.ErrDeadlineExceeded) && !c.goingAway)) {
		_ = c.writer.WriteGoAway(c.lastServed, http2.ErrCode(code), nil)
		c.flush()
	}
	c.mu.Unlock()
	_ = c.plain.Close()
}

func (c *conn) handle(frame http2.Frame) error {
	if headers, ok := frame.(*http2.MetaHeadersFrame); ok {
		return c.handleHeaders(headers)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	id := frame.Header().StreamID
	if _, isData := frame.(*http2.DataFrame); isData && id > c.lastSeen {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	var err error
	switch f := frame.(type) {
	case *http2.DataFrame:
		err = c.handleData(f)
	case *http2.RSTStreamFrame:
		if s := c.streams[id]; s != nil {
			s.abort(http2.StreamError{StreamID: id, Code: f.ErrCode})
		}
	case *http2.WindowUpdateFrame:
		err = c.handleWindowUpdate(id, int64(f.Increment))
	case *http2.SettingsFrame:
		if !f.IsAck() {
			err = f.ForeachSetting(c.handleSetting)
			_ = c.writer.WriteSettingsAck()
		}
	case *http2.PingFrame:
		if !f.IsAck() {
			_ = c.writer.WritePing(true, f.Data)
		}
	case *http2.PushPromiseFrame:
		err = http2.ConnectionError(http2.ErrCodeProtocol)
	}
	if err == nil {
		c.flush()
	}
	return err
}

func (c *conn) handleHeaders(f *http2.MetaHeadersFrame) error {
	s, err := c.open(f)
	if s == nil {
		return err
	}
	ctx, end := c.tracker.Begin(s.ctx, &s.answer, s.request)
	go s.serve(s.request.WithContext(ctx), end)
	return nil
}

// open returns the stream that some headers begin, or nil if no handler is to be called for them.
func (c *conn) open(f *http2.MetaHeadersFrame) (*stream, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	id := f.StreamID
	switch s := c.streams[id]; {
	case id%2 == 0:
		return nil, http2.ConnectionError(http2.ErrCodeProtocol)
	case s != nil && (s.ended || !f.StreamEnded()):
		return nil, http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
	case s != nil: // They are trailers, which nobody reads.
		s.ended = true
		s.changed.Send()
		return nil, nil
	case id <= c.lastSeen: // They may have crossed the stream's reset.
		return nil, nil
	}
	c.lastSeen = id
	switch {
	case c.goingAway: // The client will send it elsewhere.
		return nil, nil
	case len(c.streams) >= maxStreams:
		return nil, http2.StreamError{StreamID: id, Code: http2.ErrCodeRefusedStream}
	case c.handlers >= mostHandlers:
		return nil, http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	s := newStream(c, f)
	if s == nil {
		return nil, http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
	}
	c.streams[id], c.lastServed = s, id
	c.handlers++
	_ = c.plain.SetReadDeadline(s.began.Add(c.server.IdleTimeout))
	return s, nil
}

func (c *conn) handleData(f *http2.DataFrame) error {
	size, s := int(f.Length), c.streams[f.StreamID]
	if c.window -= size; c.window < 0 {
		return http2.ConnectionError(http2.ErrCodeFlowControl)
	}
	if s == nil || s.ended {
		c.consumed(size)
		if s != nil {
			return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeStreamClosed}
		}
		return nil
	}
	if s.window -= size; s.window < 0 {
		c.consumed(size)
		return http2.ConnectionError(http2.ErrCodeFlowControl)
	}
	s.unread.Write(f.Data())
	c.countUnread(len(f.Data()))
	s.ended = f.StreamEnded()
	s.consumed(size - len(f.Data()))
	s.changed.Send()
	return nil
}

func (c *conn) handleWindowUpdate(id uint32, more int64) error {
	if id == 0 {
		if c.sendWindow += more; c.sendWindow > math.MaxInt32 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
		c.wakeSenders()
	} else if s := c.streams[id]; s != nil {
		if s.sendWindow += more; s.sendWindow > math.MaxInt32 {
			return http2.StreamError{StreamID: id, Code: http2.ErrCodeFlowControl}
		}
		s.changed.Send()
	}
	return nil
}

func (c *conn) handleSetting(setting http2.Setting) error {
	if err := setting.Valid(); err != nil {
		return err
	}
	switch setting.ID {
	case http2.SettingHeaderTableSize:
		c.encoder.SetMaxDynamicTableSizeLimit(min(setting.Val, tableBytes))
	case http2.SettingInitialWindowSize:
		for _, s := range c.streams {
			s.sendWindow += int64(setting.Val) - c.streamSendWindow
		}
		c.streamSendWindow = int64(setting.Val)
		c.wakeSenders()
	}
	return nil
}

func (c *conn) wakeSenders() {
	for _, s := range c.streams {
		s.changed.Send()
	}
}

// reset ends a stream for its client's mistake.
func (c *conn) reset(why http2.StreamError) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lastSeen = max(c.lastSeen, why.StreamID)
	if s := c.streams[why.StreamID]; s != nil {
		s.abort(why)
	}
	_ = c.writer.WriteRSTStream(why.StreamID, why.Code)
	c.flush()
}

// goAway has the connection take no more requests, and end once those that it has are answered.
func (c *conn) goAway() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sendAway()
	c.flush()
}

// The methods below are called with mu held.

func (c *conn) sendAway() {
	if !c.goingAway && c.established {
		_ = c.writer.WriteGoAway(c.lastServed, http2.ErrCodeNo, nil)
	}
	c.goingAway = true
	c.lingerIfDone()
}

func (c *conn) lingerIfDone() {
	if c.goingAway && c.handlers == 0 {
		_ = c.plain.SetReadDeadline(time.Now().Add(lingerTime))
	}
}

// consumed gives the client the room of so many bytes again, once that is worth a frame.
func (c *conn) consumed(bytes int) {
	if c.owed += bytes; c.owed >= windowBytes {
		_ = c.writer.WriteWindowUpdate(0, uint32(c.owed))
		c.window, c.owed = c.window+c.owed, 0
	}
}

// countUnread tells the tracker of whole multiples of firstWindow, so that an agent's small requests cost no call.
func (c *conn) countUnread(change int) {
	c.unread += change
	if rounded := c.unread - c.unread%firstWindow; rounded != c.reported {
		c.tracker.Buffered(rounded - c.reported)
		c.reported = rounded
	}
}

// flush sends the frames that have been written. If the client has gone, the reader still goes on to the end of what it
// has sent: those requests will be sent again, which their handlers must learn.
func (c *conn) flush() {
	defer c.out.Reset()
	if c.out.Len() == 0 || c.mute {
		return
	}
	_ = c.plain.SetWriteDeadline(time.Now().Add(c.server.WriteTimeout))
	_, err := c.plain.Write(c.out.Bytes())
	if c.mute = err != nil; c.mute {
		c.cancel()
	}
	if errors.Is(err, os.ErrDeadlineExceeded) { // The client is still there, and may send for ever.
		_ = c.plain.SetReadDeadline(time.Unix(1, 0))
		c.goingAway = true
	}
}
