package intake_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

func TestARetryIsStoredOnceAndTheFirstValueStays(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		now := time.Now()
		earlier := now.Add(-time.Second)
		c.post("team", hosts("up", 0, 60, now, 1), hosts("up", 0, 60, earlier, 2), hosts("up", 0, 60, now, 3)).
			is(t, 400, "conflicting_values")
		c.post("team", hosts("up", 0, 60, now, 4)).is(t, 400, "conflicting_values")
		c.expect("team", 60, 1, 2)
		require.Empty(t, c.holds("team"))
	})
}

func TestAHugeRequestIsSplit(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.configure("team", func(s *tenant.Settings) { s.Partitions = 1 })
		c.post("team", hosts("up", 0, 40_000, time.Now(), 1)).is(t, 204, "")
		require.Len(t, c.stored("team"), 40_000)
	})
}

func TestGoodPointsBesideBadOnesAreStored(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		now := time.Now()
		c.post("team", hosts("early", 0, 1, now.Add(11*time.Minute), 9), hosts("up", 0, 5, now, 1), hosts("old", 0, 1, now.Add(-16*24*time.Hour), 9)).
			is(t, 400, `series early{host="host-00000.eu-west-1.example.com"}: the point at 2000-01-01T00:11:05Z is too far in the future`)
		c.expect("team", 5, 1)
		require.Empty(t, c.holds("team"))

		c.change(func() {
			c.stalled = [partitions]bool{true, true, true, true, true, true, true, true, true, true, true, true}
		})
		c.post("team", hosts("early", 0, 1, now.Add(time.Hour), 9), hosts("up", 0, 5, time.Now(), 1)).is(t, 503, "unavailable")
	})
}

func TestRequestsThatWillNeverBeAccepted(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		post := func(body []byte, header, value string) response {
			r := httptest.NewRequest(http.MethodPost, "/api/v1/write", bytes.NewReader(body))
			r.Header.Set(header, value)
			return c.do("team", r)
		}
		post([]byte("\x05hello"), "Content-Encoding", "snappy").is(t, 400, "not valid snappy")
		post(snappy.Encode(nil, []byte("\x0a\x7f")), "Content-Encoding", "snappy").is(t, 400, "not valid protobuf")
		post(nil, "Content-Encoding", "br").is(t, 415, "use snappy")
		post(nil, "Content-Type", "application/json").is(t, 415, "use application/x-protobuf")
		post(nil, "Content-Type", "application/x-protobuf;proto=io.prometheus.write.v3.Request").is(t, 415, "")
		post(make([]byte, 33<<20), "Content-Encoding", "snappy").is(t, 413, "32 MiB")
		post(snappy.Encode(nil, make([]byte, 33<<20)), "Content-Encoding", "snappy").is(t, 413, "32 MiB")
		c.post("team").is(t, 204, "")
		require.Empty(t, c.holds("team"))
	})
}

func TestRemoteWrite2SaysWhatWasWritten(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		now := time.Now().UnixMilli()
		body, err := (&writev2.Request{
			Symbols: []string{"", "__name__", "floats", "histograms"},
			Timeseries: []writev2.TimeSeries{
				{LabelsRefs: []uint32{1, 2}, Samples: []writev2.Sample{{Timestamp: now}, {Timestamp: now + 1}, {Timestamp: 1}}, Exemplars: []writev2.Exemplar{{Timestamp: now}, {Timestamp: 1}}},
				{LabelsRefs: []uint32{1, 3}, Histograms: []writev2.Histogram{writev2.FromIntHistogram(0, now, &histogram.Histogram{})}},
			},
		}).Marshal()
		require.NoError(t, err)
		r := httptest.NewRequest(http.MethodPost, "/api/v1/write", bytes.NewReader(snappy.Encode(nil, body)))
		r.Header.Set("Content-Type", "application/x-protobuf; proto=io.prometheus.write.v2.Request")
		header := c.do("team", r).is(t, 400, "too old").Header()
		for kind, want := range map[string]string{"Samples": "2", "Histograms": "1", "Exemplars": "1"} {
			require.Equal(t, want, header.Get("X-Prometheus-Remote-Write-"+kind+"-Written"), kind)
		}
		require.Len(t, c.stored("team"), 2)
	})
}

