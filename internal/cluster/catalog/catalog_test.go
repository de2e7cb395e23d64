package catalog

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

func testInitialCluster() InitialCluster {
	c := InitialCluster{Cluster: Cluster{ID: 1, Seed: 2, Partitions: 16, Replicas: 2}, Voters: map[multiraft.Group][]rpc.NodeID{Group: {1, 2}}}
	for id := range rpc.NodeID(3) {
		c.Members = append(c.Members, Member{ID: id + 1, Peer: fmt.Sprintf("peer%d", uint64(id+1))})
	}
	for g := range multiraft.Group(16) {
		c.Voters[g] = []rpc.NodeID{rpc.NodeID(g%3 + 1), rpc.NodeID((g+1)%3 + 1)}
	}
	return c
}

func testState(t *testing.T, changes ...Change) *state {
	s, err := newState(InitialSnapshot(testInitialCluster()))
	require.NoError(t, err)
	for _, c := range changes {
		require.NoError(t, s.apply(c))
	}
	return s
}

func configure(id, text string) Change {
	c := &Configure{Tenant: id}
	if err := json.Unmarshal([]byte(text), &c.Overrides); err != nil {
		panic(err)
	}
	return Change{Configure: c}
}

func put(namespace, name, yaml string, rules int) Change {
	return Change{PutGroup: &RuleGroup{Tenant: "a", Namespace: namespace, Name: name, YAML: TextOf([]byte(yaml)), Rules: rules}}
}

func requireRefused(t *testing.T, s *state, c Change, message string) {
	before, _ := json.Marshal(s.Snapshot)
	err := s.apply(c)
	require.ErrorAs(t, err, new(*Invalid))
	require.ErrorContains(t, err, message)
	after, _ := json.Marshal(s.Snapshot)
	require.JSONEq(t, string(before), string(after))
}

func TestTheTemplateFillsInWhatATenantHasNotSet(t *testing.T) {
	s := testState(t, configure("a", `{"max_series": 1}`),
		configure(tenant.Template, `{"max_series": 2, "lateness_seconds": 3, "partitions": 99}`), configure("b", `{}`))
	a, b := s.tenants["a"], s.tenants["b"]
	require.Equal(t, []any{1, 3.0, 8}, []any{a.Settings.MaxSeries, a.Settings.LatenessSeconds, a.Settings.Partitions})
	require.Equal(t, []any{2, 16}, []any{b.Settings.MaxSeries, b.Layout.ShardSize()})
	requireRefused(t, s, configure(tenant.Template, `{"max_series": -1}`), "negative")
}

func TestATenantIsReshardedInTwoStepsAndNeverShrinks(t *testing.T) {
	s := testState(t, configure("a", `{"partitions": 2}`), configure("a", `{"partitions": 4}`))
	require.Equal(t, 2, s.tenants["a"].Layout.ShardSize(), "not before its partitions are fenced")
	requireRefused(t, s, configure("a", `{"partitions": 3}`), "never narrowed")

	for _, from := range []int64{100, 200} {
		require.NoError(t, s.apply(Change{Reshard: &Reshard{Tenant: "a", Span: tenant.Span{From: from, ShardSize: 4}}}))
	}
	require.Equal(t, []tenant.Span{tenant.FirstSpan(2), {From: 100, ShardSize: 4}}, s.tenants["a"].Layout.Spans)

	for _, settled := range []int64{300, 0, 400} {
		require.NoError(t, s.apply(Change{Reshard: &Reshard{Tenant: "a", Span: tenant.Span{From: 100, ShardSize: 4, Settled: settled}}}))
	}
	require.Equal(t, []tenant.Span{tenant.FirstSpan(2), {From: 100, ShardSize: 4, Settled: 300}}, s.tenants["a"].Layout.Spans, "it is settled once")
}

func TestANewDiskAtAnOldAddressInheritsItsReplicas(t *testing.T) {
	s := testState(t, Change{Join: &Member{ID: 9, Peer: "peer1"}}, Change{Join: &Member{ID: 9, Peer: "peer1"}})
	require.Equal(t, Placement{Voters: []rpc.NodeID{9, 2}, Leaving: []rpc.NodeID{1}, Moving: true, Version: 1}, s.Placements[0])
	require.Equal(t, Placement{Voters: []rpc.NodeID{2, 3}}, s.Placements[1])
	require.Len(t, s.members, 3)
	requireRefused(t, s, Change{Join: &Member{ID: 1, Peer: "elsewhere"}}, "was replaced")
}

