package multiraft_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
)

// stream proposes to every group's leader twenty times a second, and returns how many proposals were lost in doubt.
func (c *cluster) stream(groups int, length time.Duration) (inDoubt int) {
	outcomes, sent := make(chan error, groups*int(length/(50*time.Millisecond)+1)), 0
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		for g := range multiraft.Group(groups) {
			for id, n := range c.nodes {
				if c.status(id, g).Leading {
					sent++
					n.Propose(g, []byte("x"), func(_ any, err error) { outcomes <- err })
					break
				}
			}
		}
	}
	for range sent {
		if <-outcomes == multiraft.ErrUnknownOutcome {
			inDoubt++
		}
	}
	return inDoubt
}

func (c *cluster) terms(groups int) (terms []uint64) {
	for g := range multiraft.Group(groups) {
		terms = append(terms, c.status(c.leader(g).id, g).Term)
	}
	return terms
}

func (c *cluster) led(groups int, by rpc.NodeID) (count int) {
	for g := range multiraft.Group(groups) {
		if c.leader(g).id == by {
			count++
		}
	}
	return count
}

func TestANodeOnASlowLinkLeadsNothingUntilItIsQuickAgain(t *testing.T) {
	for _, lag := range []time.Duration{200 * time.Millisecond, 700 * time.Millisecond} {
		t.Run(lag.String(), func(t *testing.T) {
			scenario(t, func(t *testing.T, c *cluster) {
				const groups = 8
				c.bootstrapped(groups, 1, 2, 3)
				require.Equal(t, groups, c.led(groups, 1))

				c.delay(lag, 1)
				require.Zero(t, c.stream(groups, 4*time.Second))
				require.Zero(t, c.led(groups, 1))
				terms := c.terms(groups)
				c.stream(groups, 20*time.Second)
				require.Equal(t, terms, c.terms(groups))

				c.delay(0, 1)
				c.stream(groups, 10*time.Second)
				require.Equal(t, groups, c.led(groups, 1))
			})
		})
	}
}

func TestLeadersStayPutWhenAllLinksAreSlow(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		const groups = 8
		c.bootstrapped(groups, 1, 2, 3)
		terms := c.terms(groups)
		c.delay(200*time.Millisecond, 1)
		c.delay(100*time.Millisecond, 2, 3)
		require.Zero(t, c.stream(groups, 20*time.Second))

		// A node that has yet to time its links must not pass for a near one.
		c.start(3, c.crash(3))
		require.Zero(t, c.stream(groups, 20*time.Second))
		require.Equal(t, terms, c.terms(groups))
	})
}

func TestALeaderWhoseLinkIsTooCongestedForATransferIsReplaced(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		const groups, step = 8, 100 * time.Millisecond
		c.bootstrapped(groups, 1, 2, 3)
		var streaming sync.WaitGroup
		defer streaming.Wait()
		streaming.Go(func() { c.stream(groups, 4*time.Second) })
		// The link carries a fifth of what is sent, so it is ever further behind and never silent.
		for lag := step; lag <= 16*time.Second; lag += step / 5 * 4 {
			c.delay(lag, 1)
			time.Sleep(step / 5)
		}
		for g := range multiraft.Group(groups) {
			require.True(t, c.status(2, g).Leading || c.status(3, g).Leading)
		}
	})
}

// The node that is left with the leader slows down, and still says that its round trips are short.
func TestALeaderKeepsItsGroupsFromASlowNodeThatIsItsOnlyPeer(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		const groups = 8
		c.bootstrapped(groups, 1, 2, 3)
		c.crash(3)
		c.stream(groups, 5*time.Second)
		terms := c.terms(groups)
		c.delay(700*time.Millisecond, 2)
		require.Zero(t, c.stream(groups, 10*time.Second))
		require.Equal(t, terms, c.terms(groups))
	})
}
