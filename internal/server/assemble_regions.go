package server

import (
	"github.com/harborlight/tidemark/internal/api/regionapi"
	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/intake"
	"github.com/harborlight/tidemark/internal/partition/dashboard"
	"github.com/harborlight/tidemark/internal/regions"
	"github.com/harborlight/tidemark/internal/shard"
)

// assembleRegions must follow all the routes that edit a tenant.
func (n *node) assembleRegions(store *shard.Store, writer *intake.Writer, dashboards *dashboard.Service) {
	cfg := regions.Config{
		Catalog: n.catalog, Network: n.network, Replicas: n.replicas, Store: store, CatchUp: n.catchUpWith,
		TapBytes: budget.Store.Of(n.cfg.MemoryBytes) / 2,
		Write:    writer.Copy, Delete: n.deleter.DeleteSeries, Dashboards: dashboards,
		Clock: n.time, Logger: n.cfg.Logger, Metrics: n.metrics,
	}
	source, follower := regions.NewSource(cfg), regions.NewFollower(cfg)
	n.tasks = append(n.tasks, source.Run, follower.Run)
	regionapi.RefuseEdits(n.routes, n.catalog.IsStandby)
	n.routes = append(n.routes, regionapi.Routes(source, follower)...)
}