func TestASenderThatGoesAwayHoldsTheWatermark(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		cut := httptest.NewRequest(http.MethodPost, "/api/v1/write", io.MultiReader(strings.NewReader("\x40"), iotest.ErrReader(io.ErrUnexpectedEOF)))
		c.do("cut", cut).is(t, 503, "")
		require.Contains(t, c.holds("cut"), "went away")

		ctx, hangUp := context.WithCancel(t.Context())
		c.change(func() { c.onCommit = func(model.Partition) { hangUp() } })
		c.do("impatient", request(hosts("up", 0, 1, time.Now(), 1)).WithContext(ctx)).is(t, 503, "")
		require.Contains(t, c.holds("impatient"), "went away")
	})
}

func TestAnAbandonedUploadHoldsOnlyUntilItsRetryIsStored(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		points := hosts("up", 0, 50, time.Now(), 1)
		cut := request(points)
		cut.Body = io.NopCloser(io.MultiReader(io.LimitReader(cut.Body, cut.ContentLength/2), iotest.ErrReader(io.ErrUnexpectedEOF)))
		c.do("team", cut).is(t, 503, "")
		c.post("team", hosts("up", 50, 100, time.Now(), 1)).is(t, 204, "")
		time.Sleep(3 * time.Second)
		require.Contains(t, c.holds("team"), "went away")

		c.post("team", points).is(t, 204, "")
		time.Sleep(3 * time.Second)
		require.Empty(t, c.holds("team"))
	})
}

func TestAWriteHoldsTheWatermarkWhileItsTenantIsLookedUp(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		team := c.configure("team", func(s *tenant.Settings) { s.LatenessSeconds = 1 })
		c.change(func() { c.unsynced, c.lookUp = team, 6*time.Second; clear(c.tenants) })
		scraped, answered := time.Now(), make(chan response)
		go func() { answered <- c.post("team", hosts("up", 0, 1, scraped, 1)) }()
		time.Sleep(c.lookUp - time.Millisecond)
		mark := c.mark(team)
		(<-answered).is(t, 204, "")
		require.Less(t, mark, scraped.UnixMilli())
		time.Sleep(2*c.lookUp + time.Second) // A slow answer holds for twice its age.
		require.Empty(t, c.holds("team"), "it was not refused, so no retry is awaited")
	})
}

func TestARefusalHoldsTheWatermarkWhileItIsKeptFromItsSender(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		team := c.configure("team", func(s *tenant.Settings) {
			s.MaxPointsPerSecond = 1
			s.LatenessSeconds = 1
			s.RetryHorizonSeconds = 3
		})
		time.Sleep(200 * time.Millisecond)
		c.post("team", hosts("up", 0, 200, time.Now(), 1)).is(t, 204, "")
		scraped := time.Now()
		for range 10 {
			large := request(hosts("up", 0, 1, scraped, 1))
			large.ContentLength = 16 << 20
			c.do("team", large).is(t, 503, "max_points_per_second")
			time.Sleep(2900 * time.Millisecond)
			require.Less(t, c.mark(team), scraped.UnixMilli())
		}
	})
}

func TestSlowSendersHoldOnlyWhatTheyHaveSent(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		for range 200 {
			body, sender := io.Pipe()
			defer sender.CloseWithError(io.ErrUnexpectedEOF)
			r := httptest.NewRequest(http.MethodPost, "/api/v1/write", body)
			r.ContentLength = 30 << 20
			go c.do("team", r)
		}
		time.Sleep(time.Second)
		require.Less(t, c.post("team", hosts("up", 0, 60, time.Now(), 1)).is(t, 204, "").took, 100*time.Millisecond)
	})
}

