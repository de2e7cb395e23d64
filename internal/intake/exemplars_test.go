package intake_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
)

func TestARequestIsRefusedUnlessItsExemplarsAreStored(t *testing.T) {
	for name, points := range map[string]int{"with a point": 1, "alone": 0} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *cluster) {
				now := time.Now().UnixMilli()
				body, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
					Labels:    []prompb.Label{{Name: "__name__", Value: "traced"}},
					Samples:   []prompb.Sample{{Timestamp: now}}[:points],
					Exemplars: []prompb.Exemplar{{Timestamp: now}},
				}}}).Marshal()
				require.NoError(t, err)
				send := func() *http.Request {
					return httptest.NewRequest(http.MethodPost, "/api/v1/write", bytes.NewReader(snappy.Encode(nil, body)))
				}

				c.exemplars.takes = time.Hour
				began := time.Now()
				c.do("team", send()).is(t, 503, "exemplars could not be stored")
				require.Less(t, time.Since(began), 10*time.Second, "by the simulated clock, the sender has timed out")
				require.Contains(t, c.holds("team"), "exemplars", "the sender's later points wait behind its retry")

				c.exemplars.takes = 3 * time.Second // An election.
				c.do("team", send()).is(t, 204, "")
				require.Len(t, c.stored("team"), points)
			})
		})
	}
}
