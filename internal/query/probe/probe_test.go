package probe

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft/quorum"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
)

var partition = []model.Partition{0}

// replica is a node that holds partition 0 with nodes 2, 3 and 4, and whose answers may be slow to arrive.
type replica struct {
	network       *rpc.Network
	commit, delay atomic.Int64
}

// start returns the Prober of node 1, which holds nothing and takes the partition to be on placed.
func start(t *testing.T, placed ...rpc.NodeID) (*Prober, map[rpc.NodeID]*replica) {
	networks, replicas := rpctest.New(t, 4), map[rpc.NodeID]*replica{}
	for _, n := range networks[1:] {
		r := &replica{network: n}
		replicas[n.Self()] = r
		n.Handle(method, func(ctx context.Context, _ rpc.NodeID, _ []byte) ([]byte, error) {
			commit := uint64(r.commit.Load())
			select {
			case <-time.After(time.Duration(r.delay.Load())):
			case <-ctx.Done():
			}
			return quorum.AppendPositions(nil, []quorum.Position{{Commit: commit, Applied: commit, Voters: []rpc.NodeID{2, 3, 4}}}), nil
		})
	}
	return New(Config{Clock: clock.System(), Network: networks[0], Replicas: func(model.Partition) []rpc.NodeID { return placed }}), replicas
}

func probe(t *testing.T, p *Prober) *Result {
	s, err := p.Probe(t.Context(), partition)
	require.NoError(t, err)
	return s
}

func TestAnAnswerOnItsWayDoesNotCountForALaterProbe(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p, replicas := start(t, 2, 3, 4)
		for _, r := range replicas {
			r.delay.Store(int64(10 * time.Millisecond))
		}
		go probe(t, p)
		synctest.Wait()
		replicas[2].commit.Store(7)
		replicas[3].commit.Store(7)
		need, ok := probe(t, p).ReadIndex(0)
		require.True(t, ok)
		require.EqualValues(t, 7, need.Index)
	})
}

func TestVotersThatPlacementHasMissedAreAsked(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p, _ := start(t, 2, 8, 9)
		_, ok := probe(t, p).ReadIndex(0)
		require.True(t, ok)
	})
}

func TestANodeThatHasStalledIsSilentAndThenAvoided(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p, replicas := start(t, 2, 3, 4)
		preferred := func() []rpc.NodeID {
			s := probe(t, p)
			synctest.Wait()
			nodes, n := s.Candidates(nil, 0)
			require.Len(t, nodes, 3)
			return nodes[:n]
		}
		replicas[2].delay.Store(int64(100 * time.Millisecond))
		require.ElementsMatch(t, []rpc.NodeID{3, 4}, preferred())
		time.Sleep(60 * time.Millisecond)
		require.Equal(t, 60*time.Millisecond, p.Silence(2))
		require.Zero(t, p.Silence(3))

		replicas[2].delay.Store(0)
		time.Sleep(time.Second)
		require.ElementsMatch(t, []rpc.NodeID{3, 4}, preferred())
		time.Sleep(suspectFor)
		require.ElementsMatch(t, []rpc.NodeID{2, 3, 4}, preferred())
	})
}

// A crowd is a cluster in which each partition has three nodes to itself.
type crowd struct {
	slow  rpc.NodeID // up to this one, the first node of each partition does not answer
	calls atomic.Int64
}

func (c *crowd) Self() rpc.NodeID               { return 1 }
func (c *crowd) Handle(rpc.Method, rpc.Handler) {}

func (c *crowd) replicas(p model.Partition) []rpc.NodeID {
	return []rpc.NodeID{3*rpc.NodeID(p) + 3, 3*rpc.NodeID(p) + 4, 3*rpc.NodeID(p) + 5}
}

