package head

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/shard/slab"
)

func TestARegularPointTakesTwoBytes(t *testing.T) {
	h := New(&slab.Pool{})
	defer h.Free()
	for i := range int64(100) {
		point := []model.Point{{T: 1_800_000_000_000 + 15_000*i + i%7, V: float64(1000+25*i) / 100}}
		h.Append(3, point, nil)
		h.Append(3, point, nil)
	}
	require.Less(t, len(h.Stream(nil, 3)), 220+segmentHeader+padding)
	require.Empty(t, h.Stream(nil, 4))
}

func TestATargetsSeriesShareTheirTimes(t *testing.T) {
	const targets, seriesEach, scrapes = 20, 30, 20
	rng := rand.New(rand.NewPCG(1, 1))
	h := New(&slab.Pool{})
	defer h.Free()
	timeOf := func(slot int, scrape int64) int64 {
		target := int64(slot / seriesEach)
		return 1_800_000_000_000 + 15_000*scrape + 700*target + (scrape*scrape+target)%41
	}
	for scrape := range int64(scrapes + 3) {
		// They come in any order, and through four queues that are up to three scrapes apart.
		for _, slot := range rng.Perm(targets * seriesEach) {
			if own := scrape - int64(slot%4); own >= 0 && own < scrapes {
				h.Append(uint32(slot), []model.Point{{T: timeOf(slot, own), V: 1}}, nil)
			}
		}
	}
	require.Less(t, h.PointBytes(), int64(targets*seriesEach*scrapes/4))
}

func TestASeriesWhoseTimesAreItsOwnTakesBoundedMemory(t *testing.T) {
	const count = 5000
	rng := rand.New(rand.NewPCG(1, 1))
	h := New(&slab.Pool{})
	defer h.Free()
	for scrape := range int64(20) {
		// They agree at first, so each has to leave the others.
		for slot := range uint32(count) {
			h.Append(slot, []model.Point{{T: 1_800_000_000_000 + 15_000*scrape + min(scrape, 1)*rng.Int64N(5000), V: float64(scrape)}}, nil)
		}
	}
	require.Less(t, h.Bytes()/count, int64(190))
}

// A sender gives its series the same times, but for mishaps. Its values are of one kind for a while.
type sender struct {
	rng     *rand.Rand
	t       int64
	mishaps int // one in so many
}

func (s *sender) times() (times []int64) {
	for range []int{1, 1, 1, 1, 1, 2, 3, 300}[s.rng.IntN(8)] {
		s.t += 15_000
		if s.rng.IntN(s.mishaps) == 0 {
			s.t += []int64{-15_000, 3, -60_000, 1 << 45, s.rng.Int64()}[s.rng.IntN(5)]
		}
		times = append(times, s.t)
	}
	return times
}

func (s *sender) value(last float64, style int) float64 {
	if s.rng.IntN(s.mishaps) == 0 {
		style = s.rng.IntN(8)
	}
	return []float64{
		last, last, math.Float64frombits(s.rng.Uint64()), float64(s.rng.Int64() >> s.rng.IntN(64)), float64(s.rng.IntN(3)),
		float64(s.rng.IntN(1e5)-5e4) / 100, []float64{math.NaN(), math.Copysign(0, -1), 0, math.Pi, -1 << 61}[s.rng.IntN(5)], last + 1,
	}[style%8]
}

func requireSamePoints(t *testing.T, want *chunk.Points, stream []byte) {
	var got chunk.Points
	for d := NewDecoder(stream); d.More(); {
		d.Next(&got)
	}
	require.Equal(t, got.Len(), Count(stream))
	want.Normalize()
	got.Normalize()
	require.Equal(t, want.T, got.T)
	require.Equal(t, want.H, got.H)
	for i, v := range want.V {
		if math.Float64bits(v) != math.Float64bits(got.V[i]) {
			t.Fatalf("point %d is %v, not %v", i, got.V[i], v)
		}
	}
}

func TestSeriesThatPartWaysAgreeWithPlainLists(t *testing.T) {
	const seriesEach = 8
	for seed := range uint64(12) {
		rng := rand.New(rand.NewPCG(seed, 2))
		var pool slab.Pool
		earlier, h := New(&pool), New(&pool)
		senders := []*sender{{rng: rng, mishaps: 3}, {rng: rng, mishaps: 40}, {rng: rng, mishaps: 1000}}
		want := make([]chunk.Points, len(senders)*seriesEach)
		last := make([]float64, len(want))
		for range 10 + 10*seed {
			n := rng.IntN(len(senders))
			s := senders[n]
			times := s.times()
			for _, style := range rng.Perm(seriesEach) {
				i := n*seriesEach + style
				for _, at := range times {
					switch rng.IntN(4 * s.mishaps) {
					case 0:
					case 1:
						data := make([]byte, []int{0, 9, 9, 9, 300, 300, 9000, 90_000}[rng.IntN(6+n)])
						_, _ = rand.NewChaCha8([32]byte{byte(at)}).Read(data)
						h.Append(uint32(i*50), nil, []model.Histogram{{T: at, Data: data}})
						want[i].AddHistogram(at, data)
					default:
						last[i] = s.value(last[i], style)
						h.Append(uint32(i*50), []model.Point{{T: at, V: last[i]}}, nil)
						want[i].AddFloat(at, last[i])
					}
				}
			}
			if rng.IntN(40) == 0 {
				earlier.Absorb(h)
				h.Free()
			}
		}
		for i := range want {
			h.PrefetchStreams([]uint32{uint32(i * 50), 1, math.MaxUint32}, All())
			requireSamePoints(t, &want[i], h.Stream(earlier.Stream(nil, uint32(i*50)), uint32(i*50)))
		}
		earlier.Free()
		h.Free()
		require.Zero(t, pool.Lent())
	}
}

