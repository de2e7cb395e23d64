package cluster

import (
	"archive/zip"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

var (
	recordRelease = flag.String("release.record", "", "first add a fixture of this name to testdata/releases")
	recordProgram = flag.String("release.program", "", "the program that records the fixture (default: this build)")
)

// The recording writes a round of points at each of these times. The first round ends up in sealed blocks, the second
// in snapshots and the backup, and the third only in the write-ahead logs.
const (
	sealedRound int64 = 1_700_000_000_123 + iota*600_000
	savedRound
	loggedRound
)

// A recording makes a fixture. It fills a cluster of three nodes with some of all that a cluster can store, notes the
// cluster's answers, and kills it.
type recording struct {
	fixture
	t       *testing.T
	cluster *localcluster.Cluster
	// program is the release's, or empty for this build.
	program string
	// settled is a time up to which the rules had recorded their series when the backup began.
	settled int64
}

func recordFixture(t *testing.T, path string) {
	r := startRecording(t, *recordProgram)
	r.fill()
	r.cluster.Kill()
	r.pack(path)
}

// fill leaves the last node dead, and the others running.
func (r *recording) fill() {
	t := r.t
	r.configure()
	r.makeGap()
	r.configureTeam()
	r.writeAsDatadogAgent()
	r.copyTenant()
	r.settled = time.Now().Add(time.Second).UnixMilli()
	r.writeRound(sealedRound)
	// The points' period must end and be sealed, and the bucket gets the catalog and the documents within 10 seconds.
	time.Sleep(15 * time.Second)

	r.cluster.Stop()
	for _, n := range r.cluster.Nodes {
		n.Command = append(n.Command, "--block-duration", "1h")
		require.NoError(t, n.Start())
	}
	require.NoError(t, r.cluster.WaitReady(patiently(t)))
	r.writeRound(savedRound)
	shell{node: r.cluster.Nodes[0]}.run(t, "backup "+r.backup(), 0)
	r.writeRound(loggedRound)
	r.team(fixtureTenant).must("POST", "/api/v1/admin/tsdb/delete_series?match[]=deleted", "")

	r.oweWindows()
	r.openHold()
	r.noteTeamsAnswers()
	r.noteAnswers()
}

func startRecording(t *testing.T, program string) *recording {
	r := &recording{t: t, program: program, fixture: fixture{dir: t.TempDir()}}
	// Nodes that open the fixture first call their peers at the recorded addresses, so no other test may use them.
	var planned struct {
		Nodes []map[string]string `json:"nodes"`
	}
	for range fixtureNodes {
		peer := strings.Replace(localcluster.FreeAddress(), "127.0.0.1", "127.77.0.1", 1)
		planned.Nodes = append(planned.Nodes, map[string]string{"peer": peer})
	}
	r.writeJSON("cluster.json", planned)
	require.NoError(t, os.Mkdir(filepath.Join(r.dir, "bucket"), 0o755))
	r.cluster = clustertest.Start(t, localcluster.Config{
		Binary: program, Dir: r.dir, Nodes: fixtureNodes, Partitions: 2,
		Args: func(int) []string { return []string{"--bucket", r.bucket(), "--block-duration", "4s"} },
	})
	r.Version = upgradeOf(t, r.cluster.Nodes[0]).ClusterVersion
	return r
}

func (r *recording) team(id string) team { return team{t: r.t, id: id, url: r.cluster.Nodes[0].URL} }

func (r *recording) await(tenant, path, text string) {
	eventually(r.t, func(t *assert.CollectT) { require.Contains(t, r.team(tenant).call("GET", path, "").body, text) })
}

func (r *recording) configure() {
	m := r.team(fixtureTenant)
	m.must("PUT", "/admin/tenants/_default", `{"retention_days": 36500, "lateness_seconds": 1}`)
	m.must("PUT", "/admin/tenants/"+m.id, `{"max_series": 12345, "external_labels": {"site": "Zürich"}}`)
	made := m.must("POST", "/admin/tokens", `{"name": "reader", "tenant": "fixture", "scopes": ["read"]}`)
	r.Token = decode[struct{ Token string }](r.t, made).Token
	require.NotEmpty(r.t, r.Token, made.body)
	m.must("PUT", "/api/v1/dashboards/shop", `{"title": "The shop"}`)
	m.must("POST", "/api/v1/alerts", "alertmanager_config: '{route: {receiver: nobody}, receivers: [{name: nobody}]}'")
	m.must("POST", "/alertmanager/api/v2/silences",
		`{"matchers": [{"name": "job", "value": "shop"}], "comment": "for a century", "endsAt": "2127-01-01T00:00:00Z"}`)
	m.must("POST", "/prometheus/config/v1/rules/shop", `
name: checks
interval: 2s
rules:
  - {record: "clock:seconds", expr: vector(time())}
  - {alert: Firing, expr: vector(1), labels: {severity: page}, annotations: {summary: "It is {{ $value }}"}}
  - {alert: Pending, expr: vector(1), for: 1d}
`)
	r.await(m.id, "/alertmanager/api/v2/alerts", "Firing")
}

// writeAsDatadogAgent announces a host's tags, and then sends a point of that host.
func (r *recording) writeAsDatadogAgent() {
	send := func(path, body string) {
		a := postUntilFinal(r.t, r.cluster.Nodes[0].URL+"/datadog"+path, body, "X-Scope-OrgID", taggedTenant, "Content-Type", "application/json")
		require.Equal(r.t, http.StatusAccepted, a.status, a.body)
	}
	send("/intake/", `{"internalHostname": "a", "host-tags": {"system": ["region:eu"]}}`)
	send("/api/v1/series", fmt.Sprintf(`{"series": [{"metric": "load", "host": "a", "points": [[%d, 9]]}]}`, time.Now().Unix()))
	send("/api/v1/check_run", fmt.Sprintf(`[{"check": "db.up", "host_name": "a", "status": 2, "timestamp": %d}]`, time.Now().Unix()))
}

const taggedTenant = "tagged"

const tooCostly = "quantile_over_time(0.5, quantile_over_time(0.5, vector(time() % 997)[6h:1s])[6h:1s])"

// makeGap has a recording rule set aside for a while, and skips those windows. Another group reads the gap.
func (r *recording) makeGap() {
	m := r.team(gapTenant)
	record := func(expr string) {
		m.must("POST", "/prometheus/config/v1/rules/gap",
			"{name: recorder, interval: 1s, rules: [{record: steps, expr: '"+expr+"'}]}")
	}
	m.must("PUT", "/admin/tenants/"+m.id, `{"max_query_seconds": 0.5}`)
	m.must("POST", "/prometheus/config/v1/rules/gap",
		"{name: reader, interval: 2s, rules: [{alert: Few, expr: 'avg_over_time(steps[1d]) < 1'}]}")
	record("vector(5000)")
	r.await(m.id, "/api/v1/query?query=steps", `"5000"`)
	record(tooCostly)
	r.await(m.id, "/api/v1/rules", "set aside")
	time.Sleep(5 * time.Second)
	record("vector(5001)")
	m.must("POST", "/api/v1/rules/skip?namespace=gap", "")
	r.await(m.id, "/api/v1/query?query=steps", `"5001"`)
	m.must("PUT", "/admin/tenants/"+m.id, `{"max_query_seconds": null}`)
}

// pairScrapes returns the seconds of a round at which each half of the pair has a point. Each half misses a scrape.
func pairScrapes() map[string][]int64 {
	return map[string][]int64{"a": {0, 15, 45, 60}, "b": {5, 35, 50, 65}}
}

func scrapes(round int64, seconds ...int64) (points []prompb.Sample) {
	for _, second := range seconds {
		at := round + second*1000
		points = append(points, prompb.Sample{Timestamp: at, Value: float64(at-sealedRound) / 7})
	}
	return points
}

// writeRound writes a minute of points of each kind.
func (r *recording) writeRound(from int64) {
	series := func(pairs ...string) (s prompb.TimeSeries) {
		for i := 0; i < len(pairs); i += 2 {
			s.Labels = append(s.Labels, prompb.Label{Name: pairs[i], Value: pairs[i+1]})
		}
		return s
	}
	scraped := func(s prompb.TimeSeries, seconds ...int64) prompb.TimeSeries {
		s.Samples = scrapes(from, seconds...)
		return s
	}
	latency := series("__name__", "latency", "job", "shop")
	latency.Histograms = []prompb.Histogram{prompb.FromIntHistogram(from, &histogram.Histogram{
		Count: 3, Sum: 12.5, PositiveSpans: []histogram.Span{{Offset: 2, Length: 1}}, PositiveBuckets: []int64{3},
	})}
	latency.Exemplars = []prompb.Exemplar{{Labels: series("trace_id", fmt.Sprint(from)).Labels, Value: 4, Timestamp: from}}
	plain := []prompb.TimeSeries{latency, scraped(series("__name__", "deleted"), 0)}
	for host := range 20 {
		plain = append(plain, scraped(series("__name__", "disk.used", "host", fmt.Sprint("höst-", host)), 0, 15, 30, 45))
	}
	r.write(plain...)
	for half, seconds := range pairScrapes() {
		r.write(scraped(series("__name__", "paired", "__replica__", half), seconds...))
	}

	r.team(fixtureTenant).addDelta("requests", 0, from)
	r.writeTeamsRound(from)
}

// addDelta adds 3 to a sum by OTLP. Streams differ in their starts.
func (m team) addDelta(name string, start, at int64) {
	delta := fmt.Sprintf(`{"resourceMetrics": [{"scopeMetrics": [{"metrics": [{"name": %q, "sum": {"aggregationTemporality": 1,
		"dataPoints": [{"startTimeUnixNano": "%d", "timeUnixNano": "%d", "asInt": "3"}]}}]}]}]}`, name, start*1e6, at*1e6)
	eventually(m.t, func(t *assert.CollectT) {
		a := call("POST", m.url+"/v1/metrics", delta, "X-Scope-OrgID", m.id, "Content-Type", "application/json")
		require.Equal(t, http.StatusOK, a.status, a.body)
	})
}

func (r *recording) write(series ...prompb.TimeSeries) {
	described := prompb.MetricMetadata{MetricFamilyName: "latency", Type: prompb.MetricMetadata_HISTOGRAM, Help: "Waits."}
	body, err := (&prompb.WriteRequest{Timeseries: series, Metadata: []prompb.MetricMetadata{described}}).Marshal()
	require.NoError(r.t, err)
	eventually(r.t, func(t *assert.CollectT) {
		a := post(r.cluster.Nodes[0].URL, string(snappy.Encode(nil, body)), "X-Scope-OrgID", fixtureTenant)
		require.Equal(t, http.StatusNoContent, a.status, a.body)
	})
}

// openHold kills the node through which a tenant's sender writes. Only the hold keeps the tenant's alert from firing.
func (r *recording) openHold() {
	m, intake := r.team(heldTenant), r.cluster.Nodes[fixtureNodes-1]
	m.must("PUT", "/admin/tenants/"+m.id, `{"retry_horizon_seconds": 3600}`)
	sender := team{t: r.t, id: m.id, url: intake.URL}
	for i := range 16 {
		sender.must("POST", "/api/v2/write", "beat,host=a value=1")
		if i == 8 {
			m.must("POST", "/prometheus/config/v1/rules/held",
				`{name: held, interval: 2s, rules: [{alert: Silent, expr: 'absent_over_time({host="a"}[3s])'}]}`)
		}
		time.Sleep(500 * time.Millisecond)
	}
	intake.Kill()
	r.HeldSince = time.Now()
	time.Sleep(10 * time.Second)
	require.NotContains(r.t, m.must("GET", "/api/v1/alerts", "").body, "Silent")
}

// note adds a question, once its answer shows some text.
func (r *recording) note(in medium, tenant, path, shows string, fields ...string) {
	r.await(tenant, path, shows)
	body := r.team(tenant).must("GET", path, "").body
	r.Questions = append(r.Questions, question{in, tenant, path, fields, json.RawMessage(body)})
}

func (r *recording) noteAnswers() {
	query := func(in medium, tenant, expr string, at int64, shows string) {
		r.note(in, tenant, strictQuery(expr, at), shows, "result")
	}
	for in, from := range []int64{inBucket: sealedRound, inBackup: savedRound, inFolders: loggedRound} {
		for _, selector := range []string{`{"disk.used"}`, "latency", `{__temporality__="delta"}`} {
			query(medium(in), fixtureTenant, selector+"[5m]", from+120_000, `"metric"`)
		}
		query(medium(in), fixtureTenant, "count(paired)", from+120_000, `"1"`)
	}
	query(inBackup, fixtureTenant, "clock:seconds[1h]", r.settled, `"metric"`)
	query(inBackup, taggedTenant, `sum by (region) (last_over_time(load{region="eu"}[1h]))`, r.settled, `"eu"`)
	query(inBackup, taggedTenant, `last_over_time({"db.up", region="eu"}[1h])`, r.settled, `"2"`)
	query(inBucket, copiedTenant, "up[5m]", sealedRound+120_000, `"metric"`)
	r.note(inFolders, copiedTenant, "/admin/standby", copiedTenant, "state")
	query(inBackup, gapTenant, "steps[1h]", r.settled, `"5001"`)
	query(inFolders, fixtureTenant, "deleted[1h]", loggedRound+120_000, `"result":[]`)

	r.note(inBucket, fixtureTenant, "/admin/tenants/"+fixtureTenant, "12345",
		"retention_days", "lateness_seconds", "max_series", "external_labels")
	for _, tenant := range []string{fixtureTenant, gapTenant} {
		r.note(inBucket, tenant, "/api/v1/rules?exclude_alerts=true", "query", "name", "query", "interval", "duration")
	}
	r.note(inBucket, fixtureTenant, "/api/v1/dashboards/shop", "The shop", "title")
	r.note(inBucket, fixtureTenant, "/alertmanager/api/v2/receivers", "nobody", "name")
	r.note(inBucket, fixtureTenant, "/alertmanager/api/v2/silences", "century", "comment", "matchers", "endsAt")
	r.note(inFolders, fixtureTenant, "/api/v1/alerts", "pending", "labels", "annotations", "state", "activeAt")
	r.note(inFolders, fixtureTenant, "/alertmanager/api/v2/alerts?filter=severity=page", "Firing", "labels", "startsAt")
	r.note(inFolders, fixtureTenant, "/api/v1/query_exemplars?query=latency&start=1700000000&end=1700002000", "trace_id", "data")
	r.note(inFolders, fixtureTenant, "/api/v1/metadata?metric=latency", "Waits.", "data")
	r.note(inFolders, fixtureTenant, "/admin/tokens", "reader", "id", "name", "tenant", "scopes")
	r.Ended = time.Now()
}

func (r *recording) writeJSON(name string, v any) {
	text, err := json.MarshalIndent(v, "", "  ")
	require.NoError(r.t, err)
	require.NoError(r.t, os.WriteFile(filepath.Join(r.dir, name), text, 0o644))
}

func (r *recording) pack(path string) {
	r.writeJSON(fixtureFile, r.fixture)
	require.NoError(r.t, os.Remove(filepath.Join(r.dir, "cluster.json")))
	require.NoError(r.t, os.RemoveAll(filepath.Join(r.dir, "state")))
	for _, n := range r.cluster.Nodes {
		require.NoError(r.t, os.Remove(n.Log()))
	}
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
	require.NoError(r.t, err, "a release's fixture is never replaced")
	packed := zip.NewWriter(file)
	require.NoError(r.t, packed.AddFS(os.DirFS(r.dir)))
	require.NoError(r.t, packed.Close())
	require.NoError(r.t, file.Close())
}
