package intake

import (
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/release"
)

// v9Names follows a cluster from the labels that version 9 gives OTLP's series to the current ones.
type v9Names struct {
	// endUntil is 0 if this node has never seen version 9, pending while it does, and then a monotonic time.
	endUntil atomic.Int64
}

const (
	pending = -1
	// endingV9NamesFor is twice PromQL's lookback, after which the old series have ended by themselves.
	endingV9NamesFor = 10 * time.Minute
)

func (n *v9Names) naming(version release.Version, now time.Duration) decode.Naming {
	until := n.endUntil.Load()
	switch {
	case version.WritesV9():
		if until != pending {
			n.endUntil.Store(pending)
		}
		return decode.V9Names
	case until == pending:
		n.endUntil.Store(int64(now + endingV9NamesFor))
		return decode.EndingV9Names
	case int64(now) < until:
		return decode.EndingV9Names
	}
	return decode.CurrentNames
}
