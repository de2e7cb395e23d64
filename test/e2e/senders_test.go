//go:build e2e

package e2e

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"
	"time"

	influxdb "github.com/influxdata/influxdb-client-go/v2"
	influxhttp "github.com/influxdata/influxdb-client-go/v2/api/http"
	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlpmetric/otlpmetrichttp"
	"go.opentelemetry.io/otel/metric"
	sdk "go.opentelemetry.io/otel/sdk/metric"
	"go.opentelemetry.io/otel/sdk/metric/exemplar"
	"go.opentelemetry.io/otel/sdk/metric/metricdata"
	"go.opentelemetry.io/otel/sdk/resource"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// startShop exposes a counter with an exemplar, and a histogram of each kind.
func startShop(t *testing.T) (address string) {
	registry := prometheus.NewRegistry()
	auto := promauto.With(registry)
	auto.NewCounter(prometheus.CounterOpts{Name: "orders_total", Help: "Orders taken."}).(prometheus.ExemplarAdder).
		AddWithExemplar(7, prometheus.Labels{"trace_id": "abc"})
	native := auto.NewHistogram(prometheus.HistogramOpts{Name: "basket_euros", Help: "Baskets.", NativeHistogramBucketFactor: 1.1})
	classic := auto.NewHistogram(prometheus.HistogramOpts{Name: "wait_seconds", Help: "Waits.", Buckets: []float64{1, 10}})
	for _, v := range []float64{0, 0.5, 3, 40} {
		native.Observe(v)
		classic.Observe(v)
	}
	server := httptest.NewServer(promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestPrometheusWritesWhatItWouldAnswerItself(t *testing.T) {
	t.Parallel()
	for _, message := range []string{"prometheus.WriteRequest", "io.prometheus.write.v2.Request"} {
		t.Run(message, func(t *testing.T) {
			t.Parallel()
			c, address := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 16}), localcluster.FreeAddress()
			stop := launch(t, fmt.Sprintf(`
global: {scrape_interval: 1s, scrape_native_histograms: true}
scrape_configs: [{job_name: shop, static_configs: [{targets: [%q]}]}]
remote_write:
  - url: %s/api/v1/write
    protobuf_message: %s
    headers: {X-Scope-OrgID: shop}
    send_native_histograms: true
    send_exemplars: true
    metadata_config: {send_interval: 1s}
`, startShop(t), c.Nodes[0].URL, message), "http://"+address+"/-/ready", program(t, "prometheus"), "--web.listen-address", address,
				"--storage.tsdb.path", t.TempDir(), "--enable-feature=metadata-wal-records,exemplar-storage", "--config.file")

			ours, theirs := newReader(t, c.Nodes[1].URL, "shop"), newReader(t, "http://"+address, "")
			ours.awaits("orders_total", "7")
			ours.awaits("histogram_count(basket_euros)", "4")
			ours.awaits("count(wait_seconds_bucket)", "3")
			at := time.Now()
			for _, expr := range []string{"orders_total", "basket_euros", "histogram_quantile(0.6, basket_euros)", "histogram_quantile(0.6, wait_seconds_bucket)"} {
				require.Equal(t, theirs.at(expr, at).String(), ours.at(expr, at).String())
			}
			_, metrics := call("GET", "http://"+address+"/metrics", "")
			for _, kind := range []string{"samples", "histograms", "exemplars"} {
				require.Regexp(t, `(?m)^prometheus_remote_storage_`+kind+`_total\{.*\} [1-9]`, metrics)
				require.NotRegexp(t, `(?m)^prometheus_remote_storage_`+kind+`_failed_total\{.*\} [1-9]`, metrics)
			}

			described := func(r reader) {
				r.described("orders_total", v1.Metadata{Type: "counter", Help: "Orders taken."})
				r.described("basket_euros", v1.Metadata{Type: "histogram", Help: "Baskets."})
				r.described("wait_seconds", v1.Metadata{Type: "histogram", Help: "Waits."})
			}
			described(ours)
			exemplars := must(theirs.QueryExemplars(t.Context(), "orders_total", at.Add(-time.Hour), at))
			require.Len(t, exemplars, 1)
			stop()
			c.Kill()
			for _, n := range c.Nodes[1:] {
				require.NoError(t, n.Start())
			}
			described(newReader(t, c.Nodes[2].URL, "shop"))
			await(t, "the exemplar", func() bool {
				found, _ := newReader(t, c.Nodes[2].URL, "shop").QueryExemplars(t.Context(), "orders_total", at.Add(-time.Hour), at)
				return assert.ObjectsAreEqual(exemplars, found)
			})
			others, err := newReader(t, c.Nodes[2].URL, "other").Metadata(t.Context(), "", "")
			require.NoError(t, err)
			require.Empty(t, others)
		})
	}
}

