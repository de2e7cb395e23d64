package query_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

// newShop has two hosts send uneven deltas of orders, refunds and waiting times every 10 s. A third has a running total.
func newShop(t *testing.T) pairedNode {
	p := pairedNode{Cluster: querytest.New(t, querytest.Config{Nodes: 1, Partitions: 4}), t: t}
	p.AddTenant("t", func(s *tenant.Settings) { s.Partitions = 2 })
	for i, host := range []string{"a", "b"} {
		named := func(metric string) model.Labels {
			return model.FromStrings("__name__", metric, "job", "shop", "host", host, model.TemporalityLabel, model.Delta)
		}
		sent := unevenSeries(int64(3+i), histogram.GaugeType, "", "")
		p.Write("t", model.Series{Labels: named("orders"), Points: sent[0].Points}, model.Series{Labels: named("refunds"), Points: sent[0].Points},
			model.Series{Labels: named("waits"), Histograms: sent[1].Histograms})
		p.send("price", host, "", func(float64) float64 { return 3 }, scrapeTimes(10, 0, 1200)...)
	}
	p.send("refunds", "c", "", risingCounter, scrapeTimes(1, 0, 1200)...)
	return p
}

func recorded(t testing.TB, text string, interval time.Duration) *query.Prepared {
	expr, err := query.Parse(text)
	require.NoError(t, err)
	return query.PrepareRecorded(text, expr, interval)
}

// window evaluates a rule as the ruler does: in a batch with another, and by itself if that has no answer.
func (p pairedNode) window(rule *query.Prepared, at time.Time) (promql.Vector, error) {
	requests := []query.Request{{Expr: rule, Start: at, End: at}, {Expr: recorded(p.t, "sum by (__temporality__) (price)", time.Minute), Start: at, End: at}}
	answers := p.Nodes[0].EvaluateBatch(p.t.Context(), "t", requests, asRule)
	if answers[1] != nil {
		require.Equal(p.t, promql.Vector{{T: at.UnixMilli(), F: 6}}, answers[1].Value)
	}
	if answers[0] != nil {
		return answers[0].Value.(promql.Vector), nil
	}
	a, err := p.Nodes[0].Evaluate(p.t.Context(), "t", rule, at, asRule)
	if err != nil {
		return nil, err
	}
	return a.Value.(promql.Vector), nil
}

// record runs a rule from 300 s until 900 s after the epoch.
func (p pairedNode) record(name, text string, interval time.Duration) {
	rule := recorded(p.t, text, interval)
	for at := afterEpoch(300); at <= afterEpoch(900); at += interval.Milliseconds() {
		vector, err := p.window(rule, time.UnixMilli(at))
		require.NoError(p.t, err, text)
		for _, sample := range vector {
			if rule.IsPause(sample) {
				continue
			}
			s := model.Series{Labels: model.FromPrometheus(labels.NewBuilder(sample.Metric).Set("__name__", name).Labels())}
			if sample.H != nil {
				s.Histograms = []model.Histogram{{T: at, Data: model.AppendHistogram(nil, sample.H)}}
			} else {
				s.Points = []model.Point{{T: at, V: sample.F}}
			}
			p.Write("t", s)
		}
	}
}

func TestARecordedDeltaCountsOnceAtAnyInterval(t *testing.T) {
	const orders, mixed = "sum(increase(orders[10m]))", "sum without (host) (refunds)"
	for _, interval := range []time.Duration{4 * time.Second, 30 * time.Second, 10 * time.Minute} {
		p := newShop(t)
		for i, c := range [][2]string{
			{"orders", orders}, {"sum without (host) (orders)", orders}, {"sum by (__temporality__) (orders) # a comment", orders},
			{"sum without (host) (orders) or vector(0)", orders}, {"orders and on (host) price", orders}, {"orders smoothed", orders},
			{"2 * avg without (host) (orders)", orders}, {"orders * on (host) group_left price", "3 * " + orders},
			{`orders - (-orders) / 2`, "1.5 * " + orders}, {`label_join(orders, "metric", "", "__name__")`, orders},
			{"orders offset 1m", "sum(increase(orders[10m] offset 1m))"}, {"orders offset (2 * 30s)", "sum(increase(orders[10m] offset 1m))"},
			{`sum without (host) ({__name__=~"orders|refunds", job="shop"})`, "2 * " + orders}, {mixed, "sum(increase(refunds[10m]))"},
			{"histogram_count(waits)", orders}, {"sum without (host) (rule0)", orders}, {"price * on (host) group_right orders", "3 * " + orders},
			{"orders + (quiet or 0 * orders)", orders}, {"orders + on () group_left () (sum(quiet) or vector(0))", orders},
			{"quiet or orders", orders},
		} {
			p.record(fmt.Sprint("rule", i), c[0], interval)
			if c[0] == mixed && interval == 10*time.Minute {
				c[1] = orders // One sample of the running total has no increase.
			}
			require.InEpsilon(t, p.only(c[1], 900), p.only(fmt.Sprintf("sum(increase(rule%d[10m]))", i), 900), 1e-9, "%s every %v", c[0], interval)
		}
		p.record("all_waits", "sum without (host) (waits)", interval)
		require.Equal(t, p.only(orders, 900), p.only("histogram_count(increase(all_waits[10m]))", 900))
	}
}

