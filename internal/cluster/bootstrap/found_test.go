package bootstrap

import (
	"context"
	"encoding/json"
	"flag"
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

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
)

var histories = flag.Uint64("histories", 6, "how many random histories to compare with the oracle")

// settleTime is long enough for news to pass along any chain of seeds in these tests.
const settleTime = 15 * time.Second

// A site has machines that keep their addresses and flags, while their processes and disks come and go.
type site struct {
	t        *testing.T
	wires    rpctest.Network
	machines []*machine
	founded  atomic.Uint64
	disks    rpc.NodeID
}

type machine struct {
	site *site
	cfg  Config
	disk atomic.Pointer[catalog.Snapshot]
	// node is nil while no process runs.
	node *Bootstrapper
	kill func()
}

// onSite gives machine i the machines seeds[i] as its --join, and starts none.
func onSite(t *testing.T, seeds [][]int, test func(*testing.T, *site)) {
	bubble.Test(t, func(t *testing.T) {
		s := &site{t: t}
		for _, named := range seeds {
			s.add(named...)
		}
		test(t, s)
	})
}

func addressOf(machine int) string { return fmt.Sprint("machine-", machine) }

func (s *site) add(seeds ...int) *machine {
	m := &machine{site: s}
	m.cfg = Config{InitialCluster: s.initialCluster, Logger: slog.New(slog.DiscardHandler)}
	m.cfg.Self.Peer = addressOf(len(s.machines))
	m.cfg.Save = func(saved catalog.Snapshot) error {
		m.disk.Store(&saved)
		return nil
	}
	for _, seed := range seeds {
		m.cfg.Seeds = append(m.cfg.Seeds, addressOf(seed))
	}
	m.wipe()
	s.machines = append(s.machines, m)
	s.t.Cleanup(m.stop)
	return m
}

// initialCluster numbers the clusters from 1.
func (s *site) initialCluster(members []catalog.Member) (catalog.InitialCluster, error) {
	voters := []rpc.NodeID{members[0].ID}
	return catalog.InitialCluster{
		Cluster: catalog.Cluster{ID: s.founded.Add(1), Partitions: 1}, Members: members,
		Voters: map[multiraft.Group][]rpc.NodeID{0: voters, catalog.Group: voters},
	}, nil
}

func (s *site) startAll() {
	for _, m := range s.machines {
		m.start()
	}
	time.Sleep(settleTime)
}

func (m *machine) wipe() {
	m.stop()
	m.site.disks++
	m.cfg.Self.ID = m.site.disks
	m.disk.Store(nil)
}

func (m *machine) stop() {
	if m.node != nil {
		m.kill()
		m.node = nil
	}
}

func (m *machine) start() {
	m.stop()
	cfg := m.cfg
	cfg.Saved = m.disk.Load()
	// A member calls machine i as node firstCalled+i, whichever disk that machine has by now.
	const firstCalled = 1 << 20
	resolve := func(id rpc.NodeID) (string, bool) { return addressOf(int(id - firstCalled)), id >= firstCalled }
	cfg.Network = m.site.wires.Start(m.site.t, rpc.Config{Self: cfg.Self.ID, Address: cfg.Self.Peer, Resolve: resolve})
	node, machines := New(cfg), len(m.site.machines)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if cfg.Saved == nil {
			if _, err := node.Join(ctx); err != nil {
				return
			}
		}
		m.serve(node)
		for clock.Sleep(ctx, 500*time.Millisecond+time.Duration(cfg.Self.ID%16)*37*time.Millisecond) {
			for i := range rpc.NodeID(machines) {
				cfg.Network.Send(firstCalled+i, rpc.Control, "ping", nil)
			}
		}
	})
	m.node, m.kill = node, func() {
		cancel()
		running.Wait()
		cfg.Network.Close()
	}
}

// serve lets any newcomer in, since these clusters have no log that could record one.
func (m *machine) serve(node *Bootstrapper) {
	saved, network := m.disk.Load(), node.cfg.Network
	encoded, err := json.Marshal(saved)
	network.Handle(methodJoin, func(context.Context, rpc.NodeID, []byte) ([]byte, error) {
		return slices.Clone(encoded), err
	})
	if c, err := catalog.New(catalog.Config{Network: network}, *saved); assert.NoError(m.site.t, err) {
		network.Join(c.Cluster().ID)
		node.Serve(c)
	}
}

// cluster returns the ID on the machine's disk, or 0.
func (m *machine) cluster() uint64 {
	if saved := m.disk.Load(); saved != nil {
		return saved.InitialCluster.Cluster.ID
	}
	return 0
}

func (s *site) clusters() (ids []uint64) {
	for _, m := range s.machines {
		ids = append(ids, m.cluster())
	}
	return ids
}

// An oracle says which machines belong to the cluster, by their flags and by what was done to them.
type oracle struct {
	seeds                [][]int
	hasID, runs, belongs []bool
}

