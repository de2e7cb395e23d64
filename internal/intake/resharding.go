package intake

import (
	"context"
	"time"

	"github.com/harborlight/tidemark/internal/intake/forward"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// awaitResharded finds the layout for which a partition turned t's back.
func (w *Writer) awaitResharded(ctx context.Context, t *tenant.Tenant) (*tenant.Tenant, error) {
	for {
		resharded, err := w.catalog.Resharded(ctx, t)
		if err == nil {
			return resharded, nil
		}
		if !forward.Pause(ctx) {
			return nil, limits.Refuse(limits.Unavailable, time.Second, "%v, and %v", errStale, err)
		}
	}
}

// handOver names stored's series, without points, to the partitions that widenings have lately taken them out of.
//
// A partition remembers the intake that each series last came through, and if that intake is lost, it holds
// the tenant's watermark until they come through another. Those that it is to keep on its rolls are therefore
// written through this intake, and those that it is to sign off through none.
func (w *Writer) handOver(ctx context.Context, stored *write, now time.Time) error {
	layout := stored.tenant.Layout
	if layout.Fixed() {
		return nil
	}
	var kept, signedOff []piece
	for i := range stored.pieces {
		s := &stored.pieces[i].Series
		for old, signOff := range layout.Handovers(s, now.UnixMilli()) {
			if name := (piece{Series: model.Series{ID: s.ID}, partition: old}); signOff {
				signedOff = append(signedOff, name)
			} else {
				kept = append(kept, name)
			}
		}
	}
	if err := w.writeIDs(ctx, stored.tenant, forward.Live, kept); err != nil {
		return err
	}
	return w.writeIDs(ctx, stored.tenant, forward.Derived, signedOff)
}

func (w *Writer) writeIDs(ctx context.Context, t *tenant.Tenant, class forward.Class, names []piece) error {
	if len(names) == 0 {
		return nil
	}
	job := &write{sorter: sorter{pieces: names}}
	job.arrange()
	return w.deliver(ctx, job, t, class, nil)
}
