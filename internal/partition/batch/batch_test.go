package batch

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
)

const now = 1_800_000_000_000

// spell writes a batch out so that NaNs and negative zeros compare by their bits.
func spell(batch []model.Series) (lines []string) {
	for _, s := range batch {
		lines = append(lines, fmt.Sprintf("%v %q", s.ID, []byte(s.Labels)))
		for _, p := range s.Points {
			lines = append(lines, fmt.Sprintf("  %d %x", p.T, math.Float64bits(p.V)))
		}
		for _, h := range s.Histograms {
			lines = append(lines, fmt.Sprintf("  %d %q", h.T, h.Data))
		}
	}
	return lines
}

func randomBatch(rng *rand.Rand) []model.Series {
	odd := []float64{0, math.Copysign(0, -1), math.NaN(), math.Float64frombits(value.StaleNaN), math.Inf(1), math.Inf(-1),
		1 << 53, -(1 << 53), 1<<53 - 1, 0.1 + 0.2, math.SmallestNonzeroFloat64, math.MaxFloat64, 1e-6, 1e-7}
	values := []func() float64{
		func() float64 { return float64(rng.IntN(1000)) },
		func() float64 { return float64(rng.Int64N(1<<40)-1<<39) / math.Pow10(rng.IntN(8)) },
		func() float64 { return odd[rng.IntN(len(odd))] },
		rng.NormFloat64,
	}
	times := []func() int64{
		func() int64 { return now + rng.Int64N(100_000) },
		func() int64 { return int64(rng.Uint64()) },
	}
	batch := make([]model.Series, rng.IntN(6))
	for i := range batch {
		s := &batch[i]
		kinds := 1 + rng.IntN(len(values))
		at := times[rng.IntN(len(times))]
		s.ID = model.SeriesID{Hi: rng.Uint64(), Lo: rng.Uint64()}
		if rng.IntN(3) == 0 {
			s.Labels = model.FromStrings("__name__", "m", "n", fmt.Sprint(i))
		}
		for range rng.IntN(12) {
			s.Points = append(s.Points, model.Point{T: at(), V: values[rng.IntN(kinds)]()})
		}
		for range rng.IntN(8) / 3 {
			s.Histograms = append(s.Histograms, model.Histogram{T: at(), Data: fmt.Append(nil, rng.Int())})
		}
	}
	return batch
}

func TestEverythingComesBackBitForBit(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var p Batch
	for range 5000 {
		batch := randomBatch(rng)
		data := Append(nil, "team", 8, 0, batch)
		require.NoError(t, p.Decode(data))
		require.Equal(t, spell(batch), spell(p.Series))
		require.Equal(t, []any{"team", 8}, []any{p.Tenant, p.ShardSize})

		minT, maxT := int64(math.MaxInt64), int64(math.MinInt64)
		for _, s := range batch {
			for _, point := range s.Points {
				minT, maxT = min(minT, point.T), max(maxT, point.T)
			}
			for _, h := range s.Histograms {
				minT, maxT = min(minT, h.T), max(maxT, h.T)
			}
		}
		require.Equal(t, maxT, p.MaxT)
		require.Equal(t, minT, p.MinT)
	}
}

// bySerials encodes a batch as an intake does, and then as a leader does.
func bySerials(t testing.TB, batch []model.Series, serials []uint64) []byte {
	var p Batch
	require.NoError(t, p.Decode(Append(nil, "team", 8, 6, batch)))
	return p.AppendBySerial(nil, serials)
}

