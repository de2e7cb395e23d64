package shard

import (
	"math"
	"time"

	"github.com/harborlight/tidemark/internal/clock/timeline"
)

// SetTimeline tells the shard its partition's timeline. It must come before the Advance to that time.
func (sh *Shard) SetTimeline(l timeline.Timeline) { sh.timeline.Store(&l) }

// Timeline returns what SetTimeline was last given. Until then, the shard's clock has made no leaps.
func (sh *Shard) Timeline() timeline.Timeline {
	if l := sh.timeline.Load(); l != nil {
		return *l
	}
	return timeline.Timeline{Now: max(sh.clock.Load(), 0)}
}

// cutoff is the time before which points have expired, and so are hidden and may be dropped. sureTime is as in
// Selection. The node's time must have got there too, since it is set right before the partition's clock is.
func (sh *Shard) cutoff(retention time.Duration, sureTime int64) int64 {
	if retention <= 0 {
		return math.MinInt64
	}
	cutoff := sh.Timeline().Ago(retention)
	if sureTime != 0 {
		cutoff = max(cutoff, sureTime-retention.Milliseconds())
	}
	return min(cutoff, sh.store.cfg.Earliest().UnixMilli()-retention.Milliseconds())
}
