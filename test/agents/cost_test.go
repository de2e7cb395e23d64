//go:build agents

package agents

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// A flush is one host's points of one second. Each has the labels device, host, region and service.
type flush struct {
	host   string
	second int64
	points []point
}

type point struct {
	metric, device string
	value          float64
}

func flushOf(host int, second int64) flush {
	f, random := flush{host: fmt.Sprint("host-", host), second: second}, rand.New(rand.NewPCG(uint64(host), uint64(second)))
	for i := range 100 + host*37%800 {
		f.points = append(f.points, point{fmt.Sprint("system.disk.metric", i/10), fmt.Sprint("sd", i%10), float64(random.IntN(10_000)) / 100})
	}
	return f
}

func (f flush) remoteWrite() []byte {
	var request prompb.WriteRequest
	for _, p := range f.points {
		request.Timeseries = append(request.Timeseries, prompb.TimeSeries{
			Labels: []prompb.Label{
				{Name: "__name__", Value: p.metric}, {Name: "device", Value: p.device}, {Name: "host", Value: f.host},
				{Name: "region", Value: "eu-west-1"}, {Name: "service", Value: "checkout"},
			},
			Samples: []prompb.Sample{{Timestamp: f.second * 1000, Value: p.value}},
		})
	}
	return snappy.Encode(nil, must(request.Marshal()))
}

func (f flush) grpc() []byte {
	metrics := pmetric.NewMetrics()
	resource := metrics.ResourceMetrics().AppendEmpty()
	_ = resource.Resource().Attributes().FromRaw(map[string]any{"host": f.host, "region": "eu-west-1", "service": "checkout"})
	list := resource.ScopeMetrics().AppendEmpty().Metrics()
	var gauge pmetric.Gauge
	for i, p := range f.points {
		if i == 0 || p.metric != f.points[i-1].metric {
			metric := list.AppendEmpty()
			metric.SetName(p.metric)
			gauge = metric.SetEmptyGauge()
		}
		sent := gauge.DataPoints().AppendEmpty()
		sent.Attributes().PutStr("device", p.device)
		sent.SetTimestamp(pcommon.Timestamp(f.second * 1e9))
		sent.SetDoubleValue(p.value)
	}
	message := gzipped(must(new(pmetric.ProtoMarshaler).MarshalMetrics(metrics)))
	return append(binary.BigEndian.AppendUint32([]byte{1}, uint32(len(message))), message...)
}

func datadogSeries(kind byte) func(flush) []byte {
	embed := func(dst []byte, field protowire.Number, value string) []byte {
		return protowire.AppendString(protowire.AppendTag(dst, field, protowire.BytesType), value)
	}
	encoder := must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest)))
	return func(f flush) (body []byte) {
		for _, p := range f.points {
			series := embed(embed(nil, 1, string(embed(embed(nil, 1, "host"), 2, f.host))), 2, p.metric)
			for _, tag := range []string{"service:checkout", "region:eu-west-1", "device:" + p.device} {
				series = embed(series, 3, tag)
			}
			value := binary.LittleEndian.AppendUint64([]byte{1<<3 | 1}, math.Float64bits(p.value))
			series = embed(append(series, 5<<3, kind), 4, string(binary.AppendUvarint(append(value, 2<<3), uint64(f.second))))
			body = embed(body, 1, string(series))
		}
		return encoder.EncodeAll(body, nil)
	}
}

func (f flush) datadogJSON() []byte {
	var series []string
	for _, p := range f.points {
		series = append(series, fmt.Sprintf(`{"metric":%q,"host":%q,"points":[[%d,%v]],"tags":["service:checkout","region:eu-west-1","device:%s"]}`,
			p.metric, f.host, f.second, p.value, p.device))
	}
	return []byte(`{"series":[` + strings.Join(series, ",") + "]}")
}

func (f flush) lines() (body []byte) {
	for _, p := range f.points {
		body = fmt.Appendf(body, "%s,device=%s,host=%s,region=eu-west-1,service=checkout value=%v %d\n", p.metric, p.device, f.host, p.value, f.second*1e9)
	}
	return gzipped(body)
}

