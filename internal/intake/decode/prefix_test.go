package decode

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/stretchr/testify/require"
	otlp "go.opentelemetry.io/proto/slim/otlp/metrics/v1"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/model"
)

// A retry is recognised by its first point, so wherever a body is cut, its prefix must have that point or none.
func TestAPrefixBeginsAsTheWholeBodyDoes(t *testing.T) {
	const start = 1_800_000_000_000
	random := rand.New(rand.NewPCG(1, 1))
	var many []sent
	var lines []byte
	scope := &otlp.ScopeMetrics{}
	backlog := sent{labels: []string{"__name__", "load", "host", "a"}}
	for i := range int64(40) {
		point := model.Point{T: start + i, V: random.Float64()}
		many = append(many, sent{labels: []string{"__name__", "load", "core", fmt.Sprint(i)}, samples: []model.Point{point}})
		backlog.samples = append(backlog.samples, point)
		lines = fmt.Appendf(lines, "load,core=%d value=%v %d\n", i, point.V, point.T)
		number := &otlp.NumberDataPoint{TimeUnixNano: uint64(point.T) * 1e6, Value: &otlp.NumberDataPoint_AsDouble{AsDouble: point.V}}
		scope.Metrics = append(scope.Metrics, &otlp.Metric{
			Name: fmt.Sprint("load", i), Data: &otlp.Metric_Gauge{Gauge: &otlp.Gauge{DataPoints: []*otlp.NumberDataPoint{number}}},
		})
	}
	metrics, err := proto.Marshal(&otlp.MetricsData{ResourceMetrics: []*otlp.ResourceMetrics{{ScopeMetrics: []*otlp.ScopeMetrics{scope}}}})
	require.NoError(t, err)

	rules := Rules{MinT: start - 1000, MaxT: math.MaxInt64, Now: start + 5000, Reserve: anyRoom}
	for name, c := range map[string]struct {
		decode Decoder
		plain  []byte
	}{
		"remote write 1":  {RemoteWrite1, encode1(t, many...)},
		"one long series": {RemoteWrite1, encode1(t, backlog)},
		"remote write 2":  {RemoteWrite2, encode2(t, many...)},
		"OTLP":            {OTLP, metrics},
		"line protocol":   {lineProtocol(t, "ms"), lines},
	} {
		var whole, prefix Builder
		require.NoError(t, whole.Decode(c.decode, c.plain, rules))
		for _, e := range []Encoding{Identity, Snappy, Gzip} {
			sent := compress(t, e, c.plain)
			for cut := range len(sent) {
				found := prefix.DecodePrefix(c.decode, &Body{buffer{bytes: sent[:cut]}}, e, rules)
				require.True(t, found || cut < len(sent)/2, "%s in encoding %d: nothing in %d of %d bytes", name, e, cut, len(sent))
				if found {
					require.Equal(t, whole.Series[0].Labels, prefix.Series[0].Labels, name)
					require.Equal(t, whole.Series[0].Points[0], prefix.Series[0].Points[0], name)
				}
			}
		}
	}
}

func FuzzPrefix(f *testing.F) {
	f.Add(snappy.Encode(nil, encode1(f, agentRequest(50)...)))
	f.Add(bytes.Repeat([]byte("abcdefgh"), 20_000))
	f.Fuzz(func(t *testing.T, data []byte) {
		require.LessOrEqual(t, len(unsnappyPrefix(data)), 2*maxPrefixBytes+1)
		sent := snappy.Encode(nil, data)
		require.True(t, bytes.HasPrefix(data, unsnappyPrefix(sent[:len(sent)/2])))
		if len(data) <= maxPrefixBytes {
			require.True(t, bytes.Equal(data, unsnappyPrefix(sent)))
		}
		for _, decode := range []Decoder{RemoteWrite1, RemoteWrite2, OTLP} {
			new(Builder).DecodePrefix(decode, &Body{buffer{bytes: data}}, Identity, Rules{MaxT: math.MaxInt64, Reserve: anyRoom})
		}
	})
}

// Bodies that have the same start are taken for one sender's, so a start that could be anyone's must not name a target.
func TestOnlyAStartWithAWholeValueNamesATarget(t *testing.T) {
	const host = "web-17.example"
	series := sent{labels: []string{"__name__", "load", "host", host}, samples: []model.Point{{T: 1}}}
	for name, body := range map[string][]byte{
		"remote write 1": encode1(t, series),
		"remote write 2": encode2(t, series),
		"line protocol":  []byte("load,host=" + host + " value=1 1\n"),
	} {
		end := bytes.Index(body, []byte(host)) + len(host)
		for cut := range end {
			require.False(t, NamesTarget(body[:cut], Identity, anyRoom), "%s, cut at %d", name, cut)
		}
		require.True(t, NamesTarget(body[:end+1], Identity, anyRoom), name)
	}
}
