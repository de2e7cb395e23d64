package adminapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/release"
)

func TestTheStagesOfAnUpgrade(t *testing.T) {
	// Node a is ahead, and has confirmed the target.
	describe := func(current, target, newestOfB, confirmedByB release.Version) Upgrade {
		return describeUpgrade(catalog.Versions{Current: current, Target: target}, []catalog.Member{
			{URL: "a", Supports: release.Range{Newest: 10}, Confirmed: target},
			{URL: "b", Supports: release.Range{Newest: newestOfB}, Confirmed: confirmedByB},
		})
	}
	require.Equal(t, Upgrade{9, 10, Mixed, []string{"b"}}, describe(9, 9, 9, 9))
	require.Equal(t, Upgrade{9, 10, Unfinalized, nil}, describe(9, 9, 10, 9))
	require.Equal(t, Upgrade{9, 10, Finalizing, []string{"b"}}, describe(9, 10, 10, 9))
	require.Equal(t, Upgrade{10, 10, Finalized, nil}, describe(10, 10, 10, 10))

	// A cluster below version 9 has no way back.
	require.Equal(t, Upgrade{8, 10, Finalizing, []string{"b"}}, describe(8, 8, 9, 8))
	require.Equal(t, Upgrade{2, 10, Finalizing, nil}, describe(2, 2, 10, 2))
}