func gzipped(plain []byte) []byte {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	must(w.Write(plain))
	must(0, w.Close())
	return out.Bytes()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func processorSeconds(c *localcluster.Cluster) (total float64) {
	for _, n := range c.Nodes {
		resp := must(http.Get(n.URL + "/metrics"))
		figure := regexp.MustCompile(`\nprocess_cpu_seconds_total (\S+)`).FindSubmatch(must(io.ReadAll(resp.Body)))
		total += must(strconv.ParseFloat(string(figure[1]), 64))
		_ = resp.Body.Close()
	}
	return total
}

type protocol struct {
	name, path, contentType, encoding, settings string
	client                                      *http.Client
	encode                                      func(flush) []byte
}

func (p protocol) send(method, url string, body []byte) error {
	req := must(http.NewRequest(method, url, bytes.NewReader(body)))
	req.Header = http.Header{"X-Scope-Orgid": {p.name}, "Content-Type": {p.contentType}, "Content-Encoding": {p.encoding}, "Grpc-Encoding": {"gzip"}}
	resp, err := p.client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.Header.Get("Retry-After") != "" {
		time.Sleep(time.Second)
		return p.send(method, url, body)
	}
	if text, err := io.ReadAll(resp.Body); err != nil || resp.StatusCode/100 != 2 || resp.Header.Get("Grpc-Status") != "" {
		return fmt.Errorf("%s %v %s %v", resp.Status, resp.Header, text, err)
	}
	return nil
}

// BenchmarkCost gives the processor time that three nodes spend on a point of a known series, by each protocol.
// Run it with -benchtime 1x.
func BenchmarkCost(b *testing.B) {
	const hosts, rounds, protobuf = 200, 30, "application/x-protobuf"
	var unencrypted http.Protocols
	unencrypted.SetUnencryptedHTTP2(true)
	one, two := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: hosts}}, &http.Client{Transport: &http.Transport{Protocols: &unencrypted}}
	const export = "/opentelemetry.proto.collector.metrics.v1.MetricsService/Export"
	for _, p := range []protocol{
		{"remote-write", "/api/v1/write", protobuf, "snappy", "", one, flush.remoteWrite},
		{"grpc", export, "application/grpc", "", "", two, flush.grpc},
		{"grpc-translated", export, "application/grpc", "", `, "otlp_translation_strategy": "UnderscoreEscapingWithSuffixes"`, two, flush.grpc},
		{"datadog-gauges", "/datadog/api/v2/series", protobuf, "zstd", "", one, datadogSeries(3)},
		{"datadog-counts", "/datadog/api/v2/series", protobuf, "zstd", "", one, datadogSeries(1)},
		{"datadog-json", "/datadog/api/v1/series", "application/json", "", "", one, flush.datadogJSON},
		{"relay", "/api/v2/write", "text/plain", "gzip", "", one, flush.lines},
	} {
		b.Run(p.name, func(b *testing.B) {
			ports := []string{localcluster.FreeAddress(), localcluster.FreeAddress(), localcluster.FreeAddress()}
			c := clustertest.Start(b, localcluster.Config{Nodes: 3, Partitions: 16, Args: func(i int) []string { return []string{"--grpc-listen", ports[i]} }})
			url := c.Nodes[0].URL + p.path
			if p.path == export {
				url = "http://" + ports[0] + export
			}
			settings := `{"max_points_per_second": 0, "max_new_series_per_second": 0, "lateness_seconds": 600` + p.settings + "}"
			require.NoError(b, protocol{client: one}.send("PUT", c.Nodes[0].URL+"/admin/tenants/"+p.name, []byte(settings)))
			var bodies [rounds + 1][hosts][]byte
			first, points, before := time.Now().Unix()-rounds, 0, 0.0
			for round := range bodies {
				for host := range hosts {
					f := flushOf(host, first+int64(round))
					bodies[round][host], points = p.encode(f), points+min(round, 1)*len(f.points)
				}
			}
			for round := range bodies {
				if round == 1 { // The first has made the series.
					before = processorSeconds(c)
				}
				var senders errgroup.Group
				for _, body := range bodies[round] {
					senders.Go(func() error { return p.send("POST", url, body) })
				}
				require.NoError(b, senders.Wait())
			}
			b.ReportMetric((processorSeconds(c)-before)*1e9/float64(points), "ns/point")
		})
	}
}
