package query_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

// BenchmarkEngine times queries that need Prometheus's engine, where they would be evaluated and in a sandbox regardless.
func BenchmarkEngine(b *testing.B) {
	c := querytest.New(b, querytest.Config{Nodes: 2, Partitions: 1})
	c.AddTenant("t", func(*tenant.Settings) {})
	c.Nodes[1].SandboxEverything()
	const hour, scrape = 3_600_000, 15_000
	for metric, count := range map[string]int{"few": 20, "many": 3000} {
		for i := range count {
			s := model.Series{Labels: model.FromStrings("__name__", metric, "host", fmt.Sprint(i), "job", "web")}
			for at := int64(0); at <= hour; at += scrape {
				s.Points = append(s.Points, model.Point{T: epoch + at, V: float64(at * int64(i))})
			}
			c.Write("t", s)
		}
	}
	start, end := time.UnixMilli(epoch), time.UnixMilli(epoch+hour)
	for _, q := range []struct {
		name, expr string
		graph      bool
	}{
		{"constant", "vector(1)", false},
		{"rule", "+sort(max_over_time(rate(few[5m])[30m:1m] @ end()) > 1)", false},
		{"table", "+sort_desc(rate(many[5m]))", false},
		{"graph", "sort(rate(few[5m])) / scalar(sum(rate(few[5m])))", true},
		{"join", `label_join(sort(rate(few[5m])), "id", "-", "job", "host")`, true},
		{"large", "sum(sort(rate(many[5m])))", true},
	} {
		for i, where := range []string{"chosen", "sandbox"} {
			b.Run(q.name+"/"+where, func(b *testing.B) {
				for b.Loop() {
					var err error
					if q.graph {
						_, err = c.Nodes[i].Range(b.Context(), "t", q.expr, start, end, scrape*time.Millisecond, query.Options{})
					} else {
						_, err = c.Nodes[i].Instant(b.Context(), "t", q.expr, end, query.Options{})
					}
					require.NoError(b, err)
				}
			})
		}
	}
}
