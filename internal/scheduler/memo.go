package scheduler

import (
	"sync/atomic"

	"github.com/harborlight/tidemark/internal/prefetch"
)

// A Writer is whom a write counts for.
type Writer struct {
	Tenant   string
	Backfill bool
	// Memo may be nil.
	Memo *Memo
}

// A Memo spares one tenant's live writes the lookups of their flows. The zero value is empty.
type Memo struct{ writing, decoding atomic.Pointer[flow] }

// Prefetch begins to fetch those flows.
func (m *Memo) Prefetch() {
	prefetch.Object(m.writing.Load())
	prefetch.Object(m.decoding.Load())
}

func (w Writer) flow() Flow { return Flow{Tenant: w.Tenant, Background: w.Backfill} }

func (w Writer) memos() (writing, decoding *atomic.Pointer[flow]) {
	if w.Memo == nil || w.Backfill {
		return nil, nil
	}
	return &w.Memo.writing, &w.Memo.decoding
}

// flowFor is flowOf, by the claim's memo if that has the flow which the Queue has.
func (q *Queue) flowFor(c *Claim) *flow {
	if c.memo == nil {
		return q.flowOf(c.Flow)
	}
	if f := c.memo.Load(); f != nil && f.queue == q && !f.pruned {
		f.advance(q.now, q.pressure)
		return f
	}
	f := q.flowOf(c.Flow)
	c.memo.Store(f)
	return f
}
