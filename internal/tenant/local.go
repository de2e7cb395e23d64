package tenant

import (
	"sync/atomic"

	"github.com/harborlight/tidemark/internal/prefetch"
	"github.com/harborlight/tidemark/internal/scheduler"
)

// A Local is where the parts of one node leave their way to what they keep for a tenant, which is otherwise a lookup by its
// name. With 30,000 tenants each of those misses the processor's caches four times in a row. It only ever spares such a
// lookup: each part checks that what it finds is its own and still in use, and works as well without a Local.
type Local struct {
	Limits    atomic.Value
	Scheduler scheduler.Memo
}

// Writer returns whom the tenant's writes count for in a scheduler.
func (t *Tenant) Writer(backfill bool) scheduler.Writer {
	w := scheduler.Writer{Tenant: t.ID, Backfill: backfill}
	if t.Local != nil {
		w.Memo = &t.Local.Scheduler
	}
	return w
}

// Prefetch begins to fetch what a write will need of the tenant.
func (t *Tenant) Prefetch() {
	prefetch.Object(t)
	prefetch.Slice(t.Layout.Spans)
	if t.Local != nil {
		prefetch.Pointee(t.Local.Limits.Load())
		t.Local.Scheduler.Prefetch()
	}
}
