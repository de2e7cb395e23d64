package query

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/query/scan"
)

// noteRange adds to the coverage all that the catalog says may be missing from a task's range. It is for every range that
// an answer rests on, whether its points are read now or were read for a cache.
func (r *read) noteRange(ctx context.Context, t *scan.Task) {
	if r.tenant != nil {
		r.confirmRetention(ctx, t.MinT)
		r.noteExpiry(t.MinT)
		r.noteSelection(t)
	}
	r.noteLosses(t.MinT, t.MaxT)
	r.noteUncopied(t)
}

// addNotice keeps the notices that the read has already.
func (r *read) addNotice(text string) {
	if c := &r.coverage; !strings.Contains(c.Notice, text) {
		c.Notice = strings.TrimPrefix(c.Notice+"; "+text, "; ")
	}
}

// noteSelection marks a read if the tenant's own choices may have cut one of its tasks short.
func (r *read) noteSelection(t *scan.Task) {
	r.noteRejection(t)
	if r.cfg.Selected != nil && !r.options.Background {
		r.addNotice(r.cfg.Selected(r.tenant, t.Matchers, t.MinT))
	}
}

// noteRejection marks a read if one of its tasks could have selected series that the tenant has rejected.
// It must follow confirmRetention, which brings the catalog up to date if the nodes know of a later rejection.
func (r *read) noteRejection(t *scan.Task) {
	rejections := r.tenant.Rejections
	if now, ok := r.cfg.Catalog.Tenant(r.id); ok && now.Generation == r.tenant.Generation {
		rejections = now.Rejections
	}
	// The tables of cardinality are of the series that take up room, which rejected ones do not.
	if len(rejections) == 0 || t.Kind == scan.Cardinality {
		return
	}
	var metric string
	if named := metricsOf([][]*labels.Matcher{t.Matchers}); named != nil {
		metric = named[0]
	}
	oldest := r.cfg.Clock.Now().Add(-r.retentionInForce()).UnixMilli()
	found := rejections.Affecting(metric, max(t.MinT, oldest), t.MaxT)
	// A host's tags may give a series other labels than it was sent with.
	if found != nil && len(found.Scope) > 0 && r.tenant.TagKeys.Len() == 0 {
		found = rejections.Affecting(metric, max(t.MinT, oldest), t.MaxT, regex.CompileSmall(t.Matchers)...)
	}
	if found == nil && r.cfg.Recorded != nil {
		reach := sync.OnceValue(func() time.Duration { return r.cfg.Recorded(r.id)[metric] })
		found = rejections.AffectingRecords(metric, max(t.MinT, oldest), t.MaxT, reach)
	}
	if found != nil {
		r.coverage.Rejection = found
	}
}

// noteSecondWriters marks a read that has chosen between the writers of a series.
func (r *read) noteSecondWriters() {
	remedy := "once the tenant has a ha_replica_label, a selector can name either"
	if label := r.replicaLabel(); label != "" {
		remedy = fmt.Sprintf(`select {%[1]s!~"%[2]s.+"} for the first, and {%[1]s=~"%[2]s.+"} for the others`, label, model.RivalPrefix)
	}
	r.coverage.Complete = false
	r.coverage.SecondWriters = "incomplete: several senders write one series, and the answer shows one of them at a time; " + remedy
}
