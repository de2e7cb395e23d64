package forward

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/batch"
)

func TestOriginsAreRememberedWithinABound(t *testing.T) {
	var m originMemory
	for key := range uint64(3*leastRemembered + 1) {
		m.first(key, 1)
	}
	require.EqualValues(t, 1, m.first(2*leastRemembered, 2))
	require.EqualValues(t, 2, m.first(0, 2))
	require.LessOrEqual(t, len(m.newer)+len(m.older), 2*leastRemembered)
}

func FuzzOrigins(f *testing.F) {
	f.Add(AppendOrigins(nil, []Origin{{Series: 0, T: 5, Hash: 1}, {Series: 7, T: -3, Hash: 2}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		origins, _ := cutOrigins(data)
		again, rest := cutOrigins(append(AppendOrigins(nil, origins), 2))
		require.ElementsMatch(t, origins, again)
		require.Equal(t, []byte{2}, rest)
		new(originMemory).addConflicts(nil, &batch.Batch{Series: make([]model.Series, 2)}, origins, 0)
	})
}
