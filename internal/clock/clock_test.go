package clock_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
)

func TestPollsFallOnMultiplesOfTheirInterval(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began := time.Now().Truncate(time.Second)
		time.Sleep(30 * time.Millisecond)
		for _, want := range []time.Duration{200 * time.Millisecond, 400 * time.Millisecond} {
			require.True(t, clock.Poll(t.Context(), 200*time.Millisecond))
			require.Equal(t, want, time.Since(began))
		}
	})
}
