// Package sandbox runs work that can't be trusted in child processes of this
// program, whose memory the kernel limits. It knows nothing of what the work is.
//
// A Go program can neither limit the memory of one goroutine nor stop it. It can
// do both to a process, whatever that process is doing.
//
// Invariants:
//   - A child's heap never outgrows the limit that it was started with. This
//     holds on Linux; elsewhere the limit only paces the garbage collector.
//   - When Run returns, its child is either idle or gone, along with its memory.
//   - A child exits when its parent does, however that happens.
//   - An idle child costs the parent no goroutine.
package sandbox

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

const (
	// MinMemory is the lowest limit that a child can be given, since Go's heap grows by 4 MiB at a time.
	MinMemory = 5 << 20
	// overhead is what a child has resident before it is given work, apart from the program's text, which it shares.
	overhead = 8 << 20
	// idleTimeout is how long a child is kept without work.
	idleTimeout = time.Minute
)

// The ways in which a child can be lost.
var (
	// ErrMemory means that the work needed more than Limits.Memory.
	ErrMemory = errors.New("out of memory")
	// ErrCPUTime means that the work needed more than Limits.CPUTime.
	ErrCPUTime = errors.New("out of processor time")
	// ErrCrashed means that the work brought the child down in some other way.
	ErrCrashed = errors.New("the child process crashed")
	// ErrUnavailable means that the child could not be started, or was killed by someone else. The work is not to blame.
	ErrUnavailable = errors.New("no child process")
)

// Config configures a Pool.
type Config struct {
	// Kind tells the children of this Pool from those of another in the same program. It may be empty.
	Kind string
	// ReusedMemory is the memory limit of the children that are kept for reuse.
	// Work with any other limit gets a child of its own.
	ReusedMemory int64
	// MaxIdle is the most children that are kept without work.
	MaxIdle int
	// Account is told the most bytes that a child can hold before it starts, and the negative of that once it has gone.
	Account func(bytes int64)
}

// Limits bound one piece of work.
type Limits struct {
	Memory  int64
	CPUTime time.Duration // 0 is no limit
}

// Pool starts children and keeps some for reuse. The caller bounds how many
// run at once. It is safe for concurrent use.
type Pool struct {
	cfg Config

	mu     sync.Mutex
	idle   []*child
	closed bool
}

// NewPool returns a Pool without children. The program must call Main when it starts.
func NewPool(cfg Config) *Pool { return &Pool{cfg: cfg} }

// Run calls talk with a connection to a child, and returns the processor time that the child
// used. If ctx ends or a limit is passed, the child is killed, and talk's next use of the connection
// fails. A child is reused only if talk returns nil, which it must do only once the child has said all.
func (p *Pool) Run(ctx context.Context, limits Limits, talk func(*Conn) error) (time.Duration, error) {
	c, err := p.take(limits.Memory)
	if err != nil {
		return 0, err
	}
	reusable := false
	defer func() {
		if reusable {
			p.put(c)
		} else {
			c.close()
		}
	}()

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	spare := context.AfterFunc(ctx, c.kill)
	before := c.cpuTime()
	if limits.CPUTime > 0 {
		go c.watchCPUTime(ctx, before+limits.CPUTime, cancel)
	}
	err = talk(c.conn)
	used := max(0, c.cpuTime()-before)
	switch {
	case !spare():
		return used, context.Cause(ctx)
	case errors.Is(err, errBroken):
		return used, c.causeOfDeath()
	}
	reusable = err == nil && limits.Memory == p.cfg.ReusedMemory
	return used, err
}

func (p *Pool) take(memory int64) (*child, error) {
	for memory == p.cfg.ReusedMemory {
		c := p.pop()
		if c == nil {
			break
		}
		if c.alive() {
			return c, nil
		}
		c.close()
	}
	return start(p.cfg.Kind, memory, p.cfg.Account)
}

// pop returns the child that was used last, so that the others can time out.
func (p *Pool) pop() *child {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle) == 0 {
		return nil
	}
	c := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	c.idleTimer.Stop()
	return c
}

func (p *Pool) put(c *child) {
	p.mu.Lock()
	keep := !p.closed && len(p.idle) < p.cfg.MaxIdle
	if keep {
		p.idle = append(p.idle, c)
		c.idleTimer = time.AfterFunc(idleTimeout, func() { p.retire(c) })
	}
	p.mu.Unlock()
	if !keep {
		c.close()
	}
}

// retire ends a child, unless it has been given work meanwhile.
func (p *Pool) retire(c *child) {
	p.mu.Lock()
	i := slices.Index(p.idle, c)
	if i >= 0 {
		p.idle = slices.Delete(p.idle, i, i+1)
	}
	p.mu.Unlock()
	if i >= 0 {
		c.close()
	}
}

// Close ends the idle children. The others end when their work does.
func (p *Pool) Close() {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	for c := p.pop(); c != nil; c = p.pop() {
		c.close()
	}
}
