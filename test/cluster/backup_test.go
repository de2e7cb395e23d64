package cluster

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// commandOn returns one of the program's commands, which is killed when ctx ends.
func commandOn(ctx context.Context, t *testing.T, n *localcluster.Node, env []string, line string) (*exec.Cmd, *bytes.Buffer) {
	cmd, out := exec.CommandContext(ctx, n.Command[0], strings.Fields(line)...), new(bytes.Buffer)
	cmd.Env = append([]string{"TIDEMARK_URL=" + n.URL, "TMPDIR=" + t.TempDir()}, env...)
	cmd.Stdout, cmd.Stderr = out, out
	return cmd, out
}

// runFor runs one of the program's commands for a limited time, and returns its exit code, or -1 if it had to be stopped.
func runFor(t *testing.T, n *localcluster.Node, limit time.Duration, env []string, line string) int {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	cmd, out := commandOn(ctx, t, n, env, line)
	_ = cmd.Run()
	t.Logf("tidemark %s: exit %d: %s", line, cmd.ProcessState.ExitCode(), out.Bytes()[max(0, out.Len()-600):])
	return cmd.ProcessState.ExitCode()
}

func flipOneBit(t *testing.T, name string) {
	data, err := os.ReadFile(name)
	require.NoError(t, err)
	data[10] ^= 1
	require.NoError(t, os.WriteFile(name, data, 0o644))
}

// giveUp asks the leader of partition 0 to give up a block, and returns the status of its answer.
func giveUp(t *testing.T, block string, nodes ...*localcluster.Node) (status int) {
	eventually(t, func(t *assert.CollectT) {
		leader := decode[[]partitionStatus](t, call("GET", nodes[0].URL+"/admin/partitions", ""))[0].Leader
		i := slices.IndexFunc(nodes, func(n *localcluster.Node) bool { return n.ID() == leader })
		require.GreaterOrEqual(t, i, 0)
		a := call("DELETE", nodes[i].URL+"/admin/partitions/0/blocks/"+block, "")
		require.NotEqual(t, http.StatusServiceUnavailable, a.status, a.body)
		require.NotContains(t, a.body, "does not lead")
		status = a.status
	})
	return status
}

// A node is down, and a node of another cluster answers at its URL. So it is when addresses are used again, or when
// the nodes' URLs are loopback ones, the command comes through a tunnel, and its machine runs a Tidemark of its own.
func TestABackupTakesNothingFromAnotherCluster(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	writeHosts(t, c.Nodes[0], "a", "m", 1000, time.Now())
	down := c.Nodes[2]
	down.Kill()
	port, err := strconv.Atoi(down.URL[strings.LastIndex(down.URL, ":")+1:])
	require.NoError(t, err)
	clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 16, Port: port})
	require.Equal(t, 1000, pointsIn(t, c.Nodes[0], "a", "m[1h]"))

	place := t.TempDir()
	shell{node: c.Nodes[0]}.run(t, "backup "+place, 0)
	fresh := start(t, 1).Nodes[0]
	shell{node: fresh}.run(t, "restore --no-gap "+place, 0)
	require.Equal(t, 1000, pointsIn(t, fresh, "a", "m[1h]"))
}

