package bootstrap

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/rpc"
)

const formerCluster = 70

// forgetting returns the Config of a founder that belonged to formerCluster, together with some others.
func forgetting(expect int, others ...rpc.NodeID) Config {
	forgotten := map[string][]uint64{}
	for _, id := range others {
		forgotten[id.String()] = []uint64{formerCluster}
	}
	return Config{Expect: expect, Forgotten: func() map[string][]uint64 { return forgotten }}
}

func TestALoneFounderGoesAheadOnceItsForgottenPeersHaveReturnedEmpty(t *testing.T) {
	onField(t, func(t *testing.T, f *testNetwork) {
		f.start(1, 0, forgetting(1, 2, 3))
		f.start(2, 0, Config{}, 1)
		f.start(3, 30*time.Second, Config{}, 1)
		time.Sleep(29 * time.Second)
		f.mu.Lock()
		early := f.created
		f.mu.Unlock()
		f.nodes.Wait()
		require.Zero(t, early, "one of them is still silent")
		require.Equal(t, 1, f.created)
	})
}

func TestAFounderCreatesNoClusterWhileAForgottenPeerHasTheOldOne(t *testing.T) {
	onField(t, func(t *testing.T, f *testNetwork) {
		saved := snapshot(formerCluster, 0, 2, 1)
		f.node(2, Config{Saved: &saved})
		f.start(1, 0, forgetting(1, 2))
		f.node(6, Config{Discarded: true})
		f.start(5, 0, forgetting(1, 6))
		f.nodes.Wait()
		require.Zero(t, f.created)

		close(f.serve(3, snapshot(formerCluster, 0, 3, 4)).verified)
		f.start(4, 0, forgetting(1, 3))
		f.nodes.Wait()
		require.Equal(t, map[rpc.NodeID]uint64{4: formerCluster}, f.clusters)
	})
}

func TestAFounderLooksForForgottenPeersByTheAddressesThatItsSeedsAdvertise(t *testing.T) {
	for created, recalled := range []func() map[string][]uint64{forgetting(2, 3).Forgotten, nil} {
		onField(t, func(t *testing.T, f *testNetwork) {
			second := catalog.Member{ID: 2, Peer: rpc.NodeID(2).String()}
			New(Config{Network: f.wires.Start(t, rpc.Config{Self: 2, Address: "by-name"}), Self: second, Expect: 2})
			var asked [][]string
			recall := func(seeds []string) func() map[string][]uint64 {
				asked = append(asked, seeds)
				return recalled
			}
			f.start(1, 0, Config{Expect: 2, Seeds: []string{"by-name"}, ForgottenWith: recall})
			f.start(2, 0, Config{Expect: 2}, 1)
			f.nodes.Wait()
			require.Equal(t, [][]string{{second.Peer}}, asked)
			require.Equal(t, created, f.created)
		})
	}
}

func TestTheEmptiedMembersOfOneClusterCanFoundTwo(t *testing.T) {
	for _, later := range []time.Duration{0, 20 * time.Second} {
		onField(t, func(t *testing.T, f *testNetwork) {
			f.start(1, later, forgetting(2, 3, 4), 1, 2)
			f.start(2, later, forgetting(2, 3, 4), 1, 2)
			f.start(3, 0, forgetting(2, 1, 2), 3, 4)
			f.start(4, 0, forgetting(2, 1, 2), 3, 4)
			f.nodes.Wait()
			require.Equal(t, map[rpc.NodeID]uint64{1: 1, 2: 1, 3: 3, 4: 3}, f.clusters)
		})
	}
}

func TestFoundersDoNotFollowAForgottenPeerIntoAnotherCluster(t *testing.T) {
	onField(t, func(t *testing.T, f *testNetwork) {
		close(f.serve(3, snapshot(formerCluster+1, 0, 3)).verified)
		f.start(1, 0, forgetting(2, 3), 1, 2)
		f.start(2, 0, forgetting(2, 3), 1, 2)
		f.nodes.Wait()
		require.Equal(t, map[rpc.NodeID]uint64{1: 1, 2: 1}, f.clusters)
	})
}

func TestAFounderRejoinsWhicheverOfItsFormerClustersAPeerServes(t *testing.T) {
	for _, clusters := range [][]uint64{{formerCluster, formerCluster + 1}, {formerCluster + 1, formerCluster}} {
		onField(t, func(t *testing.T, f *testNetwork) {
			close(f.serve(2, snapshot(formerCluster, 0, 2, 1)).verified)
			f.start(1, 0, Config{Expect: 1, Forgotten: func() map[string][]uint64 { return map[string][]uint64{rpc.NodeID(2).String(): clusters} }})
			f.nodes.Wait()
			require.Equal(t, map[rpc.NodeID]uint64{1: formerCluster}, f.clusters)
		})
	}
}