func TestPromtoolPushesAndQueries(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 16}).Nodes[0].URL
	promtool := func(input string, args ...string) string {
		cmd := exec.Command(program(t, "promtool"), args...)
		cmd.Stdin = strings.NewReader(input)
		out, err := cmd.CombinedOutput()
		require.NoError(t, err, "%s", out)
		return string(out)
	}
	promtool("# HELP load The load.\n# TYPE load gauge\nload{host=\"a\"} 3\n", "push", "metrics", node)
	newReader(t, node, "").described("load", v1.Metadata{Type: "gauge", Help: "The load."})
	require.Contains(t, promtool("", "query", "instant", node, "load"), "=> 3 @")
	require.Contains(t, promtool("", "query", "range", fmt.Sprint("--end=", time.Now().Unix()+60), node, "2 * load"), "6 @")
	require.Contains(t, promtool("", "query", "series", "--match=load", node), `host="a"`)
	lastHour := fmt.Sprint("--start=", time.Now().Unix()-3600)
	require.Equal(t, "a\n", promtool("", "query", "labels", lastHour, node, "host"))
	// By default promtool asks for 9,999 hours, which is more than the retention.
	require.Regexp(t, "^query warning: expired: .*\na\n$", promtool("", "query", "labels", node, "host"))
	promtool("", "check", "healthy", "--url", node)
	promtool("", "check", "ready", "--url", node)
}

// A meter is the OpenTelemetry SDK, which sends to a tenant when it is flushed.
type meter struct {
	metric.Meter
	exporter *otlpmetrichttp.Exporter
	flush    func(context.Context) error
}

