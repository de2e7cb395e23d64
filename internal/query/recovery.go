package query

import (
	"slices"

	"github.com/harborlight/tidemark/internal/query/scan"
)

// A recovery loses what was acknowledged without the replica that it keeps. Such a point may have had any timestamp that
// was allowed then, so an answer that reaches back to the recovery, or further, is marked. That ends when the operator accepts
// the loss, or when those points would have expired. Rules cannot wait for either, so their answers are not marked.

// RecoveryWarning begins the warning of an answer that is marked for a recovery, and for nothing else.
const RecoveryWarning = "incomplete: a recovery"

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
		if rec := (scan.Recovery{Partition: p, At: at}); !slices.Contains(r.recoveries, rec) {
			r.recoveries = append(r.recoveries, rec)
		}
	}
}

// acceptsLoss also asks the catalog as it is now, since the change that brings a restored loss may take an acceptance back.
func (r *read) acceptsLoss(at int64) bool {
	now, ok := r.cfg.Catalog.Tenant(r.id)
	return r.tenant.Settings.AcceptsLoss(at) && (!ok || now.Settings.AcceptsLoss(at))
}

// coverRecoveries adds to the coverage what the nodes have said of recoveries. It must come last, since
// the partitions that it calls missing have been read.
func (r *read) coverRecoveries() {
	for _, rec := range r.recoveries {
		if rec.At+scan.FurthestAhead.Milliseconds() < r.cutoff() {
			continue
		}
		r.coverage.LatestRecovery = max(r.coverage.LatestRecovery, rec.At)
		if r.options.Background || r.acceptsLoss(rec.At) {
			continue
		}
		r.coverage.RecoveredAt = max(r.coverage.RecoveredAt, rec.At)
		if !slices.Contains(r.coverage.Missing, rec.Partition) {
			r.markMissing(rec.Partition)
			r.coverage.Recovered = append(r.coverage.Recovered, rec.Partition)
		}
	}
}