// A tenant is deleted, and its name used again, after a backup has copied its partitions and before it ends. A large
// cluster's backup takes hours. Here a proxy holds up the backup's last request.
func TestABackupGivesALaterTenantNothingOfADeletedOne(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	a := team{t, n.URL, "reused"}
	writeHosts(t, n, a.id, "secret", 100, time.Now())
	a.must("PUT", dashboardPath, `{"title":"secret"}`)

	target, _ := url.Parse(n.URL)
	proxy := httputil.NewSingleHostReverseProxy(target)
	var once sync.Once
	var copied atomic.Bool
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/admin/nodes" {
			copied.Store(true) // The partitions come next, and straight from the nodes.
		}
		if r.URL.Path == "/admin/backup/catalog" && copied.Load() {
			once.Do(func() {
				assert.Equal(t, 2, call("DELETE", n.URL+"/admin/tenants/"+a.id, "").status/100)
				assert.Equal(t, http.StatusOK, call("PUT", n.URL+"/admin/tenants/"+a.id, `{"max_series": 4321}`).status)
			})
		}
		proxy.ServeHTTP(w, r)
	}))
	defer front.Close()
	place := t.TempDir()
	shell{node: n}.run(t, "backup --url "+front.URL+" "+place, 0)
	require.Zero(t, pointsIn(t, n, a.id, "secret[1h]"))

	fresh := start(t, 1).Nodes[0]
	shell{node: fresh}.run(t, "restore --no-gap "+place, 0)
	require.Contains(t, call("GET", fresh.URL+"/admin/tenants/"+a.id, "").body, "4321")
	assert.Zero(t, pointsIn(t, fresh, a.id, "secret[1h]"), "the later tenant reads the deleted one's points")
	assert.NotContains(t, team{t, fresh.URL, a.id}.call("GET", dashboardPath, "").body, "secret")
}

// This is TestABackupTakesNothingFromADamagedFile, but the block is damaged before the replica's next snapshot.
func TestABackupTakesNothingFromABlockThatWasDamagedEarly(t *testing.T) {
	t.Parallel()
	blocks := func(int) []string { return []string{"--block-duration", "2s"} }
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 1, Args: blocks})
	writeHosts(t, c.Nodes[0], "a", "m", 100, time.Now().Add(-time.Hour))
	awaitSealed(t, c.Nodes...)
	first := decode[[]partitionStatus](t, call("GET", c.Nodes[0].URL+"/admin/partitions", ""))[0].Replicas[0]
	n := c.Nodes[slices.IndexFunc(c.Nodes, func(n *localcluster.Node) bool { return n.ID() == first })]
	files, _ := filepath.Glob(n.Data + "/cache/*.block.*")
	// The replica may just have taken a snapshot, which moves the block.
	moved, _ := filepath.Glob(n.Data + "/node/log/groups/0/*/*.block")
	files = append(files, moved...)
	require.NotEmpty(t, files)
	flipOneBit(t, files[0])

	place := t.TempDir()
	shell{node: n}.run(t, "backup "+place, 0, "holds all that was acknowledged")
	fresh := start(t, 1).Nodes[0]
	shell{node: fresh}.run(t, "restore --no-gap "+place, 0)
	require.Equal(t, 100, pointsIn(t, fresh, "a", "m[2h]"))
}

func TestABackupDoesNotTakeDownAnOnlyReplica(t *testing.T) {
	t.Parallel()
	args := func(int) []string { return []string{"--block-duration", "2s"} }
	n := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 1, Args: args}).Nodes[0]
	writeHosts(t, n, "a", "old", 100, time.Now().Add(-5*24*time.Hour))
	awaitSealed(t, n)
	require.Equal(t, http.StatusOK, call("GET", n.URL+"/admin/backup/partitions/0", "").status, "this moves the block into a snapshot")
	files, _ := filepath.Glob(n.Data + "/node/log/groups/0/*/*.block")
	require.Len(t, files, 1)
	flipOneBit(t, files[0])

	// As documented, only the read that needs the damaged page fails.
	require.False(t, decode[reading](t, team{t, n.URL, "a"}.call("GET", "/api/v1/query?query=old[6d]", "")).Tidemark.Complete)
	f := &feed{tenant: "b"}
	f.write(t, n.URL)
	f.check(t, n)

	place := t.TempDir()
	shell{node: n}.run(t, "backup "+place, 3, filepath.Base(files[0]))
	f.write(t, n.URL)
	require.True(t, f.read(t, n.URL), "a query of another tenant's last hour is incomplete")

	fresh := start(t, 1).Nodes[0]
	shell{node: fresh}.run(t, "restore --no-gap "+place, 3, "the points of tenant a")
	require.Equal(t, feedSeries, pointsIn(t, fresh, "b", "cpu.load[1h]"))

	// The operator gives the block up, and backups are whole again.
	require.Equal(t, http.StatusNoContent, giveUp(t, filepath.Base(files[0]), n))
	shell{node: n}.run(t, "backup "+t.TempDir(), 0)
}

