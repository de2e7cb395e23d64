package cluster

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// ownMetric returns one of a node's own metrics, named with its labels, or 0.
func ownMetric(n *localcluster.Node, name string) float64 {
	_, rest, _ := strings.Cut(call("GET", n.URL+"/metrics", "").body, "\n"+name+" ")
	line, _, _ := strings.Cut(rest, "\n")
	value, _ := strconv.ParseFloat(line, 64)
	return value
}

// awaitSealed waits until each node reads from blocks, and has no period left to seal.
func awaitSealed(t *testing.T, nodes ...*localcluster.Node) {
	eventually(t, func(t *assert.CollectT) {
		for _, n := range nodes {
			require.Positive(t, ownMetric(n, "tidemark_shard_blocks"))
			require.Zero(t, ownMetric(n, "tidemark_shard_unsealed_periods"))
		}
	})
}

func TestWithoutABucketBlocksSurviveTheLossOfEachDiskInTurn(t *testing.T) {
	t.Parallel()
	c, f := start(t, 3, "--block-duration", "1s"), &feed{tenant: "a"}
	f.write(t, c.Nodes[0].URL)
	for _, n := range c.Nodes {
		awaitSealed(t, c.Nodes...)
		// One point is new, one is late, and one has been sealed already.
		f.write(t, n.URL)
		require.Equal(t, 2, f.send(n.URL, f.acked[0]-int64(len(f.acked))).status/100)
		require.Equal(t, 2, f.send(n.URL, f.acked[0]).status/100)
		n.Kill()
		require.NoError(t, n.Wipe())
		require.NoError(t, n.Restart(t.Context()))
		settle(t, 3, c.Nodes...)
	}
	f.check(t, c.Nodes...)
}

// A testBucket is a bucket whose objects are files under root.
type testBucket struct {
	url, root string
	env       []string
	stop      func()
	start     func()
}

func (b testBucket) blocks(t require.TestingT) []string {
	names, err := filepath.Glob(b.root + "/*/*/*.block")
	require.NoError(t, err)
	return names
}

// flipBits damages every page of some blocks. Doing it again undoes it.
func flipBits(t *testing.T, blocks []string) {
	for _, name := range blocks {
		data, err := os.ReadFile(name)
		require.NoError(t, err)
		for i := 0; i < len(data); i += 64 {
			data[i] ^= 1
		}
		require.NoError(t, os.WriteFile(name, data, 0o644))
	}
}

func TestOldPointsLiveInAFolder(t *testing.T) {
	t.Parallel()
	root := filepath.Join(t.TempDir(), "bucket")
	testOldPointsLiveIn(t, testBucket{
		url: "file://" + root, root: root,
		stop:  func() { require.NoError(t, os.Rename(root, root+".away")) },
		start: func() { require.NoError(t, os.Rename(root+".away", root)) },
	})
}

