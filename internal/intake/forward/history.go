package forward

import (
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/batch"
	"github.com/harborlight/tidemark/internal/shard"
)

// identify takes history for unknown if the batch may make it active, so that it must pass the limits of a new series.
func identify(replica *partition.Replica, class Class, p *batch.Batch, serials []uint64) (_ []uint64, unknown []int) {
	if class == Backfill && shard.WritesHistory(p.Sender, p.MaxT, replica.Watermark().Clock()) {
		return replica.Shard().IdentifyWithHistory(p.Tenant, p.Series, serials)
	}
	return replica.Shard().Identify(p.Tenant, p.Series, serials)
}

// mayCreate decides whether there is memory for some new series of a batch. History has a share of its own.
func (h *AppendHandler) mayCreate(replica *partition.Replica, class Class, p *batch.Batch, series []int) error {
	follower, history := replica.Status().FullestFollower, 0
	if class == Backfill {
		now := replica.Watermark().Clock()
		for _, i := range series {
			if shard.WritesHistory(p.Sender, shard.NewestOf(&p.Series[i]), now) {
				history++
			}
		}
	}
	if history > 0 {
		err := h.cfg.Memory.MayCreateHistory(replica.Shard().HistoryOnNode(), history, follower)
		if err != nil || history == len(series) {
			return err
		}
	}
	return h.cfg.Memory.MayCreate(p.Tenant, len(series)-history, follower)
}
