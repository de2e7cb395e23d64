package cluster

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"google.golang.org/protobuf/encoding/protowire"
)

// An oddPoint makes requests that have one point of the metric odd_v, which decodes but which no sane sender has.
type oddPoint struct {
	*rand.Rand
	stream int
	delta  bool
	at     int64
}

type oddRequest struct {
	path, body string
	headers    []string
}

var oddFormats = []struct {
	name    string
	request func(oddPoint) (oddRequest, error)
}{
	{"remote write 1.0", oddPoint.remoteWrite1},
	{"remote write 2.0", oddPoint.remoteWrite2},
	{"OTLP", func(p oddPoint) (oddRequest, error) {
		return p.otlp(&pmetric.ProtoMarshaler{}, "application/x-protobuf")
	}},
	{"OTLP in JSON", func(p oddPoint) (oddRequest, error) { return p.otlp(&pmetric.JSONMarshaler{}, "application/json") }},
	{"Datadog's sketches", oddPoint.sketch},
	{"Datadog's counts", oddPoint.datadogCount},
	{"line protocol", oddPoint.line},
}

func draw[T any](p oddPoint, choices ...T) T { return choices[p.IntN(len(choices))] }

func (p oddPoint) number() float64 {
	return draw(p, 0, 1, 2.5, -3, 5e-324, math.MaxFloat64, math.Inf(1), math.Inf(-1), math.NaN(), math.Float64frombits(value.StaleNaN))
}

func (p oddPoint) offset() int32 {
	return draw[int32](p, 0, 0, 1, 3, -4, 1025, -1075, 1<<19-4, -1<<19, 1<<30, -1<<30, math.MaxInt32-4, math.MinInt32, math.MinInt32+1)
}

func (p oddPoint) side(offset func() int32) (spans []histogram.Span, counts []float64) {
	for i := range p.IntN(4) {
		span := histogram.Span{Offset: offset(), Length: p.Uint32N(3)}
		if i > 0 {
			span.Offset = max(span.Offset, 0)
		}
		spans = append(spans, span)
		for range span.Length {
			counts = append(counts, draw(p, 0, 1, 7, math.Abs(p.number())))
		}
	}
	return spans, counts
}

func (p oddPoint) histogram() *histogram.FloatHistogram {
	h := &histogram.FloatHistogram{
		CounterResetHint: draw[histogram.CounterResetHint](p, 0, 0, 0, 1, 2, 3, 9), Schema: draw[int32](p, -4, 0, 3, 8, 20, 52, histogram.CustomBucketsSchema),
		Count: math.Abs(p.number()), Sum: p.number(),
	}
	if h.UsesCustomBuckets() {
		h.CustomValues = draw(p, nil, []float64{math.Inf(-1), 0, 1, 2, 3}, []float64{-1, 5e-324, 2, math.MaxFloat64})
		h.PositiveSpans, h.PositiveBuckets = p.side(func() int32 { return p.Int32N(2) })
		return h
	}
	h.ZeroThreshold, h.ZeroCount = draw(p, 0, p.number()), draw(p, 0, math.Abs(p.number()))
	h.PositiveSpans, h.PositiveBuckets = p.side(p.offset)
	h.NegativeSpans, h.NegativeBuckets = p.side(p.offset)
	return h
}

// labels are in pairs of name and value.
func (p oddPoint) labels() []string {
	pairs := []string{"__name__", "odd_v", "stream", strconv.Itoa(p.stream)}
	if p.delta {
		pairs = append(pairs, "__temporality__", "delta")
	}
	return pairs
}

func (p oddPoint) remoteWrite1() (oddRequest, error) {
	var s prompb.TimeSeries
	for l := p.labels(); len(l) > 0; l = l[2:] {
		s.Labels = append(s.Labels, prompb.Label{Name: l[0], Value: l[1]})
	}
	if p.IntN(5) == 0 {
		s.Samples = []prompb.Sample{{Timestamp: p.at, Value: p.number()}}
	} else {
		s.Histograms = []prompb.Histogram{prompb.FromFloatHistogram(p.at, p.histogram())}
	}
	return oddRequest{"/api/v1/write", remoteWrite(s), []string{"Content-Type", "application/x-protobuf", "Content-Encoding", "snappy"}}, nil
}

