package intake

import (
	"context"
	"time"

	"github.com/harborlight/tidemark/internal/intake/admit"
	"github.com/harborlight/tidemark/internal/intake/courier"
	"github.com/harborlight/tidemark/internal/series"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	// handOver is the stretch of timestamps after a widening in which a series that has moved stays on its old partition's
	// roll. It outlasts the longest roll call, and with signOffSpan it leaves that partition time to forget within admit's overlap.
	handOver = 15 * time.Minute
	// signOffSpan is the stretch that follows, in which every live series has a point.
	signOffSpan = 2 * time.Minute
)

// widened finds the layout for which a partition turned t's back.
func (w *Writer) widened(ctx context.Context, t *tenant.Tenant) (*tenant.Tenant, error) {
	for {
		wider, err := w.catalog.Widened(ctx, t)
		if err == nil {
			return wider, nil
		}
		if !courier.Pause(ctx) {
			return nil, admit.Refuse(admit.Unavailable, time.Second, "%v, and %v", errStale, err)
		}
	}
}

// signOff tells the partitions that some of stored's series have lately left where those series are now.
//
// A partition remembers the intake that each series last came through, and if that
// intake is lost, it holds the tenant's watermark until they come through another.
// A series that a widening has moved never would. So it is written to its old partition
// too, without points: at first through this intake, since only the old partition knows
// what its sender may still owe from before, and at last through none.
func (w *Writer) signOff(ctx context.Context, stored *write) error {
	if err := w.mention(ctx, stored, courier.Live, 0, handOver); err != nil {
		return err
	}
	return w.mention(ctx, stored, courier.Derived, handOver, handOver+signOffSpan)
}

// mention writes to their old partitions the series that have a point between two times after the widening that moved them.
func (w *Writer) mention(ctx context.Context, stored *write, class courier.Class, from, to time.Duration) error {
	layout := stored.tenant.Layout
	var moved []piece
	for _, span := range layout.Spans[1:] {
		for i := range stored.pieces {
			p := &stored.pieces[i]
			if !p.HasPointIn(span.From+from.Milliseconds(), span.From+to.Milliseconds()-1) {
				continue
			}
			if old := layout.Route(p.ID, span.From-1); old != p.partition {
				moved = append(moved, piece{Series: series.Series{ID: p.ID}, partition: old})
			}
		}
	}
	if len(moved) == 0 {
		return nil
	}
	job := &write{sorter: sorter{pieces: moved}}
	job.arrange()
	return w.deliver(ctx, job, stored.tenant, class, nil)
}
