package ruler

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/rpc"
)

// This is promise R13. A single node is growing to three, and falls silent. The other two have their first snapshot, but no vote yet.
func TestNewcomersWithoutAVoteConfirmNoList(t *testing.T) {
	type ids = []rpc.NodeID
	growing := split{holders: ids{1, 2, 3}, voters: ids{1}, answering: ids{2, 3}}
	assert.False(t, growing.confirmsAList(t), "a list without the only voter is not marked")
	moving := split{holders: ids{1, 2, 3, 4, 5}, voters: ids{1, 2, 3}, answering: ids{3, 4, 5}}
	assert.False(t, moving.confirmsAList(t), "a list from one of three voters is not marked")
}

// This is promise Q1. No leader names its voters in these cases.
func TestNewcomersWithoutAVoteMarkNoList(t *testing.T) {
	type ids = []rpc.NodeID
	for name, c := range map[string]split{
		"a promotion":               {holders: ids{1, 2, 3}, voters: ids{1, 2}, unannounced: ids{2}, answering: ids{1, 2, 3}},
		"an election during a move": {holders: ids{1, 2, 3, 4}, voters: ids{1, 2, 3}, answering: ids{2, 3, 4}},
	} {
		assert.True(t, c.confirmsAList(t), "the list is marked: %s", name)
	}
}

// This is promise R13. Nodes 3, 4 and 5 have become the voters, and node 1 has missed it all. The log makes no second change before
// a majority knows of the first, so node 2 has heard of that one, though a restart can make it forget.
func TestADeposedLeaderAndAFormerVoterConfirmNoList(t *testing.T) {
	type ids = []rpc.NodeID
	type known = map[rpc.NodeID]ids
	for name, c := range map[string]split{
		"node 2 knows of a promotion":      {answering: ids{1, 2}, later: known{2: {1, 2, 3, 4}}},
		"node 2 knows of a demotion":       {answering: ids{1, 2}, later: known{2: {2, 3}}},
		"node 2 has restarted":             {answering: ids{1, 2}, starting: ids{2}},
		"both have restarted":              {answering: ids{1, 2, 3}, starting: ids{1, 2}},
		"one present voter is beside them": {answering: ids{1, 2, 3}, later: known{2: {1, 2, 3, 4, 5}, 3: {3, 4, 5}}},
	} {
		c.holders, c.voters = ids{1, 2, 3, 4, 5}, ids{1, 2, 3}
		assert.False(t, c.confirmsAList(t), "a list from two former voters is not marked: %s", name)
	}
}

// This is promise Q1.
func TestADeposedLeaderMarksNoListThatThePresentVotersAnswer(t *testing.T) {
	type ids = []rpc.NodeID
	moved := split{holders: ids{1, 2, 3, 4, 5}, voters: ids{1, 2, 3}, answering: ids{1, 4, 5}, later: map[rpc.NodeID]ids{4: {3, 4, 5}, 5: {3, 4, 5}}}
	assert.True(t, moved.confirmsAList(t))
	moved.answering = ids{4, 5}
	assert.True(t, moved.confirmsAList(t), "they need no leader")
}

// This is promise Q1.
func TestARestartMarksNoList(t *testing.T) {
	type ids = []rpc.NodeID
	all := ids{1, 2, 3}
	for _, id := range all {
		assert.True(t, split{holders: all, voters: all, answering: all, starting: ids{id}}.confirmsAList(t), "node %v is starting", id)
	}
	assert.True(t, split{holders: all, voters: all, answering: ids{2, 3}}.confirmsAList(t), "node 2 has caught up beside a dead node")
}

// This is promise R13. The nodes 1 and 2 may have committed a window that node 3 lacks, and a start may be from an old disk.
func TestAReplicaThatHasNotCaughtUpSinceItsStartConfirmsNoList(t *testing.T) {
	type ids = []rpc.NodeID
	all := ids{1, 2, 3}
	assert.False(t, split{holders: all, voters: all, answering: ids{2, 3}, starting: ids{2}}.confirmsAList(t), "node 1 is dead")
	assert.False(t, split{holders: all, voters: all, answering: all, starting: ids{1, 2}}.confirmsAList(t), "node 1 is starting too")
}
