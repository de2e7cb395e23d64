package recovery

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/multiraft/quorum"
	"github.com/harborlight/tidemark/internal/rpc"
)

type ids = []rpc.NodeID

// report describes a node of a cluster of five, whose copy of the catalog places its only group on some nodes.
func report(node rpc.NodeID, version uint64, g multiraft.Group, placed ids) Report {
	r := Report{
		Node: node, CopyVersion: version, Members: map[rpc.NodeID]catalog.Member{},
		Placements: map[multiraft.Group]catalog.Placement{g: {Voters: placed}}, Replicas: map[multiraft.Group]multiraft.Remains{},
	}
	for id := range rpc.NodeID(5) {
		r.Members[id+1] = catalog.Member{ID: id + 1, State: catalog.Active, Roles: []catalog.Role{catalog.Storage}}
	}
	return r
}

// holder is a report with a replica, whose members are those of the node's catalog.
func holder(node rpc.NodeID, version uint64, g multiraft.Group, voters ids, lastTerm, last uint64) Report {
	r := report(node, version, g, voters)
	r.Replicas[g] = multiraft.Remains{LastTerm: lastTerm, Last: last, Members: quorum.Members{Index: version, Voters: voters}}
	r.LogVersion = version + 1
	return r
}

func TestEachGroupGoesOnFromOneNodeThatHasMost(t *testing.T) {
	all, log := ids{1, 2, 3, 4, 5}, catalog.Group
	joint := holder(1, 5, 0, ids{1, 2, 3}, 1, 9)
	joint.Replicas[0] = multiraft.Remains{LastTerm: 1, Last: 9, Members: quorum.Members{Index: 6, Voters: ids{1, 2, 3}, Learners: ids{3}}}
	revived := holder(2, 5, 0, ids{2}, 1<<20, 10)
	revived.Replicas[0] = multiraft.Remains{Life: 1, LastTerm: 1 << 20, Last: 10, Members: quorum.Members{Index: 10, Voters: ids{2}}}
	for name, c := range map[string]struct {
		reports []Report
		want    Choice // zero if the group is left alone
	}{
		"a majority is left":             {[]Report{holder(1, 5, 0, ids{1, 2, 3}, 1, 9), holder(2, 5, 0, ids{1, 2, 3}, 1, 7)}, Choice{}},
		"the higher ID has more":         {[]Report{holder(1, 5, 0, all, 2, 7), holder(2, 5, 0, all, 2, 9)}, Choice{Node: 2}},
		"a later term beats more":        {[]Report{holder(1, 5, 0, all, 2, 90), holder(2, 5, 0, all, 3, 9)}, Choice{Node: 2}},
		"they are equal":                 {[]Report{holder(1, 5, 0, all, 2, 9), holder(2, 5, 0, all, 2, 9)}, Choice{Node: 1}},
		"one was rebuilt elsewhere":      {[]Report{holder(1, 5, 0, ids{1, 2, 3}, 1, 7), holder(2, 8, 0, ids{2, 3, 4}, 1, 9)}, Choice{Node: 2}},
		"only that one is left":          {[]Report{holder(1, 5, 0, ids{1, 3, 4}, 1, 7), report(2, 8, 0, ids{3, 4, 5})}, Choice{Node: 1, Outdated: true}},
		"a joint change lost its first":  {[]Report{joint, holder(2, 5, 0, ids{1, 2, 3}, 1, 7)}, Choice{Node: 1}},
		"a recovery was left half done":  {[]Report{holder(1, 5, 0, all, 2, 7), revived}, Choice{Node: 2}},
		"the catalog's log has most":     {[]Report{holder(1, 5, log, ids{1, 3, 4}, 1, 7), report(2, 5, log, ids{1, 3, 4})}, Choice{Node: 1}},
		"a copy of the catalog has more": {[]Report{holder(1, 5, log, ids{1, 3, 4}, 1, 7), report(2, 9, log, ids{1, 3, 4})}, Choice{Node: 2, FromCopy: true}},
		"only copies are left":           {[]Report{report(1, 5, log, ids{3, 4, 5}), report(2, 4, log, ids{3, 4, 5})}, Choice{Node: 1, FromCopy: true}},
	} {
		for range 2 {
			plan, err := Decide(c.reports, ids{3, 4, 5}, nil)
			require.NoError(t, err, name)
			require.True(t, plan.Settled(), name)
			for g := range c.reports[0].Placements {
				require.Equal(t, c.want, plan.Choices[g], name)
			}
			slices.Reverse(c.reports)
		}
	}
}

func TestOnlyTheDeletionsThatTheKeptReplicaLacksAreRepeated(t *testing.T) {
	deletion := func(id byte, p model.Partition, term, index uint64) catalog.RecentDeletion {
		return catalog.RecentDeletion{ID: uint64(id), Series: []byte{id}, Committed: map[model.Partition]catalog.LogPosition{p: {Term: term, Index: index}}}
	}
	kept, other := holder(1, 5, 0, ids{1, 3, 4}, 2, 10), report(2, 9, 0, ids{1, 3, 4})
	kept.RecentDeletions = []catalog.RecentDeletion{deletion(1, 0, 2, 10), deletion(2, 0, 2, 11)}
	other.RecentDeletions = []catalog.RecentDeletion{deletion(2, 0, 2, 11), deletion(3, 0, 3, 9), deletion(4, 1, 3, 99), deletion(5, 0, 1, 99)}
	plan, err := Decide([]Report{kept, other}, ids{3, 4, 5}, nil)
	require.NoError(t, err)
	require.Equal(t, other.RecentDeletions[:2], plan.Choices[0].Missed)
}

