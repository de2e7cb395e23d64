package cluster

import (
	"archive/zip"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
	"github.com/harborlight/tidemark/internal/multiraft/snapshot"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/release"
)

var recordRelease = flag.String("release.record", "", "first add this build's data folder to testdata/releases, under this release number")

// A fixture has one point of each series in a block, one in a snapshot and one in the write-ahead log. Its tenant keeps them for a century.
const (
	sealedAt int64 = 1_700_000_000_123 + iota*60_000
	savedAt
	loggedAt
	// upgradedAt is the time of a point that the test adds.
	upgradedAt

	fixtureTenant = "fixture"
	fixtureRange  = "&start=1700000000&end=1700001000"
)

func TestTheDataFolderOfEachReleaseIsStillRead(t *testing.T) {
	t.Parallel()
	if *recordRelease != "" {
		recordFixture(t, "testdata/releases/"+*recordRelease+".zip")
	}
	fixtures, err := filepath.Glob("testdata/releases/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, fixtures)
	for _, path := range fixtures {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			n := startOnFixture(t, path)
			f := &feed{tenant: fixtureTenant, acked: []int64{sealedAt, savedAt, loggedAt}}
			checkFixture(t, n, f)

			finalized := fmt.Sprintf("The cluster is at version %d.\n", release.Supported().Newest)
			eventually(t, func(t *assert.CollectT) { require.Equal(t, finalized, shell{node: n}.run(t, "upgrade finalize", 0)) })
			backfill(t, n, f, upgradedAt)
			takeSnapshot(t, n, 0)
			n.Kill()
			manifest, err := snapshot.Folder{FS: logsOf(n), Path: "groups/0"}.Read()
			require.NoError(t, err)
			require.EqualValues(t, partition.CompressedVersion, manifest.State[0], "the new format is in use")
			require.NoError(t, n.Restart(patiently(t)))
			checkFixture(t, n, f)
		})
	}
}

func startOnFixture(t *testing.T, path string) *localcluster.Node {
	folder, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer folder.Close()
	n := start(t, 1).Nodes[0]
	n.Kill()
	require.NoError(t, n.Wipe())
	require.NoError(t, os.CopyFS(n.Data, folder))
	require.NoError(t, n.Restart(patiently(t)))
	return n
}

func checkFixture(t *testing.T, n *localcluster.Node, f *feed) {
	m := team{t: t, id: fixtureTenant, url: n.URL}
	points := m.must("GET", "/api/v1/query?query=cpu.load[1h]&time=1700001000&partial_response=false", "")
	require.True(t, f.judge(t, points))
	for path, want := range map[string]string{
		"/api/v1/query?query=histogram_sum(latency)&time=1700000001": `"12.5"`,
		"/api/v1/series?match[]={job=\"shop\"}" + fixtureRange:       `"data":[{"__name__":"latency","job":"shop"}]`,
		"/api/v1/query_exemplars?query=latency" + fixtureRange:       `"trace_id":"abc"`,
		"/api/v1/metadata":                `"help":"Time to answer."`,
		"/api/v1/rules":                   `"name":"Always"`,
		"/api/v1/dashboards/shop":         `"title": "The shop"`,
		"/alertmanager/config":            "nobody",
		"/alertmanager/api/v2/silences":   `"comment":"for a century"`,
		"/admin/tenants/" + fixtureTenant: `"retention_days":36500`,
		"/admin/tokens":                   `"name":"reader"`,
	} {
		eventually(t, func(t *assert.CollectT) { require.Contains(t, m.call("GET", path, "").body, want, path) })
	}
}

func backfill(t *testing.T, n *localcluster.Node, f *feed, at int64) {
	eventually(t, func(t *assert.CollectT) {
		a := f.send(n.URL, at)
		require.Equal(t, 2, a.status/100, a.body)
	})
}

