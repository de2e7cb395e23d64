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

// W2102: the rest of the Agent's flush did not look for the series that it ends.
func TestARenamingIsNotedThoughItsHostFindsNoRoom(t *testing.T) {
	s := foundedBy(t, release.Supported(), release.Supported(), release.Supported())
	require.NoError(t, s.apply(Change{Configure: &Configure{Tenant: "a"}}))
	learn := func(host string, l tenant.Learned) error {
		return s.apply(Change{LearnLabels: &LearnLabels{Tenant: "a", Labels: tenant.LearnedLabels{tenant.LearnedKey(host): l}}})
	}
	require.NoError(t, learn("early", tenant.Learned{RenamedAt: 1}))
	require.Zero(t, s.tenants["a"].Learned.RenamedAt("other"))
	require.NoError(t, learn("large", tenant.Learned{Tags: []string{strings.Repeat("x", tenant.MaxLearnedBytes-400)}}))
	for at := int64(2); at < 50; at++ {
		host := strings.Repeat("h", 400+int(at))
		require.NoError(t, learn(host, tenant.Learned{RenamedAt: at}))
		require.Equal(t, at, s.tenants["a"].Learned.RenamedAt(host))
	}
	require.Len(t, s.tenants["a"].Learned, 3)
	require.ErrorIs(t, learn("other", tenant.Learned{Tags: []string{strings.Repeat("x", 400)}}), tenant.ErrLearnedFull)
}
