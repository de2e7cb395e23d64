package client

import (
	"context"
	"slices"
	"sync"

	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/verify/world"
)

const (
	// A panel is open for each of the first few tenants whose size is within these bounds. A smaller
	// tenant's would be too cheap for a node to cache, and a larger one's too costly to judge.
	panels, leastPanelSeries, mostPanelSeries = 4, 1000, 8000
	// panelPoints is about how many points a panel covers.
	panelPoints = 150_000
)

// RefreshPanels asks every node for the same totals again and again, on steps that stay in place, as an open dashboard
// does. A node may then reuse steps of its last answer, though late points and deletions have changed them.
func (r *Readers) RefreshPanels(ctx context.Context) {
	step := r.w.Scrape.Milliseconds()
	var open []world.Question
	for i, t := range r.w.Tenants {
		if len(open) < panels && !t.Noisy && leastPanelSeries <= t.Series && t.Series <= mostPanelSeries {
			open = append(open, world.Question{
				Shape: world.Sum, Tenant: i, Rack: world.Any, Host: world.Any, Metric: world.Any, Window: step, Steps: panelPoints / t.Series,
			})
		}
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	for _, q := range open {
		for _, node := range r.nodes.Members() {
			wg.Go(func() { r.refresh(ctx, node, q) })
		}
	}
}

// refresh waits for each answer before it asks again, as a browser does. It ends when its node is removed.
func (r *Readers) refresh(ctx context.Context, node int, q world.Question) {
	for agents.Sleep(ctx, r.w.Scrape) && slices.Contains(r.nodes.Members(), node) {
		q.End = r.w.Clock(r.rec.Now()) / q.Window * q.Window
		r.Ask(ctx, node, q)
	}
}
