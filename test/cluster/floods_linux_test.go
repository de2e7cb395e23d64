package cluster

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/prometheus/prompb"
	common "go.opentelemetry.io/proto/slim/otlp/common/v1"
	otlp "go.opentelemetry.io/proto/slim/otlp/metrics/v1"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// TestFloods requires that no node passes its --memory, and that the honest tenant gets every answer and every page.
// It logs how long those took.
func TestFloods(t *testing.T) {
	t.Parallel()
	// The race detector's own memory would be most of what is resident.
	binary := clustertest.Build(t)
	chosen := regexp.MustCompile(*floodNames)
	for _, f := range floods() {
		if chosen.MatchString(f.name) && (f.usual || *floodNames != "") {
			t.Run(f.name, func(t *testing.T) { startSiege(t, binary, f).endure(t, f) })
		}
	}
}

func floods() []flood {
	slowPattern := `{v=~"` + strings.Repeat("(?:a?[ab]?){1000}", 30) + `"}`
	lingering := "- {alert: A, expr: 'host * 0 + time()', keep_firing_for: 1d, labels: {v: '{{ $value }}'}}\n"
	// It takes minutes. Unlike endless, it fits the memory of these nodes.
	slowQuery := `max_over_time(mad_over_time(vector(time())[50s:1ms])[50s:1ms])`
	deepSum := strings.Repeat("a+", 2400) + "a"
	all := []flood{
		{name: "nothing", tenants: 1},
		{name: "long names", tenants: 6, clients: 60, next: anyOf(ask("query", "query", longName), ask("query", "query", longJoin))},
		{name: "slow patterns", tenants: 6, clients: 60, prepare: longValues, next: anyOf(ask("query", "query", slowPattern), ask("series", "match[]", slowPattern))},
		{name: "slow queries", tenants: 12, clients: 120, next: anyOf(ask("query", "query", slowQuery))},
		{name: "syntax trees", tenants: 6, clients: 300, next: anyOf(unread(ask("parse_query", "query", deepSum)))},
		{name: "quoted errors", tenants: 6, clients: 120, next: anyOf(ask("query", "time", strings.Repeat("\x00", 300_000)), unread(ask("labels", "start", strings.Repeat("<", 300_000))))},
		{name: "metadata", usual: true, tenants: 2, clients: 120, prepare: longHelp, next: anyOf(ask("metadata"))},
		{name: "label names", tenants: 3, clients: 120, prepare: manyNames, next: anyOf(ask("status/tsdb"))},
		{name: "label lists", tenants: 3, clients: 120, prepare: manyNames, next: anyOf(ask("labels"), unread(ask("series", "match[]", "names")))},
		{name: "one dense series", usual: true, tenants: 1, clients: 30, prepare: denseSeries, next: anyOf(ask("query", "query", "sum(count_over_time(dense[1d]))"), ask("query", "query", "dense[1d]"))},
		{name: "bombs", tenants: 6, clients: 200, next: anyOf(bombs()...)},
		{name: "histograms", tenants: 6, clients: 60, next: anyOf(largeHistograms())},
		{name: "long labels", tenants: 6, clients: 30, next: longLabels},
		{name: "invalid groups", tenants: 6, clients: 64, next: anyOf(putGroup("name: g\nrules: {" + strings.Repeat("abc,", 240_000) + "}"))},
		{name: "heavy groups", usual: true, tenants: 6, clients: 12, next: heavyGroup},
		{name: "costly rules", tenants: 6, prepare: groupsOf(4, "1s", "- {alert: A, expr: '"+longName+"'}\n- {alert: B, expr: '"+slowQuery+"'}\n")},
		{name: "frequent rules", tenants: 6, prepare: groupsOf(20, "100ms", strings.Repeat("- {alert: A, expr: 'vector(time())', labels: {v: '{{ $value }}'}}\n", 50))},
		{
			name: "many tenants' slow rules", tenants: 40, prepare: groupsOf(3, "1s", "- {alert: A, expr: '"+slowQuery+"'}\n"),
			// It needs a sandbox, for which the others leave no room in its tenant's share.
			honestRule: `breach and on () count_values("v", max_over_time(vector(1)[120s:1ms]))`,
		},
		{name: "lingering alerts", tenants: 6, prepare: func() []request { return append(manyHosts(), groupsOf(8, "1s", lingering)()...) }},
		{name: "rule churn", tenants: 6, clients: 60, next: smallGroup},
		{name: "new series", tenants: 6, clients: 30, next: newSeries},
		{name: "late points", tenants: 6, clients: 30, next: latePoints},
		{name: "watermarks", tenants: 6, clients: 600, next: anyOf(request{method: "GET", path: "/api/v1/watermark"}, request{method: "GET", path: "/api/v1/alerts"})},
		{name: "many tenants' metadata", tenants: 240, prepare: func() []request { return longHelp()[:4] }},
		{name: "many tenants' exemplars", tenants: 60, prepare: manyExemplars},
		{name: "many tenants' dashboards", tenants: 500, prepare: sending(largeDashboard(rand.New(rand.NewPCG(1, 1))))},
		{name: "exemplar writes", tenants: 6, clients: 60, next: exemplarsOf},
		{name: "exemplar reads", tenants: 3, clients: 120, prepare: manyExemplars, next: anyOf(ask("query_exemplars", "query", "traced"))},
		{name: "dashboard edits", tenants: 20, clients: 120, next: largeDashboard},
		{name: "remote reads", tenants: 1, clients: 30, prepare: denseSeries, next: anyOf(remoteReads("dense")...)},
		{name: "small remote reads", tenants: 6, clients: 120, prepare: manyPoints, next: anyOf(remoteReads("panel")...)},
		{name: "cached panels", tenants: 6, clients: 60, prepare: manyPoints, next: newPanel},
		{name: "delta writes", tenants: 6, clients: 60, next: deltasOf},
		{name: "delta reads", tenants: 6, clients: 60, next: func(r *rand.Rand) request { return anyOf(deltasOf(r), previewOf("increase(requests[1h])"))(r) }},
		{name: "rule previews", tenants: 6, clients: 120, prepare: manyPoints, next: anyOf(previewOf("rate(panel[5m]) >= 0"), unread(previewOf("panel >= 0")))},
		{name: "exports", tenants: 6, clients: 120, prepare: func() []request { return append(manyPoints(), manyHosts()...) }, next: anyOf(exports()...)},
		{name: "admin pages", tenants: 1000, clients: 120, prepare: sending(writeOf(prompb.WriteRequest{Timeseries: []prompb.TimeSeries{pointOf("up")}})), next: anyOf(adminPages()...)},
	}
	all = append(all, pagerFloods()...)
	return append(all, flood{name: "random", tenants: 6, clients: 60, prepare: longValues, next: mutationsOf(all)})
}

