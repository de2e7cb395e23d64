package cluster

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A nightly job takes each backup since the link "latest", and then moves the link.
func TestABackupSinceALinkIsRestoredAfterTheLinkHasMoved(t *testing.T) {
	t.Parallel()
	n := start(t, 1, "--block-duration", "1s").Nodes[0]
	sh := shell{node: n, dir: t.TempDir()}
	link := filepath.Join(sh.dir, "latest")
	writeHosts(t, n, "a", "x", 100, time.Now().Add(-time.Hour))
	awaitSealed(t, n)
	sh.run(t, "backup monday", 0)
	require.NoError(t, os.Symlink("monday", link))
	sh.run(t, "backup tuesday --since latest", 0)
	require.NoError(t, os.Remove(link))
	require.NoError(t, os.Symlink("tuesday", link))
	sh.run(t, "backup far/sunday", 0)
	require.NoError(t, os.Symlink("far/sunday", filepath.Join(sh.dir, "weekly")))
	sh.run(t, "backup wednesday --since weekly", 1, "a link of its own name")
	require.NoError(t, os.Symlink("far/sunday", filepath.Join(sh.dir, "sunday")))
	sh.run(t, "backup wednesday --since weekly", 0)

	sh.node = start(t, 1).Nodes[0]
	sh.run(t, "restore --no-gap tuesday", 0)
	require.Equal(t, 100, pointsIn(t, sh.node, "a", "x[2h]"))
}

func TestRestoredHistoryLeavesRoomForAMetricsLiveSeries(t *testing.T) {
	t.Parallel()
	moveDeadPods(t, `{"max_series_per_metric": 100}`)
}

func TestRestoredHistoryLeavesRoomForATenantsLiveSeries(t *testing.T) {
	t.Parallel()
	moveDeadPods(t, `{"max_series": 100, "over_series_limit": "reject"}`)
}

func moveDeadPods(t *testing.T, limits string) {
	sh := shell{node: start(t, 1).Nodes[0], dir: t.TempDir()}
	source := team{t, sh.node.URL, "a"}
	var lines strings.Builder
	for pod := range 200 {
		fmt.Fprintf(&lines, "http,pod=%d errors=0 %d\n", pod, time.Now().Add(-6*time.Hour-time.Duration(pod)*time.Minute).Unix())
	}
	source.importLines(lines.String())
	source.must("PUT", "/admin/tenants/a", limits)
	sh.run(t, "export blocks --tenant a", 0)
	sh.run(t, "backup saved", 0)

	sh.node = start(t, 1).Nodes[0]
	sh.run(t, "restore saved", 0)
	deploy := func(id string) {
		a := team{t, sh.node.URL, id}.settled("POST", "/api/v2/write", "http,pod=deployed errors=9")
		require.Equal(t, http.StatusNoContent, a.status, "the only live pod is refused: %s", a.body)
	}
	deploy("a")
	team{t, sh.node.URL, "b"}.must("PUT", "/admin/tenants/b", limits)
	sh.run(t, "import blocks --tenant b", 0, "200 points")
	deploy("b")
}

// A low max_query_series stands in for a query's memory, which it takes over a million series to fill.
func TestAnExportCopiesMoreSeriesThanOneQueryMayRead(t *testing.T) {
	t.Parallel()
	sh := shell{node: start(t, 1).Nodes[0], dir: t.TempDir()}
	team{t, sh.node.URL, "a"}.must("PUT", "/admin/tenants/a", `{"max_query_series": 100}`)
	for metric := range 10 {
		writeHosts(t, sh.node, "a", fmt.Sprint("m", metric), 50, time.Now().Add(-time.Hour))
	}
	writeHosts(t, sh.node, "a", "wide", 700, time.Now().Add(-time.Hour))
	sh.run(t, "export blocks --tenant a", 0, "1,200 points")
	sh.run(t, "import blocks --tenant b", 0)
	sh.run(t, "import "+sh.node.URL+"/api/v1/read --source-header X-Scope-OrgID:a --tenant c", 0)
	for _, id := range []string{"b", "c"} {
		require.Equal(t, 700, pointsIn(t, sh.node, id, "wide[2h]"))
		require.Equal(t, 50, pointsIn(t, sh.node, id, "m7[2h]"))
	}
}

func TestAnExportCutsSeriesThatDifferOnlyInWhichLabelsTheyHave(t *testing.T) {
	t.Parallel()
	sh := shell{node: start(t, 1).Nodes[0], dir: t.TempDir()}
	m := team{t, sh.node.URL, "a"}
	m.must("PUT", "/admin/tenants/a", `{"max_query_series": 10}`)
	lines := ""
	for i := range 32 {
		lines += "m,all=true"
		for flag := range 5 {
			if i>>flag&1 == 1 {
				lines += fmt.Sprintf(",f%d=true", flag)
			}
		}
		lines += fmt.Sprintf(" used=1 %d\n", time.Now().Add(-time.Hour).UnixNano())
	}
	m.must("POST", "/api/v2/write", lines)
	sh.run(t, "export blocks --tenant a", 0, "32 points")
	sh.run(t, "import blocks --tenant b", 0)
	require.Equal(t, 32, pointsIn(t, sh.node, "b", "m_used[2h]"))
}

func TestHistoryBecomesActiveOnlyWithinItsTenantsLimit(t *testing.T) {
	t.Parallel()
	m := team{t, start(t, 1).Nodes[0].URL, "a"}
	m.must("PUT", "/admin/tenants/a", `{"max_series": 10, "over_series_limit": "reject"}`)
	lines := func(at time.Time) (all string) {
		for pod := range 50 {
			all += fmt.Sprintf("http,pod=%d errors=0 %d\n", pod, at.Unix())
		}
		return all
	}
	m.importLines(lines(time.Now().Add(-time.Hour)))
	require.Equal(t, http.StatusBadRequest, m.settled("POST", "/api/v2/write?precision=s", lines(time.Now())).status)
	require.Contains(t, m.instant("count(http_errors)"), `"10"]`)
}
