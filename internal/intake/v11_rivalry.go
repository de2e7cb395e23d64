package intake

import (
	"github.com/harborlight/tidemark/internal/intake/forward"
	"github.com/harborlight/tidemark/internal/intake/limits"
)

// refuseRivalInV11 refuses the points of a second writer, for which cluster version 11 has no half.
func (job *write) refuseRivalInV11(item *forward.Item) {
	rivalry, lost := item.Ack.V11Rivalry()
	job.leftOut.Points += lost.Points
	job.leftOut.Histograms += lost.Histograms
	job.refuse(&limits.Refusal{Reason: limits.ConflictingSenders, Final: true,
		Detail: job.describeRivalry(item, rivalry) + ". Until the upgrade is finalized, only one's points are stored"})
}
