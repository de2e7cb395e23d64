package server

import (
	"context"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/api/writeapi"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/intake"
	"github.com/harborlight/tidemark/internal/partition/metadata"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/ruler/serieslimit"
	"github.com/harborlight/tidemark/internal/tenant"
)

func (n *node) assembleWrites(metadataService *metadata.Service, containment intake.Containment, stored intake.Reader) *intake.Writer {
	cluster := n.catalog.Cluster()
	rejections := &serieslimit.Register{Catalog: n.catalog, Clock: n.time}
	noteRejected := func(ctx context.Context, t *tenant.Tenant, r tenant.Rejection) error {
		if err := rejections.Note(ctx, t, r); err != nil {
			return err
		}
		return n.catalog.BindRejections(ctx, t)
	}
	service := intake.New(intake.Config{
		Seed: cluster.Seed, Catalog: n.catalog, Leaders: catalog.NewLeaders(cluster.Partitions, n.catalog.Replicas),
		Network: n.network, Replicas: n.replicas, Scheduler: n.scheduler, Memory: n.budget, Intakes: n.intakes, Prompt: n.cfg.PromptWrites,
		Inherited: n.catalog.Inherited, Clock: n.env.clock, Metrics: n.metrics, NoteRejected: noteRejected,
		AllowFor: n.catalog.AllowFor, Tags: n.catalog, Stored: stored,
		Containment: containment, CatchUp: n.catchUpWith, Guard: n.guard,
	})
	n.tasks = append(n.tasks, service.Run)
	n.tasks = append(n.tasks, n.reportRestoredSites)
	var accept writeapi.Intake
	if n.self.Has(catalog.Intake) {
		n.sender = heartbeat.NewSender(heartbeat.SenderConfig{
			Name: n.self.URL, Partitions: cluster.Partitions, Seed: cluster.Seed, Placement: n.catalog,
			Zone: n.self.Zone, ExternalURL: n.cfg.ExternalURL, Probe: newProbe(n.cfg.ExternalURL, n.cfg.Logger),
			Template: n.catalog.Template, CatchUp: n.catchUpWithClients, Overloaded: n.scheduler.Overloaded, NotBefore: release.NotBefore(),
			ClusterVersion: n.clusterVersion, Network: n.network, Clock: n.env.clock, Time: n.time, Logger: n.cfg.Logger, Metrics: n.metrics,
		})
		n.tasks = append(n.tasks, n.sender.Run, n.sender.RunProbes, n.probeRefusingNodes)
		n.tasks = append(n.tasks, func(ctx context.Context) error { return n.server.Sweep(ctx, service.Pace, n.listener.Hurry()) })
		rpc.HandleJSON(n.network, methodRefused, n.serveRefused)
		accept = meteredIntake{service.NewIntake(n.sender, metadataService, n.exemplars), n.meter}
		accept = n.watchRestoredSenders(accept)
		n.lane = writeapi.Lane(accept, func(h *rest.Head) *tenant.Caller { return n.authorizer.AuthorizeAtOnce(h) })
	}
	n.serveAs(catalog.Intake, writeapi.Routes(accept))
	n.routes = append(n.routes, writeapi.InfluxHandshake()...)
	n.routes = append(n.routes, writeapi.DatadogHandshake()...)
	return service.Writer()
}
