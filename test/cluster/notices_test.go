package cluster

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/exporters/otlp/otlpmetric/otlpmetrichttp"
	"go.opentelemetry.io/otel/metric"
	sdkmetric "go.opentelemetry.io/otel/sdk/metric"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// A watchedTeam is a tenant that writes twice a second, and keeps all that its Alertmanager is sent.
type watchedTeam struct {
	*localcluster.Cluster
	mu    sync.Mutex
	posts strings.Builder
}

// startWatchedTeam returns once the alert Gone has been evaluated on enough points of the metric.
// The nodes take the zones a, b and c in turn.
func startWatchedTeam(t *testing.T, nodes int, metric string, write func(url string, at time.Time)) *watchedTeam {
	team := &watchedTeam{}
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		team.mu.Lock()
		defer team.mu.Unlock()
		_, _ = io.Copy(&team.posts, r.Body) // What is lost is posted again.
	}))
	t.Cleanup(receiver.Close)
	team.Cluster = clustertest.Start(t, localcluster.Config{
		Nodes: nodes, Partitions: 8, Alertmanagers: []string{receiver.URL},
		Args: func(i int) []string { return []string{"--zone", string("abc"[i%3])} },
	})
	url := team.Nodes[0].URL
	set := call("PUT", url+"/admin/tenants/default", `{"lateness_seconds": 5, "retry_horizon_seconds": 8}`)
	require.Equal(t, http.StatusOK, set.status, set.body)
	var sender sync.WaitGroup
	t.Cleanup(sender.Wait)
	sender.Go(func() {
		for at := time.Now(); clock.Sleep(t.Context(), time.Until(at)); at = at.Add(time.Second / 2) {
			write(url, at)
		}
	})
	awaitResult := func(expr string) {
		eventually(t, func(t *assert.CollectT) {
			require.Contains(t, call("GET", url+"/api/v1/query?query="+expr, "").body, `"value"`)
		})
	}
	awaitResult("count_over_time(" + metric + "[1m])>12")
	group := fmt.Sprintf(`{name: g, interval: 1s, rules: [
		{alert: Gone, expr: 'absent_over_time(%s[4s])'}, {record: evaluated, expr: vector(1)}]}`, metric)
	require.Equal(t, http.StatusAccepted, call("POST", url+"/prometheus/config/v1/rules/n", group).status)
	awaitResult("evaluated")
	return team
}

// await returns all that has been posted, once that holds a text.
func (w *watchedTeam) await(t *testing.T, text string) (posts string) {
	eventually(t, func(t *assert.CollectT) {
		w.mu.Lock()
		defer w.mu.Unlock()
		posts = w.posts.String()
		require.Contains(t, posts, text)
	})
	return posts
}

func TestAGapThatAnOutageLeavesInAnSDKsSeriesIsListedAndNotPaged(t *testing.T) {
	t.Parallel()
	team := startWatchedTeam(t, 1, "beat", func(url string, at time.Time) {
		call("POST", url+"/v1/metrics", fmt.Sprintf(`{"resourceMetrics": [{"scopeMetrics": [{"metrics": [
			{"name": "beat", "gauge": {"dataPoints": [{"timeUnixNano": "%d", "asInt": "1"}]}}]}]}]}`, at.UnixNano()),
			"Content-Type", "application/json")
	})
	team.Nodes[0].Kill()
	time.Sleep(8 * time.Second)
	require.NoError(t, team.Nodes[0].Start())
	require.NotContains(t, team.await(t, `"not_paged":"Gone"`), `"alertname":"Gone"`)
}

