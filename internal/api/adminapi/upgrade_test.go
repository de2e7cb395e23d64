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
			{URL: "a", Supports: release.Range{Newest: 2}, Confirmed: target},
			{URL: "b", Supports: release.Range{Newest: newestOfB}, Confirmed: confirmedByB},
		})
	}
	require.Equal(t, Upgrade{1, 2, Mixed, []string{"b"}}, describe(1, 1, 1, 1))
	require.Equal(t, Upgrade{1, 2, Unfinalized, nil}, describe(1, 1, 2, 1))
	require.Equal(t, Upgrade{1, 2, Finalizing, []string{"b"}}, describe(1, 2, 2, 1))
	require.Equal(t, Upgrade{2, 2, Finalized, nil}, describe(2, 2, 2, 2))
}
