package decode

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
)

var testRules = Rules{MinT: -1000, MaxT: 9000, MaxLabels: 4, MaxLabelBytes: 300}

// sent is a series as a sender spells it, in either version of remote write.
type sent struct {
	labels     []string
	samples    []model.Point
	histograms []*histogram.Histogram // at times 1, 2, ...
}

func one(labels ...string) sent { return sent{labels: labels, samples: []model.Point{{T: 1, V: 2}}} }

func encode1(t testing.TB, all ...sent) []byte {
	request := prompb.WriteRequest{Metadata: []prompb.MetricMetadata{{MetricFamilyName: "m", Help: "Something."}}}
	for _, s := range all {
		ts := prompb.TimeSeries{Exemplars: []prompb.Exemplar{{Value: 1, Timestamp: 1}}}
		for pair := range slices.Chunk(s.labels, 2) {
			ts.Labels = append(ts.Labels, prompb.Label{Name: pair[0], Value: pair[1]})
		}
		for _, p := range s.samples {
			ts.Samples = append(ts.Samples, prompb.Sample{Timestamp: p.T, Value: p.V})
		}
		for i, h := range s.histograms {
			ts.Histograms = append(ts.Histograms, prompb.FromIntHistogram(int64(i+1), h))
		}
		request.Timeseries = append(request.Timeseries, ts)
	}
	body, err := request.Marshal()
	require.NoError(t, err)
	return body
}

func request2(all ...sent) *writev2.Request {
	symbols, request := writev2.NewSymbolTable(), &writev2.Request{}
	for _, s := range all {
		ts := writev2.TimeSeries{Exemplars: []writev2.Exemplar{{Value: 1, Timestamp: 1}}}
		for _, text := range s.labels {
			ts.LabelsRefs = append(ts.LabelsRefs, symbols.Symbolize(text))
		}
		for _, p := range s.samples {
			ts.Samples = append(ts.Samples, writev2.Sample{Timestamp: p.T, Value: p.V, StartTimestamp: 1})
		}
		for i, h := range s.histograms {
			ts.Histograms = append(ts.Histograms, writev2.FromIntHistogram(1, int64(i+1), h))
		}
		request.Timeseries = append(request.Timeseries, ts)
	}
	request.Symbols = symbols.Symbols()
	return request
}

func encode2(t testing.TB, all ...sent) []byte {
	body, err := request2(all...).Marshal()
	require.NoError(t, err)
	return body
}

var versions = map[string]struct {
	encode func(testing.TB, ...sent) []byte
	decode Decoder
}{"1.0": {encode1, RemoteWrite1}, "2.0": {encode2, RemoteWrite2}}

func spell(t testing.TB, b *Builder) (lines []string) {
	for _, s := range b.Series {
		require.True(t, s.Labels.Valid())
		line := fmt.Sprint(s.Labels, s.Points)
		for _, h := range s.Histograms {
			var decoded histogram.FloatHistogram
			require.NoError(t, model.DecodeHistogram(h.Data, &decoded))
			line += fmt.Sprint(" ", h.T, ":", &decoded)
		}
		lines = append(lines, line)
	}
	return lines
}

