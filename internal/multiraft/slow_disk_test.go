package multiraft_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/rpc"
)

// These syncs are too quick for a stall, and too slow for a successor to ask for votes before its leader gives the handover up.
func TestAHandoverThatCameTooLateIsNotRepeatedAtOnce(t *testing.T) {
	for name, slow := range map[string][]rpc.NodeID{"the successor's disk is slow": {3}, "all disks are slow": {1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, c *cluster) {
				c.bootstrapped(1, 1, 2, 3)
				require.Equal(t, 1, c.led(1, 1))
				before := c.terms(1)[0]
				for _, id := range slow {
					c.nodes[id].disk.Slow(700*time.Millisecond, time.Minute)
				}
				c.setTargetVoters(0, 3, 1, 2)
				c.stream(1, 50*time.Second)
				// Each of the other two may try once, which takes the late candidate's term and the next leader's.
				require.LessOrEqual(t, c.terms(1)[0]-before, uint64(4))

				c.stream(1, 90*time.Second)
				require.Equal(t, 1, c.led(1, 3), "the disks are quick again")
			})
		})
	}
}

// These syncs are too quick for a stall too. An intake refuses a write after eight seconds.
func TestAStopOnSlowDisksDelaysNoWriteUntilItIsRefused(t *testing.T) {
	t.Parallel()
	if knownbug.OpenByChance(t, "C34", "the write waited too long for a leader") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		require.Less(t, stopOnSlowDisks(t, 1300*time.Millisecond), 8*time.Second, "the write waited too long for a leader")
	})
}

// The write in flight, the two votes, the new leader's first entry and the next write each take a sync, and may wait
// behind another.
func TestAStopOnSlowDisksCostsAWriteAtMostTenSyncs(t *testing.T) {
	t.Parallel()
	for _, sync := range []time.Duration{500 * time.Millisecond, 700 * time.Millisecond, time.Second, 1300 * time.Millisecond} {
		bubble.Test(t, func(t *testing.T) { require.Less(t, stopOnSlowDisks(t, sync), 10*sync+time.Second/2, sync) })
	}
}

// stopOnSlowDisks returns how long after its leader began to stop a group has stored a write.
func stopOnSlowDisks(t *testing.T, sync time.Duration) time.Duration {
	c := newCluster(t).bootstrapped(1, 1, 2, 3)
	for _, n := range c.nodes {
		n.disk.Slow(sync, 30*time.Second)
	}
	c.nodes[1].Propose(0, []byte("a"), func(any, error) {})
	began := time.Now()
	_ = c.nodes[1].Resign(t.Context()) // A node stops whether or not it has handed over.
	c.crash(1)
	c.eventually("a write is stored", func() bool {
		_, err := c.leader(0).propose(0, "b")
		return err == nil
	})
	return time.Since(began)
}