func newMeter(t *testing.T, node, tenant string, exemplars exemplar.Filter, options ...otlpmetrichttp.Option) meter {
	options = append(options, otlpmetrichttp.WithEndpointURL(node+"/v1/metrics"), otlpmetrichttp.WithHeaders(map[string]string{"X-Scope-OrgID": tenant}))
	exporter, err := otlpmetrichttp.New(t.Context(), options...)
	require.NoError(t, err)
	provider := sdk.NewMeterProvider(
		sdk.WithReader(sdk.NewPeriodicReader(exporter, sdk.WithInterval(time.Hour), sdk.WithTimeout(waitLimit))),
		sdk.WithExemplarFilter(exemplars),
		sdk.WithResource(resource.NewSchemaless(attribute.String("service.name", "cart"), attribute.String("host.name", "h1"))),
		sdk.WithView(sdk.NewView(sdk.Instrument{Name: "basket.value"}, sdk.Stream{Aggregation: sdk.AggregationBase2ExponentialHistogram{MaxSize: 160, MaxScale: 20}})))
	t.Cleanup(func() { _ = provider.Shutdown(t.Context()) })
	return meter{provider.Meter("shop"), exporter, provider.ForceFlush}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestOpenTelemetry(t *testing.T) {
	t.Parallel()
	node, ctx := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 16}).Nodes[0].URL, t.Context()

	for tenant, compression := range map[string]otlpmetrichttp.Compression{"plain": otlpmetrichttp.NoCompression, "gzip": otlpmetrichttp.GzipCompression} {
		m, r := newMeter(t, node, tenant, exemplar.AlwaysOffFilter, otlpmetrichttp.WithCompression(compression)), newReader(t, node, tenant)
		must(m.Int64Counter("orders", metric.WithDescription("Orders taken."), metric.WithUnit("{order}"))).
			Add(ctx, 7, metric.WithAttributes(attribute.Int("http.status", 200), attribute.Bool("paid", true)))
		must(m.Float64UpDownCounter("stock")).Add(ctx, -2.5)
		must(m.Int64Gauge("cpu.load")).Record(ctx, 3)
		for _, v := range []float64{0, 0.5, 3, 3.001} {
			must(m.Float64Histogram("wait", metric.WithExplicitBucketBoundaries(1, 10))).Record(ctx, v)
			must(m.Float64Histogram("basket.value")).Record(ctx, max(v, 3))
		}
		require.NoError(t, m.flush(ctx))
		require.NoError(t, m.exporter.Export(ctx, &metricdata.ResourceMetrics{ScopeMetrics: []metricdata.ScopeMetrics{{Metrics: []metricdata.Metrics{{
			Name: "pause", Data: metricdata.Summary{DataPoints: []metricdata.SummaryDataPoint{{
				Time: time.Now(), Count: 2, Sum: 5, QuantileValues: []metricdata.QuantileValue{{Quantile: 0.5, Value: 4}},
			}}},
		}}}}}))
		for expr, want := range map[string]string{
			`orders{job="cart", service.name="cart", host.name="h1", http.status="200", paid="true"}`: "7",
			`stock`: "-2.5", `cpu.load`: "3", `wait_bucket{le="1"}`: "2", `wait_count`: "4", `pause{quantile="0.5"}`: "4", `pause_sum`: "5",
			`histogram_count(basket.value)`: "4", `round(histogram_fraction(2.99, 3.01, basket.value))`: "1",
		} {
			require.Equal(t, want, r.value(expr), expr)
		}
		r.described("orders", v1.Metadata{Type: "counter", Help: "Orders taken.", Unit: "{order}"})
	}

	t.Run("deltas add up", func(t *testing.T) {
		m := newMeter(t, node, "delta", exemplar.AlwaysOffFilter, otlpmetrichttp.WithTemporalitySelector(sdk.DeltaTemporalitySelector))
		for _, n := range []int64{7, 2} {
			must(m.Int64Counter("orders")).Add(ctx, n)
			must(m.Float64Histogram("wait")).Record(ctx, 1)
			must(m.Float64Histogram("basket.value")).Record(ctx, 3)
			require.NoError(t, m.flush(ctx))
		}
		r := newReader(t, node, "delta")
		require.Equal(t, "9", r.value("increase(orders[1h])"))
		require.Equal(t, "2", r.value(`increase(wait_bucket{le="5"}[1h])`))
		require.Equal(t, "6", r.value("histogram_sum(increase(basket.value[1h]))"))
	})
	t.Run("exemplars are stored", func(t *testing.T) {
		m := newMeter(t, node, "traced", exemplar.AlwaysOnFilter)
		must(m.Int64Counter("orders")).Add(ctx, 7)
		must(m.Float64Histogram("wait", metric.WithExplicitBucketBoundaries(1, 10))).Record(ctx, 3)
		require.NoError(t, m.flush(ctx))
		found := must(newReader(t, node, "traced").QueryExemplars(ctx, "orders + rate(wait_bucket[1m])", time.Now().Add(-time.Hour), time.Now()))
		require.Len(t, found, 2)
		require.EqualValues(t, 7, found[0].Exemplars[0].Value)
		require.EqualValues(t, "10", found[1].SeriesLabels["le"])
	})
	// The Go SDK does not write JSON, so this is the Collector's encoder.
	t.Run("JSON", func(t *testing.T) {
		post := func(contentType, body string) (status int, answer string) {
			response := must(http.Post(node+"/v1/metrics", contentType, strings.NewReader(body)))
			return response.StatusCode, readAll(t, response)
		}
		request, reply := pmetricotlp.NewExportRequest(), pmetricotlp.NewExportResponse()
		m := request.Metrics().ResourceMetrics().AppendEmpty().ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
		m.SetName("my.sum")
		m.SetEmptySum().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
		point := m.Sum().DataPoints().AppendEmpty()
		point.SetTimestamp(pcommon.NewTimestampFromTime(time.Now()))
		point.SetIntValue(5)
		point.Exemplars().AppendEmpty().SetTraceID(pcommon.TraceID{0xfe, 1})

		status, answer := post("application/json; charset=utf-8", string(must(request.MarshalJSON())))
		require.Equal(t, http.StatusOK, status, answer)
		require.NoError(t, reply.UnmarshalJSON([]byte(answer)))
		require.Zero(t, reply.PartialSuccess().RejectedDataPoints())
		_, found := call("GET", node+"/api/v1/query_exemplars?query=my.sum", "")
		require.Contains(t, found, `{"trace_id":"fe010000000000000000000000000000"}`)
		require.Equal(t, "5", newReader(t, node, "").value("my.sum"))

		status, answer = post("application/json", "{")
		require.Contains(t, fmt.Sprint(status, answer), `400{"code":3,"message":"the body is not OTLP in JSON`)
		status, _ = post("text/plain", "{}")
		require.Equal(t, http.StatusUnsupportedMediaType, status)
	})
}

