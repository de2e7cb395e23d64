package shard

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSamplesTellHowMuchSetsOverlap(t *testing.T) {
	of := func(from, to int) (s Sketch) {
		for i := from; i < to; i++ {
			s.add([]byte(strconv.Itoa(i)))
		}
		return s
	}
	require.Equal(t, 1.0, Distinct([]Sketch{of(0, 5000), of(5000, 6000), nil}))
	require.Equal(t, 0.5, Distinct([]Sketch{of(0, 5000), of(0, 5000)}))
	require.Equal(t, 0.75, Distinct([]Sketch{of(0, 100), of(50, 150)}))
	require.InEpsilon(t, 0.75, Distinct([]Sketch{of(0, 10_000), of(5000, 15_000)}), 0.1)
}