func testOldPointsLiveIn(t *testing.T, b testBucket) {
	c := clustertest.Start(t, localcluster.Config{
		Nodes: 3, Partitions: 2, Env: b.env, Args: func(int) []string { return []string{"--bucket", b.url} },
	})
	base := c.Nodes[0].URL
	old, recent := &feed{tenant: "a"}, &feed{tenant: "a"}
	var times []int64
	for hours := range 60 {
		times = append(times, time.Now().Add(-time.Duration(72+hours)*time.Hour).UnixMilli())
	}
	require.Equal(t, 2, old.send(base, times...).status/100)
	askOld := func(base string) answer {
		query := url.Values{"query": {"cpu.load[10d]"}, "time": {fmt.Sprint(time.Now().Add(-48 * time.Hour).Unix())}}
		return call("GET", base+"/api/v1/query?"+query.Encode(), "", "X-Scope-OrgID", "a")
	}
	requireMarked := func() {
		r := decode[reading](t, askOld(base))
		require.False(t, r.Tidemark.Complete)
		require.Regexp(t, "^incomplete: .*bucket", r.Warnings[0])
		recent.write(t, base)
		require.True(t, recent.read(t, base), "the last hour must not need the bucket")
	}
	eventually(t, func(t *assert.CollectT) {
		for _, n := range c.Nodes {
			require.EqualValues(t, 60*feedSeries, ownMetric(n, "tidemark_shard_disk_points"))
			require.NotEmpty(t, b.blocks(t))
			require.Len(t, b.blocks(t), int(ownMetric(n, "tidemark_shard_blocks")))
			require.Zero(t, ownMetric(n, `tidemark_shard_disk_bytes{part="blocks"}`))
		}
	})
	oldBlocks := b.blocks(t)

	flipBits(t, oldBlocks)
	requireMarked()
	flipBits(t, oldBlocks)
	b.stop()
	requireMarked()
	b.start()
	eventually(t, func(c *assert.CollectT) { require.True(c, old.judge(t, askOld(base))) })

	place := t.TempDir()
	shell{node: c.Nodes[0]}.run(t, "backup "+place, 0, "1 tenant in")
	fresh := start(t, 1).Nodes[0]
	shell{node: fresh}.run(t, "restore --no-gap "+place, 0, "points")
	require.True(t, old.judge(t, askOld(fresh.URL)))

	require.Equal(t, http.StatusOK, call("PUT", base+"/admin/tenants/a", `{"retention_days": 1}`).status)
	eventually(t, func(t *assert.CollectT) {
		for _, name := range oldBlocks {
			require.NoFileExists(t, name)
		}
		for _, n := range c.Nodes {
			require.Zero(t, ownMetric(n, "tidemark_blocks_cache_bytes"))
		}
	})
	recent.check(t, c.Nodes...)
}

func TestAnIncrementalBackupCopiesOnlyNewBlocks(t *testing.T) {
	t.Parallel()
	source := start(t, 1, "--block-duration", "15s").Nodes[0]
	f := &feed{tenant: "a"}
	root := t.TempDir()
	f.write(t, source.URL)
	awaitSealed(t, source)
	shell{node: source}.run(t, "backup "+root+"/one", 0)
	f.write(t, source.URL)
	shell{node: source}.run(t, "backup "+root+"/two --since one", 0, "needs these beside it: one")
	f.write(t, source.URL)
	shell{node: source}.run(t, "backup "+root+"/three --since "+root+"/two", 0, "needs these beside it: one")
	archives, _ := filepath.Glob(root + "/*/*.tar")
	copied := map[string]bool{}
	for _, archive := range archives {
		data, err := os.ReadFile(archive)
		require.NoError(t, err)
		for _, name := range regexp.MustCompile(`files/[0-9a-f-]+\.block`).FindAllString(string(data), -1) {
			require.False(t, copied[name], "%s was copied twice", name)
			copied[name] = true
		}
	}
	require.NotEmpty(t, copied)

	fresh := start(t, 1).Nodes[0]
	require.NoError(t, os.Rename(root+"/one", root+"/away"))
	shell{node: fresh}.run(t, "restore --no-gap "+root+"/three", 3, "needs the backup one")
	shell{node: source}.run(t, "backup "+root+"/four --since three", 0)
	// Another backup takes the name, and its archives are not those that "three" relies on.
	shell{node: source}.run(t, "backup "+root+"/one", 0)
	shell{node: source}.run(t, "backup "+root+"/five --since three", 0)
	third := start(t, 1).Nodes[0]
	shell{node: third}.run(t, "restore --no-gap "+root+"/five", 0)
	f.check(t, third)
	require.NoError(t, os.RemoveAll(root+"/one"))
	require.NoError(t, os.Rename(root+"/away", root+"/one"))
	shell{node: fresh}.run(t, "restore --no-gap "+root+"/three", 0)
	requireMarked(t, fresh, f.tenant, "cpu.load[10d]") // The first try has left points out.
	acceptLoss(t, []*localcluster.Node{fresh})
	f.check(t, fresh)

	require.NoError(t, os.RemoveAll(root+"/one"))
	other := start(t, 1).Nodes[0]
	shell{node: other}.run(t, "restore --no-gap "+root+"/four", 0)
	f.check(t, other)
}

