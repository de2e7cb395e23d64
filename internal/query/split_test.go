package query_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

// counters describes a tenant of counters, which are scraped every 15 s from some hours before the epoch until a minute after.
type counters struct {
	series, hours int
	histograms    bool
	memory        int64
	adjust        func(*tenant.Settings)
}

// evaluate runs a rule at the last scrape. The tenant may have been resharded at the epoch.
func (w counters) evaluate(t *testing.T, resharded bool, expr string) (float64, error) {
	c := querytest.New(t, querytest.Config{Nodes: 1, Partitions: 32, Memory: w.memory})
	c.AddTenant("t", w.adjust)
	if resharded {
		c.Reshard("t", tenant.Span{From: epoch, ShardSize: 32})
	}
	for host := range w.series {
		s := model.Series{Labels: model.FromStrings("__name__", "n_total", "host", fmt.Sprint(host))}
		for at := int64(epoch - w.hours*hour); at <= epoch+60_000; at += 15_000 {
			if v := float64(at / 1000); w.histograms {
				s.Histograms = append(s.Histograms, model.Histogram{T: at, Data: model.AppendHistogram(nil, &histogram.FloatHistogram{Count: v, ZeroCount: v})})
			} else {
				s.Points = append(s.Points, model.Point{T: at, V: v})
			}
		}
		c.Write("t", s)
	}
	rule, err := query.Prepare(expr)
	require.NoError(t, err)
	a, err := c.Nodes[0].Evaluate(t.Context(), "t", rule, time.UnixMilli(epoch+60_000), query.Options{Background: true})
	if err != nil {
		return 0, err
	}
	return a.Value.(promql.Vector)[0].F, nil
}

func (w counters) requireSameAfterResharding(t *testing.T, expr string) {
	before, err := w.evaluate(t, false, expr)
	require.NoError(t, err)
	after, err := w.evaluate(t, true, expr)
	require.NoError(t, err)
	require.InEpsilon(t, before, after, 1e-12)
}

func TestARuleAtItsLimitsIsEvaluatedAfterAResharding(t *testing.T) {
	w := counters{series: 300, hours: 1, adjust: func(s *tenant.Settings) { s.MaxQuerySeries, s.MaxQueryPoints = 300, 300*21 }}
	for _, expr := range []string{`sum(rate(n_total[5m]))`, `sum(sort(rate(n_total[5m])))`, `sum(mad_over_time(n_total[5m]))`} {
		w.requireSameAfterResharding(t, expr)
	}
	w.series++
	_, err := w.evaluate(t, true, `sum(rate(n_total[5m]))`)
	require.ErrorContains(t, err, "max_query_series")
}

func TestARuleWithALongWindowIsEvaluatedAfterAResharding(t *testing.T) {
	const memory = 64 << 20 // of a node with --memory 256MiB
	counters{series: 1000, hours: 24, memory: memory, adjust: func(*tenant.Settings) {}}.requireSameAfterResharding(t, `sum(increase(n_total[1d]))`)
}

func TestARuleOverNativeHistogramsIsEvaluatedAfterAResharding(t *testing.T) {
	w := counters{series: 400, hours: 4, histograms: true, memory: 16 << 20, adjust: func(*tenant.Settings) {}}
	w.requireSameAfterResharding(t, `histogram_count(sum(increase(n_total[4h])))`)
}

func TestAQueryThatTakesMostOfItsTimeIsAnsweredAfterAResharding(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, when := range []string{"before", "after"} {
			c := querytest.New(t, querytest.Config{Nodes: 1, Partitions: 32, ReadTime: 7 * time.Second})
			c.AddTenant("t", func(s *tenant.Settings) { s.MaxQuerySeconds = 10 })
			if when == "after" {
				c.Reshard("t", tenant.Span{From: epoch, ShardSize: 32})
			}
			c.Write("t", model.Series{Labels: model.FromStrings("__name__", "n_total"), Points: []model.Point{{T: epoch - 15_000}, {T: epoch, V: 1}}})
			if _, err := c.Nodes[0].Instant(t.Context(), "t", `sum(rate(n_total[5m]))`, time.UnixMilli(epoch), query.Options{}); err != nil {
				t.Fatalf("%s the resharding: %v", when, err)
			}
		}
	})
}

func TestAReshardingLeavesAQueryItsLimitsOnTime(t *testing.T) {
	for name, c := range map[string]struct {
		read, timeout time.Duration
		memory        int64
		want          string
	}{
		"it was too slow before":    {read: 11 * time.Second, want: "max_query_seconds.*more than 10s"},
		"the client has a timeout":  {read: 7 * time.Second, timeout: 12 * time.Second, want: "timeout.*more than 12s"},
		"the slices take very long": {read: 9 * time.Second, memory: 1 << 20, want: "max_query_seconds.*more than 2m40s"},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				p := pairedNode{Cluster: querytest.New(t, querytest.Config{Nodes: 1, Partitions: 32, ReadTime: c.read, Memory: c.memory}), t: t}
				p.AddTenant("t", func(s *tenant.Settings) { s.MaxQuerySeconds = 10 })
				p.Reshard("t", tenant.Span{From: epoch, ShardSize: 32})
				for host := range 400 {
					p.send("n", fmt.Sprint(host), "", risingCounter, scrapeTimes(15, -7200, 60)...)
				}
				_, err := p.Nodes[0].Instant(t.Context(), "t", `sum(rate(n[2h]))`, time.UnixMilli(epoch), query.Options{Timeout: c.timeout})
				require.ErrorIs(t, err, query.ErrLimit)
				require.Regexp(t, c.want, err.Error())
			})
		})
	}
}

func TestADashboardOfPairsIsAnsweredAfterAResharding(t *testing.T) {
	const panels, hosts = 16, 200
	for _, resharded := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			p := pairedNode{Cluster: querytest.New(t, querytest.Config{Nodes: 1, Partitions: 32, Memory: 4 << 20, ReadTime: time.Millisecond}), t: t}
			p.AddTenant("t", func(*tenant.Settings) {})
			if resharded {
				p.Reshard("t", tenant.Span{From: epoch, ShardSize: 32})
			}
			for host := range hosts {
				p.send("n", fmt.Sprint(host), "a", risingCounter, scrapeTimes(15, -3600, 60)...)
				p.send("n", fmt.Sprint(host), "b", risingCounter, scrapeTimes(15, -3596, 60)...)
			}
			var all sync.WaitGroup
			for range panels {
				all.Go(func() {
					a, err := p.Nodes[0].Instant(t.Context(), "t", `sum(rate(n[1h]))`, time.UnixMilli(epoch+60_000), query.Options{})
					if assert.NoError(t, err, "resharded: %t", resharded) {
						assert.InDelta(t, hosts, a.Value.(promql.Vector)[0].F, 1e-6)
					}
				})
			}
			all.Wait()
		})
	}
}
