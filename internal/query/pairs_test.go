package query_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// scraped is a counter that rises by one a second, as a half sees it every ten seconds between two times after the epoch.
func scraped(metric, host, half string, from, to int64) model.Series {
	s := model.Series{Labels: model.FromStrings("__name__", metric, "host", host, model.HalfLabel, half)}
	for at := from; at <= to; at += 10 {
		s.Points = append(s.Points, model.Point{T: epoch + at*1000, V: float64(1000 + at)})
	}
	return s
}

func endedAt(at int64, s model.Series) model.Series {
	s.Points = append(s.Points, model.Point{T: epoch + at*1000, V: math.Float64frombits(value.StaleNaN)})
	return s
}

// requireValue checks an expression at some seconds after the epoch, on the nodes and by Prometheus's engine.
func (w world) requireValue(expr string, at int64, want, within float64) {
	w.Helper()
	for _, expr := range []string{expr, "+sort_by_label(" + expr + `, "host")`} {
		a, err := w.Nodes[0].Instant(w.Context(), "t", expr, time.UnixMilli(epoch+at*1000), query.Options{})
		require.NoError(w, err)
		require.Len(w, a.Value, 1, "%s at %d", expr, at)
		require.InDelta(w, want, a.Value.(promql.Vector)[0].F, within, "%s at %d", expr, at)
	}
}

func TestAPairCountsOnceWhileEachHalfDiesInTurn(t *testing.T) {
	simulate(t, func(w world) {
		const hosts = 20
		for i := range hosts {
			host := fmt.Sprint(i)
			w.Write("t", endedAt(310, scraped("n", host, "a", 0, 300)), scraped("n", host, "a", 600, 1500))
			w.Write("t", scraped("n", host, "b", 4, 904), scraped("n", host, "b", 1204, 1504))
		}
		for at := int64(100); at < 1500; at += 7 {
			w.requireValue(`count(n)`, at, hosts, 0)
			w.requireValue(`sum(rate(n[40s]))`, at, hosts, 0.2*hosts)
			w.requireValue(`count_over_time(n{host="3"}[1m])`, at, 6, 1)
		}
		w.requireValue(`sum(resets(n[1h]))`, 1500, 0, 0)
		w.requireValue(`count_over_time(n{host="3"}[1h])`, 1505, 151, 0)
		w.requireValue(`min_over_time(count(rate(n[20s]))[1400s:1s])`, 1500, hosts, 0)
		require.Equal(w, query.Fused, w.ask(`sum(rate(n[1m]))`).Stats.Path)

		all := query.Search{MinT: math.MinInt64, MaxT: math.MaxInt64}
		names, err := w.Nodes[0].LabelNames(w.Context(), "t", all, query.Options{})
		require.NoError(w, err)
		require.Equal(w, []string{"__name__", "host"}, names.Items)
		all.Selectors, _ = query.ParseSelectors([]string{`n{host="3"}`})
		series, err := w.Nodes[0].Series(w.Context(), "t", all, query.Options{})
		require.NoError(w, err)
		require.Equal(w, []model.Labels{model.FromStrings("__name__", "n", "host", "3")}, series.Items)
	})
}

func TestAPairGoesOnFromASingleSenderAndEndsWithItsTarget(t *testing.T) {
	simulate(t, func(w world) {
		w.Write("t", scraped("n", "h", "", 0, 200), endedAt(412, scraped("n", "h", "a", 102, 402)), endedAt(416, scraped("n", "h", "b", 106, 406)))
		w.requireValue(`count_over_time(n[1h])`, 500, 41, 1)
		w.requireValue(`count(n)`, 415, 1, 0)
		w.requireValue(`absent(n)`, 416, 1, 0)
	})
}

func TestAPairOfNativeHistogramsCountsOnce(t *testing.T) {
	simulate(t, func(w world) {
		for half, from := range map[string]int64{"a": 0, "b": 4} {
			s := scraped("wait", "h", half, from, 100+50*from)
			for _, p := range s.Points {
				h := &histogram.FloatHistogram{Count: p.V, ZeroCount: p.V, Sum: p.V}
				s.Histograms = append(s.Histograms, model.Histogram{T: p.T, Data: model.AppendHistogram(nil, h)})
			}
			stale := &histogram.FloatHistogram{Sum: math.Float64frombits(value.StaleNaN)}
			s.Histograms = append(s.Histograms, model.Histogram{T: s.Points[len(s.Points)-1].T + 10_000, Data: model.AppendHistogram(nil, stale)})
			s.Points = nil
			w.Write("t", s)
		}
		w.requireValue(`count(wait)`, 111, 1, 0)
		w.requireValue(`histogram_count(sum(rate(wait[2m])))`, 150, 1, 1e-9)
		w.requireValue(`absent(wait)`, 320, 1, 0)
	})
}

