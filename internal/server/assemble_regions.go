package server

import (
	"context"

	"github.com/harborlight/tidemark/internal/api/regionapi"
	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/intake"
	"github.com/harborlight/tidemark/internal/partition/dashboard"
	"github.com/harborlight/tidemark/internal/regions"
	"github.com/harborlight/tidemark/internal/ruler/serieslimit"
	"github.com/harborlight/tidemark/internal/shard"
)

// assembleRegions must follow all the routes that edit a tenant.
func (n *node) assembleRegions(store *shard.Store, writer *intake.Writer, dashboards *dashboard.Service) {
	cfg := regions.Config{
		Catalog: n.catalog, Network: n.network, Replicas: n.replicas, Store: store, CatchUp: n.catchUpWith,
		TapBytes: budget.Store.Of(n.cfg.MemoryBytes) / 2,
		Write:    writer.Copy, Delete: n.deleter.RepeatDeletion, Dashboards: dashboards, Records: n.records,
		Memory: n.budget, Losses: n.losses, Clock: n.time, Logger: n.cfg.Logger, Metrics: n.metrics,
	}
	source, follower := regions.NewSource(cfg), regions.NewFollower(cfg)
	n.tasks = append(n.tasks, source.Run, follower.Run)
	regionapi.RefuseEdits(n.routes, n.catalog.IsStandby)
	regionapi.RefuseOldPagers(n.routes, func(id string) bool { return n.catalog.IsStandby(id) && n.catalog.Copied(id).IsBehind(n.time.Now()) })
	n.routes = append(n.routes, regionapi.Routes(source, follower)...)
}

// ruleCatalog is the catalog as the API of rules edits it.
type ruleCatalog struct {
	*catalog.Catalog
	records *regions.Records
}

func (c ruleCatalog) PutRuleGroup(ctx context.Context, g catalog.RuleGroup, ifMatch *string) error {
	if err := c.records.BeforeEdit(ctx, g.Tenant, g.Namespace, g.Name, &g); err != nil {
		return err
	}
	if err := serieslimit.BeforeSaving(ctx, c.Catalog, &g, c.records.Reaches); err != nil {
		return err
	}
	return c.Catalog.PutRuleGroup(ctx, g, ifMatch)
}

func (c ruleCatalog) DeleteRuleGroups(ctx context.Context, tenant, namespace, name string, at int64, ifMatch *string) error {
	if err := c.records.BeforeEdit(ctx, tenant, namespace, name, nil); err != nil {
		return err
	}
	return c.Catalog.DeleteRuleGroups(ctx, tenant, namespace, name, at, ifMatch)
}
