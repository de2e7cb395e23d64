package kernel

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/codec/simd"
)

func among[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func bitsOf(values []float64) (bits []uint64) {
	for _, v := range values {
		bits = append(bits, math.Float64bits(v))
	}
	return bits
}

func oddValue(r *rand.Rand) float64 {
	return among(r, 0, math.Copysign(0, -1), -5, 1e300, 5e-324, math.NaN(), math.Inf(1), math.Inf(-1), Absent())
}

// roughCounter has gaps, resets and odd values. It may begin after the grid does, and end before.
func roughCounter(r *rand.Rand, g Grid) (t []int64, v []float64) {
	interval := max(1, g.Step*among[int64](r, 1, 3, 8, 8, 9, 16, 70)/8)
	jitter, mishaps, level := among(r, 0, 0, interval/100, interval), among(r, 10, 1000), among(r, 0, 1e9)
	for at := g.Start + (r.Int64N(40)-30)*interval; at < g.At(g.Count) && r.IntN(500) > 0; at += interval + r.Int64N(jitter+1) {
		level += among(r, 0, 100*r.Float64())
		value := level
		switch r.IntN(3 * mishaps) {
		case 0:
			level = 0
		case 1:
			at += r.Int64N(30) * interval
		case 2:
			value = oddValue(r)
		}
		t, v = append(t, at), append(v, value)
	}
	return t, v
}

func randomGrid(r *rand.Rand) Grid {
	return Grid{Start: among[int64](r, -7, 1.8e12), Step: among[int64](r, 1, 2, 7, 15_000, 15_000, 1<<24, 1<<31), Count: 1 + r.IntN(90)}
}

func TestEveryLevelGivesAWindowTheSameBits(t *testing.T) {
	r := rand.New(rand.NewPCG(4, 4))
	for range 1500 {
		g := randomGrid(r)
		w := Window{Func: among(r, "rate", "increase", "delta", "deriv", "predict_linear", "count_over_time", Latest), Args: []float64{600}}
		w.Range, w.Offset = (1+r.Int64N(25))*g.Step+among(r, 0, r.Int64N(g.Step)), among(r, 0, r.Int64N(3*g.Step))
		var evaluators []*WindowEvaluator
		for level := simd.Portable; level <= simd.Best(); level++ {
			evaluators = append(evaluators, NewWindowEvaluator(w, g))
			evaluators[level].level = level
		}
		times, values := roughCounter(r, g)
		for range 4 {
			evaluate := func(s *WindowEvaluator) []uint64 {
				row := make([]float64, g.Count)
				_, err := s.Evaluate(slices.Clone(times), slices.Clone(values), row)
				require.NoError(t, err)
				return bitsOf(row)
			}
			// This one remembers nothing of an earlier series.
			fresh := NewWindowEvaluator(w, g)
			fresh.level = simd.Portable
			want := evaluate(fresh)
			for level, s := range evaluators {
				require.Equal(t, want, evaluate(s), "%+v on %+v at level %d, of %v at %v", w, g, level, values, times)
			}
			shift := among(r, 0, 1e9, -1e9)
			for i, v := range values {
				if Present(v) {
					values[i] += shift
				}
			}
			if r.IntN(3) == 0 {
				times, values = roughCounter(r, g)
			}
		}
	}
}

func TestEveryLevelGivesASumTheSameTerms(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 5))
	for round := range 500 {
		rows, steps := make([][]float64, 12), 1+r.IntN(40)
		for i := range rows {
			for range steps {
				v := r.NormFloat64() * math.Pow10(r.IntN(1+round%30))
				if r.IntN(60) == 0 {
					v = oddValue(r)
				}
				rows[i] = append(rows[i], among(r, v, v, v, Absent()))
			}
		}
		sum := func(level simd.Level) (_ []uint64, err error) {
			state := make([]float64, 3*steps)
			for i := 0; i < len(rows) && err == nil; i++ {
				state, err = sumReducer{level: level}.add(state, rows[i])
			}
			return bitsOf(state), err
		}
		want, wantErr := sum(simd.Portable)
		for level := simd.Portable; level <= simd.Best(); level++ {
			got, err := sum(level)
			require.Equal(t, wantErr, err)
			require.Equal(t, want, got, "at level %d, of %v", level, rows)
		}
	}
}

func TestPlacingPointsFindsTheWindowsThatAWalkDoes(t *testing.T) {
	r := rand.New(rand.NewPCG(6, 6))
	for range 3000 {
		g := randomGrid(r)
		g.Step = among(r, 2, 3, 15_000, 2+r.Int64N(1<<20), math.MaxInt32/int64(g.Count))
		times, _ := roughCounter(r, g)
		width := among(r, 1+r.Int64N(30*g.Step), g.Step, 1<<45)
		want, got := make([]bounds, g.Count), make([]bounds, g.Count, g.Count+1)
		walkPoints(want, times, g.Start, g.Step, width)
		placePoints(got, times, g.Start, g.Step, width)
		require.True(t, slices.Equal(want, got), "windows of %d on %+v, of %v", width, g, times)
	}
}
