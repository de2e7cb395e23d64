package partition

import (
	"github.com/harborlight/tidemark/internal/clock/timeline"
	"github.com/harborlight/tidemark/internal/partition/partitionpb"
)

// Timeline returns the partition's clock, and the leaps that it has made. It is safe for concurrent use.
func (r *Replica) Timeline() timeline.Timeline { return r.shard.Timeline() }

// followClock passes the watermark's clock on to the shard.
func (r *Replica) followClock() {
	if r.timeline.Now == 0 && r.watermark.Heard() != 0 {
		r.timeline.Leaps = r.watermark.EarlierLeaps()
	}
	r.timeline = r.timeline.Then(r.watermark.Heard())
	r.shard.SetTimeline(r.timeline)
	r.shard.Advance(r.timeline.Now)
}

func (r *Replica) snapshotLeaps() (leaps []*partitionpb.Leap) {
	for _, leap := range r.timeline.Leaps {
		leaps = append(leaps, &partitionpb.Leap{From: leap.From, To: leap.To})
	}
	return leaps
}

// restoreTimeline must follow the restoring of the watermark.
func (r *Replica) restoreTimeline(leaps []*partitionpb.Leap) {
	r.timeline.Now = r.watermark.Heard()
	for _, leap := range leaps {
		r.timeline.Leaps = append(r.timeline.Leaps, timeline.Leap{From: leap.From, To: leap.To})
	}
}
