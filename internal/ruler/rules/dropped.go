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

// askForDropped returns the outlook for a query of the windows from this one to the last. It is nil in good health.
func (w *Window) askForDropped(last int64) *watermark.Outlook {
	return watermark.AskForDropped(slices.DeleteFunc(slices.Clone(w.outages), func(o watermark.Span) bool {
		return o.From > last || !o.MayLeaveGapAt(max(w.state.Next, o.From))
	}))
}

// excuseDropped takes the gaps from the batch. For another rule it asks for them, if an alert would start or end.
func (w *Window) excuseDropped(
	ctx context.Context, store Store, r *Rule, breaches map[string]rulestate.Alert, before rulestate.Rule,
) error {
	at := w.state.Next
	outlook := w.askForDropped(at)
	if outlook == nil {
		return nil
	}
	// An alert that has paged early has been judged already.
	pagedEarly := func(ls model.Labels) bool { return before.Early[string(ls)].Window == at }
	changing := slices.DeleteFunc(startingOrEnding(breaches, before.Alerts), pagedEarly)
	if len(changing) == 0 {
		return nil
	}
	lagging := w.batchedLagging
	if w.batched != r {
		var err error
		_, lagging, err = store.QueryRange(ctx, RangeQuery{Expr: r.Expr, First: at, Last: at, Step: 1, Outlook: outlook})
		if err != nil && !isFault(err) {
			return err
		}
	}
	wouldStart := r.excuse(changing, droppedAt(lagging, at), breaches, before.Alerts)
	if wouldStart && at-outlook.Outages[0].From >= r.For.Milliseconds() && !slices.Contains(w.excused, r.Name) {
		w.excused = append(w.excused, r.Name)
	}
	return nil
}

// excuseDropped leaves it to the group's own windows to list what it excuses.
func (e *replay) excuseDropped(window int64, breaches, before map[string]rulestate.Alert) {
	if slices.ContainsFunc(e.outlook.Outages, func(o watermark.Span) bool { return o.MayLeaveGapAt(window) }) {
		e.rule.excuse(startingOrEnding(breaches, before), droppedAt(e.marks.series, window), breaches, before)
	}
}

func startingOrEnding(breaches, before map[string]rulestate.Alert) []model.Labels {
	return slices.Concat(missing(breaches, before), missing(stillFiring(before), breaches))
}

// droppedAt returns, with a watermark of 0, the series that are in a gap of dropped points at a time.
func droppedAt(lagging []query.LaggingSeries, at int64) (dropped []query.LaggingSeries) {
	for _, d := range lagging {
		if slices.ContainsFunc(d.Dropped, func(gap watermark.Span) bool { return gap.From <= at && at <= gap.To }) {
			dropped = append(dropped, query.LaggingSeries{Labels: d.Labels})
		}
	}
	return dropped
}

// excuse makes the breaches agree with the alerts before them, for those of the changing ones that a dropped series
// could change. It reports whether one of those would have started.
func (r *Rule) excuse(
	changing []model.Labels, dropped []query.LaggingSeries, breaches, before map[string]rulestate.Alert,
) (wouldStart bool) {
	marks := r.analysis.watermarks(&watermark.Outlook{Unseen: 1, Limit: 1}, dropped)
	for _, ls := range changing {
		if marks.of(ls) > 0 {
			continue
		}
		if a, firing := before[string(ls)]; firing {
			breaches[string(ls)] = a
		} else {
			delete(breaches, string(ls))
			wouldStart = true
		}
	}
	return wouldStart
}
