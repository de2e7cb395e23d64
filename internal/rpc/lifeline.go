package rpc

import (
	"context"
	"io"
	"sync/atomic"
)

// A machine refuses connections when a node's process has ended, but so does a firewall in front of one that runs.
// To tell them apart, a node keeps a lifeline to each peer that it calls or is called by: a connection on which nothing is ever sent.
//
// When a process ends, however abruptly, its machine closes such a connection in good order. It resets those with
// unread data, so the busy ones cannot tell. A firewall leaves the lifeline open, until a keep-alive is reset or times out.
// That includes one that rejects by ICMP, since a machine limits how many such answers it sends.

// A lifeline is what a path knows of the peer's process.
type lifeline struct {
	// alive says that something has come from the peer since the last attempt to make the connection.
	alive atomic.Bool
	// held says that the connection is being made, or is open.
	held atomic.Bool
	// made says that there has been such a connection since this process started.
	made atomic.Bool
	// mayBeRunning says that the last connection was not closed in good order. An attempt that fails leaves it as it is.
	mayBeRunning atomic.Bool
}

// renewLifeline makes a lifeline to a peer that has none, and has been heard directly since the last. n.mu must be held.
func (n *Network) renewLifeline(to NodeID, p *path) {
	l := &p.lifeline
	if l.held.Load() || !l.alive.Swap(false) || p.relay != 0 {
		return
	}
	l.held.Store(true)
	n.running.Go(func() {
		n.holdLifeline(to, l)
		l.alive.Store(false)
		l.held.Store(false)
	})
}

// holdLifeline returns when the connection has ended, or could not be made.
func (n *Network) holdLifeline(to NodeID, l *lifeline) {
	address, known := n.addressOf(to)
	if !known {
		return
	}
	conn, err := n.dial(n.ctx, address, hello{cluster: n.cluster.Load(), from: n.cfg.Self, to: to, address: n.cfg.Address})
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(n.ctx, func() { _ = conn.Close() })()
	l.mayBeRunning.Store(true)
	l.made.Store(true)
	_, err = io.Copy(io.Discard, conn)
	l.mayBeRunning.Store(err != nil)
	if err == nil {
		n.running.Go(func() { n.reportIfEnded(to) })
	}
}

// OnEnded has f called as soon as a peer's process is seen to end. It is not called for a machine that falls silent.
// f must not block. It must take the news as a hint, because a proxy that stops looks the same.
func (n *Network) OnEnded(f func(NodeID)) { n.onEnded.Store(&f) }

// reportIfEnded is for a peer that has closed its lifeline. It may only have dropped a key, so it is called once more.
func (n *Network) reportIfEnded(id NodeID) {
	if report := n.onEnded.Load(); report != nil && !n.connects(n.ctx, id, 0, directTimeout) && n.ctx.Err() == nil {
		(*report)(id)
	}
}

// lifelineOfCaller returns the lifeline to the member that has sent a hello, or nil unless that came directly from a member.
func (n *Network) lifelineOfCaller(h hello) *lifeline {
	if h.to == 0 || h.via != 0 {
		return nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return &n.pathTo(h.from).lifeline
}