func (o *oracle) serves(i int) bool { return o.runs[i] && o.belongs[i] }

func (o *oracle) spread() {
	for range o.seeds {
		for i, seeds := range o.seeds {
			for other := range o.seeds {
				finds := o.hasID[i] || slices.Contains(seeds, other)
				o.belongs[i] = o.belongs[i] || (o.runs[i] && finds && o.serves(other))
			}
		}
	}
}

// looksNew reports whether all the machines to which the seeds lead from one are running, empty and without an ID.
func (o *oracle) looksNew(i int, seen map[int]bool) bool {
	if seen[i] {
		return true
	}
	seen[i] = true
	empty := o.runs[i] && !o.belongs[i] && !o.hasID[i]
	return empty && !slices.ContainsFunc(o.seeds[i], func(seed int) bool { return !o.looksNew(seed, seen) })
}

// randomSeeds returns seeds that lead every machine to one of them, by any number of steps.
func randomSeeds(random *rand.Rand) [][]int {
	order := random.Perm(2 + random.IntN(5))
	seeds := make([][]int, len(order))
	for place, i := range order {
		seeds[i] = append(random.Perm(len(order))[:random.IntN(3)], order[random.IntN(max(place, 1))])
	}
	return seeds
}

func TestWipesAndRestartsNeverMakeASecondCluster(t *testing.T) {
	for seed := range *histories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			seeds := randomSeeds(random)
			onSite(t, seeds, func(t *testing.T, s *site) {
				s.startAll()
				require.Zero(t, s.founded.Load(), "clusters that nobody has asked for")
				s.initEverywhereAtOnce()
				all := func() []bool { return slices.Repeat([]bool{true}, len(seeds)) }
				o := &oracle{seeds: seeds, hasID: make([]bool, len(seeds)), runs: all(), belongs: all()}
				s.compare(o)
				for i, m := range s.machines {
					if o.hasID[i] = random.IntN(4) == 0; o.hasID[i] {
						m.cfg.ClusterID = 1
					}
				}
				for range 6 {
					s.disturb(o, random)
					s.compare(o)
				}
			})
		})
	}
}

func (s *site) initEverywhereAtOnce() {
	var calls sync.WaitGroup
	var successes atomic.Int32
	for _, m := range s.machines {
		calls.Go(func() {
			if m.node.Found(s.t.Context(), Wish{}).Refusal == nil {
				successes.Add(1)
			}
		})
	}
	calls.Wait()
	require.EqualValues(s.t, 1, successes.Load())
}

// disturb stops some machines, wipes some of those, and then starts some of all that are down.
func (s *site) disturb(o *oracle, random *rand.Rand) {
	for i, m := range s.machines {
		switch random.IntN(3) {
		case 0:
			m.stop()
			o.runs[i] = false
		case 1:
			m.wipe()
			o.runs[i], o.belongs[i] = false, false
		}
	}
	for i, m := range s.machines {
		if !o.runs[i] && random.IntN(4) > 0 {
			m.start()
			o.runs[i] = true
		}
	}
}

// compare also repeats the operator's call wherever the oracle says that it must be refused.
func (s *site) compare(o *oracle) {
	time.Sleep(settleTime)
	o.spread()
	want, isRunning := make([]uint64, len(s.machines)), false
	for i := range s.machines {
		isRunning = isRunning || o.serves(i)
	}
	for i, m := range s.machines {
		if o.belongs[i] {
			want[i] = 1
		}
		if o.runs[i] && (isRunning || !o.looksNew(i, map[int]bool{})) {
			require.NotNil(s.t, m.node.Found(s.t.Context(), Wish{}).Refusal, "machine %d of %+v", i, o)
		}
	}
	require.Equal(s.t, want, s.clusters(), "%+v", o)
	require.EqualValues(s.t, 1, s.founded.Load())
}

func TestWhatKeepsAClusterFromBeingFounded(t *testing.T) {
	for says, c := range map[string]struct {
		change func(*Config)
		kind   RefusalKind
	}{
		"machine-9 does not answer": {func(cfg *Config) { cfg.Seeds = append(cfg.Seeds, addressOf(9)) }, NotYet},
		"cluster 0000000000000007":  {func(cfg *Config) { cfg.ClusterID = 7 }, Exists},
		"has belonged to a cluster": {func(cfg *Config) { cfg.Discarded = true }, Exists},
		"--partitions 9":            {func(cfg *Config) { cfg.Partitions = 9 }, BadFlags},
		"--replicas 5":              {func(cfg *Config) { cfg.Replicas = 5 }, BadFlags},
		"--external-url none":       {func(cfg *Config) { cfg.LacksExternalURL = true }, BadFlags},
		"only 3 of 4 nodes":         {func(*Config) {}, NotYet},
	} {
		onSite(t, slices.Repeat([][]int{{0, 1, 2}}, 3), func(t *testing.T, s *site) {
			c.change(&s.machines[2].cfg)
			s.startAll()
			refusal := s.machines[1].node.Found(t.Context(), Wish{Nodes: 4}).Refusal
			require.NotNil(t, refusal, says)
			assert.Contains(t, refusal.Reason, says)
			assert.Equal(t, c.kind, refusal.Kind, says)
			assert.Zero(t, s.founded.Load())
		})
	}
}

