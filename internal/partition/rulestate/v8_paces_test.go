package rulestate

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPacesKnowTheWindowsThatAGroupHasHad(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		var paces Paces
		var windows []int64
		var last int64
		for range 30 {
			pace := Pace{After: last, First: last + 1 + random.Int64N(4), Interval: 2 + random.Int64N(3)}
			paces = paces.With(pace)
			for i := range random.Int64N(3) {
				last = pace.First + i*pace.Interval
				windows = append(windows, last)
			}
		}
		require.LessOrEqual(t, len(paces), maxPaces)
		for after := range last {
			next, _ := slices.BinarySearch(windows, after+1)
			had, known := paces.HadWindow(after, after+3)
			require.Equal(t, after >= paces[0].After, known)
			require.Equal(t, known && windows[next] < after+3, had)
		}
	}
}