func TestWhatIsKeptAndWhatIsNamed(t *testing.T) {
	long := strings.Repeat("é", 150)
	buckets := &histogram.Histogram{Count: 5, Sum: 9, PositiveSpans: []histogram.Span{{Offset: 1, Length: 2}}, PositiveBuckets: []int64{2, 1}}
	broken := &histogram.Histogram{Count: 5, PositiveSpans: []histogram.Span{{Length: 3}}, PositiveBuckets: []int64{2}}
	for _, c := range []struct {
		name    string
		series  sent
		kept    string
		invalid string
	}{
		{"dotted names", one("__name__", "cpu.load", "k8s.pod", "a"), `{__name__="cpu.load", "k8s.pod"="a"} [{1 2}]`, ""},
		{"unsorted labels", one("b", "1", "__name__", "m", "A", "2"), `{A="2", __name__="m", b="1"} [{1 2}]`, ""},
		{"an empty value", one("__name__", "m", "a", ""), `{__name__="m"} [{1 2}]`, ""},
		{"a long value", one("__name__", "m", "a", long), `{__name__="m", a="` + long + `"} [{1 2}]`, ""},
		{"zeros, which protobuf omits", sent{labels: []string{"__name__", "m"}, samples: []model.Point{{}, {T: -5}, {V: 1}}}, `{__name__="m"} [{0 0} {-5 0} {0 1}]`, ""},
		{"no points", sent{labels: []string{"__name__", "m"}}, "", ""},
		{"a histogram", sent{labels: []string{"__name__", "m"}, histograms: []*histogram.Histogram{buckets}}, `{__name__="m"} [] 1:{count:5, sum:9, (1,2]:2, (2,4]:3}`, ""},

		{"a label twice", one("__name__", "m", "a", "1", "a", "2"), "", `series m{a="1", a="2"}: it has the label "a" twice`},
		{"no name", one("a", "1"), "", `series {a="1"}: it has no metric name`},
		{"a nameless label", one("__name__", "m", "", "1"), "", "a label without a name"},
		{"bad UTF-8", one("__name__", "m", "a", "\xff\n"), "", `series m{a="\xff\n"}: its label "a" is not valid UTF-8`},
		{"too many labels", one("__name__", "m", "a", "1", "b", "1", "c", "1", "d", "1"), "", "it has 5 labels, and max_labels_per_series allows 4"},
		{"too long a value", one("__name__", "m", "a", long+"x"), "", `its label "a" is 301 bytes long, and max_label_bytes is 300`},
		{"an old point", sent{labels: []string{"__name__", "m"}, samples: []model.Point{{T: -1001}, {T: -1000}}}, `{__name__="m"} [{-1000 0}]`, "series m{}: the point at 1969-12-31T23:59:58.999Z is too old"},
		{"a future point", sent{labels: []string{"__name__", "m"}, samples: []model.Point{{T: 9000}, {T: 9001}}}, `{__name__="m"} [{9000 0}]`, "too far in the future"},
		{"a broken histogram", sent{labels: []string{"__name__", "m"}, histograms: []*histogram.Histogram{broken}}, "", "the histogram at 1970-01-01T00:00:00.001Z is invalid"},
	} {
		for version, v := range versions {
			t.Run(c.name+" in "+version, func(t *testing.T) {
				var b Builder
				require.NoError(t, b.Decode(v.decode, v.encode(t, one("__name__", "before"), c.series, one("__name__", "after")), testRules))
				want := []string{`{__name__="before"} [{1 2}]`, c.kept, `{__name__="after"} [{1 2}]`}
				require.Equal(t, slices.DeleteFunc(want, func(s string) bool { return s == "" }), spell(t, &b))
				if c.invalid == "" {
					require.NoError(t, b.Invalid())
				} else {
					require.ErrorContains(t, b.Invalid(), c.invalid)
				}
			})
		}
	}
}

func TestCountsCoverOnlyWhatIsKept(t *testing.T) {
	var b Builder
	good := sent{labels: []string{"__name__", "m"}, samples: []model.Point{{T: 50}, {T: 7}, {T: 99_999}}}
	bad := sent{labels: []string{"a", "b"}, samples: []model.Point{{T: 1}, {T: 100}}}
	require.NoError(t, b.Decode(RemoteWrite1, encode1(t, bad, good, bad), testRules))
	require.Equal(t, []int64{2, 7, 50}, []int64{int64(b.Points), b.Oldest, b.Newest})
	require.EqualError(t, b.Invalid(), `series {a="b"}: it has no metric name (the label __name__) (and 2 more bad series)`)
}

func TestBadReferencesCostOnlyTheirSeries(t *testing.T) {
	for want, refs := range map[string][]uint32{"odd number": {1, 2, 1}, "beyond the request's 3 symbols": {1, 3}} {
		request := request2(one("__name__", "m"), one("__name__", "m"))
		request.Timeseries[0].LabelsRefs = refs
		body, err := request.Marshal()
		require.NoError(t, err)
		var b Builder
		require.NoError(t, b.Decode(RemoteWrite2, body, testRules))
		require.Len(t, b.Series, 1)
		require.ErrorContains(t, b.Invalid(), want)
	}
}