func TestNothingIsForcedWithoutEverySurvivorsReport(t *testing.T) {
	own := []Report{holder(1, 5, 0, ids{1, 3, 4}, 1, 7)}
	plan, err := Decide(own, ids{3, 4, 5}, nil)
	require.NoError(t, err)
	require.False(t, plan.Settled())
	require.Equal(t, ids{2}, plan.Unreported)

	plan, err = Decide(own, ids{3}, nil)
	require.NoError(t, err)
	require.True(t, plan.Settled(), "nothing has lost its majority")
}

func TestASurvivorWithoutStorageMustReportItsCopyOfTheCatalog(t *testing.T) {
	own := holder(1, 5, catalog.Group, ids{1, 3, 4}, 1, 7)
	own.Members[2] = catalog.Member{ID: 2, State: catalog.Active, Roles: []catalog.Role{catalog.Query}}
	plan, err := Decide([]Report{own}, ids{3, 4, 5}, nil)
	require.NoError(t, err)
	require.False(t, plan.Settled())
	require.Equal(t, ids{2}, plan.Unreported)
}

func TestReportsThatDoNotFitTogetherAreRefused(t *testing.T) {
	one, stranger := report(1, 5, 0, ids{1}), report(2, 5, 0, ids{1})
	stranger.Cluster++
	for want, reports := range map[string][]Report{
		"different clusters":   {one, stranger},
		"two reports":          {one, one},
		"among the survivors'": {one, report(3, 5, 0, ids{1})},
	} {
		_, err := Decide(reports, ids{3}, nil)
		require.ErrorContains(t, err, want)
	}
}

func FuzzDecodeReport(f *testing.F) {
	want := holder(1, 5, 0, ids{1, 2, 3}, 1, 7)
	data, err := want.Encode()
	require.NoError(f, err)
	got, err := DecodeReport(data)
	require.NoError(f, err)
	require.Equal(f, want, got)
	f.Add(data)
	f.Fuzz(func(_ *testing.T, data []byte) {
		if r, err := DecodeReport(data); err == nil {
			_, _ = Decide([]Report{r}, nil, nil)
		}
	})
}

func TestARevivedReplicaThatHasNotRunIsComparedByWhatItWasMadeFrom(t *testing.T) {
	all := ids{1, 2, 3, 4, 5}
	before := holder(2, 5, 0, all, 2, 9)
	revived := holder(2, 5, 0, all, 0, 0)
	revived.Replicas[0] = multiraft.Remains{Life: 1, LastTerm: 1<<20 + 2, Last: 10, Members: quorum.Members{Index: 10, Voters: ids{2}}}
	revived.Origins = Plan{Choices: map[multiraft.Group]Choice{0: {Node: 2}}}.Origins(before, revived)
	keeper := func(lastTerm, last uint64) rpc.NodeID {
		revived.Origins.DropChanged(revived)
		plan, err := Decide([]Report{holder(1, 5, 0, all, lastTerm, last), revived}, ids{3, 4, 5}, nil)
		require.NoError(t, err)
		return plan.Choices[0].Node
	}
	require.EqualValues(t, 2, keeper(2, 9), "the other has no more")
	require.EqualValues(t, 1, keeper(3, 12), "the other has run again")

	ran := revived.Replicas[0]
	ran.Last++
	revived.Replicas[0] = ran
	require.EqualValues(t, 2, keeper(3, 12), "the revived replica has taken a write")
}

func TestARevivedReplicaKeepsItsOriginThroughLaterRecoveries(t *testing.T) {
	all := ids{1, 2, 3, 4, 5}
	revive := func(before Report) Report {
		after, was := holder(2, 5, 0, all, 0, 0), before.Replicas[0]
		after.Replicas[0] = multiraft.Remains{Life: was.Life + 1, LastTerm: was.LastTerm + 1<<20, Last: was.Last + 1, Members: quorum.Members{Index: 10, Voters: ids{2}}}
		after.Origins = Plan{Choices: map[multiraft.Group]Choice{0: {Node: 2}}}.Origins(before, after)
		return after
	}
	leftAlone := revive(holder(2, 5, 0, all, 2, 9))
	again := revive(leftAlone)
	leftAlone.Origins = Plan{}.Origins(leftAlone, leftAlone)
	for name, revived := range map[string]Report{"revived again": again, "left alone": leftAlone} {
		revived.Origins.DropChanged(revived)
		plan, err := Decide([]Report{holder(1, 5, 0, all, 3, 12), revived}, ids{3, 4, 5}, nil)
		require.NoError(t, err)
		require.EqualValues(t, 1, plan.Choices[0].Node, name)
	}
}
