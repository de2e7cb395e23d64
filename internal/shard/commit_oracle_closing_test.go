package shard

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
)

// In these sagas an operator ends the recoveries, by the steps of package losses, and all logs hold the same elections. A restore from the
// bucket must then give each point that was ever sealed, unless it was deleted or discarded, and no point that the live log has deleted.

func (s *saga) termsOf(l *sagaLog) []TermStart {
	if s.endsRecoveries {
		return []TermStart{{Term: 1, Index: 1}}
	}
	return l.terms
}

func (s *saga) epochsOf(l *sagaLog) (all Epochs) {
	for _, start := range l.terms {
		all = all.With(start.Term, start.Index)
	}
	return all
}

// asOperator has a replica of the live log take a request for some tenant.
func (s *saga) asOperator(request func(n *sagaNode, tenant string)) {
	if n := s.live.nodes[0]; !n.isBusy {
		n.isBusy = true
		n.catchUp()
		request(n, sagaTenants[s.rng.IntN(3)])
		n.isBusy = false
	}
}

// asidesOf returns the names of the lists that have a tenant's points.
func (n *sagaNode) asidesOf(tenant string) (names []string, isKnown bool) {
	if n.shard.CompareHead(n.t.Context(), n.propose) != nil {
		return nil, false
	}
	asides, err := n.shard.Asides(n.t.Context())
	for _, aside := range asides {
		if _, has := aside.Tenants[tenant]; has {
			names = append(names, aside.Name)
		}
	}
	return names, err == nil && n.log == n.live
}

func (n *sagaNode) deleteIfAdmitted(tenant string) {
	if names, isKnown := n.asidesOf(tenant); !isKnown || len(names) > 0 {
		n.note("refused a deletion", len(names) > 0)
		return
	}
	entry := n.newDeletionOf(tenant)
	n.log.entries = append(n.log.entries, entry)
	n.catchUp()
	if n.shard.SaveHead(n.t.Context(), n.propose) == nil && n.log == n.live && n.shard.HasHead() {
		maps.Copy(n.erased, expectationOf([]sagaEntry{entry}).deleted)
		n.note("deleted after a recovery had ended", n.reached["restored"]+n.reached["discarded"] > 0)
		n.checked = ""
	}
}

func (n *sagaNode) closeRecovery(tenant string) {
	names, isKnown := n.asidesOf(tenant)
	if !isKnown {
		return
	}
	leaving, setAside := map[string][]string{}, facts{}
	for _, name := range names {
		leaving[name] = []string{tenant}
		maps.Copy(setAside, n.pointsOf(n.read(name)))
	}
	maps.DeleteFunc(setAside, func(f fact, _ bool) bool { return f.tenant != tenant })
	if n.oneIn(3) {
		if !n.sealAll() || n.read(blockstore.HeadName) == nil {
			return
		}
		live := n.pointsOf(n.read(blockstore.HeadName))
		maps.DeleteFunc(setAside, func(f fact, _ bool) bool { return live[f] })
		maps.Copy(n.deleted, setAside)
		n.note("discarded", len(setAside) > 0)
	} else {
		n.restore(setAside)
		if !n.sealAll() {
			return
		}
	}
	n.t.Logf("log %d releases %s from %v", n.log.id, tenant, names)
	if n.shard.Release(n.t.Context(), leaving, n.propose) == nil {
		n.note("removed the lists", len(names) > 0 && len(n.shard.logged.Line.SetAside) == 0)
	}
	n.checked = ""
}

// restore may bring back a point that the log has deleted, if a branch without that deletion has had the bucket since.
func (n *sagaNode) restore(points facts) {
	clock := n.now.Load()
	for _, f := range slices.SortedFunc(maps.Keys(points), func(a, b fact) int { return int(a.at - b.at) }) {
		n.undeleted[f] = n.deleted[f]
		n.log.entries = append(n.log.entries, sagaEntry{
			func(sh *Shard) {
				sh.Append(f.tenant, Origin{At: clock}, []model.Series{point(f.tenant, f.at, 1, "name", f.series)})
			},
			func(e *expectation) {
				require.True(n.t, e.isMarked || !e.deleted[f], "a deletion is undone without a mark: %v", f)
				e.kept[f] = true
			},
		})
	}
	n.note("restored", len(points) > 0)
}

func (n *sagaNode) sealAll() bool {
	n.catchUp()
	period := n.shard.LastPeriodWithPoints()
	n.log.add(n.newCut())
	n.catchUp()
	for tries := 0; tries < 40 && !n.shard.HasSealed(period); tries++ {
		_, _ = n.shard.Compact(n.t.Context(), n.now.Load(), n.propose)
	}
	return n.shard.HasSealed(period) && n.log == n.live
}

func TestARestoreGivesEverySealedPointButTheDeletedThroughAnyHistory(t *testing.T) {
	results := make([]map[string]int, *headSeeds)
	t.Run("seed", func(t *testing.T) {
		for seed := range results {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				bubble.Test(t, func(t *testing.T) {
					s := newSaga(t, uint64(seed))
					s.endsRecoveries = true
					results[seed] = s.run()
					s.requireNothingStaysAside()
				})
			})
		}
	})
	requireReached(t, results, "refused a deletion", "restored", "discarded", "removed the lists", "deleted after a recovery had ended",
		"declined the head of a fork", "old disk")
}

// requireNothingStaysAside ends the last recoveries, and follows heal.
func (s *saga) requireNothingStaysAside() {
	leader := s.live.nodes[0]
	for _, tenant := range sagaTenants {
		leader.closeRecovery(tenant)
	}
	require.NoError(s.t, leader.shard.Adopt(s.t.Context()))
	require.NoError(s.t, leader.collect())
	s.checkBucket()
	head := s.read(blockstore.HeadName).Blocks
	require.Empty(s.t, head.Line.SetAside)
	names, _ := s.objects.List(sagaFolder)
	for _, name := range names {
		require.NotEqual(s.t, ".list", path.Ext(name), name)
	}
}
