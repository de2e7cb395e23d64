package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
)

var (
	oldRelease  = release.Range{Oldest: 1, Newest: 1}
	newRelease  = release.Range{Oldest: 1, Newest: 2}
	nextRelease = release.Range{Oldest: 2, Newest: 3}
)

// foundedBy returns the state of a new cluster whose three members run the given releases.
func foundedBy(t *testing.T, releases ...release.Range) *state {
	initial := testInitialCluster()
	for i, r := range releases {
		initial.Members[i].Supports = r
	}
	s, err := newState(InitialSnapshot(initial))
	require.NoError(t, err)
	return s
}

func running(id rpc.NodeID, r release.Range, confirmed release.Version) Change {
	return Change{Join: &Member{ID: id, Peer: id.String(), URL: "http://" + id.String(), Supports: r, Confirmed: confirmed}}
}

func applyAll(t *testing.T, s *state, changes ...Change) Versions {
	for _, c := range changes {
		require.NoError(t, s.apply(c))
	}
	return s.Versions
}

func TestANewClusterHasTheNewestVersionThatAllSupport(t *testing.T) {
	require.Equal(t, Versions{2, 2}, foundedBy(t, newRelease, newRelease, newRelease).Versions)
	require.Equal(t, Versions{1, 1}, foundedBy(t, newRelease, oldRelease, newRelease).Versions)
}

func TestTheVersionRisesOnlyOnceItIsFinalizedAndAllHaveConfirmed(t *testing.T) {
	s := foundedBy(t, oldRelease, oldRelease, oldRelease)
	require.Equal(t, Versions{1, 1}, applyAll(t, s, running(1, newRelease, 1), running(2, newRelease, 1), running(3, newRelease, 1)))

	applyAll(t, s, running(2, oldRelease, 1))
	requireRefused(t, s, Change{Finalize: 2}, "http://0000000000000002 runs a release that supports no cluster version after 1")

	require.Equal(t, Versions{1, 2}, applyAll(t, s, running(2, newRelease, 1), Change{Finalize: 2}))
	require.Equal(t, Versions{1, 2}, applyAll(t, s, running(1, newRelease, 2), running(2, newRelease, 2)))
	require.Equal(t, Versions{1, 2}, applyAll(t, s, running(1, newRelease, 1)), "a late announcement takes nothing back")
	require.Equal(t, Versions{2, 2}, applyAll(t, s, running(3, newRelease, 2)))
	require.Equal(t, Versions{2, 2}, applyAll(t, s, Change{Finalize: 1}))
}

func TestAnUpgradeWaitsForADeadMemberUntilItHasGone(t *testing.T) {
	for name, end := range map[string]Change{
		"removed":  {SetState: &SetState{ID: 3, To: Removed}},
		"lost":     {Lost: []rpc.NodeID{3}},
		"replaced": {Join: &Member{ID: 9, Peer: rpc.NodeID(3).String(), Supports: newRelease}},
	} {
		s := foundedBy(t, newRelease, newRelease, oldRelease)
		require.Equal(t, Versions{1, 2}, applyAll(t, s, running(3, newRelease, 1), Change{Finalize: 2},
			running(1, newRelease, 2), running(2, newRelease, 2), Change{SetState: &SetState{ID: 3, To: Dead}}), name)
		require.Equal(t, Versions{2, 2}, applyAll(t, s, end), name)
	}
}

func TestOnlyAReleaseThatSupportsBothVersionsMayJoin(t *testing.T) {
	s := foundedBy(t, newRelease, newRelease, oldRelease)
	applyAll(t, s, running(3, newRelease, 1), Change{Finalize: 2})
	requireRefused(t, s, running(9, oldRelease, 0), "supports none after 1")
	requireRefused(t, s, running(9, nextRelease, 0), "supports none before 2")
	applyAll(t, s, running(1, newRelease, 2), running(2, newRelease, 2), running(3, newRelease, 2), running(9, nextRelease, 0))
}
