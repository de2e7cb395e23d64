//go:build slow

package cluster

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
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

// The short retention stands for the default of 15 days, and the wait for a backup that is some weeks old.
func TestARestoreKeepsWhatTheTargetsRetentionCovers(t *testing.T) {
	t.Parallel()
	source := start(t, 1).Nodes[0]
	const retention = 43200 * time.Millisecond
	require.Equal(t, http.StatusOK, call("PUT", source.URL+"/admin/tenants/a", `{"retention_days": 0.0005}`).status)
	at := time.Now()
	writeHosts(t, source, "a", "m", 100, at)
	place := t.TempDir()
	shell{node: source}.run(t, "backup "+place, 0)
	require.Equal(t, 100, pointsIn(t, source, "a", "m[1h]"))

	target := start(t, 1).Nodes[0]
	require.Equal(t, http.StatusOK, call("PUT", target.URL+"/admin/tenants/a", `{"retention_days": 400}`).status)
	time.Sleep(time.Until(at.Add(retention)))
	shell{node: target}.run(t, "restore --no-gap "+place, 0)
	require.Contains(t, call("GET", target.URL+"/admin/tenants/a", "").body, `"retention_days":400`)
	require.Equal(t, 100, pointsIn(t, target, "a", "m[1h]"))

	// A cluster that takes the backup's retention cannot keep the points, and the command must say so.
	shell{node: start(t, 1).Nodes[0]}.run(t, "restore --no-gap "+place, 3, "100 points of tenant a", "retention_days")
}

// Every disk is lost. The operator starts the cluster from an old copy of its disks, and restores the rest from the bucket.
func TestAnOldCopyOfAClusterOverwritesNothingNewerInTheBucket(t *testing.T) {
	t.Parallel()
	bucket := t.TempDir()
	args := func(int) []string { return []string{"--block-duration", "2s", "--bucket", "file://" + bucket} }
	n := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 1, Args: args}).Nodes[0]
	a := team{t, n.URL, "a"}
	writeHosts(t, n, "a", "m", 10, time.Now())
	a.must("PUT", dashboardPath, `{"title":"older"}`)
	awaitSealed(t, n)
	n.Stop()
	disk := filepath.Join(t.TempDir(), "disk")
	require.NoError(t, n.SaveDisk(disk))
	require.NoError(t, n.Restart(patiently(t)))

	writeHosts(t, n, "b", "m", 100, time.Now())
	a.must("PUT", dashboardPath, `{"title":"newer"}`)
	a.must("POST", "/prometheus/config/v1/rules/n", `{name: g, rules: [{alert: Newer, expr: m == 0}]}`)
	awaitObject(t, bucket+"/*/documents/0000", "newer")
	probe := start(t, 1).Nodes[0]
	eventually(t, func(t *assert.CollectT) {
		shell{node: probe}.run(t, "restore --from-bucket file://"+bucket, 0, "2 tenants, 1 rule group and 110 points")
	})

	n.Kill()
	require.NoError(t, n.RestoreDisk(disk))
	require.NoError(t, n.Restart(patiently(t)))
	time.Sleep(25 * time.Second)
	n.Kill()

	// Whichever of the bucket's catalogs the operator names, one must still give what it gave before.
	fresh := start(t, 1).Nodes[0]
	catalogs, _ := filepath.Glob(bucket + "/catalogs/*")
	for _, name := range catalogs {
		runFor(t, fresh, time.Minute, nil, "restore --from-bucket file://"+bucket+" --cluster-id "+filepath.Base(name))
	}
	_, complete, _ := countOnce(fresh, "a", "m[1h]")
	require.False(t, complete, "the old disk has found that it lacks points, and the restore brings that mark")
	acceptLoss(t, []*localcluster.Node{fresh})
	assert.Equal(t, 100, pointsIn(t, fresh, "b", "m[1h]"), "the points of the tenant that is newer than the copy")
	a.url = fresh.URL
	assert.Contains(t, a.call("GET", "/prometheus/config/v1/rules", "").body, "Newer")
	assert.Contains(t, a.call("GET", dashboardPath, "").body, "newer")
}

