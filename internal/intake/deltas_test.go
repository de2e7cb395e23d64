package intake_test

import (
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/writeapi"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

func deltas(from, to int, at time.Time, v float64) []prompb.TimeSeries {
	all := hosts("requests", from, to, at, v)
	for i := range all {
		all[i].Labels = slices.Insert(all[i].Labels, 1, prompb.Label{Name: model.TemporalityLabel, Value: model.Delta})
	}
	return all
}

func TestADeltaThatDoesNotCountIsRefusedAndARetryIsNot(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		at := time.Now()
		c.post("team", deltas(0, 60, at, 1)).is(t, 204, "")
		c.post("team", deltas(0, 60, at, 1)).is(t, 204, "")
		c.post("team", deltas(7, 8, at, 2), deltas(60, 90, at, 1)).is(t, 400, "host-00007")
		c.expect("team", 90, 1)

		// The series that were left out for a limit are still worth a retry.
		c.configure("team", func(s *tenant.Settings) { s.MaxSeries = 90 })
		c.post("team", deltas(7, 8, at, 2), deltas(90, 200, at, 1)).is(t, 503, "max_series")
	})
}

func TestOnlyOneOfSomeDeltasThatRaceIsAcknowledged(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		at := time.Now()
		var acknowledged []float64
		c.crowd(20, func(i int) response {
			r := c.post("team", deltas(0, 1, at, float64(i)))
			if r.Code != http.StatusBadRequest {
				c.change(func() { acknowledged = append(acknowledged, float64(i)) })
			}
			return r
		})
		require.Len(t, acknowledged, 1)
		c.expect("team", 1, acknowledged...)
	})
}

// An otlpDelta is a point of the sum named requests. Its times are in nanoseconds.
type otlpDelta struct {
	host      string
	start, at int64
	value     int
}

func resourceOf(deltas ...otlpDelta) string {
	var points []string
	for _, d := range deltas {
		points = append(points, fmt.Sprintf(`{"attributes": [{"key": "host", "value": {"stringValue": %q}}],
			"startTimeUnixNano": "%d", "timeUnixNano": "%d", "asInt": %d}`, d.host, d.start, d.at, d.value))
	}
	return `{"scopeMetrics": [{"metrics": [{"name": "requests",
		"sum": {"aggregationTemporality": 1, "isMonotonic": true, "dataPoints": [` + strings.Join(points, ",") + `]}}]}]}`
}

func (c *cluster) export(tenant string, deltas ...otlpDelta) response {
	return c.exportResources(tenant, resourceOf(deltas...))
}

func (c *cluster) exportResources(tenant string, resources ...string) response {
	r := httptest.NewRequest(http.MethodPost, "/v1/metrics", strings.NewReader(`{"resourceMetrics": [`+strings.Join(resources, ",")+`]}`))
	r.Header.Set("Content-Type", "application/json")
	w := httptest.NewRecorder()
	for _, route := range writeapi.Routes(c.intake) {
		if route.Pattern == "POST /v1/metrics" {
			route.Serve(w, r, tenant)
		}
	}
	return response{ResponseRecorder: w}
}

func TestDeltasOfOtherStreamsAddUpAndARetryCountsOnce(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		at := time.Now().Truncate(time.Millisecond).UnixNano()
		all := []otlpDelta{
			{"a", at - 60e9, at, 1}, {"a", at - 60e9, at + 5, 1}, {"a", at - 30e9, at, 1}, {"a", at - 60e9, at, 7},
		}
		for _, d := range all {
			c.export("team", d).is(t, 200, "")
		}
		// A Collector may batch retries together, and in another order.
		c.export("team", all[3], all[1], all[0]).is(t, 200, "")
		c.expect("team", 1, 10)

		c.deleteSeries(shard.Deletion{ID: 1, Tenant: "team", MaxT: math.MaxInt64}, "host", "a")
		c.export("team", all[3]).is(t, 200, "")
		c.expect("team", 1, 7)
	})
}

// Cluster version 8 stored a delta as a plain point.
func TestARetryAcrossAFullStopCountsOnce(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		at := time.Now().UnixNano()
		plain := deltas(0, 1, time.Now(), 1)
		plain[0].Labels[2].Value = "a"
		c.post("team", plain).is(t, 204, "")
		c.export("team", otlpDelta{"a", 1, at, 1}, otlpDelta{"b", 1, at, 1}).is(t, 200, "")
		c.export("team", otlpDelta{"a", 2, at, 7}).is(t, 400, "conflicting_deltas")
		c.export("team", otlpDelta{"b", 1, at, 1}).is(t, 200, "")
		c.expect("team", 2, 1)
	})
}

// The Python SDK gives up at once if it would have to wait beyond the tenth second of its export.
func TestAnSDKIsAskedToRetryWhileItStillCan(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.configure("team", func(s *tenant.Settings) { s.MaxSeries = 1 })
		at := time.Now()
		require.Equal(t, "10", c.post("team", hosts("up", 0, 2, at, 1)).is(t, 503, "max_series").Header().Get("Retry-After"))
		refused := c.export("team", otlpDelta{"a", 1, at.UnixNano(), 1}).is(t, 503, "max_series")
		require.Equal(t, "3", refused.Header().Get("Retry-After"))
	})
}

// A8: the two may be of two clients of StatsD, or an export and its retry.
func TestEqualResourcesOfOneRequestAddUpAndAnswersWarn(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		at := time.Now()
		one, another := resourceOf(otlpDelta{"a", 0, at.UnixNano(), 1}), resourceOf(otlpDelta{"a", 0, at.UnixNano(), 2})
		require.NotContains(t, c.exportResources("calm", one, another).Body.String(), "too high")
		require.Empty(t, c.rejections["calm"])

		c.exportResources("team", one, another, one).is(t, 200, "too high")
		c.expect("team", 1, 4)
		require.Contains(t, c.rejections["team"].Affecting("requests", at.UnixMilli(), at.UnixMilli()).Warning(), "counts of requests may be too high")
	})
}
