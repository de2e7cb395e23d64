package catalog

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/release"
)

func TestTheGapsOfAFinishedRevisionStayWithinTheirBound(t *testing.T) {
	s := roomyState(t, release.V8, 1<<30)
	s.proposeKeeping(t, configure("a", `{}`), put("n", "g", "first", 1))
	finish := func(gaps ...DroppedGap) Change {
		s.proposeKeeping(t, put("n", "g", fmt.Sprint(s.Version), 1))
		g := s.Superseded["a"][0]
		c := Change{FinishRevisions: &FinishRevisions{Tenant: "a", Through: map[uint64]uint64{g.Created: g.Revision}, Gaps: gaps}}
		s.proposeKeeping(t, c)
		return c
	}
	gap := DroppedGap{Metric: "holed", From: 1, To: 5000, Cause: 4999, Interval: 60}
	finish(gap)
	repeated := finish(gap)
	s.proposeKeeping(t, configure("a", `{"max_series": 5}`))
	var saved bytes.Buffer
	require.NoError(t, s.Restarted(1).WriteJSON(&saved))
	restored, err := decodeState(saved.Bytes())
	require.NoError(t, err)
	require.Equal(t, []DroppedGap{gap}, (&Catalog{state: restored}).DroppedGaps("a"))
	require.Equal(t, s.roomUsed, restored.roomUsed)

	var older []DroppedGap
	for i := range int64(2000) {
		older = append(older, DroppedGap{Metric: "other", To: i})
	}
	finish(older...)
	kept := s.Tenants["a"].DroppedGaps
	require.Equal(t, gap, kept[len(kept)-1])
	require.InDelta(t, maxGapBytes, gapBytes(kept...), 1000)

	s.proposeKeeping(t, Change{DeleteTenant: "a"}, repeated)
	require.Empty(t, s.Tenants)
	require.Zero(t, s.roomUsed)
}

// relabel edits a tenant's group without making it larger, and finishes the revision before with some gaps.
func (s *state) relabel(t *testing.T, tenant string, gaps int) {
	require.NoError(t, s.proposeKeepingAll(textGroup(tenant, "g", fmt.Appendf(nil, "%9d", s.Version))))
	g := s.Superseded[tenant][0]
	finish := FinishRevisions{Tenant: tenant, Through: map[uint64]uint64{g.Created: g.Revision}}
	for i := range gaps {
		finish.Gaps = append(finish.Gaps, DroppedGap{Metric: "holed", To: int64(s.Version)*10_000 + int64(i)})
	}
	require.NoError(t, s.proposeKeepingAll(Change{FinishRevisions: &finish}))
}

func TestGapsTakeNoRoomFromRulesAndAreBoundedForAllTenantsTogether(t *testing.T) {
	const room, tenants = 1 << 20, 60
	s := roomyState(t, release.V8, room*memoryParts)
	for i := range tenants {
		id := fmt.Sprint("t", i)
		require.NoError(t, s.proposeKeepingAll(configure(id, `{}`)))
		require.NoError(t, s.proposeKeepingAll(textGroup(id, "g", make([]byte, 9))))
	}
	s.relabel(t, "t0", 20)
	for i := 1; i < tenants; i++ {
		s.relabel(t, fmt.Sprint("t", i), 1500)
	}
	require.NoError(t, s.proposeKeepingAll(textGroup("t0", "more", make([]byte, 1000))), "the gaps of others cost a tenant its edits")
	require.NoError(t, s.proposeKeepingAll(textGroup("t1", "more", make([]byte, 1000))), "its own gaps cost a tenant its edits")
	require.Len(t, s.Tenants["t0"].DroppedGaps, 20, "the gaps of others pushed out a tenant's few")
	total := 0
	for _, record := range s.Tenants {
		total += gapBytes(record.DroppedGaps...)
	}
	require.LessOrEqual(t, total, maxAllGapBytes)
	require.Greater(t, total, maxAllGapBytes/2)
}

