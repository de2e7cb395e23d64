package courier

import (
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
