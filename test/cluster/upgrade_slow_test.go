//go:build slow

package cluster

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/adminapi"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

const (
	prereleaseCommit = "b60e70bf07b678001509799b8247fd8e01471d6d"
	version1Commit   = "88d8257e380f87423f6bf7301d19555eb28ca98d"
)

func startWith(t *testing.T, n *localcluster.Node, program string) {
	n.Kill()
	n.Command[0] = program
	require.NoError(t, n.Start())
}

func restartAllWith(t *testing.T, c *localcluster.Cluster, program string) {
	for _, n := range c.Nodes {
		n.Command[0] = program
	}
	killAndRestart(t, c)
}

// requireRefusal requires that a program exits on a stopped node's folder with some words, and changes nothing.
func requireRefusal(t *testing.T, n *localcluster.Node, program string, says ...string) {
	before := contents(t, n.Data)
	output, err := n.Try(patiently(t), program)
	require.Error(t, err)
	for _, text := range says {
		require.Contains(t, output, text)
	}
	require.Equal(t, before, contents(t, n.Data))
}

// This build stores all that a fixture has, in a cluster that is not finalized. The last release must read all of it.
func TestTheLastReleaseReadsAllThatIsStoredBeforeFinalizing(t *testing.T) {
	t.Parallel()
	last := clustertest.BuildCommit(t, clustertest.LastRelease)
	r := startRecording(t, last)
	restartAllWith(t, r.cluster, clustertest.Binary(t))
	// A setting that the last release does not know must be refused, or that release would refuse the catalog.
	m := r.team("settings")
	m.must("PUT", "/admin/tenants/"+m.id, `{"max_series": 1}`)
	for name, value := range decode[map[string]json.RawMessage](t, m.must("GET", "/admin/tenants/"+m.id, "")) {
		m.call("PUT", "/admin/tenants/"+m.id, fmt.Sprintf(`{%q: %s}`, name, value))
	}
	r.fill()

	restartAllWith(t, r.cluster, last)
	r.check(t, inFolders, r.cluster.Nodes...)
	r.checkHold(t, r.cluster.Nodes[0])
	for from, place := range map[medium]string{inBackup: r.backup(), inBucket: "--from-bucket " + r.bucket()} {
		n := clustertest.Start(t, localcluster.Config{Binary: last, Nodes: 1, Partitions: 4}).Nodes[0]
		shell{node: n}.run(t, "restore "+place, 0)
		acceptLoss(t, []*localcluster.Node{n})
		r.check(t, from, n)
	}
}

// The operator tries to roll an old cluster. Two of its nodes have gone on to the release after it, unfinalized.
func TestAnUpgradeFromBeforeVersion11KeepsOlderReleasesOut(t *testing.T) {
	t.Parallel()
	t.Run("version 1", func(t *testing.T) { tryToRoll(t, version1Commit, clustertest.Version8) })
	t.Run("version 8", func(t *testing.T) { tryToRoll(t, clustertest.Version8, clustertest.Version9) })
	t.Run("version 9", func(t *testing.T) { tryToRoll(t, clustertest.Version9, clustertest.Version10) })
	t.Run("version 10", func(t *testing.T) { tryToRoll(t, clustertest.Version10, clustertest.LastRelease) })
}

func tryToRoll(t *testing.T, firstCommit, lastCommit string) {
	t.Parallel()
	first, last := clustertest.BuildCommit(t, firstCommit), clustertest.BuildCommit(t, lastCommit)
	current := clustertest.Binary(t)
	c := clustertest.Start(t, localcluster.Config{Binary: first, Nodes: 3, Partitions: 4})
	a, b, straggler := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	for _, n := range []*localcluster.Node{a, straggler} {
		startWith(t, n, last)
		require.NoError(t, n.WaitReady(patiently(t)))
	}
	f := &feed{tenant: "a"}
	f.write(t, a.URL)
	requireCutOff := func(n *localcluster.Node) {
		for range 3 {
			time.Sleep(time.Second)
			require.NotEqual(t, 2, f.send(n.URL, time.Now().UnixMilli()).status/100, "two releases have formed a majority")
		}
		require.True(t, n.Running())
	}

	startWith(t, a, current)
	eventually(t, func(c *assert.CollectT) { require.Contains(c, logOf(t, a), "this upgrade cannot roll or go back") })
	requireCutOff(a)
	f.write(t, b.URL)
	a.Kill()
	requireRefusal(t, a, first, "written by another release")
	requireRefusal(t, a, last, "written by another release")

	startWith(t, a, current)
	startWith(t, b, current)
	// At later versions the two wait for the straggler, which alone can confirm that the second disk is not an old one.
	if firstCommit == version1Commit {
		f.write(t, a.URL)
		eventually(t, func(t *assert.CollectT) {
			shell{node: a}.run(t, "upgrade", 0, "at version 1. It is being finalized, and waits for "+straggler.URL+".")
		})
	}
	requireCutOff(straggler)

	startWith(t, straggler, current)
	require.NoError(t, c.WaitReady(patiently(t)))
	awaitFinalized(t, a)
	f.write(t, straggler.URL)
	f.check(t, c.Nodes...)
}

