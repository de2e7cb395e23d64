package server

import (
	"context"

	"github.com/harborlight/tidemark/internal/api/dashboardapi"
	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/dashboard"
	"github.com/harborlight/tidemark/internal/partition/exemplars"
	"github.com/harborlight/tidemark/internal/partition/metadata"
	"github.com/harborlight/tidemark/internal/partition/remote"
)

func (n *node) assembleMetadata() *metadata.Service {
	metadataService := metadata.NewService(metadata.Config{
		Client: n.remoteClient(),
		Local:  remote.Local[metadata.Replica]{CatchUp: n.catchUpWith, Get: func(p model.Partition) (metadata.Replica, bool) { return n.replicas.Get(p) }},
		Room:   n.roomIn(func(r *partition.Replica) sizedStore { return r.Metadata() }),
	})
	n.tasks = append(n.tasks, metadataService.Run)
	return metadataService
}

func (n *node) assembleDashboards() *dashboard.Service {
	service := dashboard.NewService(dashboard.Config{
		Client: n.remoteClient(), EnsureTenant: n.catalog.EnsureTenant,
		Local: remote.Local[dashboard.Replica]{CatchUp: n.catchUpWith, Get: func(p model.Partition) (dashboard.Replica, bool) { return n.replicas.Get(p) }},
		Room:  n.roomIn(func(r *partition.Replica) sizedStore { return r.Dashboards() }),
	})
	n.routes = append(n.routes, dashboardapi.Routes(dashboardapi.Config{
		Dashboards: service, Memory: n.budget.Queries, Clock: n.time, BeforeDeleting: n.catalog.BeforeDeletingDashboard,
	})...)
	return service
}

func (n *node) assembleExemplars() {
	n.exemplars = exemplars.NewService(exemplars.Config{
		Client:    n.remoteClient(),
		Local:     remote.Local[exemplars.Replica]{CatchUp: n.catchUpWith, Get: func(p model.Partition) (exemplars.Replica, bool) { return n.replicas.Get(p) }},
		Room:      n.roomIn(func(r *partition.Replica) sizedStore { return r.Exemplars() }),
		Inherited: n.catalog.Inherited,
	})
}

// A sizedStore is a part of a replica whose size its tenants choose.
type sizedStore interface {
	Bytes(tenant string) (own, all int64)
}

// roomIn returns a function that says how much a tenant may keep in one kind of store.
func (n *node) roomIn(store func(*partition.Replica) sizedStore) func(tenant string) int64 {
	return func(tenant string) int64 {
		return n.replicas.Room(budget.Store.Of(n.cfg.MemoryBytes), func(r *partition.Replica) (own, all int64) { return store(r).Bytes(tenant) })
	}
}

func (n *node) remoteClient() remote.Client {
	return remote.Client{Catalog: n.catalog, Network: n.network, DeletedAt: n.replicas.DeletedAt}
}

// catchUpWith returns once this node's replica of a partition has all that was committed before the call.
func (n *node) catchUpWith(ctx context.Context, p model.Partition) error {
	_, err := n.host.Barrier(ctx, multiraft.Group(p))
	return err
}
