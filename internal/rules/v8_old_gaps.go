package rules

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
)

// A gap suspends its readers for longestHold at most, but a long range or an offset covers it for longer. Such a reader goes on, and
// shows an error. If it is a recording rule, it has a gap of its own. If it is an alerting rule, an alert starts only if it would whatever
// belongs in the gap, and ends only if it would whatever belongs there. See bounds.go.

// longestReach is beyond any retention. It keeps the sum of nested ranges from overflowing.
const longestReach = 100 * 365 * 24 * time.Hour

// A flaw is what a gap does to the points that one selector reads.
type flaw uint8

const (
	flawless flaw = iota
	// lacksPoints says that the points are right, and that those which are missing are not the newest.
	lacksPoints
	unreliable
)

// times returns the earliest and the latest time for which a selector is evaluated in a window, with the whole of its ranges.
func (s selector) times(window int64) (oldest, newest int64) {
	if s.fixed != 0 {
		return s.fixed - s.fixedRange.Milliseconds(), s.fixed
	}
	return window - s.reach.Milliseconds(), window + s.ahead.Milliseconds()
}

// flawIn returns what the gap does to a selector in a window, however old the gap is.
func (o ShortOutput) flawIn(s selector, window int64) flaw {
	oldest, newest := s.times(window)
	switch {
	case !o.recording || o.gap.From > newest || o.gap.End() < oldest-o.interval.Milliseconds() || !o.isSeenBy(s):
		return flawless
	case !o.derived && o.gap.Cause == o.gap.To-longestHold.Milliseconds():
		return flawless // Those windows were recorded by a new expression. See queryAroundLoss.
	case o.derived || newest < o.gap.End()+o.interval.Milliseconds():
		return unreliable
	}
	return lacksPoints
}

// oldGaps are what a rule reads of gaps that no longer suspend it.
type oldGaps struct {
	// flaws has one for each of its selectors. It is nil if the rule reads no such gap.
	flaws []flaw
	seen  []seenGap
}

// A seenGap is a gap and the place of a selector that reads it.
type seenGap struct {
	ShortOutput
	selector int
}

// checkOldGaps also returns the error to show, if the rule reads any.
func (w *Window) checkOldGaps(r *Rule) (old oldGaps, _ error) {
	var worst ShortOutput
	var fed int64
	id := rulestate.RuleID{Group: w.state.GroupID(), Key: r.Key}
	// A circle passes a gap round for so long after it was last fed.
	patience := sync.OnceValue(func() time.Duration { return longestHold + w.circles.reach(id) })
	consider := func(o ShortOutput, closesCircle func() bool) {
		for i, s := range r.reads {
			f := o.flawIn(s, w.state.Next)
			if f == flawless {
				continue
			}
			// Recording rules that read each other would hand a gap round for ever. Only one from outside their circle keeps it going.
			since := w.state.Next
			if r.Recording && w.circles.joins(id, o.rule) {
				since = max(o.gap.Cause, o.gap.Fed)
			}
			fed = max(fed, since)
			if o.affects(s, w.state.Next) {
				continue // A recent gap has been dealt with by checkInputs.
			}
			if since < w.state.Next && since < w.state.Next-patience().Milliseconds() && closesCircle() {
				continue
			}
			if old.flaws == nil {
				old.flaws = make([]flaw, len(r.reads))
			}
			old.flaws[i] = max(old.flaws[i], f)
			old.seen = append(old.seen, seenGap{o, i})
			if worst.name == "" || o.isWorseThan(worst) {
				worst = o
			}
		}
	}
	for _, o := range w.dependencyGaps {
		consider(o, func() bool { return true })
	}
	for writer, latest := range w.gaps {
		if writer == r {
			continue
		}
		o := w.ownOutput(writer, latest)
		for o.gap = range latest.All {
			// In any circle within a group, some rule reads one that comes after it.
			consider(o, func() bool { return slices.Index(w.group.Rules, writer) > w.done })
		}
	}
	outcome := "its alerts fire and resolve only if the gap cannot be the reason; a shorter range ends that sooner"
	if r.Recording {
		if old.flaws != nil {
			w.noteGap(r, worst.gap.Cause)
		}
		w.noteFed(r, fed)
		outcome = "what it records may be wrong"
	}
	if old.flaws == nil {
		return old, nil
	}
	return old, faultf("the output of %s has a gap since %s, after a rule was set aside, a block was lost or max_series was reached, so while this rule reads that time, %s",
		clipTo(worst.name, maxErrorBytes/2), time.UnixMilli(worst.gap.From).UTC().Format(time.RFC3339), outcome)
}

// noteFed raises the Fed of a rule's gap, if this window is in it.
func (w *Window) noteFed(r *Rule, fed int64) {
	if gap := w.gaps[r]; gap.To == w.state.Next {
		gap.Fed = max(gap.Fed, fed)
		w.gaps[r] = gap
	}
}

