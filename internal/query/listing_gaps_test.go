package query_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
)

func TestAListingNamesNoSeriesWithoutAPointInItsRange(t *testing.T) {
	if knownbug.Open(t, "A15", "a series without a point is listed") {
		return
	}
	p := newPairedNode(t)
	p.send("x", "h", "", risingCounter, 0, 1200)
	hosts, err := p.Nodes[0].LabelValues(t.Context(), "t", "host", query.Search{MinT: afterEpoch(500), MaxT: afterEpoch(700)}, query.Options{})
	require.NoError(t, err)
	require.Empty(t, hosts.Items, "a series without a point is listed")
}

func TestAListOfSeriesHasOnlyThoseWithAPointInItsRange(t *testing.T) {
	for _, halves := range [][]string{{""}, {"a", "b"}} {
		p := newPairedNode(t)
		for _, half := range halves {
			p.send("x", "gap", half, risingCounter, 0, 1200)
			p.send("x", "within", half, risingCounter, 0, 600, 1200)
		}
		for range 2 {
			list, err := p.Nodes[0].Series(t.Context(), "t", query.Search{MinT: afterEpoch(500), MaxT: afterEpoch(700)}, query.Options{})
			require.NoError(t, err)
			require.Equal(t, []model.Labels{model.FromStrings("__name__", "x", "host", "within")}, list.Items)
			p.Snapshot()
		}
	}
}
