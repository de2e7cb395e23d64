package rpc_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
)

// A mesh is a cluster whose links can be cut, so that they drop what is sent in one direction.
type mesh struct {
	nodes   map[rpc.NodeID]*rpc.Network
	cuts    sync.Map // of [2]rpc.NodeID
	removed sync.Map // of rpc.NodeID
}

type cuttableConn struct {
	net.Conn
	mesh *mesh
	ends [2]rpc.NodeID
}

func (c cuttableConn) Write(b []byte) (int, error) {
	if _, cut := c.mesh.cuts.Load(c.ends); cut {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

// newMesh starts nodes 1 to size. Node 1 has called them all.
func newMesh(t *testing.T, size rpc.NodeID) *mesh {
	var wires rpctest.Network
	m := &mesh{nodes: map[rpc.NodeID]*rpc.Network{}}
	for id := rpc.NodeID(1); id <= size; id++ {
		wrap := func(conn net.Conn, to rpc.NodeID) net.Conn { return cuttableConn{conn, m, [2]rpc.NodeID{id, to}} }
		n := wires.Start(t, rpc.Config{Self: id, Keyring: keyring(t, "salt"), Wrap: wrap, Resolve: m.resolve})
		n.Join(1)
		n.Handle("who", func(_ context.Context, from rpc.NodeID, _ []byte) ([]byte, error) { return []byte(from.String()), nil })
		m.nodes[id] = n
		require.NoError(t, m.call(id, rpc.Control))
	}
	return m
}

func (m *mesh) resolve(id rpc.NodeID) (string, bool) {
	_, removed := m.removed.Load(id)
	return id.String(), !removed
}

func (m *mesh) cut(from, to rpc.NodeID) { m.cuts.Store([2]rpc.NodeID{from, to}, true) }

// call has node 1 call another, which must know who is calling.
func (m *mesh) call(to rpc.NodeID, class rpc.Class) error {
	ctx, cancel := context.WithTimeout(context.Background(), 100*time.Millisecond)
	defer cancel()
	answer, err := m.nodes[1].Call(ctx, to, class, "who", nil)
	if err == nil && string(answer) != rpc.NodeID(1).String() {
		panic("the call was taken for one of node " + string(answer))
	}
	return err
}

// callFor calls node 2 again and again, and returns the outcome of the last call.
func (m *mesh) callFor(d time.Duration) (err error) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		err = m.call(2, rpc.Control)
	}
	return err
}

func TestACutLinkIsRoutedRoundWithinThreeSeconds(t *testing.T) {
	for _, ends := range [][2]rpc.NodeID{{1, 2}, {2, 1}} {
		bubble.Test(t, func(t *testing.T) {
			m := newMesh(t, 3)
			m.cut(ends[0], ends[1])
			require.NoError(t, m.callFor(3*time.Second))
			require.NoError(t, m.call(2, rpc.Bulk))
			require.Equal(t, map[rpc.NodeID]rpc.NodeID{2: 3}, m.nodes[1].Relays())
			require.NoError(t, m.callFor(time.Minute))
			require.True(t, m.nodes[1].Reachable(2))

			m.cuts.Clear()
			require.NoError(t, m.callFor(15*time.Second))
			require.Empty(t, m.nodes[1].Relays())
		})
	}
}

func TestFormerMembersAreNotTriedAsRelays(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const size = 30
		m := newMesh(t, size)
		for id := rpc.NodeID(4); id <= size; id++ {
			m.removed.Store(id, true)
			m.nodes[id].Close()
		}
		m.cut(1, 2)
		require.NoError(t, m.callFor(3*time.Second))
	})
}

func TestARelayThatFailsIsReplaced(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMesh(t, 4)
		m.cut(1, 2)
		require.NoError(t, m.callFor(3*time.Second))
		first := m.nodes[1].Relays()[2]
		m.nodes[first].Close()
		for range 20 {
			require.NotErrorIs(t, m.callFor(100*time.Millisecond), rpc.ErrConnectionRefused, "only the relay has stopped")
		}
		require.NoError(t, m.callFor(3*time.Second))
		require.Equal(t, map[rpc.NodeID]rpc.NodeID{2: 3 + 4 - first}, m.nodes[1].Relays())
	})
}

func TestANodeThatNobodyReachesIsUnreachable(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMesh(t, 3)
		m.cut(1, 2)
		m.cut(3, 2)
		err := m.callFor(10 * time.Second)
		require.Error(t, err)
		require.NotErrorIs(t, err, rpc.ErrConnectionRefused, "it may be running beyond a split")
		require.False(t, m.nodes[1].Reachable(2))
		require.Empty(t, m.nodes[1].Relays())

		m.cuts.Delete([2]rpc.NodeID{3, 2})
		require.NoError(t, m.callFor(10*time.Second))
		m.nodes[2].Close()
		require.ErrorIs(t, m.callFor(10*time.Second), rpc.ErrConnectionRefused)
	})
}

func TestASlowAnswerKeepsItsConnection(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMesh(t, 3)
		m.nodes[2].Handle("slow", func(context.Context, rpc.NodeID, []byte) ([]byte, error) {
			time.Sleep(time.Minute)
			return nil, nil
		})
		_, err := m.nodes[1].Call(t.Context(), 2, rpc.Read, "slow", nil)
		require.NoError(t, err)
		require.Empty(t, m.nodes[1].Relays())
	})
}
