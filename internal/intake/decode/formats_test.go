package decode

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"
	otlp "go.opentelemetry.io/proto/slim/otlp/metrics/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/tally"
)

var formatRules = Rules{
	MinT: 1, MaxT: 9000, Now: 7777, MaxLabels: 12, MaxLabelBytes: 300, ScopeLabels: true, BucketLabel: true,
}

func lineProtocol(t testing.TB, precision string) Decoder {
	decode, err := LineProtocol(precision, "")
	require.NoError(t, err)
	return decode
}

// show gives all that came of a request.
func show(t testing.TB, decode Decoder, body []byte) string {
	return showBy(t, formatRules, decode, body)
}

func showBy(t testing.TB, rules Rules, decode Decoder, body []byte) string {
	var b Builder
	if err := b.Decode(decode, body, rules); err != nil {
		return fmt.Sprintln("failed:", err)
	}
	var out strings.Builder
	for _, d := range b.Metadata {
		fmt.Fprintf(&out, "# %s %v %q %q\n", d.Metric, d.Type, d.Unit, d.Help)
	}
	number := func(v float64, text any) any {
		if value.IsStaleNaN(v) {
			return "stale"
		}
		return text
	}
	for _, s := range b.Series {
		require.True(t, s.Labels.Valid())
		for _, p := range s.Points {
			fmt.Fprintf(&out, "%v %v @%d\n", s.Labels, number(p.V, p.V), p.T)
		}
		for _, stored := range s.Histograms {
			if tally.Is(stored.Data) {
				v, h, err := tally.Sum(t.Context(), stored.Data)
				require.NoError(t, err)
				if stored.Data = h; h == nil {
					fmt.Fprintf(&out, "%v %v @%d\n", s.Labels, number(v, v), stored.T)
					continue
				}
			}
			var h histogram.FloatHistogram
			require.NoError(t, model.DecodeHistogram(stored.Data, &h))
			require.NoError(t, h.Validate())
			fmt.Fprintf(&out, "%v %v @%d\n", s.Labels, number(h.Sum, &h), stored.T)
		}
	}
	for _, e := range b.Exemplars {
		fmt.Fprintf(&out, "%v # %v %v @%d\n", e.Series, e.Labels, e.V, e.T)
	}
	if err := b.Invalid(); err != nil {
		fmt.Fprintln(&out, "invalid:", err)
	}
	return out.String()
}

func TestFormats(t *testing.T) {
	datadriven.Walk(t, "testdata/formats", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			body := []byte(strings.NewReplacer("<BOM>", "\ufeff", "<LONG>", strings.Repeat("é", 200)).Replace(d.Input))
			if d.Cmd == "otlp" {
				rules := formatRules
				d.MaybeScanArgs(t, "versions", &rules.ScopeVersions)
				d.MaybeScanArgs(t, "strategy", (*string)(&rules.Translation.Strategy))
				rules.Translation.PromotesSome = d.MaybeScanArgs(t, "promote", &rules.Translation.Promoted)
				return strings.ReplaceAll(showBy(t, rules, OTLPJSON, body), strings.Repeat("é", 50), "<50>")
			}
			if d.Cmd == "datadog" {
				var format, file string
				d.ScanArgs(t, "as", &format)
				rules := formatRules
				if d.MaybeScanArgs(t, "file", &file) {
					body, rules.MaxT = recorded(t, file), lastDate
				}
				return showBy(t, rules, datadogDecoders()[format], body)
			}
			var precision, bucket string
			d.MaybeScanArgs(t, "precision", &precision)
			d.MaybeScanArgs(t, "bucket", &bucket)
			lines, err := LineProtocol(precision, bucket)
			require.NoError(t, err)
			return show(t, lines, body)
		})
	})
}

