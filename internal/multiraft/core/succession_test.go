package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (c *lockstep) leaders() (groups int) {
	for _, n := range c.nodes {
		groups += leading(n)
	}
	return groups
}

func TestTheGroupsOfAProcessThatHasEndedNeedNoTickToFindLeaders(t *testing.T) {
	const groups = 16 * benchNodes
	for name, midRound := range map[string]bool{"at rest": false, "with entries sent to one peer only": true} {
		t.Run(name, func(t *testing.T) {
			c := newLockstepOn(t, groups, memoryDisk)
			dead := c.nodes[0]
			if midRound {
				for g := Group(0); g < groups; g += benchNodes {
					dead.Propose(g, []byte("x"), func(any, error) {})
				}
				dead.Flush()
				dead.Process()
				c.pending = c.pending[:1]
			}
			dead.fail(ErrDamaged)
			c.quiesce()
			require.Equal(t, groups-16, c.leaders())
			// Each hears of it only after the last has done all that it can.
			for _, n := range c.nodes[1:] {
				n.PeerEnded(1)
				c.quiesce()
			}
			require.Equal(t, groups, c.leaders())
			require.Zero(t, c.run(10*time.Second, allIdle))
		})
	}
}

func TestOneNodeThatIsWrongAboutADeathDeposesNobody(t *testing.T) {
	c := newLockstepOn(t, benchGroups, memoryDisk)
	c.nodes[1].PeerEnded(1)
	c.quiesce()
	require.Zero(t, c.run(10*time.Second, allIdle))
	require.Equal(t, benchGroups, c.commitRound(1, []byte("x")))
}
