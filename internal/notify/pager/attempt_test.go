package pager

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
)

func TestAnAttemptThatOutlastsItsLeaseAsksTheLogAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		leads, pause := true, time.Duration(0)
		l := &lease{clock: clock.System(), confirm: func() bool {
			time.Sleep(pause)
			return leads
		}}
		require.True(t, l.renew())
		time.Sleep(time.Minute)
		require.True(t, l.holds())

		leads = false
		time.Sleep(leaseTime)
		require.False(t, l.holds())

		leads, pause = true, leaseTime
		require.False(t, l.holds(), "the node was paused after the log had answered")
	})
}
