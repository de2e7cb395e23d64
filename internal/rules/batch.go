package rules

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/watermark"
)

// A Batch holds the results of rules that were queried together, until each is taken. A window that is on time,
// a run of windows that were missed and an early pass all query their rules in this way. A rule that has no
// result here is queried by itself, so the batch changes only the cost.
type Batch struct {
	last    int64
	results map[*Rule]*result
	gaps    gapFindings
}

// NewBatch returns an empty Batch for a group's windows, up to the last. All of those
// must be ready to be evaluated, but for what the group itself will write in them.
func NewBatch(last int64) *Batch { return &Batch{last: last} }

// A span is a rule and some of its group's windows, from the first to the last.
type span struct {
	rule        *Rule
	first, last int64
}

// A result is what a rule's expression gives for each window of a span.
type result struct {
	first   int64
	windows []promql.Vector
	lagging []query.LaggingSeries
	// readAfter is how many answers about gaps the batch had when it was read.
	readAfter int
}

func (r *result) isEmpty() bool {
	return !slices.ContainsFunc(r.windows, func(v promql.Vector) bool { return len(v) > 0 })
}

// fill queries the spans together. With an outlook, their results list lagging series.
func (b *Batch) fill(ctx context.Context, store Store, g *Group, spans []span, o *watermark.Outlook) error {
	if len(spans) == 0 || (len(spans) == 1 && spans[0].first == spans[0].last) {
		return nil
	}
	requests := make([]query.Request, len(spans))
	for i, s := range spans {
		requests[i] = query.Request{Expr: s.rule.Expr, Start: time.UnixMilli(s.first), End: time.UnixMilli(s.last)}
		if s.first < s.last || o != nil {
			requests[i].Step = g.Interval
		}
	}
	answers, err := store.QueryBatch(ctx, requests, o)
	if b.results == nil {
		b.results = make(map[*Rule]*result, len(answers))
	}
	for i, a := range answers {
		if a == nil {
			continue
		}
		s := spans[i]
		found := &result{first: s.first, lagging: a.Lagging, readAfter: b.gaps.count()}
		if matrix, ok := a.Value.(promql.Matrix); ok && requests[i].Step > 0 {
			found.windows = byWindow(matrix, s.first, s.last, g.Interval.Milliseconds())
		} else if vector, ok := a.Value.(promql.Vector); ok {
			found.windows = []promql.Vector{vector}
		} else {
			continue
		}
		b.results[s.rule] = found
	}
	return err
}

// take returns the whole of a rule's result, or nil.
func (b *Batch) take(r *Rule) *result {
	found := b.results[r]
	delete(b.results, r)
	return found
}

// takeWindow returns a rule's result for one window, and keeps those for later ones.
func (b *Batch) takeWindow(r *Rule, g *Group, window int64) (promql.Vector, bool) {
	found := b.take(r)
	if found == nil || found.first != window {
		return nil, false
	}
	vector := found.windows[0]
	if len(found.windows) > 1 {
		found.first += g.Interval.Milliseconds()
		found.windows = found.windows[1:]
		b.results[r] = found
	}
	return vector, true
}

// forget drops the results of the rules that can see something which is about to be written.
func (b *Batch) forget(sees func(selector) bool) {
	for r := range b.results {
		if slices.ContainsFunc(r.reads, sees) {
			delete(b.results, r)
		}
	}
}

// Serves reports whether the batch is still of use for a window. The batch may be nil.
func (b *Batch) Serves(window int64) bool { return b != nil && window <= b.last && len(b.results) > 0 }

// byWindow turns the answer to a range query into one for each step.
func byWindow(matrix promql.Matrix, first, last, interval int64) []promql.Vector {
	windows := make([]promql.Vector, (last-first)/interval+1)
	for _, s := range matrix {
		for _, p := range s.Floats {
			i := (p.T - first) / interval
			windows[i] = append(windows[i], promql.Sample{Metric: s.Metric, T: p.T, F: p.F})
		}
		for _, p := range s.Histograms {
			i := (p.T - first) / interval
			windows[i] = append(windows[i], promql.Sample{Metric: s.Metric, T: p.T, H: p.H})
		}
	}
	return windows
}

// writtenMetrics returns the names of all the series that the group's rules write.
func (g *Group) writtenMetrics() metricNames {
	names := metricNames{}
	for _, r := range g.Rules {
		if r.Recording {
			names[r.Name] = struct{}{}
		} else {
			names[alertsMetric] = struct{}{}
			names[forStateMetric] = struct{}{}
		}
	}
	return names
}