func TestSeedsThatLeadToNoCommonNodeFoundNothing(t *testing.T) {
	onSite(t, [][]int{{1, 2}, {1}, {2}}, func(t *testing.T, s *site) {
		s.startAll()
		require.Contains(t, s.machines[0].node.Found(t.Context(), Wish{}).Refusal.Reason, "no common node")
	})
}

func TestEmptyNodesThatNoSeedNamesAreFirstMembersToo(t *testing.T) {
	onSite(t, slices.Repeat([][]int{{2, 3}}, 6), func(t *testing.T, s *site) {
		s.startAll()
		s.machines[5].stop()
		require.Equal(t, Outcome{Cluster: 1}, s.machines[3].node.Found(t.Context(), Wish{Nodes: 5}))
		require.Len(t, s.machines[2].disk.Load().Members, 5)
	})
}

// Machine 0 is a cluster that keeps calling the addresses of the others, as it would those of its dead members.
func TestAnotherClustersCallsSwallowNoNode(t *testing.T) {
	onSite(t, [][]int{nil, {1, 2}, {1, 2}, {0}}, func(t *testing.T, s *site) {
		s.machines[0].cfg.FoundsItself = true
		s.machines[3].cfg.ClusterID = 2
		s.startAll()
		require.Equal(t, []uint64{1, 0, 0, 0}, s.clusters())
		s.machines[1].start() // Neither has been called yet when the operator's call comes.
		s.machines[2].start()
		refusal := s.machines[1].node.Found(t.Context(), Wish{}).Refusal
		require.NotNil(t, refusal)
		require.Equal(t, Exists, refusal.Kind)
		require.Contains(t, refusal.Reason, "machine-0 runs in a cluster")
		require.Equal(t, Outcome{Cluster: 2}, s.machines[1].node.Found(t.Context(), Wish{Beside: true}))
		time.Sleep(4 * settleTime)
		require.Equal(t, []uint64{1, 2, 2, 2}, s.clusters())
	})
}

func foundWhileTheFirstIsDown(t *testing.T, former Former, wish Wish) (outcome Outcome) {
	onSite(t, [][]int{nil, {1, 2}, {1, 2}}, func(t *testing.T, s *site) {
		s.machines[0].cfg.FoundsItself = true
		s.machines[2].cfg.Former = former
		s.startAll()
		s.machines[0].stop()
		time.Sleep(callerLifetime)
		outcome = s.machines[1].node.Found(t.Context(), wish)
	})
	return outcome
}

func TestAClusterCanBeFoundedOnceAnotherHasStoppedCallingItsNodes(t *testing.T) {
	require.Equal(t, Outcome{Cluster: 2}, foundWhileTheFirstIsDown(t, Former{}, Wish{}), "they were never its members")
	former := Former{Cluster: 1, Peers: []string{"elsewhere:9500"}}
	require.Contains(t, foundWhileTheFirstIsDown(t, former, Wish{}).Refusal.Reason, "elsewhere:9500 may still have its data")
	require.Equal(t, Outcome{Cluster: 2}, foundWhileTheFirstIsDown(t, former, Wish{Beside: true}))
}

// Members that have lost their whole machines remember nothing.
func TestInitFoundsNoSecondClusterOnNewMachinesWhileTheFirstIsDown(t *testing.T) {
	if knownbug.Open(t, "E526", "a second cluster") {
		return
	}
	require.Zero(t, foundWhileTheFirstIsDown(t, Former{}, Wish{}).Cluster, "a second cluster")
}

func TestAnOnlyMemberLetsOthersJoinOnlyIfAnOldCopyOfItsDiskWouldWait(t *testing.T) {
	onField(t, func(t *testing.T, f *testNetwork) {
		for _, seeds := range [][]rpc.NodeID{nil, {1}, {2}, {1, 2}} {
			for _, expectsNobody := range []bool{false, true} {
				node := f.node(1, Config{ExpectsNobody: expectsNobody}, seeds...)
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				_, waited := node.Verify(ctx, snapshot(7, 5, 1))
				cancel()
				grows := slices.Contains(seeds, 2) && !expectsNobody
				require.Equal(t, grows, !node.staysAlone(t.Context()), "%v, %v", seeds, expectsNobody)
				require.Equal(t, grows, waited != nil, "%v, %v", seeds, expectsNobody)
			}
		}
	})
}
