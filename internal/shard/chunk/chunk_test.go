package chunk

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/lab/fleet"
)

const baseTime = 1_800_000_000_000

func encode(e *Encoder, p *Points) (chunks [][]byte, size int) {
	for from := 0; from < p.Len(); {
		var data []byte
		data, from = e.Append(nil, p, from, baseTime)
		chunks, size = append(chunks, data), size+len(data)
	}
	return chunks, size
}

func requireRoundTrip(t *testing.T, p *Points) (size int) {
	chunks, size := encode(&Encoder{}, p)
	var got Points
	for _, data := range chunks {
		at := got.Len()
		require.NoError(t, Decode(&got, data, baseTime))
		require.Equal(t, Summary{Points: got.Len() - at, MinT: got.T[at], MaxT: got.T[got.Len()-1]}, Summarize(data, baseTime))
	}
	require.Equal(t, p.T, got.T)
	require.True(t, slices.EqualFunc(p.V, got.V, func(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }), "%v\n%v", p.V, got.V)
	require.Equal(t, p.H, got.H)
	return size
}

func TestShapesSurviveAndCompress(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	var sum float64
	shapes := []struct {
		name  string
		bits  float64 // a point, at most
		value func(i int) float64
	}{
		{"constant", 0.5, func(int) float64 { return math.Pi }},
		{"counter", 4.5, func(i int) float64 { return float64(1e9 + 1000*i + rng.IntN(16)) }},
		{"counter with resets", 5.6, func(i int) float64 { return float64(1000*(i%200) + rng.IntN(8)) }},
		{"rare events", 0.7, func(i int) float64 { return float64(i / 150) }},
		{"two decimals", 7.5, func(int) float64 { return float64(rng.IntN(128)) / 100 }},
		{"whole pages", 6.5, func(int) float64 { return float64(4096 * (1e6 + rng.IntN(64))) }},
		{"a smooth curve", 1, func(i int) float64 { return float64(i * i * 7) }},
		{"sums of tenths", 4, func(int) float64 { sum += 0.1; return sum }},
		{"a stale marker", 5.5, func(i int) float64 {
			if i == 300 {
				return math.Float64frombits(0x7ff0000000000002)
			}
			return float64(rng.IntN(16))
		}},
		{"single precision", 24, func(int) float64 { return float64(1 + rng.Float32()) }},
		{"full precision", 53, func(int) float64 { return 1 + rng.Float64() }},
		{"any bits", 65, func(int) float64 { return math.Float64frombits(rng.Uint64()) }},
	}
	for _, shape := range shapes {
		t.Run(shape.name, func(t *testing.T) {
			var p Points
			for i := range MaxPoints {
				p.AddFloat(baseTime+15_000*int64(i), shape.value(i))
			}
			require.LessOrEqual(t, 8*float64(requireRoundTrip(t, &p))/MaxPoints, shape.bits)
		})
	}
}

func TestJitterCostsOnlyItsOwnBits(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	var p Points
	for i := range int64(MaxPoints) {
		p.AddFloat(baseTime+15_000*i+rng.Int64N(32), 1)
	}
	require.LessOrEqual(t, 8*float64(requireRoundTrip(t, &p))/MaxPoints, 5.5)
}

func TestColumnsOfEveryWidthAndLength(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	for width := range 65 {
		for _, n := range []int{1, 2, 3, 4, 5, 9, 17, 40, 129, MaxPoints, MaxPoints + 1, 2000} {
			var p Points
			for i := range n {
				bits := rng.Uint64() >> (64 - width)
				if rng.IntN(30) == 0 {
					bits = rng.Uint64() >> rng.IntN(64)
				}
				p.AddFloat(int64(bits)+int64(i), math.Float64frombits(bits))
			}
			p.Normalize()
			requireRoundTrip(t, &p)
		}
	}
}

func TestHistogramsAmongFloats(t *testing.T) {
	var p Points
	for i := range 1500 {
		if i/7%40 == 0 {
			p.AddFloat(int64(i), 1)
		} else {
			p.AddHistogram(int64(i), binary.AppendUvarint(make([]byte, 300), uint64(i)))
		}
	}
	require.Less(t, requireRoundTrip(t, &p), 20*p.Len())
}

