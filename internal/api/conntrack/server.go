package conntrack

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"runtime"
	"time"

	"github.com/harborlight/tidemark/internal/prefetch"
)

type key struct{}

// ConfigureServer prepares a server, whose Handler must be set, to serve a Listener, with or without TLS.
func ConfigureServer(server *http.Server) {
	server.DisableGeneralOptionsHandler = true
	server.ConnContext = func(ctx context.Context, accepted net.Conn) context.Context {
		return unwrap(accepted).begin(ctx, accepted)
	}
	notify := server.ConnState
	server.ConnState = func(accepted net.Conn, state http.ConnState) {
		if state == http.StateIdle {
			c := unwrap(accepted)
			c.awaitRequest()
			c.justAnswered.Store(true)
		}
		if notify != nil {
			notify(accepted, state)
		}
	}
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := r.Context().Value(key{}).(*conn)
		c.beginRequest(headerBytes(r))
		// Go lets a goroutine run for 10 ms. Thousands of clients that never wait for an answer would make a turn last seconds.
		if c.justAnswered.Load() {
			runtime.Gosched()
		}
		c.setKeepAlive(w, r)
		handler.ServeHTTP(w, r)
		c.endRequest()
	})
}

func (c *conn) endRequest() {
	c.wholeSince.Store(0)
	c.cleared.Store(c.listener.round.Load())
	c.seen.Store(false)
}

// BeginWrite and EndWrite surround a tenant's request that the server's handler does not see, whose head is short.
// BeginWrite reports whether the connection may carry another.
func BeginWrite(accepted net.Conn, tenant string, headBytes int) (keepAlive bool) {
	c := unwrap(accepted)
	c.beginRequest(int64(headBytes))
	c.identify(tenant)
	return c.mayKeepAlive()
}

// EndWrite precedes the answer.
func EndWrite(accepted net.Conn) { unwrap(accepted).endRequest() }

// begin returns the context of a new connection. served is what the server reads from: c itself, or TLS on top of it.
func (c *conn) begin(ctx context.Context, served net.Conn) context.Context {
	c.delay.session, c.secure = served.(*tls.Conn)
	c.handshaking.Store(c.secure)
	c.listener.secure.Store(c.secure)
	c.awaitRequest()
	if c.secure && !c.listener.admitHandshake(c) {
		_ = c.Close()
	}
	ctx, cancel := context.WithCancel(ctx)
	c.cancel.Store(&cancel)
	return context.WithValue(ctx, key{}, c)
}

// A Context is one in which this package finds the connection at once. A write asks for that often, and each link of an
// ordinary context's chain lies elsewhere in memory. It is a value, so that it can be part of its request.
type Context struct {
	context.Context
	conn *conn
}

// Shortcut returns a Context that is like ctx.
func Shortcut(ctx context.Context) Context {
	c, _ := ctx.Value(key{}).(*conn)
	return Context{ctx, c}
}

// Value implements context.Context.
func (c *Context) Value(k any) any {
	if _, ok := k.(key); ok && c.conn != nil {
		return c.conn
	}
	return c.Context.Value(k)
}

// Prefetch begins to fetch the connection, and what says whether the context has ended.
func (c *Context) Prefetch() {
	prefetch.Object(c.conn)
	prefetch.Pointee(c.Context)
}

func unwrap(accepted net.Conn) *conn {
	if secure, ok := accepted.(interface{ NetConn() net.Conn }); ok {
		accepted = secure.NetConn()
	}
	return accepted.(*conn)
}

func headerBytes(r *http.Request) int64 {
	bytes := formFactor * len(r.RequestURI)
	for name, values := range r.Header {
		for _, value := range values {
			bytes += headerLineBytes + len(name) + len(value)
		}
	}
	return int64(bytes)
}

