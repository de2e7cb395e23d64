package ruler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

type replicaOfRules struct {
	Replica
	state *rulestate.State
}

func (r replicaOfRules) Rules() *rulestate.State { return r.state }

func TestANewLaneTakesOverFromTheStepThatLeftItBehindWhicheverEndsFirst(t *testing.T) {
	state, queue := rulestate.New(), &tenantQueue{tenant: "a"}
	owe := rulestate.Owe{Group: 5, Revision: 5, Expect: 100, Debts: []rulestate.Debt{{Rule: 2}}, Leaving: []uint64{20}}
	state.Apply(rulestate.Entry(
		rulestate.Define{Group: 5, Tenant: "a", Catalog: 5, Revision: 5, At: 90, Next: 100, Rules: []rulestate.RuleKey{1, 2}}, owe,
	))
	s := &Scheduler{tenants: map[string]*tenantQueue{"a": queue}}
	h := &ownerPartition{Replica: replicaOfRules{state: state}, jobs: map[uint64]*job{}}
	jobOf := func(lane uint64, window int64) *job {
		return &job{id: 5, lane: lane, owner: h, queue: queue, revisions: revisions{{Created: 5}}, work: work{leftBehind: confirmWait{window: window}}}
	}
	splitting := &step{id: 5, lane: 5, owner: h}
	splitting.noteLeaving([]rulestate.Op{owe})

	s.followLanes(jobOf(6, 70))
	splitting.forgetLeaving()
	s.followLanes(jobOf(5, 100))

	require.EqualValues(t, 100, h.jobs[state.Lanes(5)[1].ID].work.confirm.window)
}
