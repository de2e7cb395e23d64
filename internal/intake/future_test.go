package intake_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/tenant"
)

func TestASenderWithAFastClockIsAwaitedWhileNobodyConfirmsTheDate(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		early := hosts("up", 0, 5, time.Now().Add(10*time.Minute+20*time.Second), 1)
		for range 2 {
			c.post("team", early).is(t, 503, "clock_ahead: its points are too far in the future")
			require.Contains(t, c.holds("team"), "clock_ahead")
		}
		time.Sleep(20 * time.Second)
		c.post("team", early).is(t, 204, "")
		time.Sleep(2 * time.Minute)
		require.Empty(t, c.holds("team"))
	})
}

func TestAFastAgentDoesNotStopTheQueueThatItShares(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		early := hosts("early", 0, 1, time.Now().Add(time.Hour), 9)
		c.post("team", hosts("up", 0, 5, time.Now(), 1)).is(t, 204, "")
		c.post("team", early).is(t, 400, "too far in the future")
		require.Empty(t, c.holds("team"))

		backlog := hosts("up", 0, 5, time.Now().Add(-time.Hour), 1)
		c.post("late", backlog, early).is(t, 400, "too far in the future")
		c.post("late", early).is(t, 400, "too far in the future")
		c.expect("late", 5, 1)
	})
}

func TestAFastAgentOfSeveralTenantsDoesNotStopItsRelay(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.post("team", hosts("up", 0, 5, time.Now(), 1)).is(t, 204, "")
		for _, id := range []string{"b", "c", "d"} {
			c.post(id, hosts("early", 0, 1, time.Now().Add(time.Hour), 9)).is(t, 400, "too far in the future")
		}
	})
}

// A relay has one queue, which a fast agent's batch heads as the node first hears of it.
func TestTheHostsBehindAFastAgentsBatchGetThroughOrAreAwaited(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		early := hosts("early", 0, 1, time.Now().Add(24*time.Hour), 9)
		for range 20 {
			if c.post("team", early).Code != 503 || c.holds("team") != "" {
				return
			}
		}
		require.Fail(t, "the relay has stood for a minute, and its hosts can page")
	})
}

func TestAnotherTenantsSenderConfirmsTheDate(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.post("other", hosts("up", 0, 1, time.Now(), 1)).is(t, 204, "")
		c.post("team", hosts("early", 0, 1, time.Now().Add(time.Hour), 9)).is(t, 400, "too far in the future")
		require.Empty(t, c.holds("team"))
	})
}

// holdsAfterAJump has a tenant's only agent scrape 100 hosts, pause, and go on with a clock that is an hour ahead.
// The cluster's other tenants have right clocks.
func (c *cluster) holdsAfterAJump(pause time.Duration, others ...string) string {
	scrape := func(ahead time.Duration) {
		for range 48 {
			c.post("team", hosts("up", 0, 100, time.Now().Add(ahead), 1))
			for _, other := range others {
				c.post(other, hosts("up", 0, 1, time.Now(), 1))
			}
			time.Sleep(5 * time.Second)
		}
	}
	scrape(0)
	time.Sleep(pause)
	scrape(time.Hour)
	return c.holds("team")
}

func TestAnAgentWhoseClockJumpsAheadWithholdsNoAlert(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) { require.Empty(t, c.holdsAfterAJump(0, "other")) })
	simulate(t, func(t *testing.T, c *cluster) { require.Empty(t, c.holdsAfterAJump(3*time.Minute, "other")) })
}

// A node whose clock has stood still gets the same requests.
func TestAJumpOfTheClustersOnlySenderIsAwaited(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) { require.Contains(t, c.holdsAfterAJump(0), "clock_ahead") })
}

func TestAnAgentThatComesBackWithAFastClockIsNotCalledSilent(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		require.Regexp(t, "^$|clock", c.holdsAfterAJump(3*time.Minute), "it is called silent")
	})
}

// The cluster's only right sender is heard too seldom to keep the date confirmed.
func TestAFastAgentHoldsItsTenantOnlyBetweenTheRequestsOfARareSender(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const every = 5 * time.Minute
		team := c.configure("team", func(*tenant.Settings) {})
		var worst time.Duration
		for at := time.Duration(0); at < 6*every; at += 10 * time.Second {
			if at%every == 0 {
				c.post("other", hosts("up", 0, 1, time.Now(), 1)).is(t, 204, "")
			}
			c.post("team", hosts("up", 0, 1, time.Now().Add(time.Hour), 1))
			time.Sleep(10 * time.Second)
			if at > every {
				worst = max(worst, time.Since(time.UnixMilli(c.mark(team))))
			}
		}
		require.Less(t, worst, every)
	})
}
