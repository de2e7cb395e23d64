package server

import (
	"cmp"
	"context"
	"net/http"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/api/budgetapi"
	"github.com/harborlight/tidemark/internal/api/historyapi"
	"github.com/harborlight/tidemark/internal/api/insight"
	"github.com/harborlight/tidemark/internal/api/promapi"
	"github.com/harborlight/tidemark/internal/api/starter"
	"github.com/harborlight/tidemark/internal/api/watermarkapi"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/intake"
	"github.com/harborlight/tidemark/internal/intake/containment"
	"github.com/harborlight/tidemark/internal/maintenance/retention"
	"github.com/harborlight/tidemark/internal/maintenance/usageseries"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/dashboard"
	"github.com/harborlight/tidemark/internal/partition/history"
	"github.com/harborlight/tidemark/internal/partition/remote"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/ruler"
	"github.com/harborlight/tidemark/internal/ruler/serieslimit"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

func (n *node) assembleContainment(store *shard.Store) *containment.Service {
	service := containment.New(containment.Config{
		Guard: n.guard, ListActive: store.ListActive, Replicas: n.replicas, CatchUp: n.catchUpWith,
		Catalog: n.catalog, Network: n.network, Clock: n.env.clock, CountActive: store.CountActive, Recorded: n.recordedMetrics,
	})
	n.tasks = append(n.tasks, service.Run)
	return service
}

func (n *node) assembleBudgets(service *containment.Service) {
	budgets := &serieslimit.Budgets{
		Replicas: n.replicas, TenantsWhere: n.catalog.TenantsWhere, Tenant: n.catalog.Tenant, Survey: service.Survey,
		Notifier: n.notifier, Link: cmp.Or(n.cfg.ExternalURL, n.self.URL), Clock: n.time,
	}
	n.tasks = append(n.tasks, budgets.Run)
	n.serveAs(catalog.Query, budgetapi.Routes(budgetapi.Config{Tenant: n.catalog.Tenant, Survey: service.Survey}))
}

func (n *node) assembleStarter(watermarks *heartbeat.Watermarks, engine *query.Engine, writer *intake.Writer) {
	n.serveAs(catalog.Query, n.dated(starter.Routes(starter.Config{
		Engine: engine, Tenant: n.catalog.Tenant, Sync: n.catalog.Sync, Outlooks: watermarks.Outlooks, Write: writer.Write,
		ExternalURL: n.cfg.ExternalURL, NeedsToken: n.cfg.AdminToken != "", Clock: n.time,
	}), http.MethodPost))
}

// recordedMetrics returns those that a tenant's rules write.
func (n *node) recordedMetrics(id string) map[string]bool {
	recorded := map[string]bool{"ALERTS": true, "ALERTS_FOR_STATE": true}
	for _, g := range n.catalog.RuleGroups(id) {
		flow, _ := rules.DecodeFlow(g.Flow.Bytes()) // A group that an early release stored does not say what it records.
		for _, metric := range flow.RecordedMetrics() {
			recorded[metric] = true
		}
	}
	return recorded
}

func (n *node) assembleUsageSeries(writer *intake.Writer) {
	cfg := usageseries.Config{Catalog: n.catalog, Network: n.network, Replicas: n.replicas, Writer: writer, Clock: n.time}
	n.tasks = append(n.tasks, func(ctx context.Context) error { return usageseries.Run(ctx, cfg) })
}

func (n *node) assembleHistory(watermarks *heartbeat.Watermarks, engine *query.Engine) {
	get := func(p model.Partition) (history.Replica, bool) { return n.replicas.Get(p) }
	n.history = history.NewRecorder(history.Config{
		Client: n.remoteClient(), Local: remote.Local[history.Replica]{CatchUp: n.catchUpWith, Get: get},
		Clock: n.time,
	})
	// A wait matters only to a tenant that has rules. While its first partition has no leader, all the replicas watch it.
	isMine := func(t *tenant.Tenant) bool {
		r, ok := n.replicas.Get(t.Layout.First())
		if !ok || len(n.catalog.RuleGroups(t.ID)) == 0 {
			return false
		}
		status := r.Status()
		return status.Leading || (status.Leader == 0 && status.Serving)
	}
	n.tasks = append(n.tasks, n.history.Run, func(ctx context.Context) error {
		return watermarkapi.NoteWaits(ctx, watermarkapi.Config{Watermarks: watermarks, Tenants: n.catalog, Clock: n.time}, isMine, n.history)
	})
	n.serveAs(catalog.Query, historyapi.Routes(historyapi.Config{Engine: engine, Recorder: n.history, Clock: n.time, Tenant: n.catalog.Tenant}))
}

func (n *node) insightConfig() insight.Config {
	nodes := func() []rpc.NodeID { return n.livingMembers(catalog.Query) }
	return insight.Config{Catalog: n.catalog, Network: n.network, Nodes: nodes, Clock: n.time, Logger: n.cfg.Logger}
}

// trackQueries returns the engine as the API is to use it.
func (n *node) trackQueries(engine promapi.Engine) promapi.Engine {
	tracker := insight.NewTracker(n.insightConfig(), engine)
	n.routes = append(n.routes, tracker.Routes()...)
	return tracker
}

// watchSelectors returns query.Config's Selected.
func (n *node) watchSelectors() func(*tenant.Tenant, []*labels.Matcher, int64) string {
	n.uses = insight.NewUses(n.insightConfig())
	warner := retention.NewWarner(n.time)
	return func(t *tenant.Tenant, matchers []*labels.Matcher, minT int64) string {
		n.uses.Note(t, matchers)
		return warner.Warning(t, matchers, minT)
	}
}

func (n *node) assembleSurvey(engine *query.Engine, dashboards *dashboard.Service) {
	survey := insight.Survey{Uses: n.uses, Engine: engine, RuleGroups: n.catalog.RuleGroups, Sync: n.catalog.Sync, Dashboards: dashboards}
	n.serveAs(catalog.Query, survey.Routes())
}

func (n *node) assembleRetentionRules(engine *query.Engine, scheduler *ruler.Scheduler) {
	cfg := retention.Config{
		Catalog: n.catalog, Engine: engine, Status: scheduler.Status, Delete: n.deleter.DeleteSeries, Clock: n.time, Logger: n.cfg.Logger,
		Leads: func(p model.Partition) bool {
			r, ok := n.replicas.Get(p)
			return ok && r.Status().Leading
		},
	}
	n.tasks = append(n.tasks, func(ctx context.Context) error { return retention.Run(ctx, cfg) })
}
