package catalog

import (
	"encoding/json"
	"strconv"

	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	// SeriesPerPartition is how many series a tenant has in each partition when it is at its limit, be that the default or
	// a larger one. With more the nodes are uneven and snapshots are large. With fewer, each of its queries waits for more nodes.
	SeriesPerPartition = 2_000_000
	// partitionsBeforeV11 is what the replicas of earlier releases give a new tenant.
	partitionsBeforeV11 = 8
	// memoryPerSeries is the --memory that one replica of a series calls for (see docs/capacity.md).
	memoryPerSeries = 500
)

// ShardSizeFor returns the shard size that suits a tenant with these settings of its own, going by their max_series.
// It returns 0 if they say nothing of its size, or that it is small.
//
// A limit is often raised just to have it out of the way. So it counts as a forecast only if the cluster's memory could
// hold that many series, beside those that the other wide tenants have partitions for.
func (c *Catalog) ShardSizeFor(id string, own tenant.Overrides) int {
	var limit int
	if json.Unmarshal(own["max_series"], &limit) != nil {
		return 0
	}
	size := partitionsFor(limit)
	usual := c.Template().Partitions
	if size <= usual || size > read(c, func(s *state) int { return s.partitionsWithRoom(id) }) {
		return 0
	}
	return min(size, c.cluster.Partitions)
}

func partitionsFor(series int) int { return (series-1)/SeriesPerPartition + 1 }

// partitionsWithRoom returns how many full partitions the cluster has memory for, less those that other tenants may fill
// by a limit of their own.
func (s *state) partitionsWithRoom(id string) int {
	var memory int64
	for _, m := range s.members {
		if m.Has(Storage) {
			memory += m.Memory
		}
	}
	room := int(memory / memoryPerSeries / SeriesPerPartition / int64(s.InitialCluster.Cluster.Replicas))
	for other, t := range s.tenants {
		if size := min(t.Settings.Partitions, partitionsFor(t.Settings.MaxSeries)); other != id && size > 1 && t.Overrides["max_series"] != nil {
			room -= size
		}
	}
	return room
}

// Sized adds a shard size to a change that creates a large tenant and names none. Until its first write the tenant can
// have any number of partitions for nothing, whereas resharding makes every series again.
func (c *Catalog) Sized(change Configure) Configure {
	known := read(c, func(s *state) bool {
		_, deleted := s.Deleted[change.Tenant]
		return deleted || s.tenants[change.Tenant] != nil
	})
	if known || change.Tenant == tenant.Template || change.Overrides["partitions"] != nil {
		return change
	}
	if size := c.ShardSizeFor(change.Tenant, change.Overrides); size > 0 {
		change.Overrides = change.Overrides.Merge(ShardSizeOverride(size))
	}
	return change
}

// ShardSizeOverride returns the settings that give a tenant so many partitions.
func ShardSizeOverride(size int) tenant.Overrides {
	return tenant.Overrides{"partitions": json.RawMessage(strconv.Itoa(size))}
}
