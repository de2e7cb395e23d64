package alerts

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/test/sim"
)

func (l *life) View(context.Context, string) (*query.View, error) { return nil, nil }

// EvaluateBatch reads for one request after another, so that faults can strike between them. As in the real engine, one failure spoils all.
func (l *life) EvaluateBatch(ctx context.Context, id string, requests []query.Request, o query.Options) []*query.Answer {
	answers := make([]*query.Answer, len(requests))
	for i, r := range requests {
		var err error
		if r.Step == 0 {
			answers[i], err = l.Evaluate(ctx, id, r.Expr, r.Start, o)
		} else {
			answers[i], err = l.EvaluateRange(ctx, id, r.Expr, r.Start, r.End, r.Step, o)
		}
		if err != nil || !answers[i].Complete {
			return make([]*query.Answer, len(requests))
		}
	}
	return answers
}

func (l *life) ChargeEarlyPass(string, time.Duration) {}

func (l *life) Overloaded() bool { return l.starved.Load() }

func (l *life) RunWhole(_ context.Context, _ string, work func()) error {
	work()
	return nil
}

func (l *life) AdmitRules(context.Context, string, scheduler.Class) (func(), error) {
	return func() {}, nil
}

// Evaluate has Prometheus's engine read one replica of each partition, which has all that was committed.
func (l *life) Evaluate(ctx context.Context, id string, expr *query.Prepared, at time.Time, o query.Options) (*query.Answer, error) {
	key := fmt.Sprint("query ", id, expr, at.UnixMilli())
	return await(ctx, l, key, func(answer func(*query.Answer, error)) {
		w := l.w
		t := w.team(id)
		if !t.notesReadAhead(o, expr, at, at) {
			t.judgeQuery(key, at.UnixMilli())
		}
		sources, coverage, err := l.sources(t, at)
		if err != nil {
			answer(nil, err)
			return
		}
		source := querytest.Queryable(func(matchers []*labels.Matcher) promql.Matrix {
			return matrixOf(t.read(sources, matchers, at.Add(-2*time.Minute).UnixMilli(), at.UnixMilli()))
		})
		q, err := t.engine.NewInstantQuery(ctx, source, nil, expr.String(), at)
		w.Require(err == nil, "query: %v", err)
		result := q.Exec(context.Background())
		w.Require(result.Err == nil, "query: %v", result.Err)
		l.after(w.UpTo(sim.Pick(w, 5*ms, 5*ms, w.slowQuery)), func() { answer(&query.Answer{Value: result.Value, Coverage: coverage}, nil) })
	})
}

// sources picks a current replica of each of the tenant's partitions, for a read that reaches up to the given time.
func (l *life) sources(t *team, at time.Time) (sources []*replica, coverage query.Coverage, _ error) {
	w := l.w
	known, _ := l.Tenant(t.id)
	for _, p := range known.Layout.Partitions() {
		g := w.logs[p]
		current := slices.DeleteFunc(g.open(), func(r *replica) bool { return !l.reaches(r.node) || !r.follow() })
		if len(current) == 0 || !g.hasMajority(l.node) {
			w.Reached["query_incomplete"]++
			coverage.Missing = append(coverage.Missing, p)
			continue
		}
		r := sim.Pick(w, current...)
		sources = append(sources, r)
		if r.machine.Stale(t.id, known.Layout.ShardSize(), at.UnixMilli()) {
			w.Reached["read_met_fence"]++
			l.followFence(t, known)
			return nil, coverage, query.ErrUnavailable
		}
	}
	coverage.Complete = coverage.Missing == nil
	return sources, coverage, nil
}

// read returns a tenant's points by series, and sees that none is there twice.
func (t *team) read(sources []*replica, matchers []*labels.Matcher, from, to int64) map[string][]promql.FPoint {
	w, found := t.w, map[string][]promql.FPoint{}
	var samples shard.Samples
	for _, r := range sources {
		set, err := r.store.Select(r.ctx, shard.Selection{Tenant: t.id, Partitions: []model.Partition{r.log.id}, Matchers: matchers, MinT: from, MaxT: to}, budget.Unlimited{})
		w.Require(err == nil, "query: %v", err)
		for i := range set.Len() {
			err := set.Read(context.Background(), i, &samples)
			w.Require(err == nil, "query: %v", err)
			key := string(set.Labels(i, nil))
			for j, at := range samples.T {
				found[key] = append(found[key], promql.FPoint{T: at, F: samples.V[j]})
			}
		}
		set.Close()
	}
	for key, points := range found {
		slices.SortFunc(points, func(a, b promql.FPoint) int { return cmp.Compare(a.T, b.T) })
		for i := 1; i < len(points); i++ {
			if points[i-1].T == points[i].T {
				w.Require(false, "duplicate: %v is stored twice at %d", model.Labels(key), points[i].T)
			}
		}
	}
	return found
}

func matrixOf(found map[string][]promql.FPoint) (matrix promql.Matrix) {
	for _, key := range slices.Sorted(maps.Keys(found)) {
		matrix = append(matrix, promql.Series{Metric: model.Labels(key).Prometheus(), Floats: found[key]})
	}
	return matrix
}