func TestALostClusterIsRestoredFromItsBucket(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	lost := start(t, 3, "--block-duration", "2s", "--bucket", "file://"+root)
	base := lost.Nodes[0].URL
	require.Equal(t, http.StatusOK, call("PUT", base+"/admin/tenants/a", `{"max_series": 4321}`).status)
	a := team{t, base, "a"}
	a.configure("http://127.0.0.1:1", true)
	a.silence("Noisy")
	a.must("PUT", dashboardPath, `{"title":"kept"}`)
	requireDocuments := func(t require.TestingT, n *localcluster.Node) {
		restored := team{url: n.URL, id: "a"}
		require.Contains(t, restored.call("GET", dashboardPath, "").body, "kept")
		require.Equal(t, 1, strings.Count(restored.call("GET", "/alertmanager/api/v2/silences", "").body, "Noisy"))
	}
	f := &feed{tenant: "a"}
	f.write(t, base)
	f.write(t, base)
	points := fmt.Sprintf("%d points", feedSeries*len(f.acked))
	probe := start(t, 1).Nodes[0]
	eventually(t, func(t *assert.CollectT) {
		shell{node: probe}.run(t, "restore --from-bucket file://"+root, 0, points)
		requireDocuments(t, probe)
	})
	for _, n := range lost.Nodes {
		n.Kill()
		require.NoError(t, n.Wipe())
	}

	fresh := start(t, 1).Nodes[0]
	shell{node: fresh}.run(t, "restore --from-bucket file://"+root, 0, "1 tenant", points, "not in the bucket")
	acceptLoss(t, []*localcluster.Node{fresh})
	f.check(t, fresh)
	require.Contains(t, call("GET", fresh.URL+"/admin/tenants/a", "").body, "4321")
	requireDocuments(t, fresh)
}

func TestAResetPartitionsDocumentsStayInTheBucket(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	withBucket := func(int) []string { return []string{"--bucket", "file://" + root} }
	n := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 1, Args: withBucket}).Nodes[0]
	awaitSaved := func(text string) string { return awaitObject(t, root+"/*/documents/0000", text) }
	a := team{t, n.URL, "a"}
	a.configure("http://127.0.0.1:1", true)
	a.silence("Noisy")
	team{t, n.URL, "b"}.must("PUT", dashboardPath, `{"title":"of a deleted tenant"}`)
	a.must("PUT", dashboardPath, `{"title":"before the reset"}`)
	awaitSaved("before the reset")

	n.Stop()
	shell{node: n}.run(t, "recover --accept-loss --reset 0 --data "+n.Data, 0, "Done")
	require.NoError(t, n.Restart(patiently(t)))
	a.must("PUT", dashboardPath+"2", `{"title":"soon deleted"}`)
	awaitSaved("soon deleted")

	a.must("DELETE", dashboardPath+"2", "")
	require.Equal(t, 2, call("DELETE", n.URL+"/admin/tenants/b", "").status/100)
	a.must("PUT", dashboardPath+"3", `{"title":"after the reset"}`)
	saved := awaitSaved("after the reset")
	require.NotContains(t, saved, "deleted")

	shell{node: n}.run(t, "restore --tenant a --from-bucket file://"+root, 0)
	require.Contains(t, a.call("GET", dashboardPath, "").body, "before the reset")
	require.Equal(t, 1, strings.Count(a.call("GET", "/alertmanager/api/v2/silences", "").body, "Noisy"))
}