func anyOf(requests ...request) func(*rand.Rand) request {
	return func(r *rand.Rand) request { return requests[r.IntN(len(requests))] }
}

// mutationsOf mixes the requests of all floods with random queries, and damages half of them.
func mutationsOf(all []flood) func(*rand.Rand) request {
	all = slices.DeleteFunc(slices.Clone(all), func(f flood) bool { return f.next == nil })
	return func(r *rand.Rand) request {
		q := all[r.IntN(len(all))].next(r)
		if r.IntN(4) == 0 {
			q = ask("query_range")
			q.body = grammar{r}.request(time.Now()).Encode()
		}
		if q.body == "" || r.IntN(2) == 0 {
			return q
		}
		from := r.IntN(len(q.body))
		piece := q.body[from:min(len(q.body), from+1+r.IntN(64))]
		q.body = q.body[:from] + strings.Repeat(piece, r.IntN(1<<r.IntN(14))) + q.body[from+len(piece):]
		return q
	}
}

func ask(endpoint string, pairs ...string) request {
	form := url.Values{}
	for pair := range slices.Chunk(pairs, 2) {
		form.Add(pair[0], pair[1])
	}
	return request{method: "POST", path: "/api/v1/" + endpoint + "?timeout=1", body: form.Encode(), headers: []string{"Content-Type", "application/x-www-form-urlencoded"}}
}