// setKeepAlive decides whether the answer is the last on its connection. While a connection is idle, net/http keeps the
// first line of its last request. It is not charged for that, so the line must be short.
func (c *conn) setKeepAlive(w http.ResponseWriter, r *http.Request) {
	if len(r.Method)+len(r.RequestURI) <= largestWriteHeader && c.mayKeepAlive() {
		w.Header().Del("Connection")
	} else {
		w.Header().Set("Connection", "close")
	}
}

func (c *conn) mayKeepAlive() bool { return !c.spent && c.listener.mayKeepAlive(c.tenant) }

// CloseAfterAnswer makes the answer to a request the last on its connection. Call it before writing the answer.
func CloseAfterAnswer(w http.ResponseWriter, r *http.Request) {
	if c, ok := r.Context().Value(key{}).(*conn); ok {
		c.spent = true
		c.setKeepAlive(w, r)
	}
}

// Identify reports that a request has been authenticated. Its connection counts
// as the tenant's until another tenant uses it. Call it before writing the answer.
func Identify(w http.ResponseWriter, r *http.Request, tenant string) {
	c, ok := r.Context().Value(key{}).(*conn)
	if !ok || (c.isMultiplexed() && sharesConn(r.Context())) || c.tenant == tenant {
		return
	}
	c.identify(tenant)
	c.setKeepAlive(w, r)
}

func (c *conn) identify(tenant string) {
	if c.tenant == tenant {
		return
	}
	c.listener.mu.Lock()
	defer c.listener.mu.Unlock()
	if _, open := c.listener.conns[c]; open {
		if c.tenant == "" {
			c.listener.opened[tenant]++
		}
		if c.tenant != "" && tenant != "" { // A proxy's connection changes hands with each request.
			c.listener.countTenant(c.tenant, -1)
			c.listener.countTenant(tenant, 1)
			c.tenant = tenant
			return
		}
		c.listener.count(c, -1)
		c.tenant = tenant
		c.listener.count(c, 1)
	}
}

// ChargeBody counts the body of a request against its connection, for a handler that reads it as a form.
// Other handlers must bound the memory of their bodies themselves.
func ChargeBody(ctx context.Context) {
	if c, ok := ctx.Value(key{}).(*conn); ok {
		c.factor.Store(formFactor)
	}
}

// MarkSeen reports that heartbeats need not wait for the request whose context this is, because it is not a write or
// because the heartbeat sender now knows of it. A handler must call it before it waits for anything. The one exception
// is the lookup of a token that this cluster signed, which takes a second at most.
func MarkSeen(ctx context.Context) {
	if c, ok := ctx.Value(key{}).(*conn); ok && c.isMultiplexed() {
		ctx.Value(streamKey{}).(*stream).markSeen()
	} else if ok {
		c.seen.Store(true)
	}
}

// CancelIfGone ends the request whose context this is, if the kernel knows that its client has hung up. Package
// writeloop never finds that out by itself, and net/http does in another goroutine, which a busy node may run much later.
func CancelIfGone(ctx context.Context) {
	if c, ok := ctx.Value(key{}).(*conn); ok && c.hungUp() {
		(*c.cancel.Load())()
	}
}

// Age returns how long ago the last bytes of the request whose context this is reached the machine. On a node that is short
// of processor time, that may be seconds before its handler ran. It is 0 if there is no telling.
func Age(ctx context.Context) (age time.Duration) {
	if c, ok := ctx.Value(key{}).(*conn); ok && c.arrived.Load() != 0 && !c.isMultiplexed() {
		age = c.listener.now() - time.Duration(c.arrived.Load())
	} else if ok {
		c.control(func(fd int32) { age = sinceLastData(fd) })
	}
	return age
}

// FirstAge is Age for a large request whose body is yet to be read. If that had filled the socket, it counts from then.
func FirstAge(ctx context.Context) time.Duration {
	if c, ok := ctx.Value(key{}).(*conn); ok && c.filled.Load() != 0 {
		return c.listener.now() - time.Duration(c.filled.Load())
	}
	return Age(ctx)
}
