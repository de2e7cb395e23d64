package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

// Node 1 leads in term 5, with the voters 1 to 3. Node 4 is getting a replica, and does not vote yet.
func TestAChangeIsBoundOnlyIfNoLaterLeaderCanMissIt(t *testing.T) {
	for name, c := range map[string]struct {
		terms map[rpc.NodeID]uint64
		bound bool
	}{
		"the leader and a voter":            {map[rpc.NodeID]uint64{1: 5, 2: 5}, true},
		"the leader and a learner":          {map[rpc.NodeID]uint64{1: 5, 4: 5}, false},
		"a voter has gone on to a new term": {map[rpc.NodeID]uint64{1: 5, 2: 6}, false},
		"all but the leader":                {map[rpc.NodeID]uint64{2: 5, 3: 5, 4: 5}, false},
		"all, in whatever term":             {map[rpc.NodeID]uint64{1: 5, 2: 6, 3: 6, 4: 6}, true},
	} {
		b := binding{replicas: map[model.Partition][]rpc.NodeID{0: {1, 2, 3, 4}}, replies: map[rpc.NodeID]bindReply{}}
		bound := false
		for node, term := range c.terms {
			rep := bindReply{Terms: map[model.Partition]uint64{0: term}}
			if node == 1 {
				rep.Led = map[model.Partition][]rpc.NodeID{0: {1, 2, 3}}
			}
			bound = b.confirm(node, rep)
		}
		require.Equal(t, c.bound, bound, name)
	}
}
