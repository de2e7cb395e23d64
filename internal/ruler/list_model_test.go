package ruler

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
)

// A holder is how one node meets a list.
type holder struct {
	silent, starting, earlierBuild bool
	knows                          int // the last membership of the move that it has heard of
}

func (h holder) caughtUp() bool { return !h.silent && !h.starting }

// A scene is one moment of a move. The holders are the nodes from 1 on.
type scene struct {
	memberships [][]rpc.NodeID // the last is the present one
	holders     []holder
	leader      rpc.NodeID // takes itself for one, or is 0
}

// possible applies the log's rule that most voters of each former membership have heard of the next.
func (s scene) possible() bool {
	for i, voters := range s.memberships[:len(s.memberships)-1] {
		if 2*s.count(voters, func(h holder) bool { return !h.caughtUp() || h.knows > i }) <= len(voters) {
			return false
		}
	}
	if s.leader == 0 {
		return true
	}
	h := s.holders[s.leader-1]
	return h.caughtUp() && slices.Contains(s.memberships[h.knows], s.leader)
}

func (s scene) count(nodes []rpc.NodeID, is func(holder) bool) (n int) {
	for _, id := range nodes {
		if is(s.holders[id-1]) {
			n++
		}
	}
	return n
}

// confirmed returns the verdicts on the answers in one order and in the opposite one.
func (s scene) confirmed() (verdicts []bool) {
	var replicas []rpc.NodeID
	var answers []progress
	for i, h := range s.holders {
		id := rpc.NodeID(i + 1)
		replicas = append(replicas, id)
		a := progress{from: id, Leading: id == s.leader}
		a.addVoters(multiraft.Status{Leading: a.Leading, Serving: !h.starting, Voters: s.memberships[h.knows], ConfigIndex: uint64(h.knows + 1)}, id)
		if h.earlierBuild && h.starting { // It gives a query no position, and so names no voters.
			a.Membership = &membership{Starting: true}
		}
		if !h.silent {
			answers = append(answers, a)
		}
	}
	for range 2 {
		p := poll{replicas: replicas}
		for _, a := range answers {
			p.add(a)
		}
		verdicts = append(verdicts, p.best.confirmed)
		slices.Reverse(answers)
	}
	return verdicts
}

// everyScene visits all that can happen with three or four holders, with and without a move.
func everyScene(visit func(scene)) {
	var fill func(s scene, nodes int)
	fill = func(s scene, nodes int) {
		if len(s.holders) == nodes {
			for s.leader = range rpc.NodeID(nodes + 1) {
				if s.possible() {
					visit(s)
				}
			}
			return
		}
		choices := []holder{{silent: true}}
		for i := range s.memberships {
			choices = append(choices, holder{knows: i}, holder{knows: i, starting: true}, holder{knows: i, starting: true, earlierBuild: true})
		}
		for _, h := range choices {
			fill(scene{memberships: s.memberships, holders: append(s.holders, h)}, nodes)
		}
	}
	for _, move := range [][][]rpc.NodeID{
		{{1, 2, 3}, {1, 2, 3, 4}, {2, 3, 4}},
		{{1}, {1, 2}, {1, 2, 3}},
		{{1, 2, 3}, {2, 3}, {3}},
	} {
		for i := range move {
			fill(scene{memberships: move[:i+1]}, int(slices.Max(slices.Concat(move...))))
		}
	}
}

// This is promise R13.
func TestNoListIsConfirmedWhileTheOtherVotersCouldHaveCommitted(t *testing.T) {
	everyScene(func(s scene) {
		present := len(s.memberships) - 1
		if voters := s.memberships[present]; 2*s.count(voters, holder.caughtUp) < len(voters) {
			require.NotContains(t, s.confirmed(), true, "the list is not marked: %+v", s)
		}
	})
}

// This is promise Q1. It leaves out replicas that have missed a change of voters.
func TestEveryListThatMostVotersAnswerIsConfirmed(t *testing.T) {
	everyScene(func(s scene) {
		present := len(s.memberships) - 1
		voters := s.memberships[present]
		leftOut := func(h holder) bool { return h.caughtUp() && h.knows < present }
		if !slices.ContainsFunc(s.holders, leftOut) && 2*s.count(voters, holder.caughtUp) > len(voters) {
			require.NotContains(t, s.confirmed(), false, "the list is marked: %+v", s)
		}
	})
}
