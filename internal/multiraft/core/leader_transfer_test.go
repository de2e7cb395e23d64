package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestANodeThatIsShortOfCPUOnlyWhileItLeadsDoesNotKeepTakingItsGroupsBack(t *testing.T) {
	c := newLockstep(t, 4*benchNodes)
	weak := c.nodes[0]
	leads := func() (groups int) {
		for _, r := range weak.replicaList {
			if r.leading != nil {
				groups++
			}
		}
		return groups
	}
	own := leads()
	for range 50 * time.Second / TickInterval {
		weak.Tick(time.Duration(leads()) * 20 * time.Millisecond)
		for _, n := range c.nodes[1:] {
			n.Tick(0)
		}
		c.quiesce()
		if weak.now > 120 {
			require.Zero(t, leads(), "at tick %d", weak.now)
		}
	}
	for range 30 * time.Second / TickInterval {
		c.tick()
	}
	require.Equal(t, own, leads())
}