func TestBothVersionsOfRemoteWriteDescribeFamilies(t *testing.T) {
	long := strings.Repeat("x", 1023) + "é"
	first, err := (&prompb.WriteRequest{Metadata: []prompb.MetricMetadata{
		{MetricFamilyName: "wait", Type: prompb.MetricMetadata_HISTOGRAM, Help: "Waits.", Unit: "seconds"},
		{MetricFamilyName: "silent"},
		{MetricFamilyName: "queue_count", Type: prompb.MetricMetadata_GAUGE, Help: long},
	}}).Marshal()
	require.NoError(t, err)
	wait := writev2.Metadata{Type: writev2.Metadata_METRIC_TYPE_HISTOGRAM, HelpRef: 2, UnitRef: 3}
	second, err := (&writev2.Request{
		Symbols: []string{"", "__name__", "Waits.", "seconds", long, "wait_bucket", "wait_count", "silent", "queue_count"},
		Timeseries: []writev2.TimeSeries{
			{LabelsRefs: []uint32{1, 5}, Metadata: wait}, {LabelsRefs: []uint32{1, 6}, Metadata: wait},
			{LabelsRefs: []uint32{1, 7}, Metadata: writev2.Metadata{HelpRef: 99}},
			{LabelsRefs: []uint32{1, 8}, Metadata: writev2.Metadata{Type: writev2.Metadata_METRIC_TYPE_GAUGE, HelpRef: 4}},
		},
	}).Marshal()
	require.NoError(t, err)
	want := fmt.Sprintf("# wait histogram \"seconds\" \"Waits.\"\n# queue_count gauge \"\" %q\n", long[:1023])
	require.Equal(t, want, show(t, RemoteWrite1, first))
	require.Equal(t, want, show(t, RemoteWrite2, second))
}

func embed(number protowire.Number, parts ...[]byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), bytes.Join(parts, nil))
}

func TestSharedLabelsCannotExpandWithoutBound(t *testing.T) {
	attribute := func(key string, value []byte) []byte { return embed(1, embed(1, []byte(key)), embed(2, value)) }
	gauges := func(resource []byte, points int) []byte {
		point := embed(1, []byte{3<<3 | wireFixed64, 0, 0, 0, 1, 0, 0, 0, 0, 4<<3 | wireFixed64, 0, 0, 0, 0, 0, 0, 0, 0})
		return embed(1, embed(1, resource), embed(2, embed(2, embed(1, []byte("m")), embed(otlpGauge, bytes.Repeat(point, points)))))
	}
	long := strings.Repeat("x", 100_000)
	nested := embed(1, []byte("x"))
	for range 100 {
		nested = embed(5, embed(1, nested))
	}
	for name, c := range map[string]struct {
		decode Decoder
		body   string
	}{
		"a long resource":    {OTLP, string(gauges(attribute("a", embed(1, []byte(long))), 100_000))},
		"a refused one":      {OTLP, string(gauges(bytes.Repeat(attribute("a", embed(1, []byte(long[:100]))), 1000), 100_000))},
		"empty objects":      {OTLPJSON, `{"resourceMetrics":[{}` + strings.Repeat(",{}", 1_000_000) + `]}`},
		"a long tag":         {lineProtocol(t, ""), "m,a=" + long + " f=1" + strings.Repeat(",f=1", 100_000)},
		"a long measurement": {lineProtocol(t, ""), long + " f=1" + strings.Repeat(",f=1", 100_000)},
	} {
		require.ErrorIs(t, new(Builder).Decode(c.decode, []byte(c.body), Rules{MaxT: 9000}), ErrTooLarge, name)
	}
	// A string costs nothing, whatever its name and tags.
	beside := long + ",a=" + long + " f=1" + strings.Repeat(`,f=""`, 100_000)
	small := Rules{MaxT: 9000, Reserve: roomFor(1<<20, ErrTooLarge)}
	require.NoError(t, new(Builder).Decode(lineProtocol(t, ""), []byte(beside), small))
	require.Contains(t, show(t, OTLP, gauges(attribute("a", nested), 1)), "nested over 16 deep")
}

// inputs gives the requests of a file of TestFormats.
func inputs(f *testing.F, name string) (all [][]byte) {
	text, err := os.ReadFile("testdata/formats/" + name)
	require.NoError(f, err)
	for _, rest := range strings.Split(string(text), "\n"+name)[1:] {
		_, rest, _ = strings.Cut(rest, "\n")
		input, _, _ := strings.Cut(rest, "\n----")
		all = append(all, []byte(strings.TrimPrefix(input, "<BOM>")))
	}
	return all
}

