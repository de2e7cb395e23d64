package rules

import (
	"context"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/watermark"
)

// An OpenTelemetry SDK drops what it cannot send within seconds. So an outage of Tidemark leaves a gap in the series of
// a healthy process. An alert neither starts nor ends in a window that lies in such a gap of a series that it reads.
// A series that does not come back with Tidemark has no such gap, and pages.

// SetOutages tells the window when Tidemark may have failed its tenant's requests.
func (w *Window) SetOutages(outages []watermark.Span) { w.outages = outages }

// Excused returns the names of the alerts that would have started in the window, but for an outage.
func (w *Window) Excused() []string { return w.excused }

// excuseDropped makes the breaches agree with the alerts before the window, wherever dropped points could be the
// difference.
func (w *Window) excuseDropped(
	ctx context.Context, store Store, r *Rule, breaches map[string]rulestate.Alert, before rulestate.Rule,
) error {
	at := w.state.Next
	near := slices.DeleteFunc(slices.Clone(w.outages), func(o watermark.Span) bool { return !o.MayLeaveGapAt(at) })
	if len(near) == 0 {
		return nil
	}
	// An alert that has paged early has been judged already.
	changed := slices.DeleteFunc(
		slices.Concat(missing(breaches, before.Alerts), missing(stillFiring(before.Alerts), breaches)),
		func(ls model.Labels) bool { return before.Early[string(ls)].Window != 0 })
	if len(changed) == 0 {
		return nil
	}
	outlook := watermark.Outlook{Tenant: near[0].From - 1, Unseen: at + 1, Limit: at + 1}
	outlook.Outages = watermark.Outages{Spans: near, At: at}
	_, lagging, err := store.QueryRange(ctx, RangeQuery{Expr: r.Expr, First: at, Last: at, Step: 1, Outlook: &outlook})
	if err != nil && !isFault(err) {
		return err
	}
	dropped := slices.DeleteFunc(lagging, func(d query.LaggingSeries) bool { return !d.Dropped })
	marks := r.analysis.watermarks(&outlook, dropped)
	for _, ls := range changed {
		if marks.of(ls) > at {
			continue
		}
		if a, firing := before.Alerts[string(ls)]; firing {
			breaches[string(ls)] = a
			continue
		}
		delete(breaches, string(ls))
		if at-near[0].From >= r.For.Milliseconds() && !slices.Contains(w.excused, r.Name) {
			w.excused = append(w.excused, r.Name)
		}
	}
	return nil
}
