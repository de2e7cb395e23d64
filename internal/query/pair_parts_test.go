package query_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/tenant"
)

// copyInParts reads the metric n in parts that end at some seconds, and returns each host's points but for stale markers.
func (p pairedNode) copyInParts(ends ...float64) map[string][]promql.FPoint {
	selectors, err := query.ParseSelectors([]string{"n"})
	require.NoError(p.t, err)
	copied, from := map[string][]promql.FPoint{}, int64(0)
	for _, end := range ends {
		part := query.Selection{Matchers: selectors[0], MinT: from, MaxT: afterEpoch(end), Adjoins: true}
		_, err := p.Nodes[0].Points(p.t.Context(), "t", []query.Selection{part}, query.Options{}, func(_ context.Context, selected [][]storage.Series, _ func(int64) error) error {
			for _, s := range selected[0] {
				for it, host := s.Iterator(nil), s.Labels().Get("host"); it.Next() == chunkenc.ValFloat; {
					if t, v := it.At(); !value.IsStaleNaN(v) {
						copied[host] = append(copied[host], promql.FPoint{T: t, F: v})
					}
				}
			}
			return nil
		})
		require.NoError(p.t, err)
		from = part.MaxT + 1
	}
	return copied
}

func TestACopyInPartsHasEachScrapeOfAPairOnceWhereverItIsCut(t *testing.T) {
	const hosts = 30
	for seed, interval := range []float64{1, 15, 60, 300, 900} {
		p, r := newPairedNode(t), rand.New(rand.NewPCG(1456, uint64(seed)))
		if seed%2 == 1 {
			p.Reshard("t", tenant.Span{From: afterEpoch(40 * interval), ShardSize: 16})
		}
		for host := range hosts {
			p.sendHistory(r, fmt.Sprint(host), interval, float64(host%2)*(r.Float64()-0.5)*0.9*interval)
		}
		p.send("n", "single", "", risingCounter, scrapeTimes(interval, 0, (scrapesOfAHistory-0.5)*interval)...)
		p.send("n", "healthy", p.preferred, risingCounter, scrapeTimes(interval, 0, (scrapesOfAHistory-0.5)*interval)...)
		p.send("n", "healthy", p.other, risingCounter, scrapeTimes(interval, 0.7*interval, scrapesOfAHistory*interval)...)
		end := 2 * scrapesOfAHistory * interval
		whole := p.copyInParts(end)
		require.Equal(t, whole["single"], whole["healthy"], "a healthy pair has its preferred half's points")
		for host, points := range whole {
			require.Len(t, points, scrapesOfAHistory, "the scrapes of %s, every %v s", host, interval)
			require.True(t, slices.IsSortedFunc(points, func(a, b promql.FPoint) int { return int(1000 * (a.F - b.F)) }), "the counter of %s falls", host)
		}
		ends := []float64{end}
		for range 60 {
			ends = append(ends, r.Float64()*scrapesOfAHistory*interval)
		}
		slices.Sort(ends)
		require.Equal(t, whole, p.copyInParts(ends...), "every %v s", interval)
	}
}

func TestACopyInPartsHasEveryPointThatATargetHasStamped(t *testing.T) {
	p, r := newPairedNode(t), rand.New(rand.NewPCG(1456, 9))
	times := scrapeTimes(15, 0, 1500)
	for i := range times {
		times[i] += 12 * r.Float64()
	}
	p.send("n", "h", p.preferred, risingCounter, slices.Delete(slices.Clone(times), 40, 50)...)
	p.send("n", "h", p.other, risingCounter, slices.Delete(slices.Clone(times), 60, 70)...)
	require.Len(t, p.copyInParts(500, 700, 2000)["h"], len(times))
}