func (p oddPoint) remoteWrite2() (oddRequest, error) {
	s := writev2.TimeSeries{Histograms: []writev2.Histogram{writev2.FromFloatHistogram(0, p.at, p.histogram())}}
	for i := range p.labels() {
		s.LabelsRefs = append(s.LabelsRefs, uint32(i+1))
	}
	body, err := (&writev2.Request{Symbols: append([]string{""}, p.labels()...), Timeseries: []writev2.TimeSeries{s}}).Marshal()
	headers := []string{"Content-Type", "application/x-protobuf;proto=io.prometheus.write.v2.Request", "Content-Encoding", "snappy"}
	return oddRequest{"/api/v1/write", string(snappy.Encode(nil, body)), headers}, err
}

func (p oddPoint) otlp(encoder pmetric.Marshaler, contentType string) (oddRequest, error) {
	export := pmetric.NewMetrics()
	metric := export.ResourceMetrics().AppendEmpty().ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
	metric.SetName("odd_v")
	points := metric.SetEmptyExponentialHistogram()
	points.SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	if p.delta {
		points.SetAggregationTemporality(pmetric.AggregationTemporalityDelta)
	}
	point := points.DataPoints().AppendEmpty()
	point.Attributes().PutInt("stream", int64(p.stream))
	point.SetStartTimestamp(pcommon.Timestamp(draw(p, 0, 1, p.Uint64())))
	point.SetTimestamp(pcommon.Timestamp(p.at * 1e6))
	point.SetScale(draw[int32](p, -4, 0, 7, 20, 52))
	point.SetSum(p.number())
	point.SetZeroThreshold(draw(p, 0, p.number()))
	for _, side := range []pmetric.ExponentialHistogramDataPointBuckets{point.Positive(), point.Negative()} {
		side.SetOffset(p.offset())
		for range p.IntN(4) {
			count := draw[uint64](p, 0, 1, 2, 1<<60)
			side.BucketCounts().Append(count)
			point.SetCount(point.Count() + count)
		}
	}
	body, err := encoder.MarshalMetrics(export)
	return oddRequest{"/v1/metrics", string(body), []string{"Content-Type", contentType}}, err
}

func (p oddPoint) sketch() (oddRequest, error) {
	number := func(b []byte, field protowire.Number, v uint64) []byte {
		return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.VarintType), v)
	}
	text := func(b []byte, field protowire.Number, v string) []byte {
		return protowire.AppendString(protowire.AppendTag(b, field, protowire.BytesType), v)
	}
	sketch := number(number(nil, 1, uint64(p.at/1000)), 2, draw[uint64](p, 0, 3, math.MaxInt64, math.MaxUint64))
	for range p.IntN(4) {
		sketch = number(number(sketch, 7, protowire.EncodeZigZag(int64(p.offset()))), 8, draw[uint64](p, 0, 1, math.MaxUint64))
	}
	series := text(text(text(nil, 1, "odd_v"), 4, fmt.Sprint("stream:", p.stream)), 7, string(sketch))
	return oddRequest{"/datadog/api/beta/sketches", string(text(nil, 1, string(series))), []string{"Content-Type", "application/x-protobuf"}}, nil
}

func (p oddPoint) finiteNumber() float64 { return draw(p, 0, -1, 5e-324, math.MaxFloat64) }

func (p oddPoint) datadogCount() (oddRequest, error) {
	body := fmt.Sprintf(`{"series": [{"metric": "odd_v", "type": %q, "interval": %d, "tags": ["stream:%d"], "points": [[%d, %g]]}]}`,
		draw(p, "count", "rate"), draw(p, 0, 10, math.MaxInt32), p.stream, p.at/1000, p.finiteNumber())
	return oddRequest{"/datadog/api/v1/series", body, []string{"Content-Type", "application/json"}}, nil
}

func (p oddPoint) line() (oddRequest, error) {
	var tags strings.Builder
	for l := p.labels()[2:]; len(l) > 0; l = l[2:] {
		fmt.Fprintf(&tags, ",%s=%s", l[0], l[1])
	}
	return oddRequest{path: "/write?precision=ms", body: fmt.Sprintf("odd%s v=%g %d", &tags, p.finiteNumber(), p.at)}, nil
}
