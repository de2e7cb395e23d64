package rules

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/watermark"
)

// An inevitability finds, during one replay, the alerts that are not decided but that no late point can undo.
//
// Such an alert has been in the result of the complete series alone for the whole of its "for", and only harmless
// selectors lack series that could reach it: see moves.go. Late data may show that it began earlier, or had another
// value. It ends only once that is decided, since a late series may keep it firing.
type inevitability struct {
	*replay
	// arrived is the result of all the points that have come. An inevitable alert is in that too, so
	// the complete series are not queried until it has an undecided breach.
	arrived *result
	// since has the first window of each alert's present run of sure breaches.
	since map[string]int64
	paged map[string]bool
	// firesAt has the latest window in which each undecided alert must be firing.
	firesAt map[string]int64

	// complete is the result of the complete series for some windows, and exact the watermarks
	// of its outputs by the selectors that are not harmless.
	complete *result
	exact    outputWatermarks
}

func (e *replay) newInevitability(arrived *result, from *base) *inevitability {
	n := &inevitability{replay: e, arrived: arrived, since: from.breachedSince, firesAt: map[string]int64{}}
	if e.rule.analysis.hasHarmless() {
		n.paged = e.pagedBefore()
	}
	return n
}

// advance takes a window's breaches and its decided transitions, and returns the other alerts that must be firing by
// then.
func (n *inevitability) advance(
	ctx context.Context, window int64, breaches map[string]rulestate.Alert, decided []rulestate.Transition,
) (found []rulestate.Transition, _ error) {
	if !n.rule.analysis.hasHarmless() {
		return nil, nil
	}
	if n.fed != nil { // Its outlook takes all records for complete.
		n.since = nil
		return nil, nil
	}
	for _, t := range decided {
		n.paged[string(t.Labels)] = t.Firing()
	}
	before := n.since
	n.since = map[string]int64{}
	var undecided []string
	for _, key := range slices.Sorted(maps.Keys(breaches)) {
		if n.decided(breaches[key].Labels, window) {
			n.since[key] = cmp.Or(before[key], window)
		} else {
			undecided = append(undecided, key)
		}
	}
	if len(undecided) == 0 {
		return nil, nil
	}
	vector, err := n.ofCompleteSeries(ctx, window)
	if err != nil {
		return nil, err
	}
	sure, err := n.breaches(ctx, vector, window)
	if err != nil {
		return nil, err
	}
	for _, key := range undecided {
		a, ok := sure[key]
		if !ok || window+n.Wait >= n.exact.of(a.Labels) {
			continue
		}
		n.since[key] = cmp.Or(before[key], window)
		a.ActiveAt, a.FiredAt, a.Hole = n.since[key], window, breaches[key].Hole
		t := rulestate.Transition{Alert: a, Window: window}
		if n.Holes.areKept() {
			t.Hides.To = window
		}
		if window-a.ActiveAt < n.rule.For.Milliseconds() {
			continue
		}
		n.firesAt[key] = window
		if !n.paged[key] && n.State.Rule(n.rule.Key).IsNews(t) {
			n.paged[key] = true
			found = append(found, t)
		}
	}
	// A page leaves its alert's earlier spells to a report, so those that have come by now must go first.
	if len(found) > 0 && n.resumed {
		return nil, errOldBase
	}
	return found, n.annotate(ctx, found, vector, window)
}

// ofCompleteSeries returns the result of the complete series in a window. Call it in the order of the windows.
func (n *inevitability) ofCompleteSeries(ctx context.Context, window int64) (promql.Vector, error) {
	interval := n.Group.Interval.Milliseconds()
	if n.complete == nil || window >= n.complete.first+int64(len(n.complete.windows))*interval {
		// A query omits a series from all of its windows. Irregular series are complete
		// only up to Unseen, so the windows before that get a query of their own.
		last := n.window(len(n.arrived.windows) - 1)
		if lastUnseen := n.lastBehind(n.outlook.Unseen); window <= lastUnseen {
			last = min(last, lastUnseen)
		}
		if err := n.queryComplete(ctx, window, last); err != nil {
			return nil, err
		}
	}
	return n.complete.windows[(window-n.complete.first)/interval], nil
}

// queryComplete sets complete and exact for some windows. If that cannot be done, their results are empty.
func (n *inevitability) queryComplete(ctx context.Context, first, last int64) error {
	interval := n.Group.Interval.Milliseconds()
	isShort := func(d query.LaggingSeries) bool { return d.Watermark <= last+n.Wait }
	n.exact = n.marks.withoutHarmless(nil)
	young, err := n.confirmer.awaitAny(ctx, watermark.Span{From: first, To: last})
	if err != nil {
		return err
	}
	if young == nil && !slices.ContainsFunc(n.arrived.lagging, isShort) {
		from, to := (first-n.arrived.first)/interval, (last-n.arrived.first)/interval
		n.complete = &result{first: first, windows: n.arrived.windows[from : to+1]}
		return nil
	}
	// The series are checked from the tenant's watermark on, and not from the base, since a range may reach back to an
	// old hole. A series whose siblings are awaited is complete itself.
	outlook := *n.outlook
	if outlook.Troubles = n.Outlook.Troubles; young != nil {
		outlook = n.Confirmation.withYoungGaps(outlook)
	}
	matrix, lagging, err := n.store.QueryRange(ctx, RangeQuery{
		Expr: n.rule.Expr, First: first, Last: last, Step: interval, Outlook: &outlook, CompleteBeyond: last + n.Wait,
	})
	if err != nil && !isFault(err) {
		return err
	}
	var omitted []query.LaggingSeries
	for _, d := range lagging {
		if d.Omitted {
			omitted = append(omitted, query.LaggingSeries{Labels: d.Labels, Watermark: math.MinInt64})
		} else if isShort(d) {
			matrix, n.progress.waiting = nil, true
		}
	}
	n.complete = &result{first: first, windows: byWindow(matrix, first, last, interval)}
	n.exact = n.marks.withoutHarmless(omitted)
	return nil
}
