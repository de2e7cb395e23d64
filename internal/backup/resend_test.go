package backup

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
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

// A countingCluster notes how many series each request has.
type countingCluster struct {
	t      *testing.T
	series []int
}

func (c *countingCluster) RoundTrip(r *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(r.Body)
	require.NoError(c.t, err)
	plain, err := snappy.Decode(nil, body)
	require.NoError(c.t, err)
	var request prompb.WriteRequest
	require.NoError(c.t, request.Unmarshal(plain))
	c.series = append(c.series, len(request.Timeseries))
	return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
}

// Bytes alone would let all of these into one request, and a few such requests fill a small node (U200).
func TestARestoreSendsShortSeriesAFewThousandAtATime(t *testing.T) {
	const series = 30_000
	cluster := &countingCluster{t: t}
	s := sender{to: client.Cluster{URL: "http://cluster", Transport: cluster}, lost: new(client.LostBlocks), expired: math.MinInt64, reach: reach{asked: time.Now()}}
	for i := range series {
		labels := model.AppendLabel(nil, []byte(model.MetricName), fmt.Appendf(nil, "m%d", i))
		require.NoError(t, s.add(t.Context(), labels, &shard.Samples{T: []int64{time.Now().UnixMilli()}, V: []float64{1}}))
	}
	require.NoError(t, s.flush(t.Context()))
	require.EqualValues(t, series, s.receipt.Stored)
	require.LessOrEqual(t, slices.Max(cluster.series), 5000)
	require.LessOrEqual(t, len(cluster.series), 8)
}
