package intake_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A fleet is the hosts of a tenant that starts on one partition. Each host is in one of two jobs, and has its own series.
type fleet struct {
	*cluster
	rng   *rand.Rand
	hosts []fleetHost
	// jobBudget is 0 if there is none.
	jobBudget int
	spread    time.Duration
}

type fleetHost struct {
	series int
	ahead  time.Duration
	// padding makes its labels take more memory than a series is taken to.
	padding   int
	isRunning bool
}

func (f *fleet) scrape(h int) response {
	host := f.hosts[h]
	var all []prompb.TimeSeries
	for i := range host.series {
		all = append(all, prompb.TimeSeries{
			Labels: []prompb.Label{
				{Name: "__name__", Value: fmt.Sprint("m", i%2)}, {Name: "host", Value: fmt.Sprint(h)}, {Name: "job", Value: fmt.Sprint(h % 2)},
				{Name: "n", Value: fmt.Sprint(i, strings.Repeat("x", host.padding))},
			},
			Samples: []prompb.Sample{{Timestamp: time.Now().Add(host.ahead).UnixMilli()}},
		})
	}
	return f.post("team", all)
}

// count returns how many stored series have some text in their labels.
func (f *fleet) count(text string) (series int) {
	for name := range f.stored("team") {
		if strings.Contains(name, text) {
			series++
		}
	}
	return series
}

func (f *fleet) edit(change func(*tenant.Tenant)) {
	t, _ := f.Tenant("team")
	t = new(*t)
	change(t)
	f.change(func() { f.tenants[t.ID] = t })
}

// reshard begins the new span after the tenant's newest point, as its fences would.
func (f *fleet) reshard() {
	from := time.Now().Add(5 * time.Second)
	for _, h := range f.hosts {
		if newest := time.Now().Add(h.ahead); newest.After(from) {
			from = newest
		}
	}
	f.edit(func(t *tenant.Tenant) {
		last := t.Layout.Spans[len(t.Layout.Spans)-1]
		span := tenant.Span{From: max(from.UnixMilli(), last.End()) + 1, ShardSize: 3 * last.ShardSize, Spread: f.spread.Milliseconds()}
		t.Layout = tenant.NewLayout(t.ID, seed, partitions, append(slices.Clone(t.Layout.Spans), span)...)
	})
}

// fill has the nodes so full that the tenant may make no new series, or gives them room again.
func (f *fleet) fill(isFull bool) {
	used := int64(0)
	if isFull {
		used = memory / 100 * 92
	}
	f.used.Store(used)
	for _, n := range f.nodes {
		n.memory.SetHoldings(map[string]budget.Holding{"team": {Bytes: used}})
	}
}

func (f *fleet) configureAtRandom() {
	f.configure("team", func(s *tenant.Settings) {
		s.Partitions = 1
		if f.rng.IntN(3) > 0 {
			f.jobBudget = 40 + f.rng.IntN(60)
			s.SeriesBudgets = []tenant.SeriesBudget{{Label: "job", MaxSeries: f.jobBudget}}
		}
		if f.rng.IntN(3) == 0 {
			s.MaxSeriesPerMetric = 40 + f.rng.IntN(60)
		}
		if f.rng.IntN(3) == 0 {
			s.MaxSeries, s.OverSeriesLimit = 80+f.rng.IntN(100), tenant.Reject
		}
		if f.rng.IntN(2) == 0 {
			s.MaxNewSeriesPerSecond = float64(1 + f.rng.IntN(3))
		}
	})
}

// checkRejection fails unless the limit that an answer names has really been reached.
func (f *fleet) checkRejection(h int, answer string) {
	t, _ := f.Tenant("team")
	switch reason, _, _ := strings.Cut(answer, ":"); reason {
	case "series_budgets":
		require.GreaterOrEqual(f.t, f.count(fmt.Sprintf(`job="%d"`, h%2)), f.jobBudget, answer)
	case "max_series_per_metric":
		require.GreaterOrEqual(f.t, max(f.count(`"m0"`), f.count(`"m1"`)), t.Settings.MaxSeriesPerMetric, answer)
	case "max_series":
		require.GreaterOrEqual(f.t, f.count(""), t.Settings.MaxSeries, answer)
	default:
		require.Fail(f.t, "an unexpected rejection", answer)
	}
}

// checkCounts fails if the budget's count has a series twice.
func (f *fleet) checkCounts() {
	t, _ := f.Tenant("team")
	for _, use := range f.nodes[0].containment.Survey(f.t.Context(), t, tenant.SeriesBudget{Label: "job", MaxSeries: 1}, 2).Fullest {
		stored := f.count(fmt.Sprintf(`job=%q`, use.Value))
		require.LessOrEqual(f.t, use.Series, stored)
		require.Positive(f.t, use.Series)
	}
}

