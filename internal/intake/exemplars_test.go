package intake_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/tenant"
)

func TestARequestIsRefusedUnlessItsExemplarsAreStored(t *testing.T) {
	for name, points := range map[string]int{"with a point": 1, "alone": 0} {
		t.Run(name, func(t *testing.T) {
			simulateBothWays(t, func(t *testing.T, c *cluster) {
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

// Each request takes under 2 KiB on the wire, and a MiB once every exemplar has its own copy of the series' labels.
func TestExemplarsThatWaitCountTowardsTheMemoryForWrites(t *testing.T) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		long := strings.Repeat("a", 1900)
		s := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: "traced"}, {Name: "a", Value: long}, {Name: "b", Value: long}}}
		for i := range 260 {
			s.Exemplars = append(s.Exemplars, prompb.Exemplar{Timestamp: time.Now().UnixMilli(), Value: float64(i)})
		}
		c.configure("team", func(s *tenant.Settings) { s.MaxPointsPerSecond = 0 })
		c.exemplars.takes = 5 * time.Second
		var senders sync.WaitGroup
		for range 300 {
			senders.Go(func() { c.post("team", []prompb.TimeSeries{s}) })
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Second)
		assert.Positive(t, c.exemplars.waiting.Load())
		assert.Less(t, c.exemplars.waiting.Load(), c.nodes[0].memory.Writes.Size()>>20, "requests that hold a MiB each")
		c.post("neighbour", hosts("up", 0, 60, time.Now(), 1)).is(t, 204, "")
		senders.Wait()
		c.post("team", []prompb.TimeSeries{s}).is(t, 204, "")
	})
}

// There is time for one commit of 5 s in a request, and not for two in a row.
func TestExemplarsGetThroughWhereCommitsAreSlowAndPointsDo(t *testing.T) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		c.exemplars.takes = 5 * time.Second
		c.slowPoints.Store(int64(c.exemplars.takes))
		series := hosts("traced", 0, 1, time.Now(), 1)
		c.post("team", series).is(t, 204, "")
		series[0].Exemplars = []prompb.Exemplar{{Timestamp: time.Now().UnixMilli()}}
		c.post("team", series) // A remedy may rest on what the first try has stored.
		c.post("team", series).is(t, 204, "")
	})
}

func TestARequestThatIsRefusedForItsPointsWaitsForNoExemplars(t *testing.T) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		c.configure("team", func(s *tenant.Settings) { s.MaxSeries = 1 })
		series := hosts("traced", 0, 2, time.Now(), 1)
		series[0].Exemplars = []prompb.Exemplar{{Timestamp: time.Now().UnixMilli()}}
		c.post("team", series).is(t, 503, "max_series")
		time.Sleep(time.Minute)
		require.Zero(t, c.exemplars.stored.Load(), "the exemplars of a request that was refused at once")

		c.exemplars.takes = time.Hour
		c.slowPoints.Store(int64(2 * time.Second))
		began := time.Now()
		c.post("team", series).is(t, 503, "max_series")
		require.Less(t, time.Since(began), 5*time.Second, "by the simulated clock")
		require.Zero(t, c.exemplars.waiting.Load(), "exemplars that outlive their request")
	})
}

func TestARequestIsRefusedUnlessTheExemplarsBesideItsSlowPointsAreStored(t *testing.T) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		series := hosts("traced", 0, 1, time.Now(), 1)
		c.post("team", series).is(t, 204, "")
		series[0].Exemplars = []prompb.Exemplar{{Timestamp: time.Now().UnixMilli()}}
		c.slowPoints.Store(int64(2 * time.Second))
		c.exemplars.takes = time.Hour
		c.post("team", series).is(t, 503, "exemplars could not be stored")
		c.exemplars.takes = 7500 * time.Millisecond
		c.post("team", series).is(t, 204, "")
		require.EqualValues(t, 1, c.exemplars.stored.Load())
	})
}

// The pool for writes has shrunk to its least. The request fits in a share of that, but not beside all of its messages.
func TestTheMessagesOfExemplarsKeepNoRequestOutOfAFullNode(t *testing.T) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		c.configure("team", func(s *tenant.Settings) { s.MaxPointsPerSecond = 0 })
		series := hosts("traced", 0, 12_000, time.Now(), 1)
		c.post("team", series).is(t, 204, "")
		for i := range series {
			series[i].Exemplars = []prompb.Exemplar{{Timestamp: time.Now().UnixMilli()}}
		}
		c.used.Store(memory)
		writes := c.nodes[0].memory.Writes
		const neighbours = 64 << 10
		require.True(t, writes.Take(budget.Holder{Tenant: "neighbour"}, neighbours))
		c.post("team", series).is(t, 204, "")
		require.EqualValues(t, neighbours, writes.Used())
	})
}

// The intake and the new leader both have the old limit, which has room for four, until the leader hears from its voters.
func TestANewLeaderThatMissedALargerLimitEvictsNoExemplars(t *testing.T) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		c.keepExemplars()
		send := func(from, to int) response {
			series := hosts("traced", from, to, time.Now(), 1)
			for i := range series {
				series[i].Exemplars = []prompb.Exemplar{{Timestamp: time.Now().UnixMilli()}}
			}
			return c.post("team", series)
		}
		c.configure("team", func(s *tenant.Settings) { s.ExemplarBytes = 1000 })
		send(0, 4).is(t, 204, "")

		c.uninherited.Store(true)
		time.AfterFunc(500*time.Millisecond, func() {
			c.configure("team", func(s *tenant.Settings) { s.ExemplarBytes = 1 << 20 })
			c.uninherited.Store(false)
		})
		send(4, 8).is(t, 204, "")
		team, _ := c.Tenant("team")
		found, _ := c.exemplars.service.Lookup(t.Context(), team, nil, 0, time.Now().UnixMilli())
		require.Len(t, found, 8)
	})
}

// G101
func TestExemplarsAloneAreNotDroppedByALimitThatHasBeenRaised(t *testing.T) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		c.leadAll(2)
		earlier := *c.configure("team", func(s *tenant.Settings) { s.ExemplarBytes = 0 })
		later := earlier
		earlier.Revision, later.Revision, later.Settings.ExemplarBytes = 1, 2, 1<<20
		c.change(func() { c.tenants["team"] = &later })
		alone := []prompb.TimeSeries{{Labels: []prompb.Label{{Name: "__name__", Value: "traced"}}, Exemplars: []prompb.Exemplar{{Timestamp: time.Now().UnixMilli()}}}}
		c.nodes[0].behind.Store(&earlier)
		c.post("team", alone).is(t, 503, "has changed since")
		c.nodes[0].behind.Store(nil)
		c.post("team", alone).is(t, 204, "")
		require.Empty(t, c.stored("team"))
	})
}
