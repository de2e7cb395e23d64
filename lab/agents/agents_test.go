package agents_test

import (
	"context"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/fleet"
)

type point struct {
	tenant, series string
	t              int64
}

// sink is a server that decodes requests with Prometheus's own code.
type sink struct {
	t      *testing.T
	status func(*http.Request) int

	mu     sync.Mutex
	points map[point]float64
}

func newSink(t *testing.T, status func(*http.Request) int) (*sink, *agents.Client) {
	s := &sink{t: t, status: status, points: map[point]float64{}}
	return s, agents.NewClient(agents.ClientConfig{URLs: []string{"http://a/{tenant}", "http://b/{tenant}"}, Transport: s})
}

func (s *sink) RoundTrip(r *http.Request) (*http.Response, error) {
	resp := &http.Response{StatusCode: s.status(r), Body: http.NoBody}
	if resp.StatusCode != http.StatusNoContent {
		return resp, nil
	}
	packed, _ := io.ReadAll(r.Body)
	raw, err := snappy.DecodeStrict(nil, packed)
	assert.NoError(s.t, err)
	var req prompb.WriteRequest
	assert.NoError(s.t, req.Unmarshal(raw))

	s.mu.Lock()
	defer s.mu.Unlock()
	var b labels.ScratchBuilder
	for _, series := range req.Timeseries {
		assert.True(s.t, slices.IsSortedFunc(series.Labels, func(a, b prompb.Label) int { return strings.Compare(a.Name, b.Name) }))
		name := series.ToLabels(&b, nil).String()
		for _, sample := range series.Samples {
			p := point{r.URL.Path[1:], name, sample.Timestamp}
			if _, twice := s.points[p]; twice {
				s.t.Errorf("%v was acknowledged twice", p)
			}
			s.points[p] = sample.Value
		}
	}
	return resp, nil
}

func (s *sink) requireHolds(f *fleet.Fleet, from, to int64) {
	want := 0
	for _, h := range f.Hosts {
		for scrape := range h.Scrapes(from, to) {
			for slot := range fleet.Slot(fleet.SeriesPerHost) {
				p := point{h.Tenant.ID, scrape.Series(slot).String(), scrape.T}
				if got, ok := s.points[p]; !ok || math.Float64bits(got) != math.Float64bits(scrape.Value(slot)) {
					s.t.Fatalf("%v is %v (%v), want %v", p, got, ok, scrape.Value(slot))
				}
				want++
			}
		}
	}
	require.Equal(s.t, want, len(s.points))
}

func accept(*http.Request) int { return http.StatusNoContent }

func run(a *agents.Agents, d time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), d)
	defer cancel()
	_ = a.Run(ctx)
}

func TestEveryPointArrivesAfterAnOutage(t *testing.T) {
	t.Run("regular", func(t *testing.T) { testOutage(t, false) })
	t.Run("irregular", func(t *testing.T) { testOutage(t, true) })
}

func testOutage(t *testing.T, irregular bool) {
	bubble.Test(t, func(t *testing.T) {
		f := fleet.New(fleet.Config{Tenants: 3, Hosts: 30, Lifetime: time.Minute, TenantLabel: true, Irregular: irregular})
		began := time.Now()
		from, to := began.UnixMilli(), began.UnixMilli()+120_000
		f.Hosts[20].Silence(from+30_000, from+70_000)

		var a *agents.Agents
		s, client := newSink(t, func(*http.Request) int {
			if age := time.Since(began); age > 20*time.Second && age < 90*time.Second {
				assert.Less(t, a.Settled(f.Tenants[0]), from+25_000)
				return http.StatusServiceUnavailable
			}
			return http.StatusNoContent
		})
		a = agents.New(agents.Config{Fleet: f, Client: client, Relayed: 0.3, RelayHosts: 5})
		a.StopAt(to)
		run(a, 200*time.Second)

		s.requireHolds(f, from, to)
		for _, tenant := range f.Tenants {
			require.GreaterOrEqual(t, a.Settled(tenant), to)
		}
	})
}