// recordFixture fills a node with some of all that it can store, kills it, and packs its folder.
func recordFixture(t *testing.T, path string) {
	const blockDuration = 2 * time.Second
	args := func(int) []string { return []string{"--block-duration", blockDuration.String()} }
	n := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 2, Args: args}).Nodes[0]
	takeSnapshots := func() {
		takeSnapshot(t, n, 0)
		takeSnapshot(t, n, 1)
	}
	f := &feed{tenant: fixtureTenant}
	fillFixture(t, n)
	backfill(t, n, f, sealedAt)
	// The points' period must end and be sealed, and only a snapshot puts the blocks among the replicas' files.
	time.Sleep(3 * blockDuration)
	awaitSealed(t, n)
	takeSnapshots()

	n.Stop()
	n.Command = append(n.Command, "--block-duration", "1h")
	require.NoError(t, n.Restart(patiently(t)))
	backfill(t, n, f, savedAt)
	takeSnapshots()
	backfill(t, n, f, loggedAt)
	team{t: t, id: fixtureTenant, url: n.URL}.must("POST", "/api/v1/admin/tsdb/delete_series?match[]=deleted", "")
	n.Kill()

	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
	require.NoError(t, err, "a release's fixture is never replaced")
	packed := zip.NewWriter(file)
	require.NoError(t, packed.AddFS(os.DirFS(n.Data)))
	require.NoError(t, packed.Close())
	require.NoError(t, file.Close())
}

func fillFixture(t *testing.T, n *localcluster.Node) {
	m := team{t: t, id: fixtureTenant, url: n.URL}
	m.must("PUT", "/admin/tenants/"+fixtureTenant, `{"retention_days": 36500, "lateness_seconds": 1}`)
	m.must("POST", "/admin/tokens", `{"name": "reader", "tenant": "fixture", "scopes": ["read"]}`)
	m.must("PUT", "/api/v1/dashboards/shop", `{"title": "The shop"}`)
	m.must("POST", "/api/v1/alerts", "alertmanager_config: |\n  route: {receiver: nobody}\n  receivers: [{name: nobody}]\n")
	m.must("POST", "/alertmanager/api/v2/silences", fmt.Sprintf(`{"matchers": [{"name": "job", "value": "shop"}], "comment": "for a century", "endsAt": %q}`,
		time.Now().AddDate(100, 0, 0).Format(time.RFC3339)))
	m.must("POST", "/prometheus/config/v1/rules/shop", "name: g\ninterval: 1s\nrules: [{alert: Always, expr: vector(1)}]")
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, m.call("GET", "/alertmanager/api/v2/alerts", "").body, "Always")
	})

	named := func(name string) []prompb.Label {
		return []prompb.Label{{Name: "__name__", Value: name}, {Name: "job", Value: "shop"}}
	}
	observed := &histogram.Histogram{Count: 3, Sum: 12.5, PositiveSpans: []histogram.Span{{Offset: 2, Length: 1}}, PositiveBuckets: []int64{3}}
	body, err := (&prompb.WriteRequest{
		Metadata: []prompb.MetricMetadata{{MetricFamilyName: "latency", Type: prompb.MetricMetadata_HISTOGRAM, Help: "Time to answer."}},
		Timeseries: []prompb.TimeSeries{
			{Labels: named("deleted"), Samples: []prompb.Sample{{Timestamp: sealedAt, Value: 1}}},
			{
				Labels:     named("latency"),
				Histograms: []prompb.Histogram{prompb.FromIntHistogram(sealedAt, observed)},
				Exemplars:  []prompb.Exemplar{{Labels: []prompb.Label{{Name: "trace_id", Value: "abc"}}, Value: 4, Timestamp: sealedAt}},
			},
		},
	}).Marshal()
	require.NoError(t, err)
	a := post(n.URL, string(snappy.Encode(nil, body)), "X-Scope-OrgID", fixtureTenant)
	require.Equal(t, http.StatusNoContent, a.status, a.body)
}