func TestRevisionsAreFinishedHoweverManyGapsGoWithThem(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		nodes, log := copies(t)
		finish := FinishRevisions{Tenant: "a"}
		for i := range int64(100_000) {
			finish.Gaps = append(finish.Gaps, DroppedGap{Metric: strings.Repeat("m", 300), To: i})
		}
		log.slow.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.Error(t, nodes[0].FinishRuleRevisions(ctx, finish))
		log.mu.Lock()
		defer log.mu.Unlock()
		require.Less(t, len(log.stragglers[0]), multiraft.MaxEntry)
	})
}

// handOver edits a tenant's group, and finishes the revision before with some gaps as a node would.
func (s *state) handOver(t *testing.T, tenant string, gaps []DroppedGap) {
	require.NoError(t, s.proposeKeepingAll(textGroup(tenant, "g", fmt.Appendf(nil, "%9d", s.Version))))
	g := s.Superseded[tenant][0]
	finish := FinishRevisions{Tenant: tenant, Through: map[uint64]uint64{g.Created: g.Revision}, Gaps: gaps}.fitted()
	require.NoError(t, s.proposeKeepingAll(Change{FinishRevisions: &finish}))
}

func stateWithGroups(t *testing.T, tenants int) *state {
	s := roomyState(t, release.V8, 1<<30)
	for i := range tenants {
		require.NoError(t, s.proposeKeepingAll(configure(fmt.Sprint("t", i), `{}`)))
		require.NoError(t, s.proposeKeepingAll(textGroup(fmt.Sprint("t", i), "g", make([]byte, 9))))
	}
	return s
}

// holesAt returns the gaps of some rules, which each last for ten minutes.
func holesAt(from int64, rules int) (gaps []DroppedGap) {
	for i := range rules {
		gaps = append(gaps, DroppedGap{Metric: fmt.Sprintf("m%019d_%019d", from, i), From: from, To: from + 600_000, Cause: from + 600_000, Interval: 60_000})
	}
	return gaps
}

// remembers reports whether a tenant has a gap that suspends all the readers which the given one would.
func (s *state) remembers(tenant string, gap DroppedGap) bool {
	return slices.ContainsFunc((&Catalog{state: s}).DroppedGaps(tenant), func(g DroppedGap) bool {
		return g.Covers(gap.Metric) && g.From <= gap.From && g.To >= gap.To && g.Cause >= gap.Cause && (g.Derived || !gap.Derived) &&
			g.To+g.Interval >= gap.To+gap.Interval && g.Cause+g.Interval >= gap.Cause+gap.Interval
	})
}

// Recording rules, each with a hole of ten minutes, leave their group. A reader pages for any hole that is forgotten.
func TestEveryGapOfALargeGroupIsRemembered(t *testing.T) {
	for rules, spares := range map[int]bool{700: true, 5000: true, 20_000: false} {
		s := stateWithGroups(t, 1)
		gaps := holesAt(1, rules)
		gaps[1].Derived = true
		s.handOver(t, "t0", gaps)
		var saved bytes.Buffer
		require.NoError(t, s.WriteJSON(&saved))
		require.Less(t, saved.Len(), maxGapBytes*3/2)
		s, err := decodeState(saved.Bytes())
		require.NoError(t, err)
		for i := 0; i < rules; i += 1 + i/700 {
			require.True(t, s.remembers("t0", gaps[i]), "gaps are forgotten")
		}
		gaps[0].Metric = "whole"
		require.Equal(t, spares, !s.remembers("t0", gaps[0]), "whether a metric without a hole is spared, with %d rules", rules)
	}
}

func TestAnOldGapIsNotMergedWithNewOnes(t *testing.T) {
	const day = 24 * 3_600_000
	s := stateWithGroups(t, 1)
	old := holesAt(1, 3)
	s.handOver(t, "t0", old)
	for i := range int64(20) {
		s.handOver(t, "t0", holesAt(100*day+i*day, 300))
	}
	require.Len(t, s.Tenants["t0"].MergedGaps, maxMergedGaps)
	require.True(t, s.remembers("t0", old[0]))
	old[0].To++
	require.False(t, s.remembers("t0", old[0]), "its readers are held for the holes of other metrics")
}

