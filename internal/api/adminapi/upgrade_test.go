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
			{URL: "a", Supports: release.Range{Newest: 11}, Confirmed: target},
			{URL: "b", Supports: release.Range{Newest: newestOfB}, Confirmed: confirmedByB},
		})
	}
	require.Equal(t, Upgrade{10, 11, Mixed, []string{"b"}}, describe(10, 10, 10, 10))
	require.Equal(t, Upgrade{10, 11, Unfinalized, nil}, describe(10, 10, 11, 10))
	require.Equal(t, Upgrade{10, 11, Finalizing, []string{"b"}}, describe(10, 11, 11, 10))
	require.Equal(t, Upgrade{11, 11, Finalized, nil}, describe(11, 11, 11, 11))

	// A cluster below version 10 has no way back.
	require.Equal(t, Upgrade{9, 11, Finalizing, []string{"b"}}, describe(9, 9, 10, 9))
	require.Equal(t, Upgrade{2, 11, Finalizing, nil}, describe(2, 2, 11, 2))
}
