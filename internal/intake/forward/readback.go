package forward

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/batch"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/watermark"
)

// blockIsLost is in the detail of an ack that NeedsLostBlock.
const blockIsLost = "a block of that time is lost"

// NeedsLostBlock reports whether a batch was throttled because a block that it must be compared with is missing or damaged.
func (a *Ack) NeedsLostBlock() bool {
	return a.Outcome == Throttled && strings.Contains(a.Detail, blockIsLost)
}

// mustReadBack reports whether a stored batch may have a point that does not count, of which its sender must be told.
// Rules are not told. They record a window again after a failover, and the first result is as good as the second.
func (t *admittedBatch) mustReadBack() bool {
	return t.class != Derived && len(t.overlapping) > 0
}

// completeByReadingBack acks such a batch, in the background. It holds its memory until then, which bounds how many can wait.
func (h *AppendHandler) completeByReadingBack(
	ctx context.Context, replica *partition.Replica, t admittedBatch, r *reply,
) {
	alone := []admittedBatch{t}
	alone[0].overlapping = nil // Its next ack is final.
	go h.workOn(alone, r, func() {
		if t.newSeries > 0 {
			t.endCreation()
		}
		var ack Ack
		if h.mayStayUncompared(replica, t) {
			ack = h.readBackLate(ctx, replica, &t)
		} else {
			ack = h.readBack(ctx, replica, &t, h.readingBack)
		}
		if t.replaces && !alone[0].replaces {
			alone[0].data, alone[0].replaces = t.data, true
			h.propose(ctx, replica, [][]byte{t.data}, alone, r)
			return
		}
		h.finish(alone, ack, r)
	})
}

// addReplacements readies a batch to be proposed once more, so that its values take the place of the stale markers that came
// before them. All else in it is then a retry.
func (t *admittedBatch) addReplacements(p *batch.Batch, replacements map[int][]model.Histogram) {
	for i, some := range replacements {
		p.Series[i].Histograms = slices.Concat(p.Series[i].Histograms, some)
	}
	if data := encodeAgain(p); len(data) <= maxBatchBytes {
		t.data, t.replaces = data, true
	}
}

// newReadBackQueue returns a queue that bounds the memory of reading back over all tenants, since all retry after an outage.
// Each batch may take what a shard decodes at once, and together they have about half as much as the queries.
func newReadBackQueue(cfg AppendHandlerConfig) *scheduler.Queue {
	const bytesPerBatch, least = 32 << 20, 4
	return cfg.Scheduler.NewQueue(scheduler.QueueConfig{Room: func() int64 { return max(least, cfg.Memory.Queries.Most()/bytesPerBatch) }})
}

func encodeAgain(p *batch.Batch) []byte {
	return batch.Append(p.Stamp.Append(nil), p.Tenant, p.ShardSize, p.Sender, p.Series)
}

// mayStayUncompared reports whether a batch is live and has points behind the watermark, for which no alert waits.
func (h *AppendHandler) mayStayUncompared(replica *partition.Replica, t admittedBatch) bool {
	owner, ok := h.cfg.Tenant(t.holder.Tenant)
	return ok && t.class == Live && t.minT <= replica.Mark(owner)
}

// readBackLate is readBack for a batch that may need the bucket. It answers before the intake gives up, since an intake
// that hears nothing must take the points for missing, and hold all of the tenant's alerts. The cache goes on fetching.
func (h *AppendHandler) readBackLate(ctx context.Context, replica *partition.Replica, t *admittedBatch) Ack {
	ctx, cancel := boundLateRead(ctx)
	defer cancel()
	// Retries of current points must not queue behind reads that hang.
	ack := h.readBack(ctx, replica, t, h.readingBackLate)
	if ack.Outcome == Throttled {
		ack.Outcome = Uncompared
	}
	return ack
}

func boundLateRead(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, Timeout/2, errors.New("its blocks are slow to read; check the bucket"))
}

func cannotCompare(replica *partition.Replica, why any) string {
	return fmt.Sprintf("partition %d cannot check just now whether it has other values for the same times: %v", replica.ID(), why)
}

// readShard runs a comparison in its turn. If that fails, it returns an ack that says Throttled.
func (h *AppendHandler) readShard(ctx context.Context, replica *partition.Replica, t *admittedBatch, queue *scheduler.Queue, read func(context.Context) error) *Ack {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	permit, err := queue.Acquire(ctx, scheduler.Claim{
		Flow: t.claim().Flow, Limit: int64(max(2, h.cfg.Scheduler.Cores()/2)), MaxWait: scheduler.MaxWriteWait,
	})
	if err != nil {
		return throttled(t.holder.Tenant, replica)
	}
	defer permit.Release()
	if err = read(ctx); err == nil {
		return nil
	}
	if damage, ok := errors.AsType[*shard.Unreadable](err); ok && damage.IsLost() {
		err = fmt.Errorf("%s: %w", blockIsLost, err)
	}
	// This is not called unavailable, because that would hold up the other tenants' batches.
	return &Ack{Outcome: Throttled, Detail: cannotCompare(replica, err)}
}

// readBack returns the ack of a batch that this replica has applied. By then the log has decided which of two racing
// requests was first, and every later leader finds the same. The ack is void if it has called addReplacements.
func (h *AppendHandler) readBack(ctx context.Context, replica *partition.Replica, t *admittedBatch, queue *scheduler.Queue) Ack {
	var p batch.Batch
	if err := p.Decode(t.data); err != nil {
		return Ack{Outcome: Malformed, Detail: err.Error()}
	}
	var found shard.Conflicts
	if failure := h.readShard(ctx, replica, t, queue, func(ctx context.Context) (err error) {
		found, err = replica.Shard().ReadBack(ctx, p.Tenant, p.Series, t.overlapping)
		return err
	}); failure != nil {
		return *failure
	}
	if len(found.Replacements) > 0 && !t.replaces {
		t.addReplacements(&p, found.Replacements)
	}
	loss := Loss{T: found.T, Points: found.Points, Histograms: found.Histograms}
	switch {
	case len(found.Series) > 0:
		return Ack{Outcome: Conflict, Series: found.Series, Detail: loss.encode()}
	case len(found.Repeats) > 0 && t.class == Live && !t.replaces && !h.expectsRetries(replica, p.Tenant):
		return Ack{Outcome: Repeated, Series: found.Repeats}
	}
	return Ack{Outcome: Stored}
}

// expectsRetries reports whether the partition knows of a failure, at any intake, that a tenant's senders may have met.
func (h *AppendHandler) expectsRetries(replica *partition.Replica, id string) bool {
	t, ok := h.cfg.Tenant(id)
	// That no intake is in service is said of every first second, before any request can have failed.
	return !ok || slices.ContainsFunc(replica.Watermark().Explain(t), func(c watermark.Cause) bool { return c.Reason != watermark.ReasonNoIntake })
}