// The disk is copied just before a dashboard is changed and another added. The copy's log soon grows longer than the original's was.
func TestACopyThatIsSecondsOldOverwritesNoNewerDashboard(t *testing.T) {
	t.Parallel()
	testCopyThatIsSecondsOld(t, func(*localcluster.Node) {})
}

// The restart must come before the copy's first save.
func TestACopyThatIsRestartedAtOnceOverwritesNoNewerDashboard(t *testing.T) {
	t.Parallel()
	testCopyThatIsSecondsOld(t, func(n *localcluster.Node) {
		n.Kill()
		require.NoError(t, n.Restart(patiently(t)))
	})
}

func testCopyThatIsSecondsOld(t *testing.T, afterWrites func(*localcluster.Node)) {
	bucket := t.TempDir()
	args := func(int) []string { return []string{"--bucket", "file://" + bucket} }
	n := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 1, Args: args}).Nodes[0]
	a := team{t, n.URL, "a"}
	a.must("PUT", dashboardPath, `{"title":"older"}`)
	n.Stop()
	disk := filepath.Join(t.TempDir(), "disk")
	require.NoError(t, n.SaveDisk(disk))
	require.NoError(t, n.Restart(patiently(t)))
	a.must("PUT", dashboardPath, `{"title":"newer"}`)
	a.must("PUT", dashboardPath+"2", `{"title":"added"}`)
	awaitObject(t, bucket+"/*/documents/0000", "added")

	n.Kill()
	require.NoError(t, n.RestoreDisk(disk))
	require.NoError(t, n.Restart(patiently(t)))
	for range 200 {
		writeHosts(t, n, "a", "m", 1, time.Now())
	}
	afterWrites(n)
	a.must("PUT", dashboardPath+"3", `{"title":"of the copy"}`)
	saved := awaitObject(t, bucket+"/*/documents/0000", "of the copy")
	assert.Contains(t, saved, "newer")
	assert.Contains(t, saved, "added")
}

// The senders of the copy make new tenants, so that its catalog has passed the saved one's version before its first save.
func TestABusyCopyOverwritesNoNewerRulesInTheBucket(t *testing.T) {
	t.Parallel()
	bucket := t.TempDir()
	args := func(int) []string { return []string{"--bucket", "file://" + bucket} }
	n := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 1, Args: args}).Nodes[0]
	n.Stop()
	disk := filepath.Join(t.TempDir(), "disk")
	require.NoError(t, n.SaveDisk(disk))
	require.NoError(t, n.Restart(patiently(t)))
	team{t, n.URL, "a"}.must("POST", "/prometheus/config/v1/rules/n", `{name: newer, rules: [{alert: Down, expr: m == 0}]}`)
	awaitObject(t, bucket+"/catalogs/????????????????", "newer")

	n.Kill()
	require.NoError(t, n.RestoreDisk(disk))
	require.NoError(t, n.Restart(patiently(t)))
	for i := range 10 {
		writeHosts(t, n, fmt.Sprint("of-the-copy-", i), "m", 1, time.Now())
	}
	awaitObject(t, bucket+"/catalogs/????????????????", "of-the-copy-9")
	kept, _ := filepath.Glob(bucket + "/catalogs/*-before-recovery-*")
	require.Len(t, kept, 1, "catalogs that were kept")
	awaitObject(t, kept[0], "newer")

	// A cluster that has lost nothing keeps nothing, whatever it changes before its first save.
	require.NoError(t, os.Remove(kept[0]))
	n.Kill()
	require.NoError(t, n.Restart(patiently(t)))
	writeHosts(t, n, "after-a-restart", "m", 1, time.Now())
	awaitObject(t, bucket+"/catalogs/????????????????", "after-a-restart")
	kept, _ = filepath.Glob(bucket + "/catalogs/*-before-recovery-*")
	require.Empty(t, kept)
}

