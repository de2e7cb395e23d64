package server

import (
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/api/regionapi"
	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/intake"
	"github.com/harborlight/tidemark/internal/partition/dashboard"
	"github.com/harborlight/tidemark/internal/regions"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/shard"
)

// assembleRegions must follow all the routes that edit a tenant.
func (n *node) assembleRegions(store *shard.Store, writer *intake.Writer, dashboards *dashboard.Service) {
	cfg := regions.Config{
		Catalog: n.catalog, Network: n.network, Replicas: n.replicas, Store: store, CatchUp: n.catchUpWith,
		TapBytes: budget.Store.Of(n.cfg.MemoryBytes) / 2,
		Write:    writer.Copy, Delete: n.deleter.DeleteSeries, Dashboards: dashboards,
		Clock: n.time, Logger: n.cfg.Logger, Metrics: n.metrics,
	}
	source, follower := regions.NewSource(cfg), regions.NewFollower(cfg)
	n.tasks = append(n.tasks, source.Run, follower.Run)
	regionapi.RefuseEdits(n.routes, n.catalog.IsStandby)
	regionapi.RefuseOldPagers(n.routes, func(id string) bool { return n.catalog.IsStandby(id) && n.catalog.Copied(id).IsBehind(n.time.Now()) })
	n.routes = append(n.routes, regionapi.Routes(source, follower)...)
}

// watchReaches returns query.Config.Recorded. It parses a tenant's groups once for each edit.
func (n *node) watchReaches() func(id string) map[string]time.Duration {
	type parsed struct {
		revisions []uint64
		reaches   func() map[string]time.Duration
	}
	var known sync.Map
	return func(id string) map[string]time.Duration {
		sources := n.catalog.RuleGroups(id)
		revisions := make([]uint64, len(sources))
		for i, g := range sources {
			revisions[i] = g.Revision
		}
		if last, ok := known.Load(id); ok && slices.Equal(last.(parsed).revisions, revisions) {
			return last.(parsed).reaches()
		}
		fresh := parsed{revisions, sync.OnceValue(func() map[string]time.Duration { return reachesOf(sources) })}
		known.Store(id, fresh)
		return fresh.reaches()
	}
}

func reachesOf(sources []*catalog.RuleGroup) map[string]time.Duration {
	return rules.Reaches(func(yield func(*rules.Group) bool) {
		for _, source := range sources {
			// One that is not valid records nothing.
			if g, err := rules.Parse(source.YAML.Bytes()); err == nil && !yield(g) {
				return
			}
		}
	})
}
