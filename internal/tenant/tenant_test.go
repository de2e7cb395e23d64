package tenant

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
)

func TestTheShuffleNeverChanges(t *testing.T) {
	require.Equal(t, []model.Partition{391, 493, 424, 400}, NewLayout("a", 1, 512, FirstSpan(4)).Partitions(), "stored data depends on this order")
}

func TestALargeTenantUsesEachPartitionOnceAndEvenly(t *testing.T) {
	l := NewLayout("a", 1, 16, FirstSpan(512))
	hits := map[model.Partition]int{}
	random := rand.New(rand.NewPCG(1, 1))
	for range 160_000 {
		hits[l.Route(model.SeriesID{Hi: random.Uint64()}, 0)]++
	}
	require.Len(t, l.Partitions(), 16)
	for p := range model.Partition(16) {
		require.InEpsilon(t, 10_000, hits[p], 0.05)
	}
}

func TestATargetsSeriesShareTwoPartitions(t *testing.T) {
	l := NewLayout("a", 1, 512, FirstSpan(64))
	hasher := model.NewHasher(1, "a")
	spread := func(labels func(n string) model.Labels) int {
		used := map[model.Partition]bool{}
		for n := range 2000 {
			used[l.Route(hasher.ID(labels(strconv.Itoa(n))), 0)] = true
		}
		return len(used)
	}
	for _, name := range []string{"instance", "host", "pod"} {
		require.Equal(t, 2, spread(func(n string) model.Labels { return model.FromStrings("__name__", "m"+n, name, "one", "cpu", n) }), name)
		require.Equal(t, 64, spread(func(n string) model.Labels { return model.FromStrings("__name__", "m", name, n) }), name)
	}
	require.Equal(t, 64, spread(func(n string) model.Labels { return model.FromStrings("instance", "kube-state-metrics", "pod", n) }))
	require.Equal(t, 64, spread(func(n string) model.Labels { return model.FromStrings("__name__", "m"+n) }), "no target")
}

func TestReshardingMovesNoEarlierPoint(t *testing.T) {
	narrow, wide := NewLayout("a", 1, 512, FirstSpan(8)), NewLayout("a", 1, 512, FirstSpan(8), Span{From: 1000, ShardSize: 64})
	require.Equal(t, narrow.Partitions(), wide.Partitions()[:8])
	id := model.SeriesID{Hi: math.MaxUint16}
	for _, at := range []int64{math.MinInt64, 999} {
		require.Equal(t, narrow.Route(id, at), wide.Route(id, at))
	}
	require.False(t, slices.Contains(narrow.Partitions(), wide.Route(id, 1000)))
	require.Equal(t, []bool{false, true, false}, []bool{wide.Straddles(0, 999), wide.Straddles(999, 1000), wide.Straddles(1000, 2000)})
}

func overrides(t *testing.T, text string) (o Overrides) {
	require.NoError(t, json.Unmarshal([]byte(text), &o))
	return o
}

func TestOverridesChangeOnlyWhatTheyName(t *testing.T) {
	o := overrides(t, `{"max_series": 5, "retention_days": 1}`).Merge(overrides(t, `{"lateness_seconds": 0.5, "retention_days": null}`))
	got, err := Defaults().With(o)
	require.NoError(t, err)
	want := Defaults()
	want.MaxSeries, want.LatenessSeconds = 5, 0.5
	require.Equal(t, want, got)
}

func TestABadSettingIsNamed(t *testing.T) {
	for text, message := range map[string]string{
		`{"max_serie": 1}`:                   `no setting "max_serie"; the settings are partitions, max_series`,
		`{"max_series": "many"}`:             `max_series must be a whole number, not "many"`,
		`{"lateness_seconds": -1}`:           "lateness_seconds must not be negative",
		`{"partitions": 0}`:                  "at least 1",
		`{"retention_days": 1e30}`:           "at most",
		`{"over_series_limit": "drop"}`:      `"retry" or "reject"`,
		`{"alertmanager_urls": ["am:9093"]}`: "is not like http://",
	} {
		_, err := Defaults().With(overrides(t, text))
		require.ErrorContains(t, err, message)
	}
}

func TestTenantNames(t *testing.T) {
	require.NoError(t, CheckID("team-7.prod_eu"))
	for _, id := range []string{"", "..", Template, "a/b", "a|b", "a b", strings.Repeat("a", 151)} {
		require.Error(t, CheckID(id), id)
	}
}

func FuzzOverrides(f *testing.F) {
	f.Add([]byte(`{"partitions": 3, "lateness_seconds": 0.5, "alertmanager_urls": ["http://a:9093"], "max_rules": null}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		var o Overrides
		if json.Unmarshal(body, &o) != nil {
			return
		}
		if s, err := Defaults().With(Overrides{}.Merge(o)); err == nil {
			require.GreaterOrEqual(t, min(s.Lateness(), s.RetryHorizon(), s.Retention(), s.QueryTimeout()), time.Duration(0))
		}
	})
}
