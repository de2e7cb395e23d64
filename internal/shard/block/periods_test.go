package block

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// A mergeModel is a list of one series' blocks. Each point's value is the period that it was sent in.
type mergeModel struct {
	blocks []*Meta
	points map[*Meta]map[int64]uint64
	// sent has, by time, the periods that had a value for it.
	sent map[int64][]uint64
}

// build returns a block for each window of some points.
func (m *mergeModel) build(points map[int64]uint64, periods Periods, newSeries uint64, now int64) (built []*Meta) {
	byWindow := map[Window]*Meta{}
	for _, at := range slices.Sorted(maps.Keys(points)) {
		window := policy.WindowOf(at, now, year)
		b := byWindow[window]
		if b == nil {
			b = meta(at, year, 1)
			b.Periods, b.NewSeries, b.Size = periods, newSeries, 0
			byWindow[window], m.points[b] = b, map[int64]uint64{}
			built = append(built, b)
		}
		b.MaxT = at
		b.Size++
		m.points[b][at] = points[at]
	}
	return built
}

func (m *mergeModel) merge(t *testing.T, inputs []*Meta, now int64) {
	points := map[int64]uint64{}
	var newSeries uint64
	for _, b := range slices.Backward(inputs) {
		maps.Copy(points, m.points[b])
		newSeries += b.NewSeries
	}
	require.LessOrEqual(t, newSeries, uint64(MaxNewSeries), "the series of one merge")
	m.blocks = Replace(m.blocks, inputs, m.build(points, PeriodsOf(inputs), newSeries, now))
	for _, b := range m.blocks {
		for at, value := range m.points[b] {
			first, _ := slices.BinarySearch(m.sent[at], b.Periods.First)
			require.Equal(t, m.sent[at][first], value, "the first value since the block's first period")
		}
	}
}

func TestEachBlockHasTheFirstValuesSinceItsFirstPeriodHoweverItIsMerged(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := mergeModel{points: map[*Meta]map[int64]uint64{}, sent: map[int64][]uint64{}}
		for period := uint64(1); period <= 30; period++ {
			now := int64(period) * day // The days end, and then their long window does.
			points := map[int64]uint64{}
			for range 1 + random.IntN(3) {
				points[random.Int64N(12)*6*hour] = period
			}
			for at := range points {
				m.sent[at] = append(m.sent[at], period)
			}
			m.blocks = append(m.blocks, m.build(points, Periods{period, period}, random.Uint64N(seed%2*MaxNewSeries/4+1), now)...)

			// A purge merges any blocks of a run.
			runs := policy.Runs(m.blocks, now)
			dirty := slices.DeleteFunc(slices.Clone(runs[random.IntN(len(runs))].Blocks), func(*Meta) bool { return random.IntN(2) == 0 })
			if len(dirty) > 0 {
				m.merge(t, WithConflicts(m.blocks, dirty), now)
			}
			for range random.IntN(2) * len(m.blocks) {
				if plans := policy.Plan(m.blocks, now, []Retention{kept(year)}); len(plans) > 0 {
					m.merge(t, plans[0], now)
				}
			}
		}
		for range len(m.blocks) {
			if plans := policy.Plan(m.blocks, 30*day, []Retention{kept(year)}); len(plans) > 0 {
				m.merge(t, plans[0], 30*day)
			}
		}
		require.Empty(t, policy.Plan(m.blocks, 30*day, []Retention{kept(year)}), "merging never ends")
	}
}
