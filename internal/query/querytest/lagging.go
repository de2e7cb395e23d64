package querytest

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/watermark"
)

// Lagging finds the series that lag by an outlook, as the nodes of a cluster do if each has come alone, and none late. Without an outlook there are none.
func Lagging(o *watermark.Outlook, selected promql.Matrix, recorded func(labels.Labels) bool) (lagging []query.LaggingSeries) {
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
		evidence.Sender = model.SenderTag(0).For([]model.Series{{Labels: model.FromPrometheus(s.Metric)}})
		evidence.Delta = s.Metric.Get(model.TemporalityLabel) == model.Delta
		evidence.HasTarget = watermark.HasTarget(model.FromPrometheus(s.Metric))
		if o.AsksForOverdue() {
			if gaps := o.GapsOf(evidence); len(gaps) > 0 {
				lagging = append(lagging, query.LaggingSeries{Labels: model.FromPrometheus(s.Metric), Gaps: gaps})
			}
			continue
		}
		mark, awaited := o.Series(evidence)
		evidence.MayDrop = s.Metric.Has("otel_scope_name")
		d := query.LaggingSeries{
			Labels: model.FromPrometheus(s.Metric), Watermark: mark, Awaited: awaited, Stays: awaited && o.Stays(evidence, mark),
			Vouches: !awaited && o.Vouches(evidence), Dropped: o.Dropped(evidence),
		}
		if mark < o.Limit || d.Vouches || d.Dropped != nil {
			lagging = append(lagging, d)
		}
	}
	return lagging
}

// Omit returns the selected series that query.Options.CompleteBeyond leaves, and marks the others among the lagging
// ones.
func Omit(selected promql.Matrix, lagging []query.LaggingSeries, completeBeyond int64) promql.Matrix {
	omitted := map[string]bool{}
	for i, d := range lagging {
		lagging[i].Omitted = completeBeyond != 0 && d.Watermark <= completeBeyond
		omitted[string(d.Labels)] = lagging[i].Omitted
	}
	return slices.DeleteFunc(slices.Clone(selected), func(s promql.Series) bool {
		return omitted[string(model.FromPrometheus(s.Metric))]
	})
}
