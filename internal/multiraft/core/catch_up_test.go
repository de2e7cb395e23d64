package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

func memoryDisk() vfs.FS { return vfstest.NewMemory() }

func allBusy(int) time.Duration { return 10 * time.Millisecond }
func allIdle(int) time.Duration { return 0 }

func TestAFollowerIsSentWhatItHasMissedAtAPace(t *testing.T) {
	const entryBytes, missed = 128 << 10, 2 * busyCatchUpRate
	for name, tc := range map[string]struct {
		delay          func(int) time.Duration
		entriesPerTick int
		otherDies      bool
		least, most    int // ticks
	}{
		"by a busy leader":             {delay: allBusy, least: 15, most: 30},
		"by an idle one":               {delay: allIdle, most: 6},
		"faster than new entries come": {delay: allBusy, entriesPerTick: 8, least: 4, most: 20},
		"when the majority needs it":   {delay: allBusy, otherDies: true, most: 4},
	} {
		t.Run(name, func(t *testing.T) {
			c := newLockstepOn(t, 1, memoryDisk)
			leader, other, absent := c.nodes[0], c.nodes[1], c.nodes[3]
			write := func(entries int) {
				for range entries {
					leader.Propose(0, make([]byte, entryBytes), func(_ any, err error) { require.NoError(t, err) })
					leader.Flush()
					c.quiesce()
				}
			}
			absent.Suspend(0, true)
			write(missed / entryBytes)
			c.run(5*time.Second, tc.delay)

			absent.Suspend(0, false)
			if tc.otherDies {
				other.fail(ErrDamaged)
				leader.PeerEnded(other.cfg.Self)
			}
			took := 0
			for ; absent.replicas[0].commit < leader.replicas[0].commit; took++ {
				require.Less(t, took, tc.most)
				write(tc.entriesPerTick)
				c.run(TickInterval, tc.delay)
			}
			require.GreaterOrEqual(t, took, tc.least)
		})
	}
}

func TestANodeGetsNoGroupBackWhileOneOfItsMachinesCatchesUp(t *testing.T) {
	for name, catchesUp := range map[string]bool{"until it has": true, "but not for ever": false} {
		t.Run(name, func(t *testing.T) {
			c := newLockstepOn(t, 4*benchNodes, memoryDisk)
			back := c.nodes[0]
			slow := back.replicas[0]
			slow.machine.busy = true
			for _, n := range c.nodes[1:] {
				n.PeerEnded(1)
			}
			c.run(time.Second, allIdle)
			slow.machine.replayed = false
			c.run(30*time.Second, allIdle)
			require.Zero(t, leading(back))

			if catchesUp {
				slow.machine.busy = false
			} else {
				c.run(time.Duration(longestPacing)*TickInterval, allIdle)
			}
			c.run(2*time.Second, allIdle)
			require.GreaterOrEqual(t, leading(back), 3)
		})
	}
}
