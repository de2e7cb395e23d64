package ruler

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/multiraft/quorum"
	"github.com/harborlight/tidemark/internal/query/probe"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
)

// A mixedReplica is one that answers during an upgrade.
type mixedReplica struct {
	earlierBuild, leading, starting bool
	// voters have been known since index.
	index  uint64
	voters []rpc.NodeID
	// replaysFor is how long it takes to apply its log.
	replaysFor time.Duration
}

// serve answers as this build does, or as 0.1.0 does. If namesVoters, it is one of the builds in between.
func (r mixedReplica) serve(network *rpc.Network, namesVoters bool) {
	status := multiraft.Status{Leading: r.leading, Serving: !r.starting, Voters: r.voters, ConfigIndex: r.index}
	if !r.earlierBuild {
		NewScheduler(Config{Network: network, Clock: clock.System()}).replicas.Store(&map[model.Partition]Replica{0: bareReplica{status: status}})
		return
	}
	replayed := time.Now().Add(r.replaysFor)
	rpc.HandleJSON(network, methodProgress, func(context.Context, rpc.NodeID, progressRequest) ([]progress, error) {
		p := progress{ID: 1, Leading: r.leading}
		if namesVoters {
			p.addVoters(status, network.Self())
			p.Membership = nil
		}
		if !time.Now().Before(replayed) {
			p.Next = 1
		}
		return []progress{p}, nil
	})
	probe.New(probe.Config{Clock: clock.System(), Network: network, Positions: func([]uint32) []quorum.Position {
		switch {
		case r.starting:
			return nil
		case time.Now().Before(replayed):
			return []quorum.Position{{Commit: 100, Applied: 20, Config: r.index, Voters: r.voters}}
		}
		return []quorum.Position{{Commit: 100, Applied: 100, Config: r.index, Voters: r.voters}}
	}})
}

// A mixedPartition has the nodes from 1 on as its holders. Those without a replica here are silent.
type mixedPartition struct {
	holders  int
	replicas map[rpc.NodeID]mixedReplica
}

// lists returns what a list learns, with each kind of earlier build.
func (c mixedPartition) lists(t *testing.T) (answers []progress) {
	for _, namesVoters := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			networks := rpctest.New(t, c.holders+1)
			var holders []rpc.NodeID
			for _, network := range networks[:c.holders] {
				holders = append(holders, network.Self())
				if r, ok := c.replicas[network.Self()]; ok {
					r.serve(network, namesVoters)
				}
			}
			asker := NewScheduler(Config{Catalog: placedOn{holders: holders}, Network: networks[c.holders], Clock: clock.System()})
			answers = append(answers, asker.gatherBy(t.Context(), []*catalog.RuleGroup{{Created: 1}}, true, (*poll).qualityForList)[1])
		})
	}
	return answers
}

// This is promise R13.
func TestAMinorityWithAnEarlierBuildConfirmsNoList(t *testing.T) {
	type ids = []rpc.NodeID
	type answering = map[rpc.NodeID]mixedReplica
	first := ids{1, 2, 3}
	for name, c := range map[string]mixedPartition{
		"a deposed leader, and a voter that knows of the move": {4, answering{
			1: {leading: true, index: 1, voters: first}, 2: {earlierBuild: true, index: 9, voters: ids{2, 3, 4}},
		}},
		"both of an earlier build": {4, answering{
			1: {earlierBuild: true, leading: true, index: 1, voters: first}, 2: {earlierBuild: true, index: 9, voters: ids{2, 3, 4}},
		}},
		"a leader and a former voter": {4, answering{
			1: {earlierBuild: true, leading: true, index: 9, voters: ids{1, 3, 4}}, 2: {index: 5, voters: first},
		}},
		"a leader and two former voters": {5, answering{
			1: {earlierBuild: true, leading: true, index: 9, voters: ids{1, 4, 5}}, 2: {index: 5, voters: ids{1, 2, 3, 4, 5}}, 3: {index: 5, voters: ids{1, 2, 3, 4, 5}},
		}},
		"two newcomers":            {3, answering{2: {earlierBuild: true, voters: ids{1}}, 3: {earlierBuild: true, voters: ids{1}}}},
		"one that is starting":     {3, answering{2: {earlierBuild: true, starting: true, voters: first}, 3: {voters: first}}},
		"one that replays its log": {3, answering{2: {earlierBuild: true, replaysFor: time.Minute, voters: first}, 3: {voters: first}}},
	} {
		assert.False(t, slices.ContainsFunc(c.lists(t), func(p progress) bool { return p.confirmed }), "the list is not marked: %s", name)
	}
}

// This is promise Q1.
func TestAMajorityWithAnEarlierBuildConfirmsAList(t *testing.T) {
	type ids = []rpc.NodeID
	type answering = map[rpc.NodeID]mixedReplica
	first, moved := ids{1, 2, 3}, ids{1, 4, 5}
	leader, outdated := mixedReplica{earlierBuild: true, leading: true, index: 9, voters: moved}, mixedReplica{index: 5, voters: ids{1, 2, 3, 4, 5}}
	for name, c := range map[string]mixedPartition{
		"beside a dead node":        {3, answering{2: {earlierBuild: true, voters: first}, 3: {voters: first}}},
		"a voter of the same build": {5, answering{1: leader, 4: {earlierBuild: true, index: 9, voters: moved}}},
		"a voter of this build":     {5, answering{1: leader, 4: {index: 9, voters: moved}}},
		"beside two former voters":  {5, answering{1: leader, 2: outdated, 3: outdated, 4: {earlierBuild: true, index: 9, voters: moved}}},
	} {
		assert.False(t, slices.ContainsFunc(c.lists(t), func(p progress) bool { return !p.confirmed }), "the list is marked: %s", name)
	}
}

func TestAListWaitsForAnEarlierBuildToApplyWhatItKnowsToBeCommitted(t *testing.T) {
	only := mixedReplica{earlierBuild: true, voters: []rpc.NodeID{1}, replaysFor: 100 * time.Millisecond}
	for _, p := range (mixedPartition{1, map[rpc.NodeID]mixedReplica{1: only}}).lists(t) {
		assert.True(t, p.confirmed)
		assert.EqualValues(t, 1, p.Next, "the answer is from before it had caught up")
	}
}
