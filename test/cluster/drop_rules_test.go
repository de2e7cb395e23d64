package cluster

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTheHalfThatIsKeptKeepsItsExemplars(t *testing.T) {
	t.Parallel()
	n, now := start(t, 1).Nodes[0], time.Now().UnixMilli()
	half := func(name string) prompb.TimeSeries {
		return prompb.TimeSeries{
			Labels:    []prompb.Label{{Name: "__name__", Value: "x"}, {Name: "__replica__", Value: name}},
			Samples:   []prompb.Sample{{Timestamp: now, Value: 1}},
			Exemplars: []prompb.Exemplar{{Labels: []prompb.Label{{Name: "trace_id", Value: "of-" + name}}, Timestamp: now, Value: 1}},
		}
	}
	for action, regex := range map[string]string{"keep": "a", "drop": "b"} {
		m := team{t, n.URL, action}
		m.must("PUT", "/admin/tenants/"+m.id,
			fmt.Sprintf(`{"metric_relabel_configs": [{"action": %q, "source_labels": ["__replica__"], "regex": %q}]}`, action, regex))
		eventually(t, func(t *assert.CollectT) {
			require.Equal(t, http.StatusNoContent, post(m.url, remoteWrite(half("a"), half("b")), "X-Scope-OrgID", m.id).status)
		})
		require.Equal(t, 1, pointsIn(t, n, m.id, "x[1h]"))
		exemplars := m.must("GET", "/api/v1/query_exemplars?query=x", "").body
		require.Contains(t, exemplars, "of-a", action)
		require.NotContains(t, exemplars, "of-b", action)
	}
}

func TestLiftingADropRuleLeavesATeamWithinMaxSeries(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	m := team{t, n.URL, "default"}
	m.must("PUT", "/admin/tenants/default", `{"max_series": 100}`)
	writeHosts(t, n, m.id, "junk", 90, time.Now())
	m.must("PUT", "/api/v1/settings", `{"metric_relabel_configs": [{"action": "drop", "source_labels": ["__name__"], "regex": "junk"}]}`)
	writeHosts(t, n, m.id, "healthy", 90, time.Now())
	m.must("PUT", "/api/v1/settings", `{"metric_relabel_configs": []}`)
	later := time.Now().Add(time.Minute)
	writeHosts(t, n, m.id, "healthy", 90, later)
	eventually(t, func(t *assert.CollectT) {
		a := post(n.URL, pointOfEachHost("junk", 90, later))
		require.True(t, a.status == http.StatusNoContent || strings.Contains(a.body, "max_series"), a.body)
	})
	written := instantValue(t, n.URL, `count(last_over_time({host!=""}[10s]))`, fmt.Sprint("time=", later.Unix()+1))
	require.LessOrEqual(t, written, 100.0, "series that took a point under a limit of 100")
}

// Each burst fills the room and is dropped, and healthy series then take that room for good.
func TestEveryDroppedBurstFreesItsRoomAndMustAskForItAgain(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	for _, limit := range []string{"max_series", "max_series_per_metric"} {
		m := team{t, c.Nodes[0].URL, limit}
		m.must("PUT", "/admin/tenants/"+m.id, fmt.Sprintf(`{%q: 100}`, limit))
		expect := func(kind string, taken bool) {
			eventually(t, func(t *assert.CollectT) {
				series := make([]prompb.TimeSeries, 90)
				for i := range series {
					series[i].Labels = []prompb.Label{{Name: "__name__", Value: "m"}, {Name: "host", Value: fmt.Sprint(i)}, {Name: "kind", Value: kind}}
					series[i].Samples = []prompb.Sample{{Timestamp: time.Now().UnixMilli()}}
				}
				a := post(m.url, remoteWrite(series...), "X-Scope-OrgID", m.id)
				require.Equal(t, taken, a.status == http.StatusNoContent, "%s under %s: %s", kind, limit, a.body)
				require.Equal(t, !taken, strings.Contains(a.body, limit+":"), a.body)
			})
		}
		var dropped []string
		for _, burst := range []string{"a", "b", "c"} {
			expect(burst, true)
			dropped = append(dropped, burst)
			m.must("PUT", "/api/v1/settings",
				fmt.Sprintf(`{"metric_relabel_configs": [{"action": "drop", "source_labels": ["kind"], "regex": %q}]}`, strings.Join(dropped, "|")))
		}
		expect("healthy", true)
		m.must("PUT", "/api/v1/settings", `{"metric_relabel_configs": []}`)
		expect("a", false)
		expect("healthy", true)
		require.GreaterOrEqual(t, pointsIn(t, c.Nodes[1], m.id, `m{kind="b"}[1h]`), 90, "the points of dropped series stay")
	}
}

