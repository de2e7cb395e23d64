package bootstrap

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
)

// A testNetwork connects the nodes of a test. It counts the clusters created, and who is in them.
type testNetwork struct {
	t     *testing.T
	wires rpctest.Network
	nodes sync.WaitGroup

	mu       sync.Mutex
	created  int
	clusters map[rpc.NodeID]uint64
}

func (f *testNetwork) initialCluster(members []catalog.Member) (catalog.InitialCluster, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.created++
	voters := []rpc.NodeID{members[0].ID}
	return catalog.InitialCluster{
		Cluster: catalog.Cluster{ID: uint64(members[0].ID), Partitions: 1}, Members: members,
		Voters: map[multiraft.Group][]rpc.NodeID{0: voters, catalog.Group: voters},
	}, nil
}

func (f *testNetwork) start(id rpc.NodeID, after time.Duration, cfg Config, seeds ...rpc.NodeID) {
	f.nodes.Go(func() {
		time.Sleep(after)
		m := f.node(id, cfg, seeds...)
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
		defer cancel()
		s, err := m.JoinOrBootstrap(ctx)
		if err != nil {
			return
		}
		c, err := catalog.New(catalog.Config{Network: m.cfg.Network}, s)
		require.NoError(f.t, err)
		m.cfg.Network.Join(c.Cluster().ID)
		m.Serve(c)
		close(m.verified)
		f.mu.Lock()
		defer f.mu.Unlock()
		f.clusters[id] = c.Cluster().ID
	})
}

func (f *testNetwork) node(id rpc.NodeID, cfg Config, seeds ...rpc.NodeID) *Bootstrapper {
	cfg.Network, cfg.Self = f.wires.Start(f.t, rpc.Config{Self: id}), catalog.Member{ID: id, Peer: id.String()}
	cfg.InitialCluster, cfg.Logger = f.initialCluster, slog.New(slog.DiscardHandler)
	cfg.Save = func(catalog.Snapshot) error { return nil }
	for _, seed := range seeds {
		cfg.Seeds = append(cfg.Seeds, seed.String())
	}
	return New(cfg)
}

func onField(t *testing.T, test func(*testing.T, *testNetwork)) {
	bubble.Test(t, func(t *testing.T) { test(t, &testNetwork{t: t, clusters: map[rpc.NodeID]uint64{}}) })
}

func TestNodesThatEachKnowOneOtherCreateOneCluster(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			onField(t, func(t *testing.T, f *testNetwork) {
				random := rand.New(rand.NewPCG(seed, 0))
				chain := random.Perm(7)
				for i, n := range chain {
					f.start(rpc.NodeID(n+1), time.Duration(random.IntN(20_000))*time.Millisecond, Config{Expect: 7}, rpc.NodeID(chain[max(0, i-1)]+1))
				}
				f.nodes.Wait()
				require.Equal(t, 1, f.created)
				require.Len(t, f.clusters, 7)
			})
		})
	}
}

func TestMoreNodesThanExpectedStillCreateOneCluster(t *testing.T) {
	for seed := range uint64(12) {
		onField(t, func(t *testing.T, f *testNetwork) {
			random := rand.New(rand.NewPCG(seed, 0))
			for id := range rpc.NodeID(5) {
				f.start(id+1, time.Duration(random.IntN(3))*110*time.Millisecond, Config{Expect: 3}, 1, 2, 3, 4, 5)
			}
			f.nodes.Wait()
			require.Equal(t, 1, f.created, "seed %d", seed)
		})
	}
}

func TestNoClusterIsCreatedShortOfNodesOrOfAgreement(t *testing.T) {
	onField(t, func(t *testing.T, f *testNetwork) {
		f.start(1, 0, Config{Expect: 3, Partitions: 8}, 2, 3, 4)
		f.start(2, 0, Config{Expect: 3, Partitions: 8}, 1, 3, 4)
		f.start(3, 0, Config{Expect: 3, Partitions: 9}, 1, 2, 4)
		f.start(4, 0, Config{Expect: 0, Partitions: 8}, 1, 2, 3)
		f.nodes.Wait()
		require.Zero(t, f.created)
	})
}

func TestANodeWhoseReleaseDoesNotFitGivesUpAtOnce(t *testing.T) {
	onField(t, func(t *testing.T, f *testNetwork) {
		f.start(1, 0, Config{Expect: 1})
		f.nodes.Wait()
		newcomer := f.node(2, Config{}, 1)
		newcomer.cfg.Self.Supports = release.Range{Oldest: 8, Newest: 9}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := newcomer.JoinOrBootstrap(ctx)
		require.ErrorContains(t, err, "supports none before 8")
	})
}

