package heartbeat_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/watermark"
)

func TestAnIntakeWithoutReplicasDoubtsADateThatIsBehindTheLogs(t *testing.T) {
	for name, end := range map[string]func(*cluster){
		"the clocks are set right": func(c *cluster) { c.stepAll(0); c.sendToAll(c.nodes, 3*time.Minute) },
		"the senders agree": func(c *cluster) {
			for range 13 * 60 { // They must outnumber the requests that contradicted it.
				for _, n := range c.nodes {
					n.accept(-time.Hour)
				}
				c.run(sec)
			}
		},
	} {
		for _, nodes := range []int{2, 3} {
			bubble.Test(t, func(t *testing.T) {
				c := newCluster(t, nodes, 1, func(c *cluster) { c.partitions[0].replicas = c.nodes[nodes-1:] })
				c.sendToAll(c.nodes, 30*sec)
				c.stopAll(5*sec, -time.Hour)
				for range 12 {
					c.sendToAll(c.nodes, time.Minute)
					for _, n := range c.nodes {
						require.Error(t, n.time.Doubt(), "node %d trusts the old date", n.index)
						require.Error(t, n.sender.CheckDating(), "node %d dates lines by it", n.index)
					}
				}
				end(c)
				require.NoError(t, c.nodes[nodes-1].time.Doubt(), "the lender, once %s", name)
				for _, n := range c.nodes {
					require.NoError(t, n.time.Doubt(), "node %d, once %s", n.index, name)
				}
			})
		}
	}
}

func TestATenantThatIsAlwaysLateConfirmsATrueStopAtOnce(t *testing.T) {
	for _, every := range []time.Duration{10 * sec, 2 * time.Minute} {
		bubble.Test(t, func(t *testing.T) {
			c := newCluster(t, 1, 4)
			c.run(10 * sec)
			c.nodes[0].send(-10*time.Minute, 30*sec)
			c.stopAll(20*time.Minute, 0)
			for passed := time.Duration(0); passed < 10*time.Minute; passed += every {
				c.nodes[0].offerAs("acme", "", -10*time.Minute)
				c.run(every)
				require.NoError(t, c.nodes[0].checkPresent())
				if passed >= 2*time.Minute {
					require.WithinDuration(t, time.Now(), c.markOfAcme(), 30*sec)
				}
			}
		})
	}
}

func TestATenantWhoseSendersDiedInATrueStopIsHeldNoLongerThanAnyOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 4)
		c.sendToAll(c.nodes, 30*sec)
		c.stopAll(20*time.Minute, 0)
		for range 120 {
			c.run(sec)
			require.Equal(t, rollCall.mark(c, c.tenant("silent", nil)), c.markOfAcme().UnixMilli())
		}
		require.WithinDuration(t, time.Now(), c.markOfAcme(), 20*sec)
	})
}

func TestAReleaseEndsTheTrialOfALeap(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 4)
		c.sendToAll(c.nodes, 30*sec)
		c.stopAll(5*sec, time.Hour)
		c.keepTrueTime(t, c.nodes, 10*sec, 3*time.Minute, func() {})
		acme := c.tenant("acme", nil)
		for _, p := range c.partitions {
			restored, err := watermark.Restore(p.state.Snapshot())
			require.NoError(t, err)
			require.Equal(t, p.state.Outlook(watermark.TermsOf(acme)), restored.Outlook(watermark.TermsOf(acme)))
			require.Equal(t, watermark.ReasonLeap, p.state.Explain(acme)[0].Reason)
			p.state.Apply(watermark.Release("acme", p.state.LastTick()), shard(p.series))
		}
		c.run(2 * sec)
		require.WithinDuration(t, time.Now().Add(time.Hour), c.markOfAcme(), 20*sec)
	})
}

// One partition has lost all its replicas' disks, and begins anew while the date is ahead.
func TestAPartitionThatIsResetUnderAWrongDateKnowsOfTheLeap(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 2)
		c.sendToAll(c.nodes, 30*sec)
		c.nodes[0].kill()
		reset := c.partitions[1]
		reset.state, reset.unaware, reset.series = watermark.New(), watermark.New(), nil
		reset.line.Store(nil)
		c.stopAll(sec, 31*24*time.Hour)
		const retention = 24 * time.Hour
		require.WithinDuration(t, time.Now().Add(-retention), time.UnixMilli(reset.line.Load().Ago(retention)), 10*sec)
	})
}
