package cluster

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Each point comes with its series' labels, as from Prometheus. Decoded at once they would fill the node.
func TestASmallNodeTakesALargeRequestInParts(t *testing.T) {
	t.Parallel()
	const metrics, each = 1000, 150
	series, began := make([]prompb.TimeSeries, metrics*each), time.Now().Add(-time.Minute).UnixMilli()
	for i := range series {
		series[i].Labels = []prompb.Label{{Name: "__name__", Value: "m"}, {Name: "i", Value: strconv.Itoa(i % metrics)}}
		series[i].Samples = []prompb.Sample{{Timestamp: began + int64(i/metrics)}}
	}
	n, body := start(t, 1, "--memory=128MiB").Nodes[0], remoteWrite(series...)
	eventually(t, func(t *assert.CollectT) {
		a := post(n.URL, body)
		require.Equal(t, http.StatusNoContent, a.status, a.body)
	})
	require.EqualValues(t, metrics*each, instantValue(t, n.URL, "sum(count_over_time(m[1h]))"))
}

func TestARequestThatWouldFillASmallNodeIsRefused(t *testing.T) {
	t.Parallel()
	n := start(t, 1, "--memory=128MiB").Nodes[0]
	writeHosts(t, n, "default", "small", 1, time.Now())
	line := fmt.Sprintln("large value=1", time.Now().UnixNano())
	body := strings.Repeat(line, 20<<20/len(line))
	for agent, status := range map[string]int{
		"influxdb-client-go/2.14": http.StatusServiceUnavailable,
		"Telegraf/1.33.0 Go/1.23": http.StatusRequestEntityTooLarge,
	} {
		eventually(t, func(t *assert.CollectT) {
			a := call("POST", n.URL+"/api/v2/write", body, "User-Agent", agent)
			require.Equal(t, status, a.status, a.body)
			require.Contains(t, a.body, "--memory")
		})
	}
	require.Zero(t, pointsIn(t, n, "default", "large_value[1h]"))
}