func FuzzOTLP(f *testing.F) {
	for _, input := range inputs(f, "otlp") {
		var message otlp.MetricsData
		require.NoError(f, protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(input, &message))
		body, err := proto.Marshal(&message)
		require.NoError(f, err)
		f.Add(body)
	}
	translating := formatRules
	translating.Translation = Translation{Strategy: "UnderscoreEscapingWithSuffixes", PromotesSome: true}
	f.Fuzz(func(t *testing.T, body []byte) {
		show(t, OTLP, body)
		showBy(t, translating, OTLP, body)
	})
}

func FuzzOTLPJSON(f *testing.F) {
	for _, input := range inputs(f, "otlp") {
		f.Add(input)
	}
	f.Fuzz(func(t *testing.T, body []byte) { show(t, OTLPJSON, body) })
}

func FuzzLineProtocol(f *testing.F) {
	for _, input := range inputs(f, "influx") {
		f.Add(input)
	}
	f.Fuzz(func(t *testing.T, body []byte) { show(t, lineProtocol(t, "ms"), body) })
}

// BenchmarkFormats decodes 1,000 gauges that have seven labels each.
func BenchmarkFormats(b *testing.B) {
	attributes := func(pairs ...string) string {
		var all []string
		for pair := range slices.Chunk(pairs, 2) {
			all = append(all, fmt.Sprintf(`{"key":%q,"value":{"stringValue":%q}}`, pair[0], pair[1]))
		}
		return `"attributes":[` + strings.Join(all, ",") + "]"
	}
	var points, lines []string
	for i := range 1000 {
		points = append(points, `{"timeUnixNano":"1000000000","asDouble":0.5,`+attributes("core", fmt.Sprint(i), "mode", "idle", "socket", "0")+"}")
		lines = append(lines, fmt.Sprintf("cpu,core=%d,env=production,host=host-1234,mode=idle,socket=0,zone=eu-1a load=0.5 1000000000", i))
	}
	asJSON := []byte(`{"resourceMetrics":[{"resource":{` + attributes("env", "production", "host", "host-1234", "zone", "eu-1a") +
		`},"scopeMetrics":[{"metrics":[{"name":"cpu_load","gauge":{"dataPoints":[` + strings.Join(points, ",") + `]}}]}]}]}`)
	var message otlp.MetricsData
	require.NoError(b, protojson.Unmarshal(asJSON, &message))
	asProtobuf, err := proto.Marshal(&message)
	require.NoError(b, err)
	run := func(name string, decode Decoder, body []byte) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			var batch Builder
			for b.Loop() {
				require.NoError(b, batch.Decode(decode, body, formatRules))
			}
		})
	}
	run("otlp", OTLP, asProtobuf)
	run("otlp-json", OTLPJSON, asJSON)
	run("line-protocol", lineProtocol(b, "ns"), []byte(strings.Join(lines, "\n")))
	run("otlp-generated-types-alone", func(body []byte, _ *Builder) error { return proto.Unmarshal(body, new(otlp.MetricsData)) }, asProtobuf)
}

// An intake whose time is in doubt refuses a request that is out of bounds. A valid point does not show that its time is right.
func TestAnExemplarIsOutOfBoundsWithOrWithoutAValidPoint(t *testing.T) {
	for _, at := range []int64{formatRules.MinT - 1, formatRules.MaxT + 1} {
		for _, points := range [][]prompb.Sample{nil, {{Timestamp: 5}}} {
			body, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
				Labels: []prompb.Label{{Name: "__name__", Value: "traced"}}, Samples: points, Exemplars: []prompb.Exemplar{{Timestamp: at}},
			}}}).Marshal()
			require.NoError(t, err)
			var b Builder
			require.NoError(t, b.Decode(RemoteWrite1, body, formatRules))
			require.NoError(t, b.Invalid())
			tooOld, tooNew := b.OutOfBounds()
			require.Equal(t, at < formatRules.MinT, tooOld)
			require.Equal(t, at > formatRules.MaxT, tooNew)
		}
	}
}
