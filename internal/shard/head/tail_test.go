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

// needed returns the times and the bits of a stream's points that a Need asks for.
func needed(stream []byte, need Need) (points [][2]uint64) {
	var p chunk.Points
	for d := NewDecoder(stream); d.More(); {
		d.Next(&p)
	}
	p.Normalize()
	p.Clip(need.MinT, math.MaxInt64)
	if need.Newest > 0 {
		p.Keep(max(0, p.Until(need.Until)-need.Newest), p.Len())
	}
	for i, at := range p.T {
		points = append(points, [2]uint64{uint64(at), math.Float64bits(p.V[i])})
	}
	return points
}

func TestAStreamForANeedHasWhatTheWholeStreamHas(t *testing.T) {
	const seriesEach = 8
	var tails, shortened, all int
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 3))
		h := New(&slab.Pool{})
		s := &sender{rng: rng, mishaps: []int{20, 300, 100_000}[seed%3]}
		last, times := make([]float64, seriesEach), []int64{1_800_000_000_000 * int64(seed%4)}
		for range []int{30, 300, 1200}[rng.IntN(3)] {
			at := times[len(times)-1] + 15_000 + rng.Int64N(1+int64(seed%5*seed))
			if rng.IntN(s.mishaps) == 0 {
				at += []int64{-15_000, -60_000, 600_000, 1 << 45}[rng.IntN(4)]
			}
			times = append(times, at)
			for copies := 1 + rng.IntN(30)/29; copies > 0; copies-- {
				for slot := range uint32(seriesEach) {
					switch last[slot] = s.value(last[slot], int(slot)); rng.IntN(8 * s.mishaps) {
					case 0, 1:
					case 2:
						h.Append(slot, nil, []model.Histogram{{T: at, Data: []byte{1}}})
					default:
						h.Append(slot, []model.Point{{T: at, V: last[slot]}}, nil)
					}
					if rng.IntN(8) > 0 {
						continue
					}
					// Its neighbours may be a point ahead or behind.
					recent := func(most int) int64 { return times[max(0, len(times)-1-rng.IntN(most))] + rng.Int64N(3) - 1 }
					need, asked := Need{MinT: recent(1 << rng.IntN(10)), Newest: max(0, rng.IntN(6)-2), Until: recent(8)}, rng.Uint32N(seriesEach)
					whole, part := h.Stream(nil, asked), h.StreamFor(nil, asked, need)
					if !slices.Equal(needed(whole, need), needed(part, need)) {
						require.Equal(t, needed(whole, need), needed(part, need), "seed %d, slot %d, %+v", seed, asked, need)
					}
					if short, ok := h.ShortStreamFor(nil, asked, need); ok != (len(short) > 0) && len(part) > 0 || ok && !slices.Equal(short, part) {
						t.Fatalf("seed %d: the short stream differs", seed)
					}
					if all++; len(part) > 0 && binary.LittleEndian.Uint16(part)&isTail != 0 {
						tails++
					} else if len(part) < len(whole) {
						shortened++
					}
				}
			}
		}
		h.Free()
	}
	require.Greater(t, tails, all/10)
	require.Greater(t, shortened, all/20)
}