// A gap holds its readers for one interval beyond its end. Twenty groups have holes that end a second apart, and one of them runs daily.
// Another daily one had its hole a day earlier, so that its readers are freed with those of the fast ones.
func TestTheGapOfASlowGroupIsNotMergedWithThoseOfFastOnes(t *testing.T) {
	const day = 24 * 3_600_000
	s := stateWithGroups(t, 1)
	gaps := holesAt(70_001, 1)
	for i := range int64(20) {
		gaps = append(gaps, holesAt(day+i*1000, 1)...)
	}
	gaps[0].Interval, gaps[15].Interval = day, day
	s.handOver(t, "t0", slices.Concat(gaps, holesAt(day+60_000, 700)))
	for i, gap := range gaps {
		require.True(t, s.remembers("t0", gap), "gaps are forgotten")
		gap.Interval += 60_000
		require.False(t, s.remembers("t0", gap), "the readers of metric %d are held for another group's interval", i)
	}
}

func TestNoGapIsForgottenForThoseOfOtherTenants(t *testing.T) {
	const tenants = 60
	s := stateWithGroups(t, tenants)
	gaps := holesAt(1, 700)
	for i := range tenants {
		s.handOver(t, fmt.Sprint("t", i), gaps)
	}
	require.LessOrEqual(t, s.allGapBytes(), maxAllGapBytes)
	require.Less(t, len(s.Tenants["t0"].DroppedGaps), 400)
	for _, gap := range gaps {
		require.True(t, s.remembers("t0", gap), "gaps are forgotten")
	}
}

func TestMergedGapsFitAnyBound(t *testing.T) {
	gaps := slices.Concat(holesAt(1, 50), holesAt(1e7, 5), holesAt(1e8, 100))
	for bound := 0; bound < 3000; bound += 50 {
		merged := mergeGaps(gaps, bound)
		require.LessOrEqual(t, mergedBytes(merged), bound)
		require.Equal(t, merged, mergeGaps(merged, bound))
		for _, gap := range gaps {
			require.True(t, slices.ContainsFunc(merged, func(g DroppedGap) bool { return g.Covers(gap.Metric) && g.From <= gap.From && g.To >= gap.To }))
		}
	}
}

func TestALostGapIsKeptOnceAndNotForALaterTenantOfTheName(t *testing.T) {
	s := stateWithGroups(t, 1)
	lost := Change{FinishRevisions: &FinishRevisions{Tenant: "t0", LostBy: s.RuleGroups["t0"][0].Created, Gaps: holesAt(1, 1)}}
	s.proposeKeeping(t, lost, lost)
	require.Equal(t, holesAt(1, 1), s.Tenants["t0"].DroppedGaps)

	s.proposeKeeping(t, Change{DeleteTenant: "t0"})
	s.proposeKeeping(t, Change{FinishDeletion: &FinishDeletion{Tenant: "t0", Version: s.Version}}, configure("t0", `{}`), lost)
	require.Contains(t, s.Tenants, "t0")
	require.Empty(t, s.Tenants["t0"].DroppedGaps)
}

func TestARevivedCatalogAwaitsEachPartitionUntilItHasHandedOverItsGaps(t *testing.T) {
	var saved bytes.Buffer
	require.NoError(t, stateWithGroups(t, 1).Restarted(1).WriteJSON(&saved))
	s, err := decodeState(saved.Bytes())
	require.NoError(t, err)
	all := s.GapsAwaited
	require.Len(t, all, s.InitialCluster.Cluster.Partitions)
	s.proposeKeeping(t, Change{FinishRevisions: &FinishRevisions{HandedBy: all[1:]}})
	require.Equal(t, all[:1], (&Catalog{state: s}).GapsAwaited())
	s.proposeKeeping(t, Change{FinishRevisions: &FinishRevisions{HandedBy: all}})
	require.Empty(t, s.GapsAwaited)
}
