package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/multiraft"
)

func TestTwoCopiesOfALogDifferFromTheirFirstEntry(t *testing.T) {
	one, other := empty(t), empty(t)
	for _, s := range []*solo{one, other} {
		s.tick(1_000_000)
		s.tick(1_001_000)
		require.Len(t, s.entries, 3, "the epoch is logged once")
		require.EqualValues(t, 1, s.Epochs()[1], "and before anything else")

		traces, err := OpenTraces(0, nil, multiraft.Snapshot{})
		require.NoError(t, err)
		for i, entry := range s.entries {
			_, err := traces.Apply(uint64(i+1), entry)
			require.NoError(t, err)
		}
		require.Equal(t, s.Epochs(), traces.(*Traces).Epochs, "a recovery reads the same")
	}
	require.NotEqual(t, one.Epochs(), other.Epochs())
}