// A copy runs briefly on the original's bucket, as for a rehearsal. The operator stops it and deletes the marker, as
// the runbook says. The original then merges that day's blocks, and deletes the inputs.
func TestARehearsalDoesNotBreakARestoreFromTheBucket(t *testing.T) {
	t.Parallel()
	bucket := t.TempDir()
	const day = 48 * time.Second
	cfg := localcluster.Config{Nodes: 1, Partitions: 1, Args: func(int) []string { return []string{"--block-duration", "2s", "--bucket", "file://" + bucket} }}
	original := clustertest.Start(t, cfg).Nodes[0]
	copied := clustertest.Start(t, cfg).Nodes[0]
	copied.Stop()
	// With the original's secret, the copy would find it running and refuse to start.
	copied.Command = append(copied.Command, "--cluster-secret", "the-secret-of-the-rehearsal")
	team{t, original.URL, "a"}.must("POST", "/prometheus/config/v1/rules/n", `{name: g, rules: [{alert: Down, expr: m == 0}]}`)
	writeHosts(t, original, "a", "older", 10, time.Now().Add(-time.Hour))
	time.Sleep(day - time.Duration(time.Now().UnixNano())%day)
	writeHosts(t, original, "a", "m", 10, time.Now())
	time.Sleep(4 * time.Second)
	eventually(t, func(t *assert.CollectT) { require.GreaterOrEqual(t, ownMetric(original, "tidemark_shard_blocks"), 2.0) })
	before := blocksIn(bucket)
	original.Stop()
	disk := filepath.Join(t.TempDir(), "disk")
	require.NoError(t, original.SaveDisk(disk))
	require.NoError(t, original.Restart(patiently(t)))
	writeHosts(t, original, "a", "m", 10, time.Now())
	time.Sleep(12 * time.Second)

	require.NoError(t, copied.RestoreDisk(disk))
	require.NoError(t, copied.Restart(patiently(t)))
	writeHosts(t, copied, "a", "rehearsal", 10, time.Now())
	awaitObject(t, copied.Log(), "this node may be a copy")
	copied.Kill()
	time.Sleep(12 * time.Second)
	markers, _ := filepath.Glob(bucket + "/*/shared")
	require.Len(t, markers, 1)
	require.NoError(t, os.Remove(markers[0]))
	awaitMergeAndDeletion(t, original, before)
	time.Sleep(2 * time.Second)
	require.Equal(t, 20, pointsIn(t, original, "a", "m[1h]"))
	original.Kill()

	fresh := start(t, 1).Nodes[0]
	shell{node: fresh}.run(t, "restore --from-bucket file://"+bucket+" --cluster-id "+filepath.Base(filepath.Dir(markers[0])), 0)
	assert.Contains(t, team{t, fresh.URL, "a"}.call("GET", "/prometheus/config/v1/rules", "").body, "Down")
}

// versitygw is a real S3 server, which "make tools" builds.
const versitygw = "../../bin/versitygw"

func startOnS3(t *testing.T, s *proxiedS3, nodes int) *localcluster.Cluster {
	return clustertest.Start(t, localcluster.Config{Nodes: nodes, Partitions: 2, Env: s.env, Args: func(int) []string {
		return []string{"--block-duration", "2s", "--bucket", "s3://metrics/history"}
	}})
}

// awaitRestorable waits until a restore from the bucket says some texts.
func awaitRestorable(t *testing.T, s *proxiedS3, says ...string) *localcluster.Node {
	probe := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 1}).Nodes[0]
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		shell{node: probe, env: s.env}.run(t, "restore --from-bucket s3://metrics/history", 0, says...)
	}, waitLimit, time.Second)
	return probe
}

