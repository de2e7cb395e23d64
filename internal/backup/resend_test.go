package backup

import (
	"io"
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
)

// A refusingCluster answers 503 until some time.
type refusingCluster struct {
	reason string
	until  time.Time
}

func (c refusingCluster) RoundTrip(*http.Request) (*http.Response, error) {
	status := http.StatusNoContent
	if time.Now().Before(c.until) {
		status = http.StatusServiceUnavailable
	}
	return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader(c.reason))}, nil
}

func TestARestoreWaitsUntilEarlierSeriesHaveLeftMemory(t *testing.T) {
	for reason, waits := range map[string]bool{"memory: a node is using 196 of the 256 MiB": true, "unavailable: no leader": false} {
		bubble.Test(t, func(t *testing.T) {
			told := 0
			s := sender{
				to:   client.Cluster{URL: "http://cluster", Transport: refusingCluster{reason, time.Now().Add(35 * time.Minute)}},
				lost: new(client.LostBlocks), expired: math.MinInt64, waiting: func(error) { told++ },
			}
			s.request.Begin(model.AppendLabel(nil, []byte(model.MetricName), []byte("m")))
			s.request.AddFloat(1, 1)
			err := s.flush(t.Context())
			require.Equal(t, !waits, isOutage(err), reason)
			require.Equal(t, waits, s.receipt.Stored == 1, reason)
			require.Positive(t, told)
		})
	}
}