// The operator may still want to roll back.
func TestAnOldDiskFromBeforeVersion11DoesNotFinalizeARollingUpgrade(t *testing.T) {
	t.Parallel()
	first, last := clustertest.BuildCommit(t, clustertest.Version10), clustertest.BuildCommit(t, clustertest.LastRelease)
	c := clustertest.Start(t, localcluster.Config{Binary: first, Nodes: 3, Partitions: 4})
	n, oldDisk := c.Nodes[0], filepath.Join(t.TempDir(), "disk")
	n.Kill()
	require.NoError(t, n.SaveDisk(oldDisk))
	restartAllWith(t, c, last)
	eventually(t, func(t *assert.CollectT) { shell{node: n}.run(t, "upgrade finalize", 0, "at version 11.") })
	restartAllWith(t, c, clustertest.Binary(t))
	f := &feed{tenant: "a"}
	f.write(t, n.URL)
	eventually(t, func(t *assert.CollectT) { require.Equal(t, adminapi.Unfinalized, upgradeOf(t, n).Stage) })

	n.Kill()
	require.NoError(t, n.RestoreDisk(oldDisk))
	require.NoError(t, n.Restart(patiently(t)))
	f.check(t, n)
	time.Sleep(3 * time.Second)
	require.Equal(t, adminapi.Unfinalized, upgradeOf(t, n).Stage)
}

func TestAnEmptyNodeDoesNotJoinOlderReleasesBeforeVersion11(t *testing.T) {
	t.Parallel()
	old := clustertest.BuildCommit(t, clustertest.Version10)
	c := clustertest.Start(t, localcluster.Config{Binary: old, Nodes: 3, Partitions: 4})
	n := c.Nodes[2]
	n.Kill()
	require.NoError(t, n.Wipe())
	output, err := n.Try(patiently(t), clustertest.Binary(t))
	require.Error(t, err)
	require.Contains(t, output, "an upgrade must stop all nodes")
}

func TestARecoveryBeforeVersion11KeepsOlderReleasesOut(t *testing.T) {
	t.Parallel()
	old := clustertest.BuildCommit(t, clustertest.Version10)
	c := clustertest.Start(t, localcluster.Config{Binary: old, Nodes: 3, Partitions: 4})
	n := c.Nodes[0]
	c.Kill()
	n.Command[0] = clustertest.Binary(t)
	shell{node: n}.run(t, fmt.Sprintf("recover --data %s --lost %s,%s --accept-loss",
		n.Data, c.Nodes[1].ID(), c.Nodes[2].ID()), 0)
	requireRefusal(t, n, old, "written by another release")
	require.NoError(t, n.Restart(patiently(t)))
	awaitFinalized(t, n)
}

