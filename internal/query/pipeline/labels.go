package pipeline

import (
	"slices"

	prommodel "github.com/prometheus/common/model"

	"github.com/harborlight/tidemark/internal/model"
)

// NeededLabels names the labels of a series on which the result depends. It is nil if that may be any.
func (p *Pipeline) NeededLabels() []string {
	looksAtLabels := func(s Stage) bool { return s.Subquery == nil && s.Op.Func == "" }
	a := &p.Aggregation
	if !a.Reduces() || a.Without || slices.Contains(a.Labels, model.HalfLabel) || slices.ContainsFunc(p.Stages, looksAtLabels) {
		return nil
	}
	return slices.Concat([]string{model.MetricName, prommodel.MetricTypeLabel, prommodel.MetricUnitLabel}, a.Labels)
}