func TestSettleKeepsTheFirstOfATimestamp(t *testing.T) {
	var p Points
	p.AddFloat(1, 10)
	p.AddFloat(5, 50)
	p.AddHistogram(3, []byte("first"))
	p.AddFloat(3, 30)
	p.AddHistogram(5, []byte("second"))
	p.AddFloat(2, 20)
	p.Normalize()
	require.Equal(t, Points{T: []int64{1, 2, 3, 5}, V: []float64{10, 20, 0, 50}, H: [][]byte{nil, nil, []byte("first"), nil}}, p)
}

func TestSettleAgreesWithAMap(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 3))
	for _, n := range []int{2, 3, 50, mostInserted, 3 * mostInserted} {
		var p, want Points
		first := map[int64]float64{}
		for i := range n {
			at := int64(i - rng.IntN(40))
			if _, seen := first[at]; !seen {
				first[at] = float64(i)
			}
			p.AddFloat(at, float64(i))
		}
		for _, at := range slices.Sorted(maps.Keys(first)) {
			want.AddFloat(at, first[at])
		}
		p.Normalize()
		require.Equal(t, want, p)
	}
}

func TestRebaseChangesOnlyTheBaseTime(t *testing.T) {
	p := fleetSeries(1, 50)[7]
	chunks, _ := encode(&Encoder{}, &p)
	var got Points
	require.NoError(t, Decode(&got, Rebase(nil, chunks[0], baseTime, -5), -5))
	require.Equal(t, p, got)
}

func FuzzDecode(f *testing.F) {
	for _, p := range fleetSeries(1, 40) {
		chunks, _ := encode(&Encoder{}, &p)
		f.Add(chunks[0])
	}
	chunks, _ := encode(&Encoder{}, &Points{T: []int64{1, 2}, V: []float64{0, 0}, H: [][]byte{make([]byte, 50), make([]byte, 60)}})
	f.Add(chunks[0])
	f.Fuzz(func(t *testing.T, data []byte) {
		Summarize(data, baseTime)
		Rebase(nil, data, baseTime, 0)
		var p Points
		if Decode(&p, data, baseTime) == nil {
			require.Len(t, p.V, p.Len())
			require.Contains(t, []int{0, p.Len()}, len(p.H))
		}
	})
}

func FuzzRoundTrip(f *testing.F) {
	f.Add([]byte("0123456789abcdef0123456789abcdef0123456789abcdef"), uint8(0))
	f.Add([]byte("\x01\x05\x02\x07\x03\x09\x04\xff"), uint8(3))
	f.Fuzz(func(t *testing.T, data []byte, scale uint8) {
		var p Points
		for ; scale == 0 && len(data) >= 16; data = data[16:] {
			p.AddFloat(int64(binary.BigEndian.Uint64(data)), math.Float64frombits(binary.BigEndian.Uint64(data[8:])))
		}
		for at := int64(baseTime); len(data) >= 2; data = data[2:] {
			at += int64(data[0])
			p.AddFloat(at, float64(int8(data[1]))/math.Pow10(int(scale%32)-8))
		}
		p.Normalize()
		requireRoundTrip(t, &p)
	})
}

// fleetSeries returns n points of every series of some simulated hosts.
func fleetSeries(hosts, n int) []Points {
	var all []Points
	for _, h := range fleet.New(fleet.Config{Seed: 1, Hosts: hosts}).Hosts {
		own := make([]Points, fleet.SeriesPerHost)
		for s := range h.Scrapes(baseTime, baseTime+int64(n)*h.Interval) {
			for slot := range own {
				own[slot].AddFloat(s.T, s.Value(fleet.Slot(slot)))
			}
		}
		all = append(all, own...)
	}
	return all
}

func BenchmarkChunks(b *testing.B) {
	for _, n := range []int{20, 60, 240, MaxPoints} {
		all := fleetSeries(100, n)
		var e Encoder
		var chunks [][]byte
		var size, points float64
		for _, p := range all {
			own, bytes := encode(&e, &p)
			chunks, size, points = append(chunks, own...), size+float64(bytes), points+float64(p.Len())
		}
		report := func(b *testing.B) {
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/points, "ns/point")
			b.ReportMetric(size/points, "B/point")
		}
		b.Run(fmt.Sprint("encode/", n), func(b *testing.B) {
			var buf []byte
			for b.Loop() {
				for i := range all {
					buf, _ = e.Append(buf[:0], &all[i], 0, baseTime)
				}
			}
			report(b)
		})
		b.Run(fmt.Sprint("decode/", n), func(b *testing.B) {
			var p Points
			for b.Loop() {
				for _, data := range chunks {
					p.Reset()
					_ = Decode(&p, data, baseTime)
				}
			}
			report(b)
		})
	}
}
