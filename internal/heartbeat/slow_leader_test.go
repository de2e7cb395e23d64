package heartbeat_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// Every intake has holds for the slow leader's partitions all the time, so a heartbeat counts there only if it carries them.
func TestASlowLeaderLosesNoHealthyIntake(t *testing.T) {
	t.Parallel()
	for name, slowDown := range map[string]func(*node){
		"rounds of 3 s":   func(n *node) { n.slowRounds.Store(int64(3 * sec)) },
		"rounds of 7 s":   func(n *node) { n.slowRounds.Store(int64(7 * sec)) },
		"answers of 4 s":  func(n *node) { n.slowAnswers.Store(int64(4 * sec)) },
		"slow throughout": func(n *node) { n.slowRounds.Store(int64(2 * sec)); n.slowAnswers.Store(int64(4 * sec)) },
	} {
		for _, held := range []int{20, 260} {
			t.Run(fmt.Sprint(name, " and ", held, " tenants held"), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) { outlastSlowLeader(t, slowDown, held) })
			})
		}
	}
}

func outlastSlowLeader(t *testing.T, slowDown func(*node), held int) {
	c := newCluster(t, 4, 8, withRoles(3))
	slow, tenants, bystander := c.nodes[3], manyTenants(c, held), c.tenant("bystander", nil)
	c.run(time.Minute)
	began := time.Now().UnixMilli()
	for _, n := range c.nodes[:3] {
		for _, team := range tenants {
			n.sender.Begin(team, "agent")
		}
	}
	c.run(7 * sec)
	slowDown(slow)
	defer c.run(8 * sec) // Its last slow round must end within the test.
	defer slow.slowRounds.Store(0)
	large := 0
	c.onCall = func(to *node, body []byte) {
		if to == slow && len(body) > 3000 {
			large++
		}
	}
	for range 30 {
		c.run(sec)
		for _, p := range c.partitions {
			for _, n := range c.nodes[:3] {
				in, _ := p.state.Intake(n.id)
				require.False(t, in.Away, "partition %d has lost intake %d", p.id, n.index)
				require.True(t, n.sender.Ready())
			}
			require.Less(t, p.state.Mark(tenants[0]), began, "a hold was dropped")
			limit := 17 * sec
			if p.leader == slow {
				limit += 12 * sec
			}
			require.WithinDuration(t, time.Now(), time.UnixMilli(p.state.Mark(bystander)), limit, "partition %d", p.id)
		}
	}
	require.LessOrEqual(t, large, 3*30*2/3, "it gets a large message before it has answered the last")
}
