package decode

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"
	common "go.opentelemetry.io/proto/slim/otlp/common/v1"
	otlp "go.opentelemetry.io/proto/slim/otlp/metrics/v1"
	resource "go.opentelemetry.io/proto/slim/otlp/resource/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/model"
)

func oneOf[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

// seldom returns usual, or now and then one of the odd ones.
func seldom[T any](rng *rand.Rand, usual T, odd ...T) T {
	if rng.IntN(25) > 0 {
		return usual
	}
	return oneOf(rng, odd...)
}

// someLabels returns names and values that are mostly valid, in order, and the same as the last time.
func someLabels(rng *rand.Rand, names ...string) (labels []string) {
	for _, name := range names {
		if rng.IntN(8) > 0 {
			labels = append(labels,
				seldom(rng, name, "", "le", "hostname", "__name__", "__replica__", "influx_bucket", "é", strings.Repeat(name, 130)),
				seldom(rng, "v", "", "w", "ü", "\xff", strings.Repeat("x", 120+rng.IntN(16)), strings.Repeat("x", 301)))
		}
	}
	return labels
}

func someRemoteWrite(t testing.TB, rng *rand.Rand) (body []byte) {
	for range rng.IntN(30) {
		labels := someLabels(rng, "A", "__name__", "host", "hostess", "le", "zone")
		message := plainMessage(t, model.Point{T: seldom[int64](rng, 1000, 1, 1e5), V: float64(rng.IntN(3))}, labels...)
		body = protowire.AppendBytes(append(body, 1<<3|wireBytes), message)
	}
	return body
}

func someRemoteWrite2(t testing.TB, rng *rand.Rand) []byte {
	var request writev2.Request
	symbols := writev2.NewSymbolTable()
	for range rng.IntN(30) {
		var refs []uint32
		for _, text := range someLabels(rng, "A", "__name__", "host", "hostess", "le", "zone") {
			refs = append(refs, symbols.Symbolize(text))
		}
		request.Timeseries = append(request.Timeseries, writev2.TimeSeries{
			LabelsRefs: append(refs, seldom(rng, nil, []uint32{1}, []uint32{1, 999})...),
			Samples:    slices.Repeat([]writev2.Sample{{Timestamp: seldom[int64](rng, 1000, 1, 1e5), Value: 1}}, seldom(rng, 1, 0, 2)),
			Metadata:   oneOf(rng, writev2.Metadata{}, writev2.Metadata{Type: writev2.Metadata_METRIC_TYPE_GAUGE, HelpRef: 1}),
		})
	}
	request.Symbols = symbols.Symbols()
	body, err := request.Marshal()
	require.NoError(t, err)
	return body
}

func someLines(_ testing.TB, rng *rand.Rand) (body []byte) {
	for range rng.IntN(20) {
		body = append(body, seldom(rng, "cpu", "", "#cpu", " cpu", `c\ pu`, "c=pu", "\ufeffcpu")...)
		for tag := range slices.Chunk(someLabels(rng, "A", "host", "zone"), 2) {
			body = fmt.Appendf(body, ",%s%s%s", tag[0], seldom(rng, "=", "", "=="), tag[1])
		}
		for _, separator := range []string{" ", ",", ","}[:1+rng.IntN(3)] {
			value := seldom(rng, oneOf(rng, "1", "-2.5", "1e+06", "7i"),
				"", "-", "1.", ".5", "-.5", "+1", "1e", "1e999", "0x1", "1_0", "-inf", "-0i", "1.5i", "3u", "t", `"s"`, `"`, "99999999999999999999i")
			body = fmt.Appendf(body, "%s%s=%s", separator, seldom(rng, oneOf(rng, "a", "b"), ""), value)
		}
		body = fmt.Append(body, seldom(rng, " 1000", "", " ", " 1", " -5", " +1000", " 1000 ", " 1_000", "  1000"), seldom(rng, "\n", "\r\n", "\n\n"))
	}
	return body
}

func someMetrics(rng *rand.Rand) *otlp.MetricsData {
	attributes := func(names ...string) (all []*common.KeyValue) {
		for label := range slices.Chunk(someLabels(rng, names...), 2) {
			text := &common.AnyValue_StringValue{StringValue: strings.ToValidUTF8(label[1], "\n\"")}
			all = append(all, &common.KeyValue{Key: label[0], Value: &common.AnyValue{Value: text}})
		}
		return all
	}
	var data otlp.MetricsData
	for range 1 + rng.IntN(2) {
		var scopes []*otlp.ScopeMetrics
		for range 1 + rng.IntN(2) {
			temporality := otlp.AggregationTemporality(seldom(rng, 1+rng.IntN(2), 0))
			sum, histogram := &otlp.Sum{AggregationTemporality: temporality}, &otlp.Histogram{AggregationTemporality: temporality}
			for range rng.IntN(4) {
				at := seldom[uint64](rng, 1e9, 0, 1e12)
				sum.DataPoints = append(sum.DataPoints, &otlp.NumberDataPoint{
					Attributes: attributes("A", "mode"), TimeUnixNano: at, Flags: seldom[uint32](rng, 0, 1),
					Value: &otlp.NumberDataPoint_AsInt{AsInt: -3}, Exemplars: seldom(rng, nil, []*otlp.Exemplar{{TimeUnixNano: at}}),
				})
				histogram.DataPoints = append(histogram.DataPoints, &otlp.HistogramDataPoint{
					Attributes: attributes("zz", "code"), TimeUnixNano: at, Count: 3, Sum: new(0.0), BucketCounts: []uint64{1, 2}, ExplicitBounds: []float64{0.5},
				})
			}
			scopes = append(scopes, &otlp.ScopeMetrics{
				Scope: &common.InstrumentationScope{Name: oneOf(rng, "", "library")},
				Metrics: []*otlp.Metric{
					{Name: seldom(rng, "calls", ""), Data: &otlp.Metric_Sum{Sum: sum}},
					{Name: "seconds", Data: &otlp.Metric_Histogram{Histogram: histogram}},
				},
			})
		}
		about := &resource.Resource{Attributes: attributes("zone", "host", "service.name")}
		data.ResourceMetrics = append(data.ResourceMetrics, &otlp.ResourceMetrics{Resource: about, ScopeMetrics: scopes})
	}
	return &data
}

func someOTLP(t testing.TB, rng *rand.Rand) []byte {
	body, err := proto.Marshal(someMetrics(rng))
	require.NoError(t, err)
	return body
}

// outcome is all that can be told of a request once it is decoded, but for where its parts end.
func outcome(b *Builder, decoder Decoder, body []byte, rules Rules) string {
	defer b.Close()
	var series, exemplars []byte
	var points, histograms int
	for err := b.Decode(decoder, body, rules); err == nil; err = b.NextPart() {
		for _, s := range b.Series {
			s.Origin = 0 // Only a shortcut numbers it.
			series = fmt.Appendln(series, s)
		}
		for _, e := range b.Exemplars {
			exemplars = fmt.Appendln(exemplars, e)
		}
		points, histograms = points+b.Points, histograms+b.Histograms
		if !b.HasMoreParts() {
			return fmt.Sprintln(string(series), string(exemplars), points, histograms, b.Metadata, b.findings, b.Cost())
		}
	}
	return "failed"
}

// fuzzShortcuts requires that a decoder gives the same with its shortcuts as without.
func fuzzShortcuts(f *testing.F, decoder Decoder, some func(testing.TB, *rand.Rand) []byte) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		f.Add(some(f, rng))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var b Builder
		for _, rules := range []Rules{
			{MaxT: 1 << 50},
			{MaxT: 1 << 50, ScopeLabels: true, Translation: Translation{Strategy: "UnderscoreEscapingWithSuffixes", PromotesSome: true}},
			{MinT: 10, MaxT: 9000, MaxLabels: 5, MaxLabelBytes: 128, PartBytes: 100},
			{MinT: 10, MaxT: 9000, MaxLabels: 9, MaxLabelBytes: 300, ReplicaLabel: "__replica__", ScopeLabels: true, BucketLabel: true},
		} {
			got := outcome(&b, decoder, body, rules)
			rules.noShortcuts = true
			require.Equal(t, outcome(new(Builder), decoder, body, rules), got, "%q", body)
		}
	})
}