// The SDK has its default settings but for its interval, and the alerts are of the kinds that its gap could start or end.
func TestTheGapOfARealSDKPagesNobodyAndItsDeathDoes(t *testing.T) {
	t.Parallel()
	var start sync.Once
	var provider *sdkmetric.MeterProvider
	team := startWatchedTeam(t, 1, "beat", func(url string, _ time.Time) {
		start.Do(func() {
			exporter, err := otlpmetrichttp.New(t.Context(), otlpmetrichttp.WithEndpointURL(url+"/v1/metrics"))
			assert.NoError(t, err)
			reader := sdkmetric.NewPeriodicReader(exporter, sdkmetric.WithInterval(time.Second/2))
			provider = sdkmetric.NewMeterProvider(sdkmetric.WithReader(reader))
			gauge, err := provider.Meter("shop").Int64ObservableGauge("beat")
			assert.NoError(t, err)
			_, err = provider.Meter("shop").RegisterCallback(func(_ context.Context, o metric.Observer) error {
				o.ObserveInt64(gauge, 1)
				return nil
			}, gauge)
			assert.NoError(t, err)
		})
	})
	start.Do(nil)
	stop := func() { _ = provider.Shutdown(context.Background()) } // Its last export is of no interest.
	t.Cleanup(stop)
	const group = `{name: more, interval: 1s, labels: {team: shop}, rules: [
		{record: 'beat:last', expr: 'last_over_time(beat[4s])'}, {alert: Recorded, expr: 'absent(beat:last)'},
		{alert: Few, expr: 'count_over_time(beat[10s]) < 8'}, {alert: Alive, expr: 'last_over_time(beat[4s]) == 1'}]}`
	require.Equal(t, http.StatusAccepted, call("POST", team.Nodes[0].URL+"/prometheus/config/v1/rules/n", group).status)
	team.await(t, `"alertname":"Alive"`)
	team.Nodes[0].Kill()
	time.Sleep(10 * time.Second)
	require.NoError(t, team.Nodes[0].Start())
	for _, name := range []string{"Gone", "Recorded", "Few"} {
		team.await(t, `{alertname=\"`+name)
	}
	require.NotRegexp(t, `"alertname":"(Gone|Recorded|Few)"`, team.await(t, `"team":"shop"`))
	alive := call("GET", team.Nodes[0].URL+"/api/v1/query?query="+
		url.QueryEscape(`changes(ALERTS_FOR_STATE{alertname="Alive"}[1h]) == 0`), "")
	require.Contains(t, alive.body, "Alive", "the gap has ended a firing alert")
	stop()
	for _, name := range []string{"Gone", "Recorded", "Few"} {
		team.await(t, `"alertname":"`+name)
	}
}

func TestHostsThatWereLostWithAZonePageOnceItIsDeclaredDead(t *testing.T) {
	t.Parallel()
	team := loseZone(t, 6, func(nodes []*localcluster.Node) {
		nodes[2].Pause()
		nodes[5].Pause()
	})
	team.requireWaitUntilDeclaredDead(t, "lost with 2 nodes")
}

func TestHostsThatWereLostWithTheDarkOnlyNodeOfAZonePageOnceItIsDeclaredDead(t *testing.T) {
	t.Parallel()
	team := loseZone(t, 3, func(nodes []*localcluster.Node) { nodes[2].Pause() })
	team.requireWaitUntilDeclaredDead(t, "lost with 1 node")
}

func TestAHostThatDiesWithTheKilledOnlyNodeOfAZonePagesItself(t *testing.T) {
	t.Parallel()
	requireOwnPageAfterKill(t, 3)
}

func TestAHostThatDiesWithAKilledZonePagesItself(t *testing.T) {
	t.Parallel()
	requireOwnPageAfterKill(t, 6)
}

func requireOwnPageAfterKill(t *testing.T, size int) {
	posts := loseZone(t, size, func(nodes []*localcluster.Node) {
		for i := 2; i < size; i += 3 {
			nodes[i].Kill()
		}
	}).await(t, `"alertname":"Gone"`)
	require.NotContains(t, posts, "may_fire")
	require.NotContains(t, posts, "tidemark_given_up")
}

// loseZone has the host of zone c fall silent as that zone's nodes fail.
func loseZone(t *testing.T, nodes int, fail func([]*localcluster.Node)) *watchedTeam {
	var lost atomic.Bool
	team := startWatchedTeam(t, nodes, "c_up", func(url string, at time.Time) {
		for _, zone := range []string{"a", "b", "c"} {
			if zone != "c" || !lost.Load() {
				call("POST", url+"/api/v2/write", fmt.Sprintf("%s,host=%[1]s up=1 %d", zone, at.UnixNano()))
			}
		}
	})
	fail(team.Nodes)
	lost.Store(true)
	return team
}

func (w *watchedTeam) requireWaitUntilDeclaredDead(t *testing.T, declared string) {
	posts := w.await(t, `"may_fire":"Gone"`)
	require.Contains(t, posts, "zone c was lost")
	require.NotContains(t, posts, `"alertname":"Gone"`)

	sh := shell{node: w.Nodes[0]}
	sh.run(t, "node dead --zone d", 1, `no node is in zone "d"`)
	sh.run(t, "node dead --zone c", 0, declared)
	require.Contains(t, w.await(t, `"alertname":"Gone"`), "tidemark_given_up")
}
