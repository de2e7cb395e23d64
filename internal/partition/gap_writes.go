package partition

import (
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/harborlight/tidemark/internal/partition/partitionpb"
)

// A tenant that has been promoted may later repeat a deletion that the old cluster had made before. That must spare every point which
// this cluster has acknowledged meanwhile, and only the log knows how far back those reach.

// OldestWrittenInGap returns the oldest timestamp in the batches that were stamped with a tenant.Tenant.GapTerm, or math.MaxInt64.
func (r *Replica) OldestWrittenInGap(id string, term uint64) int64 {
	r.gapWrites.mu.Lock()
	defer r.gapWrites.mu.Unlock()
	if w := r.gapWrites.byTenant[id]; w.term == term {
		return w.oldest
	}
	return math.MaxInt64
}

// gapWrites has those of each tenant's latest promotion.
type gapWrites struct {
	mu       sync.Mutex
	byTenant map[string]gapWrite
}

type gapWrite struct {
	term   uint64
	oldest int64
}

func (g *gapWrites) note(id string, term uint64, oldest int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if w := g.byTenant[id]; term > w.term || (term == w.term && oldest < w.oldest) {
		if g.byTenant == nil {
			g.byTenant = map[string]gapWrite{}
		}
		g.byTenant[id] = gapWrite{term, oldest}
	}
}

func (g *gapWrites) forget(id string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.byTenant, id)
}

func (g *gapWrites) snapshot() (all []*partitionpb.GapWrite) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(g.byTenant)) {
		all = append(all, &partitionpb.GapWrite{Tenant: id, Term: g.byTenant[id].term, Oldest: g.byTenant[id].oldest})
	}
	return all
}
