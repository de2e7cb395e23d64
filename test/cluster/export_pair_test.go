package cluster

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAnExportHasEachScrapeOfAPairThatChangesHalvesBetweenParts(t *testing.T) {
	t.Parallel()
	n, folder, seam := start(t, 1).Nodes[0], t.TempDir(), time.Now().Add(-time.Hour).Truncate(2*time.Hour)
	half := func(name string, offset, missed int64) prompb.TimeSeries {
		s := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: "x"}, {Name: "__replica__", Value: name}}}
		for i := int64(-20); i <= 20; i++ {
			if i != missed {
				s.Samples = append(s.Samples, prompb.Sample{Timestamp: seam.UnixMilli() + i*15_000 + offset, Value: 1})
			}
		}
		return s
	}
	eventually(t, func(t *assert.CollectT) {
		a := post(n.URL, remoteWrite(half("a", -2000, -10), half("b", 3000, 10)), "X-Scope-OrgID", "a", "X-Tidemark-Backfill", "true")
		require.Equal(t, 2, a.status/100, a.body)
	})
	require.Equal(t, 41, pointsIn(t, n, "a", "x[4h]"))
	apart := t.TempDir()
	shell{node: n}.run(t, `export --tenant a --match {__replica__=~".+"} `+apart, 0, "80 points")
	shell{node: n}.run(t, "export --tenant a "+folder, 0)
	shell{node: n}.run(t, "import --tenant b "+folder, 0)
	require.Equal(t, 41, pointsIn(t, n, "b", "x[4h]"), "the export lacks a scrape")
}
