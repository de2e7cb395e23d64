package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/rpc"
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

// A bulkyMachine's snapshot is one file of zeros.
type bulkyMachine struct {
	sink
	dir vfs.FS
}

const bulkyBytes = 1 << 20

func (m bulkyMachine) Capture() func() (Snapshot, error) {
	return func() (Snapshot, error) {
		return Snapshot{Files: []string{"bulk"}}, vfs.WriteFile(m.dir, "bulk", make([]byte, bulkyBytes))
	}
}

func TestASnapshotComesMoreSlowlyFromABusyNode(t *testing.T) {
	ticksToCopy := func(delay func(int) time.Duration) (took int) {
		c := newLockstepOn(t, 0, memoryDisk)
		for _, n := range c.nodes {
			n.cfg.Limits.MessageBytes, n.cfg.Limits.SnapshotBytesPerSecond = 8<<10, bulkyBytes
			n.cfg.Open = func(_ Group, dir vfs.FS, _ Snapshot) (StateMachine, error) { return bulkyMachine{dir: dir}, nil }
		}
		for _, n := range c.nodes[:3] {
			n.Bootstrap(0, []rpc.NodeID{1, 2, 3})
		}
		c.run(10*time.Second, delay)
		for _, n := range c.nodes[:4] {
			n.SetTargetVoters(0, []rpc.NodeID{1, 2, 4})
		}
		for ; c.nodes[3].replicas[0].raft == nil; took++ {
			require.Less(t, took, 100)
			c.run(TickInterval, delay)
		}
		return took
	}
	require.InDelta(t, 10, ticksToCopy(allIdle), 5)
	require.InDelta(t, 10*busySnapshotSlowdown, ticksToCopy(allBusy), 5)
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

// Each read has raft send heartbeats, so the follower is never quiet.
func TestAFollowerLearnsThatItNeedsASnapshotWhileItsGroupIsReadAllTheTime(t *testing.T) {
	c := newLockstepOn(t, 1, memoryDisk)
	leader, absent := c.nodes[0], c.nodes[3]
	absent.Suspend(0, true)
	leader.Propose(0, []byte("missed"), func(_ any, err error) { require.NoError(t, err) })
	leader.Flush()
	c.run(10*time.Minute, allIdle)
	require.Greater(t, leader.replicas[0].log.base, absent.replicas[0].log.last)

	absent.Suspend(0, false)
	for range 50 {
		leader.Barrier(0, func(_ uint64, err error) { require.NoError(t, err) })
		c.quiesce()
		c.tick()
	}
	require.Equal(t, leader.replicas[0].commit, absent.replicas[0].commit)
}
