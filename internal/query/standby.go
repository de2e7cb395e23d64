package query

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A copy of another cluster's tenant has what that had acknowledged by some time, and so all points up to its watermark then.
// An answer that reaches beyond the watermark is incomplete. Any other can only lack backfill, and warns of that once the copy
// is behind.

// Copies is what the catalog knows of a standby's tenants.
type Copies interface {
	IsStandby(id string) bool
	Copied(id string) tenant.Copied
	UnseenUntil() int64
}

// mayLackCopies is false for nearly all reads.
func (r *read) mayLackCopies() bool {
	return r.cfg.Copies != nil && !r.options.Background && (r.tenant == nil || r.tenant.Region.Standby || r.tenant.HasGap())
}

// noteUncopied must precede the scan, since the copy goes on meanwhile.
func (r *read) noteUncopied(task *scan.Task) {
	r.noteShortRecords(task)
	if r.cfg.Copies != nil && !r.options.Background && r.tenant != nil && r.tenant.MarksRecords() {
		r.noteRecordsOfGap(task)
	}
	if !r.mayLackCopies() {
		return
	}
	copied := r.cfg.Copies.Copied(r.id)
	isBeyond := task.MaxT > copied.Through || copied.AsOf == 0
	switch {
	case r.tenant != nil && !r.tenant.Region.Standby:
		r.noteGap(copied, isBeyond)
	case r.tenant == nil && !r.cfg.Copies.IsStandby(r.id):
		if at := r.cfg.Copies.UnseenUntil(); at != 0 {
			r.uncopied = fmt.Sprintf("incomplete: this cluster was promoted at %s, and the old one may have a tenant of this name that was never copied; "+
				"an administrator ends this mark by setting loss_accepted_until=%d for _default", dateOf(at), at/1000)
		}
	case copied.AsOf == 0:
		r.uncopied = "incomplete: this cluster is a standby, and has yet to copy the tenant's points"
	case isBeyond:
		r.uncopied = "incomplete: this cluster is a standby, and may lack the points after " + dateOf(copied.Through)
	case copied.IsBehind(r.cfg.Clock.Now()):
		r.copyNotice = "this cluster is a standby, and lacks any backfill or deletion since " + dateOf(copied.AsOf)
	}
}

// noteCopiedWatermark must precede the scan too. A standby's own watermark only says that no sender is on its way to it.
func (r *read) noteCopiedWatermark() {
	if r.copiedThrough == nil && r.mayLackCopies() && r.tenant != nil && r.tenant.Region.Standby {
		r.copiedThrough = new(r.cfg.Copies.Copied(r.id).Through)
	}
}

// noteGap is for a promoted tenant. The old cluster may take points for as long as it has not yielded, since some senders may stay with it.
func (r *read) noteGap(copied tenant.Copied, isBeyond bool) {
	const ends = "until that cluster is back, or an administrator sets loss_accepted_until=%d"
	at := r.tenant.Region.PromotedAt
	if isBeyond {
		r.uncopied = fmt.Sprintf("incomplete: the tenant was promoted at %s, and may lack points that the old cluster took after %s, "+ends,
			dateOf(at), dateOf(copied.Through), at/1000)
	} else {
		r.copyNotice = fmt.Sprintf("the tenant was promoted, and lacks any backfill that the old cluster took after %s, "+ends, dateOf(copied.AsOf), at/1000)
	}
}

// noteRecordsOfGap outlasts the gap, since what rules have recorded without its points stays as it is. A selector that names no
// metric, as that of a listing, is only warned.
func (r *read) noteRecordsOfGap(task *scan.Task) {
	handover := r.tenant.Handover()
	if task.MaxT <= handover.From {
		return
	}
	names := regex.CompileSmall(slices.DeleteFunc(slices.Clone(task.Matchers), func(m *labels.Matcher) bool { return m.Name != model.MetricName }))
	found, isFound := "", false
	for metric, reach := range r.cfg.Recorded(r.id) {
		rulesOut := func(m *labels.Matcher) bool { return metric != "" && !m.Matches(metric) }
		if task.MinT <= handover.To+reach.Milliseconds() && (!isFound || metric < found) && !slices.ContainsFunc(names, rulesOut) {
			found, isFound = metric, true
		}
	}
	if !isFound {
		return
	}
	text := fmt.Sprintf("rules may have recorded %s without some points around the promotion at %s; "+
		"an administrator ends this mark by setting loss_accepted_until=%d", cmp.Or(found, "any metric"), dateOf(handover.At), handover.At/1000)
	if len(names) > 0 {
		r.shortRecords = "incomplete: " + text
	} else {
		r.copyNotice = text
	}
}

func (r *read) coverUncopied() {
	c := &r.coverage
	if c.Behind = r.copyNotice; c.Behind != "" {
		c.Notice = strings.TrimSuffix(c.Behind+"; "+c.Notice, "; ")
	}
	if r.uncopied != "" && r.shortRecords != "" {
		r.uncopied += "; " + strings.TrimPrefix(r.shortRecords, "incomplete: ")
	}
	if text := cmp.Or(r.uncopied, r.shortRecords); text != "" {
		c.Complete, c.Uncopied = false, text
	}
	if r.copiedThrough != nil {
		c.Watermark = min(c.Watermark, *r.copiedThrough)
	}
}

func dateOf(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339) }
