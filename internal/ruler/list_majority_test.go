package ruler

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
)

// placedOn is a catalog that has every partition on the same nodes.
type placedOn struct {
	Catalog
	holders []rpc.NodeID
}

func (c placedOn) Replicas(model.Partition) []rpc.NodeID { return c.holders }

// A bareReplica has a status, and no rules.
type bareReplica struct {
	Replica
	status multiraft.Status
}

func (r bareReplica) Status() multiraft.Status { return r.status }
func (bareReplica) Rules() *rulestate.State    { return rulestate.New() }

// A split is a partition of which only some holders answer. Node 1 takes itself for the leader.
type split struct {
	holders, voters, unannounced, answering []rpc.NodeID
	// later has the voters that some replicas know from a later change of membership. The higher the node, the later that is.
	later map[rpc.NodeID][]rpc.NodeID
	// starting are the replicas that have not caught up since they started.
	starting []rpc.NodeID
}

func (c split) confirmsAList(t *testing.T) (confirmed bool) {
	bubble.Test(t, func(t *testing.T) {
		networks := rpctest.New(t, 5)
		asker := NewScheduler(Config{Catalog: placedOn{holders: c.holders}, Network: networks[4], Clock: clock.System()})
		for _, id := range c.answering {
			s := NewScheduler(Config{Network: networks[id-1], Clock: clock.System()})
			status := multiraft.Status{Leading: id == 1, Serving: !slices.Contains(c.starting, id), Voters: c.voters, Unannounced: c.unannounced}
			if voters, ok := c.later[id]; ok {
				status.Voters, status.ConfigIndex = voters, uint64(id)
			}
			s.replicas.Store(&map[model.Partition]Replica{0: bareReplica{status: status}})
		}
		confirmed = asker.gather(t.Context(), []*catalog.RuleGroup{{Created: 1}}, true)[1].confirmed
	})
	return confirmed
}

// This is promise Q1.
func TestAMajorityOfTheVotersConfirmsAList(t *testing.T) {
	type ids = []rpc.NodeID
	for name, c := range map[string]split{
		"a replacement has failed": {holders: ids{1, 2, 4, 3}, voters: ids{1, 2, 3}, answering: ids{1, 2}},
		"a second node has failed": {holders: ids{1, 2}, voters: ids{1}, answering: ids{1}},
		"after a recovery":         {holders: ids{1, 2, 3}, voters: ids{1}, answering: ids{1}},
	} {
		assert.True(t, c.confirmsAList(t), "the list is marked: %s", name)
	}
}

// This is promise R13.
func TestAMinorityOfTheVotersConfirmsNoList(t *testing.T) {
	type ids = []rpc.NodeID
	for name, c := range map[string]split{
		"a leader alone":         {holders: ids{1, 2, 3}, voters: ids{1, 2, 3}, answering: ids{1}},
		"a leader and a learner": {holders: ids{1, 2, 4, 3}, voters: ids{1, 2, 3}, answering: ids{1, 4}},
		"a joint membership":     {holders: ids{1, 2, 4, 3}, voters: ids{1, 2, 4}, unannounced: ids{4}, answering: ids{1, 4}},
	} {
		assert.False(t, c.confirmsAList(t), name)
	}
}
