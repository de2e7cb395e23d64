package query

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A copy of another cluster's tenant has what that had acknowledged by some time, and so all points up to its watermark then.
// An answer that reaches beyond the watermark is incomplete. Any other can only lack backfill, and warns of that once the copy
// is older than visibleWithin.

// visibleWithin is how soon an acknowledged point is promised to show.
const visibleWithin = 10 * time.Second

// Copies is what the catalog knows of a standby's tenants.
type Copies interface {
	IsStandby(id string) bool
	Copied(id string) tenant.Copied
}

// mayLackCopies is false for nearly all reads.
func (r *read) mayLackCopies() bool {
	return r.cfg.Copies != nil && !r.options.Background && (r.tenant == nil || r.tenant.Region.Standby || r.tenant.HasGap())
}

// noteUncopied must precede the scan, since the copy goes on meanwhile.
func (r *read) noteUncopied(task *scan.Task) {
	if r.cfg.Copies != nil && !r.options.Background && r.tenant != nil && r.tenant.Awaiting.Promoted {
		r.noteRecordsOfGap(task)
	}
	if !r.mayLackCopies() {
		return
	}
	copied := r.cfg.Copies.Copied(r.id)
	isBeyond := task.MaxT > copied.Through || copied.AsOf == 0
	switch {
	case r.tenant != nil && !r.tenant.Region.Standby:
		r.noteGap(task, copied, isBeyond)
	case r.tenant == nil && !r.cfg.Copies.IsStandby(r.id):
	case copied.AsOf == 0:
		r.uncopied = "incomplete: this cluster is a standby, and has yet to copy the tenant's points"
	case isBeyond:
		r.copiedThrough = copied.Through
		r.uncopied = "incomplete: this cluster is a standby, and may lack the points after " + dateOf(copied.Through)
	case r.cfg.Clock.Now().UnixMilli()-copied.AsOf > visibleWithin.Milliseconds():
		r.copyNotice = "this cluster is a standby, and lacks any backfill or deletion since " + dateOf(copied.AsOf)
	}
}

// noteGap is for a promoted tenant. The old cluster may have taken points until the senders had come over.
func (r *read) noteGap(task *scan.Task, copied tenant.Copied, isBeyond bool) {
	const ends = "until that cluster is back, or an administrator sets loss_accepted_until=%d"
	until, _ := r.tenant.AwaitedUntil()
	at := r.tenant.Region.PromotedAt
	switch {
	case task.MinT > until:
	case isBeyond:
		r.uncopied = fmt.Sprintf("incomplete: the tenant was promoted at %s, and may lack points that the old cluster took after %s, "+ends,
			dateOf(at), dateOf(copied.Through), at/1000)
	default:
		r.copyNotice = fmt.Sprintf("the tenant was promoted, and lacks any backfill that the old cluster took after %s, "+ends, dateOf(copied.AsOf), at/1000)
	}
}

// noteRecordsOfGap outlasts the gap, since what rules have recorded without its points stays as it is.
func (r *read) noteRecordsOfGap(task *scan.Task) {
	wait := r.tenant.Awaiting
	if until, _ := r.tenant.AwaitedUntil(); task.MaxT <= wait.MissingFrom || task.MinT > until || r.tenant.Settings.AcceptsLoss(wait.Since) {
		return
	}
	for metric := range r.cfg.Recorded(r.id) {
		if slices.ContainsFunc(task.Matchers, func(m *labels.Matcher) bool { return m.Name == model.MetricName && m.Value == metric }) {
			r.copyNotice = fmt.Sprintf("rules may have recorded %s without some points around the promotion at %s; "+
				"an administrator ends this warning by setting loss_accepted_until=%d", metric, dateOf(wait.Since), wait.Since/1000)
		}
	}
}

func (r *read) coverUncopied() {
	r.coverage.Notice = cmp.Or(r.copyNotice, r.coverage.Notice)
	if r.uncopied != "" {
		r.coverage.Complete, r.coverage.Uncopied = false, r.uncopied
	}
	if r.copiedThrough != 0 {
		r.coverage.Watermark = min(r.coverage.Watermark, r.copiedThrough)
	}
}

func dateOf(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339) }
