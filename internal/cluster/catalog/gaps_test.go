package catalog

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/release"
)

func TestTheGapsOfAFinishedRevisionStayWithinTheirBound(t *testing.T) {
	s := roomyState(t, release.DroppedGaps, 1<<30)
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
	s := roomyState(t, release.DroppedGaps, room*memoryParts)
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

// 700 recording rules, each with a hole of ten minutes, leave their group. A reader pages for any hole that is forgotten.
func TestEveryGapOfALargeGroupIsRemembered(t *testing.T) {
	if knownbug.Open(t, "W44", "gaps are forgotten") {
		return
	}
	s := roomyState(t, release.DroppedGaps, 1<<30)
	s.proposeKeeping(t, configure("a", `{}`), put("n", "g", "first", 1))
	s.proposeKeeping(t, put("n", "g", "second", 1))
	g := s.Superseded["a"][0]
	finish := &FinishRevisions{Tenant: "a", Through: map[uint64]uint64{g.Created: g.Revision}}
	for i := range 700 {
		finish.Gaps = append(finish.Gaps, DroppedGap{Metric: fmt.Sprintf("m%039d", i), From: 1, To: 600_000, Cause: 600_000, Interval: 60_000})
	}
	s.proposeKeeping(t, Change{FinishRevisions: finish})
	kept := len(s.Tenants["a"].DroppedGaps)
	require.NotZero(t, kept)
	require.Equal(t, len(finish.Gaps), kept, "gaps are forgotten")
}
