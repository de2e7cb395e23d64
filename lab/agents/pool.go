package agents

import (
	"context"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const idleTimeout = time.Minute

// A pool stands in for the connections that real agents each have, and that are too many for one process.
// A request borrows an idle one or opens its own, so it never waits for another's answer unless all are busy.
//
// An http.Transport can't do that. With a bound for each node, it queues requests behind a slow one.
// With none, it opens connections that it then has no use for, and runs out of ports.
type pool struct {
	busy   chan struct{} // a token for each request under way
	queued atomic.Int64

	mu   sync.Mutex
	idle map[string][]*conn // by address, the longest idle first
	kept int                // in all
}

// newPool takes three quarters of the process's files, unless it is given a size.
func newPool(size int) *pool {
	if size == 0 {
		limit := syscall.Rlimit{Cur: math.MaxInt32}
		_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // If there is no telling, there is no bound.
		size = int(min(limit.Cur, math.MaxInt32) / 4 * 3)
	}
	return &pool{busy: make(chan struct{}, size), idle: map[string][]*conn{}}
}

// exchange makes a request, and notes in reply what came of it.
func (p *pool) exchange(r *http.Request, reply *Reply) (err error) {
	if err := p.await(r.Context(), p.busy, reply); err != nil {
		return err
	}
	defer func() { <-p.busy }()
	c := p.take(r.URL.Host)
	for c != nil && c.closedByNode() {
		c.reset()
		c = p.take(r.URL.Host)
	}
	if c == nil {
		c, err = dial(r.Context(), r.URL)
		if err != nil {
			return err
		}
	}
	reusable, err := c.exchange(r, reply)
	if reusable {
		p.put(r.URL.Host, c)
	} else {
		c.reset()
	}
	return err
}

// await puts a token into a channel, and counts the request as queued if it has to wait for that.
func (p *pool) await(ctx context.Context, tokens chan<- struct{}, reply *Reply) error {
	select {
	case tokens <- struct{}{}:
		return nil
	default:
	}
	p.queued.Add(1)
	reply.open.noteQueued()
	defer func(began time.Time) { reply.Queued += time.Since(began) }(time.Now())
	select {
	case tokens <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// take returns an idle connection, or else makes room for a new one.
func (p *pool) take(address string) *conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	if idle := p.idle[address]; len(idle) > 0 {
		p.idle[address] = idle[:len(idle)-1]
		p.kept--
		return idle[len(idle)-1]
	}
	for other, idle := range p.idle {
		if len(idle) > 0 && p.kept+len(p.busy) > cap(p.busy) {
			p.retire(other)
		}
	}
	return nil
}

func (p *pool) put(address string, c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	c.idleSince = time.Now()
	p.idle[address] = append(p.idle[address], c)
	p.kept++
	if c.idleSince.Sub(p.idle[address][0].idleSince) > idleTimeout {
		p.retire(address)
	}
}

// retire ends a node's longest idle connection.
func (p *pool) retire(address string) {
	p.idle[address][0].reset()
	p.idle[address] = p.idle[address][1:]
	p.kept--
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
