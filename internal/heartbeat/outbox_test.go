package heartbeat_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A crowd is a cluster whose first node has a request waiting for each of many tenants, and so a hold.
type crowd struct {
	*cluster
	busy    *node
	tenants []*tenant.Tenant
	waiting []heartbeat.Request
	since   int64
}

func newCrowd(t *testing.T, size int, prepare ...func(*cluster)) *crowd {
	c := &crowd{cluster: newCluster(t, 3, 16, prepare...)}
	c.run(time.Minute)
	c.busy, c.since = c.nodes[0], time.Now().UnixMilli()
	for i := range size {
		team := c.tenant(fmt.Sprint("team", i), func(s *tenant.Settings) { s.Partitions = 1 })
		c.tenants, c.waiting = append(c.tenants, team), append(c.waiting, c.busy.sender.Begin(team, "agent"))
	}
	c.run(7 * sec)
	return c
}

func (c *crowd) bytesInASecond() int {
	before := c.sent
	c.run(sec)
	return c.sent - before
}

func (c *crowd) longestLag() (lag time.Duration) {
	for _, p := range c.partitions {
		lag = max(lag, time.Since(time.UnixMilli(p.state.Clock())))
	}
	return lag
}

func (c *crowd) allAwaitTheIntake() bool {
	for _, p := range c.partitions {
		if in, _ := p.state.Intake(c.busy.id); in.Away {
			return false
		}
	}
	return c.busy.sender.Ready()
}

func TestAnOverloadedIntakeSpreadsACrowdsHoldsAndLosesNone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCrowd(t, 3200)
		whole := c.bytesInASecond()
		c.busy.overloaded.Store(true)
		c.run(3 * sec)
		refused, refusedAt := c.tenant("refused", nil), time.Now().UnixMilli()
		c.busy.sender.Begin(refused, "agent").Refused("overload", "")
		for range 40 {
			require.Less(t, c.bytesInASecond(), whole/4)
			require.True(t, c.allAwaitTheIntake())
			require.Less(t, c.longestLag(), 20*sec)
			require.Less(t, c.partitions[refused.Layout.First()].state.Mark(refused), refusedAt)
		}
		for _, team := range c.tenants {
			require.Less(t, c.partitions[team.Layout.First()].state.Mark(team), c.since)
		}
		require.Greater(t, c.partitions[15].state.Mark(c.tenant("bystander", nil)), refusedAt)

		c.busy.overloaded.Store(false)
		for _, r := range c.waiting {
			r.Accepted()
		}
		c.run(12 * sec)
		require.Less(t, c.longestLag(), 2*sec)
	})
}

func TestAnIntakeThatIsLostDuringTheStagesIsAwaitedAgainAtOnce(t *testing.T) {
	for _, cutFor := range []time.Duration{5 * sec, 12 * sec} {
		bubble.Test(t, func(t *testing.T) {
			c := newCrowd(t, 10_000)
			c.busy.overloaded.Store(true)
			c.run(2 * sec)
			c.busy.isolate(true)
			c.run(cutFor)
			require.False(t, c.allAwaitTheIntake())
			c.busy.isolate(false)
			c.run(5 * sec)
			require.True(t, c.allAwaitTheIntake(), "after a cut of %v", cutFor)
			c.run(45 * sec)
			for _, team := range c.tenants {
				require.Less(t, c.partitions[team.Layout.First()].state.Mark(team), c.since)
			}
		})
	}
}

func TestOnlyALargeHeartbeatOfAnOverloadedIntakeIsSentInStages(t *testing.T) {
	for name, test := range map[string]struct {
		holds      int
		overloaded bool
	}{
		"few holds": {900, true}, "idle processors": {3200, false},
	} {
		bubble.Test(t, func(t *testing.T) {
			c := newCrowd(t, test.holds, func(*cluster) {})
			c.busy.overloaded.Store(test.overloaded)
			c.run(5 * sec)
			require.Less(t, c.longestLag(), 2*sec, name)
		})
	}
}
