package bootstrap

import (
	"context"
	"encoding/json"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
)

// A testNetwork connects the nodes of a test.
type testNetwork struct {
	t     *testing.T
	wires rpctest.Network
}

func (f *testNetwork) node(id rpc.NodeID, cfg Config, seeds ...rpc.NodeID) *Bootstrapper {
	cfg.Network, cfg.Self = f.wires.Start(f.t, rpc.Config{Self: id}), catalog.Member{ID: id, Peer: id.String()}
	cfg.Logger = slog.New(slog.DiscardHandler)
	cfg.Save = func(catalog.Snapshot) error { return nil }
	for _, seed := range seeds {
		cfg.Seeds = append(cfg.Seeds, seed.String())
	}
	return New(cfg)
}

func onField(t *testing.T, test func(*testing.T, *testNetwork)) {
	bubble.Test(t, func(t *testing.T) { test(t, &testNetwork{t: t}) })
}

func TestANodeWhoseReleaseDoesNotFitGivesUpAtOnce(t *testing.T) {
	onField(t, func(t *testing.T, f *testNetwork) {
		f.serve(1, snapshot(1, 0, 1))
		newcomer := f.node(2, Config{}, 1)
		newcomer.cfg.Self.Supports = release.Range{Oldest: 8, Newest: 9}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := newcomer.Join(ctx)
		require.ErrorContains(t, err, "supports none before 8")
	})
}

func TestANodeJoinsHoweverLongTheCatalogTakesToCome(t *testing.T) {
	onField(t, func(t *testing.T, f *testNetwork) {
		member := f.serve(1, snapshot(1, 0, 1, 2))
		member.cfg.Network.Handle(methodJoin, func(ctx context.Context, from rpc.NodeID, request []byte) ([]byte, error) {
			clock.Sleep(ctx, 5*time.Minute)
			return member.serveJoin(ctx, from, request)
		})
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
		defer cancel()
		_, err := f.node(2, Config{}, 1).Join(ctx)
		require.NoError(t, err)
	})
}

func TestANodeOfAnotherClusterIsTurnedAway(t *testing.T) {
	onField(t, func(t *testing.T, f *testNetwork) {
		f.serve(1, snapshot(1, 0, 1))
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
		require.NoError(t, verify(Config{ExpectsNobody: true}, snapshot(7, 5, 1)))
		require.ErrorIs(t, verify(Config{ExpectsNobody: true}, growing), context.DeadlineExceeded,
			"a member was to get replicas")
		require.NoError(t, verify(Config{ExpectsNobody: true, Lost: []rpc.NodeID{2}}, growing))
		for _, other := range []catalog.Member{{State: catalog.Dead, Roles: []catalog.Role{catalog.Storage}}, {State: catalog.Active}} {
			other.ID, other.Peer = 2, growing.Members[2].Peer
			growing.Members[2] = other
			require.ErrorIs(t, verify(Config{ExpectsNobody: true}, growing), context.DeadlineExceeded,
				"others may have joined since")
		}
		f.node(2, Config{})
		require.NoError(t, verify(Config{}, snapshot(7, 5, 1)), "its seed is an empty node that waits to join")
	})
}

func TestOnlyItsOwnClusterDisplacesANodeThatIsAlone(t *testing.T) {
	onField(t, func(t *testing.T, f *testNetwork) {
		verifyBeside := func(theirs catalog.Snapshot) error {
			f.serve(2, theirs)
			_, err := f.node(5, Config{}, 2).Verify(t.Context(), snapshot(7, 100, 5))
			return err
		}
		require.NoError(t, verifyBeside(snapshot(8, 1, 2, 3)), "another cluster")
		require.NoError(t, verifyBeside(snapshot(8, 1, 2, 5)), "another cluster that lists its address")
		require.ErrorAs(t, verifyBeside(snapshot(7, 1, 20, 5, 30)), new(*Displaced), "its own, at a lower version")
		require.ErrorAs(t, verifyBeside(snapshot(7, 1, 5, 20)), new(*Displaced), "its own, with no other copy yet")
	})
}

func FuzzDiscoverRequest(f *testing.F) {
	f.Add([]byte(`{"from": {"id": "0000000000000002", "peer": "b"}}`))
	network := rpctest.New(f, 1)[0]
	f.Fuzz(func(t *testing.T, body []byte) {
		var g discoverRequest
		if json.Unmarshal(body, &g) == nil {
			m := New(Config{Network: network, Self: catalog.Member{ID: 1, Peer: "a"}, Logger: slog.New(slog.DiscardHandler)})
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
