package server

import (
	"cmp"

	"github.com/harborlight/tidemark/internal/api/pagerapi"
	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/notify/pager"
	"github.com/harborlight/tidemark/internal/notify/pager/receiver"
	"github.com/harborlight/tidemark/internal/ruler"
)

// memoryPerTemplateChild is the node's memory for each process in which it expands the templates of notifications.
const memoryPerTemplateChild = 512 << 20

func (n *node) assemblePagers() *pager.Service {
	externalURL := cmp.Or(n.cfg.ExternalURL, n.self.URL)
	children := min(max(2, n.scheduler.Cores()/4), int(n.cfg.MemoryBytes/memoryPerTemplateChild))
	// A child counts for all that it may take, and a small node that is counted as full refuses everyone's new series.
	childMemory := min(max(n.cfg.MemoryBytes/16, 24<<20), 64<<20)
	sandbox := receiver.NewSandbox(n.scheduler, max(1, children), childMemory, n.memory.AccountChildren)
	rulers := ruler.SpellAsker{Network: n.network, Replicas: n.catalog.Replicas}
	pagers := pager.New(pager.Config{
		Catalog: n.catalog, Replicas: n.replicas, Network: n.network, Sandbox: sandbox, Scheduler: n.scheduler,
		Memory: n.budget.Notifications, RetryMemory: n.budget.Retries, StateBytes: budget.Store.Of(n.cfg.MemoryBytes),
		Guard: n.guard, Clock: n.time, Logger: n.cfg.Logger, Metrics: n.metrics,
		ExternalURL:    func(tenant string) string { return pagerapi.TemplateURL(externalURL, tenant) },
		History:        n.history,
		ClusterVersion: n.clusterVersion,
		CatchUp:        n.catchUpWith,
		FiresUntil:     rulers.FiresUntil,
		Recollect:      rulers.Recollect,
	})
	n.pagers = pagers
	n.tasks = append(n.tasks, pagers.Run)
	n.routes = append(n.routes, pagerapi.Routes(pagerapi.Config{
		Catalog: n.catalog, Pagers: pagers, Sandbox: sandbox, Scheduler: n.scheduler, Memory: n.budget.Queries, ExternalURL: externalURL,
		SteppedTo: n.time.SteppedTo, IsWithinStep: n.time.IsWithinStep,
	})...)
	return pagers
}
