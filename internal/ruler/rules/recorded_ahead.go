package rules

import (
	"context"
	"fmt"
	"slices"

	"github.com/harborlight/tidemark/internal/query"
)

// An aggregate of recorded series cannot usually be evaluated early, since one of them may not have been written yet. But a group
// that waits for a block has windows behind its tenant's watermark, for which its recorders can write all that they ever will.
//
// That they have is never remembered, since a deletion can undo it. Each replay compares what is stored with what the
// recorders give, before its own query and after it, and goes only as far as those agree.

// ownRecorders returns the rules that record what an alerting rule reads, if their points can be checked so. Each must be the
// only recorder of its metric, come earlier in the group, read no other rule and show no error. Nothing may have been edited since the last window.
func (e *EarlyPass) ownRecorders(r *Rule) (found []*Rule) {
	if !e.WaitsForBlock || r.Recording || e.EndedAt != 0 || e.EditedAt >= e.State.Last {
		return nil
	}
	recorders := e.Group.recorders()
	for _, s := range r.reads {
		if !e.Graph.seesRecorded(s) {
			continue
		}
		elsewhere := slices.ContainsFunc(e.Graph.records[s.name], func(id uint64) bool { return id != e.State.ID })
		if elsewhere || len(recorders[s.name]) != 1 || s.ahead > 0 || s.fixed != 0 {
			return nil
		}
		recorder := recorders[s.name][0]
		comesFirst := slices.Index(e.Group.Rules, recorder) < slices.Index(e.Group.Rules, r)
		if !comesFirst || recorder.analysis.opaque || e.Graph.readsRules(recorder.reads) || e.State.Rule(recorder.Key).Error != "" {
			return nil
		}
		if !slices.Contains(found, recorder) {
			found = append(found, recorder)
		}
	}
	return found
}

// differenceOf returns an expression that has a result in each window in which a recorder's metric has more or fewer
// points of that window than the rule gives, or a series that goes on by an older point.
func differenceOf(recorder *Rule) (*query.Prepared, error) {
	return query.Prepare(fmt.Sprintf(
		"((count(timestamp({__name__=%[1]q}) == time()) or vector(0)) != (count(%[2]s\n) or vector(0))) or count(timestamp({__name__=%[1]q}) != time())",
		recorder.Name, recorder.Expr.String()))
}

// lastWhole returns the latest window of a span up to which the replay's recorders have all their points stored. It is before
// the first if there is none.
func (e *replay) lastWhole(ctx context.Context, s span) (int64, error) {
	interval := e.Group.Interval.Milliseconds()
	for _, recorder := range e.recorders {
		if s.last < s.first {
			break
		}
		expr, err := differenceOf(recorder)
		if err != nil {
			return 0, fault{err} // It is a scalar, or has become too long.
		}
		differences, _, err := e.store.QueryRange(ctx, expr, s.first, s.last, interval, e.sinceBase())
		if err != nil {
			return 0, err
		}
		for _, series := range differences {
			s.last = min(s.last, series.Floats[0].T-interval)
		}
	}
	return s.last, nil
}

// queryWhole is queryAround, but leaves out the windows from the first in which a recorder's points are not all stored.
// Its result is nil if that is all of them.
func (e *replay) queryWhole(ctx context.Context, s span) (found *result, err error) {
	if len(e.recorders) == 0 {
		return e.queryAround(ctx, s, new(maxQueriesAround))
	}
	if s.last, err = e.lastWhole(ctx, s); err != nil || s.last < s.first {
		return nil, err
	}
	e.store.Refresh() // The rule must see every write that the comparison saw.
	if found, err = e.queryAround(ctx, s, new(maxQueriesAround)); err != nil {
		return nil, err
	}
	e.store.Refresh() // The comparison must see every deletion that the rule saw.
	if s.last, err = e.lastWhole(ctx, s); err != nil || s.last < s.first {
		return nil, err
	}
	found.windows = found.windows[:min(len(found.windows), int((s.last-s.first)/e.Group.Interval.Milliseconds())+1)]
	return found, nil
}
