package deletion

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/cluster/statuspoll"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
)

func TestADeletionIsForgottenOnceNoReplicaLacksIt(t *testing.T) {
	recent := []catalog.RecentDeletion{{ID: 7, Committed: map[model.Partition]catalog.LogPosition{0: {Term: 2, Index: 50}}}}
	placements := map[multiraft.Group]catalog.Placement{0: {Voters: []rpc.NodeID{1, 2}}}
	storage := []catalog.Role{catalog.Storage}
	members := []catalog.Member{{ID: 1, Roles: storage}, {ID: 2, Roles: storage}, {ID: 4}}
	at := func(term, applied uint64, leading bool) statuspoll.Report {
		return statuspoll.Report{Replicas: []statuspoll.Replica{{Term: term, Applied: applied, Leading: leading}}}
	}
	require.Empty(t, everywhere(recent, members, placements, statuspoll.Result{1: at(2, 60, true)}), "one is silent")
	require.Empty(t, everywhere(recent, members, placements, statuspoll.Result{1: at(2, 60, true), 2: at(2, 49, false)}), "one is behind")
	require.NotEmpty(t, everywhere(recent, members, placements, statuspoll.Result{1: at(2, 60, true), 2: at(2, 50, false)}))
	require.NotEmpty(t, everywhere(recent, members, placements, statuspoll.Result{1: at(9, 3, true), 2: at(9, 3, false)}), "it has been reset")

	members = append(members, catalog.Member{ID: 3, Roles: storage})
	reports := statuspoll.Result{1: at(2, 60, true), 2: at(2, 60, false)}
	require.Empty(t, everywhere(recent, members, placements, reports), "a node that may have a former replica is silent")
	reports[3] = at(2, 49, false)
	require.Empty(t, everywhere(recent, members, placements, reports), "it still has that replica")
	reports[3] = statuspoll.Report{}
	require.NotEmpty(t, everywhere(recent, members, placements, reports))
}