func TestTheInfluxDBClient(t *testing.T) {
	t.Parallel()
	const token = "a-token-for-the-administrator"
	node := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 16, Args: func(int) []string { return []string{"--admin-token", token} }}).Nodes[0].URL
	r, ctx := newReader(t, strings.Replace(node, "//", "//admin:"+token+"@", 1), ""), t.Context()
	at := time.Now().Add(-time.Minute).Truncate(time.Second)

	for i, precision := range []time.Duration{time.Nanosecond, time.Microsecond, time.Millisecond, time.Second} {
		client := influxdb.NewClientWithOptions(node, token, influxdb.DefaultOptions().SetPrecision(precision).SetUseGZip(i%2 == 0))
		defer client.Close()
		tags := map[string]string{"host": fmt.Sprint("h", i), "rack name": "a=1,b"}
		require.NoError(t, client.WriteAPIBlocking("org", "bucket").WritePoint(ctx,
			influxdb.NewPoint("cpu", tags, map[string]any{"load": 0.5, "cores": 8, "free": uint(3), "up": true}, at)))
	}
	require.Equal(t, "50", r.value(`sum({__name__=~"cpu_(load|cores|free|up)", "rack name"="a=1,b"})`))
	require.Equal(t, "4", r.value(fmt.Sprintf("count(timestamp(cpu_load) == %d)", at.Unix())))

	client := influxdb.NewClient(node, token)
	defer client.Close()
	var refusal *influxhttp.Error
	write := func(bucket, line string) error { return client.WriteAPIBlocking("org", bucket).WriteRecord(ctx, line) }
	require.ErrorAs(t, write("prod", `system uptime_format="5 s"`), &refusal)
	require.Equal(t, "400 invalid", fmt.Sprint(refusal.StatusCode, " ", refusal.Code))
	require.Contains(t, refusal.Message, `only strings, such as "system_uptime_format"`)
	require.NoError(t, write("prod", fmt.Sprint(`system uptime=5i,uptime_format="5 s" `, at.UnixNano())))
	require.NoError(t, write("staging", fmt.Sprint(`system uptime=7i `, at.UnixNano())))
	r.awaits(`system_uptime{influx_bucket="prod"}`, "5")
	r.awaits(`system_uptime{influx_bucket="staging"}`, "7")
}
