package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

func matchesAll(selector []*labels.Matcher, l labels.Labels) bool {
	return !slices.ContainsFunc(selector, func(m *labels.Matcher) bool { return !m.Matches(l.Get(m.Name)) })
}

// The oracle is Prometheus's engine on only the series that pass. The filters overlap, and no series may count twice.
func TestAFilteredQueryIsAnsweredAsIfNoOtherSeriesExisted(t *testing.T) {
	c := querytest.New(t, querytest.Config{Nodes: 1, Partitions: 4})
	c.AddTenant("t", func(*tenant.Settings) {})
	var all promql.Matrix
	for i := range 27 {
		l := labels.FromStrings("__name__", "n", "a", fmt.Sprint(i%3), "b", fmt.Sprint(i/3%3), "c", fmt.Sprint(i/9))
		v := float64(int(1) << i)
		all = append(all, promql.Series{Metric: l, Floats: []promql.FPoint{{T: epoch, F: v}}})
		c.Write("t", model.Series{Labels: model.FromPrometheus(l), Points: []model.Point{{T: epoch, V: v}}})
	}
	r := rand.New(rand.NewPCG(1, 2))
	for range 60 {
		var filter query.Filter
		passed := slices.Clone(all)
		for _, alternatives := range []int{1 + r.IntN(3), r.IntN(3)} {
			anyOf := make([][]*labels.Matcher, alternatives)
			for i := range anyOf {
				for range 1 + r.IntN(2) {
					name, value := string(rune('a'+r.IntN(3))), fmt.Sprint(r.IntN(3))
					anyOf[i] = append(anyOf[i], labels.MustNewMatcher(labels.MatchType(r.IntN(4)), name, value))
				}
			}
			var err error
			filter, err = filter.And(anyOf)
			require.NoError(t, err)
			passed = slices.DeleteFunc(passed, func(s promql.Series) bool {
				matches := func(selector []*labels.Matcher) bool { return matchesAll(selector, s.Metric) }
				return alternatives > 0 && !slices.ContainsFunc(anyOf, matches)
			})
		}
		oracle := querytest.Queryable(func(selector []*labels.Matcher) promql.Matrix {
			return slices.DeleteFunc(slices.Clone(passed),
				func(s promql.Series) bool { return !matchesAll(selector, s.Metric) })
		})
		for _, expr := range []string{
			`sum(n)`, `n[1m]`, `topk(2, n{b!="1"})`, `n / on (a) group_left sum by (a) (n)`, `count_values("v", n)`, `count(sort(n))`,
			`absent(n{a="1"})`,
		} {
			q := question{expr: expr, start: time.UnixMilli(epoch)}
			a, err := c.Nodes[0].Instant(t.Context(), "t", expr, q.start, query.Options{Filter: filter})
			require.NoError(t, err)
			want := q.askPrometheus(t.Context(), defaultEngine(), oracle)
			require.Empty(t, difference(want, &promql.Result{Value: a.Value, Warnings: a.Warnings}), "%s with %v",
				expr, filter)
		}
	}
}

func TestAFilteredPanelReusesNoStepOfAnother(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d, _ := warmDashboard(t)
		oneHost, err := query.Filter{}.And(deletionOf("3", 0, 0).Selectors)
		require.NoError(t, err)
		a, err := d.ask(d.Nodes[0], "sum(up)", query.Options{Filter: oneHost})
		require.NoError(t, err)
		for _, p := range a.Value.(promql.Matrix)[0].Floats {
			require.Equal(t, 1.0, p.F)
		}
	})
}

func TestAFilterNeverCountsAHalfBesideItsPair(t *testing.T) {
	p := newPairedNode(t)
	for _, half := range []string{"a", "b"} {
		p.send("n", "h", half, risingCounter, scrapeTimes(15, 0, 300)...)
	}
	const refused = -1
	for _, c := range []struct {
		selector string
		anyOf    []string
		want     int
	}{
		{`n`, []string{`{__replica__="a"}`}, 1},
		{`n`, []string{`{__replica__="a"}`, `{__replica__=~".+"}`}, 2},
		{`n{__replica__=~".+"}`, []string{`{job="j"}`, `{host="h"}`}, 2},
		{`n`, []string{`{__replica__="a"}`, `{host="h"}`}, refused},
		{`n`, []string{`{__replica__!="a",job=""}`, `{host="h"}`}, refused},
	} {
		selectors, err := query.ParseSelectors(c.anyOf)
		require.NoError(t, err)
		filter, err := query.Filter{}.And(selectors)
		require.NoError(t, err)
		a, err := p.Nodes[0].Instant(t.Context(), "t", c.selector, time.UnixMilli(afterEpoch(300)), query.Options{Filter: filter})
		if c.want == refused {
			require.ErrorIs(t, err, query.ErrBadQuery, c)
			continue
		}
		require.NoError(t, err, c)
		require.Len(t, a.Value, c.want, c)
	}
}
