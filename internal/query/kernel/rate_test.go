package kernel

import (
	"math/rand/v2"
	"testing"
)

func TestShortSecondsHasTheBitsOfADivision(t *testing.T) {
	for i := range int64(1 << 21) {
		for _, millis := range []int64{i, maxShortMillis - i, rand.Int64N(maxShortMillis)} {
			if got, want := shortSeconds(millis), seconds(millis); got != want {
				t.Fatalf("%d ms: want %v, got %v", millis, want, got)
			}
		}
	}
}
