package verify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/lab/verify/world"
)

func TestAThinnedLoadKeepsItsTenantsAndRules(t *testing.T) {
	for _, series := range []int{60_000, 600_000, 2_500_000} {
		l := StandIn(1).Thinned(series)
		w := world.New(world.Spec{Speed: 1, Tenants: l.Tenants, Hosts: l.Hosts, SeriesPerHost: l.SeriesPerHost, Groups: l.Groups})
		require.Len(t, w.Tenants, 1000)
		require.Equal(t, 15_003, w.RuleCount())
		require.InEpsilon(t, series, len(w.Hosts)*w.SeriesPerHost, 0.01)
	}
}
