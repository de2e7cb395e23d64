package ruler

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/rpc"
)

// This is promise R13. A single node is growing to three, and falls silent. The other two have their first snapshot, but no vote yet.
func TestNewcomersWithoutAVoteConfirmNoList(t *testing.T) {
	if knownbug.Open(t, "P61", "a list without the only voter is not marked") {
		return
	}
	type ids = []rpc.NodeID
	growing := split{holders: ids{1, 2, 3}, voters: ids{1}, answering: ids{2, 3}}
	assert.False(t, growing.confirmsAList(t), "a list without the only voter is not marked")
}