// dropByMistake has 80 series of a rejected metric dropped while some others are created, under a limit of 100. It returns
// how many of them take a point once the rule is lifted.
func dropByMistake(t *testing.T, others int) int {
	n := start(t, 1).Nodes[0]
	write := func(body string) answer {
		return postUntilFinal(t, n.URL+"/api/v1/write", body, "Content-Type", "application/x-protobuf", "Content-Encoding", "snappy")
	}
	m := team{t, n.URL, "default"}
	m.must("PUT", "/admin/tenants/default", `{"max_series": 100}`)
	require.Equal(t, http.StatusNoContent, write(pointOfEachHost("http", 80, time.Now().Add(-time.Second))).status)
	m.must("POST", "/api/v1/new_series/reject?metric=http", "")
	m.must("PUT", "/api/v1/settings", `{"metric_relabel_configs": [{"action": "drop", "source_labels": ["__name__"], "regex": "http"}]}`)
	time.Sleep(1100 * time.Millisecond) // The next new series then has the tenant counted again.
	require.Equal(t, http.StatusNoContent, write(pointOfEachHost("other", others, time.Now())).status)
	time.Sleep(time.Second) // Nothing waits for series to be forgotten.
	m.must("PUT", "/api/v1/settings", `{"metric_relabel_configs": []}`)
	write(pointOfEachHost("http", 80, time.Now()))
	return pointsIn(t, n, m.id, "http[1h]") - 80
}

func TestDroppedSeriesWhoseRoomNobodyNeededComeBack(t *testing.T) {
	t.Parallel()
	require.Equal(t, 80, dropByMistake(t, 1))
}

func TestOnlyAsManyDroppedSeriesLoseTheirRoomAsOthersNeeded(t *testing.T) {
	t.Parallel()
	require.Equal(t, 75, dropByMistake(t, 25), "old series are refused")
}

// Under a cap of 100, a metric has 80 series dropped while 25 others of it are created.
func TestOnlyAsManyDroppedSeriesOfAMetricLoseTheirRoomAsItsOthersNeeded(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	write := func(kind string, count int, at time.Time) answer {
		series := make([]prompb.TimeSeries, count)
		for i := range series {
			series[i].Labels = []prompb.Label{{Name: "__name__", Value: "m"}, {Name: "host", Value: fmt.Sprint(i)}, {Name: "kind", Value: kind}}
			series[i].Samples = []prompb.Sample{{Timestamp: at.UnixMilli()}}
		}
		return postUntilFinal(t, n.URL+"/api/v1/write", remoteWrite(series...), "Content-Type", "application/x-protobuf", "Content-Encoding", "snappy")
	}
	m := team{t, n.URL, "default"}
	m.must("PUT", "/admin/tenants/default", `{"max_series_per_metric": 100}`)
	require.Equal(t, http.StatusNoContent, write("old", 80, time.Now().Add(-time.Second)).status)
	m.must("PUT", "/api/v1/settings", `{"metric_relabel_configs": [{"action": "drop", "source_labels": ["kind"], "regex": "old"}]}`)
	require.Equal(t, http.StatusNoContent, write("new", 25, time.Now()).status)
	eventually(t, func(t *assert.CollectT) {
		active := decode[struct {
			Data struct{ HeadStats struct{ NumSeries int } }
		}](t, call("GET", n.URL+"/api/v1/status/tsdb", ""))
		require.Equal(t, 100, active.Data.HeadStats.NumSeries)
	})
	m.must("PUT", "/api/v1/settings", `{"metric_relabel_configs": []}`)
	write("old", 80, time.Now())
	require.Equal(t, 80+75, pointsIn(t, n, m.id, `m{kind="old"}[1h]`))
}

// Series are created between one request's count and its census, which must not hide the room that it has been given.
func TestRequestsThatRaceForTheRoomOfDroppedSeriesAllGetIt(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	m := team{t, c.Nodes[0].URL, "default"}
	m.must("PUT", "/admin/tenants/default", `{"max_series": 400}`)
	writeHosts(t, c.Nodes[0], m.id, "junk", 400, time.Now())
	for _, n := range c.Nodes {
		team{t, n.URL, m.id}.must("PUT", "/api/v1/settings", `{"metric_relabel_configs": [{"action": "drop", "source_labels": ["__name__"], "regex": "junk"}]}`)
	}
	var senders sync.WaitGroup
	for sender := range 6 {
		senders.Go(func() {
			for i := range 5 {
				a := post(c.Nodes[sender%3].URL, pointOfEachHost(fmt.Sprint("m", sender, "_", i), 10, time.Now()))
				assert.NotContains(t, a.body, "max_series")
			}
		})
	}
	senders.Wait()
}