// ofWholeSeries returns the bounds that come from the series which have a point in every window of the gaps that a rule reads. It knows
// of none unless the gaps are of series that were left out, and each of the rule's alerts depends only on series with its own labels.
func (old oldGaps) ofWholeSeries(r *Rule, window int64) (bounds, error) {
	if !r.analysis.keepsSeriesApart() || slices.ContainsFunc(old.seen, func(o seenGap) bool { return !o.onlyLacksSeries() }) {
		return bounds{}, nil
	}
	expr, err := query.Parse(r.Expr.String())
	if err != nil {
		return bounds{}, err
	}
	selectors := selectorsIn(expr)
	var whole parser.Expr
	counts := map[string]bool{}
	for _, o := range old.seen {
		interval := cmp.Or(o.gap.Interval, o.interval.Milliseconds())
		oldest, _ := r.reads[o.selector].times(window)
		// A gap counts for one of its recorder's present intervals after the range has left it. That may be longer than its own.
		windows := max(0, o.gap.To-max(o.gap.From, oldest-interval))/interval + 1
		v := selectors[o.selector]
		// If the gap does not say its interval, that may have been shorter, so that a part of it has as many points. Its last window shows that.
		for _, n := range []int64{windows, 1} {
			text := fmt.Sprintf("count_over_time(%s[%dms] @ %.3f) == %d",
				&parser.VectorSelector{Name: v.Name, LabelMatchers: v.LabelMatchers}, n*interval, float64(o.gap.To)/1000, n)
			if counts[text] {
				continue // Many rules may record one metric.
			}
			counts[text] = true
			counted, err := query.Parse(text)
			if err != nil {
				return bounds{}, err
			}
			whole = cmp.Or(setOf(whole, parser.LAND, nil, counted), counted)
		}
	}
	return bounds{least: setOf(expr, parser.LAND, nil, whole), never: setOf(whole, parser.LUNLESS, nil, expr)}, nil
}

// breachesDespite returns the breaches of a rule that are certain in spite of its flaws, and the firing alerts whose breach may go on.
// A pending alert whose breach is not certain begins again, so no time that is in doubt counts towards its "for".
func (w *Window) breachesDespite(ctx context.Context, store Store, r *Rule, before rulestate.Rule, old oldGaps) (map[string]rulestate.Alert, error) {
	b, err := boundsOf(r.Expr.String(), old.flaws)
	if err != nil {
		return nil, fault{err}
	}
	whole, err := old.ofWholeSeries(r, w.state.Next)
	if err != nil {
		return nil, fault{err}
	}
	breaches := map[string]rulestate.Alert{}
	if least := union(whole.least, b.least); least != nil {
		vector, err := w.resultOf(ctx, store, least)
		if isFault(err) && whole.least != nil && b.least != nil {
			// To count the points may take the query over a limit. What is certain without that must still fire.
			whole = bounds{}
			vector, err = w.resultOf(ctx, store, b.least)
		}
		if err != nil {
			return nil, err
		}
		certain, err := w.breachesIn(ctx, store, r, vector)
		if err != nil {
			return nil, err
		}
		maps.Copy(breaches, certain)
	}
	inDoubt := stillFiring(before.Alerts)
	maps.DeleteFunc(inDoubt, func(key string, _ rulestate.Alert) bool { return breaches[key].Labels != nil })
	b.never = union(whole.never, b.never)
	if err := w.ruleOut(ctx, store, r, b, inDoubt); err != nil {
		return nil, err
	}
	maps.Copy(breaches, inDoubt)
	return breaches, nil
}

// ruleOut deletes the alerts that cannot be in the true result. It goes by the labels that the rule does not set, since
// those which it does may depend on the value. A bound may fail where the rule does not, and then rules nothing out.
func (w *Window) ruleOut(ctx context.Context, store Store, r *Rule, b bounds, alerts map[string]rulestate.Alert) error {
	own := labelFilter{names: r.replacedLabels()}
	for _, bound := range []struct {
		expr     parser.Expr
		excludes bool
	}{{b.most, false}, {b.never, true}} {
		if bound.expr == nil || len(alerts) == 0 {
			continue
		}
		vector, err := w.resultOf(ctx, store, bound.expr)
		if isFault(err) {
			continue
		} else if err != nil {
			return err
		}
		found := make(map[string]bool, len(vector))
		for _, s := range vector {
			// If the rule overwrites one of its labels, another series could have the same alert.
			shared := slices.ContainsFunc(r.labels, func(f field) bool { return s.Metric.Has(f.name) })
			if !shared || !bound.excludes {
				found[own.project(model.FromPrometheus(s.Metric))] = true
			}
		}
		maps.DeleteFunc(alerts, func(_ string, a rulestate.Alert) bool { return found[own.project(a.Labels)] == bound.excludes })
	}
	return nil
}

func (w *Window) resultOf(ctx context.Context, store Store, expr parser.Expr) (promql.Vector, error) {
	prepared, err := query.Prepare(expr.String())
	if err != nil {
		return nil, fault{err}
	}
	return instant(ctx, store, prepared, w.state.Next)
}
