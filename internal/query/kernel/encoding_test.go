package kernel

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAColumnComesBackAndHasEachLongRunOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		var column []float64
		floats, runs := 0, 1+random.IntN(7)
		for run := range runs {
			n := 1 + random.IntN(12)
			column = append(column, slices.Repeat([]float64{float64(run % 2)}, n)...)
			if floats++; n < 8 {
				floats += n - 1
			}
		}
		encoded, decoded := Row{Values: column}.Encode(), make([]float64, len(column))
		encoded.Decode(decoded)
		require.Equal(t, column, decoded)
		require.Equal(t, floats, len(encoded.Column)/8, column)
	}
}
