package client

import (
	"bytes"
	"fmt"
	"math"
	"net/http"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	common "go.opentelemetry.io/proto/slim/otlp/common/v1"
	metrics "go.opentelemetry.io/proto/slim/otlp/metrics/v1"
	resource "go.opentelemetry.io/proto/slim/otlp/resource/v1"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/verify/record"
	"github.com/harborlight/tidemark/lab/verify/world"
)

// formats says how each is sent. In all of them a host's series end up with the same labels.
var formats = [world.Formats]struct {
	path   string
	header http.Header
	encode func(e *encoder, b record.Batch, off float64) []byte
}{
	world.RemoteWrite1: {"/api/v1/write", nil, (*encoder).remoteWrite1},
	world.RemoteWrite2: {"/api/v1/write", http.Header{
		"Content-Type": {"application/x-protobuf;proto=io.prometheus.write.v2.Request"}, "X-Prometheus-Remote-Write-Version": {"2.0.0"},
	}, (*encoder).remoteWrite2},
	world.OTLP: {"/v1/metrics", http.Header{"Content-Encoding": {"gzip"}, "X-Prometheus-Remote-Write-Version": nil}, (*encoder).otlp},
	world.LineProtocol: {"/api/v2/write?precision=ms", http.Header{
		"Content-Type": {"text/plain"}, "Content-Encoding": {"gzip"}, "X-Prometheus-Remote-Write-Version": nil,
	}, (*encoder).lineProtocol},
}

// An encoder makes requests, with off added to every value. It must not be used concurrently.
type encoder struct {
	w   *world.World
	v1  *agents.Encoder
	zip *gzip.Writer
}

func newEncoder(w *world.World) *encoder {
	zip, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // the level is valid
	return &encoder{w: w, v1: agents.NewEncoder(), zip: zip}
}

func (e *encoder) remoteWrite1(b record.Batch, off float64) []byte {
	healthy, _ := e.w.Halves(b.Host, b.From)
	return e.remoteWriteOfHalf(b, off, healthy)
}

// appendLabels appends a series' labels, with the replica label if the half is not empty.
func (e *encoder) appendLabels(ls []labels.Label, host, slot int, half world.Half) []labels.Label {
	for i, l := range e.w.Labels(host, slot) {
		ls = append(ls, labels.Label(l))
		if i == 0 && half != "" {
			ls = append(ls, labels.Label{Name: "__replica__", Value: string(half)})
		}
	}
	return ls
}

func (e *encoder) remoteWriteOfHalf(b record.Batch, off float64, half world.Half) []byte {
	var ls []labels.Label
	for slot := range e.w.SeriesPerHost {
		ls = e.appendLabels(ls[:0], b.Host, slot, half)
		for scrape := b.From; scrape < b.To; scrape++ {
			e.v1.AddPoint(ls, e.w.Timestamp(b.Host, scrape), e.w.Value(b.Host, slot, scrape)+off)
		}
	}
	return e.v1.Finish()
}

// staleMarkers ends the series of a host that has been replaced, in remote write 1.0.
func (e *encoder) staleMarkers(host int) []byte {
	healthy, _ := e.w.Halves(host, e.w.Hosts[host].Ends)
	var ls []labels.Label
	for slot := range e.w.SeriesPerHost {
		ls = e.appendLabels(ls[:0], host, slot, healthy)
		e.v1.AddPoint(ls, e.w.Timestamp(host, e.w.Hosts[host].Ends), math.Float64frombits(value.StaleNaN))
	}
	return e.v1.Finish()
}

