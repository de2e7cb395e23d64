package ruler

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/probe"
	"github.com/harborlight/tidemark/internal/rpc"
)

// An earlier build does not tell a list which voters its replica knows, nor whether that has caught up. But it tells a query both,
// so a list asks it as a query does.

const (
	// A replica has applyProbes probes, applyPause apart, in which to apply what it knew to be committed at the first.
	// Together they must take less than progressTimeout.
	applyProbes = 60
	applyPause  = 25 * time.Millisecond
)

func (p progress) lacksMembership() bool { return p.Membership == nil && !p.NoReplica }

// askEarlierBuild asks for the groups after the memberships, so that no answer is from before its replica had caught up.
func (s *Scheduler) askEarlierBuild(ctx context.Context, node rpc.NodeID, request progressRequest) ([]progress, error) {
	memberships, err := s.probeMemberships(ctx, node, slices.Sorted(maps.Keys(request.Groups)))
	if err != nil {
		return nil, err
	}
	answers, err := rpc.CallJSON[[]progress](ctx, s.cfg.Network, node, rpc.Read, methodProgress, request)
	owners := map[uint64]model.Partition{}
	for owner, ids := range request.Groups {
		for _, id := range ids {
			owners[id] = owner
		}
	}
	for i, answer := range answers {
		m := memberships[owners[answer.ID]]
		if m == nil {
			m = &membership{Starting: true}
		}
		answers[i].Membership, answers[i].NoVote = m, !slices.Contains(m.Voters, node)
	}
	return answers, err
}

// probeMemberships leaves out the replicas that give a query no position. One that is still replaying its log is starting too.
func (s *Scheduler) probeMemberships(ctx context.Context, node rpc.NodeID, partitions []model.Partition) (map[model.Partition]*membership, error) {
	groups := codec.Convert(partitions, func(p model.Partition) uint32 { return uint32(p) })
	memberships := map[model.Partition]*membership{}
	committed := map[uint32]uint64{}
	for probes := 1; ; probes++ {
		positions, err := probe.Positions(ctx, s.cfg.Network, node, groups)
		if err != nil {
			return nil, err
		}
		groups = nil
		for _, p := range positions {
			if probes == 1 {
				committed[p.Group] = p.Commit
			}
			behind := p.Applied < committed[p.Group]
			memberships[model.Partition(p.Group)] = &membership{Index: p.Config, Voters: p.Voters, Starting: behind, applying: behind}
			if behind {
				groups = append(groups, p.Group)
			}
		}
		if len(groups) == 0 || probes == applyProbes || !clock.Sleep(ctx, applyPause) {
			return memberships, nil
		}
	}
}
