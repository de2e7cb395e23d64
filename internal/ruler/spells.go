package ruler

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/scatter"
)

// A page stays open while the data that would end it is awaited. So before a pager pages for an alert whose silence
// or inhibition is over, it asks here whether the alert is known to have outlasted that.

const methodFiresUntil rpc.Method = "alert.fires_until"

type firesUntilRequest struct {
	Partition model.Partition `json:"partition"`
	Tenant    string          `json:"tenant"`
	Pages     []uint64        `json:"pages"`
}

// A SpellAsker puts a pager's questions to the leaders of its rules.
type SpellAsker struct {
	Network  rpc.Caller
	Replicas func(model.Partition) []rpc.NodeID
}

// FiresUntil returns until what time of the data each spell is known to fire. That is 0 if its partition has no leader.
func (a SpellAsker) FiresUntil(ctx context.Context, tenant string, spells []*pagerstate.Spell) []int64 {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	places := map[model.Partition][]int{}
	for i, s := range spells {
		p := model.Partition(s.Partition)
		places[p] = append(places[p], i)
	}
	until := make([]int64, len(spells))
	var asking sync.WaitGroup
	for _, p := range slices.Sorted(maps.Keys(places)) {
		asking.Go(func() {
			request := firesUntilRequest{p, tenant, codec.Convert(places[p], func(i int) uint64 { return spells[i].Page })}
			answer, _ := scatter.First(ctx, a.Replicas(p), 0, func(ctx context.Context, node rpc.NodeID) ([]int64, error) {
				return rpc.CallJSON[[]int64](ctx, a.Network, node, rpc.Read, methodFiresUntil, request)
			})
			for i, t := range answer {
				until[places[p][i]] = t
			}
		})
	}
	asking.Wait()
	return until
}

// serveFiresUntil needs no proof that this node still leads, since what was known once stays true.
func (s *Scheduler) serveFiresUntil(_ context.Context, _ rpc.NodeID, request firesUntilRequest) ([]int64, error) {
	r := (*s.replicas.Load())[request.Partition]
	if r == nil || !r.Status().Leading {
		return nil, errors.New("this node does not lead the partition")
	}
	return codec.Convert(request.Pages, func(id uint64) int64 { return s.firesUntil(r.Rules(), r.Rules().Page(request.Tenant, id)) }), nil
}

// firesUntil returns a page's end, or else the first window that may yet end it. There is no such window if it has no rule.
func (s *Scheduler) firesUntil(state *rulestate.State, page *rulestate.Page) int64 {
	if page == nil {
		return never
	}
	if page.EndsAt != 0 {
		return page.EndsAt
	}
	for _, lane := range state.Lanes(page.Rule.Group) {
		if lane.Rule(page.Rule.Key).Since != 0 {
			return max(lane.Next, s.leaderStatusOf(lane.ID).Early[page.Rule.Key].Undecided(page.Labels))
		}
	}
	return never
}

func (s *Scheduler) latenessOf(tenant string) time.Duration {
	if t, ok := s.cfg.Catalog.Tenant(tenant); ok {
		return t.Settings.Lateness()
	}
	return 0
}
