package cluster

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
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
	shell{node: fresh}.run(t, "restore "+place, 0, "points")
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
