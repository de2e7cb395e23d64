package server

import (
	"context"
	"fmt"

	"github.com/harborlight/tidemark/internal/api"
	"github.com/harborlight/tidemark/internal/api/adminapi"
	"github.com/harborlight/tidemark/internal/api/ui"
	"github.com/harborlight/tidemark/internal/cluster/balancer"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/cluster/statuspoll"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/tenant"
)

func (n *node) assembleAdministration(watermarks *heartbeat.Watermarks) {
	n.exportGauges()
	n.catalog.ServeBinding(n.host.Status, n.saveCatalogUpTo)
	catalog.ServeFences(n.network, func(ctx context.Context, f catalog.Fence) (tenant.Span, error) {
		r, ok := n.replicas.Get(f.Partition)
		if !ok {
			return tenant.Span{}, fmt.Errorf("partition %d: %w", f.Partition, multiraft.ErrNoReplica)
		}
		return r.Fence(ctx, f.Tenant, f.OldShardSize, f.Proposal())
	})
	n.balancer = balancer.New(balancer.Config{
		Catalog: n.catalog, Network: n.network, DeadAfter: n.cfg.DeadAfter, CaughtUp: watermarks.CaughtUp,
		Clock: n.env.clock, Logger: n.cfg.Logger, Metrics: n.metrics,
		Leading: n.leadsCatalog, MovesPerSecond: n.env.movesPerSecond,
	})
	statuspoll.Serve(n.network, n.report)
	n.tasks = append(n.tasks, n.balancer.Run)
	n.routes = append(n.routes, adminapi.Routes(n.catalog, n.network, n.meter, n.checkBucketFit, n.time, n.losses)...)
	n.routes = append(n.routes, adminapi.InitRoute(n.bootstrapper, n.lacksAlertmanager()))
	n.routes = append(n.routes, ui.Routes()...)
	n.routes = append(n.routes, api.Diagnostics(n.metrics, n.workTime.Alone)...)
	n.routes = append(n.routes, n.env.routes(n)...)
}
