package heartbeat_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

func TestAClusterThatStartsAheadWaitsForASenderThatWritesSeldom(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 4)
		c.sendToAll(c.nodes, 30*sec)
		c.stopAll(5*sec, time.Hour)
		c.keepTrueTime(t, c.nodes, 4*time.Minute, 20*time.Minute, func() {})
	})
}

func TestAStepForwardsExpiresNoPointEarly(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1)
		c.sendToAll(c.nodes, 30*sec)
		c.stopAll(sec, 14*time.Minute)
		c.nodes[0].send(14*time.Minute, time.Minute)
		require.WithinDuration(t, time.Now(), c.nodes[0].sureTime(), 5*sec, "points expire early")
	})
}

func TestAClusterThatStartsAheadMarksQueriesThatMissItsSenders(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 4)
		c.sendToAll(c.nodes, 30*sec)
		c.stopAll(5*sec, time.Hour)
		c.keepTrueTime(t, c.nodes, time.Minute, 4*time.Minute, func() {})
		require.Error(t, c.nodes[0].checkPresent(), "the empty answer is complete")
	})
}

func TestTheFirstQueriesAfterALeapAreMarkedIfTheyCouldMissTheSenders(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		bubble.Test(t, func(t *testing.T) {
			c := newCluster(t, nodes, 4)
			c.sendToAll(c.nodes, 30*sec)
			c.stopAll(5*sec, 2*time.Hour)
			c.keepTrueTime(t, c.nodes[:1], 10*sec, time.Minute, func() {
				require.Error(t, c.nodes[nodes-1].checkPresent(), "the empty answer is complete")
			})
		})
	}
}

func TestAShortStopMarksNoInstantSelectorThoughNoSenderReturns(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 4)
		c.sendToAll(c.nodes, 30*sec)
		c.stopAll(90*sec, 0)
		for range 30 {
			c.run(10 * sec)
			require.NoError(t, c.nodes[0].checkPresent())
		}
	})
}

func TestQueriesStayMarkedWhileAClusterIsAheadOfItsSenders(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		for _, restarts := range []int{1, 2} {
			t.Run(fmt.Sprint(nodes, " nodes and ", restarts, " restarts"), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					c := newCluster(t, nodes, 4)
					c.sendToAll(c.nodes, 30*sec)
					for left := restarts; left > 0; left-- {
						c.stopAll(5*sec, time.Hour)
						c.keepTrueTime(t, c.nodes[:1], time.Minute, 3*time.Minute, func() {})
						c.keepTrueTime(t, c.nodes[:1], time.Minute, 12*time.Minute, func() {
							if left == 1 {
								require.ErrorContains(t, c.nodes[nodes-1].checkPresent(), "ahead of their senders'", "the empty answer is complete")
							}
						})
					}
				})
			})
		}
	}
}

// An agent on the node's machine sends a scrape from before the restart, and then ones by the wrong clock.
func TestAnAgentThatLeapsWithTheNodeDoesNotConfirmTheDateForOtherTenants(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 4)
		c.sendToAll(c.nodes, 30*sec)
		c.stopAll(5*sec, time.Hour)
		c.run(10 * sec)
		c.nodes[0].offerAs("ops", "", -30*sec)
		c.keepTrueTime(t, c.nodes, time.Minute, 5*time.Minute, func() { c.nodes[0].offerAs("ops", "", time.Hour) })
	})
}