// A backup is killed while the server is slow to complete one upload, and is run again. The server then completes the first.
func TestABackupThatWasKilledAndRunAgainCanBeRestored(t *testing.T) {
	t.Parallel()
	testLateUpload(t, func(r *http.Request) bool { return r.Method == "POST" && r.URL.Query().Has("uploadId") })
}

func TestAKilledBackupsLateManifestDoesNotHideTheNextRun(t *testing.T) {
	t.Parallel()
	testLateUpload(t, func(r *http.Request) bool {
		return r.Method == "POST" && r.URL.Query().Has("uploadId") && strings.HasSuffix(r.URL.Path, "/manifest.json")
	})
}

// testLateUpload kills a backup at the first request that is late, and has the server carry that out after a second run.
func testLateUpload(t *testing.T, isLate func(*http.Request) bool) {
	s := startProxiedS3(t, "")
	n, f := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 1}).Nodes[0], &feed{tenant: "a"}
	f.write(t, n.URL)
	held := make(chan func() *httptest.ResponseRecorder, 1)
	s.set(func(_ http.ResponseWriter, r *http.Request, forward func() *httptest.ResponseRecorder) bool {
		if !isLate(r) {
			return false
		}
		held <- forward
		<-r.Context().Done()
		return true
	})
	first, _ := commandOn(t.Context(), t, n, s.env, "backup s3://metrics/today")
	require.NoError(t, first.Start())
	complete := <-held
	require.NoError(t, first.Process.Kill())
	_ = first.Wait()
	s.set(nil)

	f.write(t, n.URL)
	t.Log(shell{node: n, env: s.env}.run(t, "backup s3://metrics/today", 0))
	t.Log("the first upload is completed:", complete().Code)

	fresh := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 1}).Nodes[0]
	shell{node: fresh, env: s.env}.run(t, "restore --no-gap s3://metrics/today", 0)
	f.check(t, fresh)
}

func TestAnOnlyReplicaSealsAndIsBackedUpAroundADamagedPage(t *testing.T) {
	t.Parallel()
	n := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 1}).Nodes[0]
	writeHosts(t, n, "a", "m", 100, time.Now())
	takeSnapshot(t, n, 0)
	files, _ := filepath.Glob(n.Data + "/node/log/groups/0/*/*.chunks")
	require.Len(t, files, 1)
	flipOneBit(t, files[0])
	writeHosts(t, n, "b", "m", 100, time.Now())
	// A deletion ends the period.
	team{t, n.URL, "b"}.must("POST", "/api/v1/admin/tsdb/delete_series?match[]=another", "")

	place := t.TempDir()
	summary := shell{node: n}.run(t, "backup --json "+place, 3)
	require.False(t, decode[reading](t, team{t, n.URL, "a"}.call("GET", "/api/v1/query?query=m[1h]", "")).Tidemark.Complete)
	fresh := start(t, 1).Nodes[0]
	shell{node: fresh}.run(t, "restore --no-gap "+place, 3, "the points of tenant a")
	require.Equal(t, 100, pointsIn(t, fresh, "b", "m[1h]"))

	require.Equal(t, http.StatusNoContent, giveUp(t, regexp.MustCompile(`[0-9a-f-]+\.block`).FindString(summary), n))
	require.Zero(t, requireMarked(t, n, "a", "m[1h]"))
	require.Equal(t, 100, pointsIn(t, n, "b", "m[1h]"), "this tenant has lost nothing")
	acceptLoss(t, []*localcluster.Node{n})
	require.Zero(t, pointsIn(t, n, "a", "m[1h]"))
	shell{node: n}.run(t, "backup "+t.TempDir(), 0)
}
