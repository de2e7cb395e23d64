package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

// BenchmarkRuleGroup evaluates a group of 20 small rules as the ruler does, on six nodes.
func BenchmarkRuleGroup(b *testing.B) {
	const services, hostsPerService = 50, 10
	cluster := querytest.New(b, querytest.Config{Nodes: 6, Partitions: 64})
	cluster.AddTenant("t", func(*tenant.Settings) {})
	for host := range services * hostsPerService {
		for i, name := range []string{"up", "disk", "requests_total", "requests_total", "requests_total"} {
			s := model.Series{Labels: model.FromStrings(model.MetricName, name, "code", fmt.Sprint(100+100*i),
				"host", fmt.Sprint("h", host), "service", fmt.Sprint("s", host%services), "region", "north", "job", "agent")}
			for at := range int64(24) {
				s.Points = append(s.Points, model.Point{T: epoch - 15_000*(23-at), V: float64(at)})
			}
			cluster.Write("t", s)
		}
	}
	at := time.UnixMilli(epoch)
	var group []query.Request
	for i := range 20 {
		p, err := query.Prepare(fmt.Sprintf([]string{
			`absent_over_time(up{host="h%d"}[1m])`,
			`count(max by (host) (last_over_time(up{service="s%d"}[1m]))) < 10`,
			`max(disk{host="h%d"}) > 95`,
			`absent_over_time(up{host="h1%d"}[1m])`,
			`sum(rate(requests_total{service="s%d",code="500"}[5m])) / sum(rate(requests_total{service="s%[1]d"}[5m])) > 0.5`,
		}[i%5], rand.IntN(services)))
		require.NoError(b, err)
		group = append(group, query.Request{Expr: p, Start: at, End: at})
	}
	node := cluster.Nodes[0]
	_, err := node.Instant(b.Context(), "t", "up", at, query.Options{})
	require.NoError(b, err)
	defer reportProcessorTime(b)()
	for b.Loop() {
		view, err := node.View(b.Context(), "t")
		require.NoError(b, err)
		if slices.Contains(node.EvaluateBatch(b.Context(), "t", group, query.Options{View: view, Background: true}), nil) {
			b.Fatal("a rule was left out of the batch")
		}
	}
}
