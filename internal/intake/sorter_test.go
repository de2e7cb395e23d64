package intake

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/series"
	"github.com/harborlight/tidemark/internal/tenant"
)

func TestSortingAgreesWithAMap(t *testing.T) {
	rng, hasher := rand.New(rand.NewPCG(1, 2)), series.NewHasher(1, "team")
	spans := []tenant.Span{tenant.FirstSpan(2), {From: 30, Width: 8}, {From: 60, Width: 512}}
	var s sorter
	for range 2000 {
		layout := tenant.NewLayout("team", rng.Uint64(), 512, spans[:1+rng.IntN(3)]...)
		want, got := map[string]series.Series{}, map[string]series.Series{}
		batch := make([]series.Series, rng.IntN(30))
		for i := range batch {
			labels := series.FromStrings("__name__", fmt.Sprint("m", rng.IntN(20)))
			batch[i].Labels = labels
			for range rng.IntN(4) {
				at := rng.Int64N(100)
				key := fmt.Sprint(layout.Route(hasher.ID(labels), at), labels)
				into := want[key]
				if point := (series.Point{T: at, V: rng.Float64()}); point.V < 0.8 {
					batch[i].Points, into.Points = append(batch[i].Points, point), append(into.Points, point)
				} else {
					h := series.Histogram{T: at, Data: []byte{byte(i)}}
					batch[i].Histograms, into.Histograms = append(batch[i].Histograms, h), append(into.Histograms, h)
				}
				want[key] = into
			}
		}
		s.sort(hasher, layout, batch)
		next := 0
		for _, p := range s.partitions {
			for ; next < int(s.ends[p]); next++ {
				one := s.sorted[next]
				require.Equal(t, hasher.ID(one.Labels), one.ID)
				got[fmt.Sprint(p, one.Labels)] = series.Series{Points: append([]series.Point(nil), one.Points...), Histograms: append([]series.Histogram(nil), one.Histograms...)}
			}
		}
		require.Len(t, s.sorted, len(want))
		require.Equal(t, want, got)
	}
}

func agentBatch() (batch []series.Series) {
	for i := range 60 {
		labels := series.FromStrings("__name__", "http_request_duration_seconds_bucket", "host", "host-004217", "le", fmt.Sprint(i), "region", "eu-west-1", "service", "checkout")
		batch = append(batch, series.Series{Labels: labels, Points: []series.Point{{T: 1_800_000_000_000, V: float64(i)}}})
	}
	return batch
}

func TestMakingParcelsAllocatesNothingOnceWarm(t *testing.T) {
	var job write
	team, batch := tenant.New("team", tenant.Defaults(), 1, 512), agentBatch()
	require.Zero(t, testing.AllocsPerRun(100, func() {
		job.sort(series.NewHasher(1, team.ID), team.Layout, batch)
		job.begin(team)
	}))
	require.Len(t, job.leaving, 8)
}

func BenchmarkMakingParcels(b *testing.B) {
	var job write
	team, batch := tenant.New("team", tenant.Defaults(), 1, 512), agentBatch()
	for b.Loop() {
		job.sort(series.NewHasher(1, team.ID), team.Layout, batch)
		job.begin(team)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(batch)), "ns/point")
}