func unread(r request) request {
	r.unread = true
	return r
}

func writeOf(w prompb.WriteRequest) request {
	body, _ := w.Marshal()
	return request{method: "POST", path: "/api/v1/write", body: string(snappy.Encode(nil, body)), headers: []string{"Content-Type", "application/x-protobuf", "Content-Encoding", "snappy"}}
}

func pointOf(name string, labels ...prompb.Label) prompb.TimeSeries {
	return prompb.TimeSeries{
		Labels:  append([]prompb.Label{{Name: "__name__", Value: name}}, labels...),
		Samples: []prompb.Sample{{Timestamp: time.Now().UnixMilli()}},
	}
}

func longValues() []request {
	var w prompb.WriteRequest
	for i := range 200 {
		w.Timeseries = append(w.Timeseries, pointOf("wide", prompb.Label{Name: "v", Value: fmt.Sprint(strings.Repeat("ab", 1995), i)}))
	}
	return []request{writeOf(w)}
}

func longHelp() (all []request) {
	for batch := range 40 {
		var w prompb.WriteRequest
		for i := range 500 {
			w.Metadata = append(w.Metadata, prompb.MetricMetadata{MetricFamilyName: fmt.Sprint("m", batch, "_", i), Help: strings.Repeat("<", 1000)})
		}
		all = append(all, writeOf(w))
	}
	return all
}

func manyNames() (all []request) {
	for batch := range 6 {
		var w prompb.WriteRequest
		for i := range 100 {
			var labels []prompb.Label
			for n := range 60 {
				labels = append(labels, prompb.Label{Name: fmt.Sprintf("n%d_%d_%02d", batch, i, n), Value: "v"})
			}
			w.Timeseries = append(w.Timeseries, pointOf("names", labels...))
		}
		all = append(all, writeOf(w))
	}
	return all
}

func denseSeries() (all []request) {
	const batches, points = 60, 50_000
	first := time.Now().UnixMilli() - batches*points
	for batch := range int64(batches) {
		s := pointOf("dense")
		s.Samples = make([]prompb.Sample, points)
		for i := range s.Samples {
			s.Samples[i].Timestamp = first + batch*points + int64(i)
		}
		all = append(all, writeOf(prompb.WriteRequest{Timeseries: []prompb.TimeSeries{s}}))
	}
	return all
}

func bombs() (all []request) {
	encoder, _ := zstd.NewWriter(nil)
	for path, unit := range map[string]string{"/api/v1/write": "\x0a\x00", "/v1/metrics": "\x0a\x00", "/api/v2/write": "m f=1\n", "/write": "m f=1\n"} {
		for _, size := range []int{4 << 20, 14 << 20, 31 << 20} {
			plain := bytes.Repeat([]byte(unit), size/len(unit))
			var zipped bytes.Buffer
			w := gzip.NewWriter(&zipped)
			_, _ = w.Write(plain)
			_ = w.Close()
			for encoding, body := range map[string][]byte{"gzip": zipped.Bytes(), "zstd": encoder.EncodeAll(plain, nil), "snappy": snappy.Encode(nil, plain)} {
				all = append(all, request{method: "POST", path: path, body: string(body), headers: []string{"Content-Type", "application/x-protobuf", "Content-Encoding", encoding}})
			}
		}
	}
	return all
}

func largeHistograms() request {
	s := pointOf("native")
	s.Samples = nil
	deltas := make([]int64, 9000)
	deltas[0] = 1
	for i := range int64(100) {
		s.Histograms = append(s.Histograms, prompb.Histogram{
			Timestamp: time.Now().UnixMilli() - i, Schema: 8, Count: &prompb.Histogram_CountInt{CountInt: 9000},
			PositiveSpans: []prompb.BucketSpan{{Length: 9000}}, PositiveDeltas: deltas,
		})
	}
	return writeOf(prompb.WriteRequest{Timeseries: []prompb.TimeSeries{s}})
}

