package balancer

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/cluster/statuspoll"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
)

// healthy returns the view of a new cluster in which all is as it should be.
func healthy(t *testing.T, nodes int) view {
	var members []catalog.Member
	reports := statuspoll.Result{}
	for id := range rpc.NodeID(nodes) {
		members = append(members, catalog.Member{ID: id + 1, Peer: fmt.Sprintf("host%d:1", id), Roles: []catalog.Role{catalog.Storage}, State: catalog.Active})
		reports[id+1] = statuspoll.Report{}
	}
	initial, err := InitialCluster(members, 12, 3)
	require.NoError(t, err)
	v := view{cluster: initial.Cluster, members: members, placements: catalog.InitialSnapshot(initial).Placements, reports: reports}
	v.groups = map[multiraft.Group]statuspoll.Group{}
	for g, voters := range initial.Voters {
		v.groups[g] = statuspoll.Group{Leader: voters[0], Replica: statuspoll.Replica{Voters: voters}}
	}
	return v
}

func TestASilentNodeLosesItsReplicasOnlyOnceItIsDead(t *testing.T) {
	v, j := healthy(t, 6), newPolicy(10*time.Minute)
	require.Len(t, v.placements[catalog.Group].Voters, 5)
	delete(v.reports, 1)
	require.Empty(t, j.members(v, 9*time.Minute))
	require.Empty(t, j.moves(v))
	require.Equal(t, &catalog.SetState{ID: 1, From: catalog.Active, To: catalog.Dead}, j.members(v, 2*time.Minute)[0].SetState)

	v.members[0].State = catalog.Dead
	after := maps.Clone(v.placements)
	for _, m := range j.moves(v) {
		after[m.Group] = catalog.Placement{Voters: m.Voters}
	}
	for g, p := range after {
		require.NotContains(t, p.Voters, rpc.NodeID(1))
		require.Len(t, p.Voters, len(v.placements[g].Voters))
	}

	v.reports[1] = statuspoll.Report{}
	require.Equal(t, catalog.Active, j.members(v, time.Second)[0].SetState.To)
}

// Nothing can join, or replace a lost node, without the catalog. So it must not be the last group that is copied.
func TestTheCatalogIsAmongTheFirstGroupsThatAGrowingClusterCopies(t *testing.T) {
	v := healthy(t, 3)
	alone, err := InitialCluster(v.members[:1], 512, 3)
	require.NoError(t, err)
	v.cluster, v.placements = alone.Cluster, catalog.InitialSnapshot(alone).Placements
	for g, voters := range alone.Voters {
		v.groups[g] = statuspoll.Group{Leader: voters[0], Replica: statuspoll.Replica{Voters: voters}}
	}
	planned := map[multiraft.Group][]rpc.NodeID{}
	for _, m := range newPolicy(time.Minute).moves(v) {
		planned[m.Group] = m.Voters
	}
	require.ElementsMatch(t, []rpc.NodeID{1, 2, 3}, planned[catalog.Group])
}

func TestSilencesDoNotAddUp(t *testing.T) {
	v, j := healthy(t, 3), newPolicy(10*time.Minute)
	for range 3 {
		delete(v.reports, 1)
		require.Empty(t, j.members(v, 9*time.Minute))
		v.reports[1] = statuspoll.Report{}
		require.Empty(t, j.members(v, time.Second))
	}
}

func TestAMoveEndsOnlyUnderALeaderThatKnowsOfIt(t *testing.T) {
	v, j := healthy(t, 3), newPolicy(time.Minute)
	voters := v.placements[0].Voters
	v.placements[0] = catalog.Placement{Voters: voters, Leaving: []rpc.NodeID{9}, Moving: true, Version: 5}
	v.members = append(v.members, catalog.Member{ID: 9, State: catalog.Leaving})
	require.Empty(t, j.moves(v))
	require.Empty(t, j.members(v, 0), "it may still hold a replica")

	v.reports[voters[0]] = statuspoll.Report{PlacementVersion: 5}
	require.Equal(t, []catalog.Move{{Group: 0, Version: 5}}, j.moves(v))
	v.groups[0] = statuspoll.Group{Leader: voters[0], Replica: statuspoll.Replica{Voters: append(slices.Clone(voters), 9)}}
	require.Empty(t, j.moves(v))

	v.placements[0] = catalog.Placement{Voters: voters}
	require.Equal(t, catalog.Removed, j.members(v, 0)[0].SetState.To)
}

func TestAFillingClusterIsWeighedAtOnceAndABurstSlowly(t *testing.T) {
	l := load{}
	report := func(d time.Duration, series ...int) map[multiraft.Group]float64 {
		groups := statuspoll.Groups{}
		for i, n := range series {
			groups[multiraft.Group(i)] = statuspoll.Group{Leader: 1, Replica: statuspoll.Replica{Usage: map[string]statuspoll.Usage{"a": {Series: n}}}}
		}
		l.update(groups, d)
		return l.weights(len(series))
	}
	report(time.Minute, 0, 0)
	weights := report(time.Minute, 90_000, 990_000)
	require.InDelta(t, 10, weights[1]/weights[0], 0.01)

	report(time.Hour, 90_000, 990_000)
	weights = report(time.Minute, 990_000, 990_000)
	require.Greater(t, weights[1]/weights[0], 7.0)
	require.InDelta(t, 100, l.weights(3)[2], 0.01, "a partition that was never reported")
}
