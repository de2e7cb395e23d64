//go:build slow

package cluster

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
)

// One sender keeps retrying points whose block is lost. Another is on time, and its host falls sick.
func TestOneOldPointHoldsNoAlertOnLivePoints(t *testing.T) {
	t.Parallel()
	c, _, _, lostAt := loseABlock(t)
	n := c.Nodes[0]
	a := team{t, n.URL, "a"}
	a.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 1}`)
	a.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [{alert: Sick, expr: "sum(health_value) < 1"}]}`)
	go func() {
		for clock.Sleep(t.Context(), time.Second) {
			post(n.URL, pointOfEachHost("old", 3, lostAt), "X-Scope-OrgID", "a")
		}
	}()
	for second := range 40 {
		a.must("POST", "/api/v2/write", fmt.Sprint("health,host=live value=", max(0, 10-second)))
		if strings.Contains(a.call("GET", "/api/v1/alerts", "").body, "firing") {
			return
		}
		time.Sleep(time.Second)
	}
	t.Error("the live host has not paged")
}

// A relay's request has a current point beside one whose block is lost. Its later points wait behind that request.
func TestASenderThatIsStuckOnAnOldPointIsAwaitedAlone(t *testing.T) {
	t.Parallel()
	c, _, _, lostAt := loseABlock(t)
	n := c.Nodes[0]
	a := team{t, n.URL, "a"}
	a.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 5}`)
	live := func(value int) { a.must("POST", "/api/v2/write", fmt.Sprint("health,host=live value=", value)) }
	for range 15 {
		a.must("POST", "/api/v2/write", "beat,host=relayed value=1")
		live(1)
		time.Sleep(time.Second)
	}
	a.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [
		{alert: Sick, expr: "sum(health_value) < 1"}, {alert: Gone, expr: "absent_over_time(beat_value[10s])"}]}`)
	stuck := remoteWrite(append(seriesOf(t, pointOfEachHost("old", 3, lostAt)), prompb.TimeSeries{
		Labels:  []prompb.Label{{Name: "__name__", Value: "beat_value"}, {Name: "host", Value: "relayed"}},
		Samples: []prompb.Sample{{Timestamp: time.Now().UnixMilli(), Value: 1}},
	})...)
	for second := range 80 {
		if second%3 == 0 {
			refusal := post(n.URL, stuck, "X-Scope-OrgID", "a")
			require.Equal(t, http.StatusServiceUnavailable, refusal.status, refusal.body)
		}
		live(max(0, 25-second))
		alerts := a.call("GET", "/api/v1/alerts", "").body
		require.NotContains(t, alerts, `"alertname":"Gone"`)
		if strings.Contains(alerts, `"alertname":"Sick"`) {
			return
		}
		time.Sleep(time.Second)
	}
	t.Error("the live host has not paged")
}

// seriesOf decodes a remote write.
func seriesOf(t *testing.T, body string) []prompb.TimeSeries {
	plain, err := snappy.Decode(nil, []byte(body))
	require.NoError(t, err)
	var request prompb.WriteRequest
	require.NoError(t, request.Unmarshal(plain))
	return request.Timeseries
}
