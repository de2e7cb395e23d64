package intake

import (
	"fmt"
	"time"

	"github.com/harborlight/tidemark/internal/intake/forward"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/tenant"
)

// noteConflicts refuses the points that a leader has found not to count. Sending them again would not help.
func (job *write) noteConflicts(item *forward.Item) {
	positions := job.locate(nil, item)
	if len(positions) == 0 {
		return
	}
	when := "the same millisecond"
	if loss, ok := item.Ack.Loss(); ok {
		when = time.UnixMilli(loss.T).UTC().Format("2006-01-02T15:04:05.000Z")
		job.leftOut.Points += loss.Points
		job.leftOut.Histograms += loss.Histograms
		job.leftOut.Conflicting += loss.Points + loss.Histograms
	} else {
		for _, i := range positions {
			job.leftOut.count(&job.sorted[i])
		}
	}
	s := &job.sorted[positions[0]]
	reason, what := limits.ConflictingValues, "value"
	if s.ID.IsDelta() {
		reason, what = limits.ConflictingDeltas, "delta"
	}
	var also string
	if job.rivalry != "" {
		also = ". Also, " + job.rivalry
	}
	job.refuse(&limits.Refusal{Reason: reason, Final: true, Detail: fmt.Sprintf(
		"series %.300s already has another %s for %s, which stays; give each sender's series a label of its own, "+
			"and each point a millisecond of its own; for a pair of Prometheus servers, that is the external label "+
			"which ha_replica_label names, __replica__ by default", s.Labels.WithoutHalf().String(), what, when) + also})
}

// noteRepeats warns of deltas that were taken for a retry, unless it was this node that sent them twice.
func (job *write) noteRepeats(item *forward.Item) {
	if positions := job.locate(nil, item); len(positions) > 0 && !item.MayBeStoredTwice() {
		job.widen(&job.repeated, tenant.RepeatedDeltas, positions)
		job.warning = fmt.Sprintf("series %.300s has had this delta before, with the same value, start time and time. "+
			"It counts once, as a retry, though Tidemark knows of no request that failed. If it is another sender's, "+
			"counts are too low: set ignore_host: true in the Collector's statsd receiver, "+
			"or give each sender an attribute of its own", job.sorted[positions[0]].Labels.WithoutHalf().String())
	}
}
