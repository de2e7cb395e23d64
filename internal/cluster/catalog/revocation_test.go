package catalog

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// A leasedCluster has the catalog on the nodes 1 to 3, one partition on 1 to 3 and one on 3 to 5. Node 6 has no replica.
// Its arrays go by a node's ID.
type leasedCluster struct {
	log          *soleLog
	nodes        [7]*Catalog
	cut, oldDisk [7]atomic.Bool
}

// withLeasedCluster runs a story once every node knows the token "t".
func withLeasedCluster(t *testing.T, story func(*testing.T, *leasedCluster)) {
	bubble.Test(t, func(t *testing.T) {
		initial := InitialCluster{Cluster: Cluster{ID: 1, Partitions: 2, Replicas: 3},
			Voters: map[multiraft.Group][]rpc.NodeID{Group: {1, 2, 3}, 0: {1, 2, 3}, 1: {3, 4, 5}}}
		for i := range 6 {
			initial.Members = append(initial.Members, Member{ID: rpc.NodeID(i + 1), Peer: fmt.Sprint(i)})
		}
		c := &leasedCluster{log: &soleLog{replica: NewReplica(initial)}}
		_, err := c.log.replica.Open(Group, vfstest.NewMemory(), multiraft.Snapshot{})
		require.NoError(t, err)
		ctx, stop := context.WithCancel(t.Context())
		defer time.Sleep(3 * changeTimeout) // A Sync outlasts its caller.
		defer stop()
		for i, network := range rpctest.New(t, 6) {
			id := rpc.NodeID(i + 1)
			node, err := New(Config{Network: network, Logger: slog.New(slog.DiscardHandler), Cut: c.cut[id].Load}, InitialSnapshot(initial))
			require.NoError(t, err)
			if id <= 3 {
				c.log.replica.Serve(network, c.log)
			}
			node.ServeBinding(func(g multiraft.Group) (multiraft.Status, bool) {
				return multiraft.Status{Term: 1, Serving: !c.oldDisk[id].Load()}, slices.Contains(initial.Voters[g], id)
			}, func(uint64) error { return nil })
			c.nodes[id] = node
			go func() { _ = node.Run(ctx) }()
			go func() { _ = node.KeepTokenLease(ctx) }()
		}
		require.NoError(t, c.nodes[1].Apply(ctx, Change{Grant: &Token{ID: "t"}}))
		time.Sleep(5 * time.Second)
		require.Equal(t, []int{1, 2, 3, 4, 5, 6}, c.taking())
		story(t, c)
	})
}

// taking returns the nodes that would take the token.
func (c *leasedCluster) taking() (ids []int) {
	for id := 1; id < len(c.nodes); id++ {
		err := c.nodes[id].CheckTokenLease()
		if _, known := c.nodes[id].Token("t"); known && err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

func (c *leasedCluster) revoke(t *testing.T) error {
	require.NoError(t, c.nodes[1].Apply(t.Context(), Change{Revoke: "t"}))
	return c.nodes[1].BindRevocations(t.Context())
}

func (c *leasedCluster) isolate(ids ...int) {
	for _, id := range ids {
		c.cut[id].Store(true) // Its own replica would still answer, since all share one log here.
		c.nodes[id].cfg.Network.Close()
	}
}

func TestNoNodeTakesARevokedTokenAfterTwoMinutes(t *testing.T) {
	for name, fault := range map[string]func(*leasedCluster){
		"a node without replicas is alone": func(c *leasedCluster) { c.isolate(6) },
		"a voter is alone":                 func(c *leasedCluster) { c.isolate(3) },
		"a partition's majority lacks the catalog": func(c *leasedCluster) {
			for id := 4; id <= 6; id++ {
				c.cut[id].Store(true)
			}
		},
	} {
		withLeasedCluster(t, func(t *testing.T, c *leasedCluster) {
			fault(c)
			require.NoError(t, c.revoke(t), name)
			time.Sleep(2 * time.Minute)
			require.Empty(t, c.taking(), name)
		})
	}
}

func TestTokensWorkWithoutAPauseWhileOnePartitionHasItsMajority(t *testing.T) {
	withLeasedCluster(t, func(t *testing.T, c *leasedCluster) {
		c.isolate(1, 2, 3)
		for range 300 {
			time.Sleep(time.Second)
			require.Positive(t, c.nodes[6].tokenLeaseLeft())
		}
		require.Equal(t, []int{4, 5, 6}, c.taking())

		c.oldDisk[4].Store(true)
		time.Sleep(2 * time.Minute)
		require.Empty(t, c.taking(), "a disk that may have forgotten a revocation vouches")
		c.oldDisk[4].Store(false)
		time.Sleep(time.Second)
		require.Equal(t, []int{4, 5, 6}, c.taking())
	})
}

func TestARevocationIsNotDoneWhileAPartitionsMajorityMayLackIt(t *testing.T) {
	withLeasedCluster(t, func(t *testing.T, c *leasedCluster) {
		c.isolate(4, 5)
		require.ErrorIs(t, c.revoke(t), errRevocationNotBound)
	})
}

func TestASilentReplicaDelaysNoChange(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var wires rpctest.Network
		log := &soleLog{replica: NewReplica(testInitialCluster())}
		_, err := log.replica.Open(Group, vfstest.NewMemory(), multiraft.Snapshot{})
		require.NoError(t, err)
		start := func(id rpc.NodeID) *rpc.Network {
			network := wires.Start(t, rpc.Config{Self: id})
			network.Join(1)
			return network
		}
		wires.Hang(1)
		log.replica.Serve(start(2), log)
		c, err := New(Config{Network: start(3)}, InitialSnapshot(testInitialCluster()))
		require.NoError(t, err)
		other, err := New(Config{Network: start(4)}, InitialSnapshot(testInitialCluster()))
		require.NoError(t, err)
		go func() { _ = c.Run(t.Context()) }()
		for i := range 20 {
			time.Sleep(10*time.Second + time.Duration(i)*300*time.Millisecond)
			require.NoError(t, other.Apply(t.Context(), configure(fmt.Sprint("t", i), `{}`)))
			time.Sleep(10 * time.Millisecond)
			require.Equal(t, other.Version(), c.Version())
		}
	})
}
