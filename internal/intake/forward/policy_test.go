package forward

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/rpc"
)

// drive flushes from one time to another, every fifth time late by the given amount. For the last
// second it returns when each leader was sent to, and the most that were on one flush.
func drive(t *batchPolicy, leaders int, from, to, late time.Duration) (sent map[rpc.NodeID][]time.Duration, most int) {
	sent = map[rpc.NodeID][]time.Duration{}
	for n, now := 0, from; now < to; n++ {
		t.beginFlush(time.Unix(0, 0).Add(now))
		var served []rpc.NodeID
		for leader := range rpc.NodeID(leaders) {
			if t.isDue(leader, now) {
				served = append(served, leader)
				if now >= to-time.Second {
					sent[leader], most = append(sent[leader], now), max(most, len(served))
				}
			}
		}
		t.endFlush(served, now)
		now += t.untilFlush(time.Unix(0, 0).Add(now+time.Millisecond), now) + time.Millisecond
		if n%5 == 0 {
			now += late
		}
	}
	return sent, most
}

func TestTheMoreLeadersTheLessOftenEachIsSentTo(t *testing.T) {
	var policy batchPolicy
	for i, step := range []struct{ leaders, perSecond, together int }{
		{15, 24, 15}, {24, 8, 8}, {48, 4, 8}, {240, 4, 40}, {480, 2, 40}, {192, 2, 16}, {180, 4, 30}, {6, 24, 6},
	} {
		from := time.Duration(i) * 4 * time.Second
		sent, most := drive(&policy, step.leaders, from, from+4*time.Second, 0)
		require.Equal(t, step.together, most, step)
		require.Len(t, sent, step.leaders)
		for _, times := range sent {
			require.InDelta(t, step.perSecond, len(times), 1, step)
		}
	}
}

func TestALeaderThatGetsTwoMessagesInAFlushCountsOnce(t *testing.T) {
	var policy batchPolicy
	twelve := []rpc.NodeID{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}
	policy.endFlush(append(twelve, twelve...), 0)
	require.Equal(t, 1, policy.period(0))
}

func TestALateFlushCostsNoLeaderItsTurn(t *testing.T) {
	sent, _ := drive(new(batchPolicy), 480, 0, 4*time.Second, 2*flushInterval)
	require.Len(t, sent, 480)
	for _, times := range sent {
		for i := 1; i < len(times); i++ {
			require.LessOrEqual(t, times[i]-times[i-1], (12+2)*flushInterval+time.Millisecond)
		}
	}
}

func TestRequestsThatComeAtRandomAreBackOnTheFlushIntervalWithinSeconds(t *testing.T) {
	for _, rate := range []float64{50, 200, 500} {
		const settling, span = 10 * time.Second, 10 * time.Minute
		policy, rng := batchPolicy{score: maxScore, eagerUntil: time.Second}, rand.New(rand.NewPCG(1, 2))
		var nextFlush time.Duration
		early := 0
		for now := time.Duration(0); now < span; now += time.Duration(rng.ExpFloat64() / rate * float64(time.Second)) {
			wall := time.Unix(0, int64(now))
			if now >= nextFlush {
				policy.endFlush(nil, now)
				nextFlush = now + policy.untilFlush(wall, now)
			}
			if policy.observeRequest(wall, now, 2) && now > settling {
				early++
			}
		}
		require.Less(t, float64(early), rate*span.Seconds()/100, "at %v a second", rate)
	}
}

// On a node that is short of processors, a flush may come before the sweeps that were to bring its latest requests.
func TestRequestsThatAreReadLateDoNotMakeThePolicyEager(t *testing.T) {
	policy := batchPolicy{byRate: time.Second / 16}
	var read time.Duration
	for flush := 1; flush < 100; flush++ {
		now := time.Duration(flush) * policy.byRate
		unread := time.Duration(flush%3) * policy.byRate / 4
		for ; read < now-unread; read += time.Millisecond {
			require.False(t, policy.observeRequest(time.Unix(0, int64(read)), now, 2), now)
		}
		policy.endFlush(nil, now)
		require.Greater(t, policy.pace(now).until, now)
	}
}

func TestSendersThatWaitForTheirAnswersAreNeitherBatchedNorSwept(t *testing.T) {
	policy := batchPolicy{byRate: time.Second / 16}
	var now time.Duration
	for range 3 {
		for range 20 {
			policy.observeRequest(time.Unix(0, int64(now+8*time.Millisecond)), now, 20)
		}
		now += policy.byRate
		policy.endFlush(nil, now)
	}
	require.True(t, policy.observeRequest(time.Unix(0, int64(now)), now, 20))
	require.Zero(t, policy.pace(now))
}

func TestASweepComesJustBeforeEachFlush(t *testing.T) {
	for perSecond, p := range map[time.Duration]batchPolicy{
		8: {byRate: time.Second / 8}, 16: {byRate: time.Second / 16}, 64: {byRate: time.Second / 8, prompt: true},
		24: {byRate: time.Second / 8, prompt: true, staggerUntil: [3]time.Duration{time.Hour}},
	} {
		for n := range perSecond {
			const early = 5 * time.Millisecond
			now := time.Unix(0, 0).Add((n+1)*time.Second/perSecond - early)
			require.InDelta(t, early, p.untilFlush(now, 0), float64(time.Microsecond))
			require.InDelta(t, early/2, p.pace(0).untilSweep(now), float64(time.Millisecond))
		}
	}
}

func TestABusierNodeFlushesLessOften(t *testing.T) {
	var p batchPolicy
	var now time.Duration
	for _, second := range []struct{ requests, flushes int }{
		{100, 24}, {800, 16}, {210, 16}, {190, 24}, {4000, 8}, {1700, 8}, {1500, 16}, {0, 24},
	} {
		p.requests = second.requests
		now += time.Second
		require.Equal(t, time.Second/time.Duration(second.flushes), p.untilFlush(time.Unix(0, 0), now), second.requests)
	}
}