// The steps are those of docs/upgrading.md.
func TestTheDataOfB60e70bIsMigrated(t *testing.T) {
	t.Parallel()
	const admin = "the-administrator's-long-token"
	guarded := func(int) []string { return []string{"--admin-token", admin} }
	asAdmin := func(n *localcluster.Node) shell { return shell{node: n, env: []string{"TIDEMARK_TOKEN=" + admin}} }
	ask := func(n *localcluster.Node, token, method, path, body string) (a answer) {
		eventually(t, func(t *assert.CollectT) {
			a = call(method, n.URL+path, body, "Authorization", "Bearer "+token)
			require.NotContains(t, []int{0, http.StatusServiceUnavailable}, a.status, a.body)
		})
		return a
	}
	program := clustertest.BuildCommit(t, prereleaseCommit)
	source := clustertest.Start(t, localcluster.Config{Binary: program, Nodes: 3, Partitions: 4, Args: guarded})
	old := source.Nodes[0]
	asAdmin(old).run(t, "tenant set _default lateness_seconds=2", 0)
	asAdmin(old).run(t, "tenant set a retention_days=400 max_series=12345", 0)
	token := strings.TrimSpace(asAdmin(old).run(t, "token create --tenant a --scopes read,write,rules", 0))
	revoked := strings.TrimSpace(asAdmin(old).run(t, "token create --tenant a --scopes read", 0))
	asAdmin(old).run(t, "token revoke "+strings.Split(revoked, "_")[1], 0)
	now := time.Now()
	var lines strings.Builder
	for i := range 300 {
		fmt.Fprintf(&lines, "disk,host=h%d used=%d.5 %d\n", i%10, i, now.AddDate(0, 0, -i).UnixNano())
	}
	require.Equal(t, http.StatusNoContent, ask(old, token, "POST", "/api/v2/write", lines.String()).status)
	const group = "name: g\ninterval: 1s\nrules: [{alert: Always, expr: vector(1)}]\n"
	require.Equal(t, 2, ask(old, token, "POST", "/prometheus/config/v1/rules/n", group).status/100)
	points := func(n *localcluster.Node) [][2]any {
		a := ask(n, token, "GET", strictQuery(`{host=~".+"}[365d]`, now.UnixMilli()+1000), "")
		require.Equal(t, 300, strings.Count(a.body, `.5"]`), a.body)
		return fieldsOf(decode[any](t, a), []string{"result"})
	}
	want := points(old)

	place := filepath.Join(t.TempDir(), "backup")
	asAdmin(old).run(t, "backup "+place, 0)
	source.Stop()
	n := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 16, Args: guarded}).Nodes[0]
	requireRefusal(t, old, n.Command[0], "tidemark backup", "tidemark token import "+old.Data, "tidemark restore")
	asAdmin(n).run(t, "restore "+place, 1, "run that program's `tidemark restore`")
	asAdmin(n).run(t, "token import "+n.Data, 1, "as a data folder of Tidemark b60e70b")
	asAdmin(n).run(t, "tenant set _default otlp_scope_labels=false influx_bucket_label=false otlp_exact_labels=false", 0)
	for range 2 {
		asAdmin(n).run(t, "token import "+old.Data, 0, "Tokens imported: 1.")
	}
	asAdmin(old).run(t, "restore --url "+n.URL+" "+place, 0)

	require.Equal(t, want, points(n))
	settings := decode[map[string]any](t, ask(n, admin, "GET", "/admin/tenants/a", ""))
	require.Subset(t, settings, map[string]any{"retention_days": 400.0, "max_series": 12345.0, "lateness_seconds": 2.0})
	require.ElementsMatch(t, []string{"retention_days", "max_series"}, settings["overridden"])
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, ask(n, token, "GET", "/api/v1/alerts", "").body, "Always")
	})
	require.Equal(t, http.StatusNoContent, ask(n, token, "POST", "/api/v2/write", "m value=1").status)
	require.Equal(t, http.StatusNoContent, ask(n, token, "POST", "/api/v2/write?bucket=b", "disk,host=h0 used=1").status)
	require.NotContains(t, ask(n, token, "GET", "/api/v1/labels", "").body, "influx_bucket", "a sender goes on with its series")
	require.Equal(t, http.StatusForbidden, ask(n, token, "GET", "/admin/tokens", "").status)
	require.Equal(t, http.StatusUnauthorized, ask(n, revoked, "GET", "/api/v1/labels", "").status)
	asAdmin(n).run(t, "token revoke "+strings.Split(token, "_")[1], 0)
	asAdmin(n).run(t, "token import "+old.Data, 3, "Tokens imported: 0.")
	require.Equal(t, http.StatusUnauthorized, ask(n, token, "GET", "/api/v1/labels", "").status)
}

// The way forward is that of docs/upgrading.md: the objects are copied to a store that is fit.
func TestAFullStopIsRefusedUntouchedWhileTheBucketIgnoresConditions(t *testing.T) {
	t.Parallel()
	for name, commit := range map[string]string{"version 1": version1Commit, "version 8": clustertest.Version8} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startProxiedS3(t, "")
			s.set(func(_ http.ResponseWriter, r *http.Request, _ func() *httptest.ResponseRecorder) bool {
				r.Header.Del("If-Match")
				return false
			})
			cfg := sealingInto("s3://metrics/history", 1)
			cfg.Binary, cfg.Env = clustertest.BuildCommit(t, commit), s.env
			n := clustertest.Start(t, cfg).Nodes[0]
			writeHosts(t, n, "before", "m", 10, time.Now())
			awaitSealed(t, n)
			n.Stop()
			requireRefusal(t, n, clustertest.Binary(t), "left untouched", "conditional writes")
			require.NoError(t, n.Restart(patiently(t)), "the old release goes on")
			n.Stop()

			moved := copyObjects(t, s, "history/")
			require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "cache")))
			n.Command = append(n.Command, "--bucket", moved)
			startWith(t, n, clustertest.Binary(t))
			awaitFinalized(t, n)
			require.Equal(t, 10, countPoints(t, n, "before", "m"))
			sealMore(t, n, moved, "after")
		})
	}
}

// copyObjects returns the address of a new bucket with the objects under a prefix.
func copyObjects(t *testing.T, from *proxiedS3, prefix string) string {
	listed, err := from.memory.ListBucket("metrics", &gofakes3.Prefix{HasPrefix: true, Prefix: prefix}, gofakes3.ListBucketPage{})
	require.NoError(t, err)
	objects := fstest.MapFS{}
	for _, entry := range listed.Contents {
		object, err := from.memory.GetObject("metrics", entry.Key, nil)
		require.NoError(t, err)
		data, err := io.ReadAll(object.Contents)
		require.NoError(t, err)
		objects[strings.TrimPrefix(entry.Key, prefix)] = &fstest.MapFile{Data: data}
	}
	folder := t.TempDir()
	require.NoError(t, os.CopyFS(folder, objects))
	return "file://" + folder
}
