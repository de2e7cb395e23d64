package promapi_test

import (
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/promapi"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/lab/fleet"
)

// BenchmarkPanels asks six nodes for an hour of the stand-in's wider panels, and reads the answers as a browser would.
// A metric has about 20,000 series, which lie in files and in memory as they do on a running node.
func BenchmarkPanels(b *testing.B) {
	cluster := querytest.New(b, querytest.Config{Nodes: 6, Partitions: 8})
	cluster.AddTenant("t", func(*tenant.Settings) {})
	end := time.Now().Truncate(time.Minute)
	scrapeUntil(cluster, fleet.New(fleet.Config{Hosts: 3400}), end)
	mux := http.NewServeMux()
	for _, route := range promapi.Routes(promapi.Config{Engine: cluster.Nodes[0], Clock: clock.System()}) {
		mux.HandleFunc(route.Pattern, func(w http.ResponseWriter, r *http.Request) { route.Serve(w, r, "t") })
	}
	for _, c := range []struct{ name, expr, cacheControl string }{
		{"rates", `sum by (region) (rate(http_requests_total[5m]))`, "no-store"},
		{"cached-rates", `sum by (region) (rate(http_requests_total[5m]))`, ""},
		{"values", `sum by (region) ({job="agent"})`, "no-store"},
		{"zone", `sum by (region) (rate(http_requests_total{zone="us-east-1a"}[5m]))`, "no-store"},
		{"wide-answer", `sum by (service) (rate(http_requests_total{zone="us-east-1a"}[5m]))`, "no-store"},
		{"quantile", `quantile by (region) (0.9, rate(http_requests_total[5m]))`, "no-store"},
		{"relabel", `sum by (kind) (label_replace(rate(http_requests_total[5m]), "kind", "$1", "service", "(.*)-.*"))`, "no-store"},
		{"ratio", `avg by (region) (rate(http_requests_total[5m]) / rate(http_requests_total[10m]))`, "no-store"},
	} {
		form := url.Values{"query": {c.expr}, "start": {fmt.Sprint(end.Unix() - 3600)}, "end": {fmt.Sprint(end.Unix())}, "step": {"15"}}
		r := httptest.NewRequest(http.MethodGet, "/api/v1/query_range?"+form.Encode(), nil)
		r.Header.Set("Accept-Encoding", "gzip")
		r.Header.Set("Cache-Control", c.cacheControl)
		b.Run(c.name, func(b *testing.B) {
			began := processorTime(b)
			for b.Loop() {
				w := httptest.NewRecorder()
				mux.ServeHTTP(w, r)
				require.Equal(b, http.StatusOK, w.Code)
				b.ReportMetric(float64(w.Body.Len()), "answer-B")
				if text, err := gzip.NewReader(w.Body); err == nil {
					_, _ = io.Copy(io.Discard, text)
				}
			}
			b.ReportMetric(float64(processorTime(b)-began)/float64(b.N), "cpu-ns/op")
		})
	}
}

// scrapeUntil writes 68 minutes of two metrics, with a snapshot every five.
func scrapeUntil(cluster *querytest.Cluster, f *fleet.Fleet, end time.Time) {
	slots := slices.Concat(fleet.Slots("http_requests_total"), fleet.Slots("cpu_utilization"))
	for from := end.Add(-68 * time.Minute); from.Before(end); from = from.Add(5 * time.Minute) {
		cluster.Snapshot()
		to := min(from.Add(5*time.Minute).UnixMilli(), end.UnixMilli())
		cluster.Advance(to)
		var batch []model.Series
		for _, h := range f.Hosts {
			for _, slot := range slots {
				generation := int64(-1)
				for s := range h.Scrapes(from.UnixMilli(), to) {
					if s.Generation() != generation {
						generation = s.Generation()
						batch = append(batch, model.Series{Labels: model.FromPrometheus(s.Series(slot))})
					}
					last := &batch[len(batch)-1]
					last.Points = append(last.Points, model.Point{T: s.T, V: s.Value(slot)})
				}
			}
		}
		cluster.Write("t", batch...)
	}
	cluster.Advance(time.Now().UnixMilli())
}

func processorTime(b *testing.B) int64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}
