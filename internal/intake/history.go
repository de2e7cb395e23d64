package intake

import (
	"context"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
)

const (
	historyCheckEvery = 250 * time.Millisecond
	// historyIdle is how long history stays after its last write, and after the shard's last new one, while the node has
	// room. Forgetting costs a backfill that goes on a search of its tenant's earlier series.
	historyIdle = 30 * time.Second
)

// senderTag returns the tag under which a request's points are stored. It lifts the limits on active series from
// a backfill that makes none active.
func (in *Intake) senderTag(r *request, newest int64) model.SenderTag {
	switch {
	case !r.Backfill:
		return r.SenderTag
	case r.tenant.Settings.MaxSeries > 0 && shard.WritesHistory(model.HistoryTag, newest, in.now().UnixMilli()):
		r.tenant = new(*r.tenant)
		r.tenant.Settings.MaxSeries = 0
	}
	return model.HistoryTag
}

// A historyCount is how much history a shard has known since some time.
type historyCount struct {
	series int
	since  time.Duration
}

// forgetHistory has the partitions that this node leads forget their idle history, and all of it once the node is
// short of room. Errors are ignored, because a later round tries again.
func (s *Service) forgetHistory(ctx context.Context) error {
	var last map[model.Partition]historyCount
	for clock.Poll(ctx, historyCheckEvery) {
		var proposals sync.WaitGroup
		bounded, cancel := context.WithTimeout(ctx, time.Second)
		counts, now, onNode := map[model.Partition]historyCount{}, s.cfg.Clock.Mono(), 0
		for _, r := range s.cfg.Replicas.All() {
			known := r.Shard().KnownHistory()
			if known == 0 || !r.Status().Leading {
				continue
			}
			if onNode == 0 {
				onNode = r.Shard().HistoryOnNode()
			}
			before, count := r.Watermark().Clock()-historyIdle.Milliseconds(), last[r.ID()]
			switch {
			case s.cfg.Memory.MustShedHistory(onNode, r.Status().FullestFollower):
				before += 2 * historyIdle.Milliseconds()
			case count.series != known:
				counts[r.ID()] = historyCount{known, now}
				continue
			case now-count.since < historyIdle:
				counts[r.ID()] = count
				continue
			}
			proposals.Go(func() { _ = r.ForgetHistory(bounded, before) })
		}
		proposals.Wait()
		cancel()
		last = counts
	}
	return nil
}
