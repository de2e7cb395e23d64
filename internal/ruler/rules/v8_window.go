package rules

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
)

// Cluster version 8 has no lanes, so a window commits without the output of a rule that would owe it, and notes a gap.
// Only the policy LeaveGaps begins one. Gaps are still read at version 9, or finalizing an upgrade would page for the
// holes from before it. This file has all that a Window calls of that.

// A gapState is what a Window knows of gaps.
type gapState struct {
	// gaps are those of the lane's own rules, with what this window has added.
	gaps           map[*Rule]rulestate.Gap
	dependencyGaps []ShortOutput
	gapName        func(metric string) string
	circles        *Circles
	successors     *Successors
	recordings     map[uint64]Recordings
	debts          map[debt]bool
	// recorded has the recording rules that have had a result in this window.
	recorded map[*Rule]bool
}

func newGapState(g *Group, state *rulestate.Group) gapState {
	s := gapState{
		gaps: map[*Rule]rulestate.Gap{}, recorded: map[*Rule]bool{},
		recordings: map[uint64]Recordings{}, debts: map[debt]bool{},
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

// leaveGap is judge under the policy LeaveGaps.
func (w *Window) leaveGap(r *Rule, err error) error {
	if errors.Is(err, ErrLost) {
		return w.lostError(r)
	}
	if errors.Is(err, ErrSetAside) && r.Recording {
		// Its input is there, so its readers must neither take the hole for an absence nor go on by its last points.
		w.noteGap(r, w.state.Next-1)
	}
	return err
}

// noteLeftOutGaps gives a gap to each rule of which series were left out that a rule may read.
func (w *Window) noteLeftOutGaps() {
	for r := range w.out.missed {
		w.noteGap(r, w.state.Next)
	}
}

// noteResult notes whether a rule has failed in this window. It returns the rule's Results if they have changed.
func (w *Window) noteResult(r *Rule, before rulestate.Rule, failed bool) (changed rulestate.Results) {
	if !r.Recording {
		return changed
	}
	w.recorded[r] = !failed && !w.expiry.covers(r, w.state.Next)
	if failed {
		w.noteFailure(r)
	}
	keepsResults := w.successors != nil || before.Results.From != 0
	if results := before.Results.With(w.state.Last, w.state.Next, failed); keepsResults && results != before.Results {
		changed = results
	}
	return changed
}

// queryAroundLoss queries a rule by itself. A recording rule that needs a lost block goes by its new expression if it has one, since a
// hole in what it records could page. An alert does not, because its new threshold must not judge the past.
// Nor may the old thresholds of the rule's readers judge the new values, so those are held for just these windows.
func (w *Window) queryAroundLoss(ctx context.Context, store Store, r *Rule) (promql.Vector, error) {
	vector, err := instant(ctx, store, r.Expr, w.state.Next)
	if expr := w.succession.Replaced[r.Key]; errors.Is(err, ErrLost) && r.Recording && expr != nil {
		if vector, err = instant(ctx, store, expr, w.state.Next); err == nil {
			w.noteGap(r, w.state.Next-longestHold.Milliseconds())
		}
	}
	return vector, err
}

// lostError returns the fault of a rule that needs a lost block, or ErrLost if the window must wait for that.
func (w *Window) lostError(r *Rule) error {
	expr, replaced := w.succession.Replaced[r.Key]
	switch {
	case !r.Recording && replaced:
	case r.Recording && !w.out.graph.isRead(r), replaced && expr == nil:
		// Its readers, even those yet to be made, must neither take the hole for an absence nor go on by its last points.
		w.noteGap(r, w.state.Next-1)
	default:
		return ErrLost
	}
	return fault{ErrLost}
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