func (c *crowd) Call(ctx context.Context, to rpc.NodeID, _ rpc.Class, _ rpc.Method, _ []byte) ([]byte, error) {
	c.calls.Add(1)
	if to%3 == 0 && to <= c.slow {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(time.Duration(to) * time.Microsecond)
	p := model.Partition(to/3 - 1)
	return quorum.AppendPositions(nil, []quorum.Position{{Group: uint32(p), Voters: c.replicas(p)}}), nil
}

func TestAWideProbeAsksMajoritiesFirst(t *testing.T) {
	const width = 160
	for _, test := range []struct {
		stalled   int
		mostCalls int64
		within    time.Duration
	}{
		{0, 2*width + width/stragglers, time.Millisecond},
		{width / stragglers / 2, 2*width + width/stragglers, time.Millisecond},
		{width, 3 * width, retryInterval + time.Millisecond},
	} {
		bubble.Test(t, func(t *testing.T) {
			c := &crowd{slow: 3 * rpc.NodeID(test.stalled)}
			partitions := make([]model.Partition, width)
			for p := range partitions {
				partitions[p] = model.Partition(p)
			}
			began := time.Now()
			s, err := New(Config{Clock: clock.System(), Network: c, Replicas: c.replicas}).Probe(t.Context(), partitions)
			require.NoError(t, err)
			require.LessOrEqual(t, time.Since(began), test.within)
			for _, p := range partitions {
				_, ok := s.ReadIndex(p)
				require.True(t, ok)
			}
			time.Sleep(2 * callTimeout)
			require.LessOrEqual(t, c.calls.Load(), test.mostCalls)
		})
	}
}

func TestALargeReadUsesEveryReplicaThatIsKeepingUp(t *testing.T) {
	for name, c := range map[string]struct {
		behind    int64
		delay     time.Duration
		preferred int
	}{
		"a little slow and behind": {3, 5 * time.Millisecond, 3},
		"far behind":               {500, 0, 2},
		"stalled":                  {0, time.Minute, 2},
	} {
		bubble.Test(t, func(t *testing.T) {
			p, replicas := start(t, 2, 3, 4)
			for _, r := range replicas {
				r.commit.Store(1000)
			}
			replicas[4].commit.Add(-c.behind)
			replicas[4].delay.Store(int64(c.delay))
			p.Suspect(3)
			began := time.Now()
			_, preferred := probe(t, p).Patient(t.Context(), 10*time.Millisecond).Candidates(nil, 0)
			require.Equal(t, c.preferred, preferred, name)
			require.Equal(t, min(c.delay, 10*time.Millisecond), time.Since(began), name)
			time.Sleep(callTimeout)
		})
	}
}

// In an overload every node answers late, and all by about as much.
func TestReplicasThatAreAllSlowAreStillAMajority(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p, replicas := start(t, 2, 3, 4)
		for _, delay := range []time.Duration{300 * time.Millisecond, 800 * time.Millisecond, 1500 * time.Millisecond} {
			for _, r := range replicas {
				r.delay.Store(int64(delay))
			}
			_, ok := probe(t, p).ReadIndex(0)
			require.True(t, ok, "all three replicas answer, after %s", delay)
		}
	})
}

func TestACutIsStillMarkedWithinASecond(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p, replicas := start(t, 2, 3, 4)
		probe(t, p)
		for _, r := range replicas {
			r.delay.Store(int64(time.Hour))
		}
		began := time.Now()
		_, ok := probe(t, p).ReadIndex(0)
		require.False(t, ok)
		require.Less(t, time.Since(began), time.Second)
	})
}

// No replica has been slow before, so nothing tells the overload from a cut.
func TestReplicasThatAllTurnSlowAtOnceAreStillAMajority(t *testing.T) {
	if knownbug.Open(t, "C5", "slow replicas were taken for a cut") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		p, replicas := start(t, 2, 3, 4)
		probe(t, p)
		synctest.Wait()
		for _, r := range replicas {
			r.delay.Store(int64(900 * time.Millisecond))
		}
		_, ok := probe(t, p).ReadIndex(0)
		require.True(t, ok, "slow replicas were taken for a cut")
	})
}

// Two of the three replicas run and can be reached at every moment. The shorter cut shows that a late answer alone is waited for.
func TestAReplicaWhoseCutHasJustEndedCountsThoughAnotherStops(t *testing.T) {
	for _, cut := range []time.Duration{2 * time.Second, 5 * time.Second} {
		bubble.Test(t, func(t *testing.T) {
			p, replicas := start(t, 2, 3, 4)
			replicas[2].delay.Store(int64(time.Hour))
			_, ok := probe(t, p).ReadIndex(0)
			require.True(t, ok)
			time.Sleep(cut)

			// TCP has backed off during the cut, so the first answer after it is late.
			replicas[2].delay.Store(int64(900 * time.Millisecond))
			replicas[3].network.Close()
			_, ok = probe(t, p).ReadIndex(0)
			require.True(t, ok, "no majority after a cut of %s", cut)
		})
	}
}

