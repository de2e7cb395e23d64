package query

import (
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/watermark"
)

// A recovery loses what was acknowledged without the replica that it keeps. Such a point may have had any timestamp that
// was allowed then, so an answer that reaches back to the recovery, or further, is marked. That ends when the operator accepts
// the loss, or when those points would have expired. Rules cannot wait for either, so they are only told of the span.

// noteRestoredLoss must follow confirmRetention, which brings the catalog up to date if the nodes know of a later mark.
// A restore spreads the series anew, so any of the tenant's partitions may lack points.
func (r *read) noteRestoredLoss(minT int64) {
	seconds := r.tenant.Settings.RestoredLossAt
	if t, ok := r.cfg.Catalog.Tenant(r.id); ok {
		seconds = max(seconds, t.Settings.RestoredLossAt)
	}
	// The setting is rounded down.
	at := seconds*1000 + 999
	if seconds == 0 || minT > at+scan.FurthestAhead.Milliseconds() {
		return
	}
	for _, p := range r.tenant.Layout.Partitions() {
		if rec := (scan.Recovery{Partition: p, Span: watermark.Span{From: at, To: at}}); !slices.Contains(r.recoveries, rec) {
			r.recoveries = append(r.recoveries, rec)
		}
	}
}

// coverRecoveries adds to the coverage what the nodes have said of recoveries. It must come last, since
// the partitions that it calls missing have been read.
func (r *read) coverRecoveries() {
	for _, rec := range r.recoveries {
		if r.cfg.Clock.Now().Sub(time.UnixMilli(rec.To).Add(scan.FurthestAhead)) > r.retentionInForce() {
			continue
		}
		lost := watermark.Span{From: max(rec.From-r.tenant.Settings.Lateness().Milliseconds(), 0), To: rec.To}
		r.coverage.LostSpan = watermark.JoinLostSpans(r.coverage.LostSpan, lost)
		if r.options.Background || r.tenant.Settings.AcceptsLoss(rec.To) {
			continue
		}
		if !slices.Contains(r.coverage.Missing, rec.Partition) {
			r.markMissing(rec.Partition)
			r.coverage.Recovered = append(r.coverage.Recovered, rec.Partition)
		}
	}
}