func TestANodeOfAnotherClusterIsTurnedAway(t *testing.T) {
	onField(t, func(t *testing.T, f *testNetwork) {
		f.start(1, 0, Config{Expect: 1})
		f.nodes.Wait()
		stranger := f.serve(2, snapshot(2, 0, 2), 1)
		require.ErrorContains(t, stranger.CheckSeeds(t.Context()), "check --join")

		survivor := f.serve(4, snapshot(2, 0, 1, 4), 1)
		require.NoError(t, survivor.CheckSeeds(t.Context()), "the seed is its own member, which has lost its disk")

		member := f.serve(3, snapshot(1, 0, 3), 1, 2)
		require.NoError(t, member.CheckSeeds(t.Context()))
	})
}

// snapshot returns a catalog whose first member is the only voter. Each member's ID is also its address and when it joined.
func snapshot(cluster, version uint64, ids ...rpc.NodeID) catalog.Snapshot {
	initial := catalog.InitialCluster{
		Cluster: catalog.Cluster{ID: cluster, Partitions: 1, Replicas: 1},
		Voters:  map[multiraft.Group][]rpc.NodeID{0: ids[:1], catalog.Group: ids[:1]},
	}
	for _, id := range ids {
		member := catalog.Member{ID: id, Peer: id.String(), Joined: int64(id), Roles: []catalog.Role{catalog.Storage}}
		initial.Members = append(initial.Members, member)
	}
	s := catalog.InitialSnapshot(initial)
	s.Version = version
	return s
}

func (f *testNetwork) serve(id rpc.NodeID, s catalog.Snapshot, seeds ...rpc.NodeID) *Bootstrapper {
	m := f.node(id, Config{}, seeds...)
	c, err := catalog.New(catalog.Config{Network: m.cfg.Network}, s)
	require.NoError(f.t, err)
	m.cfg.Network.Join(c.Cluster().ID)
	m.Serve(c)
	return m
}

func TestAnOnlyVoterTakesANewerCatalogFromItsOwnClusterAlone(t *testing.T) {
	onField(t, func(t *testing.T, f *testNetwork) {
		m := f.node(1, Config{}, 2)
		verified := func() uint64 {
			s, err := m.Verify(t.Context(), snapshot(7, 5, 1, 2))
			require.NoError(t, err)
			return s.Version
		}
		require.EqualValues(t, 5, verified(), "nobody answers")
		f.serve(2, snapshot(8, 9, 1, 2))
		require.EqualValues(t, 5, verified(), "a stranger answers")
		f.serve(2, snapshot(7, 4, 1, 2))
		require.EqualValues(t, 5, verified(), "a member is behind")
		f.serve(2, snapshot(7, 9, 1, 2))
		require.EqualValues(t, 9, verified())
	})
}

func TestAnOnlyVoterThatExpectsOthersWaitsForThem(t *testing.T) {
	onField(t, func(t *testing.T, f *testNetwork) {
		growing := snapshot(7, 5, 1, 2)
		growing.InitialCluster.Cluster.Replicas = 3
		verify := func(cfg Config, s catalog.Snapshot) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := f.node(1, cfg, 2).Verify(ctx, s)
			return err
		}
		require.ErrorIs(t, verify(Config{}, snapshot(7, 5, 1)), context.DeadlineExceeded, "it may only join")
		require.NoError(t, verify(Config{Expect: 1}, snapshot(7, 5, 1)))
		require.ErrorIs(t, verify(Config{Expect: 1}, growing), context.DeadlineExceeded, "a member was to get replicas")
		require.NoError(t, verify(Config{Expect: 1, Lost: []rpc.NodeID{2}}, growing))
		for _, other := range []catalog.Member{{State: catalog.Dead, Roles: []catalog.Role{catalog.Storage}}, {State: catalog.Active}} {
			other.ID, other.Peer = 2, growing.Members[2].Peer
			growing.Members[2] = other
			require.ErrorIs(t, verify(Config{Expect: 1}, growing), context.DeadlineExceeded, "others may have joined since")
		}
		f.node(2, Config{})
		require.NoError(t, verify(Config{}, snapshot(7, 5, 1)), "its seed is an empty node that waits to join")
	})
}

