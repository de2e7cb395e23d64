//go:build faults

package server

import (
	"math"
	"os"
	"strconv"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/server/fault"
	"github.com/harborlight/tidemark/internal/vfs"
)

func newEnvironment(data string) environment {
	base := clock.System()
	fastClock, fast := fault.OpenFastClock(base, os.Getenv("TIDEMARK_FAST_CLOCK"))
	if fast {
		base = fastClock
	}
	faults := fault.New(base, vfs.OS(data))
	tenantPartitions, _ := strconv.Atoi(os.Getenv("TIDEMARK_TENANT_PARTITIONS")) // It is seldom set.
	movesPerSecond, _ := strconv.Atoi(os.Getenv("TIDEMARK_MOVES_PER_SECOND"))
	return environment{
		movesPerSecond: movesPerSecond,
		clock:          faults, fast: fast, tenantPartitions: tenantPartitions, alwaysSweep: os.Getenv("TIDEMARK_ALWAYS_SWEEP") != "",
		disk: faults.Disk, wrap: faults.Wrap, wrapBucket: faults.WrapBucket, catalogCut: faults.CatalogCut,
		routes: func(n *node) []rest.Route {
			return faults.Routes(fault.Cluster{Route: n.partitionOf, Network: n.network, Holders: n.catalog.Holders, Suspend: n.host.Suspend})
		},
	}
}

// partitionOf is fault.Cluster.Route.
func (n *node) partitionOf(tenant string, series model.Labels) (model.Partition, bool) {
	t, ok := n.catalog.Tenant(tenant)
	if !ok {
		return 0, false
	}
	id := model.NewHasher(t.Seed(n.catalog.Cluster().Seed), t.ID).ID(series)
	return t.Layout.Route(id, math.MaxInt64), true
}
