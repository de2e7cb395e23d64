package rules

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
)

// Cluster version 8 has no lanes, so its windows committed without the output of a rule that would owe it, and noted a gap.
// Those gaps are still read, and passed on to the rules that see them, or an upgrade would page for the holes from before
// it. This file has all that a Window calls of that.

// A gapState is what a Window knows of gaps.
type gapState struct {
	// gaps are those of the lane's own rules, with what this window has added.
	gaps           map[*Rule]rulestate.Gap
	dependencyGaps []ShortOutput
	gapName        func(metric string) string
	circles        *Circles
	// recorded has the recording rules that have had a result in this window.
	recorded map[*Rule]bool
}

func newGapState(g *Group, state *rulestate.Group) gapState {
	s := gapState{
		gaps: map[*Rule]rulestate.Gap{}, recorded: map[*Rule]bool{},
	}
	gaps := state.Gaps()
	for _, r := range g.Rules {
		if gap, ok := gaps[r.Key]; ok {
			s.gaps[r] = gap
		}
	}
	return s
}

// gapDoubts are what the gaps that a rule can see do to it, if it is evaluated all the same.
type gapDoubts struct {
	// text is the error to show.
	text string
	old  oldGaps
	// completed is the expression from withLeftOut, if there is one.
	completed *query.Prepared
}

func (d gapDoubts) changeQuery() bool { return d.completed != nil || d.old.flaws != nil }

// checkGaps fails if a gap suspends the rule.
func (w *Window) checkGaps(ctx context.Context, store Store, r *Rule) (d gapDoubts, _ error) {
	if len(w.gaps)+len(w.dependencyGaps) == 0 {
		return d, nil
	}
	if err := w.checkFailedInputs(r); err != nil {
		return d, err
	}
	if err := w.prolongLeftGaps(ctx, store, r); err != nil {
		return d, err
	}
	// A recording rule goes on with what there is, since its series would otherwise end.
	suspended, shortInput := w.checkInputs(r)
	if suspended {
		if d.completed = w.withLeftOut(r); d.completed == nil {
			return d, shortInput
		}
		shortInput = faultf("max_series: series that this rule reads were not stored; " +
			"it goes on with their values for as long as they are few")
	}
	var oldGap error
	d.old, oldGap = w.checkOldGaps(r)
	if err := cmp.Or(shortInput, oldGap); err != nil {
		d.text = clip(err)
	}
	return d, nil
}

// breachesBesideGaps evaluates an alerting rule whose doubts change its query.
func (w *Window) breachesBesideGaps(
	ctx context.Context, store Store, r *Rule, before rulestate.Rule, d gapDoubts,
) (map[string]rulestate.Alert, error) {
	if d.completed == nil {
		return w.breachesDespite(ctx, store, r, before, d.old)
	}
	vector, err := instant(ctx, store, d.completed, w.state.Next)
	if err != nil {
		return nil, err
	}
	return w.breachesIn(ctx, store, r, vector)
}

func (w *Window) breachesIn(ctx context.Context, store Store, r *Rule, vector promql.Vector) (map[string]rulestate.Alert, error) {
	if limit := w.group.Limit; limit > 0 && len(vector) > limit {
		return nil, faultf("exceeded limit of %d with %d alerts", limit, len(vector))
	}
	return r.breaches(ctx, vector, &expander{store: store, external: w.external, at: w.state.Next})
}

// noteResult notes whether a rule has failed in this window.
func (w *Window) noteResult(r *Rule, failed bool) {
	if !r.Recording {
		return
	}
	w.recorded[r] = !failed && !w.expiry.covers(r, w.state.Next)
	if failed {
		w.noteFailure(r)
	}
}

// checkGaps fails if the rule can see a gap from one of its windows up to the last. It must follow the query, since a recorder
// notes its gap before it writes the points that make a series look complete beyond that.
func (e *replay) checkGaps(ctx context.Context, last int64) error {
	if len(e.DroppedGaps) == 0 && !slices.ContainsFunc(e.rule.reads, e.Graph.seesRecorded) {
		return nil
	}
	gaps, err := e.store.Gaps(ctx, e.rule)
	if err != nil {
		return err
	}
	// With an offset, a rule comes to a gap of its own group only some windows after that has been noted.
	own := map[rulestate.RuleKey]rulestate.Gap{}
	for _, r := range e.Group.Rules {
		if gap := e.State.Rule(r.Key).Gap; r.Recording && gap.To != 0 {
			own[r.Key] = gap
		}
	}
	for _, o := range slices.Concat(gaps, e.DroppedGaps, e.Graph.ShortOutputs(e.State.GroupID(), own)) {
		for _, s := range e.rule.reads {
			first := max(e.State.Next, o.gap.From-s.ahead.Milliseconds())
			_, mayLast := e.Graph.prolonged(o, s, first)
			if first <= last && (mayLast || o.affects(s, first) || o.flawIn(s, first) != flawless) {
				return fault{errGapAhead}
			}
		}
	}
	return nil
}
