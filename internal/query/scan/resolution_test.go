package scan

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/pipeline"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/shard/downsample"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

const (
	minute    = int64(60_000)
	hour      = 60 * minute
	firstHour = 400_008 * hour
	tenthDay  = firstHour + 240*hour
)

// unevenPoints covers three days, with jitter, gaps, resets and staleness markers.
func unevenPoints(rng *rand.Rand, counter bool) (points []model.Point) {
	v := 0.0
	jitter := 1 + rng.Int64N(2)*50
	for t := firstHour + rng.Int64N(200)*15_000; t < firstHour+72*hour; t += 15_000 {
		v += float64(rng.IntN(10))
		if !counter {
			v = float64(rng.IntN(2000) - 1000)
		}
		p := model.Point{T: t + rng.Int64N(jitter), V: v}
		switch rng.IntN(3000) {
		case 0, 1, 2, 3:
			v = 0
		case 4, 5, 6:
			t += rng.Int64N(400) * 15_000
		case 7:
			p.V = math.Float64frombits(value.StaleNaN)
		}
		points = append(points, p)
	}
	return points
}

func seal(t *testing.T, sh *shard.Shard) {
	period, _ := sh.CutDue(tenthDay)
	sh.Cut(period)
	for progress := true; progress; {
		var err error
		progress, err = sh.Compact(t.Context(), tenthDay, func(_ context.Context, encoded []byte) error {
			list, err := block.DecodeList(encoded)
			sh.Publish(list)
			return err
		})
		require.NoError(t, err)
	}
}

// openShard returns a store with one shard, and a function that writes to its nth series.
func openShard(t *testing.T, retention *time.Duration) (*shard.Store, *shard.Shard, func(n int, points []model.Point)) {
	blocks, err := blockstore.New(blockstore.Config{FS: vfstest.NewMemory()})
	require.NoError(t, err)
	store := shard.New(shard.Config{Blocks: blocks, Retention: func(string) time.Duration { return *retention }})
	sh, err := store.Open(0, vfstest.NewMemory(), nil)
	require.NoError(t, err)
	t.Cleanup(func() { sh.Close() })
	return store, sh, func(n int, points []model.Point) {
		l := model.FromPrometheus(labels.FromStrings("__name__", "x", "n", string(rune('a'+n))))
		sh.Append("a", shard.Origin{At: tenthDay}, []model.Series{{ID: model.NewHasher(1, "a").ID(l), Labels: l, Points: points}})
	}
}

func TestDownsampledPointsGiveTheSameBitsAsRawOnes(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	retention := 1000 * time.Hour
	store, sh, write := openShard(t, &retention)
	for n := range 12 {
		write(n, unevenPoints(rng, n%2 == 0))
	}
	seal(t, sh)
	compareResolutions(t, rng, store)

	// One late point is sealed and another is not. A third series goes on where its blocks end.
	write(0, []model.Point{{T: firstHour + 30*hour + 7001, V: 1}})
	// These are so many that their block is downsampled too.
	var between []model.Point
	for at := firstHour + 50*hour + 7001; at < firstHour+53*hour; at += 15_000 {
		between = append(between, model.Point{T: at, V: 1})
	}
	write(6, between)
	seal(t, sh)
	write(2, []model.Point{{T: firstHour + 31*hour + 7001, V: 1}})
	write(4, []model.Point{{T: firstHour + 72*hour + minute, V: 1}})
	compareResolutions(t, rng, store)

	retention = (230*60 + 20) * time.Minute
	compareResolutions(t, rng, store)
}

