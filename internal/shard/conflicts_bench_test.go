package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/tally"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// BenchmarkReadBack appends scrapes of 50 series each, either once or with a retry that is read back.
func BenchmarkReadBack(b *testing.B) {
	const series, perScrape = 100_000, 50
	for _, tries := range []int{1, 2} {
		b.Run(fmt.Sprint("tries=", tries), func(b *testing.B) {
			sh := openShard(b, New(Config{}), 0, vfstest.NewMemory(), nil)
			all := make([]model.Series, series)
			for i := range all {
				all[i] = point("t", start, float64(i), "__name__", "up", "n", fmt.Sprint(i))
			}
			sh.Append("t", Origin{At: start}, all)
			for n := 0; b.Loop(); n++ {
				scrape := all[n*perScrape%series:][:perScrape]
				for i := range scrape {
					scrape[i].Points[0].T += 15_000
				}
				for range tries {
					if _, overlapping := sh.AppendBySerial("t", Origin{At: start}, scrape, nil); len(overlapping) > 0 {
						_, err := sh.ReadBack(b.Context(), "t", scrape, overlapping)
						require.NoError(b, err)
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*perScrape), "ns/point")
		})
	}
}

// BenchmarkSealedDeltas reads an hour of deltas that were stored as numbers or as tallies. Half of them are 0.
func BenchmarkSealedDeltas(b *testing.B) {
	const series, exports = 1000, 360
	for _, tallies := range []bool{false, true} {
		b.Run(fmt.Sprint("tallies=", tallies), func(b *testing.B) {
			blocks, dir := newBlockStore(b, vfstest.NewMemory(), nil)
			sh, random := openShard(b, New(Config{Blocks: blocks}), 0, dir, nil), rand.New(rand.NewPCG(1, 2))
			origin := tally.Origin{Time: uint64(start-10_000) * 1e6}
			for export := range uint64(exports) {
				origin = tally.Origin{Start: origin.Time, Time: uint64(start)*1e6 + export*10e9 + random.Uint64N(3e6)}
				at := int64(origin.Time / 1e6)
				for i := range series {
					metric, v := fmt.Sprint("m", i), float64(random.IntN(2)*random.IntN(100))
					s := delta(metric, at, v)
					if tallies {
						s = tallied(metric, at, tally.AppendNumber(nil, v, origin))
					}
					sh.Append("t", Origin{At: at}, []model.Series{s})
				}
			}
			compactNow(b, sh, start+2*exports*10_000)
			set, err := sh.store.Select(b.Context(), everything("t"), bounded)
			require.NoError(b, err)
			defer set.Close()
			var samples Samples
			for n := 0; b.Loop(); n++ {
				require.NoError(b, set.Read(b.Context(), n%series, &samples))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*exports), "ns/point")
			b.ReportMetric(float64(sh.Usage()["t"].Bytes)/(series*exports), "bytes/point")
		})
	}
}
