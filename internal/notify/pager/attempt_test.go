package pager

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
	"github.com/harborlight/tidemark/internal/notify/pager/plan"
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

func TestReceiversThatHangLeaveAPlaceForOneThatIsWell(t *testing.T) {
	taken, hanging := places{}, make([]amconfig.Integration, 40)
	for i := range hanging {
		for _, p := range []place{{&hanging[i], false}, {&hanging[i], true}} {
			for taken.hasRoomFor(p) {
				taken.take(p)
			}
		}
	}
	require.True(t, taken.hasRoomFor(place{new(amconfig.Integration), false}))
	require.LessOrEqual(t, taken[place{}]+taken[place{nil, true}], 3*plan.MaxTenantAttempts)
}

func TestAnEditEndsAnAttemptThatHangs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, began := newRunner(&Service{cfg: Config{Clock: heartbeat.NewNodeTime(clock.System())}}, nil, "t"), time.Now()
		ended := make(chan time.Duration, 1)
		r.underWay[1] = &running{began: r.cfg.Clock.Mono(), giveUp: func() { ended <- time.Since(began) }}
		time.Sleep(time.Second)
		r.hastenAttempts()
		require.Equal(t, plan.LeastTimeout, <-ended)
	})
}
