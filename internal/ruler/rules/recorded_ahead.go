package rules

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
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

// lastWhole returns the latest window of a span up to which the replay's recorders have exactly their points stored. It is before
// the first if there is none.
func (e *replay) lastWhole(ctx context.Context, s span) (int64, error) {
	interval := e.Group.Interval.Milliseconds()
	for _, recorder := range e.recorders {
		if s.last < s.first {
			break
		}
		// A series that goes on by an older point must differ from whatever the rule gives.
		storedExpr, err := query.Prepare(fmt.Sprintf("({__name__=%[1]q} and timestamp({__name__=%[1]q}) == time()) or timestamp({__name__=%[1]q})", recorder.Name))
		if err != nil {
			return 0, fault{err}
		}
		stored, _, err := e.store.QueryRange(ctx, storedExpr, s.first, s.last, interval, e.sinceBase())
		if err != nil {
			return 0, err
		}
		given, _, err := e.store.QueryRange(ctx, recorder.Expr, s.first, s.last, interval, e.sinceBase())
		if err != nil {
			return 0, err
		}
		storedIn := byWindow(stored, s.first, s.last, interval)
		for i, vector := range byWindow(given, s.first, s.last, interval) {
			if window := s.first + int64(i)*interval; !recorder.gives(storedIn[i], vector, window) {
				s.last = window - interval
				break
			}
		}
	}
	return s.last, nil
}

// gives reports whether the stored points are those that a recorder makes of its expression's result.
func (r *Rule) gives(stored, result promql.Vector, window int64) bool {
	out := output{at: window}
	if _, err := r.record(result, rulestate.Rule{}, &out); err != nil {
		return false
	}
	values := map[string]uint64{}
	for _, series := range out.batch() {
		values[string(series.Labels)] = math.Float64bits(series.Points[0].V)
	}
	return len(stored) == len(values) && !slices.ContainsFunc(stored, func(s promql.Sample) bool {
		value, ok := values[string(model.FromPrometheus(s.Metric))]
		return !ok || value != math.Float64bits(s.F)
	})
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
