package forward

import (
	"context"
	"fmt"
	"slices"

	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/batch"
	"github.com/harborlight/tidemark/internal/scheduler"
)

// mustReadBack reports whether a batch has deltas of a sender, who must be told if one of them does not count.
func (h *AppendHandler) mustReadBack(class Class, p *batch.Batch) bool {
	return class != Derived && !p.Empty() && slices.ContainsFunc(p.Series, func(s model.Series) bool { return s.ID.IsDelta() })
}

// completeByReadingBack acks a batch with deltas. It holds its memory until then, which bounds how many can wait.
func (h *AppendHandler) completeByReadingBack(ctx context.Context, replica *partition.Replica, t admittedBatch, r *reply) {
	if t.newSeries > 0 {
		t.endCreation()
	}
	ack := h.readBack(ctx, replica, t)
	h.releaseMemory(t)
	r.complete([]admittedBatch{{position: t.position}}, ack, nil)
}

// readBack returns the ack of a batch with deltas, which this replica has applied.
func (h *AppendHandler) readBack(ctx context.Context, replica *partition.Replica, t admittedBatch) Ack {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	permit, err := h.readingBack.Acquire(ctx, scheduler.Claim{
		Flow: t.claim().Flow, Limit: int64(max(2, h.cfg.Scheduler.Cores()/2)), MaxWait: scheduler.MaxWriteWait,
	})
	if err != nil {
		return *throttled(t.holder.Tenant, replica)
	}
	defer permit.Release()
	var p batch.Batch
	if err := p.Decode(t.deltas); err != nil {
		return Ack{Outcome: Malformed, Detail: err.Error()}
	}
	forgottenMaxT := replica.Watermark().Clock() - (limits.SeriesIdle - limits.MaxAhead).Milliseconds()
	positions, err := replica.Shard().ConflictingDeltas(ctx, p.Tenant, p.Series, forgottenMaxT)
	// If a deletion has been applied meanwhile, there is no telling on which side of it the batch lies, so only its values count.
	if err == nil && replica.LastDeletion(p.Tenant) == t.lastDeletion {
		positions = h.origins.addConflicts(positions, &p, t.origins, t.lastDeletion)
	}
	switch {
	case err != nil:
		// This is not called unavailable, because that would hold up the other tenants' batches.
		return Ack{Outcome: Throttled, Detail: fmt.Sprintf("partition %d cannot check just now whether it has other deltas for the same times: %v", replica.ID(), err)}
	case len(positions) > 0:
		return Ack{Outcome: Conflict, Series: positions}
	}
	return Ack{Outcome: Stored}
}