func TestAPairLagsOnlyIfNeitherHalfIsWhole(t *testing.T) {
	simulate(t, func(w world) {
		const held, limit = epoch + 600_000, epoch + 700_000
		w.Write("t",
			scraped("n", "one is stuck", "a", 400, 630), scraped("n", "one is stuck", "b", 404, 704),
			scraped("n", "the other is stuck", "a", 400, 700), scraped("n", "the other is stuck", "b", 404, 634),
			scraped("n", "both are stuck", "a", 400, 650), scraped("n", "both are stuck", "b", 404, 634),
			endedAt(610, scraped("n", "one has ended", "a", 400, 600)), scraped("n", "one has ended", "b", 404, 634),
			endedAt(650, scraped("n", "one has just ended", "a", 400, 640)), scraped("n", "one has just ended", "b", 404, 624),
			scraped("n", "one is dead", "a", 400, 500), scraped("n", "one is dead", "b", 404, 634))
		outlook := watermark.Outlook{Tenant: held, Unseen: limit, Limit: limit, Troubles: []watermark.Trouble{{Span: watermark.Span{From: held + 30_000, To: limit}}}}
		a, err := w.Nodes[0].Instant(w.Context(), "t", "sum(n)", time.UnixMilli(limit), query.Options{Outlook: &outlook})
		require.NoError(w, err)
		got := map[string]int64{}
		for _, d := range a.Lagging {
			require.True(w, d.Awaited)
			got[string(d.Labels.Get("host"))] = (d.Watermark - epoch) / 1000
		}
		require.Equal(w, map[string]int64{"both are stuck": 657, "one has ended": 641, "one has just ended": 647, "one is dead": 641}, got)

		// Imported points came through no intake, as those of rules do. What is known of rules' output is not known of them.
		outlook.Recorded = limit
		w.Write("t", scraped("m", "h", "", 400, 500))
		w.WriteFrom(shard.Origin{Via: 1}, "t", scraped("m", "h", "b", 404, 634))
		a, err = w.Nodes[0].Instant(w.Context(), "t", "sum(m)", time.UnixMilli(limit), query.Options{Outlook: &outlook})
		require.NoError(w, err)
		require.Len(w, a.Lagging, 1)
	})
}

func TestAHalfThatCannotReachATargetDoesNotSpeakForOneThatIsLate(t *testing.T) {
	simulate(t, func(w world) {
		const held, limit = epoch + 600_000, epoch + 700_000
		cutOff := scraped("up", "a is cut off", "a", 400, 700)
		for i := len(cutOff.Points) - 5; i < len(cutOff.Points); i++ {
			cutOff.Points[i].V = 0
		}
		w.Write("t", cutOff, scraped("up", "a is cut off", "b", 404, 634), scraped("up", "a reaches it", "a", 400, 700), scraped("up", "a reaches it", "b", 404, 634))
		outlook := watermark.Outlook{Tenant: held, Unseen: limit, Limit: limit, Troubles: []watermark.Trouble{{Span: watermark.Span{From: held + 30_000, To: limit}}}}
		a, err := w.Nodes[0].Instant(w.Context(), "t", "up == 0", time.UnixMilli(limit), query.Options{Outlook: &outlook})
		require.NoError(w, err)
		require.Len(w, a.Lagging, 1)
		require.Equal(w, "a is cut off", string(a.Lagging[0].Labels.Get("host")))
		require.Less(w, a.Lagging[0].Watermark, int64(epoch+660_000), "that is when the first 0 was measured")
	})
}

func TestTheRateOfDeltasAddsThemUp(t *testing.T) {
	simulate(t, func(w world) {
		deltas := model.Series{Labels: model.FromStrings("__name__", "n", "host", "deltas", model.TemporalityLabel, model.Delta)}
		waits := model.Series{Labels: model.FromStrings("__name__", "wait", model.TemporalityLabel, model.Delta)}
		for at, v := range map[int64]float64{10: 5, 20: 1, 50: 24, 200: 6} {
			deltas.Points = append(deltas.Points, model.Point{T: epoch + at*1000, V: v})
			h := &histogram.FloatHistogram{CounterResetHint: histogram.GaugeType, Count: v, ZeroCount: v}
			waits.Histograms = append(waits.Histograms, model.Histogram{T: epoch + at*1000, Data: model.AppendHistogram(nil, h)})
		}
		w.Write("t", deltas, deltas, waits, scraped("n", "totals", "", 0, 300))
		for _, wrap := range []string{`%s(n{host="deltas"}[1m])`, `histogram_count(sum(%s(wait[1m])))`, `%s({__name__=~"n|wait", host="deltas"}[1m] @ end())`} {
			w.requireValue(fmt.Sprintf(wrap, "increase"), 60, 30, 0)
			w.requireValue(fmt.Sprintf(wrap, "sum_over_time"), 60, 30, 0)
			w.requireValue(fmt.Sprintf(wrap, "rate"), 60, 0.5, 0)
			w.requireValue(fmt.Sprintf(wrap, "irate"), 60, 0.8, 0)
			w.requireValue(fmt.Sprintf(wrap, "increase"), 230, 6, 0)
		}
		w.requireValue(`sum(rate(n[1m]))`, 60, 1.5, 1e-9)
		require.Equal(w, query.Fused, w.ask(`sum(rate(n[1m]))`).Stats.Path)
	})
}

