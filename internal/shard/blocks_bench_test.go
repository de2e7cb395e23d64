package shard

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/shard/diskindex"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// benchmarkBlocks gives the size of the node's blocks, and times the searches of their indexes that find series which have left
// memory. A node's first blocks are shorter than an hour, so the others are also reported by themselves.
func (n *node) benchmarkBlocks(b *testing.B) {
	var tables []*table.Table
	bytes, points := map[bool]float64{}, map[bool]float64{}
	for p := 0; p < len(n.shards); p += 2 {
		for _, block := range n.shards[p].served.blocks {
			t, err := block.open()
			require.NoError(b, err)
			tables = append(tables, t)
			isWhole := block.MaxT-block.MinT > 55*minute
			bytes[isWhole] += float64(block.Size)
			for _, share := range block.Tenants {
				points[isWhole] += float64(share.Points)
			}
		}
	}
	b.Run("size", func(b *testing.B) {
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(bytes[true]/points[true], "hourly-B/point")
		b.ReportMetric((bytes[true]+bytes[false])/(points[true]+points[false]), "all-B/point")
	})
	host := n.fleet.Tenants[0].Hosts[0]
	for _, pairs := range [][]string{{"host", host.Name}, {"service", host.Service.Name}, {"job", "agent"}} {
		matchers := everything("", append(pairs, "__name__", "http_requests_total")...).Matchers
		q := diskindex.Query{During: seriestable.Between(math.MinInt64, math.MaxInt64), Matchers: regex.AppendMatchers(nil, matchers)}
		b.Run("search-"+pairs[0], func(b *testing.B) {
			var search diskindex.Search
			for b.Loop() {
				for _, t := range tables {
					for _, e := range t.Extents() {
						q.Tenant = e.Tenant
						if err := search.Find(b.Context(), t, q, func(diskindex.Series) error { return nil }); err != nil {
							b.Fatal(err)
						}
					}
				}
			}
		})
	}
}