func TestOverMaxSeriesExistingSeriesAreStillStored(t *testing.T) {
	for mode, status := range map[string]int{tenant.Retry: 503, tenant.Reject: 400} {
		simulate(t, func(t *testing.T, c *cluster) {
			c.configure("team", func(s *tenant.Settings) {
				s.MaxSeries = 50
				s.OverSeriesLimit = mode
				s.RetryHorizonSeconds = 12
			})
			c.post("team", hosts("up", 0, 50, time.Now(), 1)).is(t, 204, "")
			time.Sleep(time.Second)
			r := c.post("team", hosts("leaky", 0, 30, time.Now(), 9), hosts("up", 0, 50, time.Now(), 2)).
				is(t, status, "max_series: tenant team may have 50 active series and has 50; the metric growing fastest is")
			c.expect("team", 50, 1, 2)
			if mode == tenant.Retry {
				require.Equal(t, "4", r.Header().Get("Retry-After"), "well within the retry horizon")
				require.Contains(t, c.holds("team"), "max_series")
			} else {
				require.Empty(t, c.holds("team"))
			}
			c.configure("team", func(s *tenant.Settings) { s.MaxSeries = 80 })
			c.post("team", hosts("leaky", 0, 30, time.Now(), 9)).is(t, 204, "")
		})
	}
}

func TestDerivedSeriesBeyondMaxSeriesAreLeftOutAndNamed(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		team := c.configure("team", func(s *tenant.Settings) { s.MaxSeries, s.MaxNewSeriesPerSecond = 2, 0.1 })
		named := func(name string) model.Labels { return model.FromStrings("__name__", name) }
		write := func(names ...string) []model.Labels {
			var batch []model.Series
			for _, name := range names {
				batch = append(batch, model.Series{Labels: named(name), Points: []model.Point{{T: time.Now().UnixMilli(), V: 1}}})
			}
			leftOut, err := c.nodes[1].service.Writer().Write(t.Context(), team, batch, func(ls model.Labels) int {
				return map[string]int{"spare": -1, "vital": 1, "late": 1}[string(ls.Get("__name__"))]
			})
			require.NoError(t, err)
			time.Sleep(time.Minute)
			return leftOut
		}
		require.Empty(t, write("a"))
		require.Equal(t, []model.Labels{named("spare")}, write("spare"))
		require.Empty(t, write("a", "b"), "the limit on the rate of new series does not apply")
		require.Equal(t, []model.Labels{named("c")}, write("a", "c", "vital"))
		require.Equal(t, []model.Labels{named("late")}, write("late"))
		require.Equal(t, map[string][]float64{`{__name__="a"}`: {1, 1, 1}, `{__name__="b"}`: {1}, `{__name__="vital"}`: {1}}, c.stored("team"))
	})
}

func TestPointsAreTakenByEitherTimeWhileAStepOfTheClockIsOnTrial(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		simulate(t, func(t *testing.T, c *cluster) {
			c.clock.step.Store(int64(step))
			c.post("team", hosts("up", 0, 1, time.Now(), 1), hosts("up", 1, 2, time.Now().Add(step), 1)).is(t, 204, "")
			c.post("team", hosts("up", 0, 1, time.Now().Add(2*time.Hour), 1)).is(t, 400, "too far in the future")
		})
	}
}

func TestAFloodIsRefusedWithoutReachingALeader(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.configure("team", func(s *tenant.Settings) { s.MaxPointsPerSecond = 10 })
		c.post("team", hosts("chatty", 0, 200, time.Now(), 1)).is(t, 204, "")
		before := c.traffic()
		backfill := request(hosts("chatty", 0, 200, time.Now(), 2))
		backfill.Header.Set("X-Tidemark-Backfill", "true")
		c.do("team", backfill).is(t, 503, "max_points_per_second")
		require.Empty(t, c.holds("team"), "backfill holds nothing")
		c.post("team", hosts("chatty", 0, 200, time.Now(), 2)).is(t, 503, "most of them to chatty")
		require.Equal(t, before, c.traffic())
		require.Contains(t, c.holds("team"), "max_points_per_second")
	})
}

