package agents

import (
	"crypto/tls"
	"math"
	"net/http"
	"sync"
	"syscall"
	"time"
)

const idleTimeout = time.Minute

// A pool keeps idle connections. A request borrows one or opens its own, so there are never more to a node than its
// requests have needed at once, which the balancer bounds.
//
// An http.Transport can't do that. With a bound for each node, it queues requests behind a slow one.
// With none, it opens connections that it then has no use for, and runs out of ports.
type pool struct {
	trust *tls.Config

	mu   sync.Mutex
	idle map[string][]*conn // by address, the longest idle first
}

// mostConnections is three quarters of the process's files.
func mostConnections() int {
	limit := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // If there is no telling, there is no bound.
	return int(min(limit.Cur, math.MaxInt32) / 4 * 3)
}

// exchange makes a request, and notes in reply what came of it.
func (p *pool) exchange(r *http.Request, reply *Reply) (err error) {
	c := p.take(r.URL.Host)
	for c != nil && c.closedByNode() {
		c.reset()
		c = p.take(r.URL.Host)
	}
	if c == nil {
		c, err = dial(r.Context(), r.URL, p.trust)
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

// take returns an idle connection, or nil.
func (p *pool) take(address string) *conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	if idle := p.idle[address]; len(idle) > 0 {
		p.idle[address] = idle[:len(idle)-1]
		return idle[len(idle)-1]
	}
	return nil
}

func (p *pool) put(address string, c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	c.idleSince = time.Now()
	p.idle[address] = append(p.idle[address], c)
	if c.idleSince.Sub(p.idle[address][0].idleSince) > idleTimeout {
		p.retire(address)
	}
}

// retire ends a node's longest idle connection.
func (p *pool) retire(address string) {
	p.idle[address][0].reset()
	p.idle[address] = p.idle[address][1:]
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
