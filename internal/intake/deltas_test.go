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

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/writeapi"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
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

func (c *cluster) export(tenant string, deltas ...otlpDelta) response {
	var points []string
	for _, d := range deltas {
		points = append(points, fmt.Sprintf(`{"attributes": [{"key": "host", "value": {"stringValue": %q}}],
			"startTimeUnixNano": "%d", "timeUnixNano": "%d", "asInt": %d}`, d.host, d.start, d.at, d.value))
	}
	r := httptest.NewRequest(http.MethodPost, "/v1/metrics", strings.NewReader(`{"resourceMetrics": [{"scopeMetrics": [{"metrics": [{"name": "requests",
		"sum": {"aggregationTemporality": 1, "isMonotonic": true, "dataPoints": [`+strings.Join(points, ",")+`]}}]}]}]}`))
	r.Header.Set("Content-Type", "application/json")
	w := httptest.NewRecorder()
	for _, route := range writeapi.Routes(c.intake) {
		if route.Pattern == "POST /v1/metrics" {
			route.Serve(w, r, tenant)
		}
	}
	return response{ResponseRecorder: w}
}

// Processes that have the same labels, as the workers of one server do, now and then export in the same millisecond.
func TestAnEqualDeltaOfAnotherStreamIsRefusedAndARetryIsNot(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		at := time.Now().Truncate(time.Millisecond).UnixNano()
		first := otlpDelta{"a", at - 60e9, at, 1}
		c.export("team", first).is(t, 200, "")
		c.export("team", otlpDelta{"a", at - 60e9, at + 5, 1}).is(t, 400, "another delta")
		c.export("team", otlpDelta{"b", at - 30e9, at, 1}, otlpDelta{"a", at - 30e9, at, 1}).is(t, 400, `host=\"a\"`)
		c.export("team", first).is(t, 200, "")
		c.expect("team", 2, 1)

		// A Collector may batch a retry with later points, and in another order.
		one, other, later := otlpDelta{"a", 1, at + 1e6, 1}, otlpDelta{"a", 2, at + 1e6, 1}, otlpDelta{"a", 3, at + 2e6, 1}
		c.export("other", one, other).is(t, 200, "")
		c.export("other", later, other, first, one).is(t, 200, "")
		c.export("other", later).is(t, 200, "")
		c.expect("other", 1, 1, 2, 1)

		// Nothing is lost with a delta of 0.
		c.export("idle", otlpDelta{"a", 1, at, 0}).is(t, 200, "")
		c.export("idle", otlpDelta{"a", 2, at, 0}).is(t, 200, "")
	})
}

func TestADeltaThatWasRefusedForItsValueDoesNotGetARetryRefused(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		at := time.Now().UnixNano()
		c.export("team", otlpDelta{"a", 1, at, 1}).is(t, 200, "")
		c.change(func() {
			for p, leader := range c.leaders {
				c.leaders[p] = leader%3 + 1
			}
		})
		c.export("team", otlpDelta{"a", 2, at, 7}).is(t, 400, "another delta")
		c.export("team", otlpDelta{"a", 1, at, 1}).is(t, 200, "")
	})
}

func TestOnlyOneOfSomeEqualDeltasThatRaceIsAcknowledged(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		at, acknowledged := time.Now().UnixNano(), 0
		c.crowd(20, func(i int) response {
			r := c.export("team", otlpDelta{"a", int64(i), at, 1})
			if r.Code != http.StatusBadRequest {
				c.change(func() { acknowledged++ })
			}
			return r
		})
		require.Equal(t, 1, acknowledged)
		c.expect("team", 1, 1)
	})
}

func TestADeltaThatTakesThePlaceOfADeletedOneIsAcknowledged(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		at := time.Now().UnixNano()
		deleteAll := func(id uint64, tenant string) {
			all := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "host", "a")}}
			for p := range c.leaders {
				require.NoError(t, c.leader(model.Partition(p)).DeleteSeries(t.Context(), shard.Deletion{ID: id, Tenant: tenant, Selectors: all, MaxT: math.MaxInt64}))
			}
		}
		c.export("team", otlpDelta{"a", 1, at, 1}).is(t, 200, "")
		deleteAll(1, "other")
		c.export("team", otlpDelta{"a", 2, at, 1}).is(t, 400, "another delta")
		deleteAll(2, "team")
		c.export("team", otlpDelta{"a", 2, at, 7}).is(t, 200, "")
		c.export("team", otlpDelta{"a", 3, at, 7}).is(t, 400, "another delta")
		c.expect("team", 1, 7)
	})
}

// A leader reads a delta back after it has been applied, and the log goes on meanwhile.
func TestADeltaThatTakesThePlaceOfOneDeletedAsItWasStoredIsAcknowledged(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		at := time.Now().UnixNano()
		deleted := make(chan error, 1)
		c.change(func() {
			c.onApply = func(p model.Partition) {
				all := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "host", "a")}}
				deleted <- c.leader(p).DeleteSeries(t.Context(), shard.Deletion{ID: 1, Tenant: "team", Selectors: all, MaxT: math.MaxInt64})
			}
		})
		c.export("team", otlpDelta{"a", 1, at, 1}).is(t, 200, "")
		require.NoError(t, <-deleted)
		r := c.export("team", otlpDelta{"a", 2, at, 7})
		c.expect("team", 1, 7)
		require.Equal(t, http.StatusOK, r.Code, "a delta that counts got %d: %s", r.Code, r.Body)
	})
}

// The leader has checked the second delta when the first is deleted, and its entry follows that of the deletion.
func TestADeltaThatIsStoredJustAfterTheDeletionOfAnotherIsAcknowledged(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		at := time.Now().UnixNano()
		// The later point keeps the series known, so that the second delta needs only one entry.
		c.export("team", otlpDelta{"a", 1, at, 1}, otlpDelta{"a", 1, at + 120e9, 1}).is(t, 200, "")
		c.slowPoints.Store(int64(2 * time.Second))
		second := make(chan response)
		go func() { second <- c.export("team", otlpDelta{"a", 2, at, 7}) }()
		time.Sleep(100 * time.Millisecond)
		c.deleteSeries(shard.Deletion{ID: 1, Tenant: "team", MaxT: at / 1e6}, "host", "a")
		(<-second).is(t, 200, "")
		c.expect("team", 1, 7, 1)
	})
}

// A replica that catches up from a snapshot is opened anew, and never applies the deletion. Its node still has the origins.
func TestADeltaThatTakesThePlaceOfOneThatASnapshotLacksIsAcknowledged(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		at := time.Now().UnixNano()
		c.export("team", otlpDelta{"a", 1, at, 1}).is(t, 200, "")
		for _, n := range c.nodes {
			for _, replica := range n.set.All() {
				replica.Close()
				machine, err := n.set.Open(multiraft.Group(replica.ID()), vfstest.NewMemory(), multiraft.Snapshot{})
				require.NoError(t, err)
				t.Cleanup(machine.Close)
			}
		}
		time.Sleep(5 * time.Second)
		c.export("team", otlpDelta{"a", 2, at, 7}).is(t, 200, "")
		c.export("team", otlpDelta{"a", 3, at, 7}).is(t, 400, "another delta")
		c.expect("team", 1, 7)
	})
}
