package query

import (
	"cmp"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/query/scan"
)

// noteSelection marks a read if the tenant's own choices may have cut one of its tasks short.
func (r *read) noteSelection(t *scan.Task) {
	r.noteRejection(t)
	if r.cfg.Selected != nil && !r.options.Background {
		r.coverage.Notice = cmp.Or(r.cfg.Selected(r.tenant, t.Matchers, t.MinT), r.coverage.Notice)
	}
}

// noteRejection marks a read if one of its tasks could have selected series that the tenant has rejected.
func (r *read) noteRejection(t *scan.Task) {
	// The tables of cardinality are of the series that take up room, which rejected ones do not.
	if len(r.tenant.Rejections) == 0 || t.Kind == scan.Cardinality {
		return
	}
	var metric string
	if named := metricsOf([][]*labels.Matcher{t.Matchers}); named != nil {
		metric = named[0]
	}
	oldest := r.cfg.Clock.Now().Add(-r.retentionInForce()).UnixMilli()
	if found := r.tenant.Rejections.Affecting(metric, max(t.MinT, oldest), t.MaxT); found != nil {
		r.coverage.Rejection = found
	}
}
