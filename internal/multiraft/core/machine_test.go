package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// crowdedEnv is that of a node which never has time to spare. Its paced jobs wait until the test runs them.
type crowdedEnv struct {
	Env
	paced *[]func()
}

func (e crowdedEnv) Go(q Queue, work, then func()) {
	if q == QueueCatchUp {
		*e.paced = append(*e.paced, work, then)
	} else {
		e.Env.Go(q, work, then)
	}
}

// Entries come faster than the follower's paced jobs apply them.
func TestAReplicaThatHasBeenAwayIsPacedButNotForGood(t *testing.T) {
	c := newLockstep(t, 1)
	leader, follower := c.nodes[0], c.nodes[1]
	var paced []func()
	follower.cfg.Env = crowdedEnv{follower.cfg.Env, &paced}
	// behindAfter returns the most entries that the follower has had left to apply in the last 5 s of a time.
	behindAfter := func(d time.Duration) (most uint64) {
		for range d / (5 * time.Second) {
			c.pending, paced, most = append(c.pending, paced...), nil, 0
			for range 5 * time.Second / TickInterval {
				for range 2 * fewEntries {
					leader.Propose(0, []byte("a"), func(_ any, err error) { require.NoError(t, err) })
				}
				leader.Flush()
				c.tick()
				most = max(most, follower.Stats().Unapplied)
			}
		}
		return most
	}
	require.Zero(t, behindAfter(5*time.Second))
	for range 2 {
		follower.Tick(4 * time.Second)
		require.NotZero(t, behindAfter(time.Minute), "it is paced")
		require.Zero(t, behindAfter(75*time.Second))
	}
}
