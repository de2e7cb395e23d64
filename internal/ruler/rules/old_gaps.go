package rules

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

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

// flawIn returns what the gap does to a selector in a window, however old the gap is.
func (o ShortOutput) flawIn(s selector, window int64) flaw {
	newest := window + s.ahead.Milliseconds()
	switch {
	case !o.recording || o.gap.From > newest || o.gap.To < window-(o.interval+s.reach).Milliseconds() || !s.sees(o.name, true):
		return flawless
	case !o.derived && o.gap.Cause == o.gap.To-longestHold.Milliseconds():
		return flawless // Those windows were recorded by a new expression. See queryAlone.
	case o.derived || newest < o.gap.To+o.interval.Milliseconds():
		return unreliable
	}
	return lacksPoints
}

// checkOldGaps returns the flaw of each of a rule's selectors, and the error to show. Both are nil if it reads no gap.
func (w *Window) checkOldGaps(r *Rule) (flaws []flaw, _ error) {
	var worst ShortOutput
	consider := func(o ShortOutput, mayReadBack func() bool) {
		for i, s := range r.reads {
			f := o.flawIn(s, w.state.Next)
			if f == flawless || o.affects(s, w.state.Next) {
				continue // A recent gap has been dealt with by checkInputs.
			}
			// Recording rules that read each other would hand a gap round for ever.
			if r.Recording && mayReadBack() && o.gap.Cause < w.state.Next-(longestHold+w.group.reach()).Milliseconds() {
				continue
			}
			if flaws == nil {
				flaws = make([]flaw, len(r.reads))
			}
			flaws[i] = max(flaws[i], f)
			if worst.name == "" || o.isWorseThan(worst) {
				worst = o
			}
		}
	}
	for _, o := range w.dependencyGaps {
		consider(o, func() bool { return w.out.graph.inSameCycle(w.state.ID, o.group) })
	}
	for writer, gap := range w.gaps {
		if writer != r {
			// In any circle within a group, some rule reads one that comes after it.
			consider(w.ownOutput(writer, gap), func() bool { return slices.Index(w.group.Rules, writer) > w.done })
		}
	}
	if flaws == nil {
		return nil, nil
	}
	outcome := "its alerts fire and resolve only if the gap cannot be the reason; a shorter range ends that sooner"
	if r.Recording {
		w.noteGap(r, worst.gap.Cause)
		outcome = "what it records may be wrong"
	}
	return flaws, faultf("the output of %s has a gap since %s, after a rule was set aside, a block was lost or max_series was reached, so while this rule reads that time, %s",
		clipTo(worst.name, maxErrorBytes/2), time.UnixMilli(worst.gap.From).UTC().Format(time.RFC3339), outcome)
}

// reach returns how far back the group's rules read.
func (g *Group) reach() (longest time.Duration) {
	for _, r := range g.Rules {
		for _, s := range r.reads {
			longest = max(longest, s.reach)
		}
	}
	return longest
}

// breachesDespite returns the breaches of a rule that are certain in spite of its flaws, and the firing alerts whose breach may go on.
// A pending alert whose breach is not certain begins again, so no time that is in doubt counts towards its "for".
func (w *Window) breachesDespite(ctx context.Context, store Store, r *Rule, before rulestate.Rule, flaws []flaw) (map[string]rulestate.Alert, error) {
	b, err := boundsOf(r.Expr.String(), flaws)
	if err != nil {
		return nil, fault{err}
	}
	breaches := map[string]rulestate.Alert{}
	if b.least != nil {
		certain, err := w.breachesOf(ctx, store, r, b.least)
		if err != nil {
			return nil, err
		}
		maps.Copy(breaches, certain)
	}
	inDoubt := stillFiring(before.Alerts)
	maps.DeleteFunc(inDoubt, func(key string, _ rulestate.Alert) bool { return breaches[key].Labels != nil })
	if len(inDoubt) > 0 && b.most != nil {
		// The wider expression may fail where the rule does not. It then rules nothing out.
		possible, err := w.breachesOf(ctx, store, r, b.most)
		if err == nil {
			maps.DeleteFunc(inDoubt, func(key string, _ rulestate.Alert) bool { return possible[key].Labels == nil })
		} else if !isFault(err) {
			return nil, err
		}
	}
	maps.Copy(breaches, inDoubt)
	return breaches, nil
}

// breachesOf returns the breaches that a rule would have with another expression.
func (w *Window) breachesOf(ctx context.Context, store Store, r *Rule, expr parser.Expr) (map[string]rulestate.Alert, error) {
	prepared, err := query.Prepare(expr.String())
	if err != nil {
		return nil, fault{err}
	}
	vector, err := instant(ctx, store, prepared, w.state.Next)
	if err != nil {
		return nil, err
	}
	return w.breachesIn(ctx, store, r, vector)
}
