package partition

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/harborlight/tidemark/internal/partition/partitionpb"
	"github.com/harborlight/tidemark/internal/shard"
)

// A tenant that has been promoted may later repeat a deletion that the old cluster had made before. That must spare every point which
// this cluster has acknowledged meanwhile, and only the log knows how far back those reach.

// ErrWrittenInGap refuses an inherited deletion.
var ErrWrittenInGap = errors.New("points of its time have been written here since the promotion")

// writtenInGap is the result of an entry that has been refused for that reason.
type writtenInGap struct{}

// DeleteInherited is DeleteSeries for a deletion of the old cluster's, given the tenant.Tenant.GapTerm. It deletes nothing, and returns
// ErrWrittenInGap, if it reaches OldestWrittenInGap as the log applies it. It needs cluster version 12.
func (r *Replica) DeleteInherited(ctx context.Context, d shard.Deletion, gapTerm uint64) error {
	return r.deleteSeries(ctx, d, nil, gapTerm)
}

func (r *Replica) applyInheritedDeletion(term uint64, body []byte) (any, error) {
	d, err := shard.DecodeDeletion(body)
	if err != nil {
		return nil, err
	} else if r.OldestWrittenInGap(d.Tenant, term) <= d.MaxT {
		return writtenInGap{}, nil
	}
	return nil, r.applyDeleteSeries(body)
}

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
