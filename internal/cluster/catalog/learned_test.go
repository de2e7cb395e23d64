package catalog

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/tenant"
)

func TestLearnedLabelsGiveWayOnlyIfUnusedAndRoomIsShort(t *testing.T) {
	s := foundedBy(t, release.Supported(), release.Supported(), release.Supported())
	require.NoError(t, s.apply(Change{Configure: &Configure{Tenant: "a"}}))
	learn := func(key string, bytes int, day int64) error {
		at := day * 24 * time.Hour.Milliseconds()
		labels := tenant.LearnedLabels{key: {Tags: []string{strings.Repeat("x", bytes)}, UsedAt: at}}
		return s.apply(Change{LearnLabels: &LearnLabels{Tenant: "a", Labels: labels, At: at}})
	}
	const large = tenant.MaxLearnedBytes * 2 / 3
	require.NoError(t, learn("first", large, 0))
	require.ErrorIs(t, learn("second", large, 1), tenant.ErrLearnedFull)
	require.NoError(t, learn("small", 1, 9))
	require.Contains(t, s.tenants["a"].Learned, "first")
	require.NoError(t, learn("second", large, 10))
	require.NotContains(t, s.tenants["a"].Learned, "first")
	require.Contains(t, s.tenants["a"].Learned, "small")
}
