package plan

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"
)

func TestTheDecidingBucketsGiveTheQuantileOfAll(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	of := func(choices ...float64) float64 { return choices[random.IntN(len(choices))] }
	fewer := 0
	for range 20_000 {
		var all promql.Buckets
		bound, count := of(-2, 0, 0.1), of(0, 0, 0, 1, -1, 1e-320)
		for range random.IntN(9) {
			all = append(all, promql.Bucket{UpperBound: bound, Count: count})
			bound, count = bound+random.Float64(), count+of(0, 1, random.Float64())
			if random.IntN(10) == 0 {
				last := all[len(all)-1]
				bound, count = of(bound, last.UpperBound), of(last.Count*(1+1e-13), last.Count/2, math.NaN(), math.Inf(1), 1e308)
			}
		}
		all = append(all, promql.Bucket{UpperBound: of(math.Inf(1), math.Inf(1), bound), Count: count})
		q := of(0, 0.5, 0.99, 1, random.Float64())
		some := deciding(q, slices.Clone(all))
		fewer += min(1, len(all)-len(some))
		got, gotForced, _, _, _, _ := promql.BucketQuantile(q, some)
		want, wantForced, _, _, _, _ := promql.BucketQuantile(q, slices.Clone(all))
		require.Equal(t, math.Float64bits(want), math.Float64bits(got), "%v of %v", q, all)
		require.Equal(t, wantForced, gotForced)
	}
	require.Greater(t, fewer, 5000)
}
