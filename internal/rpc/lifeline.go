package rpc

import (
	"context"
	"errors"
	"io"
	"syscall"
)

// A machine refuses connections when a node's process has ended, but so does a firewall in front of one that runs.
// To tell them apart, a node keeps a lifeline to each peer that it calls: a connection on which nothing is ever sent.
//
// When a process ends, however abruptly, its machine closes such a connection in good order. It resets those with
// unread data, so the busy ones cannot tell. A firewall leaves the lifeline open, and resets it at the next keep-alive.

// A lifelineState is what a path's lifeline says of the peer.
type lifelineState int32

const (
	lifelineNone lifelineState = iota // there has been none, or it was closed or timed out
	lifelineDialing
	lifelineOpen
	lifelineReset
)

func (p *path) lifelineState() lifelineState { return lifelineState(p.lifeline.Load()) }
func (p *path) setLifeline(s lifelineState)  { p.lifeline.Store(int32(s)) }

// mayBeRunning reports whether a peer that refuses connections has yet to be seen to end.
func (p *path) mayBeRunning() bool {
	state := p.lifelineState()
	return state == lifelineOpen || state == lifelineReset
}

// renewLifeline makes a lifeline to a peer that has none, and has answered directly since the last. n.mu must be held.
func (n *Network) renewLifeline(to NodeID, p *path) {
	if state := p.lifelineState(); state == lifelineDialing || state == lifelineOpen || !p.answered.Swap(false) || p.relay != 0 {
		return
	}
	p.setLifeline(lifelineDialing)
	n.running.Go(func() {
		outcome := n.holdLifeline(to, p)
		p.answered.Store(false)
		p.setLifeline(outcome)
	})
}

// holdLifeline returns when the lifeline has ended, and says how.
func (n *Network) holdLifeline(to NodeID, p *path) lifelineState {
	address, known := n.addressOf(to)
	if !known {
		return lifelineNone
	}
	conn, err := n.dial(n.ctx, address, hello{cluster: n.cluster.Load(), from: n.cfg.Self, to: to, address: n.cfg.Address})
	if err != nil {
		return lifelineNone
	}
	defer conn.Close()
	defer context.AfterFunc(n.ctx, func() { _ = conn.Close() })()
	p.setLifeline(lifelineOpen)
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.ECONNREFUSED) {
		return lifelineReset
	}
	return lifelineNone
}
