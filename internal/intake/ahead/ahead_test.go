package ahead

import (
	"flag"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

var seeds = flag.Uint64("seeds", 100, "how many histories to replay")

const (
	maxAhead = 10 * time.Minute
	interval = 15 * time.Second
)

// A queue sends its requests in order, and repeats the first for as long as it is told to. Each has one timestamp.
type queue struct {
	sender   Sender
	unsent   []time.Duration
	rejected int
}

// flush sends up to so many requests to a node whose clock shows a date.
func (q *queue) flush(j *Judge, date, mono time.Duration, most int) {
	for ; len(q.unsent) > 0 && most > 0; most-- {
		ahead := q.unsent[0] - date
		if j.MustWait(q.sender, Request{ahead, ahead, ahead > maxAhead}, mono) {
			return
		}
		if ahead > maxAhead {
			q.rejected++
		}
		q.unsent = q.unsent[1:]
	}
}

// randomError is between a minute and a year.
func randomError(random *rand.Rand) time.Duration {
	return time.Duration(float64(time.Minute) * math.Pow(2, 19*math.Pow(random.Float64(), 2)))
}

// The node is restarted with any date, or suspended while its clocks stand still. An agent on its machine shares them.
func TestNoWrongClockOfTheNodeCostsASenderAPoint(t *testing.T) {
	for seed := range *seeds {
		random := rand.New(rand.NewPCG(seed, 0))
		j := NewJudge()
		right, local := queue{sender: Sender{Host: "right"}}, queue{sender: Sender{Host: "local"}}
		var wrongBy, mono, asleep time.Duration
		for truth := interval; truth < 12*time.Hour; truth += interval {
			right.unsent = append(right.unsent, truth)
			switch {
			case asleep > 0:
				asleep -= interval
				wrongBy -= interval
				continue
			case random.IntN(200) == 0:
				asleep = time.Duration(random.IntN(60)) * time.Minute
			case random.IntN(200) == 0 || mono >= LongestWait:
				j, mono = NewJudge(), 0
				wrongBy = randomError(random) * time.Duration(random.IntN(3)-1)
			}
			mono += interval
			local.unsent = []time.Duration{truth + wrongBy}
			local.flush(j, truth+wrongBy, mono, 1)
			right.flush(j, truth+wrongBy, mono, 1+random.IntN(50))
		}
		require.Zero(t, right.rejected, "seed %d", seed)
	}
}

// No request mixes the two agents' points, and the node has never heard of the relay, which may have a backlog.
func TestAFastAgentDelaysASharedQueueOnceAtMost(t *testing.T) {
	for seed := range *seeds {
		random := rand.New(rand.NewPCG(seed, 1))
		j, fastBy := NewJudge(), maxAhead+randomError(random)
		backlog := time.Duration(random.IntN(2)*random.IntN(30)) * time.Minute
		fastFirst := random.IntN(2) == 0
		var relay queue
		if fastFirst {
			relay.unsent = append(relay.unsent, fastBy)
		}
		for now := time.Duration(0); now < 4*time.Hour; now += interval {
			relay.unsent = append(relay.unsent, now, now+fastBy, now+fastBy)
			if now >= backlog {
				relay.flush(j, now, now, 100)
			}
			if mayWait := fastFirst || backlog > 0; !mayWait || now > backlog+LongestWait+5*time.Minute {
				require.Zero(t, len(relay.unsent), "seed %d, at %v", seed, now)
			}
		}
	}
}

func TestASenderThatIsFarAheadLosesOneMinuteInEachLongestWait(t *testing.T) {
	j := NewJudge()
	var q queue
	for now := time.Duration(0); now < 3*LongestWait; now += interval {
		q.unsent = append(q.unsent, now+24*time.Hour)
		q.flush(j, now, now, 100)
		require.EqualValues(t, now/LongestWait*(flushSpan/interval), q.rejected, now)
	}
	q.flush(j, 0, 9*LongestWait, 100)
	require.Equal(t, 8, q.rejected, "the time that it was away does not count")
}

// Thirty nodes start an hour slow. A load balancer deals out the requests that have piled up in that hour.
func TestABacklogThatIsSpreadOverSlowNodesLosesNoPoint(t *testing.T) {
	if knownbug.Open(t, "K372", "a good point is rejected") {
		return
	}
	for seed := range *seeds {
		random := rand.New(rand.NewPCG(seed, 2))
		var nodes [30]*Judge
		for i := range nodes {
			nodes[i] = NewJudge()
		}
		var q queue
		for at := -maxAge; at < time.Hour; at += interval {
			q.unsent = append(q.unsent, at)
		}
		for range len(q.unsent) {
			q.flush(nodes[random.IntN(len(nodes))], 0, 0, 1)
		}
		require.Zero(t, q.rejected, "seed %d: a good point is rejected", seed)
	}
}
