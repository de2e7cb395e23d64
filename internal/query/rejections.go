package query

import (
	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/query/scan"
)

// noteRejection marks a read if one of its tasks could have selected series that the tenant has rejected.
func (r *read) noteRejection(t *scan.Task) {
	if len(r.tenant.Rejections) == 0 {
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
