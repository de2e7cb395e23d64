package agents

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/influxdata/line-protocol/v2/lineprotocol"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/model/labels"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	common "go.opentelemetry.io/proto/slim/otlp/common/v1"
	otlp "go.opentelemetry.io/proto/slim/otlp/metrics/v1"
	resource "go.opentelemetry.io/proto/slim/otlp/resource/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/lab/fleet"
)

// A Format names the protocol that senders write in. The zero value is remote write 1. Whichever it is, Tidemark stores
// the same series. The others take the senders several times the processor time.
type Format string

const (
	remoteWrite1 = "remote-write-1"
	// LineProtocol is the exception. It has no stale markers, and "up" arrives as "up_value".
	LineProtocol Format = "influx"
	// GRPC is OTLP over gRPC. It needs ClientConfig.GRPC.
	GRPC Format = "otlp-grpc"
	// Datadog is what Datadog's Agent sends. It needs a fleet with WholeSeconds.
	Datadog Format = "datadog"
)

// protocols has every Format but remote write 1. Each is compressed as its usual sender does.
var protocols = map[Format]struct {
	path, contentType string
	gzipped           bool
	encode            func([]point) ([]byte, error)
}{
	"remote-write-2": {
		"/api/v1/write", "application/x-protobuf;proto=io.prometheus.write.v2.Request", false, encodeRemoteWrite2,
	},
	"otlp": {
		"/v1/metrics", "application/x-protobuf", true, func(p []point) ([]byte, error) { return proto.Marshal(otlpOf(p)) },
	},
	"otlp-json": {
		"/v1/metrics", "application/json", true, func(p []point) ([]byte, error) { return protojson.Marshal(otlpOf(p)) },
	},
	LineProtocol: {"/api/v2/write", "text/plain", true, encodeLines},
	GRPC: {
		"/opentelemetry.proto.collector.metrics.v1.MetricsService/Export", "application/grpc", true,
		func(p []point) ([]byte, error) { return proto.Marshal(otlpOf(p)) },
	},
	Datadog: {"/datadog/api/v2/series", "application/x-protobuf", true, encodeDatadog},
}

// Set implements pflag.Value, as String and Type do.
func (f *Format) Set(name string) error {
	if _, ok := protocols[Format(name)]; ok {
		*f = Format(name)
		return nil
	}
	if name != remoteWrite1 {
		return fmt.Errorf("use %s or one of %v", remoteWrite1, slices.Sorted(maps.Keys(protocols)))
	}
	*f = ""
	return nil
}

func (f *Format) String() string { return string(*f) }
func (f *Format) Type() string   { return "name" }

// request returns one that has the points, in a format other than remote write 1.
func (f Format) request(points []point) Request {
	protocol := protocols[f]
	plain, err := protocol.encode(points)
	if err != nil {
		panic(fmt.Sprintf("agents: %s cannot carry the fleet's points: %v", f, err))
	}
	r := Request{Path: protocol.path, Header: http.Header{"Content-Type": {protocol.contentType}}}
	if !protocol.gzipped {
		r.Body = s2.EncodeSnappy(nil, plain)
		return r
	}
	var packed bytes.Buffer
	// The level is valid, and a Buffer takes everything.
	w, _ := gzip.NewWriterLevel(&packed, gzip.StatelessCompression)
	_, _ = w.Write(plain)
	_ = w.Close()
	if r.Body = packed.Bytes(); f == GRPC {
		r.Body = grpcMessage(r.Body)
		r.Header.Set("Grpc-Encoding", "gzip")
	} else {
		r.Header.Set("Content-Encoding", "gzip")
	}
	return r
}

// byScrape cuts points into the runs that are of one scrape.
func byScrape(points []point) (runs [][]point) {
	for len(points) > 0 {
		n := 1
		for n < len(points) && points[n].scrape == points[0].scrape {
			n++
		}
		runs, points = append(runs, points[:n]), points[n:]
	}
	return runs
}

func encodeRemoteWrite2(points []point) ([]byte, error) {
	var request writev2.Request
	symbols := writev2.NewSymbolTable()
	for _, run := range byScrape(points) {
		shared := run[0].scrape.Labels()
		for _, p := range run {
			request.Timeseries = append(request.Timeseries, writev2.TimeSeries{
				LabelsRefs: symbols.SymbolizeLabels(labels.New(slices.Concat(shared, p.slot.Labels())...), nil),
				Samples:    []writev2.Sample{{Timestamp: p.scrape.T, Value: p.scrape.Value(p.slot)}},
			})
		}
	}
	request.Symbols = symbols.Symbols()
	return request.Marshal()
}

