package catalog

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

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

	before := s.roomUsed
	var older []DroppedGap
	for i := range int64(2000) {
		older = append(older, DroppedGap{Metric: "other", To: i})
	}
	finish(older...)
	kept := s.Tenants["a"].DroppedGaps
	require.Equal(t, gap, kept[len(kept)-1])
	require.InDelta(t, maxGapBytes, s.roomUsed-before, 1000)

	s.proposeKeeping(t, Change{DeleteTenant: "a"}, repeated)
	require.Empty(t, s.Tenants)
	require.Zero(t, s.roomUsed)
}
