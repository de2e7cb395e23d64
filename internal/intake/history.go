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
	// historyIdle is how long history stays after its last write, while the node has room. A backfill that goes through
	// time would otherwise have to create its series again and again.
	historyIdle = 30 * time.Second
)

// senderTag returns the tag under which a request's points are stored. It lifts the limits on active series from
// a backfill that makes none active.
func (in *Intake) senderTag(r *request, newest int64) model.SenderTag {
	switch {
	case !r.Backfill:
		return r.SenderTag
	case in.version().WritesV10():
		return model.BackfillTag
	case r.tenant.Settings.MaxSeries > 0 && shard.WritesHistory(model.HistoryTag, newest, in.now().UnixMilli()):
		r.tenant = new(*r.tenant)
		r.tenant.Settings.MaxSeries = 0
	}
	return model.HistoryTag
}

// forgetHistory has the partitions that this node leads forget their idle history, and all of it once the node is
// short of room. Errors are ignored, because the next round tries again.
func (s *Service) forgetHistory(ctx context.Context) error {
	for round := 0; clock.Poll(ctx, historyCheckEvery); round++ {
		var proposals sync.WaitGroup
		bounded, cancel := context.WithTimeout(ctx, time.Second)
		onNode := -1
		for _, r := range s.cfg.Replicas.All() {
			if r.Shard().KnownHistory() == 0 || !r.Status().Leading {
				continue
			}
			if onNode < 0 {
				onNode = r.Shard().HistoryOnNode()
			}
			before := r.Watermark().Clock() - historyIdle.Milliseconds()
			if s.cfg.Memory.MustShedHistory(onNode, r.Status().FullestFollower) {
				before += 2 * historyIdle.Milliseconds()
			} else if round%int(historyIdle/historyCheckEvery/3) != 0 {
				continue
			}
			proposals.Go(func() { _ = r.ForgetHistory(bounded, before) })
		}
		proposals.Wait()
		cancel()
	}
	return nil
}
