package server

import (
	"context"

	"github.com/harborlight/tidemark/internal/api/watermarkapi"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

func (n *node) assembleWatermarks() *heartbeat.Watermarks {
	local := heartbeat.Local(n.replicas)
	n.proposer = heartbeat.NewProposer(heartbeat.ProposerConfig{
		Replicas: local, Intakes: n.intakes, Placement: n.catalog, Tenant: n.catalog.Tenant, IsTokenDeleted: n.isTokenDeleted,
		AnswersClients: n.answersClients, ClusterVersion: n.clusterVersion,
		Members: n.memberIDs, Tenants: n.catalog.Tenants, Network: n.network, Clock: n.env.clock, Time: n.time, Logger: n.cfg.Logger, Metrics: n.metrics,
	})
	watermarks := heartbeat.NewWatermarks(heartbeat.WatermarksConfig{
		Replicas: local, Placement: n.catalog, Network: n.network, Clock: n.time,
	})
	n.tasks = append(n.tasks, n.proposer.Run)
	n.routes = append(n.routes, watermarkapi.Routes(watermarkapi.Config{
		Watermarks: watermarks, Tenants: n.catalog, Bound: n.catalog.BoundWatermark, Clock: n.time, Metrics: n.metrics,
	})...)
	return watermarks
}

func (n *node) intakes() (ids []rpc.NodeID) {
	for _, m := range n.catalog.Members() {
		if m.Has(catalog.Intake) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// watermarkBy returns a function that gives a tenant's watermark, or 0.
func (n *node) watermarkBy(watermarks *heartbeat.Watermarks) func(context.Context, string) int64 {
	return func(ctx context.Context, id string) int64 {
		if t, ok := n.catalog.Tenant(id); ok {
			return watermarks.Outlooks(ctx, []*tenant.Tenant{t})[0].Tenant
		}
		return 0
	}
}

// shownWatermarkBy is watermarkBy for answers, in which a standby gives the watermark that it has copied.
func (n *node) shownWatermarkBy(watermarks *heartbeat.Watermarks) func(context.Context, string) int64 {
	own := n.watermarkBy(watermarks)
	return func(ctx context.Context, id string) int64 { return n.catalog.BoundWatermark(id, own(ctx, id)) }
}

// livingMembers returns the members that have a role, leaving out those that the catalog lists as dead.
func (n *node) livingMembers(role catalog.Role) (ids []rpc.NodeID) {
	for _, m := range n.catalog.Members() {
		if m.Has(role) && m.State != catalog.Dead {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// memberIDs includes the members that seem dead, since they may only be cut off.
func (n *node) memberIDs() (ids []rpc.NodeID) {
	for _, m := range n.catalog.Members() {
		if !m.State.Gone() {
			ids = append(ids, m.ID)
		}
	}
	return ids
}
