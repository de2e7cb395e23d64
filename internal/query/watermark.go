package query

import (
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/watermark"
)

// check returns when the nodes are to look for a later watermark than the tenant's. Since a failed node holds every
// tenant at once, they do so only where it can make a difference.
func (r *read) check() scan.Check {
	switch {
	case !r.refines || r.slice != nil:
		return scan.CheckNever
	case r.selectsOneSource():
		return scan.CheckIfHeld
	}
	return scan.CheckIfRefused
}

func (r *read) selectsOneSource() bool {
	return len(r.selectors) == 1 && slices.ContainsFunc(r.selectors[0], namesSource)
}

func namesSource(m *labels.Matcher) bool {
	return m.Type == labels.MatchEqual && m.Value != "" && slices.Contains(watermark.SourceLabels(), m.Name)
}

// finalHold returns what holds back a read that has fetched everything.
func (r *read) finalHold() scan.Hold {
	if !r.refines || !r.fetched || r.copiedThrough != nil {
		return scan.Hold{}
	}
	h := r.hold
	// A source's new series arrive with its old ones, so a selector that has found one need not wait for any that is unseen.
	if r.selectsOneSource() && r.stats.Series > 0 {
		h.Unseen = h.Found
	}
	return h
}

// refine gives an answer the watermark of the series that it selected, and a warning if some of those
// are waiting in a sender that was turned away.
func (a *Answer) refine(h scan.Hold) {
	if !a.Complete || a.Watermark == 0 {
		return
	}
	a.Watermark = max(a.Watermark, min(h.Found, h.Unseen))
	switch {
	case h.Refusal == "":
	case h.Waiting:
		a.Late = fmt.Sprintf("late: selected series lack points after %s, which may be waiting in a sender that was turned away: %s",
			time.UnixMilli(a.Watermark).UTC().Format(time.RFC3339), h.Refusal)
	case h.Overdue:
		a.Late = "late: some of the selected series may be waiting in a sender that was turned away: " + h.Refusal
	}
}
