package rpc

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
)

// connect opens the byte stream on which h will be said: to address, or through the relay that h names.
// TLS and the hello then run from end to end, so the relay can neither read nor forge what it carries.
func (n *Network) connect(ctx context.Context, address string, h hello) (net.Conn, error) {
	if h.via == 0 {
		return n.dialTCP(ctx, address)
	}
	relayAddress, known := n.addressOf(h.via)
	if !known {
		return nil, fmt.Errorf("the address of its relay %s is not known", h.via)
	}
	conn, err := n.dial(ctx, relayAddress, hello{cluster: h.cluster, from: h.from, to: h.via, relayTo: h.to, address: h.address})
	if err != nil {
		// The error is not wrapped: a relay that refuses connections does not show that the peer has stopped.
		return nil, fmt.Errorf("its relay %s failed: %v", h.via, err)
	}
	return conn, nil
}

func (n *Network) dialTCP(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.cfg.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	setUserTimeout(conn)
	setMinRetransmitTimeout(conn)
	return conn, nil
}

// relay joins a caller's connection to a new one to the peer, until either ends. It always dials
// directly, so a path has one relay at most and cannot loop.
func (n *Network) relay(caller net.Conn, to NodeID) {
	defer caller.Close()
	address, known := n.addressOf(to)
	if !known {
		return
	}
	dialing, cancel := context.WithTimeout(n.ctx, handshakeTimeout)
	callee, err := n.dialTCP(dialing, address)
	cancel()
	if err != nil {
		return
	}
	callee = n.cfg.Wrap(callee, to)

	ctx, stop := context.WithCancel(n.ctx)
	var copies sync.WaitGroup
	defer copies.Wait()
	for _, ends := range [][2]net.Conn{{callee, caller}, {caller, callee}} {
		copies.Go(func() {
			defer stop()
			_, _ = io.Copy(ends[0], ends[1]) // The two ends see a failure for themselves.
		})
	}
	<-ctx.Done()
	stop()
	_ = callee.Close()
	_ = caller.Close()
}
