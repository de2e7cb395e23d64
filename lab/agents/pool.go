package agents

import (
	"context"
	"io"
	"math"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const dialTimeout, idleTimeout = 5 * time.Second, time.Minute

// A pool stands in for the connections that real agents each have, and that are too many for one process.
// A request borrows an idle one or opens its own, so it never waits for another's answer unless all are busy.
//
// An http.Transport can't do that. With a bound for each node, it queues requests behind a slow one.
// With none, it opens connections that it then has no use for, and runs out of ports.
type pool struct {
	busy   chan struct{} // a token for each request under way
	queued atomic.Int64

	mu   sync.Mutex
	idle map[string][]*pooledConn // by address, the longest idle first
	kept int                      // in all
}

type pooledConn struct {
	*http.ClientConn
	tcp   *net.TCPConn
	since time.Time
}

// newPool takes three quarters of the process's files, unless it is given a size.
func newPool(size int) *pool {
	if size == 0 {
		limit := syscall.Rlimit{Cur: math.MaxInt32}
		_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // If there is no telling, there is no bound.
		size = int(min(limit.Cur, math.MaxInt32) / 4 * 3)
	}
	return &pool{busy: make(chan struct{}, size), idle: map[string][]*pooledConn{}}
}

// RoundTrip has the connection until the answer's body is closed.
func (p *pool) RoundTrip(r *http.Request) (resp *http.Response, err error) {
	select {
	case p.busy <- struct{}{}:
	default:
		p.queued.Add(1)
		select {
		case p.busy <- struct{}{}:
		case <-r.Context().Done():
			return nil, r.Context().Err()
		}
	}
	l := p.take(r.URL.Host)
	if l == nil {
		l, err = dial(r.Context(), r.URL)
		if err != nil {
			<-p.busy
			return nil, err
		}
	}
	resp, err = l.RoundTrip(r)
	if err != nil {
		l.Close()
		<-p.busy
		return nil, err
	}
	resp.Body = &pooledBody{ReadCloser: resp.Body, pool: p, conn: l, address: r.URL.Host}
	return resp, nil
}

// take returns an idle connection that is fit for use, or else makes room for a new one.
func (p *pool) take(address string) *pooledConn {
	p.mu.Lock()
	defer p.mu.Unlock()
	for lines := p.idle[address]; len(lines) > 0; lines = p.idle[address] {
		l := lines[len(lines)-1]
		p.idle[address] = lines[:len(lines)-1]
		p.kept = p.kept - 1
		if l.Available() > 0 {
			return l
		}
		l.Close()
	}
	for other, lines := range p.idle {
		if len(lines) > 0 && p.kept+len(p.busy) > cap(p.busy) {
			p.retire(other)
		}
	}
	return nil
}

func (p *pool) put(address string, l *pooledConn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	l.since = time.Now()
	p.idle[address] = append(p.idle[address], l)
	p.kept = p.kept + 1
	if l.since.Sub(p.idle[address][0].since) > idleTimeout {
		p.retire(address)
	}
}

// retire resets a node's longest idle connection. An orderly close would keep its port for a minute.
func (p *pool) retire(address string) {
	l := p.idle[address][0]
	p.idle[address] = p.idle[address][1:]
	p.kept = p.kept - 1
	_ = l.tcp.SetLinger(0) // The node may have closed it already.
	l.Close()
}

func (p *pool) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for address := range p.idle {
		for len(p.idle[address]) > 0 {
			p.retire(address)
		}
	}
}

func dial(ctx context.Context, to *url.URL) (l *pooledConn, err error) {
	l = new(pooledConn)
	transport := &http.Transport{DisableCompression: true, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
		l.tcp, _ = conn.(*net.TCPConn)
		return conn, err
	}}
	l.ClientConn, err = transport.NewClientConn(ctx, to.Scheme, net.JoinHostPort(to.Hostname(), to.Port()))
	return l, err
}

// A pooledBody is an answer's body, which gives its connection back when it is closed.
type pooledBody struct {
	io.ReadCloser
	pool    *pool
	conn    *pooledConn
	address string
}

func (b *pooledBody) Close() error {
	_, err := io.Copy(io.Discard, b.ReadCloser)
	b.ReadCloser.Close()
	b.pool.put(b.address, b.conn)
	<-b.pool.busy
	return err
}
