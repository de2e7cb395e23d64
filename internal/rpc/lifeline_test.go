package rpc_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
)

// An endingConn reports its end as the error that the test has chosen, if any.
type endingConn struct {
	net.Conn
	end *atomic.Value
}

func (c endingConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if end, chosen := c.end.Load().(syscall.Errno); err != nil && chosen && end != 0 {
		return n, end
	}
	return n, err
}

func TestAFirewallThatRejectsIsToldFromAProcessThatHasEnded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var wires rpctest.Network
		var end atomic.Value
		a := wires.Start(t, rpc.Config{Self: 1, Wrap: func(c net.Conn, _ rpc.NodeID) net.Conn { return endingConn{c, &end} }})
		a.Join(1)
		call := func() error {
			_, err := a.Call(context.Background(), 2, rpc.Control, "echo", nil)
			time.Sleep(time.Second)
			return err
		}
		require.NotErrorIs(t, call(), rpc.ErrMayBeRunning, "it has never been seen")
		require.ErrorIs(t, call(), rpc.ErrNeverSeen)

		for _, how := range []syscall.Errno{syscall.ECONNRESET, 0, syscall.ECONNREFUSED, syscall.ETIMEDOUT} {
			b := wires.Start(t, rpc.Config{Self: 2})
			b.Join(1)
			b.Handle("echo", echo)
			time.Sleep(time.Minute)
			require.NoError(t, call())
			time.Sleep(time.Hour) // The other connections are closed as idle.
			end.Store(how)
			b.Close()
			time.Sleep(time.Minute)
			err := call()
			require.ErrorIs(t, err, rpc.ErrConnectionRefused)
			require.NotErrorIs(t, err, rpc.ErrNeverSeen)
			if how != 0 {
				require.ErrorIs(t, err, rpc.ErrMayBeRunning, how)
			} else {
				require.NotErrorIs(t, err, rpc.ErrMayBeRunning, how)
			}
		}
	})
}

// A firewall stands between node 1 and node 2. Once it is up, it refuses the new connections of node 1.
type firewall struct {
	up    atomic.Bool
	end   atomic.Value
	mu    sync.Mutex
	conns []net.Conn
}

// reset ends the connections that have passed so far.
func (f *firewall) reset() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.end.Store(syscall.ECONNRESET)
	for _, c := range f.conns {
		_ = c.Close()
	}
}

type refusedConn struct{ net.Conn }

func (refusedConn) Write([]byte) (int, error) { return 0, syscall.ECONNREFUSED }

func (f *firewall) wrap(c net.Conn, to rpc.NodeID) net.Conn {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case to != 2, c.(*tls.Conn).ConnectionState().HandshakeComplete: // One that was accepted comes here after its handshake.
		return c
	case f.up.Load():
		return refusedConn{c}
	}
	f.conns = append(f.conns, c)
	return endingConn{c, &f.end}
}

// startBehind starts nodes 1 to 3, with TLS, and returns them under their IDs.
func startBehind(t *testing.T, f *firewall) map[rpc.NodeID]*rpc.Network {
	var wires rpctest.Network
	nodes := map[rpc.NodeID]*rpc.Network{}
	for id := rpc.NodeID(1); id <= 3; id++ {
		cfg := rpc.Config{Self: id, Keyring: keyring(t, "salt")}
		if id == 1 {
			cfg.Wrap = f.wrap
		}
		nodes[id] = wires.Start(t, cfg)
		nodes[id].Join(1)
		nodes[id].Handle("echo", echo)
	}
	return nodes
}

func callAndPause(from *rpc.Network, to rpc.NodeID) error {
	_, err := from.Call(context.Background(), to, rpc.Control, "echo", nil)
	time.Sleep(time.Second)
	return err
}

// A node that is only an intake calls the leaders, which have no reason to call it until it falls silent.
func TestAPeerThatHasOnlyCalledHasALifelineToo(t *testing.T) {
	for _, ends := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			var f firewall
			nodes := startBehind(t, &f)
			require.NoError(t, callAndPause(nodes[2], 1))
			f.up.Store(true)
			if ends {
				nodes[2].Close()
			}
			time.Sleep(time.Minute)
			err := callAndPause(nodes[1], 2)
			require.ErrorIs(t, err, rpc.ErrConnectionRefused)
			require.Equal(t, !ends, errors.Is(err, rpc.ErrMayBeRunning), err)
		})
	}
}

// A firewall cuts one link, so that a relay takes over. Later the relay fails too. The peer's own calls
// get through all along, so that new lifelines are tried, and refused.
func TestAFirewallIsRememberedWhileItRefusesNewLifelines(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var f firewall
		nodes := startBehind(t, &f)
		require.NoError(t, callAndPause(nodes[1], 2))
		require.NoError(t, callAndPause(nodes[1], 3))
		callFor := func(seconds int) (err error) {
			for range seconds {
				require.NoError(t, callAndPause(nodes[2], 1))
				err = callAndPause(nodes[1], 2)
			}
			return err
		}
		f.up.Store(true)
		f.reset()
		require.NoError(t, callFor(20))
		require.NotEmpty(t, nodes[1].Relays())
		nodes[3].Close()
		require.ErrorIs(t, callFor(20), rpc.ErrMayBeRunning)
	})
}

// A process that is killed sends no TLS alert. Its machine only closes the connection.
func TestAProcessThatIsKilledIsSeenToEndThroughTLS(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var wires rpctest.Network
		var sockets sync.Map
		a := wires.Start(t, rpc.Config{Self: 1, Keyring: keyring(t, "salt")})
		b := wires.Start(t, rpc.Config{Self: 2, Keyring: keyring(t, "salt"), Wrap: func(c net.Conn, _ rpc.NodeID) net.Conn {
			sockets.Store(c.(*tls.Conn).NetConn(), true)
			return c
		}})
		a.Join(1)
		b.Join(1)
		b.Handle("echo", echo)
		require.NoError(t, callAndPause(a, 2))
		for socket := range sockets.Range {
			_ = socket.(net.Conn).Close()
		}
		b.Close()
		time.Sleep(time.Second)
		err := callAndPause(a, 2)
		require.ErrorIs(t, err, rpc.ErrConnectionRefused)
		require.NotErrorIs(t, err, rpc.ErrMayBeRunning)
	})
}

func TestOnlyTheEndOfAProcessIsReported(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var f firewall
		nodes := startBehind(t, &f)
		var ended atomic.Uint64
		nodes[1].OnEnded(func(id rpc.NodeID) { ended.Store(uint64(id)) })
		connect := func() {
			time.Sleep(time.Minute)
			_, err := nodes[1].Call(context.Background(), 2, rpc.Control, "echo", nil)
			require.NoError(t, err)
			time.Sleep(time.Second)
		}

		connect()
		f.mu.Lock()
		for _, c := range f.conns {
			_ = c.(*tls.Conn).CloseWrite() // The other side then closes too, in good order.
		}
		f.mu.Unlock()
		connect()
		require.Zero(t, ended.Load(), "it has only closed its connections")

		f.up.Store(true)
		f.reset()
		time.Sleep(time.Minute)
		require.Zero(t, ended.Load(), "it is behind a firewall")

		f.up.Store(false)
		f.end.Store(syscall.Errno(0))
		connect()
		nodes[2].Close()
		time.Sleep(time.Millisecond)
		require.EqualValues(t, 2, ended.Load())
	})
}
