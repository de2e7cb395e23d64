package courier

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShipmentsThatComeAtRandomKeepToTheBeat(t *testing.T) {
	for _, rate := range []float64{100, 300, 1000} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			const beats, roundTrip = 2000, 3 * time.Millisecond
			var (
				l           lull
				rng         = rand.New(rand.NewPCG(1, 2))
				open, early int
			)
			for now := time.Duration(0); now < beats*beat; {
				open++
				l.arrive(now, open)
				next := now + time.Duration(rng.ExpFloat64()/rate*float64(time.Second))
				leaves := now.Truncate(beat) + beat
				if length, ok := l.length(now); ok && now+length < min(next, leaves) {
					leaves = now + length
					early++
				}
				if now = next; now >= leaves {
					l.leave()
					open = 0
				}
				if now >= leaves+roundTrip {
					l.answer()
				}
			}
			require.Less(t, early, beats/100)
		})
	}
}
