package ruler

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/knownbug"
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

// This is promise R13. Nodes 3, 4 and 5 have become the voters, which nodes 1 and 2 have both missed.
func TestADeposedLeaderAndAFormerVoterConfirmNoList(t *testing.T) {
	if knownbug.Open(t, "P62", "a list from two former voters is not marked") {
		return
	}
	type ids = []rpc.NodeID
	stale := split{holders: ids{1, 2, 3, 4, 5}, voters: ids{1, 2, 3}, answering: ids{1, 2}}
	assert.False(t, stale.confirmsAList(t), "a list from two former voters is not marked")
}
