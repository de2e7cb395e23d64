package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition/partitionpb"
)

// A tenant is widened to four partitions and deleted. A later one is widened to eight, and the deletion is repeated.
func TestTracesTellADeletedTenantsWideningFromALaterOnes(t *testing.T) {
	fence := func(from, to uint32) []byte {
		entry, err := encodeEntry(kindFence, &partitionpb.FenceEntry{Tenant: "a", OldShardSize: from, ShardSize: to})
		require.NoError(t, err)
		return entry
	}
	deletion, err := DeleteTenantEntry("a", 9)
	require.NoError(t, err)
	applyAll := func(m multiraft.StateMachine) {
		for _, entry := range [][]byte{fence(2, 4), deletion, fence(4, 8), deletion} {
			_, err := m.Apply(0, entry)
			require.NoError(t, err)
		}
	}

	logged, err := OpenTraces(0, nil, multiraft.Snapshot{})
	require.NoError(t, err)
	applyAll(logged)
	require.Equal(t, 4, logged.(*Traces).FencedAtDeletion["a"])

	s := empty(t)
	applyAll(s)
	snapshot, err := s.Capture()()
	require.NoError(t, err)
	saved, err := OpenTraces(0, nil, snapshot)
	require.NoError(t, err)
	require.Equal(t, 4, saved.(*Traces).FencedAtDeletion["a"])
}
