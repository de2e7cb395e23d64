package heartbeat

import (
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/harborlight/tidemark/internal/watermark"
)

// maxRepeats bounds the late points that an intake remembers. One that is forgotten holds for another horizon.
const maxRepeats = 1 << 14

// repeats tells a backlog from a point that is merely sent again and again, as a scraper does when an exporter's own
// timestamp has frozen. A backlog advances. A repeated point promises no more, and would hold its tenant for good.
// The zero value is ready for use.
type repeats struct {
	firstStored *simplelru.LRU[latePoint, int64]
}

type latePoint struct {
	tenant string
	stream uint32
	t      int64
}

// isStuck notes that a request's points at time t were stored late, and reports whether they already had been over a horizon ago.
func (r *repeats) isStuck(terms watermark.Terms, streams []watermark.Stream, t, now int64) bool {
	if len(streams) == 0 {
		return false
	}
	if r.firstStored == nil {
		r.firstStored, _ = simplelru.NewLRU[latePoint, int64](maxRepeats, nil) // It fails only for a size below one.
	}
	point := latePoint{terms.Tenant, streams[0].ID, t}
	first, known := r.firstStored.Get(point)
	if !known {
		r.firstStored.Add(point, now)
	}
	return known && now-first > terms.Horizon
}
