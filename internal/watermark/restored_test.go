package watermark

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
)

func TestATenantHasAsManySitesWhereverTheyWrite(t *testing.T) {
	for _, c := range []struct {
		sources []string
		sites   int
	}{
		{[]string{"lb"}, 1},
		{[]string{"node0", "node1"}, 1},
		{[]string{"eu", "us", "node0"}, 3},
		{[]string{"lb", model.SiteName("lb", "cluster=eu")}, 1},
		{[]string{"lb", model.SiteName("lb", "cluster=eu"), model.SiteName("lb", "192.0.2.1"), "us"}, 3},
		{[]string{model.SiteName("node0", "cluster=eu"), model.SiteName("node1", "cluster=eu"), "node2"}, 1},
	} {
		r, a := newRig(t), usual("a")
		r.add(a, "a lone host", 1)
		for _, name := range c.sources {
			for _, h := range r.add(a, name, 5) {
				if common := model.CommonSource(name); len(common) == len("node0") {
					h.home = AddressOf(common)
				}
			}
		}
		r.pass(minute)
		sites, _ := r.state.Sites("a")
		require.Equal(t, c.sites, sites, c.sources)
	}
}

func TestASilentSiteCountsUntilItIsGivenUp(t *testing.T) {
	r, a := newRig(t), usual("a")
	eu := r.add(a, "eu", 5)
	r.pass(minute)
	joined := r.now
	r.add(a, "us", 5)
	r.pass(minute)
	stop(eu, true)
	r.pass(5 * minute)
	sites, latest := r.state.Sites("a")
	require.Equal(t, 2, sites)
	require.Equal(t, joined+second, latest)
	r.apply(ReleaseSource("a", "eu"))
	sites, _ = r.state.Sites("a")
	require.Equal(t, 1, sites)
}
