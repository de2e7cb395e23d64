package query

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A recovery loses what was acknowledged without the replica that it keeps. Such a point may have had any timestamp that
// was allowed then, so an answer that reaches back to the recovery, or further, is marked. That ends when the operator accepts
// the loss, or when those points would have expired. Alerts cannot wait for either, so background work is only told that
// its answer awaits a restore.

// RecoveryWarning begins the warning of an answer that is marked for a recovery, and for nothing else.
const RecoveryWarning = "incomplete: a recovery"

// A loss is one that a read has reached into. A partition's own is in read.recoveries instead.
type loss struct {
	tenant.Loss
	// isFinal says that it was another cluster's, so that no more points can come.
	isFinal bool
}

func (l loss) newest() int64 { return cmp.Or(l.To, l.At+scan.FurthestAhead.Milliseconds()) }

// noteLosses must follow confirmRetention, which brings the catalog up to date if the nodes know of a later mark.
func (r *read) noteLosses(minT, maxT int64) {
	note := func(l loss) {
		if minT <= l.newest() && (l.To == 0 || l.From <= maxT) && !slices.Contains(r.losses, l) {
			r.losses = append(r.losses, l)
		}
	}
	now, exists := r.cfg.Catalog.Tenant(r.id)
	if r.tenant == nil {
		if at := r.cfg.Catalog.ForgottenAt(); at != 0 {
			note(loss{Loss: tenant.Loss{At: at}})
		}
		return
	}
	if !exists {
		now = r.tenant
	}
	// The setting is rounded down.
	if seconds := max(r.tenant.Settings.RestoredLossAt, now.Settings.RestoredLossAt, now.Region.LostAt/1000, now.Region.PeerGapAt/1000); seconds != 0 {
		note(loss{tenant.Loss{At: seconds*1000 + 999}, true})
	}
	r.noteGapSinceBackup(now, minT, maxT)
	for _, l := range now.Losses {
		note(loss{Loss: l})
	}
}

// noteGapSinceBackup marks no gap for rules, which wait for a restored tenant's senders, and then hold their alerts for the gap.
func (r *read) noteGapSinceBackup(t *tenant.Tenant, minT, maxT int64) {
	// A rule that reads only the time since the backup need not wait for its points.
	at, isOfRule := t.Awaiting.Loading, r.options.Group != 0
	if t.IsHalfRestored() && ((!r.options.Background && minT <= at+scan.FurthestAhead.Milliseconds()) || (isOfRule && minT <= cmp.Or(t.Awaiting.MissingFrom, at))) {
		r.uncopied = cmp.Or(r.uncopied, fmt.Sprintf("incomplete: the tenant's restore has not ended; if it has stopped, run it again, "+
			"or an administrator ends this mark by setting loss_accepted_until=%d", at/1000))
	}
	gap, ok := t.GapSinceBackup()
	if !ok || r.options.Background || minT > gap.To || r.cutoff() > gap.To || r.acceptsLoss(gap.At) {
		return
	}
	if gap.From <= maxT {
		r.uncopied = cmp.Or(r.uncopied, fmt.Sprintf("incomplete: the tenant was restored, and may lack points that the old cluster took after %s; "+
			"an administrator ends this mark by setting loss_accepted_until=%d", dateOf(gap.From), gap.At/1000))
	} else {
		r.addNotice(fmt.Sprintf("the tenant was restored, and lacks any backfill that the old cluster took after %s; "+
			"an administrator ends this warning by setting loss_accepted_until=%d", dateOf(t.Awaiting.MissingFrom), gap.At/1000))
	}
}

// acceptsLoss also asks the catalog as it is now, since the change that brings a restored loss may take an acceptance back.
func (r *read) acceptsLoss(at int64) bool {
	now, ok := r.cfg.Catalog.Tenant(r.id)
	return r.tenant.Settings.AcceptsLoss(at) && (!ok || now.Settings.AcceptsLoss(at))
}

// coverRecoveries adds the losses to the coverage. It must come last, since the partitions that it calls missing have been read.
func (r *read) coverRecoveries() {
	for _, rec := range r.recoveries {
		r.coverLoss(loss{Loss: tenant.Loss{At: rec.At}}, rec.Partition)
	}
	for _, l := range r.losses {
		if r.tenant != nil {
			r.coverLoss(l, r.tenant.Layout.Partitions()...)
		} else if r.coverage.Complete && !r.options.Background {
			r.coverage.Complete, r.coverage.RecoveredAt = false, l.At
		}
	}
}

func (r *read) coverLoss(l loss, partitions ...model.Partition) {
	if l.newest() < r.cutoff() || (!l.isFinal && r.tenant.IsMended(l.At)) {
		return
	}
	r.coverage.LatestRecovery = max(r.coverage.LatestRecovery, l.At)
	if r.acceptsLoss(l.At) {
		return
	}
	if r.options.Background {
		r.coverage.AwaitsRestore = r.coverage.AwaitsRestore || !l.isFinal
		return
	}
	r.coverage.RecoveredAt = max(r.coverage.RecoveredAt, l.At)
	for _, p := range partitions {
		if !slices.Contains(r.coverage.Missing, p) {
			r.markMissing(p)
			r.coverage.Recovered = append(r.coverage.Recovered, p)
		}
	}
}
