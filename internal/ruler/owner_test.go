package ruler

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The node goes on after such a panic, and all groups of the partition, whoever's they are, need the same lock.
func TestAnOperationThatPanicsAsItIsEncodedStopsNoOtherGroup(t *testing.T) {
	h := &ownerPartition{}
	require.Panics(t, func() { _ = h.Commit(t.Context(), nil) })
	require.True(t, h.mu.TryLock(), "the partition's queue is still locked")
}
