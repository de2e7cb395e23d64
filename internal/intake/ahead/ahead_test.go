package ahead

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var seeds = flag.Uint64("seeds", 100, "how many histories to replay")

const (
	maxAhead = 10 * time.Minute
	interval = 15 * time.Second
	// step is how often a queue tries again.
	step = 5 * time.Second
)

// A cluster is some intakes behind a load balancer that picks one at random. Their date is slowBy behind the true time.
type cluster struct {
	random      *rand.Rand
	nodes       []*Judge
	now, slowBy time.Duration
	ticks       time.Duration
}

func newCluster(seed uint64, sizes ...int) *cluster {
	c := &cluster{random: rand.New(rand.NewPCG(seed, 0))}
	c.nodes = make([]*Judge, sizes[c.random.IntN(len(sizes))])
	c.restart()
	return c
}

func (c *cluster) restart() {
	for i := range c.nodes {
		c.nodes[i] = &Judge{}
	}
}

// mustWait asks one intake.
func (c *cluster) mustWait(j *Judge) bool { return j.MustWait(c.othersThan(j), c.tick()) }

func (c *cluster) othersThan(j *Judge) (others Testimony) {
	for _, other := range c.nodes {
		if other != j {
			others = others.Join(other.Testimony())
		}
	}
	return others
}

// tick returns the time of a request, which is later than that of the one before.
func (c *cluster) tick() time.Duration {
	c.ticks++
	return c.now + c.ticks
}

// upTo returns a random multiple of the interval.
func (c *cluster) upTo(most time.Duration) time.Duration {
	return interval * time.Duration(c.random.Int64N(int64(most/interval)+1))
}

// anyError is between a minute and a year.
func (c *cluster) anyError() time.Duration {
	return time.Duration(float64(time.Minute) * math.Pow(2, 19*math.Pow(c.random.Float64(), 2)))
}

// A queue sends its agents' requests in order, and repeats the first for as long as it is told to. No request mixes two
// agents' points.
type queue struct {
	fastBy    []time.Duration // of each agent's clock
	awayUntil time.Duration
	unsent    []request
	rejected  int
	id        Sender // zero in stories that do not depend on counting senders, which is slow
}

type request struct{ timestamp time.Duration }

// run lets some time pass.
func (c *cluster) run(d time.Duration, queues ...*queue) {
	for end := c.now + d; c.now < end; c.now += step {
		for _, q := range queues {
			for _, by := range q.fastBy {
				if c.now%interval == 0 {
					q.unsent = append(q.unsent, request{c.now + by})
				}
			}
			for c.now >= q.awayUntil && len(q.unsent) > 0 && c.send(q) {
				q.unsent = q.unsent[1:]
			}
		}
	}
}

func (c *cluster) send(q *queue) (done bool) {
	j, ahead := c.nodes[c.random.IntN(len(c.nodes))], q.unsent[0].timestamp-(c.now-c.slowBy)
	if ahead <= maxAhead {
		j.Witness(ahead, ahead, c.tick())
		if q.id != 0 {
			j.CountFor(q.id, ahead, ahead, c.tick())
		}
		return true
	}
	others := c.othersThan(j)
	if outnumbered := q.id != 0 && j.CountAgainst(q.id, ahead, others, c.tick()); j.MustWait(others, c.tick()) || outnumbered {
		return false
	}
	q.rejected++
	return true
}

// newRelay has a right agent and one to three that are fast, in any order. One is too fast to be stored.
func (c *cluster) newRelay() *queue {
	q := &queue{fastBy: []time.Duration{0, maxAhead + c.anyError()}}
	for range c.random.IntN(3) {
		q.fastBy = append(q.fastBy, c.anyError())
	}
	c.random.Shuffle(len(q.fastBy), func(i, k int) { q.fastBy[i], q.fastBy[k] = q.fastBy[k], q.fastBy[i] })
	return q
}

func rightSender() *queue { return &queue{fastBy: []time.Duration{0}} }

// The relay is cut off now and then, and the nodes are restarted in turn.
func TestFastAgentsNeverStopARelayWhileOtherSendersKeepPace(t *testing.T) {
	for seed := range *seeds {
		c := newCluster(seed, 1, 3, 10)
		relay, others := c.newRelay(), []*queue{{fastBy: make([]time.Duration, 10*len(c.nodes))}}
		for i := range 10 {
			c.run(memory+interval, append(others, relay)[:1+min(i, 1)]...)
			relay.awayUntil = c.now + c.upTo(20*time.Minute)
			c.run(relay.awayUntil-c.now, others[0], relay)
			if len(c.nodes) > 1 {
				c.nodes[i%len(c.nodes)] = &Judge{}
			}
			for range memory / step {
				c.run(step, others[0], relay)
				require.Empty(t, relay.unsent, "seed %d, at %v", seed, c.now)
			}
		}
	}
}

// The cluster has no other sender, and all its nodes are restarted while the relay is away.
func TestFastAgentsStopTheOnlyRelayForMinutesAtMost(t *testing.T) {
	for seed := range *seeds {
		c := newCluster(seed, 1, 3, 10)
		relay := c.newRelay()
		for range 3 {
			c.restart()
			relay.awayUntil = c.now + c.upTo(30*time.Minute)
			c.run(relay.awayUntil-c.now+10*time.Minute, relay)
			for range 100 {
				c.run(step, relay)
				require.Empty(t, relay.unsent, "seed %d, at %v: %d nodes, %v", seed, c.now, len(c.nodes), relay.fastBy)
			}
		}
	}
}

