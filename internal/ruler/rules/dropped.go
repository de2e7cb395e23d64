package rules

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/watermark"
)

// An OpenTelemetry SDK drops what it cannot send within seconds. So an outage of Tidemark leaves a gap in the series of
// a healthy process. An alert that would fire in such a gap, for the lack of those points, is listed in a notice
// instead. Whatever the stored values prove still pages, and so does a series that does not come back with Tidemark.

// SetOutages tells the window when Tidemark may have failed its tenant's requests.
func (w *Window) SetOutages(outages []watermark.Span) { w.outages = outages }

// Excused returns the alerts that would have fired in the window, but for an outage.
func (w *Window) Excused() []Unpaged { return w.excused }

// askForDropped returns the outlook for a query of the windows from this one to the last. It is nil in good health.
func (w *Window) askForDropped(last int64) *watermark.Outlook {
	return watermark.AskForDropped(slices.DeleteFunc(slices.Clone(w.outages), func(o watermark.Span) bool {
		return o.From > last || !o.MayLeaveGapAt(max(w.state.Next, o.From))
	}))
}

// excuseDropped takes the gaps from the batch. For another rule it asks for them, if an alert would fire.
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
	firing := slices.DeleteFunc(r.firingForLack(at, breaches, before.Alerts), pagedEarly)
	if len(firing) == 0 {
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
	w.excused = append(w.excused, r.excuse(firing, droppedAt(lagging, at), breaches)...)
	return nil
}

func (e *replay) excuseDropped(window int64, breaches, before map[string]rulestate.Alert) {
	if slices.ContainsFunc(e.outlook.Outages, func(o watermark.Span) bool { return o.MayLeaveGapAt(window) }) {
		undecided := func(ls model.Labels) bool { return !e.decided(ls, window) }
		firing := slices.DeleteFunc(e.rule.firingForLack(window, breaches, before), undecided)
		e.Excused = append(e.Excused, e.rule.excuse(firing, droppedAt(e.marks.series, window), breaches)...)
	}
}

// firingForLack returns the breaches that start to fire in a window, if the rule can fire for lack of points.
func (r *Rule) firingForLack(window int64, breaches, before map[string]rulestate.Alert) (firing []model.Labels) {
	if len(r.analysis.ofLack().influences) == 0 {
		return nil
	}
	for key, a := range breaches {
		if old := before[key]; !old.Firing() && window-cmp.Or(old.ActiveAt, window) >= r.For.Milliseconds() {
			firing = append(firing, a.Labels)
		}
	}
	return firing
}

// ofLack returns the analysis of only the selectors that fire the alert by lacking points.
func (a analysis) ofLack() analysis {
	a.influences = slices.DeleteFunc(slices.Clone(a.influences), func(in influence) bool { return in.trigger != byLack })
	return a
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

// excuse takes out of the breaches those of some alerts that fire for the lack of a dropped series, and returns them.
func (r *Rule) excuse(
	firing []model.Labels, dropped []query.LaggingSeries, breaches map[string]rulestate.Alert,
) (excused []Unpaged) {
	marks := r.analysis.ofLack().watermarks(&watermark.Outlook{Unseen: 1, Limit: 1}, dropped)
	for _, ls := range firing {
		if marks.of(ls) == 0 {
			delete(breaches, string(ls))
			excused = append(excused, Unpaged{Alert: r.Name, Labels: r.routeOf(ls)})
		}
	}
	return Distinct(excused)
}

// Distinct sorts a list in place, and returns each of its rules and sets of labels once.
func Distinct(list []Unpaged) []Unpaged {
	order := func(a, b Unpaged) int {
		return cmp.Or(bytes.Compare(a.Labels, b.Labels), cmp.Compare(a.Alert, b.Alert))
	}
	slices.SortFunc(list, order)
	return slices.CompactFunc(list, func(a, b Unpaged) bool { return order(a, b) == 0 })
}
