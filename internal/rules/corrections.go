package rules

import (
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// A recorder whose expression is too costly, or needs a lost block, may never finish its owed windows. Once its team
// has corrected it, the new expression evaluates them, as if the correction had been made when the debt began. That is
// done only if the correction is whole by itself: it needs no new input, and no rule downstream has changed with it.

// Edits are what a tenant's newest revisions change in the superseded ones. The zero value is empty.
type Edits struct {
	// replaced are the old rules whose expression has changed, or that have been taken out.
	replaced []*Rule
}

// Add compares a superseded revision with its group's newest, which is nil if the group has been deleted.
func (e *Edits) Add(old, newest *Group) {
	if newest == nil {
		newest = &Group{}
	}
	replaced := old.replacedIn(newest)
	for _, r := range old.Rules {
		if _, ok := replaced[r.Key]; ok {
			e.replaced = append(e.replaced, r)
		}
	}
}

// ChangeReadersOf reports whether another rule has been replaced that may depend on a recorder, even through others.
func (e *Edits) ChangeReadersOf(recorder *Rule, graph *Graph) bool {
	downstream := graph.downstreamOf(recorder)
	return slices.ContainsFunc(e.replaced, func(r *Rule) bool { return r.Key != recorder.Key && downstream.ReadBy(r) })
}

// downstreamOf returns a recorder's metric, and all that is written by the groups which it feeds, directly or not.
func (g *Graph) downstreamOf(recorder *Rule) (o Outputs) {
	o.add(recorder.Name, true)
	fed := map[uint64]bool{}
	for grown := true; grown; {
		grown = false
		for id, f := range g.flows {
			if fed[id] || !slices.ContainsFunc(f.reads, o.seenBy) {
				continue
			}
			fed[id], grown = true, true
			for i, name := range slices.Concat(f.records, f.alerts) {
				o.add(name, i < len(f.records))
			}
		}
	}
	return o
}

// A Corrector knows what a window cannot about the corrections of its recorders.
type Corrector interface {
	// Correctable reports whether the recorder is the only rule that its correction changes.
	Correctable(r *Rule) bool
	// GiveLastTry reports whether the rule's old expression was set aside, and may now be tried once more.
	GiveLastTry(r *Rule) bool
}

// queryOrCorrect is query for a recorder. If the rule would owe the window, its correction is tried.
func (w *Window) queryOrCorrect(ctx context.Context, store Store, r *Rule) (promql.Vector, error) {
	owes := func(err error) bool { return w.policy.owes(err, true) && !errors.Is(err, ErrUnreadable) }
	vector, err := w.queryRecorder(ctx, store, r)
	correction := w.Succession.Corrections[r.Key]
	if correction == nil || !owes(r.checkSize(vector, err)) || !w.Corrector.Correctable(r) {
		return vector, err
	}
	corrected, failure := instant(ctx, store, correction, w.state.Next)
	if failure != nil {
		return vector, err
	}
	// The new expression may work only because a fault has passed.
	if w.Corrector.GiveLastTry(r) {
		if vector, err := instant(ctx, store, r.Expr, w.state.Next); !owes(r.checkSize(vector, err)) {
			return vector, err
		}
	}
	return corrected, nil
}

// checkSize returns a query's error, or else that of a result which is too large to record.
func (r *Rule) checkSize(vector promql.Vector, err error) error {
	if _, failure := r.record(vector, rulestate.Rule{}, &output{}); err == nil && isOverLimit(failure) {
		return failure
	}
	return err
}

// readsNoMoreThan reports whether each of a rule's selectors is for a metric that an older rule reads too.
func (r *Rule) readsNoMoreThan(old *Rule) bool {
	var known readSet
	known.add(old.reads)
	return !slices.ContainsFunc(r.reads, func(s selector) bool { return !known.byName[s.name] })
}