// Each nine bytes are one point: a byte that says how to read the word after it.
func FuzzStream(f *testing.F) {
	f.Add([]byte("\x00abcdefgh\x01\x00\x00\x00\x00\x00\x00\x00\x80\x02abcdefgh\x03abcdefgh\x0e01234567\x0fhistogra\x06\x00\x00\x00\x00\x00\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		h := New(&slab.Pool{})
		defer h.Free()
		var want chunk.Points
		for at := int64(0); len(data) >= 9; data = data[9:] {
			how, word := data[0], binary.LittleEndian.Uint64(data[1:])
			v := math.Float64frombits(word)
			at += int64(int16(word))
			if how&1 != 0 {
				at = int64(word)
			}
			if how&2 != 0 {
				v = float64(int32(word>>16)) / math.Pow10(int(how>>4))
			}
			if how&15 == 15 {
				h.Append(0, nil, []model.Histogram{{T: at, Data: data[:how>>5]}})
				want.AddHistogram(at, data[:how>>5])
			} else {
				h.Append(0, []model.Point{{T: at, V: v}}, nil)
				want.AddFloat(at, v)
			}
		}
		requireSamePoints(t, &want, h.Stream(nil, 0))
	})
}

// A relay with several requests under way delivers a little out of order all the time. Some times lie anywhere.
func TestAReaderPassesOverDisorderedSegmentsThatEndBeforeIt(t *testing.T) {
	for seed := range uint64(40) {
		rng, h := rand.New(rand.NewPCG(seed, 6)), New(&slab.Pool{})
		times := make([]int64, 20*segmentPoints+rng.IntN(segmentPoints))
		for i := range times {
			if times[i] = int64(i)*1000 + rng.Int64N(1<<(10+seed%8)); seed >= 30 && rng.IntN(3000) == 0 {
				times[i] = rng.Int64N(math.MaxInt64) >> rng.IntN(50)
			}
			h.Append(1, []model.Point{{T: times[i], V: 1}}, nil)
		}
		times = slices.Compact(times) // A head drops a point that repeats the last.
		for range 100 {
			minT := times[rng.IntN(len(times))] + rng.Int64N(2)
			want := slices.DeleteFunc(slices.Clone(times), func(at int64) bool { return at < minT })
			var got chunk.Points
			for d := NewDecoder(h.StreamFor(nil, 1, Need{MinT: minT})); d.More(); {
				d.Next(&got)
			}
			if seed < 30 {
				require.LessOrEqual(t, got.Len(), len(want)+2*segmentPoints, "seed %d", seed)
			}
			require.True(t, slices.Equal(want, slices.DeleteFunc(got.T, func(at int64) bool { return at < minT })), "seed %d", seed)
		}
	}
}

func TestAStreamWithinASpanHasItsPointsAndFewOthers(t *testing.T) {
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 5))
		h, s := New(&slab.Pool{}), sender{rng: rng, mishaps: 50 << (seed % 8)}
		var all []model.Point
		for range 200 {
			for _, at := range s.times() {
				all = append(all, model.Point{T: at, V: s.value(1, int(seed))})
				h.Append(1, all[len(all)-1:], nil)
			}
		}
		for range 30 {
			minT := all[rng.IntN(len(all))].T
			maxT := max(minT, minT+15_000*rng.Int64N(3)*rng.Int64N(500))
			var want, got chunk.Points
			for _, p := range all {
				if minT <= p.T && p.T <= maxT {
					want.AddFloat(p.T, p.V)
				}
			}
			stream, err := h.StreamWithin(nil, 1, minT, maxT, nil)
			require.NoError(t, err)
			require.LessOrEqual(t, Count(stream), want.Len()*segmentPoints)
			for d := NewDecoder(stream); d.More(); {
				d.Next(&got)
			}
			got.EraseOutside(0, minT, maxT)
			want.Normalize()
			got.Normalize()
			require.Equal(t, want.T, got.T)
			for i, v := range want.V {
				require.Equal(t, math.Float64bits(v), math.Float64bits(got.V[i]))
			}
		}
		h.Free()
	}
}