// otlpOf makes each scrape a resource, and each point a gauge's.
func otlpOf(points []point) *otlp.MetricsData {
	var data otlp.MetricsData
	for _, run := range byScrape(points) {
		var metrics []*otlp.Metric
		for _, p := range run {
			own := p.slot.Labels()
			if len(metrics) == 0 || metrics[len(metrics)-1].Name != own[0].Value {
				metrics = append(metrics, &otlp.Metric{Name: own[0].Value, Data: &otlp.Metric_Gauge{Gauge: &otlp.Gauge{}}})
			}
			measured := &otlp.NumberDataPoint{Attributes: attributesOf(own[1:]), TimeUnixNano: uint64(p.scrape.T) * 1e6}
			if p.scrape.Stale(p.slot) {
				measured.Flags = uint32(otlp.DataPointFlags_DATA_POINT_FLAGS_NO_RECORDED_VALUE_MASK)
			} else {
				measured.Value = &otlp.NumberDataPoint_AsDouble{AsDouble: p.scrape.Value(p.slot)}
			}
			gauge := metrics[len(metrics)-1].GetGauge()
			gauge.DataPoints = append(gauge.DataPoints, measured)
		}
		data.ResourceMetrics = append(data.ResourceMetrics, &otlp.ResourceMetrics{
			Resource:     &resource.Resource{Attributes: attributesOf(run[0].scrape.Labels())},
			ScopeMetrics: []*otlp.ScopeMetrics{{Metrics: metrics}},
		})
	}
	return &data
}

func attributesOf(ls []labels.Label) (attributes []*common.KeyValue) {
	for _, l := range ls {
		text := &common.AnyValue{Value: &common.AnyValue_StringValue{StringValue: l.Value}}
		attributes = append(attributes, &common.KeyValue{Key: l.Name, Value: text})
	}
	return attributes
}

// encodeLines takes a metric's first word for the measurement, and puts neighbours with the same tags on one line.
func encodeLines(points []point) ([]byte, error) {
	var lines lineprotocol.Encoder
	split := func(slot fleet.Slot) (measurement, field string) {
		measurement, field, _ = strings.Cut(slot.Labels()[0].Value, "_")
		return measurement, field
	}
	for _, run := range byScrape(points) {
		scrape, shared := run[0].scrape, run[0].scrape.Labels()
		for len(run) > 0 {
			measurement, _ := split(run[0].slot)
			tags := run[0].slot.Labels()[1:]
			lines.StartLine(measurement)
			labels.New(slices.Concat(shared, tags)...).Range(func(l labels.Label) { lines.AddTag(l.Name, l.Value) })
			for ; len(run) > 0 && slices.Equal(run[0].slot.Labels()[1:], tags); run = run[1:] {
				own, field := split(run[0].slot)
				if own != measurement {
					break
				}
				lines.AddField(cmp.Or(field, "value"), lineprotocol.MustNewValue(scrape.Value(run[0].slot)))
			}
			lines.EndLine(time.UnixMilli(scrape.T))
		}
	}
	return lines.Bytes(), lines.Err()
}

// encodeDatadog makes each point a gauge of a MetricPayload.
func encodeDatadog(points []point) (payload []byte, _ error) {
	const seriesField, metricField, tagField, pointField, valueField, secondsField = 1, 2, 3, 4, 1, 2
	add := func(to []byte, field protowire.Number, value []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(to, field, protowire.BytesType), value)
	}
	for _, run := range byScrape(points) {
		shared := run[0].scrape.Labels()
		for _, p := range run {
			own := p.slot.Labels()
			series := add(nil, metricField, []byte(own[0].Value))
			for _, l := range slices.Concat(shared, own[1:]) {
				series = add(series, tagField, []byte(l.Name+":"+l.Value))
			}
			measured := protowire.AppendFixed64(protowire.AppendTag(nil, valueField, protowire.Fixed64Type), math.Float64bits(p.scrape.Value(p.slot)))
			measured = protowire.AppendVarint(protowire.AppendTag(measured, secondsField, protowire.VarintType), uint64(p.scrape.T/1000))
			payload = add(payload, seriesField, add(series, pointField, measured))
		}
	}
	return payload, nil
}