// remembering is forgetting for a node whose peers file was written at a version of the catalog.
func remembering(version uint64, expect int, others ...rpc.NodeID) Config {
	cfg := forgetting(expect, others...)
	cfg.Roster = Roster{Cluster: formerCluster, Version: version, Addresses: slices.Collect(maps.Keys(cfg.Forgotten()))}
	cfg.Emptied = func(string) bool { return false }
	return cfg
}

// Node 4 joined while the founder was down, so only node 2's peers file names it. It is down, and has the cluster's data.
func TestALoneFounderWaitsForAMemberThatJoinedInItsAbsence(t *testing.T) {
	onField(t, func(t *testing.T, f *testNetwork) {
		f.start(1, 0, remembering(1, 1, 2))
		f.start(2, 0, remembering(2, 0, 1, 4), 1)
		f.nodes.Wait()
		require.Zero(t, f.created, "a second cluster was founded")
	})
}

func TestALoneFounderRejoinsThroughAMemberThatJoinedInItsAbsence(t *testing.T) {
	onField(t, func(t *testing.T, f *testNetwork) {
		close(f.serve(5, snapshot(formerCluster, 0, 5, 1)).verified)
		f.node(2, remembering(2, 0, 1, 4))
		f.node(4, remembering(3, 0, 1, 2, 5))
		f.start(1, 0, remembering(1, 1, 2))
		f.nodes.Wait()
		require.Equal(t, map[rpc.NodeID]uint64{1: formerCluster}, f.clusters)
	})
}

// In each case node 2 names node 4, which never answers.
func TestALoneFounderDoesNotWaitForANodeThatCannotHaveItsCluster(t *testing.T) {
	seeingItEmptied := func(cfg Config) Config {
		cfg.Emptied = func(address string) bool { return address == rpc.NodeID(4).String() }
		return cfg
	}
	founder, second, third := remembering(5, 1, 2, 3), remembering(6, 0, 1, 3, 4), remembering(5, 0, 1, 2)
	stranger := second
	stranger.Roster.Cluster++
	for name, nodes := range map[string][3]Config{
		"the founder saw it leave":           {founder, remembering(4, 0, 1, 3, 4), third},
		"another peer saw it leave":          {founder, second, remembering(7, 0, 1, 2)},
		"the founder had been removed":       {founder, remembering(6, 0, 3, 4), third},
		"it was in another cluster":          {founder, stranger, third},
		"the founder sees its folder empty":  {seeingItEmptied(founder), second, third},
		"the peer sees its folder empty":     {founder, seeingItEmptied(second), third},
		"the founder has no file of its own": {forgetting(1, 2, 3), second, third},
	} {
		t.Run(name, func(t *testing.T) {
			onField(t, func(t *testing.T, f *testNetwork) {
				f.node(2, nodes[1])
				f.node(3, nodes[2])
				f.start(1, 0, nodes[0])
				f.nodes.Wait()
				require.Equal(t, 1, f.created)
			})
		})
	}
}

// A founder that expects no others does not wait for its seeds as such.
func TestALoneFounderWaitsForALaterMemberThatIsAlsoItsSeed(t *testing.T) {
	onField(t, func(t *testing.T, f *testNetwork) {
		f.start(1, 0, remembering(1, 1, 2), 4)
		f.start(2, 0, remembering(2, 0, 1, 4), 1)
		f.nodes.Wait()
		require.Zero(t, f.created, "a second cluster was founded")
	})
}

// Only the third founder remembers node 4, which is down. The other two would be enough.
func TestFoundersWaitWhileOneOfTheirSeedsWaitsForAForgottenMember(t *testing.T) {
	for _, returns := range []bool{false, true} {
		onField(t, func(t *testing.T, f *testNetwork) {
			f.start(1, 0, Config{Expect: 2}, 1, 2, 3)
			f.start(2, 0, Config{Expect: 2}, 1, 2, 3)
			f.start(3, 10*time.Second, forgetting(2, 4), 1, 2, 3)
			if returns {
				f.start(4, 30*time.Second, Config{}, 1)
			}
			f.nodes.Wait()
			if returns {
				require.Equal(t, 1, f.created, "it has returned empty")
			} else {
				require.Zero(t, f.created, "a second cluster was founded")
			}
		})
	}
}
