package server

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"time"

	"github.com/harborlight/tidemark/internal/api/rulesapi"
	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/intake"
	"github.com/harborlight/tidemark/internal/notify"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/ruler"
	"github.com/harborlight/tidemark/internal/ruler/sampling"
	"github.com/harborlight/tidemark/internal/ruler/serieslimit"
)

func (n *node) assembleRuler(watermarks *heartbeat.Watermarks, engine *query.Engine, writer *intake.Writer) {
	link := cmp.Or(n.cfg.ExternalURL, n.self.URL)
	n.notifier = notify.NewClient(notify.Config{
		URLs: n.cfg.Alertmanagers, Link: link, Metrics: n.metrics, Pagers: n.assemblePagers(),
		Network: n.network, Nodes: func() []rpc.NodeID { return n.livingMembers(catalog.Storage) },
		Clock: n.time, Logger: n.cfg.Logger,
		History:        n.history,
		ClusterVersion: n.clusterVersion,
		TenantURLs:     n.catalog.AlertmanagerURLs,
		Standby:        n.catalog.IsStandby,
		Deleting:       func(id string) bool { return n.catalog.PendingDeletion(id) != 0 },
		Generation: func(id string) (uint64, bool) {
			if t, ok := n.catalog.Tenant(id); ok {
				return t.Generation, true
			}
			return 0, false
		},
		LongestWait: func(id string) time.Duration {
			if t, ok := n.catalog.Tenant(id); ok {
				return time.Duration(t.Settings.AlertmanagerWaitSeconds) * time.Second
			}
			return 0
		},
		ExternalLabels: func(id string) map[string]string {
			if t, ok := n.catalog.Tenant(id); ok {
				return t.Settings.ExternalLabels
			}
			return nil
		},
	})
	external, _ := url.Parse(link) // Checked, or made from a listener's address.
	samplings := sampling.Notary{Engine: engine, Catalog: n.catalog}
	scheduler := ruler.NewScheduler(ruler.Config{
		Samplings: samplings, NoteShortRecords: n.catalog.NoteShortRecords,
		Inherited: n.catalog.Inherited, Guard: n.guard, Members: n.memberIDs, SilentFor: n.network.SilentFor, History: n.history,
		Catalog: n.catalog, Replicas: ruler.ReplicasOf(n.replicas), Marks: watermarks.ByTerms(), Engine: engine, Processors: n.scheduler, Writer: writer,
		Network: n.network, Notifier: n.notifier, ExternalURL: *external, Partitions: n.catalog.Cluster().Partitions,
		StateBytes:     int(budget.RuleState.Of(n.cfg.MemoryBytes)),
		ClusterVersion: n.clusterVersion,
		Clock:          n.time, LeaptOver: n.time.LeaptOver, Logger: n.cfg.Logger, Metrics: n.metrics,
	})
	n.ruler = scheduler
	stuck := serieslimit.Config{
		Replicas: n.replicas, Tenant: n.catalog.Tenant, Notifier: n.notifier, Link: link, Clock: n.time,
		RejectingTenants: n.catalog.RejectingTenants,
	}
	n.tasks = append(n.tasks, scheduler.Run, func(ctx context.Context) error { return serieslimit.Watch(ctx, stuck) })
	n.assembleRetentionRules(engine, scheduler)
	routes := rulesapi.Routes(ruleCatalog{n.catalog, n.records}, scheduler, n.shownWatermarkBy(watermarks), n.scheduler, n.cfg.MemoryBytes)
	n.routes = append(n.routes, n.dated(routes, http.MethodPost, http.MethodDelete)...)
	n.routes = append(n.routes, rulesapi.ReplayRoute(samplings, n.time.Now))
}
