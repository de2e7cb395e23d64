package decode

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model/tally"
)

// contents is what a request gives, however it is cut into parts.
type contents struct {
	Points    []string
	Tallies   map[string]float64
	Exemplars []string
	Metadata  int
	Findings  findings
}

func readAll(t *testing.T, decode Decoder, body []byte, rules Rules) (all contents, parts int) {
	var b Builder
	defer b.Close()
	lent := bytes.Clone(body)
	require.NoError(t, b.Decode(decode, lent, rules))
	all = contents{Tallies: map[string]float64{}, Metadata: len(b.Metadata), Findings: b.findings}
	clear(lent)
	tallies := map[string][][]byte{}
	for parts = 1; ; parts++ {
		require.Equal(t, all.Findings, b.findings)
		for _, s := range b.Series {
			for _, p := range s.Points {
				all.Points = append(all.Points, fmt.Sprint(s.Labels, p))
			}
			for _, h := range s.Histograms {
				key := fmt.Sprint(s.Labels, h.T)
				tallies[key] = append(tallies[key], bytes.Clone(h.Data))
			}
		}
		for _, e := range b.Exemplars {
			all.Exemplars = append(all.Exemplars, fmt.Sprint(e))
		}
		if !b.HasMoreParts() {
			break
		}
		require.NoError(t, b.NextPart())
	}
	for key, stored := range tallies {
		sum, _, err := tally.Sum(t.Context(), tally.Join(stored))
		require.NoError(t, err)
		all.Tallies[key] = sum
	}
	return all, parts
}

// The requests below have few names and times, so that series and deltas repeat. A time of 0 is too old.

func randomOTLP(r *rand.Rand) []byte {
	var resources []string
	for range 1 + r.IntN(8) {
		var points []string
		for range 1 + r.IntN(8) {
			points = append(points, fmt.Sprintf(`{"attributes": [{"key": "route", "value": {"intValue": %d}}],
				"timeUnixNano": "%d", "count": 3, "explicitBounds": [1], "bucketCounts": [%d, 0],
				"exemplars": [{"asDouble": %d}]}`, r.IntN(2), r.IntN(3)*1e6, r.IntN(2), r.IntN(3)))
		}
		resources = append(resources, fmt.Sprintf(`{
			"resource": {"attributes": [{"key": %q, "value": {"stringValue": "a"}}]},
			"scopeMetrics": [{"metrics": [{"name": "wait", "histogram":
				{"aggregationTemporality": %d, "dataPoints": [%s]}}]}]}`,
			[]string{"host", "service.instance.id", "__replica__"}[r.IntN(3)], 1+r.IntN(2), strings.Join(points, ",")))
		if r.IntN(3) == 0 {
			resources = append(resources, resources[r.IntN(len(resources))])
		}
	}
	return fmt.Appendf(nil, `{"resourceMetrics": [%s]}`, strings.Join(resources, ","))
}

func randomLines(r *rand.Rand) (body []byte) {
	for range 1 + r.IntN(30) {
		body = fmt.Appendf(body, "cpu,host=h%d user=%d,idle=1 %d000000\n", r.IntN(3), r.IntN(3), r.IntN(3))
	}
	return body
}

func randomRemoteWrite2(r *rand.Rand) []byte {
	request := writev2.Request{Symbols: []string{"", "__name__", "up", "load", "host"}}
	for range 1 + r.IntN(30) {
		request.Timeseries = append(request.Timeseries, writev2.TimeSeries{
			LabelsRefs: []uint32{1, 2 + r.Uint32N(2), 4, 2 + r.Uint32N(5)},
			Samples:    []writev2.Sample{{Timestamp: r.Int64N(3), Value: r.Float64()}},
		})
	}
	body, _ := request.Marshal()
	return body
}

func TestPartsHoldWhatTheWholeRequestWould(t *testing.T) {
	lines, err := LineProtocol("ns", "")
	require.NoError(t, err)
	for name, format := range map[string]struct {
		decode   Decoder
		generate func(*rand.Rand) []byte
	}{
		"OTLP":           {OTLPJSON, randomOTLP},
		"line protocol":  {lines, randomLines},
		"remote write 2": {RemoteWrite2, randomRemoteWrite2},
	} {
		t.Run(name, func(t *testing.T) {
			var counts []int
			for seed := range uint64(300) {
				r := rand.New(rand.NewPCG(seed, 0))
				body := format.generate(r)
				rules := Rules{MinT: 1, MaxT: 10, ReplicaLabel: "__replica__"}
				whole, _ := readAll(t, format.decode, body, rules)
				rules.PartBytes = 1 + r.IntN(300)
				cut, parts := readAll(t, format.decode, body, rules)
				require.Equal(t, whole, cut, "seed %d", seed)
				counts = append(counts, parts)
			}
			require.Greater(t, slices.Max(counts), 10)
		})
	}
}

func TestARequestWithAMalformedEndGivesNoPart(t *testing.T) {
	body := append(randomRemoteWrite2(rand.New(rand.NewPCG(1, 0))), 5<<3|wireBytes, 100)
	var b Builder
	require.Error(t, b.Decode(RemoteWrite2, body, Rules{MaxT: 10, PartBytes: 1}))
	require.False(t, b.HasMoreParts())
}
