package scan

import (
	"context"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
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

func TestDownsampledPointsGiveTheSameBitsAsRawOnes(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	blocks, err := blockstore.New(blockstore.Config{FS: vfstest.NewMemory()})
	require.NoError(t, err)
	retention := 1000 * time.Hour
	store := shard.New(shard.Config{Blocks: blocks, Retention: func(string) time.Duration { return retention }})
	sh, err := store.Open(0, vfstest.NewMemory(), nil)
	require.NoError(t, err)
	defer sh.Close()
	write := func(n int, points []model.Point) {
		l := model.FromPrometheus(labels.FromStrings("__name__", "x", "n", string(rune('a'+n))))
		sh.Append("a", shard.Origin{At: tenthDay}, []model.Series{{ID: model.NewHasher(1, "a").ID(l), Labels: l, Points: points}})
	}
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
		need := new(Request).need(&Task{Kind: Pipeline, Pipeline: &pipeline.Pipeline{Grid: grid, Window: window}})
		if need == downsample.Raw {
			continue
		}
		want, _ := evaluateAll(t, store, grid, window, downsample.Raw)
		got, skipped := evaluateAll(t, store, grid, window, need)
		require.Equal(t, want, got, "%+v %+v", window, grid)
		downsampled[window.Func] = downsampled[window.Func] || skipped
	}
	for _, name := range functions[:12] {
		require.True(t, downsampled[name], "%q never read downsampled points", name)
	}
}

func evaluateAll(t *testing.T, store *shard.Store, g kernel.Grid, w kernel.Window, need downsample.Need) (bits []uint64, skipped bool) {
	sel := shard.Selection{Tenant: "a", Partitions: []model.Partition{0}, Downsampled: need}
	sel.MinT, sel.MaxT = w.Span(g)
	set, err := store.Select(t.Context(), sel)
	require.NoError(t, err)
	defer set.Close()
	var samples shard.Samples
	row := make([]float64, g.Count)
	for i := range set.Len() {
		require.NoError(t, set.Read(t.Context(), i, &samples))
		skipped = skipped || len(samples.Skipped) > 0
		_, err := kernel.NewWindowEvaluator(w, g).EvaluateDownsampled(samples.T, samples.V, samples.Skipped, row)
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
	require.Equal(t, downsample.Resets, new(Request).need(task))
	require.Equal(t, downsample.Raw, (&Request{Background: true}).need(task))
	require.Equal(t, downsample.Raw, (&Request{Raw: true}).need(task))
}
