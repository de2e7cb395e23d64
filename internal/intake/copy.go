package intake

import (
	"context"
	"errors"

	"github.com/harborlight/tidemark/internal/intake/forward"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// Copy stores series as another cluster has them, as backfill to which no limit applies. Where this one has a value for a
// time already, that stays. After an error it is safe to write them all again.
func (w *Writer) Copy(ctx context.Context, t *tenant.Tenant, batch []model.Series) error {
	ctx, cancel := context.WithTimeout(ctx, forward.Timeout)
	defer cancel()
	const bytesPerSeries = 256
	job := w.writes.get(len(batch) * bytesPerSeries)
	err := w.write(ctx, job, t.WithoutWriteLimits(), forward.Backfill, model.HistoryTag, batch, nil)
	for errors.Is(err, errStale) {
		if t, err = w.awaitResharded(ctx, t); err == nil {
			err = w.write(ctx, job, t.WithoutWriteLimits(), forward.Backfill, model.HistoryTag, batch, nil)
		}
	}
	if refusal := job.refusal; refusal != nil && errors.Is(err, refusal) && refusal.Final {
		err = nil
	}
	if !job.stillInUse {
		w.writes.put(job, cap(job.sorted)*bytesPerSeries)
	}
	return err
}