func FuzzShortcutsOfSymbols(f *testing.F)      { fuzzShortcuts(f, RemoteWrite2, someRemoteWrite2) }
func FuzzShortcutsOfRemoteWrite1(f *testing.F) { fuzzShortcuts(f, RemoteWrite1, someRemoteWrite) }
func FuzzShortcutsOfOTLP(f *testing.F)         { fuzzShortcuts(f, OTLP, someOTLP) }

func FuzzShortcutsOfLines(f *testing.F) {
	decoder, err := LineProtocol("ms", "b")
	require.NoError(f, err)
	fuzzShortcuts(f, decoder, someLines)
}

const everyKindOfJSON = `{"resourceMetrics": [{"resource": {"droppedAttributesCount": 0, "attributes": [
	{"key": "a\u00e9\n", "value": {"arrayValue": {"values": [{"intValue": "-7"}, {"intValue": 7}, {"boolValue": false}, {"doubleValue": -1.5e3}]}}},
	{"value": {"bytesValue": "aGk="}, "key": "b"}]},
	"scopeMetrics": [{"metrics": [{"name": "m", "exponentialHistogram": {"aggregationTemporality": 2, "dataPoints": [
		{"timeUnixNano": 1000000000, "count": "3", "scale": -1, "positive": {"offset": -2, "bucketCounts": ["1", 2, "0"]}}]}}]}]}]}
`

