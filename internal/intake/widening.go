package intake

import (
	"context"
	"time"

	"github.com/harborlight/tidemark/internal/intake/admit"
	"github.com/harborlight/tidemark/internal/intake/courier"
	"github.com/harborlight/tidemark/internal/series"
	"github.com/harborlight/tidemark/internal/tenant"
)

// signOffSpan is the stretch of timestamps after a widening in which every live series has a point.
const signOffSpan = 2 * time.Minute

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

// signOff tells the partitions that some of stored's series have just left that they have turned up elsewhere.
//
// A partition remembers the intake that each series last came through, and if that
// intake is lost, it holds the tenant's watermark until they come through another.
// A series that a widening has moved never would. So it is written once more to its
// old partition, without points and through no intake.
func (w *Writer) signOff(ctx context.Context, stored *write) error {
	layout := stored.tenant.Layout
	var moved []piece
	for _, span := range layout.Spans[1:] {
		for i := range stored.pieces {
			p := &stored.pieces[i]
			if !p.HasPointIn(span.From, span.From+signOffSpan.Milliseconds()-1) {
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
	return w.deliver(ctx, job, stored.tenant, courier.Derived, nil)
}
