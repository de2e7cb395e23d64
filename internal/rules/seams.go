package rules

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
)

// A recording rule has one sequence of windows, whichever groups evaluate them. A new interval, or a move to another
// group, leaves a *seam* in it: two windows that are not an interval apart. The window after a seam carries on from the
// one before. It adds up the deltas since that, and marks the series that have ended since.
//
// The other groups' windows follow from the catalog, so it does not matter which group is behind.

// A seamSide is a recording rule in one of its lane's windows.
type seamSide struct {
	Seams
	rule     *Rule
	state    *rulestate.Group
	interval time.Duration
	window   int64
}

func (s Seams) at(g *Group, state *rulestate.Group, r *Rule, window int64) seamSide {
	return seamSide{Seams: s, rule: r, state: state, interval: g.Interval, window: window}
}

// isFirst reports whether the rule has had no window in this group.
func (s seamSide) isFirst() bool {
	before := s.state.Rule(s.rule.Key)
	return s.window == s.state.Next && len(before.Outputs) == 0 && before.Since > s.state.Last
}

// ownPrevious returns the group's window before this one.
func (s seamSide) ownPrevious() int64 {
	usual, last := s.window-s.interval.Milliseconds(), s.state.Last
	// Windows that are further apart come from a wrong date.
	if s.window == s.state.Next && !s.isFirst() && last < s.window && last > usual-time.Hour.Milliseconds() {
		return last
	}
	return usual
}

// lastElsewhere returns the rule's latest earlier window in each group that still had it after some time.
// With onlyLost, that group must have lost the rule by this window.
func (s seamSide) lastElsewhere(after int64, onlyLost bool) []int64 {
	definition := sync.OnceValue(s.rule.definition)
	hasRule := func(t Tenure) bool { return t.Definitions().has(s.rule.Name, definition()) }
	hasKey := func(t Tenure) bool { return slices.Contains(t.Flow.keys, s.rule.Key) }
	var same []int64
	var edited int64
	tenures := s.Tenures[s.rule.Name]
	for i, t := range tenures {
		switch hasEnded := t.Until != 0 && t.Until <= s.window; {
		case t.Group == s.state.GroupID(), hasEnded && t.Until <= after, onlyLost && !hasEnded:
		case hasRule(t):
			if last := t.lastBefore(s.window); last != 0 && (!onlyLost || !goesOn(tenures[i:], hasRule)) {
				same = append(same, last)
			}
		case hasEnded && s.isFirst() && hasKey(t) && !goesOn(tenures[i:], hasKey):
			edited = max(edited, t.lastBefore(s.window)) // Its expression may have changed as it moved.
		}
	}
	if same == nil && edited != 0 {
		return []int64{edited}
	}
	return same
}

// goesOn reports whether the first of some tenures is followed by one of its group for which has holds.
func goesOn(tenures []Tenure, has func(Tenure) bool) bool {
	return len(tenures) > 1 && tenures[1].Group == tenures[0].Group && tenures[1].From == tenures[0].Until && has(tenures[1])
}

// arrival returns the time after which another group must have lost the rule for this window to be the first since.
func (s seamSide) arrival() int64 {
	if s.isFirst() {
		return s.state.Rule(s.rule.Key).Since - s.Lateness
	}
	return s.ownPrevious()
}

// previous returns the rule's window before this one, in whichever group.
func (s seamSide) previous() int64 {
	own := s.ownPrevious()
	other := slices.Max(append(s.lastElsewhere(min(own, s.arrival()), false), 0))
	if s.isFirst() {
		return cmp.Or(other, own)
	}
	return max(other, own)
}

func (s seamSide) sincePrevious() time.Duration {
	return time.Duration(s.window-s.previous()) * time.Millisecond
}

// sinceRecorded is sincePrevious, but goes by the stored record in the first window of the only group that records the metric.
// A restore or an import may have brought one. If that lacks a whole window, it has a gap, which is a replay's to fill.
func (s seamSide) sinceRecorded(ctx context.Context, store Querier, result promql.Vector) (time.Duration, error) {
	if !s.isFirst() || s.state.Last != 0 || len(s.Tenures[s.rule.Name]) > 0 {
		return s.sincePrevious(), nil
	}
	last, err := s.rule.lastStored(ctx, store, s.window, result)
	if since := time.Duration(s.window-last) * time.Millisecond; last != 0 && since < 2*s.interval {
		return since, err
	}
	return s.sincePrevious(), err
}

