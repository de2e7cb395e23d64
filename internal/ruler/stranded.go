package ruler

import (
	"context"
	"time"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
)

// If all the nodes of a partition are down, none of them can say that its groups are delayed. So each node also asks now and
// then after the partitions that it does not hold. It cannot know how far their groups have got, only for how long nobody has said.

// followStranded notes since when no replica has answered for each such partition.
func (w *watchdog) followStranded(ctx context.Context) {
	mono := w.cfg.Clock.Mono()
	if mono < w.askAt {
		return
	}
	w.askAt = mono + checkEvery
	held := *w.replicas.Load()
	var samples []*catalog.RuleGroup
	for p := range model.Partition(w.cfg.Partitions) {
		if sources := w.cfg.Catalog.RuleGroupsAt(p); held[p] == nil && len(sources) > 0 {
			samples = append(samples, sources[0])
		}
	}
	before := w.stranded
	w.stranded = map[model.Partition]time.Duration{}
	if len(samples) == 0 {
		return
	}
	answers := w.gather(ctx, samples, false)
	for _, source := range samples {
		if _, answered := answers[source.Created]; answered {
			continue
		}
		since, known := before[source.Owner]
		if !known {
			since = mono
		}
		w.stranded[source.Owner] = since
	}
}

// strandedFor returns for how long no replica of a partition has answered, or 0.
func (w *watchdog) strandedFor(p model.Partition) time.Duration {
	if since, ok := w.stranded[p]; ok {
		return w.cfg.Clock.Mono() - since
	}
	return 0
}

// addStranded adds to the suspects the tenants with a group in a partition that has not answered for too long.
func (w *watchdog) addStranded(suspects map[string]bool) {
	for p := range w.stranded {
		if w.strandedFor(p) > tooLong {
			for _, source := range w.cfg.Catalog.RuleGroupsAt(p) {
				suspects[source.Tenant] = true
			}
		}
	}
}
