package tenant

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoShortRecordLosesItsMarkForLackOfRoom(t *testing.T) {
	for _, metrics := range []int{3, 200} {
		random := rand.New(rand.NewPCG(1, 1))
		var kept, all ShortRecords
		for range 300 {
			from := random.Int64N(1_000_000)
			all = append(all, ShortRecord{Metric: fmt.Sprint("m", random.IntN(metrics)), From: from, To: from + random.Int64N(100)})
			kept = kept.With(all[len(all)-1:])
			require.LessOrEqual(t, len(kept), maxShortRecords)
			for _, r := range all {
				require.True(t, kept.Cover(r), r)
			}
		}
		require.False(t, kept.Cover(ShortRecord{Metric: "m0", From: 2_000_000, To: 2_000_000}))
	}
}
