package intake_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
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
