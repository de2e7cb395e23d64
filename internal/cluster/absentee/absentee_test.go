package absentee

import (
	"maps"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
)

const memory, away = 1 << 30, rpc.NodeID(4)

// A cluster has equal nodes, of which the one that is away follows a partition of each other.
type cluster struct {
	mu         sync.Mutex
	placements map[multiraft.Group]catalog.Placement
	size       atomic.Int64
	measured   atomic.Int64
}

func (c *cluster) Member(id rpc.NodeID) (catalog.Member, bool) {
	return catalog.Member{ID: id, Memory: memory, State: catalog.Active}, true
}

func (c *cluster) Placements() map[multiraft.Group]catalog.Placement {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.placements)
}

func (c *cluster) TenantCount() int { return 0 }

func TestANodeThatIsAwayIsAsFullAsAllOfItsPartitionsMakeIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := &cluster{placements: map[multiraft.Group]catalog.Placement{catalog.Group: {Voters: []rpc.NodeID{1, away}}}}
		var first *Forecaster
		for i, network := range rpctest.New(t, 3) {
			c.placements[multiraft.Group(i)] = catalog.Placement{Voters: []rpc.NodeID{rpc.NodeID(i + 1), away}}
			f := New(Config{Self: rpc.NodeID(i + 1), Catalog: c, Network: network, Clock: clock.System(), Sizes: func() Sizes {
				c.measured.Add(1)
				return Sizes{model.Partition(i): c.size.Load()}
			}})
			if i == 0 {
				first = f
			}
		}
		go func() { _ = first.Run(t.Context()) }()
		after := func(wait time.Duration, isSilent bool) (fullness float64) {
			for range wait / (100 * time.Millisecond) {
				time.Sleep(100 * time.Millisecond)
				fullness = first.Foresee(away, isSilent)
			}
			return fullness
		}
		const empty = float64(emptyBytes) / memory
		require.Zero(t, after(time.Minute, false))
		require.Zero(t, c.measured.Load(), "a healthy cluster pays nothing")

		require.InDelta(t, empty, after(2*time.Second, true), 0.001)
		c.size.Store(memory / 4)
		require.InDelta(t, empty+0.75, after(2*time.Second, true), 0.001)
		require.InDelta(t, empty+0.75, after(time.Minute, false), 0.001, "it has returned, and may still be catching up")

		c.mu.Lock()
		c.placements[2] = catalog.Placement{Voters: []rpc.NodeID{3}}
		c.mu.Unlock()
		require.InDelta(t, empty+0.5, after(2*time.Second, true), 0.001, "a replica has been rebuilt elsewhere")
		require.Zero(t, after(catchUpTime+time.Second, false))
	})
}
