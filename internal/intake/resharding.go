package intake

import (
	"context"
	"time"

	"github.com/harborlight/tidemark/internal/intake/forward"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// awaitResharded returns the tenant with its new layout, after a partition has answered that t's layout is stale.
func (w *Writer) awaitResharded(ctx context.Context, t *tenant.Tenant) (*tenant.Tenant, error) {
	for {
		resharded, err := w.catalog.Resharded(ctx, t)
		if err == nil && resharded.Epoch() != t.Epoch() {
			// The write was let in by the earlier epoch, and must not be stamped with the later.
			return nil, limits.Refuse(limits.Unavailable, time.Second, "%v", tenant.ErrSuperseded)
		} else if err == nil {
			return resharded, nil
		}
		if !forward.Pause(ctx) {
			return nil, limits.Refuse(limits.Unavailable, time.Second, "%v, and %v", errStale, err)
		}
	}
}

// spareMoved takes the series that have only moved out of the acks that refuse them for want of memory, and has them sent
// again with their labels. They are running, and the balancer began the resharding only once there was room for them.
func (w *Writer) spareMoved(ctx context.Context, job *write, returned []*forward.Item) {
	if job.tenant.Layout.Fixed() || job.class == forward.Backfill {
		return
	}
	for _, item := range returned {
		if item.Ack.Outcome != forward.NoMemory || item.Moved {
			continue
		}
		job.unknown, job.scratch = job.locate(job.unknown[:0], item), job.scratch[:0]
		for _, i := range job.unknown {
			job.scratch = append(job.scratch, job.sorted[i])
		}
		var refused []int
		for n, moved := range w.limiter.Moved(ctx, job.tenant, job.scratch) {
			if moved == 0 {
				refused = append(refused, item.Ack.Series[n])
				continue
			}
			job.states[job.unknown[n]], item.Moved = withLabels, true
			job.created++
		}
		if item.Ack.Series = refused; len(refused) == 0 {
			item.Ack.Outcome = forward.UnknownSeries
		}
	}
}

// tellFormerPartitions follows a live write of a recently resharded tenant. It sends the IDs of the series that have moved,
// without points, to the partitions that they moved out of. See tenant.Layout.FormerPartitions for why.
//
// A partition remembers which source each series last came from, and waits for a silent source only if it has such a
// series. So a series that the old partition must keep waiting for is sent as a live write, which records its source.
// One that it may stop waiting for is sent as a derived write, which records none.
func (w *Writer) tellFormerPartitions(ctx context.Context, stored *write, now time.Time) error {
	layout := stored.tenant.Layout
	if layout.Fixed() {
		return nil
	}
	kept, released := &write{source: stored.source}, new(write)
	for i := range stored.cuts {
		s := &stored.cuts[i]
		for old, release := range layout.FormerPartitions(s, now.UnixMilli()) {
			if release {
				released.add(model.Series{ID: s.ID}, old)
			} else {
				kept.add(model.Series{ID: s.ID}, old)
			}
		}
	}
	if err := w.writeIDs(ctx, stored.tenant, forward.Live, kept); err != nil {
		return err
	}
	return w.writeIDs(ctx, stored.tenant, forward.Derived, released)
}

// writeIDs delivers series that have neither labels nor points.
func (w *Writer) writeIDs(ctx context.Context, t *tenant.Tenant, class forward.Class, job *write) error {
	if len(job.pieces) == 0 {
		return nil
	}
	job.arrange(job.cuts)
	return w.deliver(ctx, job, t, class, nil)
}
