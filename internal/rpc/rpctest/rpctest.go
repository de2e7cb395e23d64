// Package rpctest connects networks inside one process, for tests.
// It uses no sockets, so it also works under testing/synctest.
package rpctest

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"testing"

	"github.com/harborlight/tidemark/internal/rpc"
)

// New returns n networks of one cluster, with the IDs 1 to n. Closing one makes it unreachable.
func New(t testing.TB, n int) []*rpc.Network {
	var wires Network
	networks := make([]*rpc.Network, n)
	for i := range networks {
		networks[i] = wires.Start(t, rpc.Config{Self: rpc.NodeID(i + 1)})
		networks[i].Join(1)
	}
	return networks
}

// Network is a network on which nodes come and go. The zero value is ready.
type Network struct{ listeners sync.Map }

// Start starts a node that has joined no cluster yet, and closes it when the test ends.
// Unless cfg says otherwise, a node's address is its ID.
func (w *Network) Start(t testing.TB, cfg rpc.Config) *rpc.Network {
	if cfg.Address == "" {
		cfg.Address = cfg.Self.String()
	}
	if cfg.Resolve == nil {
		cfg.Resolve = func(id rpc.NodeID) (string, bool) { return id.String(), true }
	}
	l := &listener{conns: make(chan net.Conn), closed: make(chan struct{})}
	w.listeners.Store(cfg.Address, l)
	cfg.Listener = l
	cfg.Dial = w.dial
	cfg.Logger = slog.New(slog.DiscardHandler)
	network, err := rpc.Start(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(network.Close)
	return network
}

// Hang makes every new connection to a node hang, as to a machine that is off.
func (w *Network) Hang(id rpc.NodeID) { w.listeners.Store(id.String(), &listener{}) }

func (w *Network) dial(ctx context.Context, address string) (net.Conn, error) {
	found, ok := w.listeners.Load(address)
	if !ok {
		return nil, syscall.ECONNREFUSED
	}
	l := found.(*listener)
	near, far := net.Pipe()
	select {
	case l.conns <- far:
		return near, nil
	case <-l.closed:
		return nil, syscall.ECONNREFUSED
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type listener struct {
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.once.Do(func() { close(l.closed) })
	return nil
}

func (l *listener) Addr() net.Addr { return &net.UnixAddr{Net: "pipe"} }
