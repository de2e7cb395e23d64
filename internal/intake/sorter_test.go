package intake

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

func TestSortingAgreesWithAMap(t *testing.T) {
	rng, hasher := rand.New(rand.NewPCG(1, 2)), model.NewHasher(1, "team")
	spans := []tenant.Span{tenant.FirstSpan(2), {From: 30, ShardSize: 8}, {From: 60, ShardSize: 512}}
	var s sorter
	for range 2000 {
		layout := tenant.NewLayout("team", rng.Uint64(), 512, spans[:1+rng.IntN(3)]...)
		want, got := map[string]model.Series{}, map[string]model.Series{}
		batch := make([]model.Series, rng.IntN(30))
		for i := range batch {
			labels := model.FromStrings("__name__", fmt.Sprint("m", rng.IntN(20)))
			batch[i].Labels = labels
			for range rng.IntN(4) {
				at := rng.Int64N(100)
				key := fmt.Sprint(layout.Route(hasher.ID(labels), at), labels)
				into := want[key]
				if point := (model.Point{T: at, V: rng.Float64()}); point.V < 0.8 {
					batch[i].Points, into.Points = append(batch[i].Points, point), append(into.Points, point)
				} else {
					h := model.Histogram{T: at, Data: []byte{byte(i)}}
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
				got[fmt.Sprint(p, one.Labels)] = model.Series{Points: append([]model.Point(nil), one.Points...), Histograms: append([]model.Histogram(nil), one.Histograms...)}
			}
		}
		require.Len(t, s.sorted, len(want))
		require.Equal(t, want, got)
	}
}

func agentBatch() (batch []model.Series) {
	for i := range 60 {
		labels := model.FromStrings("__name__", "http_request_duration_seconds_bucket", "host", "host-004217", "le", fmt.Sprint(i), "region", "eu-west-1", "service", "checkout")
		batch = append(batch, model.Series{Labels: labels, Points: []model.Point{{T: 1_800_000_000_000, V: float64(i)}}})
	}
	return batch
}

func TestMakingBatchesAllocatesNothingOnceWarm(t *testing.T) {
	var job write
	team, batch := tenant.New("team", onEightPartitions(), 1, 512), agentBatch()
	require.Zero(t, testing.AllocsPerRun(100, func() {
		job.sort(model.NewHasher(1, team.ID), team.Layout, batch)
		job.begin(team)
	}))
	require.Len(t, job.outgoing, 2)
}

func BenchmarkMakingBatches(b *testing.B) {
	var job write
	team, batch := tenant.New("team", onEightPartitions(), 1, 512), agentBatch()
	for b.Loop() {
		job.sort(model.NewHasher(1, team.ID), team.Layout, batch)
		job.begin(team)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(batch)), "ns/point")
}

func onEightPartitions() tenant.Settings {
	s := tenant.Defaults()
	s.Partitions = 8
	return s
}
