package muster

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/peer"
	"github.com/harborlight/tidemark/internal/peer/peertest"
	"github.com/harborlight/tidemark/internal/replog"
)

// A field is where nodes meet. It counts the clusters founded, and who is in them.
type field struct {
	t     *testing.T
	wires peertest.Wires
	nodes sync.WaitGroup

	mu       sync.Mutex
	founded  int
	clusters map[peer.ID]uint64
}

func (f *field) charter(founders []catalog.Member) (catalog.Charter, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.founded++
	voters := []peer.ID{founders[0].ID}
	return catalog.Charter{
		Cluster: catalog.Cluster{ID: uint64(founders[0].ID), Partitions: 1}, Members: founders,
		Voters: map[replog.Group][]peer.ID{0: voters, catalog.Group: voters},
	}, nil
}

func (f *field) start(id peer.ID, after time.Duration, cfg Config, seeds ...peer.ID) {
	f.nodes.Go(func() {
		time.Sleep(after)
		m := f.node(id, cfg, seeds...)
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
		defer cancel()
		s, err := m.Gather(ctx)
		if err != nil {
			return
		}
		c, err := catalog.New(catalog.Config{Network: m.cfg.Network}, s)
		require.NoError(f.t, err)
		m.cfg.Network.Join(c.Cluster().ID)
		m.Serve(c)
		f.mu.Lock()
		defer f.mu.Unlock()
		f.clusters[id] = c.Cluster().ID
	})
}

func (f *field) node(id peer.ID, cfg Config, seeds ...peer.ID) *Muster {
	cfg.Network, cfg.Self = f.wires.Start(f.t, peer.Config{Self: id}), catalog.Member{ID: id, Peer: id.String()}
	cfg.Charter, cfg.Logger = f.charter, slog.New(slog.DiscardHandler)
	for _, seed := range seeds {
		cfg.Seeds = append(cfg.Seeds, seed.String())
	}
	return New(cfg)
}

func onField(t *testing.T, test func(*testing.T, *field)) {
	bubble.Test(t, func(t *testing.T) { test(t, &field{t: t, clusters: map[peer.ID]uint64{}}) })
}

func TestNodesThatEachKnowOneOtherFoundOneCluster(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			onField(t, func(t *testing.T, f *field) {
				random := rand.New(rand.NewPCG(seed, 0))
				chain := random.Perm(7)
				for i, n := range chain {
					f.start(peer.ID(n+1), time.Duration(random.IntN(20_000))*time.Millisecond, Config{Expect: 7}, peer.ID(chain[max(0, i-1)]+1))
				}
				f.nodes.Wait()
				require.Equal(t, 1, f.founded)
				require.Len(t, f.clusters, 7)
			})
		})
	}
}

func TestMoreNodesThanExpectedStillFoundOneCluster(t *testing.T) {
	for seed := range uint64(12) {
		onField(t, func(t *testing.T, f *field) {
			random := rand.New(rand.NewPCG(seed, 0))
			for id := range peer.ID(5) {
				f.start(id+1, time.Duration(random.IntN(3))*110*time.Millisecond, Config{Expect: 3}, 1, 2, 3, 4, 5)
			}
			f.nodes.Wait()
			require.Equal(t, 1, f.founded, "seed %d", seed)
		})
	}
}

func TestNoClusterIsFoundedShortOfNodesOrOfAgreement(t *testing.T) {
	onField(t, func(t *testing.T, f *field) {
		f.start(1, 0, Config{Expect: 3, Partitions: 8}, 2, 3, 4)
		f.start(2, 0, Config{Expect: 3, Partitions: 8}, 1, 3, 4)
		f.start(3, 0, Config{Expect: 3, Partitions: 9}, 1, 2, 4)
		f.start(4, 0, Config{Expect: 0, Partitions: 8}, 1, 2, 3)
		f.nodes.Wait()
		require.Zero(t, f.founded)
	})
}

func TestANodeOfAnotherClusterIsTurnedAway(t *testing.T) {
	onField(t, func(t *testing.T, f *field) {
		f.start(1, 0, Config{Expect: 1})
		f.nodes.Wait()
		stranger := f.node(2, Config{}, 1)
		stranger.cfg.Network.Join(2)
		require.ErrorContains(t, stranger.CheckSeeds(t.Context()), "check --join")

		member := f.node(3, Config{}, 1, 2)
		member.cfg.Network.Join(1)
		require.NoError(t, member.CheckSeeds(t.Context()))
	})
}

func TestAnOnlyVoterTakesANewerCatalogFromItsOwnClusterAlone(t *testing.T) {
	onField(t, func(t *testing.T, f *field) {
		snapshot := func(cluster, version uint64) catalog.Snapshot {
			charter, _ := f.charter([]catalog.Member{{ID: 1, Peer: peer.ID(1).String()}})
			charter.Cluster.ID = cluster
			s := catalog.Genesis(charter)
			s.Version = version
			return s
		}
		serve := func(id peer.ID, s catalog.Snapshot) {
			m := f.node(id, Config{})
			c, err := catalog.New(catalog.Config{Network: m.cfg.Network}, s)
			require.NoError(t, err)
			m.cfg.Network.Join(c.Cluster().ID)
			m.Serve(c)
		}
		m, saved := f.node(1, Config{}, 2), snapshot(7, 5)
		require.EqualValues(t, 5, m.Recall(t.Context(), saved, nil).Version, "nobody answers")
		serve(2, snapshot(8, 9))
		require.EqualValues(t, 5, m.Recall(t.Context(), saved, nil).Version, "a stranger answers")
		serve(2, snapshot(7, 4))
		require.EqualValues(t, 5, m.Recall(t.Context(), saved, nil).Version, "a member is behind")
		serve(2, snapshot(7, 9))
		require.EqualValues(t, 9, m.Recall(t.Context(), saved, nil).Version)
	})
}

func FuzzGreeting(f *testing.F) {
	f.Add([]byte(`{"from": {"id": "0000000000000002", "peer": "b"}, "convener": "a", "pledge": true}`))
	network := peertest.New(f, 1)[0]
	f.Fuzz(func(t *testing.T, body []byte) {
		var g greeting
		if json.Unmarshal(body, &g) == nil {
			m := New(Config{Network: network, Self: catalog.Member{ID: 1, Peer: "a"}, Expect: 2, Logger: slog.New(slog.DiscardHandler)})
			g.Terms = m.terms()
			_, _ = m.greet(t.Context(), 2, g)
		}
	})
}
