package usage

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/partition/usage/usagepb"
)

func apply(t *testing.T, s *Store, meter, sequence, generation uint64, deleted map[string]uint64) {
	entry, err := proto.Marshal(&usagepb.Report{
		Id:     &usagepb.ReportID{Meter: meter, Sequence: sequence},
		Counts: []*usagepb.Counts{Counts{Points: 10}.message("a", generation)},
	})
	require.NoError(t, err)
	require.NoError(t, s.Apply(entry, deleted))
}

func TestAReportCountsOnceHoweverLateItIsRepeated(t *testing.T) {
	var s, restored Store
	apply(t, &s, 1, 1, 0, nil)
	apply(t, &s, 1, 1, 0, nil)
	apply(t, &s, 2, 1, 0, nil)
	apply(t, &s, 1, 2, 0, nil)
	require.NoError(t, restored.Restore(s.Snapshot()))
	apply(t, &restored, 1, 1, 0, nil)
	apply(t, &restored, 2, 1, 0, nil)
	require.EqualValues(t, 30, restored.totals["a"].Points)
}

func TestALaterTenantOfTheSameNameStartsFromZero(t *testing.T) {
	var s Store
	apply(t, &s, 1, 1, 0, nil)
	s.DeleteTenant("a")
	deleted := map[string]uint64{"a": 7}
	apply(t, &s, 1, 2, 0, deleted)
	apply(t, &s, 1, 3, 7, deleted)
	require.EqualValues(t, 10, s.totals["a"].Points)
}

func TestRestartsDoNotGrowTheSnapshotForEver(t *testing.T) {
	var s Store
	for meter := range uint64(3 * maxMeters) {
		apply(t, &s, meter, 1, 0, nil)
	}
	require.Less(t, len(s.Snapshot()), 20*maxMeters)
}

func applyReport(t *testing.T, s *Store, report *usagepb.Report) {
	entry, err := proto.Marshal(report)
	require.NoError(t, err)
	require.NoError(t, s.Apply(entry, nil))
}

func usedBetween(t *testing.T, s *Store, from, to Hour) (used Used) {
	for _, h := range s.between(from, to).Histories {
		require.NoError(t, eachRow(h.Rows, func(_ int, r row) { used = Used{r.Figures, from < Hour(h.ShortBefore)} }))
	}
	return used
}

// The oracle keeps every hour for ever. Reports come twice, from a node that is behind, and across snapshots.
func TestARangeHasWhatItsHoursWereToldForAsLongAsTheyAreKept(t *testing.T) {
	const byHour, byDay = Hour(KeptByHour / time.Hour), Hour(KeptByDay / time.Hour)
	random, s, oracle := rand.New(rand.NewPCG(1, 2)), new(Store), map[Hour]Figures{}
	now, latest := Hour(500_000), Hour(0)
	for sequence := range uint64(6000) {
		now += Hour(random.IntN(2))
		hour := now - Hour(random.IntN(2))
		counts := &usagepb.Counts{Tenant: "a", Points: random.Uint64N(1e9), ActiveSeries: random.Uint64N(5000), RuleMicroseconds: random.Uint64N(1e8)}
		for range 1 + random.IntN(2) {
			applyReport(t, s, &usagepb.Report{
				Id: &usagepb.ReportID{Sequence: sequence + 1}, Counts: []*usagepb.Counts{counts},
				Hour: uint64(hour), MergeBefore: uint64((hour - byHour).Day()), ForgetBefore: uint64((hour - byDay).Day()),
			})
		}
		latest = max(latest, hour)
		f := oracle[latest]
		f.Add(figuresOf(counts))
		f.SeriesHours = f.PeakSeries
		oracle[latest] = f
		if random.IntN(50) > 0 {
			continue
		}
		snapshot := s.Snapshot()
		s = new(Store)
		require.NoError(t, s.Restore(snapshot))
		require.Less(t, len(snapshot), 12<<10)
		for _, from := range []Hour{now - Hour(random.IntN(int(byHour))), (now - Hour(random.IntN(int(byDay)))).Day()} {
			to := max(from+Hour(random.IntN(900)), now-byHour)
			var want Figures
			for h := from; h < to; h++ {
				want.Add(oracle[h])
			}
			require.Equal(t, Used{Figures: want}, usedBetween(t, s, from, to))
		}
	}
	require.Zero(t, usedBetween(t, s, 0, (now-byDay-48).Day()))
}

func TestARangeThatBeginsBeforeHoursWereKeptIsShort(t *testing.T) {
	var s Store
	apply(t, &s, 1, 1, 0, nil)
	var ofV10 usagepb.Totals
	require.NoError(t, proto.Unmarshal(s.Snapshot(), &ofV10))
	require.Empty(t, ofV10.Histories, "the last release must be able to read it")
	require.True(t, usedBetween(t, &s, 90, 110).Short)
	applyReport(t, &s, &usagepb.Report{Id: &usagepb.ReportID{Meter: 2, Sequence: 1}, Hour: 100})
	require.True(t, usedBetween(t, &s, 100, 110).Short)
	require.False(t, usedBetween(t, &s, 101, 110).Short)
}
