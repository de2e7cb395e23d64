package balancer

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/cluster/statuspoll"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A series that resharding moves is in memory twice, until its old partition finds it idle. It must not be refused
// meanwhile, so a resharding begins only where both copies fit. See journal/room-for-resharding.md.

// arrivals adds up the forecasts of a tenant's partitions. isFenced says that its resharding has begun already.
func (v view) arrivals(t *tenant.Tenant, shardSize int) (arrivals []statuspoll.Arrival, isFenced bool) {
	byPartition := map[model.Partition]statuspoll.Arrival{}
	for _, from := range t.Layout.Partitions() {
		f := v.groups[multiraft.Group(from)].Forecasts[t.ID]
		isFenced = isFenced || f.Fenced > t.Layout.ShardSize()
		for p, series := range f.To {
			a := byPartition[p]
			byPartition[p] = statuspoll.Arrival{
				Tenant: t.ID, Partition: p, ShardSize: shardSize, Series: a.Series + series, Bytes: a.Bytes + int64(series)*f.BytesEach,
			}
		}
	}
	return slices.SortedFunc(maps.Values(byPartition), func(a, b statuspoll.Arrival) int { return cmp.Compare(a.Partition, b.Partition) }), isFenced
}

const (
	// movesPerSecond is how many moved series a node is given to make.
	movesPerSecond = 10_000
	// A move that takes no longer than a usual scrape interval is spread by the scrapes themselves. Queries across a
	// spread are slow, so none is longer than longestSpread.
	shortestSpread, longestSpread = 15 * time.Second, 10 * time.Minute
)

// spreadFor returns the time in which the node that gets the most series can make them.
func (v view) spreadFor(arrivals []statuspoll.Arrival, perSecond int) time.Duration {
	series, most := map[rpc.NodeID]int{}, 0
	for _, a := range arrivals {
		for _, id := range v.placements[multiraft.Group(a.Partition)].Holders() {
			series[id] += a.Series
			most = max(most, series[id])
		}
	}
	spread := time.Duration(most/perSecond) * time.Second
	if spread <= shortestSpread {
		return 0
	}
	return min(spread, longestSpread)
}

// A room has the memory of each node, with that of the reshardings which have begun since the poll.
type room struct {
	view
	promised map[rpc.NodeID]int64
}

// take promises the memory for some arrivals. If it cannot, it returns the nodes that lack it, and how full each would be.
func (r room) take(arrivals []statuspoll.Arrival) (peaks map[rpc.NodeID]budget.Fullness) {
	needed := map[rpc.NodeID]int64{}
	for _, a := range arrivals {
		for _, id := range r.placements[multiraft.Group(a.Partition)].Holders() {
			needed[id] += a.Bytes
		}
	}
	peaks = map[rpc.NodeID]budget.Fullness{}
	for id, bytes := range needed {
		report := r.memoryOf(id)
		limit := float64(max(1, report.MemoryBytes))
		if now, further := report.Fullness+float64(r.promised[id])/limit, float64(bytes)/limit; !budget.FitsMove(now, further) {
			peaks[id] = now + further
		}
	}
	if len(peaks) > 0 {
		return peaks
	}
	for id, bytes := range needed {
		r.promised[id] += bytes
	}
	return nil
}

// memoryOf takes a node that has not said how full it is to be like the storage node with the least room. To wait for it
// would let one dead node stop every resharding.
func (v view) memoryOf(id rpc.NodeID) statuspoll.Report {
	least := v.reports[id]
	if least.MemoryBytes > 0 {
		return least
	}
	free := func(r statuspoll.Report) float64 { return (budget.Tight - r.Fullness) * float64(r.MemoryBytes) }
	for _, r := range v.reports {
		if r.MemoryBytes > 0 && len(r.Replicas) > 0 && (least.MemoryBytes == 0 || free(r) < free(least)) {
			least = r
		}
	}
	return least
}
