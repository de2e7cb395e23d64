package rpc_test

import (
	"context"
	"net"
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
			if how == syscall.ECONNRESET || how == syscall.ECONNREFUSED {
				require.ErrorIs(t, err, rpc.ErrMayBeRunning, how)
			} else {
				require.NotErrorIs(t, err, rpc.ErrMayBeRunning, how)
			}
		}
	})
}
