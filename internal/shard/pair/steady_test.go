package pair

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/shard/chunk"
)

// mostlySteady returns a half that now and then scrapes a little late, misses a scrape, fails, or changes its interval.
func mostlySteady(r *rand.Rand, interval int64) (half chunk.Points) {
	lateness := []int64{1, 1, 30, 150}[r.IntN(4)]
	for at := r.Int64N(interval); at < 200*interval; at += interval {
		switch t := at + int64(oneIf(r.IntN(10) == 0))*r.Int64N(lateness); r.IntN(400) {
		case 0:
		case 1:
			half.AddFloat(t, staleMarker())
		case 2:
			half.AddFloat(t, 0)
		case 3:
			at += r.Int64N(3 * interval)
		default:
			half.AddFloat(t, float64(t+1))
		}
	}
	return half
}

// A shard reads the leader first, and the other halves only for the steps from the first at which that is not steady.
func TestTheHalvesThatAreNotReadWouldChangeNoStep(t *testing.T) {
	r, saved := rand.New(rand.NewPCG(19, 20)), 0
	for range 400 * *scale {
		interval := []int64{2, 15, 30, 60}[r.IntN(4)] * second
		halves := append([]chunk.Points{mostlySteady(r, interval)}, disorder(r, 1+r.IntN(2), interval/[]int64{1, 1, 4}[r.IntN(3)])...)
		metric := []string{"n", "n", UpMetric}[r.IntN(3)]
		steps := Steps{End: 10*interval + r.Int64N(100*interval), Range: 1 + r.Int64N(20*interval), Step: 1 + r.Int64N(2*interval), Count: 60}
		steps.Function = FunctionNamed([]string{"rate", "irate", "changes", "count_over_time", ""}[r.IntN(5)])
		minT, maxT := steps.StartOf(0), steps.End+int64(steps.Count-1)*steps.Step
		steady := read(metric, halves[:1], minT, maxT).SteadySteps(steps)
		saved += steady

		whole, partial := read(metric, halves, minT, maxT), pairOf(metric)
		for _, history := range []int64{History, LongHistory} {
			partial = pairOf(metric)
			for rank, half := range halves {
				from := minT
				if rank > 0 {
					from = steps.StartOf(steady)
				}
				if rank == 0 || steady < steps.Count {
					partial.Add().Add(&half, countBefore(half.T, from-history), countUntil(half.T, maxT))
				}
			}
			if steady == steps.Count || !partial.NeedsLongHistory(steps.StartOf(steady)) {
				break
			}
		}
		seen := [...]chunk.Points{instantsOf(whole, minT, maxT), instantsOf(partial, minT, maxT)}
		for step := range steps.Count {
			from, until := steps.StartOf(step), steps.End+int64(step)*steps.Step
			where := fmt.Sprintf("step %d of %+v, of which %d are steady", step, steps, steady)
			want := windowOf(t, whole, from, until, steps.Function)
			require.Equal(t, want.T, windowOf(t, partial, from, until, steps.Function).T, where)
			var newest [2]int64
			for i, points := range seen {
				if last := points.Until(until) - 1; last >= 0 && points.T[last] >= from && !value.IsStaleNaN(points.V[last]) {
					newest[i] = points.T[last]
				}
			}
			require.Equal(t, newest[0], newest[1], where)

			last, latest := countUntil(halves[0].T, until), pairOf(metric)
			if latest.Add().Add(&halves[0], max(last-SteadyPoints, 0), last); latest.IsSteadyAt(until) && halves[0].T[last-1] >= from {
				require.Equal(t, halves[0].T[last-1], newest[0], where)
			}
			for _, half := range halves[1:] {
				end := countUntil(half.T, until)
				latest.Add().Add(&half, max(end-SteadyPoints, 0), end)
			}
			if latest.KeepNewestOfLeader() && halves[0].T[last-1] >= from {
				require.Equal(t, halves[0].T[last-1], newest[0], where)
			}
		}
	}
	require.Greater(t, saved, 5000, "the steps for which only the leader was read")
}