func TestAMoveCountsOnlyForThePlacementItWasDecidedOn(t *testing.T) {
	move := func(version uint64, voters ...rpc.NodeID) Change {
		return Change{Moves: []Move{{Group: 0, Version: version, Voters: voters}}}
	}
	s := testState(t, move(0, 1, 3), move(1, 1, 2), move(1), move(0, 3, 2))
	require.Equal(t, Placement{Voters: []rpc.NodeID{1, 2}, Leaving: []rpc.NodeID{3}, Moving: true, Version: 2}, s.Placements[0])
	require.NoError(t, s.apply(move(2)))
	require.Equal(t, []rpc.NodeID{1, 2}, s.Placements[0].Holders())
}

func TestATenantsGroupsShareOneBudgetOfMemory(t *testing.T) {
	sized := func(name string, bytes int) Change {
		c := put("n", name, fmt.Sprint(bytes), 1)
		c.PutGroup.Bytes = bytes
		return c
	}
	s := testState(t, configure("a", `{"max_rule_bytes": 100}`), sized("large", 70), sized("small", 30))
	requireRefused(t, s, sized("third", 1), "the largest, n/large, takes 70")
	requireRefused(t, s, sized("small", 31), "over its max_rule_bytes of 100")
	require.NoError(t, s.apply(configure("a", `{"max_rule_bytes": 10}`)))
	require.NoError(t, s.apply(sized("large", 60)), "a tenant over its limit can shrink a group")
}

func TestAllTenantsRulesTogetherFitEachNode(t *testing.T) {
	const memory = 1000
	s := testState(t)
	for _, m := range s.members {
		m.Memory = memory
		require.NoError(t, s.apply(Change{Join: &m}))
	}
	group := func(tenant string, number, bytes int) Change {
		return Change{PutGroup: &RuleGroup{Tenant: tenant, Namespace: "n", Name: fmt.Sprint(number), YAML: TextOf(fmt.Append(nil, bytes)), Bytes: bytes}}
	}
	for _, tenant := range []string{"a", "b", "c", "d"} {
		require.NoError(t, s.apply(configure(tenant, `{}`)))
		for number := range 100 {
			_ = s.apply(group(tenant, number, 10)) // Most are refused.
		}
	}
	for _, m := range s.members {
		held := 0
		for p, groups := range s.groupsByOwner {
			for _, g := range groups {
				if slices.Contains(s.Placements[multiraft.Group(p)].Voters, m.ID) {
					held += g.Bytes
				}
			}
		}
		require.Less(t, held, memory/5*2)
	}
	requireRefused(t, s, group("a", 100, 10), "share of that node's --memory")
	require.NoError(t, s.apply(group("a", 0, 9)), "a group can always shrink")
	require.NoError(t, s.apply(configure("newcomer", `{}`)))
	require.NoError(t, s.apply(group("newcomer", 0, 5)))

	restored, err := newState(s.Snapshot)
	require.NoError(t, err)
	require.Equal(t, s.ruleBytes, restored.ruleBytes)
	require.NoError(t, s.apply(Change{DeleteGroups: &DeleteGroups{Tenant: "a"}}))
	require.NoError(t, s.apply(group("a", 0, 80)))
}

func TestAPagerCountsForWhatItTakesOnceParsed(t *testing.T) {
	s := testState(t, configure("a", `{}`), configure("b", `{}`))
	for _, m := range s.members {
		m.Memory = 64 << 20
		require.NoError(t, s.apply(Change{Join: &m}))
	}
	pager := func(tenant string, parsedBytes int) Change {
		return Change{PutPager: &Pager{Tenant: tenant, Config: fmt.Append(nil, parsedBytes), ParsedBytes: parsedBytes}}
	}
	require.NoError(t, s.apply(pager("a", 8<<20)))
	requireRefused(t, s, pager("b", 8<<20), "no room")
	require.NoError(t, s.apply(pager("b", 100<<10)))
	require.NoError(t, s.apply(Change{DeletePager: "a"}))
	require.NoError(t, s.apply(pager("b", 8<<20)))
}

func TestAGroupThatIsReplacedOftenIsNotKeptEachTime(t *testing.T) {
	var recent recentChanges
	for range 100 {
		recent.add(make([]byte, 1<<20))
	}
	require.Len(t, recent.entries, keptBytes>>20)
}

