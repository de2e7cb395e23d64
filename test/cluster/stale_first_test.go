//go:build slow

package cluster

import (
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
)

func TestAValueThatReplacedAMarkerOutlastsACrashAndARestore(t *testing.T) {
	t.Parallel()
	c, folder := start(t, 3), filepath.Join(t.TempDir(), "backup")
	at := time.Now().UnixMilli()
	for i, v := range []float64{staleValue(), 5, 5} {
		body := remoteWrite(prompb.TimeSeries{
			Labels: []prompb.Label{{Name: "__name__", Value: "load"}}, Samples: []prompb.Sample{{Timestamp: at, Value: v}},
		})
		a := postUntilFinal(t, c.Nodes[i].URL+"/api/v1/write", body, "Content-Type", "application/x-protobuf", "Content-Encoding", "snappy")
		require.Equal(t, http.StatusNoContent, a.status, a.body)
	}
	c.Nodes[0].Kill()
	require.NoError(t, c.Nodes[0].Restart(patiently(t)))
	for _, n := range c.Nodes {
		require.Equal(t, 5.0, instantValue(t, n.URL, "sum_over_time(load[1h])"))
	}
	shell{node: c.Nodes[1]}.run(t, "backup "+folder, 0)
	restored := start(t, 1).Nodes[0]
	shell{node: restored}.run(t, "restore --no-gap "+folder, 0)
	require.Equal(t, 5.0, instantValue(t, restored.URL, "sum_over_time(load[1h])"))
}