func FuzzJSONIsReadAsProtojsonReadsIt(f *testing.F) {
	plain := [][]byte{[]byte(everyKindOfJSON)}
	for rng := rand.New(rand.NewPCG(1, 2)); len(plain) < 30; {
		body, err := protojson.Marshal(someMetrics(rng))
		require.NoError(f, err)
		plain = append(plain, body)
	}
	for _, body := range plain {
		f.Add(body)
	}
	for usual, odd := range map[string][]string{
		`"3"`:       {`"03"`, `"+3"`, `03`, `3.0`, `"3 "`, `null`, `-3`, `"3", "count": "4"`, `"3",`, `"0.3e1"`, `3, "later": [{}]`, `3, "zero_count": 1`},
		`-1.5e3`:    {`1.`, `-.5`, `1e999`, `"NaN"`, `"-Infinity"`, `"2"`, `"0x1"`, `-0`},
		`false`:     {`false, "intValue": 1`, `"false"`, `0`},
		`\u00e9`:    {`\ud800`, "\xff", "\x01", `\x`},
		`"aGk="`:    {`"aGk"`, `"a-k="`, `"aG\nk="`},
		"}]}]}]}\n": {"}]}]}]}}", "}]}]}]} {}", "}]}]}]}\x00", "}]}]}]"},
	} {
		for _, text := range odd {
			f.Add([]byte(strings.Replace(everyKindOfJSON, usual, text, 1)))
		}
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var want, got otlp.MetricsData
		var b Builder
		encoded, err := b.transcode(body)
		// protojson lets a few slips of syntax pass, such as a number that ends in e.
		if (protojson.UnmarshalOptions{DiscardUnknown: true, RecursionLimit: maxJSONDepth}).Unmarshal(body, &want) != nil || !json.Valid(body) {
			return
		}
		require.NoError(t, err)
		require.NoError(t, b.Invalid())
		require.NoError(t, proto.Unmarshal(encoded, &got))
		require.True(t, proto.Equal(&want, &got))
	})
}
