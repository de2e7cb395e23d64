package decimal

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFit(t *testing.T) {
	tenth := 0.1
	for _, c := range []struct {
		v     float64
		scale Scale
		exact bool
	}{
		{0, 0, true}, {1200, 0, true}, {1 << 60, 0, true}, {-3.25, 2, true}, {1.5e-9, 10, true},
		{1798761600.123, 3, true}, {tenth + 0.2, 1, false},
	} {
		scale, ok := Fit(c.v)
		_, exact := scale.Round(c.v)
		require.Equal(t, []any{true, c.scale, c.exact}, []any{ok, scale, exact}, c.v)
	}
	for _, v := range []float64{math.Pi, math.NaN(), math.Inf(-1), math.Copysign(0, -1), 1e300, 1e-300} {
		_, ok := Fit(v)
		require.False(t, ok, v)
	}
}