func compareResolutions(t *testing.T, rng *rand.Rand, store *shard.Store) {
	downsampled := map[string]bool{}
	functions := []string{
		kernel.Latest, kernel.Timestamp, "last_over_time", "present_over_time", "rate", "increase", "resets", "delta",
		"min_over_time", "max_over_time", "count_over_time", "first_over_time", "irate", "sum_over_time", "changes",
	}
	for i := range 20 * len(functions) {
		grid := kernel.Grid{Start: firstHour + rng.Int64N(10)*hour, Step: []int64{hour, hour, 3 * hour, hour / 2}[rng.IntN(4)], Count: 80}
		window := kernel.Window{
			Func:   functions[i%len(functions)],
			Range:  []int64{5 * minute, 5 * minute, hour, 6 * hour, 55 * minute, 10 * minute}[rng.IntN(6)],
			Offset: []int64{0, 0, 0, 5 * minute, minute}[rng.IntN(5)],
		}
		need, estimator := new(Request).need(&Task{Kind: Pipeline, Pipeline: &pipeline.Pipeline{Grid: grid, Window: window}})
		if need == downsample.Raw || estimator != nil {
			continue
		}
		want, _ := evaluateAll(t, store, grid, window, downsample.Raw, nil)
		got, skipped := evaluateAll(t, store, grid, window, need, nil)
		require.Equal(t, want, got, "%+v %+v", window, grid)
		downsampled[window.Func] = downsampled[window.Func] || skipped
	}
	for _, name := range functions[:12] {
		require.True(t, downsampled[name], "%q never read downsampled points", name)
	}
}

func evaluateAll(t *testing.T, store *shard.Store, g kernel.Grid, w kernel.Window, need downsample.Need, e *downsample.Estimator) (bits []uint64, skipped bool) {
	sel := shard.Selection{Tenant: "a", Partitions: []model.Partition{0}, Downsampled: need}
	sel.MinT, sel.MaxT = w.Span(g)
	if e != nil {
		sel.MinT -= downsample.Resolution
		sel.MaxT += downsample.Resolution
	}
	set, err := store.Select(t.Context(), sel, budget.Unlimited{})
	require.NoError(t, err)
	defer set.Close()
	var samples shard.Samples
	row := make([]float64, g.Count)
	for i := range set.Len() {
		require.NoError(t, set.Read(t.Context(), i, &samples))
		skipped = skipped || len(samples.Skipped) > 0
		times, values, left := samples.T, samples.V, samples.Skipped
		if e != nil && len(left) > 0 {
			times, values, left = e.Fill(times, values, left)
		}
		_, err := kernel.NewWindowEvaluator(w, g).EvaluateDownsampled(times, values, left, row)
		require.NoError(t, err)
		for _, v := range row {
			bits = append(bits, math.Float64bits(v))
		}
	}
	return bits, skipped
}

func TestRulesAndThoseWhoAskReadRawPoints(t *testing.T) {
	task := &Task{Kind: Pipeline, Pipeline: &pipeline.Pipeline{
		Grid: kernel.Grid{Start: firstHour, Step: hour, Count: 2}, Window: kernel.Window{Func: "rate", Range: hour},
	}}
	needOf := func(q Request) downsample.Need {
		need, _ := q.need(task)
		return need
	}
	for _, grid := range []kernel.Grid{task.Pipeline.Grid, {Start: firstHour + 1, Step: 20 * minute, Count: 2000}} {
		task.Pipeline.Grid = grid
		require.Equal(t, downsample.Resets, needOf(Request{}))
		require.Equal(t, downsample.Raw, needOf(Request{Background: true}))
		require.Equal(t, downsample.Raw, needOf(Request{Raw: true}))
	}
	for _, short := range []kernel.Grid{{Start: firstHour + 1, Step: hour, Count: 100}, {Start: firstHour, Step: 10 * minute, Count: 5000}} {
		task.Pipeline.Grid = short
		require.Equal(t, downsample.Raw, needOf(Request{}))
	}
}

