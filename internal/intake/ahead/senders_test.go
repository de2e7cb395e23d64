package ahead

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

func (c *cluster) runCounted(d time.Duration, queues ...*queue) {
	for i, q := range queues {
		q.id = Sender(i + 1)
	}
	c.run(d, queues...)
}

func queuesFastBy(n int, by time.Duration) (queues []*queue) {
	for range n {
		queues = append(queues, &queue{fastBy: []time.Duration{by}})
	}
	return queues
}

// Until the right senders are seen to be more, each costs one request.
func TestAFewSendersThatShareASlowClockDoNotOutvoteTheRest(t *testing.T) {
	for seed := range *seeds / 10 {
		c := newCluster(seed, 1, 3, 10)
		c.slowBy = maxAhead + c.anyError()
		slow := queuesFastBy(1+c.random.IntN(3), -c.slowBy)
		right := queuesFastBy(len(slow)+1+c.random.IntN(3), 0)
		c.runCounted(LongestWait, slices.Concat(slow, right)...)
		rejected := 0
		for _, q := range right {
			rejected += q.rejected
		}
		require.LessOrEqual(t, rejected, len(slow), "seed %d", seed)
	}
}

func TestRelaysWhoseAgentsShareAFastClockAreNotStopped(t *testing.T) {
	for seed := range *seeds {
		c, queues := newCluster(seed, 1, 3, 10), []*queue{rightSender()}
		for range 5 {
			queues = append(queues, &queue{fastBy: []time.Duration{0, time.Hour}})
		}
		c.runCounted(10*time.Minute, queues...)
		for _, q := range queues {
			require.Empty(t, q.unsent, "seed %d", seed)
		}
	}
}

// Each has the fast agent's request at the head of its queue, and so looks like a right sender to slow nodes.
func TestRelaysThatAllReturnWithAFastRequestAreNotStopped(t *testing.T) {
	c, queues := newCluster(0, 1), []*queue{rightSender()}
	for range 5 {
		queues = append(queues, &queue{fastBy: []time.Duration{24 * time.Hour, 0}, awayUntil: 10 * time.Minute})
	}
	c.runCounted(11*time.Minute, queues...)
	for _, q := range queues {
		require.Empty(t, q.unsent)
	}
}

func TestMostSendersThatShareAFastClockWaitForAnHourAtMost(t *testing.T) {
	c, fast := newCluster(0, 3), queuesFastBy(3, 24*time.Hour)
	c.runCounted(LongestWait+5*time.Minute, append(fast, rightSender())...)
	for _, q := range fast {
		require.Empty(t, q.unsent)
	}
}

func TestOneRightSenderBesideOneThatSharesASlowClockLosesNoPoint(t *testing.T) {
	if knownbug.Open(t, "A2", "current points are rejected") {
		return
	}
	c, right := newCluster(0, 1), rightSender()
	c.slowBy = time.Hour
	c.runCounted(time.Minute, &queue{fastBy: []time.Duration{-c.slowBy}}, right)
	require.Zero(t, right.rejected, "current points are rejected")
}
