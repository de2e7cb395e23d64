//go:build slow

package intake_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/intake"
	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// wideSeries have 160 MiB of labels, and a request may take 128 MiB of these nodes.
const wideSeries = 42_000

// wideRequest returns a function that sends the current value of the series from one route up to another.
func (c *cluster) wideRequest(from, to int, value int) func() (intake.Written, error) {
	var points []string
	for i := from; i < to; i++ {
		points = append(points, fmt.Sprintf(`{"attributes": [{"key": "route", "value": {"intValue": %d}}],
			"timeUnixNano": "%d", "asInt": %d}`, i, time.Now().UnixNano(), value))
	}
	body := fmt.Sprintf(`{"resourceMetrics": [{
		"resource": {"attributes": [{"key": "command", "value": {"stringValue": %q}}]},
		"scopeMetrics": [{"metrics": [{"name": "load", "gauge": {"dataPoints": [%s]}}]}]}]}`,
		strings.Repeat("x", 3950), strings.Join(points, ","))
	return func() (intake.Written, error) {
		return c.intake.Accept(c.t.Context(),
			intake.Request{Tenant: "team", Body: strings.NewReader(body), Length: -1, Decoder: decode.OTLPJSON})
	}
}

func TestLabelsThatDoNotFitInMemoryAreStoredInParts(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		written, err := c.wideRequest(0, wideSeries, 1)()
		require.NoError(t, err)
		require.Equal(t, wideSeries, written.Points)
		c.expect("team", wideSeries, 1)
	})
}

func TestARequestThatFailsBetweenItsPartsIsAwaitedAndStoredOnce(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		team := c.configure("team", func(*tenant.Settings) {})
		sent := time.Now().UnixMilli()
		send := c.wideRequest(0, wideSeries, 1)
		commits := 0
		c.change(func() {
			c.onCommit = func(model.Partition) {
				if commits++; commits == 50 {
					c.slowPoints.Store(int64(20 * time.Second))
				}
			}
		})
		_, err := send()
		require.Error(t, err)
		c.slowPoints.Store(0)
		time.Sleep(40 * time.Second)
		require.Less(t, c.mark(team), sent)
		stored := len(c.stored("team"))
		require.True(t, 0 < stored && stored < wideSeries, stored)

		_, err = send()
		require.NoError(t, err)
		c.expect("team", wideSeries, 1)
	})
}

func TestNewSeriesOverTheLimitDoNotStopALaterPart(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const known = 10
		c.configure("team", func(s *tenant.Settings) { s.MaxSeries = known })
		_, err := c.wideRequest(wideSeries-known, wideSeries, 1)()
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		_, err = c.wideRequest(0, wideSeries, 2)()
		require.ErrorContains(t, err, "max_series")
		c.expect("team", known, 1, 2)
	})
}