func TestLongRangesAreAnsweredFromDownsampledPoints(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	first := time.Now().Add(-96 * time.Hour).Truncate(24 * time.Hour)
	f := &feed{tenant: "a"}
	var times []int64
	for i := range 4 * 240 {
		times = append(times, first.UnixMilli()+int64(i)*15_007)
	}
	require.Equal(t, 2, f.send(n.URL, times...).status/100)
	ask := func(resolution string) (data, rest string) {
		query := url.Values{
			"query": {"max(increase(cpu.load[1h]))"}, "step": {"1h"}, "resolution": {resolution},
			"start": {fmt.Sprint(first.Unix())}, "end": {fmt.Sprint(first.Add(6 * time.Hour).Unix())},
		}
		data, rest, _ = strings.Cut(call("GET", n.URL+"/api/v1/query_range?"+query.Encode(), "", "X-Scope-OrgID", "a").body, `"tidemark"`)
		return data, rest
	}
	before, _ := ask("auto")
	require.Contains(t, before, `"values"`)
	eventually(t, func(t *assert.CollectT) {
		data, rest := ask("auto")
		require.Contains(t, rest, `"resolution":"1h"`)
		require.Equal(t, before, data)
	})
	data, rest := ask("raw")
	require.Equal(t, before, data)
	require.NotContains(t, rest, "resolution")

	// A subquery is estimated even in a panel whose own step is short enough for the cache of results.
	end := time.Now().Truncate(time.Minute)
	panel := func(resolution string, headers ...string) string {
		query := url.Values{
			"query": {"sum(sum_over_time(max_over_time(cpu.load[1h])[8d:23m]) + sum_over_time(rate(cpu.load[20m])[8d:23m])) + 0 * sum(sum_over_time(cpu.load[5d]))"}, "step": {"1m"}, "resolution": {resolution},
			"start": {fmt.Sprint(end.Add(-5 * time.Minute).Unix())}, "end": {fmt.Sprint(end.Unix())},
		}
		data, _, _ := strings.Cut(call("GET", n.URL+"/api/v1/query_range?"+query.Encode(), "", append(headers, "X-Scope-OrgID", "a")...).body, `"tidemark"`)
		return data
	}
	for range 3 {
		require.Contains(t, panel("estimate"), `"values"`)
	}
	require.Equal(t, panel("raw", "Cache-Control", "no-store"), panel("raw"))
}

func TestACopyOfAClusterOnTheSameBucketIsNoticed(t *testing.T) {
	t.Parallel()
	address := "file://" + t.TempDir()
	original := start(t, 1, "--bucket", address).Nodes[0]
	original.Stop()
	disk := filepath.Join(t.TempDir(), "disk")
	require.NoError(t, original.SaveDisk(disk))
	require.NoError(t, original.Restart(t.Context()))
	copied := start(t, 1, "--bucket", address, "--cluster-secret", "the-secret-of-the-copy").Nodes[0]
	copied.Stop()
	require.NoError(t, copied.RestoreDisk(disk))
	require.NoError(t, copied.Restart(t.Context()))
	eventually(t, func(t *assert.CollectT) {
		for _, n := range []*localcluster.Node{original, copied} {
			log, err := os.ReadFile(n.Log())
			require.NoError(t, err)
			require.Contains(t, string(log), "nothing is deleted from the bucket")
		}
	})
}

// awaitObject waits until a file that matches a pattern has a text, and returns its content.
func awaitObject(t *testing.T, pattern, text string) (saved string) {
	t.Helper()
	eventually(t, func(t *assert.CollectT) {
		names, _ := filepath.Glob(pattern)
		require.NotEmpty(t, names)
		data, _ := os.ReadFile(names[0])
		saved = string(data)
		require.Contains(t, saved, text)
	})
	return saved
}