func longLabels(r *rand.Rand) request {
	var labels []prompb.Label
	for n := range 60 {
		labels = append(labels, prompb.Label{Name: fmt.Sprintf("n%02d", n), Value: fmt.Sprintf("%4000d", r.Int64())})
	}
	return writeOf(prompb.WriteRequest{Timeseries: []prompb.TimeSeries{pointOf("long", labels...)}})
}

func putGroup(text string) request {
	return request{method: "POST", path: "/prometheus/config/v1/rules/n", body: text}
}

// heavyGroup has 8 kB of text, and takes 10 MB once parsed.
func heavyGroup(r *rand.Rand) request {
	rules := strings.Repeat(`- {alert: A, expr: 'a{`+strings.Repeat(`b=~"[a-p][a-p]",`, 100)+"}'}\n", 5)
	return putGroup(fmt.Sprintf("name: g%d\nrules:\n%s", r.Int64(), rules))
}

func groupsOf(count int, interval, rules string) func() []request {
	return func() (all []request) {
		for i := range count {
			all = append(all, putGroup(fmt.Sprintf("name: g%d\ninterval: %s\nrules:\n%s", i, interval, rules)))
		}
		return all
	}
}

func smallGroup(r *rand.Rand) request {
	return putGroup(fmt.Sprintf("name: g%d\ninterval: 1s\nrules:\n- {record: r%d, expr: 'count({__name__=~\"r.+\"})'}\n", r.IntN(1000), r.IntN(1000)))
}

func newSeries(r *rand.Rand) request {
	var w prompb.WriteRequest
	for range 2000 {
		w.Timeseries = append(w.Timeseries, pointOf("host", prompb.Label{Name: "id", Value: fmt.Sprint(r.Int64())}))
	}
	return writeOf(w)
}

func manyHosts() []request { return []request{newSeries(rand.New(rand.NewPCG(1, 1)))} }

// latePoints writes one series in no order, or reads it.
func latePoints(r *rand.Rand) request {
	if r.IntN(2) == 0 {
		return ask("query", "query", "count_over_time(late[1d])")
	}
	s := pointOf("late")
	for range 20_000 {
		s.Samples = append(s.Samples, prompb.Sample{Timestamp: s.Samples[0].Timestamp - r.Int64N(3_000_000), Value: r.Float64()})
	}
	return writeOf(prompb.WriteRequest{Timeseries: []prompb.TimeSeries{s}})
}

// exemplarsOf has nearly all that is kept of one request.
func exemplarsOf(r *rand.Rand) request {
	s := pointOf("traced")
	for range 900 {
		s.Exemplars = append(s.Exemplars, prompb.Exemplar{
			Timestamp: s.Samples[0].Timestamp, Labels: []prompb.Label{{Name: "id", Value: fmt.Sprintf("%900d", r.Int64())}},
		})
	}
	return writeOf(prompb.WriteRequest{Timeseries: []prompb.TimeSeries{s}})
}

func manyExemplars() (all []request) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 5 {
		all = append(all, exemplarsOf(r))
	}
	return all
}

// largeDashboard does not compress to much less than a tenant may keep.
func largeDashboard(r *rand.Rand) request {
	noise := make([]byte, 360<<10)
	_, _ = rand.NewChaCha8([32]byte{byte(r.Int())}).Read(noise)
	return request{method: "PUT", path: "/api/v1/dashboards/d", body: `{"title":"d","noise":"` + base64.StdEncoding.EncodeToString(noise) + `"}`}
}

