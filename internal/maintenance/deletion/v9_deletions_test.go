package deletion

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/shard"
)

func TestBeforeFinalizingADeletionHasTheOldFormOrIsRefused(t *testing.T) {
	old := shard.Deletion{Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchNotEqual, "side", "b")}}}
	d := old
	d.ReplicaLabel = new("side")
	require.ErrorIs(t, asV9(&d), ErrNotFinalized)
	d.ReplicaLabel = new("__replica__")
	require.NoError(t, asV9(&d))
	require.Equal(t, old.Encode(), d.Encode())
}
