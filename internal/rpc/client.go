package rpc

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
)

const (
	// redialAfter is how long calls to a peer fail at once after a failed attempt to connect.
	redialAfter = 200 * time.Millisecond
	idleAfter   = 2 * time.Minute
)

var errIdle = errors.New("the connection was closed as idle")

// connKey identifies a clientConn. A node has at most one for each peer and class.
type connKey struct {
	to    NodeID
	class Class
}

// A clientConn is the calling side of one connection, from the attempt to dial it until it fails. Frames
// may be queued while it is still dialing. It never reconnects: it is removed when it fails, and the next
// call opens another.
type clientConn struct {
	to    NodeID
	path  *path
	relay NodeID
	out   *sendQueue
	ctx   context.Context
	stop  context.CancelCauseFunc
	used  atomic.Bool

	mu       sync.Mutex
	lastCall uint64
	pending  map[uint64]pendingCall
}

// A pendingCall awaits its answer, until ctx ends.
type pendingCall struct {
	ctx    context.Context
	answer chan frame
}

func (n *Network) newClientConn(to NodeID) *clientConn {
	l := &clientConn{to: to, path: &path{}, out: newSendQueue(), pending: map[uint64]pendingCall{}}
	l.ctx, l.stop = context.WithCancelCause(n.ctx)
	return l
}

// clientConn returns the connection for r, and starts to dial one if there is none.
func (n *Network) clientConn(r connKey) (*clientConn, error) {
	n.mu.RLock()
	l := n.clientConns[r]
	n.mu.RUnlock()
	if l == nil {
		return n.openClientConn(r)
	}
	l.path.noteSent()
	if l.ctx.Err() != nil {
		return nil, l.failure()
	}
	l.used.Store(true)
	return l, nil
}

// addressOf prefers the address that the peer itself has given.
func (n *Network) addressOf(id NodeID) (address string, known bool) {
	address, known = n.cfg.Resolve(id)
	n.mu.RLock()
	defer n.mu.RUnlock()
	if c, ok := n.overrides[id]; ok && c.resolved == address {
		return c.actual, true
	}
	return address, known
}

func (n *Network) openClientConn(r connKey) (*clientConn, error) {
	address, known := n.addressOf(r.to)
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case n.clientConns[r] != nil:
		return n.clientConns[r], nil
	case n.ctx.Err() != nil:
		return nil, fmt.Errorf("node %s is %w: this node is stopping", r.to, ErrUnreachable)
	case !known:
		return nil, fmt.Errorf("node %s is %w: its address is not known", r.to, ErrUnreachable)
	}
	l := n.newClientConn(r.to)
	l.path = n.pathTo(r.to)
	l.path.called = true
	l.relay = l.path.relay
	l.path.noteSent()
	n.clientConns[r] = l
	n.running.Go(func() {
		if connected := l.run(n, n.cluster.Load(), address); !connected {
			clock.Sleep(n.ctx, redialAfter)
		}
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.clientConns, r)
	})
	return l, nil
}

// run dials, and then serves the connection until it fails. It reports whether it ever connected.
func (l *clientConn) run(n *Network, cluster uint64, address string) bool {
	conn, err := n.dial(l.ctx, address, hello{cluster: cluster, from: n.cfg.Self, to: l.to, via: l.relay, address: n.cfg.Address, confirms: true})
	if err != nil {
		l.stop(err)
		return false
	}
	time.AfterFunc(idleAfter, l.closeIfIdle)
	l.stop(runConn(l.ctx, watchedConn{conn, l.path}, l.out, MaxAnswer, func(_ context.Context, f frame) {
		if f.kind == kindAsk {
			l.confirm(f)
		} else if answer := l.takePending(f.call); answer != nil {
			answer <- f
		}
	}))
	return true
}

// confirm answers the question whether a call is still awaited. If it is not, its cancellation is ahead of the answer.
func (l *clientConn) confirm(question frame) {
	l.mu.Lock()
	asked, found := l.pending[question.call]
	l.mu.Unlock()
	if found {
		_ = Review(asked.ctx) // The context is looked at under the lock.
		if began, ok := Beginning(asked.ctx); ok {
			question.body = binary.AppendUvarint(slices.Clip(question.body), uint64(time.Since(began)))
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if p, ok := l.pending[question.call]; !ok || p.ctx.Err() != nil {
		l.out.put(frame{kind: kindCancel, call: question.call})
	}
	l.out.put(frame{kind: kindConfirm, call: question.call, body: question.body})
}

func (l *clientConn) closeIfIdle() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.used.Swap(false) && len(l.pending) == 0 {
		l.stop(errIdle)
	} else if l.ctx.Err() == nil {
		time.AfterFunc(idleAfter, l.closeIfIdle)
	}
}

func (l *clientConn) failure() error {
	if l.to == 0 {
		return fmt.Errorf("%w: %w", ErrUnreachable, context.Cause(l.ctx))
	}
	if errors.Is(context.Cause(l.ctx), syscall.ECONNREFUSED) {
		if !l.path.lifeline.made.Load() {
			return fmt.Errorf("node %s is %w: %w, %w", l.to, ErrUnreachable, ErrConnectionRefused, ErrNeverSeen)
		}
		if l.path.lifeline.mayBeRunning.Load() {
			return fmt.Errorf("node %s is %w: %w, %w", l.to, ErrUnreachable, ErrConnectionRefused, ErrMayBeRunning)
		}
		return fmt.Errorf("node %s is %w: %w", l.to, ErrUnreachable, ErrConnectionRefused)
	}
	return fmt.Errorf("node %s is %w: %v", l.to, ErrUnreachable, context.Cause(l.ctx))
}

func (l *clientConn) call(ctx context.Context, m Method, body []byte) ([]byte, error) {
	if len(body) > MaxBody {
		return nil, fmt.Errorf("%s: a call of %d bytes is over the limit of %d", m, len(body), MaxBody)
	}
	answer := make(chan frame, 1)
	l.mu.Lock()
	// The call is checked and queued under the lock, so one that follows a confirmation was awaited after the question.
	if err := ctx.Err(); err != nil {
		l.mu.Unlock()
		return nil, err
	}
	l.lastCall++
	call := l.lastCall
	l.pending[call] = pendingCall{ctx, answer}
	queued := l.out.offer(frame{kind: kindCall, call: call, method: m, body: body})
	l.mu.Unlock()

	if !queued {
		l.takePending(call)
		return nil, fmt.Errorf("node %s: %w", l.to, ErrBacklog)
	}
	select {
	case f := <-answer:
		if f.kind != kindAnswer {
			return nil, &RemoteError{string(f.body)}
		}
		return f.body, nil
	case <-l.ctx.Done():
		return nil, l.failure()
	case <-ctx.Done():
		if l.takePending(call) != nil {
			l.out.put(frame{kind: kindCancel, call: call})
		}
		return nil, ctx.Err()
	}
}

// takePending removes a call from those that await an answer, and returns its channel, or nil if it was
// not there.
func (l *clientConn) takePending(call uint64) chan frame {
	l.mu.Lock()
	defer l.mu.Unlock()
	answer := l.pending[call].answer
	delete(l.pending, call)
	return answer
}