func (e *encoder) remoteWrite2(b record.Batch, off float64) []byte {
	symbols := writev2.NewSymbolTable()
	named := func(ls [5]world.Label) (s writev2.TimeSeries) {
		for _, l := range ls {
			s.LabelsRefs = append(s.LabelsRefs, symbols.Symbolize(l.Name), symbols.Symbolize(l.Value))
		}
		return s
	}
	var request writev2.Request
	for slot := range e.w.SeriesPerHost {
		s := named(e.w.Labels(b.Host, slot))
		for scrape := b.From; scrape < b.To; scrape++ {
			s.Samples = append(s.Samples, writev2.Sample{Timestamp: e.w.Timestamp(b.Host, scrape), Value: e.w.Value(b.Host, slot, scrape) + off})
		}
		request.Timeseries = append(request.Timeseries, s)
	}
	s := named(e.w.HistogramLabels(b.Host))
	for scrape := b.From; scrape < b.To; scrape++ {
		s.Histograms = append(s.Histograms, writev2.FromIntHistogram(0, e.w.Timestamp(b.Host, scrape), &histogram.Histogram{
			CounterResetHint: histogram.GaugeType, Count: 1, Sum: e.w.Value(b.Host, world.LoadSlot, scrape) + off,
			PositiveSpans: []histogram.Span{{Offset: int32(scrape % 8), Length: 1}}, PositiveBuckets: []int64{1},
		}))
	}
	request.Timeseries, request.Symbols = append(request.Timeseries, s), symbols.Symbols()
	raw, _ := request.Marshal() // plain values
	return s2.EncodeSnappy(nil, raw)
}

// otlp sends the labels that a host's series share as attributes of the resource.
func (e *encoder) otlp(b record.Batch, off float64) []byte {
	attributes := func(ls []world.Label) (kvs []*common.KeyValue) {
		for _, l := range ls {
			kvs = append(kvs, &common.KeyValue{Key: l.Name, Value: &common.AnyValue{Value: &common.AnyValue_StringValue{StringValue: l.Value}}})
		}
		return kvs
	}
	var ls [5]world.Label
	scope := new(metrics.ScopeMetrics)
	for slot := range e.w.SeriesPerHost {
		ls = e.w.Labels(b.Host, slot)
		gauge := new(metrics.Gauge)
		own := attributes(ls[4:])
		for scrape := b.From; scrape < b.To; scrape++ {
			gauge.DataPoints = append(gauge.DataPoints, &metrics.NumberDataPoint{
				Attributes: own, TimeUnixNano: uint64(e.w.Timestamp(b.Host, scrape)) * 1e6,
				Value: &metrics.NumberDataPoint_AsDouble{AsDouble: e.w.Value(b.Host, slot, scrape) + off},
			})
		}
		scope.Metrics = append(scope.Metrics, &metrics.Metric{Name: ls[0].Value, Data: &metrics.Metric_Gauge{Gauge: gauge}})
	}
	raw, _ := proto.Marshal(&metrics.MetricsData{ResourceMetrics: []*metrics.ResourceMetrics{{ // plain values
		Resource: &resource.Resource{Attributes: attributes(ls[1:4])}, ScopeMetrics: []*metrics.ScopeMetrics{scope},
	}}})
	return e.gzip(raw)
}

func (e *encoder) lineProtocol(b record.Batch, off float64) []byte {
	var raw []byte
	for slot := range e.w.SeriesPerHost {
		ls := e.w.Labels(b.Host, slot)
		key, field, _ := strings.Cut(ls[0].Value, "_")
		for _, l := range ls[1:] {
			key += "," + l.Name + "=" + l.Value
		}
		for scrape := b.From; scrape < b.To; scrape++ {
			raw = fmt.Appendf(raw, "%s %s=%v %d\n", key, field, e.w.Value(b.Host, slot, scrape)+off, e.w.Timestamp(b.Host, scrape))
		}
	}
	return e.gzip(raw)
}

func (e *encoder) gzip(raw []byte) []byte {
	var packed bytes.Buffer
	e.zip.Reset(&packed)
	_, _ = e.zip.Write(raw) // a buffer can't fail
	_ = e.zip.Close()
	return packed.Bytes()
}