func TestWhatDisplacesANodeThatIsAlone(t *testing.T) {
	// Node 5 is alone in cluster 7, which it created at time 5.
	listedSince := func(joined int64) catalog.Snapshot {
		s := snapshot(8, 1, 2, 3)
		s.Members[3] = catalog.Member{ID: 3, Peer: rpc.NodeID(5).String(), Joined: joined, State: catalog.Dead}
		return s
	}
	// It took writes alone in two runs, and the cluster grew at time 20.
	noted := func(s catalog.Snapshot) catalog.Snapshot {
		s.LoneWrites = []int64{6, 10}
		return s
	}
	for name, c := range map[string]struct {
		theirs    catalog.Snapshot
		displaces bool
		// With these notes, and no others, the other cluster has all that is on the disk.
		has []int64
	}{
		"a cluster that listed its address before": {noted(listedSince(4)), true, []int64{0}},
		"a cluster that listed it only later":      {listedSince(6), false, nil},
		"a cluster that does not list it":          {snapshot(8, 1, 2, 3), false, nil},
		"its own, grown, at a lower version":       {noted(snapshot(7, 1, 20, 5, 30)), true, []int64{0, 6, 10}},
		"its own, grown, without notes":            {snapshot(7, 1, 20, 5, 30), true, []int64{0}},
		"its own, grown, with no other copy":       {noted(snapshot(7, 1, 5, 20)), true, nil},
	} {
		onField(t, func(t *testing.T, f *testNetwork) {
			f.serve(2, c.theirs)
			_, err := f.node(5, Config{Expect: 1}, 2).Verify(t.Context(), snapshot(7, 100, 5))
			if !c.displaces {
				require.NoError(t, err, name)
				return
			}
			var d *Displaced
			require.ErrorAs(t, err, &d, name)
			for note := range int64(40) {
				require.Equal(t, !slices.Contains(c.has, note), d.MayLack(5, note), "%s, with the note %d", name, note)
			}
		})
	}
}

func FuzzDiscoverRequest(f *testing.F) {
	f.Add([]byte(`{"from": {"id": "0000000000000002", "peer": "b"}, "coordinator": "a", "want_promise": true}`))
	network := rpctest.New(f, 1)[0]
	f.Fuzz(func(t *testing.T, body []byte) {
		var g discoverRequest
		if json.Unmarshal(body, &g) == nil {
			m := New(Config{Network: network, Self: catalog.Member{ID: 1, Peer: "a"}, Expect: 2, Logger: slog.New(slog.DiscardHandler)})
			g.Flags = m.flags()
			_, _ = m.serveDiscover(t.Context(), 2, g)
		}
	})
}

func TestOneNodeAtATimeIsAskedForItsCatalogAndASilentOneHoldsUpNone(t *testing.T) {
	onField(t, func(t *testing.T, f *testNetwork) {
		var sending, sent atomic.Int32
		var addresses []string
		for id := rpc.NodeID(2); id < 8; id++ {
			addresses = append(addresses, id.String())
			rpc.HandleJSON(f.node(id, Config{}).cfg.Network, methodInquire, func(ctx context.Context, _ rpc.NodeID, q inquiry) (inquiryResponse, error) {
				if id == 2 {
					<-ctx.Done()
				} else if q != (inquiry{}) {
					assert.EqualValues(t, 1, sending.Add(1))
					time.Sleep(time.Second)
					sending.Add(-1)
					sent.Add(1)
				}
				return inquiryResponse{}, nil
			})
		}
		_, errs := f.node(1, Config{}).search(t.Context(), addresses, inquiry{Cluster: 1}, func(inquiryResponse) bool { return false })
		require.Len(t, errs, 1)
		require.EqualValues(t, 5, sent.Load())
	})
}

func TestFoundersDenyAClusterOnlyForOtherNumbersAndAStrangerTogether(t *testing.T) {
	cluster, had := catalog.Cluster{Partitions: 16, Replicas: 3}, []string{"a", "b", "c", "d"}
	mayHaveFounded := func(cfg Config, seeds ...string) bool {
		cfg.Self.Peer, cfg.Seeds = "a", seeds
		return cfg.MayHaveFounded(cluster, had, nil)
	}
	same, other := Config{Partitions: 16, PartitionsGiven: true}, Config{Partitions: 4, PartitionsGiven: true}
	assert.False(t, mayHaveFounded(same, "a", "x", "y"), "only its own address")
	assert.True(t, mayHaveFounded(same, "a", "b", "x"), "a stranger")
	assert.True(t, mayHaveFounded(other, "a", "b", "c"), "other numbers")
	assert.True(t, mayHaveFounded(Config{Partitions: 512, Replicas: 3}, "a", "b", "x"), "a stranger, and the flags have been dropped")
	assert.False(t, mayHaveFounded(other, "a", "b", "x"))
	assert.False(t, mayHaveFounded(Config{Replicas: 5, ReplicasGiven: true}, "a", "b", "x"))
}