// The nodes' clocks stood still while they were off. The senders return within a minute, with all that they have kept.
func TestABacklogThatIsSpreadOverSlowNodesLosesNoPoint(t *testing.T) {
	for seed := range *seeds {
		c := newCluster(seed, 1, 3, 10, 30)
		c.slowBy = maxAhead + interval + c.upTo(2*time.Hour)
		off := c.slowBy + c.upTo(time.Hour)
		senders := make([]*queue, 1+c.random.IntN(2)*c.random.IntN(20))
		for i := range senders {
			senders[i] = rightSender()
			senders[i].awayUntil = off + c.upTo(time.Minute)
		}
		c.run(off+LongestWait, senders...)
		for _, q := range senders {
			require.Zero(t, q.rejected, "seed %d: a good point is rejected", seed)
		}
	}
}

// The nodes were not restarted, and their senders had kept pace with them.
func TestABacklogThatRunsPastSuspendedNodesLosesNoPoint(t *testing.T) {
	for seed := range *seeds {
		c, q := newCluster(seed, 1, 3, 10, 100), rightSender()
		c.run(time.Hour, q)
		c.slowBy = time.Hour
		for at := c.now - c.slowBy; at < c.now; at += interval {
			q.unsent = append(q.unsent, request{at})
		}
		c.run(LongestWait, q)
		require.Zero(t, q.rejected, "seed %d: %d nodes", seed, len(c.nodes))
	}
}

// A relay whose first agent is fast has sent the same until the glance, and must not stand for ever. So this is a limit.
func TestASlowClusterWithoutWitnessesRejectsOnceAndThenWaitsForAnHour(t *testing.T) {
	for seed := range *seeds {
		c, q := newCluster(seed, 1, 3), rightSender()
		c.slowBy = 24 * time.Hour
		c.run(glance, q)
		require.Zero(t, q.rejected, "seed %d", seed)
		c.run(LongestWait-glance, q)
		lost := time.Duration(q.rejected) * interval
		require.GreaterOrEqual(t, lost, 2*glance, "seed %d", seed)
		require.LessOrEqual(t, lost, time.Duration(len(c.nodes))*2*glance, "seed %d: only an intake that missed the glance takes its own", seed)
		c.run(5*time.Minute, q)
		require.Empty(t, q.unsent, "seed %d", seed)
	}
}

// A right cluster with one right sender and a fast one gets the same requests. So this is a limit.
func TestASenderThatSharesASlowClockIsBelieved(t *testing.T) {
	c, right := newCluster(0, 1), rightSender()
	c.slowBy = time.Hour
	c.run(time.Minute, &queue{fastBy: []time.Duration{-c.slowBy}}, right)
	require.Equal(t, 4, right.rejected)
}

// A relay's agents are fast by every number of minutes, and its bursts fall between the right sender's requests and those
// from the future.
func TestBurstsThatAreAheadDoNotKeepUpADoubtForEver(t *testing.T) {
	c, bursts, fast := newCluster(0, 1), &queue{}, &queue{fastBy: []time.Duration{24 * time.Hour}}
	for by := tolerance + interval; by < maxAhead; by += 2 * interval {
		bursts.fastBy = append(bursts.fastBy, by)
	}
	c.run(LongestWait+interval, rightSender(), fast, bursts)
	for range 100 {
		c.run(interval, rightSender(), bursts)
		require.False(t, c.mustWait(c.nodes[0]))
	}
}

// The backlog begins hours before the nodes' time, and takes minutes to get there.
func TestALongBacklogIsNoWitnessBeforeItReachesTheDate(t *testing.T) {
	for seed := range *seeds {
		c, q := newCluster(seed, 30), rightSender()
		c.slowBy = time.Hour
		for at := -4 * time.Hour; at < -c.slowBy-maxAhead; at += interval {
			q.unsent = []request{{at}}
			c.send(q)
			c.now += time.Second
		}
		q.unsent = nil
		for at := c.now - c.slowBy - maxAhead; at < c.now; at += interval {
			q.unsent = append(q.unsent, request{at})
		}
		c.run(10*time.Minute, q)
		require.Zero(t, q.rejected, "seed %d", seed)
	}
}

// The neighbour's bursts fall between the right sender's requests and the relay's.
func TestANeighbourThatIsSomeMinutesFastStopsNoRelay(t *testing.T) {
	for seed := range *seeds {
		c := newCluster(seed, 1, 3, 10)
		right, relay := &queue{fastBy: make([]time.Duration, len(c.nodes))}, &queue{fastBy: []time.Duration{0, 24 * time.Hour}}
		neighbour := &queue{fastBy: slices.Repeat([]time.Duration{c.upTo(maxAhead)}, 100)}
		c.run(2*memory, right, neighbour)
		for range 40 {
			c.run(interval, right, neighbour, relay)
			require.Empty(t, relay.unsent, "seed %d, at %v", seed, c.now)
		}
	}
}

// The second sender's backlog passes the nodes' time while the first keeps trying.
func TestALateBacklogCostsTheSendersThatWaitNoPoint(t *testing.T) {
	for seed := range *seeds {
		c, first, late := newCluster(seed, 1, 3, 10), rightSender(), rightSender()
		c.run(c.upTo(4*memory), first) // The nodes may have been running.
		c.slowBy = time.Hour
		for at := c.now - c.slowBy; at < c.now; at += interval {
			first.unsent, late.unsent = append(first.unsent, request{at}), append(late.unsent, request{at})
		}
		c.run(interval+c.upTo(20*time.Minute), first)
		for c.send(late) {
			late.unsent = late.unsent[1:]
			c.send(first)
			require.Zero(t, first.rejected+late.rejected, "seed %d: %d nodes", seed, len(c.nodes))
		}
	}
}