// The counters here rise by 0 to 9 at every point, so an estimate is off by that noise, and by no reset or gap.
func TestEstimatesFollowCountersThroughResetsAndGaps(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	store, sh, write := openShard(t, new(1000*time.Hour))
	for n := range 6 {
		write(n, unevenPoints(rng, true))
	}
	seal(t, sh)
	allowed := map[string]float64{"increase": 200, "count_over_time": 2, "resets": 0, "present_over_time": 0, kernel.Latest: math.Inf(1)}
	for name, most := range allowed {
		for range 6 {
			step := 20*minute + rng.Int64N(5*hour)
			grid := kernel.Grid{Start: firstHour + rng.Int64N(10*hour), Step: step, Count: int(200 * hour / step)}
			window := kernel.Window{Func: name, Range: []int64{5 * minute, step + 15_000, 24 * hour}[rng.IntN(3)], Offset: rng.Int64N(hour)}
			need, estimator := new(Request).need(&Task{Kind: Pipeline, Pipeline: &pipeline.Pipeline{Grid: grid, Window: window}})
			want, _ := evaluateAll(t, store, grid, window, downsample.Raw, nil)
			got, skipped := evaluateAll(t, store, grid, window, need, estimator)
			require.True(t, skipped)
			for i := range want {
				raw := math.Float64frombits(want[i])
				estimate := math.Float64frombits(got[i])
				require.Equal(t, kernel.Present(raw), kernel.Present(estimate), "%+v %+v step %d", window, grid, i)
				if kernel.Present(raw) {
					require.InDelta(t, raw, estimate, most, "%+v %+v step %d", window, grid, i)
				}
			}
		}
	}
}

func TestAnEstimatedGaugeShowsABlipOnlyAsAnExtreme(t *testing.T) {
	store, sh, write := openShard(t, new(1000*time.Hour))
	var points []model.Point
	for at := firstHour; at < firstHour+200*hour; at += 15_000 {
		points = append(points, model.Point{T: at, V: 1})
	}
	points[10*240+40].V = 0
	write(0, points)
	seal(t, sh)
	grid := kernel.Grid{Start: firstHour + hour + 7001, Step: 21 * minute, Count: 500}
	for window, zeros := range map[*kernel.Window]int{{Range: 5 * minute}: 0, {Func: "min_over_time", Range: 63 * minute}: 3} {
		need, estimator := new(Request).need(&Task{Kind: Pipeline, Pipeline: &pipeline.Pipeline{Grid: grid, Window: *window}})
		got, skipped := evaluateAll(t, store, grid, *window, need, estimator)
		require.True(t, skipped)
		require.Len(t, slices.DeleteFunc(got, func(bits uint64) bool { return math.Float64frombits(bits) == 1 }), zeros)
	}
}

// A subquery takes the latest value at each step, and increase takes any fall among those for a reset.
func TestTheEstimatedValuesOfACounterFallOnlyWhereItWasReset(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 6))
	for range 8 {
		store, sh, write := openShard(t, new(1000*time.Hour))
		var points []model.Point
		resets, base := 0, int64(0)
		for at := firstHour + 1000; at < firstHour+200*hour; at += 15_000 {
			if rng.IntN(500) == 0 {
				at += 3 * minute
			}
			if (at-firstHour)/(70*hour) > int64(resets) && rng.IntN(100) == 0 {
				resets, base = resets+1, at
			}
			points = append(points, model.Point{T: at, V: float64(at - base)})
		}
		write(0, points)
		seal(t, sh)
		for step := 20 * minute; step < 30*minute; step += minute {
			grid := kernel.Grid{Start: firstHour + hour + rng.Int64N(hour), Step: step, Count: int(190 * hour / step)}
			window := kernel.Window{Range: 5 * minute}
			need, estimator := new(Request).need(&Task{Kind: Pipeline, Pipeline: &pipeline.Pipeline{Grid: grid, Window: window}})
			got, skipped := evaluateAll(t, store, grid, window, need, estimator)
			require.True(t, skipped)
			falls := 0
			for i := 1; i < len(got); i++ {
				if math.Float64frombits(got[i]) < math.Float64frombits(got[i-1]) {
					falls++
				}
			}
			require.Equal(t, resets, falls, "%+v", grid)
		}
	}
}