func TestARuleGroupKeepsItsOwner(t *testing.T) {
	s := testState(t, configure("a", `{"partitions": 1, "max_rules": 5}`), put("n", "g", "old", 2), put("m", "g", "other", 1),
		Change{Reshard: &Reshard{Tenant: "a", Span: tenant.Span{From: 1, ShardSize: 16}}}, put("n", "g", "new", 4), put("n", "g", "new", 4))
	owner, g := s.tenants["a"].Layout.Partitions()[0], s.RuleGroups["a"][1]
	require.Equal(t, []any{"new", owner, uint64(2), uint64(5)}, []any{string(g.YAML.Bytes()), g.Owner, g.Created, g.Revision})
	require.Len(t, s.groupsByOwner[owner], 2)
	requireRefused(t, s, put("n", "h", "more", 1), "max_rules of 5")

	require.NoError(t, s.apply(Change{DeleteGroups: &DeleteGroups{Tenant: "a", Namespace: "m"}}))
	require.Equal(t, []*RuleGroup{g}, s.RuleGroups["a"])
	require.Equal(t, []*RuleGroup{g}, s.groupsByOwner[owner])
}

// soleLog stands for the catalog's log, of which node 2 is the leader.
type soleLog struct {
	mu      sync.Mutex
	replica *Replica
	down    atomic.Bool
	// While it is slow, entries are set aside and get no answer.
	slow       atomic.Bool
	stragglers [][]byte
}

func (l *soleLog) Propose(_ multiraft.Group, entry []byte, done func(any, error)) {
	if l.replica == nil || l.down.Load() {
		done(nil, &multiraft.NotLeader{Leader: 2})
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.slow.Load() {
		l.stragglers = append(l.stragglers, entry)
		return
	}
	done(l.replica.Apply(0, entry))
}

func (l *soleLog) Barrier(context.Context, multiraft.Group) (uint64, error) {
	if l.replica == nil || l.down.Load() {
		return 0, &multiraft.NotLeader{}
	}
	return 0, nil
}

func copies(t *testing.T) ([]*Catalog, *soleLog) { return copiesOf(t, testInitialCluster) }

func copiesOf(t *testing.T, initial func() InitialCluster) ([]*Catalog, *soleLog) {
	networks, log := rpctest.New(t, 3), &soleLog{replica: NewReplica(initial())}
	_, err := log.replica.Open(Group, vfstest.NewMemory(), multiraft.Snapshot{})
	require.NoError(t, err)
	NewReplica(initial()).Serve(networks[0], &soleLog{})
	log.replica.Serve(networks[1], log)
	var all []*Catalog
	for _, network := range networks {
		c, err := New(Config{Network: network, Logger: slog.New(slog.DiscardHandler)}, InitialSnapshot(initial()))
		require.NoError(t, err)
		all = append(all, c)
	}
	return all, log
}

func TestCopiesCatchUpAndOutliveTheLog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		nodes, log := copies(t)
		go func() { _ = nodes[1].Run(t.Context()) }()
		created, err := nodes[0].EnsureTenant(t.Context(), "a")
		require.NoError(t, err)
		require.ErrorAs(t, nodes[0].Apply(t.Context(), configure("a", `{"nothing": 1}`)), new(*Invalid))

		require.NoError(t, nodes[2].Sync(t.Context()))
		time.Sleep(5 * time.Second)
		log.down.Store(true)
		for _, c := range nodes {
			found, err := c.EnsureTenant(t.Context(), "a")
			require.NoError(t, err)
			require.Equal(t, created, found)
		}
		_, err = nodes[0].EnsureTenant(t.Context(), "b")
		require.ErrorIs(t, err, ErrUnavailable)
		require.ErrorIs(t, nodes[2].Sync(t.Context()), ErrUnavailable)
	})
}

func TestAnAttemptThatWasGivenUpCannotUndoALaterChange(t *testing.T) {
	for name, c := range map[string]struct {
		slowFor time.Duration
		outcome error
		revoker int
	}{
		"a retry succeeds":       {slowFor: attemptTimeout / 2, revoker: 2},
		"every attempt is stuck": {slowFor: changeTimeout + time.Second, outcome: ErrUnavailable},
	} {
		bubble.Test(t, func(t *testing.T) {
			nodes, log := copies(t)
			log.slow.Store(true)
			time.AfterFunc(c.slowFor, func() { log.slow.Store(false) })
			require.Equal(t, c.outcome, nodes[0].Apply(t.Context(), Change{Grant: &Token{ID: "t"}}), name)
			time.Sleep(c.slowFor)
			require.NoError(t, nodes[c.revoker].Apply(t.Context(), Change{Revoke: "t"}), name)

			log.mu.Lock()
			defer log.mu.Unlock()
			require.NotEmpty(t, log.stragglers, name)
			for _, entry := range log.stragglers {
				log.replica.Apply(0, entry)
			}
			require.NoError(t, nodes[1].Sync(t.Context()), name)
			require.Empty(t, nodes[1].Snapshot().Tokens, name)
		})
	}
}

