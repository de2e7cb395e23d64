package conntrack

import (
	"context"
	"time"
)

// An HTTP/1 client may send a write before it has the answer to the last. That lies unread for as long as the one ahead
// of it takes, so CatchUp cannot wait for it, and reports it instead.

// emptyLineBytes is what some clients send after a body, though no request follows.
const emptyLineBytes = len("\r\n")

// BodyRead reports that all of the write whose context this is has been read, so that whatever else comes is another request.
func BodyRead(ctx context.Context) {
	if c, ok := ctx.Value(key{}).(*conn); ok && !c.isMultiplexed() {
		c.wholeSince.Store(int64(c.listener.now()))
	}
}

// Buffered reports how many bytes follow the body of the request whose context this is, in buffers above the connection.
func Buffered(ctx context.Context, bytes func() int) {
	if c, ok := ctx.Value(key{}).(*conn); ok {
		c.readAhead.Add(int64(bytes()))
	}
}

// reportPipelined tells Pipelined if a request waits behind a write.
func (c *conn) reportPipelined(now time.Duration) {
	in, since := c.listener, time.Duration(c.wholeSince.Load())
	if since == 0 || in.Pipelined == nil {
		return
	}
	waiting := 0
	c.control(func(fd int32) { waiting = unreadBytes(fd) })
	if waiting+int(c.readAhead.Load()) <= emptyLineBytes {
		return
	}
	in.mu.Lock()
	tenant := c.tenant
	in.mu.Unlock()
	in.Pipelined(tenant, c.address, max(now-since, 0))
}
