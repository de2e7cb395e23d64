package rules

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
)

// A restored group and a replay take a rule up where another writer left it, and do not have that one's state. Their first window
// must still end the series that have ended since, or those count beside their successors for five minutes.

// mostLastWindows bounds the queries of LeftOpen. A rule's open series all have their last point in one window, or in two if
// its partitions were copied at different moments.
const mostLastWindows = 4

// Selector selects the series that a recording rule may have written.
func (r *Rule) Selector() string {
	selector := fmt.Sprintf("{%s=%q", model.MetricName, r.Name)
	r.Labels.Range(func(l labels.Label) { selector += fmt.Sprintf(",%q=%q", l.Name, l.Value) })
	return selector + "}"
}

// OpenBefore returns the stored series of the rule's Selector that have not ended before a window, by the time of their last point.
func (r *Rule) OpenBefore(ctx context.Context, store Querier, window int64) (map[int64][]model.Labels, error) {
	expr, err := query.Prepare(fmt.Sprintf("timestamp(%s)", r.Selector()))
	if err != nil {
		return nil, fault{err}
	}
	vector, err := instant(ctx, store, expr, window-1)
	open := map[int64][]model.Labels{}
	for _, s := range vector {
		last := int64(math.Round(s.F * 1000))
		open[last] = append(open[last], model.FromPrometheus(labels.NewBuilder(s.Metric).Set(model.MetricName, r.Name).Labels()))
	}
	return open, err
}

// LeftOpen returns those of the series of OpenBefore that are the rule's own: it gives them at the time of their last point.
// The others may be a sender's, or another rule's.
func (r *Rule) LeftOpen(ctx context.Context, store Querier, window int64) (own []model.Labels, _ error) {
	open, err := r.OpenBefore(ctx, store, window)
	if isFault(err) {
		return nil, nil // The metric has too many series for a query.
	} else if err != nil {
		return nil, err
	}
	fullest := slices.SortedFunc(maps.Keys(open), func(a, b int64) int { return cmp.Or(len(open[b])-len(open[a]), cmp.Compare(b, a)) })
	for _, last := range fullest[:min(len(fullest), mostLastWindows)] {
		given, _, err := r.seriesAt(ctx, store, last)
		if err != nil {
			return nil, err
		}
		for _, ls := range open[last] {
			if _, found := slices.BinarySearchFunc(given, ls, slices.Compare); found {
				own = append(own, ls)
			}
		}
	}
	return own, nil
}

// lastStored returns the time of the latest point before a window in the series that the rule makes of a result, or 0.
func (r *Rule) lastStored(ctx context.Context, store Querier, window int64, result promql.Vector) (last int64, _ error) {
	open, err := r.OpenBefore(ctx, store, window)
	if isFault(err) {
		return 0, nil // The metric has too many series for a query.
	}
	change, _ := r.record(result, rulestate.Rule{}, &output{at: window}) // A rule that fails here records nothing.
	// A function drops some of these labels.
	keyOf := func(ls model.Labels) uint64 {
		return labels.NewBuilder(ls.Prometheus()).Del(model.TemporalityLabel, "__type__", "__unit__").Labels().Hash()
	}
	own := map[uint64]bool{}
	for _, ls := range change.Appeared {
		own[keyOf(ls)] = true
	}
	for at, series := range open {
		if at > last && slices.ContainsFunc(series, func(ls model.Labels) bool { return own[keyOf(ls)] }) {
			last = at
		}
	}
	return last, err
}

// Resume has the trial of a recording rule begin with some series open, so that its first window ends those that it lacks.
func (t *Trial) Resume(series []model.Labels) {
	for _, ls := range series {
		t.state.Outputs[string(ls)] = struct{}{}
	}
}

// leftOpenByLostText returns the series of a rule's metric whose last point is in one of the windows that the group has passed over.
// The backup may be from before they were ended, and whatever gave them is gone. The group's last rule of the metric ends them.
func (w *Window) leftOpenByLostText(ctx context.Context, store Querier, r *Rule) (series []model.Labels, _ error) {
	namesakes := w.group.RecordersOf(r.Name)
	if r != namesakes[len(namesakes)-1] {
		return nil, nil
	}
	open, err := (&Rule{Name: r.Name}).OpenBefore(ctx, store, w.state.Next)
	if isFault(err) {
		return nil, nil // The metric has too many series for a query.
	}
	for _, last := range slices.Sorted(maps.Keys(open)) {
		if last < w.Expiry.RestoredUntil && w.group.WindowFrom(w.state.GroupID(), last) == last {
			series = append(series, open[last]...)
		}
	}
	return series, err
}