func TestUnreadableRequests(t *testing.T) {
	var b Builder
	first, second := encode1(t, one("__name__", "m")), encode2(t, one("__name__", "m"))
	require.ErrorContains(t, b.Decode(RemoteWrite1, second, testRules), "looks like remote write 2.0")
	require.ErrorContains(t, b.Decode(RemoteWrite2, first, testRules), "looks like remote write 1.0")
	require.ErrorContains(t, b.Decode(RemoteWrite1, first[:10], testRules), "not valid protobuf")
	require.ErrorContains(t, b.Decode(RemoteWrite2, second[:len(second)-1], testRules), "not valid protobuf")
	require.ErrorContains(t, b.Decode(RemoteWrite1, []byte{1<<3 | wireVarint, 5}, testRules), "field 1 has wire type 0")
}

func TestReferencesCannotExpandWithoutBound(t *testing.T) {
	heavy := one("__name__", "m", "a", strings.Repeat("x", 1<<20))
	body := encode2(t, slices.Repeat([]sent{heavy}, 200)...)
	var b Builder
	require.ErrorIs(t, b.Decode(RemoteWrite2, body, Rules{MaxT: 9}), ErrTooLarge)

	full := errors.New("full")
	require.ErrorIs(t, b.Decode(RemoteWrite2, body, Rules{MaxT: 9, Reserve: roomFor(5<<20, full)}), full)
	require.LessOrEqual(t, b.Size(), 5<<20)
}

func agentRequest(points int) []sent {
	all := make([]sent, 60)
	for i := range all {
		all[i].labels = []string{"__name__", "http_request_duration_seconds_bucket", "cluster", "prod-eu-1", "host", "host-004217",
			"job", "agent", "le", fmt.Sprint(i), "region", "eu-west-1", "service", "checkout"}
		for n := range points {
			all[i].samples = append(all[i].samples, model.Point{T: 1_800_000_000_000 + int64(n)*15_000, V: float64(i + n + 1)})
		}
	}
	return all
}

func TestDecodingAllocatesNothingOnceWarm(t *testing.T) {
	for version, v := range versions {
		var b Builder
		body := v.encode(t, agentRequest(1)...)
		require.Zero(t, testing.AllocsPerRun(50, func() { _ = b.Decode(v.decode, body, Rules{MaxT: 1 << 50}) }), version)
		require.Len(t, b.Series, 60)
	}
}

func BenchmarkDecode(b *testing.B) {
	for version, v := range versions {
		for _, points := range []int{1, 240} {
			body := v.encode(b, agentRequest(points)...)
			b.Run(fmt.Sprint(version, "/", points), func(b *testing.B) {
				var batch Builder
				for b.Loop() {
					_ = batch.Decode(v.decode, body, Rules{MaxT: 1 << 50, MaxLabels: 64, MaxLabelBytes: 4096, ReplicaLabel: "__replica__"})
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*batch.Points), "ns/point")
			})
		}
	}
}

func fuzzSeeds() []sent {
	h := &histogram.Histogram{Schema: 9, Count: 2, PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []int64{2}}
	return []sent{one("b", "1", "__name__", "m"), {labels: []string{"__name__", "h"}, histograms: []*histogram.Histogram{h}}}
}

// Whatever both this decoder and Prometheus's can read, they read alike.
func FuzzRemoteWrite1(f *testing.F) {
	f.Add(encode1(f, fuzzSeeds()...))
	f.Fuzz(func(t *testing.T, body []byte) {
		var got, want Builder
		var request prompb.WriteRequest
		if got.Decode(RemoteWrite1, body, testRules) != nil || request.Unmarshal(body) != nil {
			return
		}
		canonical, err := (&prompb.WriteRequest{Timeseries: request.Timeseries}).Marshal()
		require.NoError(t, err)
		require.NoError(t, want.Decode(RemoteWrite1, canonical, testRules))
		// Marshalling turns a negative zero into a positive one.
		plain := func(b *Builder) string { return strings.ReplaceAll(fmt.Sprint(spell(t, b)), "-0", "0") }
		require.Equal(t, plain(&want), plain(&got))
	})
}

func FuzzRemoteWrite2(f *testing.F) {
	f.Add(encode2(f, fuzzSeeds()...))
	f.Fuzz(func(t *testing.T, body []byte) {
		var b Builder
		if b.Decode(RemoteWrite2, body, testRules) == nil {
			spell(t, &b)
		}
	})
}