// remoteReads ask for a metric once and a hundred times, in both kinds of answer. Half of the answers are not read.
func remoteReads(metric string) (all []request) {
	q := &prompb.Query{EndTimestampMs: time.Now().Add(time.Hour).UnixMilli(), Matchers: []*prompb.LabelMatcher{{Name: "__name__", Value: metric}}}
	for _, kind := range []prompb.ReadRequest_ResponseType{prompb.ReadRequest_SAMPLES, prompb.ReadRequest_STREAMED_XOR_CHUNKS} {
		for _, times := range []int{1, 100} {
			read := prompb.ReadRequest{Queries: slices.Repeat([]*prompb.Query{q}, times), AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{kind}}
			body, _ := read.Marshal()
			r := request{method: "POST", path: "/api/v1/read?timeout=1", body: string(snappy.Encode(nil, body))}
			all = append(all, r, unread(r))
		}
	}
	return all
}

// manyPoints are enough for a panel's answer to be cached.
func manyPoints() []request {
	var w prompb.WriteRequest
	for i := range 100 {
		s := pointOf("panel", prompb.Label{Name: "id", Value: fmt.Sprint(i)})
		for age := range int64(1000) {
			s.Samples = append(s.Samples, prompb.Sample{Timestamp: s.Samples[0].Timestamp - 1000*age})
		}
		w.Timeseries = append(w.Timeseries, s)
	}
	return []request{writeOf(w)}
}

func newPanel(r *rand.Rand) request {
	now := time.Now().Unix()
	return ask("query_range", "query", fmt.Sprint("rate(panel[1m]) + ", r.Int64()), "start", fmt.Sprint(now-1000), "end", fmt.Sprint(now), "step", "5")
}

// deltasOf has the increments of 500 series over the last hour, in no order.
func deltasOf(r *rand.Rand) request {
	sum := &otlp.Sum{AggregationTemporality: otlp.AggregationTemporality_AGGREGATION_TEMPORALITY_DELTA, IsMonotonic: true}
	for range 5000 {
		id := &common.AnyValue{Value: &common.AnyValue_IntValue{IntValue: r.Int64N(500)}}
		sum.DataPoints = append(sum.DataPoints, &otlp.NumberDataPoint{
			Attributes: []*common.KeyValue{{Key: "id", Value: id}}, Value: &otlp.NumberDataPoint_AsDouble{AsDouble: r.Float64()},
			TimeUnixNano: uint64(time.Now().UnixNano() - r.Int64N(int64(time.Hour))),
		})
	}
	scope := &otlp.ScopeMetrics{Metrics: []*otlp.Metric{{Name: "requests", Data: &otlp.Metric_Sum{Sum: sum}}}}
	body, _ := proto.Marshal(&otlp.MetricsData{ResourceMetrics: []*otlp.ResourceMetrics{{ScopeMetrics: []*otlp.ScopeMetrics{scope}}}})
	return request{method: "POST", path: "/v1/metrics", body: string(body), headers: []string{"Content-Type", "application/x-protobuf"}}
}

// previewOf asks when a rule would have fired, in about as many steps as a query may have.
func previewOf(expr string) request {
	now := time.Now().Unix()
	return ask("query_range", "query", expr, "start", fmt.Sprint(now-2000), "end", fmt.Sprint(now), "step", "0.2")
}

// exports ask for all of a tenant's points, with no timeout. Half of the answers are not read.
func exports() []request {
	everything := []*prompb.LabelMatcher{{Type: prompb.LabelMatcher_RE, Name: "__name__", Value: ".+"}}
	read := prompb.ReadRequest{
		Queries:               []*prompb.Query{{EndTimestampMs: time.Now().Add(time.Hour).UnixMilli(), Matchers: everything}},
		AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{prompb.ReadRequest_STREAMED_XOR_CHUNKS},
	}
	body, _ := read.Marshal()
	r := request{method: "POST", path: "/api/v1/read", body: string(snappy.Encode(nil, body))}
	return []request{r, unread(r)}
}

func adminPages() (all []request) {
	for _, list := range []string{"tenants", "tokens", "usage", "held", "partitions"} {
		r := request{method: "GET", path: "/admin/" + list + "?limit=1000", headers: bearer(adminToken)}
		all = append(all, r, unread(r))
	}
	return all
}
