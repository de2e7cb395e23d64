package balancer

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/cluster/statuspoll"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

const nodeMemory, bytesEach = 1 << 30, 500

// due returns a tenant of one partition that has been set to four, and adds its series and its forecast to the view.
func (v view) due(id string, series int) (_ *tenant.Tenant, wider []model.Partition) {
	settings := tenant.Defaults()
	settings.Partitions = 1
	t := tenant.New(id, settings, v.cluster.Seed, v.cluster.Partitions)
	t.Settings.Partitions = 4
	wider = tenant.NewLayout(id, v.cluster.Seed, v.cluster.Partitions, tenant.FirstSpan(4)).Partitions()
	g := v.groups[multiraft.Group(wider[0])]
	if g.Forecasts == nil {
		g.Forecasts = map[string]statuspoll.Forecast{}
	}
	g.Forecasts[id] = statuspoll.Forecast{To: map[model.Partition]int{wider[1]: series / 4, wider[2]: series / 4, wider[3]: series / 4}, BytesEach: bytesEach}
	v.groups[multiraft.Group(wider[0])] = g
	for _, node := range g.Voters {
		v.fill(node, v.reports[node].Fullness+float64(series*bytesEach)/nodeMemory)
	}
	return t, wider
}

func (v view) fill(node rpc.NodeID, to budget.Fullness) {
	v.reports[node] = statuspoll.Report{MemoryBytes: nodeMemory, Fullness: to, ShortOfMemory: to >= budget.Tight, Replicas: make([]statuspoll.Replica, 1)}
}

func withMemory(t *testing.T, nodes int, fullness func() budget.Fullness) view {
	v := healthy(t, nodes)
	for id := range v.reports {
		v.fill(id, fullness())
	}
	return v
}

func TestReshardingsBeginExactlyWhereAllTheirCopiesFit(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	begun := 0
	for range 500 {
		v, j := withMemory(t, 3+rng.IntN(8), func() float64 { return rng.Float64() / 3 }), newPolicy(time.Minute)
		series, layouts := 100_000+rng.IntN(500_000), map[*tenant.Tenant][]model.Partition{}
		for _, id := range []string{"a", "b", "c"} {
			tenant, wider := v.due(id, series)
			layouts[tenant] = wider
		}
		r, moved := room{v, map[rpc.NodeID]int64{}}, map[rpc.NodeID]int{}
		for tenant, wider := range layouts {
			gets, fits := map[rpc.NodeID]int{}, true
			for _, p := range wider[1:] {
				for _, node := range v.placements[multiraft.Group(p)].Voters {
					gets[node] += series / 4 * bytesEach
					fits = fits && v.reports[node].Fullness+float64(moved[node]+gets[node])/nodeMemory < budget.Tight
				}
			}
			_, begins := j.mayBegin(r, tenant, 4, 0)
			require.Equal(t, fits, begins)
			require.Equal(t, !fits, j.waits[tenant.ID] != nil)
			if begins {
				begun++
				for node, bytes := range gets {
					moved[node] += bytes
				}
			}
		}
	}
	require.InDelta(t, 750, begun, 500, "both outcomes are played")
}

func TestWhatAReshardingDoesNotWaitFor(t *testing.T) {
	begins := func(fullness float64, series int, change func(view, []model.Partition)) bool {
		v := withMemory(t, 3, func() float64 { return fullness })
		tenant, wider := v.due("a", series)
		change(v, wider)
		_, ok := newPolicy(time.Minute).mayBegin(room{v, map[rpc.NodeID]int64{}}, tenant, 4, 0)
		return ok
	}
	asItIs := func(view, []model.Partition) {}
	require.False(t, begins(0.8, 100_000, asItIs))
	require.True(t, begins(0.8, 1000, asItIs), "it is too small to matter")
	require.True(t, begins(0.8, 100_000, func(v view, wider []model.Partition) {
		v.groups[multiraft.Group(wider[0])].Forecasts["a"] = statuspoll.Forecast{To: map[model.Partition]int{wider[1]: 100_000}, BytesEach: bytesEach, Fenced: 4}
	}), "it has begun already")
	loseFollower := func(v view, wider []model.Partition) {
		delete(v.reports, v.groups[multiraft.Group(wider[0])].Voters[1])
	}
	require.True(t, begins(0.1, 100_000, loseFollower), "a silent node is taken to be like the others")
}

func TestAWaitingReshardingHasItsPartitionsMovedToNodesWithRoom(t *testing.T) {
	for range 20 {
		v, j := withMemory(t, 7, func() float64 { return 0.1 }), newPolicy(time.Minute)
		tenant, wider := v.due("a", 1_300_000)
		for polls := 0; ; polls++ {
			if _, ok := j.mayBegin(room{v, map[rpc.NodeID]int64{}}, tenant, 4, 0); ok {
				break
			}
			require.Less(t, polls, 10, "it still waits: %+v", j.waits["a"])
			for _, m := range j.moves(v) {
				if m.Group != multiraft.Group(wider[0]) {
					v.placements[m.Group] = catalog.Placement{Voters: m.Voters}
				}
			}
		}
	}
}

func TestOnlyALargeMoveIsSpread(t *testing.T) {
	spreadFor := func(series int) time.Duration {
		v := healthy(t, 3)
		tenant, _ := v.due("a", series)
		arrivals, _ := v.arrivals(tenant, 4)
		return v.spreadFor(arrivals, movesPerSecond)
	}
	require.Zero(t, spreadFor(200_000))
	require.Equal(t, 150*time.Second, spreadFor(2_000_000))
	require.Equal(t, longestSpread, spreadFor(30_000_000))
}
