package heartbeat_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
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

func TestABacklogThroughATrueStopConfirmsTheDateForATenantThatIsAlwaysLate(t *testing.T) {
	for _, every := range []time.Duration{15 * sec, 2 * time.Minute} {
		bubble.Test(t, func(t *testing.T) {
			c := newCluster(t, 1, 4)
			c.sendToAll(c.nodes, 30*sec)
			c.stopAll(20*time.Minute, 0)
			for behind := 20 * time.Minute; behind >= 0; behind -= every {
				c.nodes[0].offerAs("ops", "", -behind)
			}
			for range 60 {
				c.nodes[0].offerAs("acme", "", -10*time.Minute)
				c.run(10 * sec)
			}
			require.WithinDuration(t, time.Now(), c.markOfAcme(), 30*sec)
		})
	}
}
