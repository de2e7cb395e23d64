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
			{URL: "a", Supports: release.Range{Newest: 9}, Confirmed: target},
			{URL: "b", Supports: release.Range{Newest: newestOfB}, Confirmed: confirmedByB},
		})
	}
	require.Equal(t, Upgrade{8, 9, Mixed, []string{"b"}}, describe(8, 8, 8, 8))
	require.Equal(t, Upgrade{8, 9, Unfinalized, nil}, describe(8, 8, 9, 8))
	require.Equal(t, Upgrade{8, 9, Finalizing, []string{"b"}}, describe(8, 9, 9, 8))
	require.Equal(t, Upgrade{9, 9, Finalized, nil}, describe(9, 9, 9, 9))

	// A cluster below version 8 has no way back.
	require.Equal(t, Upgrade{2, 9, Finalizing, []string{"b"}}, describe(2, 2, 8, 2))
	require.Equal(t, Upgrade{2, 9, Finalizing, nil}, describe(2, 2, 9, 2))
}
