package simd

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireSameAtEveryLevel compares what a function returns at each level that the processor has with the portable result.
func requireSameAtEveryLevel[T any](t *testing.T, name string, f func(Level) T) {
	t.Helper()
	want := f(Portable)
	for l := Portable; l <= Best(); l++ {
		require.Equal(t, want, f(l), "%s at level %d", name, l)
	}
}

func integer(r *rand.Rand) int64 { return int64(r.Uint64()) >> r.IntN(64) }

// guarded has f change a copy of some integers, and returns that with the ones after it, which f must leave alone.
func guarded(xs []int64, f func([]int64)) []int64 {
	all := slices.Concat(xs, slices.Repeat([]int64{-7}, 8))
	f(all[:len(xs)])
	return all
}

func TestEveryLevelDecodesTheSameBits(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for round := range 3000 {
		xs := make([]int64, r.IntN([]int{20, 500}[round%2]))
		for i := range xs {
			xs[i] = integer(r)
		}
		a, b, c, unit := integer(r), integer(r), integer(r), math.Pow10(r.IntN(23))
		requireSameAtEveryLevel(t, "Accumulate", func(l Level) []int64 {
			return guarded(xs, func(xs []int64) { l.Accumulate(xs, a, b, c) })
		})
		requireSameAtEveryLevel(t, "AddLine", func(l Level) []int64 {
			return guarded(xs, func(xs []int64) { l.AddLine(xs, a, b, c) })
		})
		requireSameAtEveryLevel(t, "Divide", func(l Level) (bits []uint64) {
			vs := make([]float64, len(xs)+8)
			l.Divide(vs, xs, unit)
			for _, v := range vs {
				bits = append(bits, math.Float64bits(v))
			}
			return bits
		})
	}
}

func TestEveryLevelUnpacksEachBitToItsPlace(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 2))
	for round := range 3000 {
		n, width := r.IntN([]int{20, 500}[round%2]), r.IntN(58)
		if width == 57 {
			width = 64
		}
		packed, want := make([]byte, (n*width+7)/8+r.IntN(2)*r.IntN(80)), make([]int64, n)
		for i := range packed {
			packed[i] = byte(r.Uint32())
		}
		for bit := range n * width {
			want[bit/width] |= int64(packed[bit/8]>>(bit%8)&1) << (bit % width)
		}
		for l := Portable; l <= Best(); l++ {
			got := guarded(make([]int64, n), func(xs []int64) { l.Unpack(xs, packed, uint(width)) })
			require.Equal(t, guarded(want, func([]int64) {}), got, "%d of width %d at level %d", n, width, l)
		}
		p := &Packed{Data: packed, Width: uint(width), Sum: integer(r), Base: integer(r), Factor: integer(r)}
		requireSameAtEveryLevel(t, "Expand", func(l Level) []any {
			vs := make([]float64, n+8)
			l.ExpandAndDivide(vs[:n], make([]int64, n), p, 100)
			return []any{vs, guarded(want, func(xs []int64) { l.Expand(xs, p) })}
		})
	}
}

func TestEveryLevelEndsASearchAtTheSamePlace(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 3))
	for range 5000 {
		var xs []int64
		var vs []float64
		for i := range r.Int64N(70) {
			x, v := 10*i+r.Int64N(10)-200, float64(i/2)
			if r.IntN(50) == 0 {
				x, v = []int64{integer(r), 10*i - 201}[r.IntN(2)], []float64{math.NaN(), math.Inf(1), math.Inf(-1), v - 1}[r.IntN(4)]
			}
			xs, vs = append(xs, x), append(vs, v)
		}
		requireSameAtEveryLevel(t, "a search", func(l Level) []any {
			least, most := l.Steps(xs)
			return []any{l.Ascending(xs), l.Rising(vs), l.Numbers(vs), least, most}
		})
	}
}

func TestEveryLevelReadsTheSameCounts(t *testing.T) {
	r := rand.New(rand.NewPCG(4, 4))
	for range 5000 {
		var data []byte
		var want []float64
		for range r.IntN(70) {
			n := 1 + r.Uint64N(1<<r.IntN(28))
			if r.IntN(60) == 0 {
				n = []uint64{0, 1 << 28, r.Uint64()}[r.IntN(3)]
			}
			data, want = binary.AppendUvarint(data, n), append(want, float64(n-1))
		}
		data = append(data, 1, 0x80, 0x80, 0x80)[:max(0, len(data)+4-r.IntN(8))]
		requireSameAtEveryLevel(t, "Counts", func(l Level) []any {
			vs := make([]float64, len(want)+16)
			read, bytes := l.Counts(vs[:len(want)], data)
			require.True(t, slices.Equal(want[:read], vs[:read]))
			return []any{read, bytes, vs}
		})
	}
}
