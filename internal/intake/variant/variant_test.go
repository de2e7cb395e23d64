package variant

import (
	"math"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
)

// The oracle of this package is in package intake, where decoders, leaders and shards take part.

// A bench stands for a leader's shard.
type bench struct {
	*Judge
	kept   map[uint64]uint32
	newest map[uint64]int64
	now    time.Duration
}

func newBench(most int) *bench {
	return &bench{Judge: NewJudge(most), kept: map[uint64]uint32{}, newest: map[uint64]int64{}}
}

// write reports whether a gauge's point goes to the series itself.
func (b *bench) write(series, writer uint64, second int64, v float64) bool {
	own, at := New(Gauge, &Parts{Resource: writer}), second*1000
	var verdict *Verdict
	if b.kept[series] != own.ID() {
		b.kept[series], verdict = b.Decide(Case{
			Key: Key{Series: model.SeriesID{Lo: series}}, Sent: &model.Series{Points: []model.Point{{T: at, V: v}}}, Stream: Stream{Variant: own},
			Kept: b.kept[series], Newest: b.newest[series], Now: b.now,
		})
	}
	if verdict != nil && verdict.Halves[0] != 0 {
		return false
	}
	b.newest[series] = max(b.newest[series], at)
	return true
}

// split has writers 0 and 1 take turns until the series is 1's.
func (b *bench) split(t *testing.T, series uint64) {
	for second := range int64(3) {
		require.Equal(t, second < 2, b.write(series, uint64(second%2), second, 1))
	}
}

func TestAFleetsRestartNeitherOverfillsTheJudgeNorUndoesAVerdict(t *testing.T) {
	b := newBench(1000)
	b.split(t, 0)
	for series := uint64(1); series < 20_000; series++ {
		require.True(t, b.write(series, 1, 0, 1) && b.write(series, 2, 10, 1))
		require.LessOrEqual(t, len(b.contests), 1000)
	}
	require.False(t, b.write(0, 0, 20, 1))

	b.now += 2 * idleTime
	b.write(1, 3, 20, 1)
	b.write(1, 4, 30, 1)
	require.Len(t, b.contests, 1, "the idle ones are gone")
}

func TestASeriesCostsNothingAgainOnceItsRivalHasGone(t *testing.T) {
	b := newBench(10)
	b.split(t, 0)
	for second := int64(10); second <= 320; second += 10 {
		require.True(t, b.write(0, 1, second, 1))
	}
	require.Empty(t, b.contests)
	require.Equal(t, New(Gauge, &Parts{Resource: 1}).ID(), b.kept[0])
	require.True(t, b.write(0, 0, 330, 1), "a rollback")

	b.split(t, 1)
	require.True(t, b.write(1, 1, 10+longestPause/1000, 1))
	require.NotContains(t, b.contests, Key{Series: model.SeriesID{Lo: 1}}, "its holder has been silent")
}

func TestAWriterThatIsApartEndsOnlyItsOwnHalf(t *testing.T) {
	b, stale := newBench(10), math.Float64frombits(value.StaleNaN)
	b.split(t, 0)
	require.False(t, b.write(0, 0, 10, stale))
	require.True(t, b.write(0, 1, 11, stale))
}

func TestAVariantNamesThePartThatDiffers(t *testing.T) {
	for part := range numParts {
		var other Parts
		other[part] = 1
		require.Equal(t, []Part{part}, Differences(New(Counter, &Parts{}), New(Counter, &other)))
	}
}

func FuzzList(f *testing.F) {
	batch := []model.Series{{Points: make([]model.Point, 1)}, {Points: make([]model.Point, 1), Histograms: make([]model.Histogram, 2)}, {}}
	f.Add((&List{Series: []Stream{{5, 0}, {Variant(Several), 0}, {5, 9}}, Mixed: map[int][]Stream{1: {{6, 1}, {7, 0}, {6, 2}}}}).Append(nil, 0, 3))
	f.Add((&List{Series: []Stream{{5, 1}, {5, 1}, {5, 1}}}).Append(nil, 0, 3))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second List
		if first.Decode(data, batch) == nil {
			require.NoError(t, second.Decode(first.Append(nil, 0, len(batch)), batch))
			require.Equal(t, first.Series, second.Series)
			require.Equal(t, first.Mixed[1], second.Mixed[1])
		}
	})
}