// countOnce takes the rule's result as its group's interval gives it, and returns the one to record.
func (s seamSide) countOnce(ctx context.Context, store Querier, usual promql.Vector) (promql.Vector, error) {
	isDelta := func(s promql.Sample) bool { return s.Metric.Has(model.TemporalityLabel) }
	if s.rule.Expr.SumsOver() == 0 || !slices.ContainsFunc(usual, isDelta) {
		return usual, nil
	}
	since, err := s.sinceRecorded(ctx, store, usual)
	if since == s.rule.Expr.SumsOver() || err != nil {
		return usual, err
	}
	expr, _ := query.Parse(s.rule.Expr.String()) // It was parsed with its group.
	return instant(ctx, store, query.PrepareRecorded(s.rule.Expr.String(), expr, since), s.window)
}

// inherited returns the series that the rule had in the last window of each group which has just lost it. Those have
// left them unmarked.
func (s seamSide) inherited(ctx context.Context, store Querier, graph *Graph) (all []model.Labels, _ error) {
	windows := s.lastElsewhere(s.arrival(), true)
	if len(windows) == 1 && s.wasTried(graph) {
		return nil, nil
	}
	for _, last := range windows {
		series, _, err := s.rule.seriesAt(ctx, store, last)
		if err != nil {
			return nil, err
		}
		all = append(all, series...)
	}
	return all, nil
}

// wasTried reports whether the group that lost the rule has itself marked the series that end before this window: see
// findDrops. It waits an interval for a new heir's first window, but may leave the series to a third group.
func (s seamSide) wasTried(graph *Graph) bool {
	return s.isFirst() && graph.outlastEdits([]*Rule{s.rule}) && len(s.lastElsewhere(s.arrival(), false)) == 1 &&
		len(s.lastElsewhere(s.window-s.interval.Milliseconds(), true)) > 0
}

// seriesAt returns the series that a recording rule gives in a window, unless it fails there or would owe it.
func (r *Rule) seriesAt(ctx context.Context, store Querier, window int64) (_ []model.Labels, ok bool, _ error) {
	vector, err := instant(ctx, store, r.Expr, window)
	if isFault(err) || Owe.owes(err, true) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	change, err := r.record(vector, rulestate.Rule{}, &output{at: window})
	return change.Appeared, err == nil, nil
}

func (w *Window) seamOf(r *Rule) seamSide { return w.Seams.at(w.group, w.state, r, w.state.Next) }

// queryRecorder is query for a recording rule, whose window may follow a seam.
func (w *Window) queryRecorder(ctx context.Context, store Store, r *Rule) (promql.Vector, error) {
	// The rule's own result is asked for in any case, so that it fails or owes as it would without stand-ins.
	vector, err := w.query(ctx, store, r)
	if err != nil {
		return nil, err
	}
	if whole, ok, err := w.queryWithStandIns(ctx, store, r); ok || err != nil {
		return whole, err
	}
	return w.seamOf(r).countOnce(ctx, store, vector)
}

// endInherited marks the inherited series that a recording rule's result lacks.
func (w *Window) endInherited(ctx context.Context, store Store, r *Rule, result promql.Vector, out *output) error {
	var series []model.Labels
	var err error
	if len(w.Seams.Tenures[r.Name]) > 0 {
		series, err = w.seamOf(r).inherited(ctx, store, w.out.graph)
	}
	if w.Seams.Resumes && err == nil && w.seamOf(r).isFirst() {
		var stored []model.Labels
		stored, err = r.LeftOpen(ctx, store, w.state.Next)
		series = append(series, stored...)
	}
	if until := w.Expiry.RestoredUntil; err == nil && w.state.Last < until && until <= w.state.Next {
		var stored []model.Labels
		stored, err = w.leftOpenByLostText(ctx, store, r)
		series = append(series, stored...)
	}
	if len(series) == 0 || err != nil {
		return err
	}
	own, others := w.state.Rule(r.Key).Outputs, rulestate.Rule{Outputs: map[string]struct{}{}}
	for _, ls := range series {
		if _, isOwn := own[string(ls)]; !isOwn {
			others.Outputs[string(ls)] = struct{}{}
		}
	}
	change, err := r.record(result, others, &output{at: out.at})
	for _, ls := range change.Vanished {
		out.stale(ls)
	}
	return err
}
