package rules

import (
	"cmp"
	"context"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/watermark"
)

// This file is confirm.go for early passes. There a young gap keeps back only the outputs that it can reach.

func (e *replay) newConfirmer(last int64) *confirmer {
	c := e.Confirmation.confirmer(e.store, e.batch, e.Group, e.State.GroupID(), e.rule, last)
	c.isThorough, c.outlook, c.written = !e.rule.Recording, e.sinceBase(), e.outlook.Recorded
	return c
}

// isSureToAsk reports whether the replay needs the gaps of its rule, whatever its result.
func (e *replay) isSureToAsk() bool {
	s := e.span()
	return s.first <= s.last && e.Confirmation.mayWait(s.last+e.Group.Ahead.Milliseconds()) && (e.rule.Recording || len(e.base.alerts) > 0 || e.progress.hasAsked)
}

// queryConfirmed is queryAround, for a result that is newer than the gaps by which it is judged.
func (e *replay) queryConfirmed(ctx context.Context, s span) (*result, error) {
	e.confirmer, e.unconfirmed = e.newConfirmer(s.last), map[string]int64{}
	for {
		e.failed = map[int64]bool{}
		readAfter := e.batch.gaps.count()
		if found := e.batch.results[e.rule]; found != nil {
			readAfter = found.readAfter
		}
		found, err := e.queryAround(ctx, s, new(maxQueriesAround))
		if err != nil {
			return nil, err
		}
		if e.progress.hasAsked = e.rule.Recording || len(e.base.alerts) > 0 || !found.isEmpty(); !e.progress.hasAsked {
			return found, nil
		}
		if _, err := e.confirmer.awaitAny(ctx, watermark.Span{From: s.first, To: s.last}); err != nil || !e.confirmer.hasAskedSince(readAfter) {
			return found, err
		}
	}
}

// awaits reports whether a young gap can reach an output in some windows, or has in an earlier one. Call it in the order of the windows.
func (e *replay) awaits(ctx context.Context, windows watermark.Span, output model.Labels) (bool, error) {
	if e.unconfirmed[string(output)] != 0 {
		return true, nil
	}
	wait, err := e.confirmer.await(ctx, windows, output)
	switch {
	case wait != nil:
		e.progress.unconfirmed = min(cmp.Or(e.progress.unconfirmed, wait.Due), wait.Due)
	case err == nil && e.fed != nil && e.fed.keptBack.has(output, windows.To):
		e.progress.awaitsFeed = true
	default:
		return false, err
	}
	e.unconfirmed[string(output)] = windows.To
	e.progress.waitsAtNext = e.progress.waitsAtNext || windows.To == e.State.Next
	return true, nil
}

// confirm returns the breaches by which a replay goes on in a window. An alert that a young gap can reach is not decided from then on.
func (e *replay) confirm(ctx context.Context, window int64, breaches, alerts map[string]rulestate.Alert) (map[string]rulestate.Alert, error) {
	c, before := e.confirmer, rulestate.Rule{Alerts: alerts, Early: e.State.Rule(e.rule.Key).Early}
	if c.mayWait(window) || e.fed != nil {
		for _, alert := range c.subjectsOf(breaches, before, window) {
			if _, err := e.awaits(ctx, watermark.Span{From: window, To: window}, alert); err != nil {
				return nil, err
			}
		}
	}
	if c.Span == 0 || !c.mayReadShortRecords() {
		return breaches, nil
	}
	changes := slices.DeleteFunc(e.rule.changesOf(breaches, before, window), func(change alertChange) bool {
		return e.lingering[string(change.labels)] != 0 || !e.decided(change.labels, window)
	})
	return c.withoutShortRecords(ctx, e.External, window, changes, breaches, alerts)
}

// withYoungGaps returns an outlook by which a series with a young gap is not complete, as if any sender had failed.
func (c Confirmation) withYoungGaps(o watermark.Outlook) watermark.Outlook {
	through := c.throughFor(true)
	o.Tenant, o.Unseen = min(o.Tenant, through), min(o.Unseen, through)
	o.Troubles = append(slices.Clip(o.Troubles), watermark.Trouble{Span: watermark.Span{From: through + 1, To: o.Limit}})
	return o
}

// ForgetWaits has AllWait go by the next pass alone.
func (p *EarlyProgress) ForgetWaits() {
	for _, r := range p.rules {
		r.waitsAtNext = false
	}
}

// AllWait reports whether each of a lane's rules has been found to wait for confirmation in its next window.
func (p *EarlyProgress) AllWait(g *Group, state *rulestate.Group) bool {
	return !slices.ContainsFunc(g.Rules, func(r *Rule) bool {
		return r.In(state.Members) && (p.rules[r.Key] == nil || !p.rules[r.Key].waitsAtNext)
	})
}