func TestTightMemoryStopsOnlyTheCulpritsNewSeries(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.configure("burst", func(s *tenant.Settings) { s.Partitions = 1 })
		c.post("burst", hosts("up", 0, 15_000, time.Now(), 1)).is(t, 204, "")
		c.used.Store(memory / 10 * 8)
		time.Sleep(time.Second)
		c.post("burst", hosts("up", 0, 15_010, time.Now(), 2)).is(t, 503, "tenant burst is creating the most series")
		c.expect("burst", 15_000, 1, 2)
		c.post("neighbour", hosts("up", 0, 60, time.Now(), 1)).is(t, 204, "")
	})
}

func TestAFewSeriesWithLongLabelsMakeACulpritToo(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.configure("long", func(s *tenant.Settings) { s.Partitions = 1 })
		long := hosts("up", 0, 65, time.Now(), 1)
		for i := range long {
			for n := range 60 {
				long[i].Labels = append(long[i].Labels, prompb.Label{Name: fmt.Sprint("l", n), Value: strings.Repeat("x", 4000)})
			}
		}
		c.post("long", long[:64]).is(t, 204, "")
		c.used.Store(memory / 10 * 8)
		time.Sleep(time.Second)
		c.post("long", long[64:]).is(t, 503, "tenant long is creating the most series")
		c.post("neighbour", hosts("up", 0, 60, time.Now(), 1)).is(t, 204, "")
	})
}

func TestIdleSeriesStopCounting(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.configure("team", func(s *tenant.Settings) { s.MaxSeries = 20 })
		c.post("team", hosts("up", 0, 20, time.Now(), 1)).is(t, 204, "")
		time.Sleep(limits.SeriesIdle - time.Minute)
		c.post("team", hosts("up", 20, 40, time.Now(), 1)).is(t, 503, "max_series")
		time.Sleep(limits.SeriesIdle/4 + 2*time.Minute)
		c.post("team", hosts("up", 20, 40, time.Now(), 1)).is(t, 204, "")
		c.expect("team", 40, 1)
	})
}

func TestAWriteFollowsAResharding(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		narrow, now := c.configure("team", func(s *tenant.Settings) { s.Partitions = 2 }), time.Now()
		for _, p := range narrow.Layout.Partitions() {
			_, err := c.leader(p).Fence(t.Context(), "team", 2, tenant.Span{ShardSize: 9, From: now.UnixMilli()})
			require.NoError(t, err)
		}
		wide := *narrow
		wide.Layout = tenant.NewLayout("team", seed, partitions, tenant.FirstSpan(2), tenant.Span{From: now.UnixMilli(), ShardSize: 9})
		time.AfterFunc(time.Second, func() { c.change(func() { c.unsynced = &wide }) })

		c.post("team", hosts("up", 0, 60, now.Add(-time.Millisecond), 1), hosts("up", 0, 60, now, 2)).is(t, 204, "")
		c.expect("team", 60, 1, 2)

		derived := []model.Series{{Labels: model.FromStrings("__name__", "job:up:sum"), Points: []model.Point{{T: now.UnixMilli(), V: 3}, {T: 5000, V: 4}}}}
		_, err := c.nodes[1].service.Writer().Write(t.Context(), narrow, derived, func(model.Labels) int { return 0 })
		require.NoError(t, err)
		require.ElementsMatch(t, []float64{3, 4}, c.stored("team")[`{__name__="job:up:sum"}`])
	})
}