// A gateway answers one PUT with 504, and the client's retry succeeds. The first request is carried out
// later, after the next save. Nothing changes in the cluster for a minute, and then it is lost.
func TestALatePutDoesNotSetTheBucketsCopyBack(t *testing.T) {
	t.Parallel()
	for _, object := range []string{"catalogs", "documents"} {
		t.Run(object, func(t *testing.T) {
			t.Parallel()
			s := startProxiedS3(t, versitygw)
			held := make(chan func() *httptest.ResponseRecorder, 16)
			var seen sync.Map
			s.set(func(w http.ResponseWriter, r *http.Request, forward func() *httptest.ResponseRecorder) bool {
				if r.Method != "PUT" || !strings.Contains(r.URL.Path, "/"+object+"/") {
					return false
				}
				// Each save also has a name of its own, which is a long number.
				name := regexp.MustCompile(`/[0-9]{20}$`).ReplaceAllString(r.URL.Path, "")
				if _, again := seen.LoadOrStore(name, true); again {
					return false
				}
				held <- forward
				w.WriteHeader(http.StatusGatewayTimeout)
				return true
			})
			c := startOnS3(t, s, 3)
			base := c.Nodes[0].URL
			(&feed{tenant: "a"}).write(t, base)
			awaitRestorable(t, s, "1 tenant", "100 points")
			time.Sleep(3 * time.Second)

			b := &feed{tenant: "b"}
			b.write(t, base)
			team{t, base, "b"}.must("PUT", dashboardPath, `{"title":"kept"}`)
			time.Sleep(12 * time.Second)
			probe := awaitRestorable(t, s, "2 tenants", "200 points")
			require.Contains(t, team{t, probe.URL, "b"}.call("GET", dashboardPath, "").body, "kept")

			require.NotEmpty(t, held)
			for len(held) > 0 {
				require.Equal(t, http.StatusOK, (<-held)().Code)
			}
			time.Sleep(time.Minute)
			c.Kill()

			fresh := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 1}).Nodes[0]
			t.Log(shell{node: fresh, env: s.env}.run(t, "restore --from-bucket s3://metrics/history", 0))
			acceptLoss(t, []*localcluster.Node{fresh})
			assert.Equal(t, feedSeries, pointsIn(t, fresh, "b", "cpu.load[1h]"), "tenant b's sealed points")
			assert.Contains(t, team{t, fresh.URL, "b"}.call("GET", dashboardPath, "").body, "kept")
		})
	}
}

// While a restore runs, one partition's listing lacks its objects, or only its list of blocks, or its documents get 404.
func TestARestoreFromTheBucketDoesNotSucceedWithLess(t *testing.T) {
	t.Parallel()
	s := startProxiedS3(t, versitygw)
	c := startOnS3(t, s, 1)
	(&feed{tenant: "a"}).write(t, c.Nodes[0].URL)
	team{t, c.Nodes[0].URL, "a"}.must("PUT", dashboardPath, `{"title":"kept"}`)
	time.Sleep(22 * time.Second)
	awaitRestorable(t, s, "100 points")
	c.Kill()
	entries := regexp.MustCompile(`(?s)<Contents>.*?</Contents>`)
	cases := map[string]string{"listing": "/0000/", "list of blocks": "/head", "documents": "/documents/"}
	for name, hidden := range cases {
		t.Run(name, func(t *testing.T) {
			s.set(func(w http.ResponseWriter, r *http.Request, forward func() *httptest.ResponseRecorder) bool {
				switch {
				case r.URL.Query().Has("list-type"):
					fmt.Fprint(w, entries.ReplaceAllStringFunc(forward().Body.String(), func(entry string) string {
						if strings.Contains(entry, hidden) {
							return ""
						}
						return entry
					}))
				case strings.Contains(r.URL.Path, hidden):
					w.WriteHeader(http.StatusNotFound)
					fmt.Fprint(w, `<Error><Code>NoSuchKey</Code></Error>`)
				default:
					return false
				}
				return true
			})
			fresh := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 1}).Nodes[0]
			cmd, out := commandOn(patiently(t), t, fresh, s.env, "restore --from-bucket s3://metrics/history")
			if cmd.Run() != nil {
				require.Equal(t, 3, cmd.ProcessState.ExitCode(), out)
				require.Contains(t, out.String(), "left out")
			} else {
				acceptLoss(t, []*localcluster.Node{fresh})
				assert.Equal(t, feedSeries, pointsIn(t, fresh, "a", "cpu.load[1h]"), "the restore exited with 0")
				assert.Contains(t, team{t, fresh.URL, "a"}.call("GET", dashboardPath, "").body, "kept", "the restore exited with 0")
			}
		})
	}
}

