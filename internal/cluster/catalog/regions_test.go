package catalog

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/release"
)

func changeRegions(s *state, c RegionChange) error { return s.apply(Change{Regions: &c}) }

func profileOf(s *state) *Mirror {
	return &Mirror{Profile: &Profile{Tenant: "a", Term: s.tenants["a"].Region.Term, Settings: &s.tenants["a"].Settings}}
}

// twoRegions returns a cluster with the tenant a, and its standby. Their IDs are their places.
func twoRegions(t *testing.T) [2]*state {
	both := [2]*state{roomyState(t, release.V11, 0), roomyState(t, release.V11, 0)}
	both[1].deleteTenant("a")
	clear(both[1].Deleted)
	require.NoError(t, both[0].apply(Change{Configure: &Configure{Tenant: "a"}}))
	require.NoError(t, changeRegions(both[1], RegionChange{Follow: &Link{All: true}}))
	require.NoError(t, changeRegions(both[1], RegionChange{Mirror: profileOf(both[0])}))
	return both
}

// Operators promote and follow at random, and each request to yield may come at any later time, and again.
func TestOfTwoClustersOneAlwaysRunsTheTenant(t *testing.T) {
	for seed := range uint64(200) {
		random, both := rand.New(rand.NewPCG(seed, 0)), twoRegions(t)
		var requests [2][]Yield
		for step := range int64(40) {
			i := random.IntN(2)
			here, there := both[i], both[1-i]
			switch wasStandby := here.isStandby("a"); random.IntN(3) {
			case 0:
				require.NoError(t, changeRegions(here, RegionChange{Promote: &Promote{At: step + 1}}))
				requests[1-i] = append(requests[1-i], Yield{Tenant: "a", Term: here.tenants["a"].Region.Term})
			case 1:
				require.NoError(t, changeRegions(here, RegionChange{Follow: &Link{Cluster: uint64(1 - i), All: true}}))
				if !there.isStandby("a") {
					err := changeRegions(here, RegionChange{Peer: uint64(1 - i), Mirror: profileOf(there)})
					require.Equal(t, wasStandby, err == nil, "seed %d: only a standby takes a copy", seed)
				}
			case 2:
				if len(requests[i]) > 0 {
					require.NoError(t, changeRegions(here, RegionChange{Peer: uint64(1 - i), Yield: requests[i][random.IntN(len(requests[i])):][:1]}))
				}
			}
			require.False(t, here.isStandby("a") && there.isStandby("a"), "seed %d", seed)
		}
	}
}
