package balancer

import (
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A tenant starts on one partition, since each read waits for a majority of each of its partitions. It is never narrowed,
// and resharding makes its series again. So it is left until moving replicas can no longer even out the nodes. See
// journal/narrow-tenants.md.

const (
	// Too many series for a partition is over smallPartition, and over one part in partsOfNode of what a node holds for
	// the other tenants.
	smallPartition, partsOfNode = 250_000, 8
	// A tenant is resharded once it has had too many for reshardAfter. One that has n times too many waits only an nth of
	// that time. But within the default max_series it waits outlastsBurst, by when the series of a burst are idle.
	reshardAfter, outlastsBurst = 2 * time.Hour, 48 * time.Minute
	// A tenant with fewer partitions than this is narrow. It does not wait if it is too much for its few nodes.
	narrow = 8
)

// A wish is a shard size that a tenant gets once there is room. The generation keeps it from a later tenant of the name.
type wish struct {
	generation uint64
	shardSize  int
}

// reshardings returns the shard sizes that the tenants which have stayed large should get. It doubles the size until each
// partition has at most half of what is too many.
//
// A tenant that is growing into a raised limit does not wait, since resharding costs more with every series. Once it
// has outgrown the default limit, it gets the size that forecast returns for it.
func (j *policy) reshardings(v view, tenants []*tenant.Tenant, forecast func(id string) int, elapsed time.Duration) map[string]wish {
	wishes := map[string]wish{}
	reshard := func(t *tenant.Tenant, shardSize int) {
		wishes[t.ID] = wish{t.Generation, min(shardSize, v.cluster.Partitions)}
	}
	defaultLimit := tenant.Defaults().MaxSeries
	large := map[string]time.Duration{}
	total, nodes := v.totalSeries(), v.storageNodes()
	for _, t := range tenants {
		usage, _ := v.groups.Usage(t)
		series := usage.Series
		shardSize := t.Settings.Partitions
		// Limits are not exact, so a tenant that is held at one may be a little beyond it.
		beyond := func(limit int) bool { return series > limit+limit/20 }
		if beyond(defaultLimit) && series <= t.Settings.MaxSeries/2 {
			if size := forecast(t.ID); size >= 2*shardSize {
				reshard(t, size)
				continue
			}
		}
		most := max(smallPartition, (total-series)*min(v.cluster.Replicas, nodes)/max(nodes, 1)/partsOfNode)
		if series <= most*shardSize || shardSize == v.cluster.Partitions {
			continue
		}
		pace := float64(series) / float64(most*shardSize)
		if !beyond(defaultLimit) {
			pace = min(pace, float64(reshardAfter)/float64(outlastsBurst))
		}
		large[t.ID] = j.large[t.ID] + time.Duration(float64(elapsed)*pace)
		isUrgent := shardSize < narrow && (beyond(catalog.SeriesPerPartition*shardSize) || v.isCramped(t))
		if large[t.ID] < reshardAfter && !isUrgent {
			continue
		}
		for 2*series > most*shardSize {
			shardSize *= 2
		}
		reshard(t, shardSize)
	}
	j.large = large
	return wishes
}

// isCramped reports whether a tenant has filled one of its nodes, while a node that it does not use has room. A node that
// its neighbours have filled does not count, since resharding it would not end their burst.
func (v view) isCramped(t *tenant.Tenant) bool {
	own := map[rpc.NodeID]bool{}
	short := false
	for _, p := range t.Layout.Partitions() {
		for _, id := range v.placements[multiraft.Group(p)].Voters {
			own[id], short = true, short || (v.reports[id].ShortOfMemory && v.holdsMost(t.ID, id))
		}
	}
	return short && slices.ContainsFunc(v.members, func(m catalog.Member) bool {
		report, answered := v.reports[m.ID]
		return answered && m.State == catalog.Active && m.Has(catalog.Storage) && !own[m.ID] && !report.ShortOfMemory
	})
}

// holdsMost reports whether a tenant has over half of a node's series.
func (v view) holdsMost(id string, node rpc.NodeID) bool {
	own, all := 0, 0
	for g, p := range v.placements {
		if slices.Contains(p.Voters, node) {
			own += v.groups[g].Usage[id].Series
			for _, u := range v.groups[g].Usage {
				all += u.Series
			}
		}
	}
	return 2*own > all
}

func (v view) totalSeries() (total int) {
	for _, g := range v.groups {
		for _, u := range g.Usage {
			total += u.Series
		}
	}
	return total
}

func (v view) storageNodes() (nodes int) {
	for _, m := range v.members {
		if m.State == catalog.Active && m.Has(catalog.Storage) {
			nodes++
		}
	}
	return nodes
}