func TestACutThatGoesOnIsWaitedForOnlyJustAfterAnotherReplicaStops(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p, replicas := start(t, 2, 3, 4)
		replicas[2].delay.Store(int64(time.Hour))
		probe(t, p)
		time.Sleep(5 * time.Second)
		replicas[3].network.Close()
		for _, longest := range []time.Duration{4 * time.Second, time.Second} {
			began := time.Now()
			_, ok := probe(t, p).ReadIndex(0)
			require.False(t, ok)
			require.Less(t, time.Since(began), longest)
		}
	})
}

func TestASlowNodeIsReadFromByItsWeight(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p, _ := start(t, 2, 3, 4)
		p.cfg.Weights = func() map[rpc.NodeID]float64 { return map[rpc.NodeID]float64{2: 0.25} }
		offered := map[rpc.NodeID]int{}
		for range 1000 {
			s := probe(t, p)
			synctest.Wait()
			nodes, preferred := s.Candidates(nil, 0)
			require.Len(t, nodes, 3, "it still stands in for the others")
			for _, node := range nodes[:preferred] {
				offered[node]++
			}
		}
		require.InDelta(t, 250, offered[2], 100)
		require.Equal(t, 1000, offered[3])
	})
}

func TestASteadyReadPrefersAnyReplicaUnlessItIsSilentOrFarBehind(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p, replicas := start(t, 2, 3, 4)
		preferred := func() []rpc.NodeID {
			nodes, n := Steady{probe(t, p)}.Candidates(nil, 0)
			require.ElementsMatch(t, []rpc.NodeID{2, 3, 4}, nodes)
			time.Sleep(2 * silentAfter)
			return nodes[:n]
		}
		replicas[2].delay.Store(int64(time.Millisecond))
		require.ElementsMatch(t, []rpc.NodeID{2, 3, 4}, preferred(), "it is only the last to answer")

		replicas[4].commit.Store(closeBehind + 1)
		require.ElementsMatch(t, []rpc.NodeID{2, 4}, preferred())

		replicas[3].commit.Store(1)
		replicas[2].delay.Store(int64(time.Minute))
		preferred()
		require.ElementsMatch(t, []rpc.NodeID{3, 4}, preferred())
	})
}

func TestAProbeDoesNotWaitForTheAnswerToAMuchEarlierOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const roundTrip, queries = 40 * time.Millisecond, 1000
		p, replicas := start(t, 2, 3, 4)
		for _, r := range replicas {
			r.delay.Store(int64(roundTrip))
		}
		var waited atomic.Int64
		for range queries {
			go func() {
				began := time.Now()
				probe(t, p)
				waited.Add(int64(time.Since(began)))
			}()
			time.Sleep(7 * time.Millisecond)
		}
		time.Sleep(time.Second)
		require.Less(t, time.Duration(waited.Load()/queries), roundTrip*6/5)
	})
}

func TestNodesAreSlowOrSilentOnlyBesideTheOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p, replicas := start(t, 2, 3, 4)
		preferred := func() []rpc.NodeID {
			for range 500 {
				go probe(t, p)
				time.Sleep(20 * time.Millisecond)
			}
			s := p.Begin(partition)
			nodes, n := Ahead{s}.Candidates(nil, 0)
			require.NoError(t, p.Await(t.Context(), s))
			steady, m := Steady{s}.Candidates(nil, 0)
			require.ElementsMatch(t, nodes[:n], steady[:m])
			return nodes[:n]
		}
		for _, r := range replicas {
			r.delay.Store(int64(40 * time.Millisecond))
		}
		require.ElementsMatch(t, []rpc.NodeID{2, 3, 4}, preferred())
		replicas[2].delay.Store(int64(400 * time.Millisecond))
		require.ElementsMatch(t, []rpc.NodeID{3, 4}, preferred())
		time.Sleep(2 * time.Second)
	})
}

func TestALargeReadWaitsForADarkNodeOnlyOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const patience = 20 * time.Millisecond
		p, replicas := start(t, 2, 3, 4)
		replicas[2].delay.Store(int64(time.Minute))
		for _, want := range []time.Duration{patience, 0, 0} {
			began := time.Now()
			probe(t, p).Patient(t.Context(), patience)
			require.Equal(t, want, time.Since(began))
			time.Sleep(700 * time.Millisecond)
		}
	})
}