// The listing lags: it shows an earlier list, which is about to be deleted, and nothing that came after that.
func TestARestoreFindsTheLatestListThoughTheListingLags(t *testing.T) {
	t.Parallel()
	s := startProxiedS3(t, versitygw)
	c := startOnS3(t, s, 1)
	var listings sync.Map
	s.set(func(w http.ResponseWriter, r *http.Request, forward func() *httptest.ResponseRecorder) bool {
		if r.URL.Query().Has("list-type") {
			listings.Store(r.URL.RawQuery, forward())
		}
		return false
	})
	(&feed{tenant: "a"}).write(t, c.Nodes[0].URL)
	awaitRestorable(t, s, "100 points")
	s.set(func(w http.ResponseWriter, r *http.Request, _ func() *httptest.ResponseRecorder) bool {
		earlier, seen := listings.Load(r.URL.RawQuery)
		if seen {
			relayPart(w, earlier.(*httptest.ResponseRecorder), 1)
		}
		// The earlier list stays, however long the test takes.
		return seen || r.Method == "DELETE"
	})
	writeHosts(t, c.Nodes[0], "a", "later", 100, time.Now())
	awaitRestorable(t, s, "200 points")
}

// One answer stops halfway and its connection stays open. Every other request is served. The
// command must ask for the rest, and succeed.
func TestACommandEndsThoughOneAnswerStalls(t *testing.T) {
	t.Parallel()
	s := startProxiedS3(t, versitygw)
	c := startOnS3(t, s, 1)
	n := c.Nodes[0]
	(&feed{tenant: "a"}).write(t, n.URL)
	awaitRestorable(t, s, "100 points")
	shell{node: n, env: s.env}.run(t, "backup s3://metrics/today", 0)
	c.Kill()
	var archives, blocks atomic.Int64
	s.set(func(w http.ResponseWriter, r *http.Request, forward func() *httptest.ResponseRecorder) bool {
		if !(strings.HasSuffix(r.URL.Path, ".tar") && archives.Add(1) == 1) && !(strings.HasSuffix(r.URL.Path, ".block") && blocks.Add(1) == 1) {
			return false
		}
		relayPart(w, forward(), 0.5)
		<-r.Context().Done()
		return true
	})
	ctx, cancel := context.WithTimeout(t.Context(), waitLimit)
	defer cancel()
	commands := map[string]*exec.Cmd{}
	for _, line := range []string{"restore --no-gap s3://metrics/today", "restore --from-bucket s3://metrics/history"} {
		commands[line], _ = commandOn(ctx, t, clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 1}).Nodes[0], s.env, line)
		require.NoError(t, commands[line].Start())
	}
	for line, cmd := range commands {
		assert.NoError(t, cmd.Wait(), line)
	}
}

// One node of three is frozen, as by a stuck machine whose kernel still answers. The other two have everything.
func TestABackupEndsThoughOneNodeIsFrozen(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	(&feed{tenant: "a"}).write(t, c.Nodes[0].URL)
	c.Nodes[2].Pause()
	time.Sleep(10 * time.Second)
	ctx, cancel := context.WithTimeout(t.Context(), waitLimit)
	defer cancel()
	cmd, out := commandOn(ctx, t, c.Nodes[0], nil, "backup "+t.TempDir())
	require.NoError(t, cmd.Run(), out)
}

// The node freezes only once the backup has been told that it is up.
func TestABackupEndsThoughANodeFreezesWhileItRuns(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	f := &feed{tenant: "a"}
	f.write(t, c.Nodes[0].URL)
	target, _ := url.Parse(c.Nodes[0].URL)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.Request.URL.Path == "/admin/nodes" {
			c.Nodes[2].Pause()
		}
		return nil
	}
	front := httptest.NewServer(proxy)
	defer front.Close()
	place := t.TempDir()
	require.Zero(t, runFor(t, c.Nodes[0], waitLimit, nil, "backup --url "+front.URL+" "+place))
	fresh := start(t, 1).Nodes[0]
	shell{node: fresh}.run(t, "restore --no-gap "+place, 0)
	f.check(t, fresh)
}
