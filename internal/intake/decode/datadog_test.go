package decode

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
)

func datadogDecoders() map[string]Decoder {
	return map[string]Decoder{"json": DatadogJSON, "series": DatadogSeries, "sketches": DatadogSketches, "checks": DatadogChecks}
}

// recorded returns a request that one of the clients of test/agents has sent. The file's extension is its Content-Encoding.
func recorded(t testing.TB, name string) []byte {
	sent, err := os.ReadFile("testdata/datadog/" + name)
	require.NoError(t, err)
	encoding, err := ParseEncoding(filepath.Ext(name)[1:], Identity)
	require.NoError(t, err)
	var body Body
	room := roomFor(1<<20, ErrTooLarge)
	require.NoError(t, body.Receive(bytes.NewReader(sent), room))
	plain, err := new(Decompressor).Decompress(&body, encoding, room)
	require.NoError(t, err)
	return plain
}

func TestEachBinOfASketchLiesInItsBucket(t *testing.T) {
	var s datadogSketches
	// The bins are out of order, one is repeated, and the count is twice their total.
	for _, key := range []int64{1339, -1400, 1338, 0, 1338, 1, 32767, 1342} {
		s.keys, s.counts = append(s.keys, protowire.EncodeZigZag(key)), append(s.counts, 1)
	}
	h := histogram.FloatHistogram{Schema: sketchSchema, Count: 16}
	s.fill(&h)
	require.NoError(t, h.Validate())
	bin := func(key float64) float64 { return math.Pow(1.015625, key-1338) }
	values, counts := []float64{-bin(1400), 0, bin(1), 1, bin(1339), bin(1342), bin(32767)}, []float64{}
	for it := h.AllBucketIterator(); it.Next(); {
		if b := it.At(); b.Count > 0 {
			v := values[len(counts)]
			require.True(t, b.Lower <= v && v <= b.Upper, "%v is not in %v", v, b)
			counts = append(counts, b.Count)
		}
	}
	require.Equal(t, []float64{2, 2, 2, 4, 2, 2, 2}, counts)
}

func TestARateGivesBackItsWholeCount(t *testing.T) {
	for _, interval := range []float64{3, 10, 15, 49} {
		for count := 0.0; count < 1000; count++ {
			require.Equal(t, count, countOf(count/interval, interval))
		}
	}
}

func TestNamesAndTagsAreSpeltAsInDatadog(t *testing.T) {
	const body = `{"series": [{"metric": "Web-shop.Orders", "host": "Web-1", "device": "C:", "points": [[1, 1]], "tags": ["Env:Prod",
		"env:prod", "Team:Pay & Ship!", "city:Zürich", "a_b:c__d_", "url:http://x-1.y", "__replica__:A", "role:db", "Role:Web"]}]}`
	var b Builder
	require.NoError(t, b.Decode(DatadogJSON, []byte(body), Rules{MaxT: 9000, NormalizeDatadog: true}))
	require.Equal(t, `{__name__="Web_shop.Orders", __replica__="A", a_b="c_d", city="zürich", device="c:", env="prod", host="Web-1", `+
		`role="db,web", team="pay_ship", url="http://x-1.y"}`, b.Series[0].Labels.String())
	require.Equal(t, []string{"role"}, b.RepeatedKeys)
	require.Empty(t, b.Unnormalized)

	require.NoError(t, b.Decode(DatadogJSON, []byte(body), Rules{MaxT: 9000}))
	require.Contains(t, b.Series[0].Labels.String(), `Env="Prod"`)
	require.Contains(t, b.Unnormalized, "datadog_normalize_names")
}

func FuzzDatadog(f *testing.F) {
	files, err := os.ReadDir("testdata/datadog")
	require.NoError(f, err)
	for _, file := range files {
		f.Add(recorded(f, file.Name()))
	}
	rules := formatRules
	rules.MaxT = lastDate
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, decode := range datadogDecoders() {
			showBy(t, rules, decode, body)
		}
	})
}

func BenchmarkDatadogNames(b *testing.B) {
	body := recorded(b, "datadog-agent-v2-series.zstd")
	for _, normalize := range []bool{false, true} {
		b.Run(fmt.Sprint("normalize=", normalize), func(b *testing.B) {
			var builder Builder
			for b.Loop() {
				if err := builder.Decode(DatadogSeries, body, Rules{MaxT: lastDate, NormalizeDatadog: normalize}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
