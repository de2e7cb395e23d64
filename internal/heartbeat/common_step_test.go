package heartbeat_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/heartbeat"
)

func (c *cluster) stepAll(to time.Duration) {
	for _, n := range c.nodes {
		n.skew.Store(int64(to))
	}
}

func (c *cluster) requireAllServe(t *testing.T, ahead time.Duration) {
	t.Helper()
	for _, n := range c.nodes {
		require.True(t, n.sender.Ready(), "node %d", n.index)
		require.WithinDuration(t, time.Now().Add(ahead), n.time.Now(), sec, "node %d", n.index)
	}
}

// The nodes are restarted one after another, while the step is on trial.
func TestANodeThatIsRestartedAfterAStepOfAllClocksBecomesReady(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		pass     func(*cluster, time.Duration)
		believed bool
	}{
		"no senders":                   {func(c *cluster, d time.Duration) { c.run(d) }, true},
		"senders that keep their time": {func(c *cluster, d time.Duration) { c.sendToAll(c.nodes, d) }, false},
	} {
		for _, by := range []time.Duration{11 * sec, 95 * sec, 2 * time.Hour, -time.Minute} {
			t.Run(fmt.Sprint(name, ", ", by), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					c := newCluster(t, 3, 8)
					c.sendToAll(c.nodes, 10*sec)
					c.stepAll(by)
					for _, n := range c.nodes {
						n.restart(by)
						c.run(10 * sec)
						c.requireAllServe(t, 0)
						story.pass(c, time.Minute)
					}
					story.pass(c, 7*time.Minute)
					if !story.believed {
						by = 0
					}
					c.requireAllServe(t, by)
				})
			})
		}
	}
}

func TestANodeThatIsRestartedAfterAStepOfAllClocksFollowsItWithTheOthers(t *testing.T) {
	for busy := range 2 {
		bubble.Test(t, func(t *testing.T) {
			c := newCluster(t, 3, 8)
			c.run(10 * sec)
			c.stepAll(time.Minute)
			c.nodes[0].restart(time.Minute)
			c.run(10 * sec)
			c.requireAllServe(t, 0)
			c.nodes[busy].send(time.Minute, 45*sec)
			c.requireAllServe(t, time.Minute)
		})
	}
}

func TestNodesThatStartWithTheSameWrongClockDoNotVouchForEachOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 5, 10)
		c.run(10 * sec)
		c.nodes[0].restart(time.Hour)
		c.nodes[1].restart(time.Hour)
		c.run(time.Minute)
		require.False(t, c.nodes[0].sender.Ready())
		require.False(t, c.nodes[1].sender.Ready())
	})
}

func (n *node) checkPresent() (err error) {
	n.yield(func() {
		if err = n.proposer.CheckPresent(context.Background()); err == nil {
			err = n.marks.CheckSenders(context.Background(), n.tenant("acme", nil), n.time.Timeline())
		}
	})
	const lookback = 5 * time.Minute
	if u, ok := errors.AsType[heartbeat.Unconfirmed](err); ok && !u.ConcernsWindow(lookback) {
		return nil
	}
	return err
}

func TestThePresentIsInDoubtWhileThereArePointsOfAStepThatIsOnTrial(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		bubble.Test(t, func(t *testing.T) {
			c := newCluster(t, nodes, 4)
			c.run(10 * sec)
			inDoubt := func(want bool, when string) {
				for _, n := range c.nodes {
					require.Equal(t, want, n.checkPresent() != nil, "node %d of %d, %s", n.index, nodes, when)
				}
			}
			c.stepAll(11 * sec)
			c.nodes[0].accept(0)
			inDoubt(false, "while no sender has made the step")
			c.nodes[0].accept(11 * sec)
			inDoubt(true, "at once")
			c.nodes[0].send(11*sec, 45*sec)
			inDoubt(false, "once the step is believed")
		})
	}
}

func TestThePresentStaysInDoubtWhenTheIntakeThatTookThePointsIsRestarted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 4)
		c.run(10 * sec)
		c.stepAll(time.Minute)
		c.nodes[0].accept(time.Minute)
		c.nodes[0].restart(time.Minute)
		for passed := range 50 {
			c.run(sec)
			for _, n := range c.nodes {
				if time.Until(n.time.Now()) < 5*sec {
					require.Error(t, n.checkPresent(), "node %d, after %d s", n.index, passed)
				}
			}
		}
		c.run(15 * sec)
		for _, n := range c.nodes {
			require.NoError(t, n.checkPresent(), "node %d, once its time has passed the points", n.index)
		}

		c.stepAll(0)
		c.run(10 * sec)
		c.nodes[0].restart(time.Hour)
		c.run(10 * sec)
		for _, n := range c.nodes {
			require.NoError(t, n.checkPresent(), "node %d, with a single wrong clock", n.index)
		}
	})
}

func TestAStepOfOneClockLeavesThePresentInNoDoubt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 4)
		c.run(10 * sec)
		c.nodes[0].kill()
		c.nodes[2].skew.Store(int64(time.Minute))
		c.nodes[1].accept(time.Minute)
		require.NoError(t, c.nodes[1].checkPresent())
		require.NoError(t, c.nodes[2].checkPresent())
	})
}

// Such a node asks for the time, so it believes the step a little later than the intakes.
func TestANodeWithOnlyTheQueryRoleDoubtsThePresentUntilItHasFollowedAStep(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, 4, withRoles(3), func(c *cluster) {
			for _, p := range c.partitions {
				p.replicas = c.nodes[:3]
			}
		})
		reader := c.nodes[3]
		c.run(15 * sec)
		c.stepAll(time.Minute)
		for passed := step; passed < 45*sec; passed += step {
			c.nodes[0].accept(time.Minute)
			c.run(step)
			behind := time.Until(reader.time.Now()) < 50*sec
			require.Equal(t, behind, reader.checkPresent() != nil, "after %v", passed)
		}
		require.NoError(t, reader.checkPresent())
	})
}
