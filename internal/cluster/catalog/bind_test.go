package catalog

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
)

// Node 1 leads in term 5, with the voters 1 to 3. Node 4 is getting a replica, and does not vote yet.
func TestAChangeIsBoundOnlyIfNoLaterLeaderCanMissIt(t *testing.T) {
	for name, c := range map[string]struct {
		terms map[rpc.NodeID]uint64
		bound bool
	}{
		"the leader and a voter":            {map[rpc.NodeID]uint64{1: 5, 2: 5}, true},
		"the leader and a learner":          {map[rpc.NodeID]uint64{1: 5, 4: 5}, false},
		"a voter has gone on to a new term": {map[rpc.NodeID]uint64{1: 5, 2: 6}, false},
		"all but the leader":                {map[rpc.NodeID]uint64{2: 5, 3: 5, 4: 5}, false},
		"all, in whatever term":             {map[rpc.NodeID]uint64{1: 5, 2: 6, 3: 6, 4: 6}, true},
	} {
		b := binding{replicas: map[model.Partition][]rpc.NodeID{0: {1, 2, 3, 4}}, replies: map[rpc.NodeID]bindReply{}}
		bound := false
		for node, term := range c.terms {
			rep := bindReply{Terms: map[model.Partition]uint64{0: term}}
			if node == 1 {
				rep.Led = map[model.Partition][]rpc.NodeID{0: {1, 2, 3}}
			}
			bound = b.confirm(node, rep)
		}
		require.Equal(t, c.bound, bound, name)
	}
}

// Node 1 leads, with the voters 1 to 3.
func TestARetentionIsBoundOnlyIfNoMajorityCanMissIt(t *testing.T) {
	settled := Placement{Voters: []rpc.NodeID{1, 2, 3}}
	moving := Placement{Voters: []rpc.NodeID{1, 2, 4}, Leaving: []rpc.NodeID{3}, Moving: true}
	for name, c := range map[string]struct {
		placed    Placement
		confirmed []rpc.NodeID
		bound     bool
	}{
		"most voters, without the leader": {settled, []rpc.NodeID{2, 3}, true},
		"the leader alone":                {settled, []rpc.NodeID{1}, false},
		"most of the old voters":          {moving, []rpc.NodeID{1, 3}, false},
		"most of the new voters":          {moving, []rpc.NodeID{1, 4}, false},
		"most of both":                    {moving, []rpc.NodeID{1, 2}, true},
	} {
		b := binding{
			replicas: map[model.Partition][]rpc.NodeID{0: c.placed.Holders()}, replies: map[rpc.NodeID]bindReply{},
			placements: map[model.Partition]Placement{0: c.placed},
		}
		bound := false
		for _, node := range c.confirmed {
			rep := bindReply{Terms: map[model.Partition]uint64{0: 5}}
			if node == 1 {
				rep.Led = map[model.Partition][]rpc.NodeID{0: {1, 2, 3}}
			}
			bound = b.confirm(node, rep)
		}
		require.Equal(t, c.bound, bound, name)
	}
}

// A node that confirmed first could lose the change in a restart, and then tell a new leader that it has missed nothing.
func TestANodeConfirmsNoChangeThatItHasNotSaved(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		nodes, _ := copies(t)
		var diskWorks atomic.Bool
		var saved atomic.Uint64
		nodes[1].ServeBinding(func(multiraft.Group) (multiraft.Status, bool) { return multiraft.Status{}, false }, func(version uint64) error {
			time.Sleep(time.Second)
			if !diskWorks.Load() {
				return errors.New("the disk is full")
			}
			saved.Store(version)
			return nil
		})
		ask := func(version uint64) (bindReply, error) {
			return rpc.CallJSON[bindReply](t.Context(), nodes[0].cfg.Network, 2, rpc.Control, methodBind, bindRequest{Version: version})
		}
		require.NoError(t, nodes[0].Apply(t.Context(), configure("a", `{"lateness_seconds": 600}`)))
		version := nodes[0].Version()

		_, err := ask(version)
		require.ErrorContains(t, err, "the disk is full")
		told, err := ask(0)
		require.NoError(t, err)
		require.Less(t, told.Bound, version)

		diskWorks.Store(true)
		told, err = ask(version)
		require.NoError(t, err)
		require.Equal(t, []uint64{version, version}, []uint64{told.Bound, saved.Load()})
	})
}
