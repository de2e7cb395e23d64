package ruler

import (
	"context"
	"time"

	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// lateWrites are those of the senders that have failed unseen.
func (w *world) lateWrites() (all watermark.LateWrites) {
	w.lock.Lock()
	defer w.lock.Unlock()
	for _, f := range w.unseen {
		if f.deliveredAt <= time.Now().UnixMilli() && !w.unfinalized.Load() {
			all = all.Merge(watermark.LateWrites{{At: f.deliveredAt, Oldest: f.from}})
		}
	}
	return all
}

func (w *world) shortRecords() tenant.ShortRecords {
	if all := w.short.Load(); all != nil {
		return *all
	}
	return nil
}

func (w *world) noteShortRecords(_ context.Context, _ *tenant.Tenant, more tenant.ShortRecords) error {
	w.lock.Lock()
	defer w.lock.Unlock()
	w.short.Store(new(w.shortRecords().With(more)))
	return nil
}
