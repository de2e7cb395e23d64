package scan

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/shard"
)

// Each half is away for some hours, and also writes its points as a series of its own, which is read downsampled.
var pairSeeds = flag.Uint64("pair.seeds", 1, "how many histories of a sealed pair to try")

func TestASealedPairAnswersAsItsWholeHalfDoes(t *testing.T) {
	for seed := range *pairSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			requireAWholeHalfsAnswers(t, rand.New(rand.NewPCG(5, 6+seed)))
		})
	}
}

func requireAWholeHalfsAnswers(t *testing.T, rng *rand.Rand) {
	store, sh, write := openShard(t, new(1000*time.Hour))
	outages := [][2]int64{{firstHour + 10*hour, firstHour + 13*hour}, {firstHour + 40*hour, firstHour + 45*hour}}
	for n, outage := range outages {
		var points []model.Point
		for at, v := firstHour+1000+int64(n)*4000, 0.0; at < firstHour+72*hour; at, v = at+15_000,
			v+float64(rng.IntN(10)) {
			if at < outage[0] || at > outage[1] {
				points = append(points, model.Point{T: at, V: v})
			}
		}
		write(n, slices.Clone(points))
		l := model.FromStrings("__name__", "x", "n", "pair", model.HalfLabel, string(rune('a'+n)))
		sh.Append("a", shard.Origin{At: tenthDay},
			[]model.Series{{ID: model.NewHasher(1, "a").ID(l), Labels: l, Points: points}})
	}
	seal(t, sh)

	grid := kernel.Grid{Start: firstHour + 2*hour, Step: hour, Count: 70}
	evaluate := func(name string, w kernel.Window) []float64 {
		sel := shard.Selection{Tenant: "a", Partitions: []model.Partition{0}, Downsampled: exactNeed(grid, w)}
		sel.Matchers = []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "n", name)}
		sel.MinT, sel.MaxT = w.Span(grid)
		set, err := store.Select(t.Context(), sel, budget.Unlimited{})
		require.NoError(t, err)
		defer set.Close()
		s, err := (&cursor{set: set}).series(t.Context(), nil, &Task{MinT: sel.MinT})
		require.NoError(t, err)
		row := make([]float64, grid.Count)
		if evaluator := kernel.NewWindowEvaluator(w, grid); name == "pair" {
			_, err = evaluator.EvaluatePair(t.Context(), s.Pair, row)
		} else {
			require.NotEmpty(t, s.Skipped, "the history has not been downsampled")
			_, err = evaluator.EvaluateDownsampled(s.T, s.V, s.Skipped, row)
		}
		require.NoError(t, err)
		return row
	}
	for _, function := range []string{"rate", "count_over_time", "max_over_time"} {
		w := kernel.Window{Func: function, Range: 2 * hour}
		alone := [][]float64{evaluate("a", w), evaluate("b", w)}
		for step, got := range evaluate("pair", w) {
			var allowed []uint64
			for n, outage := range outages {
				if end := grid.At(step); end <= outage[0] || end-w.Range >= outage[1] {
					allowed = append(allowed, math.Float64bits(alone[n][step]))
				}
			}
			// A rate across a failover takes an edge from the other half, if the two counters happen to agree there.
			if end := grid.At(step); function == "rate" && slices.ContainsFunc(outages, func(o [2]int64) bool {
				return (end-w.Range <= o[0] && o[0] <= end) || (end-w.Range <= o[1] && o[1] <= end)
			}) {
				const mostOfTwoScrapes = 2 * 9.0 / 7200
				if slices.ContainsFunc(allowed, func(bits uint64) bool { return math.Abs(math.Float64frombits(bits)-got) <= mostOfTwoScrapes }) {
					continue
				}
			}
			require.Contains(t, allowed, math.Float64bits(got), "%s at step %d", function, step)
		}
	}
}