// playFleet adds hosts under random limits and shortages. Whether or not the tenant is resharded meanwhile, a running host
// is never refused, and a new one is rejected only by a limit that its stored series have reached.
func playFleet(t *testing.T, c *cluster, seed uint64, reshards bool) {
	f := &fleet{cluster: c, rng: rand.New(rand.NewPCG(seed, 1)), spread: time.Duration(seed%3) * 20 * time.Second}
	f.configureAtRandom()
	first, second := 3+f.rng.IntN(5), 8+f.rng.IntN(20)
	for round := range 22 {
		if reshards && (round == first || round == second) {
			f.reshard()
		}
		f.fill(round > 2 && f.rng.IntN(2) == 0)
		for range f.rng.IntN(3) {
			f.hosts = append(f.hosts, fleetHost{
				series: 1 + f.rng.IntN(20), ahead: time.Duration(f.rng.IntN(6)/5) * 2 * time.Minute, padding: f.rng.IntN(4) / 3 * 900,
			})
		}
		for _, h := range f.rng.Perm(len(f.hosts)) {
			switch answer := f.scrape(h); {
			case answer.Code == http.StatusNoContent:
				f.hosts[h].isRunning = true
			case f.hosts[h].isRunning:
				require.Fail(t, "a running host was refused", "in round %d: %s", round, answer.Body)
			case answer.Code == http.StatusBadRequest:
				f.checkRejection(h, answer.Body.String())
			default:
				answer.is(t, http.StatusServiceUnavailable, "")
			}
			time.Sleep(time.Duration(f.rng.IntN(500)) * time.Millisecond)
		}
		f.checkCounts()
		time.Sleep(time.Duration(1+f.rng.IntN(8)) * time.Second)
	}
}

func TestAReshardingRefusesNoRunningSeriesAndNoEstimateRejectsANewOne(t *testing.T) {
	for seed := range uint64(6) {
		for _, reshards := range []bool{false, true} {
			t.Run(fmt.Sprintf("seed %d, resharded %v", seed, reshards), func(t *testing.T) {
				simulateOnce(t, seed%2 == 0, func(t *testing.T, c *cluster) { playFleet(t, c, seed, reshards) })
			})
		}
	}
}

func TestRoomThatWasOnlyPromisedRejectsNoSeries(t *testing.T) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		c.configure("team", func(s *tenant.Settings) { s.Partitions, s.MaxSeriesPerMetric, s.MaxNewSeriesPerSecond = 1, 120, 10 })
		for i := 0; c.post("team", hosts(fmt.Sprint("other", i), 0, 100, time.Now(), 1)).Code == http.StatusNoContent; i++ {
		}
		c.post("team", hosts("up", 0, 100, time.Now(), 1)).is(t, 503, "max_new_series_per_second")
		time.Sleep(4 * time.Second)
		c.post("team", hosts("up", 100, 125, time.Now(), 1)).is(t, 503, "on their way")
		time.Sleep(15 * time.Second)
		c.post("team", hosts("up", 100, 125, time.Now(), 1)).is(t, 204, "")
		c.post("team", hosts("up", 0, 100, time.Now(), 1)).is(t, 400, "has no room for more")
	})
}

func TestAFastSendersSeriesMoveBeforeTheNodesClockGetsThere(t *testing.T) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		f := &fleet{cluster: c, hosts: []fleetHost{{series: 20, ahead: 5 * time.Minute}}}
		c.configure("team", func(s *tenant.Settings) { s.Partitions = 1 })
		f.scrape(0).is(t, 204, "")
		f.edit(func(t *tenant.Tenant) { t.Settings.RejectedMetrics = []string{"m0"} })
		f.reshard()
		time.Sleep(time.Second)
		f.scrape(0).is(t, 204, "")
	})
}

func TestMovedSeriesWaitOnlyAtANodeThatWouldRunOutOfMemory(t *testing.T) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		f := &fleet{cluster: c, hosts: []fleetHost{{series: 20}}}
		c.configure("team", func(s *tenant.Settings) { s.Partitions = 1 })
		f.scrape(0).is(t, 204, "")
		f.reshard()
		time.Sleep(10 * time.Second)
		f.fill(true)
		c.used.Store(memory / 100 * 96)
		f.scrape(0).is(t, 503, "no room even for the series that tenant team is moving")
		f.fill(true)
		f.scrape(0).is(t, 204, "")
	})
}
