package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
)

// maxCalls bounds the calls of one connection that are being answered. More get an error.
const maxCalls = 16 << 10

func (n *Network) accept() {
	for {
		conn, err := n.cfg.Listener.Accept()
		if err == nil {
			pending := n.handshakes.begin(n.ctx, conn)
			n.running.Go(func() { n.serve(pending) })
			continue
		}
		if !clock.Sleep(n.ctx, redialAfter) {
			return
		}
		n.cfg.Logger.Warn("cannot accept a peer's connection", "error", err)
	}
}

func (n *Network) serve(pending *handshake) {
	conn := pending.Conn
	setMinRetransmitTimeout(conn)
	accepted := context.Background()
	if n.cfg.Keyring != nil {
		conn = tls.Server(pending, n.cfg.Keyring.tlsConfig(func(k *key) { accepted = k.accepted }))
	}
	h, err := n.acceptHello(conn)
	n.handshakes.end(pending)
	if err != nil {
		n.cfg.Logger.Debug("turned a peer away", "address", conn.RemoteAddr(), "error", err)
		_ = conn.Close()
		return
	}
	defer context.AfterFunc(accepted, func() { _ = pending.Close() })()
	if h.cluster != 0 && h.cluster == n.cluster.Load() {
		n.noteAddress(h.from, h.address)
	}
	conn = n.cfg.Wrap(conn, cmp.Or(h.via, h.from))
	if h.to != 0 && h.relayTo != 0 {
		n.relay(conn, h.relayTo)
		return
	}
	c := &serverConn{network: n, hello: h, lifeline: n.lifelineOfCaller(h), out: newSendQueue(), opened: time.Now(), calls: map[uint64]*servedCall{}}
	_ = runConn(n.ctx, conn, c.out, MaxBody, c.receive) // The calling side reports failures.
}

// noteAddress records the address that a member reports for itself, if it differs from the catalog's. When
// most nodes have moved at once, the catalog cannot be updated until they have found each other this way.
func (n *Network) noteAddress(id NodeID, actual string) {
	resolved, _ := n.cfg.Resolve(id)
	n.mu.Lock()
	defer n.mu.Unlock()
	if resolved == actual {
		delete(n.overrides, id)
	} else {
		n.overrides[id] = addressOverride{resolved, actual}
	}
}

// A serverConn is the answering side of one connection.
type serverConn struct {
	network *Network
	hello
	out    *sendQueue
	opened time.Time
	// lifeline is the one to the caller, or nil.
	lifeline *lifeline

	mu    sync.Mutex
	calls map[uint64]*servedCall
	// askedAt is when the latest question was asked that the caller has answered. Frames keep their order, so the
	// calls that arrive from now on were made after that.
	askedAt time.Time
	// roundTrip is how long the last answer took.
	roundTrip time.Duration
}

func (c *serverConn) receive(ctx context.Context, f frame) {
	if c.lifeline != nil {
		c.lifeline.alive.Store(true)
	}
	switch {
	case f.kind == kindCancel:
		c.end(f.call)
	case f.kind == kindConfirm:
		c.confirmed(f)
	case c.to == 0 && !strings.HasPrefix(string(f.method), Open):
		c.refuse(f, fmt.Errorf("%s is only for members of the cluster", f.method))
	case f.kind == kindMessage:
		c.network.deliver(c.from, f.method, f.body)
	case f.kind == kindCall:
		c.start(ctx, f)
	}
}

func (c *serverConn) start(ctx context.Context, f frame) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.calls) >= maxCalls {
		c.refuse(f, fmt.Errorf("node %s is already answering %d calls from this one", c.network.cfg.Self, maxCalls))
		return
	}
	call := &servedCall{conn: c, number: f.call, arrived: time.Now(), madeAfter: c.askedAt, awaitedAt: c.askedAt}
	ctx, call.cancel = context.WithCancel(ctx)
	if c.confirms {
		ctx = context.WithValue(ctx, servedCallKey{}, call)
	}
	c.calls[f.call] = call
	c.network.running.Go(func() {
		defer c.end(f.call)
		answer, err := c.network.runHandler(ctx, c.from, f.method, f.body)
		switch {
		case ctx.Err() != nil:
		case err != nil:
			c.refuse(f, err)
		default:
			c.out.put(frame{kind: kindAnswer, call: f.call, body: answer})
		}
	})
}

func (c *serverConn) refuse(f frame, err error) {
	c.out.put(frame{kind: kindError, call: f.call, body: []byte(err.Error())})
}

func (c *serverConn) end(call uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if served := c.calls[call]; served != nil {
		served.cancel()
		delete(c.calls, call)
	}
}

func (n *Network) deliver(from NodeID, m Method, body []byte) {
	n.mu.RLock()
	receive := n.receivers[m]
	n.mu.RUnlock()
	if receive != nil {
		receive(from, body)
	}
}

// runHandler runs the handler of a call. Whatever goes wrong in it, even a panic, fails only this call.
func (n *Network) runHandler(ctx context.Context, from NodeID, m Method, body []byte) (answer []byte, err error) {
	n.mu.RLock()
	handle := n.handlers[m]
	n.mu.RUnlock()
	if handle == nil {
		return nil, &RemoteError{fmt.Sprintf("node %s does not serve %s, or is still starting", n.cfg.Self, m)}
	}
	defer func() {
		if p := recover(); p != nil {
			n.cfg.Logger.Error("a peer's call panicked", "method", m, "panic", p, "stack", string(debug.Stack()))
			answer, err = nil, &RemoteError{fmt.Sprintf("node %s failed on %s: %v", n.cfg.Self, m, p)}
		}
	}()
	answer, err = handle(ctx, from, body)
	switch {
	case err != nil:
		return nil, &RemoteError{err.Error()}
	case len(answer) > MaxAnswer:
		return nil, &RemoteError{fmt.Sprintf("%s: an answer of %d bytes is over the limit of %d", m, len(answer), MaxAnswer)}
	}
	return answer, nil
}