func TestSerialNumbersComeBackInPlaceOfIDs(t *testing.T) {
	rng := rand.New(rand.NewPCG(7, 8))
	var p Batch
	for range 5000 {
		batch := randomBatch(rng)
		serials := []uint64{}
		for i := range batch {
			batch[i].ID, batch[i].Labels = model.SeriesID{}, nil
			serials = append(serials, []uint64{uint64(i + 1), uint64(i + 1), 1 + rng.Uint64N(1<<48-1)}[rng.IntN(3)])
		}
		require.NoError(t, p.Decode(bySerials(t, batch, serials)))
		require.Equal(t, spell(batch), spell(p.Series))
		require.Equal(t, []any{"team", 8, model.SenderTag(6), serials}, []any{p.Tenant, p.ShardSize, p.Sender, append([]uint64{}, p.Serials...)})

		require.NoError(t, p.Decode(Append(nil, "team", 8, 0, randomBatch(rng))))
		require.Empty(t, p.Serials)
	}
}

func evenBatch(count, points int, value func(i int) float64) []model.Series {
	batch := make([]model.Series, count)
	for i := range batch {
		batch[i].ID = model.SeriesID{Hi: uint64(i), Lo: uint64(i)}
		for n := range points {
			batch[i].Points = append(batch[i].Points, model.Point{T: now + int64(n)*15_000, V: value(i*points + n)})
		}
	}
	return batch
}

func TestBytesPerPoint(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	gauge := func(int) float64 { return float64(rng.IntN(10_000)) / 100 }
	noise := func(int) float64 { return rng.Float64() }
	for name, c := range map[string]struct {
		batch []model.Series
		most  float64
	}{
		"one full-precision point a series": {evenBatch(1000, 1, noise), 26.1},
		"one decimal point a series":        {evenBatch(1000, 1, gauge), 20.5},
		"an hour of decimals a series":      {evenBatch(10, 240, gauge), 3.2},
	} {
		points := len(c.batch) * len(c.batch[0].Points)
		require.LessOrEqual(t, float64(len(Append(nil, "team", 8, 0, c.batch)))/float64(points), c.most, name)
	}
}

func TestOnlyANewTenantsNameIsAllocatedOnceWarm(t *testing.T) {
	batch := evenBatch(60, 3, func(i int) float64 { return float64(i) / 4 })
	var p Batch
	var data []byte
	require.Equal(t, 2.0, testing.AllocsPerRun(100, func() {
		for _, tenant := range [...]string{"one", "one", "another"} {
			data = Append(data[:0], tenant, 8, 0, batch)
			_ = p.Decode(data)
		}
	}))
}

func FuzzDecode(f *testing.F) {
	rng := rand.New(rand.NewPCG(5, 6))
	for range 10 {
		f.Add(Append(nil, "team", 8, 0, randomBatch(rng)))
	}
	f.Add(bySerials(f, evenBatch(4, 2, func(int) float64 { return 1 }), []uint64{7, 8, 9, 3}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Batch
		id, named := First(data)
		if first.Decode(data) != nil {
			return
		}
		require.Equal(t, len(first.Series) > len(first.Serials), named)
		require.Contains(t, []int{0, len(first.Series)}, len(first.Serials))
		if named {
			require.Equal(t, first.Series[0].ID, id)
		}
		require.NoError(t, second.Decode(Append(nil, first.Tenant, first.ShardSize, first.Sender, first.Series)))
		require.Equal(t, spell(first.Series), spell(second.Series))
	})
}

func BenchmarkBatch(b *testing.B) {
	for _, points := range []int{1, 240} {
		batch := evenBatch(8, points, func(i int) float64 { return float64(i*i%9973) / 100 })
		data := Append(nil, "team-0001", 8, 0, batch)
		perPoint := func(b *testing.B) {
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*8*points), "ns/point")
			b.ReportMetric(float64(len(data))/float64(8*points), "B/point")
		}
		b.Run(fmt.Sprint("append/", points), func(b *testing.B) {
			for b.Loop() {
				data = Append(data[:0], "team-0001", 8, 0, batch)
			}
			perPoint(b)
		})
		b.Run(fmt.Sprint("decode/", points), func(b *testing.B) {
			var p Batch
			for b.Loop() {
				_ = p.Decode(data)
			}
			perPoint(b)
		})
	}
}
