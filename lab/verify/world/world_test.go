package world_test

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/harborlight/tidemark/lab/verify/world"
)

func spec() world.Spec {
	return world.Spec{Seed: 1, Prefix: "t", Start: 1_800_000_000_000, Warmup: 20 * time.Second, Duration: 8 * time.Minute,
		Tenants: 2, Hosts: 24, SeriesPerHost: 4, Speed: 5}
}

func TestTheStandInHasItsShape(t *testing.T) {
	s := spec()
	s.Tenants = 1000
	s.Hosts = 83_334
	s.SeriesPerHost = 60
	s.Groups = 1667
	w := world.New(s)
	require.InEpsilon(t, 83_334, len(w.Hosts), 0.01)
	require.InEpsilon(t, 1e6, w.Tenants[0].Series, 0.2)
	require.Len(t, slices.DeleteFunc(slices.Clone(w.Racks), func(r world.Rack) bool { return !r.Ruled }), 1667)
	require.Equal(t, w, world.New(s))
}

// The checker's idea of each rule must be Prometheus's own.
func TestRulesMeanWhatTheCheckerThinks(t *testing.T) {
	compareRules(t, world.New(spec()), 0)
}

func TestRulesMeanTheSameForVariedHosts(t *testing.T) {
	s := spec()
	s.Varied = true
	s.Hosts = 300
	s.Groups = 15
	s.Duration = 20 * time.Minute
	w := world.New(s)
	rack := slices.IndexFunc(w.Racks, func(r world.Rack) bool {
		return slices.ContainsFunc(w.Hosts[r.From:r.To], func(h world.Host) bool { return !h.Regular() })
	})
	require.Greater(t, w.Racks[rack].To-w.Racks[rack].From, w.Racks[rack].Size, "no pod was replaced")
	compareRules(t, w, rack, 0, 1)
}

// compareRules also requires that every rule that can fire does so on one of the racks.
func compareRules(t *testing.T, w *world.World, racks ...int) {
	fired := map[world.Rule]bool{}
	for _, rack := range racks {
		compareRack(t, w, rack, fired)
	}
	for _, rule := range w.Rules() {
		require.Equal(t, rule != world.OddRatio, fired[rule], rule)
	}
}

func compareRack(t *testing.T, w *world.World, rack int, fired map[world.Rule]bool) {
	engine := promql.NewEngine(promql.EngineOpts{MaxSamples: 1e6, Timeout: time.Minute})
	data := measurements(w, rack)
	var group struct {
		Rules []struct {
			Alert world.Rule
			Expr  string
			For   model.Duration
		}
	}
	require.NoError(t, yaml.Unmarshal([]byte(w.RuleGroups(rack)[1]), &group))

	activeSince := map[world.Alert]int64{}
	for window := w.Armed - 4321; window < w.Armed+w.Duration.Milliseconds(); window += w.Interval.Milliseconds() {
		firing, active := map[world.Alert]bool{}, map[world.Alert]int64{}
		for _, rule := range group.Rules {
			q, err := engine.NewInstantQuery(t.Context(), data, nil, rule.Expr, time.UnixMilli(window))
			require.NoError(t, err)
			result, err := q.Exec(t.Context()).Vector()
			require.NoError(t, err)
			require.True(t, rule.Alert != world.Metronome || len(result) == 1 || window < w.Armed)
			for _, sample := range result {
				a := world.Alert{Rule: rule.Alert, Rack: rack, Host: world.Any}
				if rule.Alert == world.Metronome {
					require.EqualValues(t, w.WindowPoints(rack, window), sample.F)
					continue
				}
				require.Equal(t, float64(window)/1000, sample.F)
				if rule.Alert.PerHost() {
					a.Host, _ = strconv.Atoi(sample.Metric.Get("host"))
				}
				active[a] = activeSince[a]
				if active[a] == 0 {
					active[a] = window
				}
				firing[a] = window-active[a] >= time.Duration(rule.For).Milliseconds()
			}
		}
		activeSince = active
		for _, a := range w.Alerts(rack) {
			_, expected := w.EpisodeAt(a, window)
			if a.Rule == world.Chained { // nothing is recorded here, which it must notice
				expected = window >= w.Armed
			}
			require.Equal(t, expected, firing[a], "%v at %d", a, window)
			fired[a.Rule] = fired[a.Rule] || expected
		}
	}
}

func TestAJoinedQuestionMeansItsSum(t *testing.T) {
	w := world.New(spec())
	engine := promql.NewEngine(promql.EngineOpts{MaxSamples: 1e6, Timeout: time.Minute})
	ask := func(shape world.Shape) promql.Vector {
		question := world.Question{Shape: shape, Host: world.Any, Metric: world.Any, Window: 9000}
		q, err := engine.NewInstantQuery(t.Context(), measurements(w, 0), nil, "sort("+question.PromQL()+")", time.UnixMilli(w.Armed))
		require.NoError(t, err)
		result, err := q.Exec(t.Context()).Vector()
		require.NoError(t, err)
		require.Len(t, result, w.Racks[0].To)
		return result
	}
	require.Equal(t, ask(world.Sum).String(), ask(world.Joined).String())
}

// measurements is all that a rack measured.
func measurements(w *world.World, rack int) storage.Queryable {
	var all []promql.Series
	for host := w.Racks[rack].From; host < w.Racks[rack].To; host++ {
		for slot := range w.SeriesPerHost {
			var pairs []string
			for _, l := range w.Labels(host, slot) {
				pairs = append(pairs, l.Name, l.Value)
			}
			s := promql.Series{Metric: labels.FromStrings(pairs...)}
			for scrape := range int(2 * (w.Warmup + w.Duration) / w.Scrape) {
				if w.Alive(host, scrape) {
					s.Floats = append(s.Floats, promql.FPoint{T: w.Timestamp(host, scrape), F: w.Value(host, slot, scrape)})
				}
			}
			all = append(all, s)
		}
	}
	return storage.QueryableFunc(func(int64, int64) (storage.Querier, error) { return querier{storage.NoopQuerier(), all}, nil })
}

type querier struct {
	storage.Querier
	all []promql.Series
}

func (q querier) Select(_ context.Context, _ bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	matching := slices.DeleteFunc(slices.Clone(q.all), func(s promql.Series) bool { return !labels.Selector(matchers).Matches(s.Metric) })
	return &seriesSet{SeriesSet: storage.EmptySeriesSet(), rest: matching}
}

type seriesSet struct {
	storage.SeriesSet
	at   promql.Series
	rest []promql.Series
}

func (s *seriesSet) Next() bool {
	if len(s.rest) == 0 {
		return false
	}
	s.at, s.rest = s.rest[0], s.rest[1:]
	return true
}

func (s *seriesSet) At() storage.Series {
	series := promql.NewStorageSeries(s.at)
	return &storage.SeriesEntry{Lset: s.at.Metric, SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator { return series.Iterator(nil) }}
}

func TestOnlyADeletionWithoutARangeEndsItsOwnSeries(t *testing.T) {
	const series = `{__name__="verify_m2", host="203", rack="13", region="us-west"}`
	require.True(t, world.Deletion{Host: 203, Metric: 2}.Ends(series))
	for _, other := range []world.Deletion{{Host: 20, Metric: 2}, {Host: 203, Metric: 3}, {Host: 203, Metric: 2, From: 1, To: 2}} {
		require.False(t, other.Ends(series), other)
	}
}