func TestARuleThatCountsNoDeltasRecordsWhatItsQueryGives(t *testing.T) {
	p, at := newShop(t), time.UnixMilli(afterEpoch(600))
	for _, text := range []string{
		"sum by (job) (orders)", "sum(orders) or vector(0)", "(sum(orders) or vector(0)) + (sum(quiet) or vector(0))",
		`sum(orders) + sum(refunds{host="c"})`, "orders * on (host) price", "sum without (__temporality__) (orders)",
		`label_replace(orders, "__temporality__", "", "", "")`, "orders + ignoring (__temporality__) orders", "price or sum(orders)",
		"max without (host) (orders)", `last_over_time(orders{host="a"}[1m])`, `orders{host="a"} / refunds`, `orders{host="a"} > 0`, `orders{host="a"} + 1`,
	} {
		want, err := p.Nodes[0].Instant(t.Context(), "t", text, at, asRule)
		require.NoError(t, err, text)
		require.NotEmpty(t, want.Value, text)
		for _, interval := range []time.Duration{time.Second, time.Minute} {
			vector, err := p.window(recorded(t, text, interval), at)
			require.NoError(t, err, text)
			require.ElementsMatch(t, want.Value, vector, text)
		}
	}
}

func TestAGroupThatIsFasterThanItsSenderShowsTheLastChange(t *testing.T) {
	p := newShop(t)
	errors := model.Series{Labels: model.FromStrings("__name__", "errors", "host", "a", model.TemporalityLabel, model.Delta)}
	for i := range 100 {
		errors.Points = append(errors.Points, model.Point{T: afterEpoch(0) + int64(i)*10_000, V: float64(i % 3)})
	}
	p.Write("t", errors)
	for _, c := range [][2]string{{"errors", "sum(%s)"}, {"waits", "sum(histogram_count(%s))"}} {
		text, name := c[0]+`{host="a"} * 2`, "recorded_"+c[0]
		p.record(name, text, time.Second)
		rule, first, pauses := recorded(t, text, time.Second), time.UnixMilli(afterEpoch(401)), 0
		for second := 401.0; second <= 500; second++ {
			require.Equal(t, p.only(fmt.Sprintf(c[1], text), second), p.only(fmt.Sprintf(c[1], name), second), "%s at %v", text, second)
		}

		// A group that catches up evaluates many windows at once, and must find the same pauses.
		a, err := p.Nodes[0].EvaluateRange(t.Context(), "t", rule, first, first.Add(99*time.Second), time.Second, asRule)
		require.NoError(t, err)
		series := a.Value.(promql.Matrix)[0]
		count := func(s promql.Sample) {
			if s.Metric = series.Metric; rule.IsPause(s) {
				pauses++
			}
		}
		for _, point := range series.Floats {
			count(promql.Sample{F: point.F})
		}
		for _, point := range series.Histograms {
			count(promql.Sample{H: point.H})
		}
		require.EqualValues(t, 100-pauses, p.only("count_over_time("+name+"[100s])", 500), text)
	}
}

func TestARuleWithoutDeltasStaysInItsBatch(t *testing.T) {
	p, at := newShop(t), time.UnixMilli(afterEpoch(600))
	requests := []query.Request{{Expr: recorded(t, "sum without (host) (price)", time.Minute), Start: at, End: at}}
	require.NotNil(t, p.Nodes[0].EvaluateBatch(t.Context(), "t", requests, asRule)[0])
}

// BenchmarkRecordedGauges evaluates a batch of 20 small recording rules, with and without their search for deltas.
func BenchmarkRecordedGauges(b *testing.B) {
	c, at := querytest.New(b, querytest.Config{Nodes: 6, Partitions: 64}), time.UnixMilli(afterEpoch(300))
	c.AddTenant("t", func(*tenant.Settings) {})
	groups := map[string][]query.Request{}
	for i := range 20 {
		for host := range 50 {
			c.Write("t", scraped(fmt.Sprint("n", i), fmt.Sprint(host), "", 0, 300))
		}
		text := fmt.Sprintf("sum by (__temporality__) (n%d)", i)
		plain, err := query.Prepare(text)
		require.NoError(b, err)
		groups["plain"] = append(groups["plain"], query.Request{Expr: plain, Start: at, End: at})
		groups["searching"] = append(groups["searching"], query.Request{Expr: recorded(b, text, time.Minute), Start: at, End: at})
	}
	for name, group := range groups {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.NotNil(b, c.Nodes[0].EvaluateBatch(b.Context(), "t", group, asRule)[0])
			}
		})
	}
}
