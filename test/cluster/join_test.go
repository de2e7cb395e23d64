package cluster

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestALargeJoinToAnInfoMetricEndsOnTheNodes(t *testing.T) {
	t.Parallel()
	const pods = 900
	nodes := start(t, 3).Nodes
	now := time.Now()
	var all []prompb.TimeSeries
	for i := range pods {
		pod := prompb.Label{Name: "pod", Value: fmt.Sprint(i)}
		all = append(all, prompb.TimeSeries{
			Labels:  []prompb.Label{{Name: "__name__", Value: "used"}, pod},
			Samples: []prompb.Sample{{Timestamp: now.UnixMilli(), Value: 2}},
		}, prompb.TimeSeries{
			Labels:  []prompb.Label{{Name: "__name__", Value: "kube_pod_info"}, {Name: "node", Value: "a"}, pod},
			Samples: []prompb.Sample{{Timestamp: now.UnixMilli(), Value: 1}},
		})
	}
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusNoContent, post(nodes[0].URL, remoteWrite(all...)).status)
	})

	params := url.Values{
		"query": {`sum by (node) (used * on (pod) group_left (node) kube_pod_info)`}, "stats": {"all"},
		"start": {fmt.Sprint(now.Unix() - 600)}, "end": {fmt.Sprint(now.Unix() + 1)}, "step": {"1"},
	}
	eventually(t, func(t *assert.CollectT) {
		body := call(http.MethodGet, nodes[1].URL+"/api/v1/query_range?"+params.Encode(), "").body
		require.Contains(t, body, `{"node":"a"}`)
		require.Contains(t, body, fmt.Sprintf(`[%d,"%d"]`, now.Unix()+1, 2*pods))
		require.Contains(t, body, `"path":"fused"`)
	})
}
