package server

import (
	"context"

	"github.com/harborlight/tidemark/internal/intake"
	"github.com/harborlight/tidemark/internal/intake/containment"
	"github.com/harborlight/tidemark/internal/ruler/rules"
	"github.com/harborlight/tidemark/internal/ruler/usageseries"
	"github.com/harborlight/tidemark/internal/shard"
)

func (n *node) assembleContainment(store *shard.Store) *containment.Service {
	service := containment.New(containment.Config{
		Catalog: n.catalog, Network: n.network, Clock: n.env.clock, CountActive: store.CountActive, Recorded: n.recordedMetrics,
	})
	n.tasks = append(n.tasks, service.Run)
	return service
}

// recordedMetrics returns those that a tenant's rules write.
func (n *node) recordedMetrics(id string) map[string]bool {
	recorded := map[string]bool{"ALERTS": true, "ALERTS_FOR_STATE": true}
	for _, g := range n.catalog.RuleGroups(id) {
		flow, _ := rules.DecodeFlow(g.Flow) // A group that an early release stored does not say what it records.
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