func TestARestoreFromTheBucketGivesALaterTenantNothingOfADeletedOne(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	withBucket := func(int) []string { return []string{"--block-duration", "2s", "--bucket", "file://" + root} }
	n := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 1, Args: withBucket}).Nodes[0]
	a := team{t, n.URL, "reused"}
	(&feed{tenant: a.id}).write(t, n.URL)
	a.must("PUT", dashboardPath, `{"title":"secret"}`)
	require.Contains(t, awaitObject(t, root+"/*/0000/head", ".block"), a.id)
	awaitObject(t, root+"/*/documents/0000", "secret")

	n.Stop()
	shell{node: n}.run(t, "recover --accept-loss --reset 0 --data "+n.Data, 0, "Done")
	require.NoError(t, n.Restart(patiently(t)))
	require.Equal(t, 2, call("DELETE", n.URL+"/admin/tenants/"+a.id, "").status/100)
	require.Equal(t, http.StatusOK, call("PUT", n.URL+"/admin/tenants/"+a.id, `{"max_series": 4321}`).status)
	later := &feed{tenant: a.id}
	later.write(t, n.URL)
	a.must("PUT", dashboardPath+"2", `{"title":"later"}`)
	awaitObject(t, root+"/catalogs/*", `"max_series":4321`)
	assert.NotContains(t, awaitObject(t, root+"/*/documents/0000", "later"), "secret")
	awaitObject(t, root+"/*/0000/*saved.list", ".block")
	awaitSealed(t, n)

	fresh := start(t, 1).Nodes[0]
	shell{node: fresh}.run(t, "restore --from-bucket file://"+root, 0, fmt.Sprint(feedSeries, " points"))
	acceptLoss(t, []*localcluster.Node{fresh}) // The restore has brought the mark of the reset.
	later.check(t, fresh)
}

func TestARecoveryFromAReplicaThatWasBehindOverwritesNothingNewerInTheBucket(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	withBucket := func(int) []string { return []string{"--bucket", "file://" + root} }
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 1, Args: withBucket})
	behind := c.Nodes[2]
	documents := root + "/*/documents/0000"
	a := team{t, behind.URL, "a"}
	a.must("PUT", dashboardPath, `{"title":"older"}`)
	a.must("PUT", dashboardPath+"2", `{"title":"deleted as the leader changed"}`)
	awaitObject(t, documents, "deleted as")
	a.must("DELETE", dashboardPath+"2", "")
	require.Contains(t, a.call("GET", dashboardPath, "").body, "older")
	c.Stop()

	for _, n := range c.Nodes[:2] {
		require.NoError(t, n.Start())
	}
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, 2, call("PUT", c.Nodes[0].URL+"/admin/tenants/a", `{"max_series": 4321}`).status/100)
		require.Equal(t, 2, team{url: c.Nodes[0].URL, id: "a"}.call("PUT", dashboardPath, `{"title":"newer"}`).status/100)
	})
	assert.NotContains(t, awaitObject(t, documents, "newer"), "deleted as")
	awaitObject(t, root+"/catalogs/*", `"max_series":4321`)
	c.Kill()

	shell{node: behind}.run(t, "recover --accept-loss --data "+behind.Data+" --lost "+c.Nodes[0].ID()+","+c.Nodes[1].ID(), 0, "Done")
	require.NoError(t, behind.Restart(patiently(t)))
	a.must("PUT", dashboardPath+"3", `{"title":"after the recovery"}`)
	assert.Contains(t, awaitObject(t, documents, "after the recovery"), "newer")
	awaitObject(t, root+"/catalogs/*", `"removed"`)
	kept, _ := filepath.Glob(root + "/catalogs/*-before-recovery-*")
	require.Len(t, kept, 1)

	restore := "restore --from-bucket file://" + root
	shell{node: behind}.run(t, restore, 1, filepath.Base(kept[0]))
	shell{node: behind}.run(t, restore+" --cluster-id "+filepath.Base(kept[0]), 0)
	require.Contains(t, call("GET", behind.URL+"/admin/tenants/a", "").body, "4321")
	require.Contains(t, a.call("GET", dashboardPath, "").body, "newer")
}

