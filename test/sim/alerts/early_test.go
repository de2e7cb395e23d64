package alerts

import (
	"context"
	"fmt"
	"maps"
	"math"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/watermark"
	"github.com/harborlight/tidemark/test/sim"
)

// EvaluateRange serves early passes. They may read past points that have yet to be delivered, so only their pages are judged.
// Without an outlook it serves a group that is catching up, and is judged and delayed as Evaluate is.
func (l *life) EvaluateRange(ctx context.Context, id string, expr *query.Prepared, start, end time.Time, step time.Duration, o query.Options) (*query.Answer, error) {
	key := fmt.Sprint("early ", id, expr, start.UnixMilli(), end.UnixMilli(), o.Asker)
	return await(ctx, l, key, func(answer func(*query.Answer, error)) {
		w, t := l.w, l.w.team(id)
		if o.Outlook.AsksForOverdue() {
			w.Reached["gaps_asked_for"]++ // Its result is not used.
		} else if o.Outlook.AsksForLagging() {
			w.Reached["window_evaluated_early"]++
		} else if !t.notesReadAhead(o, expr, start, end) {
			w.Reached["windows_read_together"]++
			t.judgeQuery(key, end.UnixMilli())
		}
		sources, coverage, err := l.sources(t, end)
		if err != nil {
			answer(nil, err)
			return
		}
		source := querytest.Queryable(func(matchers []*labels.Matcher) promql.Matrix {
			if o.Outlook.AsksForLagging() || o.Outlook.AsksForOverdue() {
				coverage.Lagging = append(coverage.Lagging, t.lagging(sources, matchers, o.Outlook, start.Add(-2*time.Minute).UnixMilli())...)
			}
			return matrixOf(t.read(sources, matchers, start.Add(-2*time.Minute).UnixMilli(), end.UnixMilli()))
		})
		q, err := t.engine.NewRangeQuery(ctx, source, nil, expr.String(), start, end, step)
		w.Require(err == nil, "query: %v", err)
		result := q.Exec(context.Background())
		w.Require(result.Err == nil, "query: %v", result.Err)
		longest := 5 * ms
		if !o.Outlook.AsksForLagging() {
			longest = sim.Pick(w, 5*ms, 5*ms, w.slowQuery)
		}
		l.after(w.UpTo(longest), func() { answer(&query.Answer{Value: result.Value, Coverage: coverage}, nil) })
	})
}

func (t *team) lagging(sources []*replica, matchers []*labels.Matcher, o *watermark.Outlook, minT int64) (lagging []query.LaggingSeries) {
	var samples shard.Samples
	for _, r := range sources {
		set, err := r.store.Select(r.ctx, shard.Selection{
			Tenant: t.id, Partitions: []model.Partition{r.log.id}, Matchers: matchers, MinT: min(minT, o.Tenant-watermark.History), MaxT: math.MaxInt64,
		}, budget.Unlimited{})
		t.w.Require(err == nil, "query: %v", err)
		for i := range set.Len() {
			var d query.LaggingSeries
			if o.AsksForOverdue() {
				d.Gaps, err = scan.FindGaps(context.Background(), o, t.widest.Layout, set, i, &samples)
			} else {
				d, err = scan.CheckSeries(context.Background(), o, set, i, &samples)
			}
			t.w.Require(err == nil, "query: %v", err)
			if d.Watermark < o.Limit || d.Vouches || len(d.Gaps) > 0 {
				d.Labels = set.Labels(i, nil)
				lagging = append(lagging, d)
			}
		}
		set.Close()
	}
	return lagging
}

func sameEarlyTransitions(a, b rulestate.Rule) bool {
	return maps.EqualFunc(a.Early, b.Early, func(a, b rulestate.Transition) bool { return a.Window == b.Window })
}
