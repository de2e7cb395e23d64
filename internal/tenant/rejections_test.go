package tenant

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRejectionsStayBoundedAndForgetNoLoss(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var all Rejections
	var noted []Rejection
	for range 300 {
		from := random.Int64N(100_000)
		r := Rejection{From: from, Until: from + random.Int64N(500),
			Metrics: []string{fmt.Sprint("requests_", random.IntN(400))}}
		r.Recorded = []string{r.Metrics[0] + ":sum"}
		all, noted = all.With(r), append(noted, r)
		require.LessOrEqual(t, len(all), maxRejections)
		require.LessOrEqual(t, all[0].NameBytes(), maxRejectionBytes)
		for _, r := range noted {
			if all.Affecting(r.Metrics[0], r.From, r.From) == nil ||
				all.Affecting(r.Recorded[0], r.Until, r.Until) == nil {
				t.Fatalf("%v lack %v", all, r)
			}
		}
	}
	require.True(t, all[0].OfAnyMetric(), "the names never overflowed, so this test shows too little")
}

func TestARejectionAffectsOnlyItsMetricsAndTimes(t *testing.T) {
	all := Rejections{}.With(Rejection{From: 10, Until: 20, Metrics: []string{"a"}})
	require.NotNil(t, all.Affecting("", 0, 10))
	require.Nil(t, all.Affecting("b", 0, 30))
	require.Nil(t, all.Affecting("a", 21, 30))
	require.Nil(t, all.Affecting("a", 0, 9))
}