// The survivor has no other replica to ask whether it has seen a block.
func TestTheOnlySurvivorOfARecoverySealsIntoItsBucket(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	args := func(int) []string { return []string{"--block-duration", "1s", "--bucket", "file://" + root} }
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 1, Args: args})
	survivor := c.Nodes[2]
	c.Kill()
	shell{node: survivor}.run(t, "recover --accept-loss --data "+survivor.Data+" --lost "+c.Nodes[0].ID()+","+c.Nodes[1].ID(), 0, "Done")
	require.NoError(t, survivor.Restart(patiently(t)))
	writeHosts(t, survivor, "a", "m", 10, time.Now())
	awaitSealed(t, survivor)
}

func TestABackupTakesNothingFromADamagedFile(t *testing.T) {
	t.Parallel()
	blocks := func(int) []string { return []string{"--block-duration", "2s"} }
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 1, Args: blocks})
	f := &feed{tenant: "a"}
	f.write(t, c.Nodes[0].URL)
	awaitSealed(t, c.Nodes...)
	// The backup asks the partition's first replica first.
	first := decode[[]partitionStatus](t, call("GET", c.Nodes[0].URL+"/admin/partitions", ""))[0].Replicas[0]
	n := c.Nodes[slices.IndexFunc(c.Nodes, func(n *localcluster.Node) bool { return n.ID() == first })]
	require.Equal(t, http.StatusOK, call("GET", n.URL+"/admin/backup/partitions/0", "").status, "this moves the block into a snapshot")
	files, _ := filepath.Glob(n.Data + "/node/log/groups/0/*/*.block")
	require.NotEmpty(t, files)
	data, err := os.ReadFile(files[0])
	require.NoError(t, err)
	data[10] ^= 1
	require.NoError(t, os.WriteFile(files[0], data, 0o644))

	place := t.TempDir()
	shell{node: n}.run(t, "backup "+place, 0)
	fresh := start(t, 1).Nodes[0]
	shell{node: fresh}.run(t, "restore --no-gap "+place, 0)
	f.check(t, fresh)
	awaitLog(t, n, "a replica is damaged")
}

func TestAClusterSealsIntoAnotherBucketOnceItsOperatorSaysSo(t *testing.T) {
	t.Parallel()
	first, second := t.TempDir(), t.TempDir()
	args := func(int) []string { return []string{"--block-duration", "1s", "--bucket", "file://" + first} }
	n := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 1, Args: args}).Nodes[0]
	writeHosts(t, n, "a", "m", 10, time.Now().Add(-time.Hour))
	awaitSealed(t, n)
	eventually(t, func(t *assert.CollectT) { require.Contains(t, call("GET", n.URL+"/admin/bucket", "").body, first) })
	n.Stop()
	require.NoError(t, os.CopyFS(second, os.DirFS(first)))
	require.NoError(t, os.RemoveAll(first))
	n.Command = append(n.Command, "--bucket", "file://"+second)
	require.NoError(t, n.Restart(patiently(t)))
	writeHosts(t, n, "a", "m", 10, time.Now())
	awaitObject(t, n.Log(), "PUT /admin/bucket")
	require.Len(t, blocksIn(second), 1)

	require.Equal(t, http.StatusBadRequest, call("PUT", n.URL+"/admin/bucket", `{"url": "`+second+`"}`).status)
	require.Equal(t, http.StatusOK, call("PUT", n.URL+"/admin/bucket", `{"url": "file://`+second+`/"}`).status)
	awaitSealed(t, n)
	require.Len(t, blocksIn(second), 2)
	require.Equal(t, 20, pointsIn(t, n, "a", "m[2h]"))
}

func blocksIn(bucket string) []string {
	names, _ := filepath.Glob(bucket + "/*/*/*.block")
	return names
}
