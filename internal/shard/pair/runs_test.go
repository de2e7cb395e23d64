package pair

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/shard/chunk"
)

// spells returns halves of a target that stamps its own points at some times, and is stamped by the halves at others.
// In each spell each half misses none of the points, some or all.
func spells(r *rand.Rand, interval int64) []chunk.Points {
	halves := make([]chunk.Points, 2+r.IntN(6)/5)
	offsets := []int64{0, r.Int64N(interval / 4), r.Int64N(interval / 4)}
	for n := int64(0); n < 300; {
		isOwn, jitter := r.IntN(3) > 0, []int64{1, interval / 100, interval / 20, interval * 2 / 3}[r.IntN(4)]
		var losses []float64
		for range halves {
			losses = append(losses, []float64{0, 0, 0.125, 0.125, 0.5, 1}[r.IntN(6)])
		}
		for end := n + 1 + r.Int64N(120); n < end; n++ {
			at := n*interval + r.Int64N(jitter)
			for h := range halves {
				if !isOwn {
					at = n*interval + offsets[h] + r.Int64N(jitter)
				}
				if r.Float64() >= losses[h] {
					halves[h].AddFloat(at, float64(at%(170*interval)+int64(h)))
				} else if r.IntN(200) == 0 {
					halves[h].AddFloat(at, staleMarker())
				}
			}
		}
	}
	return halves
}

// EachRun passes over most steps without choosing their windows, and must give them what choosing would have.
func TestARunHasAtEachStepTheWindowThatWouldBeChosenThere(t *testing.T) {
	const interval = 15 * second
	r, longRuns := rand.New(rand.NewPCG(23, 24)), 0
	for range 200 * *scale {
		halves := spells(r, interval)
		steps := Steps{Range: (1 + r.Int64N(120)) * interval / 4, Step: (1 + r.Int64N(12)) * interval / 4, Count: 200}
		steps.End, steps.Function = r.Int64N(60*interval), FunctionNamed([]string{"rate", "irate", "changes", ""}[r.IntN(4)])
		stepwise := pairOf("n", halves...)
		require.NoError(t, pairOf("n", halves...).EachRun(t.Context(), steps, func(run Run) error {
			longRuns += (run.To - run.From) / 50
			for step := run.From; step < run.To && run.Gaps == 0; step++ {
				maxT := steps.End + int64(step)*steps.Step
				want, got := windowOf(t, stepwise, maxT-steps.Range+1, maxT, steps.Function), chunk.Points{}
				got.Add(&run.Points, run.Until(maxT-steps.Range), run.Until(maxT))
				if steps.Function.ofLastStep {
					want.Keep(max(want.Len()-2, 0), want.Len())
					got.Keep(max(got.Len()-2, 0), got.Len())
				}
				if !slices.Equal(want.T, got.T) || !slices.Equal(want.V, got.V) {
					t.Fatalf("step %d of %+v has %v alone, and %v in a run of %v", step, steps, want, got, halves)
				}
			}
			return nil
		}))
	}
	require.Greater(t, longRuns, 100)
}
