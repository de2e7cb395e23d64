package courier

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheBeatIsLongWhileItGoesToManyLeaders(t *testing.T) {
	var tempo tempo
	after := func(messages int, at time.Duration) time.Duration {
		tempo.sent(messages, at)
		return tempo.untilBeat(time.Unix(0, 0), at)
	}
	require.Equal(t, beat, after(broadMessages-1, 0))
	require.Equal(t, crowdedBeat, after(wideMessages-1, beat))
	require.Equal(t, wideBeat, after(wideMessages, wideBeat))
	for i := range time.Duration(10) {
		require.Equal(t, wideBeat, after(wideMessages*3/4, (i+2)*wideBeat))
	}
	require.Equal(t, beat, after(broadMessages-1, 20*wideBeat))
}

func TestShipmentsThatComeAtRandomAreBackOnTheBeatWithinSeconds(t *testing.T) {
	for _, rate := range []float64{50, 200, 500} {
		const settling, span = 10 * time.Second, 10 * time.Minute
		tempo, rng := tempo{score: topScore, eagerUntil: time.Second}, rand.New(rand.NewPCG(1, 2))
		var nextBeat time.Duration
		early := 0
		for now := time.Duration(0); now < span; now += time.Duration(rng.ExpFloat64() / rate * float64(time.Second)) {
			wall := time.Unix(0, int64(now))
			if now >= nextBeat {
				tempo.sent(1, now)
				nextBeat = now + tempo.untilBeat(wall, now)
			}
			if tempo.departs(wall, now, 2) && now > settling {
				early++
			}
		}
		require.Less(t, float64(early), rate*span.Seconds()/100, "at %v a second", rate)
	}
}