func TestChangesMadeTogetherAreNotSentBackToEachCaller(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const callers = 100
		nodes, log := copies(t)
		var sent atomic.Int64
		rpc.HandleJSON(nodes[1].cfg.Network, methodExchange, func(ctx context.Context, _ rpc.NodeID, req request) (reply, error) {
			time.Sleep(10 * time.Millisecond)
			rep, err := log.replica.exchange(ctx, log, req)
			sent.Add(int64(len(rep.Changes)))
			return rep, err
		})
		var wg sync.WaitGroup
		for i := range callers {
			wg.Go(func() {
				_, err := nodes[2].EnsureTenant(t.Context(), fmt.Sprint("team-", i))
				assert.NoError(t, err)
			})
		}
		wg.Wait()
		require.LessOrEqual(t, sent.Load(), int64(3*callers))
	})
}

func TestACopyIsConfirmedOverSlowLinks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		nodes, log := copies(t)
		for _, replica := range nodes[:2] {
			rpc.HandleJSON(replica.cfg.Network, methodExchange, func(ctx context.Context, _ rpc.NodeID, req request) (reply, error) {
				time.Sleep(confirmTimeout + 100*time.Millisecond)
				return log.replica.exchange(ctx, log, req)
			})
		}
		nodes[2].Confirm(t.Context()) // The first call may be the one that finds out how slow they are.
		time.Sleep(confirmPause)
		require.True(t, nodes[2].Confirm(t.Context()))
	})
}

func TestACopyFarBehindTakesASnapshot(t *testing.T) {
	nodes, log := copies(t)
	require.NoError(t, nodes[0].PutRuleGroup(t.Context(), *put("n", "g", "text", 1).PutGroup, nil))
	captured, err := log.replica.Capture()()
	require.NoError(t, err)
	_, err = log.replica.Open(Group, log.replica.dir, captured)
	require.NoError(t, err)

	require.NoError(t, nodes[2].Sync(t.Context()))
	require.Equal(t, nodes[0].Version(), nodes[2].Version())
	g := nodes[0].RuleGroups("a")[0]
	require.Equal(t, []*RuleGroup{g}, nodes[2].RuleGroupsAt(g.Owner))
}

func TestASyncNeverJoinsOneThatHasBegun(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var r coalescer
		var begun atomic.Int64
		var callers sync.WaitGroup
		for range 9 {
			callers.Go(func() {
				before := begun.Load()
				_, _ = r.join(t.Context(), func() ([]byte, error) { begun.Add(1); time.Sleep(time.Second); return nil, nil })
				require.Greater(t, begun.Load(), before)
			})
			time.Sleep(100 * time.Millisecond)
		}
		callers.Wait()
		require.EqualValues(t, 2, begun.Load())
	})
}

func TestLeadersFollowHintsAndElseTakeTurns(t *testing.T) {
	l := NewLeaders(1, func(model.Partition) []rpc.NodeID { return []rpc.NodeID{1, 2, 3} })
	for _, step := range []struct{ asked, hint, next rpc.NodeID }{{1, 0, 2}, {1, 3, 2}, {2, 7, 7}, {7, 0, 1}, {1, 1, 2}} {
		l.Missed(0, step.asked, step.hint)
		require.Equal(t, step.next, l.Leader(0))
	}
}

func FuzzChangesAndSnapshots(f *testing.F) {
	for _, seed := range []any{configure("a", `{"partitions": 3}`), put("n", "g", "y", 1), Change{Join: &Member{ID: 9}}, InitialSnapshot(testInitialCluster())} {
		b, _ := json.Marshal(seed)
		f.Add(b)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		_, _ = decodeState(b)
		s := testState(t, configure("a", `{}`))
		if a, err := decodeEntry(b); err == nil {
			_ = s.applyAttempt(a)
		}
		_, err := newState(s.Snapshot)
		require.NoError(t, err)
	})
}

func TestATenantsRevisionShowsAChangeThatWasUndone(t *testing.T) {
	s := testState(t, configure("a", `{"retention_days": 30}`), configure("b", `{}`))
	a, b := s.tenants["a"], s.tenants["b"]
	require.NoError(t, s.apply(configure("a", `{"retention_days": 1}`)))
	require.NoError(t, s.apply(configure("a", `{"retention_days": 30}`)))
	require.NotEqual(t, a.Revision, s.tenants["a"].Revision)
	require.Equal(t, b.Revision, s.tenants["b"].Revision)

	restored, err := newState(s.Snapshot)
	require.NoError(t, err)
	require.NotEqual(t, a.Revision, restored.tenants["a"].Revision, "a copy that missed both changes")
}