// The deltas are 1 to 11, and come at uneven times. The other series rises by one a second.
func TestASubqueryOfDeltasIsAddedUp(t *testing.T) {
	simulate(t, func(w world) {
		deltas := model.Series{Labels: model.FromStrings("__name__", "n", "host", "d", model.TemporalityLabel,
			model.Delta)}
		for v := range int64(11) {
			deltas.Points = append(deltas.Points, model.Point{T: epoch + (310+2*v*v)*1000, V: float64(v + 1)})
		}
		w.Write("t", deltas, scraped("n", "totals", "", 0, 900))
		for expr, want := range map[string]float64{
			`increase(n{host="d"}[5m:10s])`:                                   66,
			`increase(((n{host="d"})[5m:]))`:                                  66,
			`2 * rate(n{host="d"}[5m:1m]) ^ 2`:                                2 * 0.22 * 0.22,
			`irate(n{host="d"}[5m:1m])`:                                       11.0 / 38,
			`increase(sum(n)[5m:10s])`:                                        366,
			`increase((2 * sum(n{host="d"}) + sum(n{host="d"}) / 2)[5m:10s])`: 165,
			`increase(label_replace(n{host="d"}, "a", "b", "", "")[5m:10s])`:  66,
			`increase((n{host="d"} offset 1m)[5m:10s] offset 220s)`:           6,
			`increase(n{host="d"}[5m:10s] @ 1800000320)`:                      6,
			`sum(increase(n{host="d"}[5m:1s]))+sum(increase(n{host="totals"}[5m:10s]))+sum(increase(n[5m:10s]))`: 732,
			`increase(abs(n{host="totals"} and on () n)[5m:10s])`:                                                300,
			`increase(count(n)[4m:10s])`: 0,
		} {
			w.requireValue(expr, 600, want, 1e-9)
		}
		w.requireValue(`increase(last_over_time(n{host="totals"}[1m])[5m:10s])`, 600, 300, 1e-9)
		for _, sampled := range []string{
			`max(n)`, `last_over_time(n[1m])`, `max_over_time(sum(n)[1m:])`, `sum by (__name__) (n)`,
			`label_replace(n, "metric", "$1", "__name__", "(.*)")`, `(n + on (__name__, host) n)`,
		} {
			expr := "increase(" + sampled + "[5m:])"
			_, err := w.Nodes[0].Instant(w.Context(), "t", expr, time.UnixMilli(epoch+600_000), asRule)
			assert.ErrorIs(w, err, query.ErrExecution, expr)
			assert.ErrorContains(w, err, "sum(increase(x[5m]))")
		}
	})
}

// BenchmarkPairs reads an hour of 1,000 counters, from a single sender and from pairs of several kinds.
func BenchmarkPairs(b *testing.B) {
	c := querytest.New(b, querytest.Config{Nodes: 1, Partitions: 8})
	end := time.UnixMilli(epoch + 3_600_000)
	r := rand.New(rand.NewPCG(1, 2))
	for _, id := range []string{"single", "pair", "restarted", "flaky", "stamped"} {
		c.AddTenant(id, func(*tenant.Settings) {})
		for host := range 1000 {
			halves := []model.Series{scraped("n", fmt.Sprint(host), "a", -900, 3600),
				scraped("n", fmt.Sprint(host), "b", -896, 3600)}
			for i := range halves {
				switch points := &halves[i].Points; id {
				case "restarted":
					*points = slices.Delete(*points, 410+20*i, 420+20*i)
				case "flaky":
					*points = slices.DeleteFunc(*points, func(model.Point) bool { return r.IntN(30) == 0 })
				case "stamped":
					*points = halves[0].Points
					for j := range *points {
						(*points)[j].T += r.Int64N(4000)
					}
				}
			}
			if id == "single" {
				halves = []model.Series{scraped("n", fmt.Sprint(host), "", -900, 3600)}
			}
			c.Write(id, halves...)
		}
		for name, q := range map[string]question{
			"graph":  {"sum(rate(n[5m]))", end.Add(-time.Hour), end, 15 * time.Second},
			"gauge":  {"sum(n)", end.Add(-time.Hour), end, 15 * time.Second},
			"engine": {`count(sort(n))`, end, end, 0},
			"rule":   {"sum(rate(n[5m]))", end, end, 0},
		} {
			b.Run(name+"/"+id, func(b *testing.B) {
				for b.Loop() {
					_, err := q.askOnce(b.Context(), c.Nodes[0], id)
					require.NoError(b, err)
				}
			})
		}
	}
}
