package querytest

import (
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/watermark"
)

// Doubts judges series by an outlook, as the nodes of a cluster do if none has been written late. Without an outlook there are none.
func Doubts(o *watermark.Outlook, selected promql.Matrix, recorded func(labels.Labels) bool) (doubts []query.Doubt) {
	if o == nil {
		return nil
	}
	for _, s := range selected {
		var times []int64
		var stale []bool
		for _, p := range s.Floats {
			if p.T >= o.Tenant-watermark.History {
				times = append(times, p.T)
				stale = append(stale, value.IsStaleNaN(p.F))
			}
		}
		evidence := watermark.Evidence{Times: times, IsStale: func(i int) bool { return stale[i] }, Recorded: recorded(s.Metric)}
		if mark, awaited := o.Series(evidence); mark < o.Limit {
			doubts = append(doubts, query.Doubt{Labels: model.FromPrometheus(s.Metric), Watermark: mark, Awaited: awaited})
		}
	}
	return doubts
}