func TestASeriesThatMovedIsTrackedByItsOldPartitionUntilTheReshardingIsSettled(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		wide := *c.configure("team", func(s *tenant.Settings) { s.Partitions = 2 })
		c.post("team", hosts("up", 0, 60, time.Now(), 1)).is(t, 204, "")
		time.Sleep(time.Second)
		now := time.Now()
		wide.Layout = tenant.NewLayout("team", seed, partitions, tenant.FirstSpan(2), tenant.Span{From: now.UnixMilli(), ShardSize: 9})
		c.change(func() { c.tenants["team"] = &wide })

		c.post("team", hosts("up", 0, 40, now, 3), hosts("up", 0, 20, now.Add(-time.Millisecond), 2), hosts("new", 0, 30, now, 3)).is(t, 204, "")
		onRolls := func(shardSize int) (n int) {
			for _, p := range wide.Layout.Partitions()[:shardSize] {
				n += c.leader(p).Shard().CountSeries(model.SourceID("example.com"), 0)["team"].All
			}
			return n
		}
		require.GreaterOrEqual(t, onRolls(2), 60, "only the old partitions know what the sender may still owe")

		send := func() {
			c.post("team", hosts("up", 0, 40, time.Now(), 4), hosts("new", 0, 30, time.Now(), 4)).is(t, 204, "")
		}
		time.Sleep(16 * time.Minute)
		send()
		require.GreaterOrEqual(t, onRolls(2), 60, "time alone settles nothing")

		settled := wide
		settled.Layout.Spans = slices.Clone(wide.Layout.Spans)
		settled.Layout.Spans[1].Settled = time.Now().UnixMilli()
		c.change(func() { c.tenants["team"] = &settled })
		send()
		require.Equal(t, 90, onRolls(9))
		require.Len(t, c.stored("team"), 90)
	})
}

func TestWhatIsLargeIsChargedByItsSize(t *testing.T) {
	for name, enlarge := range map[string]func(*prompb.TimeSeries){
		"a histogram": func(s *prompb.TimeSeries) {
			s.Histograms = []prompb.Histogram{{
				Timestamp: s.Samples[0].Timestamp + 1, PositiveSpans: []prompb.BucketSpan{{Length: 5000}}, PositiveDeltas: make([]int64, 5000),
			}}
		},
		"labels": func(s *prompb.TimeSeries) {
			for _, name := range []string{"a", "b", "c"} {
				s.Labels = append(s.Labels, prompb.Label{Name: name, Value: strings.Repeat("x", 4000)})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *cluster) {
				c.configure("team", func(s *tenant.Settings) { s.MaxPointsPerSecond = 10 })
				large := hosts("large", 0, 1, time.Now(), 1)
				enlarge(&large[0])
				c.post("team", large).is(t, 204, "")
				c.post("team", large).is(t, 503, "max_points_per_second")
			})
		})
	}
}

func TestNewMetadataIsCharged(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.configure("team", func(s *tenant.Settings) { s.MaxPointsPerSecond = 10 })
		var described prompb.WriteRequest
		for i := range 200 {
			described.Metadata = append(described.Metadata, prompb.MetricMetadata{MetricFamilyName: fmt.Sprint("m", i), Help: "Something."})
		}
		body, err := described.Marshal()
		require.NoError(t, err)
		send := func() response {
			return c.do("team", httptest.NewRequest("POST", "/api/v1/write", bytes.NewReader(snappy.Encode(nil, body))))
		}
		send().is(t, 204, "")
		send().is(t, 503, "max_points_per_second")
	})
}

func TestASeriesTooLargeForTheLogIsRefusedAlone(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.configure("team", func(s *tenant.Settings) { s.Partitions = 1 })
		now := time.Now()
		// A sample of zero is a few bytes in a request. In a batch, these jumps in time make it larger.
		huge := hosts("huge", 0, 1, now, 1e99)
		for range 1_700_000 {
			huge[0].Samples = append(huge[0].Samples, prompb.Sample{Timestamp: now.UnixMilli()}, prompb.Sample{Timestamp: now.Add(-time.Hour).UnixMilli()})
		}
		c.post("team", hosts("up", 0, 5, now, 1), hosts("huge", 0, 1, now, 1)).is(t, 204, "")
		later := now.Add(time.Second)
		c.post("team", hosts("up", 0, 3, later, 2), huge, hosts("up", 3, 5, later, 2)).is(t, 400, "send its points in several requests")
		points := 0
		for _, values := range c.stored("team") {
			points += len(values)
		}
		require.Equal(t, 11, points)
	})
}
