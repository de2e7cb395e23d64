package jsonflate

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"
	"math/bits"
	"math/rand/v2"
	"strings"
	"testing"

	general "github.com/klauspost/compress/flate"
	"github.com/stretchr/testify/require"
)

func requireWhole(t *testing.T, texts ...[]byte) {
	var packed []byte
	for _, text := range texts {
		packed = Append(packed, text)
	}
	lastBlock := []byte{1, 0, 0, 0xff, 0xff}
	unpacked, err := io.ReadAll(flate.NewReader(bytes.NewReader(append(packed, lastBlock...))))
	require.NoError(t, err)
	require.True(t, bytes.Equal(bytes.Join(texts, nil), unpacked))
}

func graphs() map[string][]byte {
	random := rand.New(rand.NewPCG(1, 1))
	graph := func(series, steps int, fraction string, value func(series int) any) (text []byte) {
		for s := range series {
			text = fmt.Appendf(text, `{"metric":{"namespace":"payments","pod":"checkout-%x"},"values":[`, random.Uint32())
			for step := range steps {
				text = fmt.Appendf(text, `[%d%s,"%v"],`, 1_800_000_000+15*step, fraction, value(s))
			}
		}
		return text
	}
	rate := func(int) any { return random.ExpFloat64() }
	return map[string][]byte{
		"rates":        graph(8, 241, "", rate),
		"one rate":     graph(1, 241, "", rate),
		"long rates":   graph(2, 1500, "", rate),
		"milliseconds": graph(8, 241, ".731", rate),
		"gauges":       graph(8, 241, "", func(s int) any { return s*100_000_000 + 4096*random.IntN(1000) }),
		"constants":    graph(8, 241, "", func(s int) any { return 1 << (30 + s) }),
		"ups":          graph(8, 241, "", func(int) any { return min(1, random.IntN(50)) }),
	}
}

func generalSize(w *general.Writer, packed *bytes.Buffer, text []byte) int {
	packed.Reset()
	w.Reset(packed)
	_, _ = w.Write(text)
	_ = w.Flush()
	return packed.Len()
}

func TestGraphsComeBack(t *testing.T) {
	for _, text := range graphs() {
		requireWhole(t, text, nil, text)
	}
}

func TestMatchesOfEveryLengthAndDistanceComeBack(t *testing.T) {
	for length := range 3 * maxMatch {
		field := strings.Repeat("\xff", length) + `"`
		requireWhole(t, []byte(field+field), []byte(field+`"`+field[:length]))
	}
	for distance := 4; distance <= 2*maxDistance; distance += 1 << (bits.Len(uint(distance)) - 2) {
		for gap := max(0, distance-12); gap <= distance; gap++ {
			requireWhole(t, []byte(`abcdefg"`+strings.Repeat("x", gap)+`"abcdefg" and enough after it`))
		}
	}
}

func TestRandomTextsComeBack(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 300 {
		text := []byte(`"`)[:random.IntN(2)]
		for range random.IntN(400) {
			switch from := random.IntN(len(text) + 1); random.IntN(4) {
			case 0:
				text = append(text, '"')
			case 1:
				text = append(text, text[from:min(len(text), from+random.IntN(600))]...)
			default:
				text = append(text, byte(random.Uint32()))
			}
		}
		requireWhole(t, text)
	}
}

func FuzzAppend(f *testing.F) {
	f.Add([]byte(`[1800000000,"1.5"],[1800000015,"1.5"],[1800000000,"2"]`))
	f.Fuzz(func(t *testing.T, text []byte) { requireWhole(t, text) })
}

func BenchmarkGraphs(b *testing.B) {
	w, _ := general.NewWriter(nil, general.BestSpeed)
	var packed []byte
	var buffer bytes.Buffer
	for name, text := range graphs() {
		for way, size := range map[string]func() int{
			"ours":    func() int { packed = Append(packed[:0], text); return len(packed) },
			"general": func() int { return generalSize(w, &buffer, text) },
		} {
			b.Run(name+"/"+way, func(b *testing.B) {
				values := float64(bytes.Count(text, []byte("],")))
				for b.Loop() {
					size()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N)/values, "ns/value")
				b.ReportMetric(float64(size())/values, "B/value")
			})
		}
	}
}