func TestAnIrregularPrometheusSplitsScrapesOverRequests(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := fleet.New(fleet.Config{Tenants: 4, Hosts: 400, Lifetime: time.Minute, Irregular: true})
		s, client := newSink(t, accept)
		var split atomic.Bool
		a := agents.New(agents.Config{
			Fleet: f, Client: client, Relayed: 1, Styles: []agents.Style{agents.Prometheus()},
			Observe: func(at agents.Attempt) {
				assert.LessOrEqual(t, at.Points, agents.Prometheus().Batch)
				split.CompareAndSwap(false, at.Points%fleet.SeriesPerHost != 0)
			},
		})
		from := time.Now().UnixMilli()
		a.StopAt(from + 15_000)
		run(a, 30*time.Second)
		s.requireHolds(f, from, from+15_000)
		require.True(t, split.Load())
		require.True(t, slices.ContainsFunc(slices.Collect(maps.Values(s.points)), value.IsStaleNaN))
	})
}

func TestADroppedBatchIsNeverSettled(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := fleet.New(fleet.Config{})
		var attempts []agents.Attempt
		_, client := newSink(t, func(*http.Request) int {
			if len(attempts) == 0 {
				return http.StatusTooManyRequests
			}
			return http.StatusNoContent
		})
		a := agents.New(agents.Config{Fleet: f, Client: client, Styles: []agents.Style{agents.Prometheus()},
			Observe: func(at agents.Attempt) { attempts = append(attempts, at) }})
		run(a, 40*time.Second)

		require.True(t, attempts[0].Dropped)
		require.True(t, attempts[1].Acknowledged())
		require.LessOrEqual(t, a.Settled(f.Tenants[0]), attempts[0].Scrapes[0].T)
	})
}

func TestPinnedSendersWithFastClocks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, client := newSink(t, accept)
		seen := make(chan agents.Attempt, 100)
		run(agents.New(agents.Config{
			Fleet: fleet.New(fleet.Config{Hosts: 8}), Client: client, Pinned: 1,
			Skew:    func(*fleet.Host) time.Duration { return 5 * time.Minute },
			Observe: func(at agents.Attempt) { seen <- at },
		}), 40*time.Second)
		close(seen)

		require.NotEmpty(t, seen)
		for at := range seen {
			require.Equal(t, at.Sender.Node, at.Node)
			require.WithinDuration(t, at.Began.Add(5*time.Minute), time.UnixMilli(at.Scrapes[0].T), 2*time.Second)
		}
	})
}

func TestBackfill(t *testing.T) {
	f := fleet.New(fleet.Config{Tenants: 2, Hosts: 12, Lifetime: 5 * time.Minute})
	s, client := newSink(t, func(r *http.Request) int {
		assert.Equal(t, "true", r.Header.Get("X-Tidemark-Backfill"))
		return http.StatusNoContent
	})
	const from, to = 1798804800000, 1798804800000 + 20*60_000
	require.NoError(t, agents.Backfill(t.Context(), client, f, from, to, 4, func(int) {}))
	s.requireHolds(f, from, to)

	_, client = newSink(t, func(*http.Request) int { return http.StatusBadRequest })
	require.ErrorContains(t, agents.Backfill(t.Context(), client, f, from, to, 4, func(int) {}), "status 400")
}

func BenchmarkEncode(b *testing.B) {
	h := fleet.New(fleet.Config{}).Hosts[0]
	for name, depth := range map[string]int64{"live": 1, "backfill": 60} {
		b.Run(name, func(b *testing.B) {
			e := agents.NewEncoder()
			scrapes := slices.Collect(h.Scrapes(1798804800000, 1798804800000+depth*h.Interval))
			for b.Loop() {
				e.AddScrapes(scrapes)
				e.Finish()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(scrapes)*fleet.SeriesPerHost), "ns/point")
		})
	}
}
