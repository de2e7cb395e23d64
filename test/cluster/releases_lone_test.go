package cluster

import (
	"archive/zip"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/multiraft/snapshot"
	"github.com/harborlight/tidemark/internal/partition"
)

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

func TestTheDataFolderOfALoneNodeIsStillRead(t *testing.T) {
	t.Parallel()
	fixtures, err := filepath.Glob("testdata/releases/lone/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, fixtures)
	for _, path := range fixtures {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			n := startOnFixture(t, path)
			f := &feed{tenant: fixtureTenant, acked: []int64{sealedAt, savedAt, loggedAt}}
			checkFixture(t, n, f)

			awaitFinalized(t, n)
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
