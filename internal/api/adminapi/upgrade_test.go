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
			{URL: "a", Supports: release.Range{Newest: 12}, Confirmed: target},
			{URL: "b", Supports: release.Range{Newest: newestOfB}, Confirmed: confirmedByB},
		})
	}
	require.Equal(t, Upgrade{11, 12, Mixed, []string{"b"}}, describe(11, 11, 11, 11))
	require.Equal(t, Upgrade{11, 12, Unfinalized, nil}, describe(11, 11, 12, 11))
	require.Equal(t, Upgrade{11, 12, Finalizing, []string{"b"}}, describe(11, 12, 12, 11))
	require.Equal(t, Upgrade{12, 12, Finalized, nil}, describe(12, 12, 12, 12))

	// A cluster below version 11 has no way back.
	require.Equal(t, Upgrade{10, 12, Finalizing, []string{"b"}}, describe(10, 10, 11, 10))
	require.Equal(t, Upgrade{2, 12, Finalizing, nil}, describe(2, 2, 12, 2))
}
