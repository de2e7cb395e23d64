//go:build slow

package intake_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/intake"
	"github.com/harborlight/tidemark/internal/intake/decode"
)

// The series have 80 MiB of labels, and a request may take 128 MiB of these nodes.
func TestLabelsThatFitInMemoryOnlyOnceAreSentInWaves(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const series, commit = 21_000, time.Second
		var points []string
		for i := range series {
			points = append(points, fmt.Sprintf(`{"attributes": [{"key": "route", "value": {"intValue": %d}}],
				"timeUnixNano": "%d", "asInt": 1}`, i, time.Now().UnixNano()))
		}
		body := fmt.Sprintf(`{"resourceMetrics": [{
			"resource": {"attributes": [{"key": "command", "value": {"stringValue": %q}}]},
			"scopeMetrics": [{"metrics": [{"name": "load", "gauge": {"dataPoints": [%s]}}]}]}]}`,
			strings.Repeat("x", 3950), strings.Join(points, ","))
		c.slowPoints.Store(int64(commit))
		var sender sync.WaitGroup
		defer sender.Wait()
		sender.Go(func() {
			written, err := c.intake.Accept(t.Context(),
				intake.Request{Tenant: "team", Body: strings.NewReader(body), Length: -1, Decoder: decode.OTLPJSON})
			assert.NoError(t, err)
			assert.Equal(t, series, written.Points)
		})
		for range 16 {
			time.Sleep(commit / 2)
			var sent int64
			for _, n := range c.nodes {
				sent += n.bytes.Swap(0)
			}
			require.Less(t, sent, int64(35<<20), "bytes sent before any of them can have been stored")
		}
		c.expect("team", series, 1)
	})
}
