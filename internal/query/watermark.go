package query

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// An answer first has its tenant's watermark. If some failed write holds that back, the series that the query selected
// may well be complete for longer. The tenant's outlook lists the spans of time in which points may still be on their
// way, and a series lags only if it has a gap within one. The nodes must look for such gaps before they read
// the points, so the query is run again with the outlook.
//
// Since a failed node holds every tenant at once, that is done only for
// small queries, and only where it can make a difference.

const (
	// maxCheckedSeries is the most that a query may select to be run again.
	maxCheckedSeries = 2000
	// heldBy is how far beyond its lateness a watermark must be behind for the tenant to be looked into.
	heldBy = 4 * time.Second
	// outlookTimeout keeps a partition that does not answer from slowing the query.
	outlookTimeout = 50 * time.Millisecond
	// leastRefineTimeout does the same for the second run, which may otherwise take four times as long as the first.
	leastRefineTimeout = 250 * time.Millisecond
)

// refine returns the answer with the watermark of the series that it selected, and a warning if some of those
// are waiting in a sender that was turned away. again runs the query with an outlook. If that fails, the first answer stands.
func (e *Engine) refine(ctx context.Context, id string, first *Answer, again func(context.Context, *watermark.Outlook) (*Answer, error)) *Answer {
	o, held := e.outlookIfHeld(ctx, id, first)
	if !held {
		return first
	}
	// A source's new series arrive with its old ones, so a selector that has found one need not wait for any that is unseen.
	oneSource := len(first.selectors) == 1 && slices.ContainsFunc(first.selectors[0], namesSource)
	if first.Stats.Series > maxCheckedSeries {
		if o.Refusal != "" && o.Tenant < o.Limit-o.Horizon {
			first.Late = "late: some of the selected series may be waiting in a sender that was turned away: " + o.Refusal
		}
		return first
	}
	if !oneSource && o.Refusal == "" {
		return first
	}
	ctx, cancel := context.WithTimeout(ctx, max(leastRefineTimeout, 4*first.Stats.Total))
	defer cancel()
	a, err := again(ctx, &o)
	if err != nil || !a.Complete {
		return first
	}

	mark := min(o.Unseen, o.Strangers())
	if oneSource && a.Stats.Series > 0 {
		mark = o.Limit
	}
	waiting := false
	for _, d := range a.Lagging {
		mark = min(mark, d.Watermark)
		waiting = waiting || d.Awaited
	}
	for _, refused := range o.Refused {
		if slices.ContainsFunc(a.selectors, func(s []*labels.Matcher) bool { return couldSelect(s, refused.Pattern) }) {
			mark = min(mark, refused.Watermark)
			waiting = true
		}
	}
	a.Watermark = max(a.Watermark, mark)
	if waiting && o.Refusal != "" {
		a.Late = fmt.Sprintf("late: selected series lack points after %s, which may be waiting in a sender that was turned away: %s",
			time.UnixMilli(a.Watermark).UTC().Format(time.RFC3339), o.Refusal)
	}
	return a
}

func (e *Engine) outlookIfHeld(ctx context.Context, id string, a *Answer) (_ watermark.Outlook, held bool) {
	t, ok := e.cfg.Catalog.Tenant(id)
	if !ok || e.cfg.Outlooks == nil || !a.Complete || a.Watermark == 0 {
		return watermark.Outlook{}, false
	}
	if e.cfg.Clock.Now().Sub(time.UnixMilli(a.Watermark)) < t.Settings.Lateness()+heldBy {
		return watermark.Outlook{}, false
	}
	ctx, cancel := context.WithTimeout(ctx, outlookTimeout)
	defer cancel()
	o := e.cfg.Outlooks(ctx, []*tenant.Tenant{t})[0]
	return o, o.Held()
}

func namesSource(m *labels.Matcher) bool {
	return m.Type == labels.MatchEqual && m.Value != "" && slices.Contains(watermark.SourceLabels(), m.Name)
}

// couldSelect reports whether a selector could match a series that has the labels of a pattern, and any others.
func couldSelect(selector []*labels.Matcher, pattern model.Labels) bool {
	return !slices.ContainsFunc(selector, func(m *labels.Matcher) bool {
		value := pattern.Get(m.Name)
		return m.Type == labels.MatchEqual && len(value) > 0 && string(value) != m.Value
	})
}
