//go:build slow

package cluster

import (
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// The bucket is evidence about the nodes' disks, and the catalog is evidence about the bucket.

func startWithBucket(t *testing.T, nodes int, blockDuration string) (_ *localcluster.Cluster, root string) {
	root = filepath.Join(t.TempDir(), "bucket")
	args := func(int) []string { return []string{"--bucket", "file://" + root, "--block-duration", blockDuration} }
	return clustertest.Start(t, localcluster.Config{Nodes: nodes, Partitions: 1, Args: args}), root
}

func witnessesIn(root string) []string {
	notes, _ := filepath.Glob(root + "/*/nodes/*.progress")
	return notes
}

// loseWitnesses lets nodes that were rolled back go on, as they do without a bucket.
func loseWitnesses(t *testing.T, root string) {
	for _, note := range witnessesIn(root) {
		require.NoError(t, os.Remove(note))
	}
}

func awaitWitness(t *testing.T, root string, n *localcluster.Node) {
	eventually(t, func(t *assert.CollectT) { require.Contains(t, strings.Join(witnessesIn(root), " "), n.ID()) })
}

func TestAMachineSavedAsANodeLeftLosesNothingBesideABucket(t *testing.T) {
	t.Parallel()
	for name, isDown := range map[string]bool{"that answers": false, "that is down": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, root := startWithBucket(t, 3, "1h")
			lagging, restored, knowing, f := c.Nodes[0], c.Nodes[1], c.Nodes[2], &feed{tenant: "a"}
			f.write(t, lagging.URL)
			c.Kill()
			loseWitnesses(t, root)
			rollBack := snapshotMachine(t, restored)
			require.NoError(t, restored.Start())
			require.NoError(t, knowing.Start())
			f.write(t, knowing.URL)
			awaitWitness(t, root, restored)
			c.Kill()
			rollBack()
			reboot(t, restored)
			if isDown {
				// A note that cannot be read is as good as a bucket that does not answer.
				for _, note := range witnessesIn(root) {
					require.NoError(t, os.WriteFile(note, nil, 0o644))
				}
			}
			require.NoError(t, restored.Start())
			require.NoError(t, lagging.Start())
			onlyReplica{Node: lagging, feed: f}.askUntil(t, onlyReplica{Node: restored}.waits)
			require.Equal(t, http.StatusServiceUnavailable, f.send(lagging.URL, time.Now().UnixMilli()).status)
			require.NoError(t, knowing.Start())
			f.write(t, knowing.URL)
			f.check(t, lagging, knowing)
		})
	}
}

func TestPowerCutsBesideADeadNodeAndABucketNeedNoOperator(t *testing.T) {
	t.Parallel()
	c, root := startWithBucket(t, 3, "1h")
	f := &feed{tenant: "a"}
	f.write(t, c.Nodes[0].URL)
	for range 2 {
		c.Kill()
		reboot(t, c.Nodes[0])
		require.NoError(t, c.Nodes[0].Start())
		require.NoError(t, c.Nodes[1].Start())
		f.write(t, c.Nodes[0].URL)
		f.check(t, c.Nodes[:2]...)
		awaitWitness(t, root, c.Nodes[0])
	}
}

func TestAMajorityServesAfterAPowerCutThatAlsoTookTheBucket(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "G251", "the majority takes no write") {
		return
	}
	c, root := startWithBucket(t, 3, "1h")
	new(feed{tenant: "a"}).write(t, c.Nodes[0].URL)
	c.Kill()
	reboot(t, c.Nodes[0])
	// Every request now fails, and none finds an object missing.
	require.NoError(t, os.Rename(root, root+".away"))
	require.NoError(t, os.Symlink(root, root))
	require.NoError(t, c.Nodes[0].Start())
	require.NoError(t, c.Nodes[1].Start())
	require.Eventually(t, func() bool {
		return post(c.Nodes[1].URL, pointOfEachHost("m", 1, time.Now()), "X-Scope-OrgID", "a").status == http.StatusNoContent
	}, 20*time.Second, time.Second, "the majority takes no write")
}

// sealBesideACopy restarts a cluster with a copy of its bucket at the same address, and writes ten more points. It returns
// once they are sealed or the cluster has refused to, with a function that deletes the copy and puts the original back.
func sealBesideACopy(t *testing.T, nodes int, copyFile func(from, to string) error) (_ *localcluster.Cluster, root string, putBack func()) {
	c, root := startWithBucket(t, nodes, "1s")
	writeHosts(t, c.Nodes[0], "a", "m", 10, time.Now().Add(-48*time.Hour))
	awaitSealed(t, c.Nodes[0])
	for _, n := range c.Nodes {
		eventually(t, func(ct *assert.CollectT) { require.NotEmpty(ct, savedCatalog(t, n).BucketIdentity) })
	}
	c.Kill()
	original := root + ".original"
	require.NoError(t, os.Rename(root, original))
	require.NoError(t, fs.WalkDir(os.DirFS(original), ".", func(name string, d fs.DirEntry, err error) error {
		if err == nil && d.IsDir() {
			return os.MkdirAll(filepath.Join(root, name), 0o755)
		}
		return copyFile(filepath.Join(original, name), filepath.Join(root, name))
	}))
	startAll := func() {
		for _, n := range c.Nodes {
			require.NoError(t, n.Start())
		}
		require.NoError(t, c.WaitReady(patiently(t)))
	}
	startAll()
	before := blocksIn(root)
	writeHosts(t, c.Nodes[0], "a", "m", 10, time.Now().Add(-96*time.Hour))
	require.True(t, comesTrue(waitLimit, func() bool {
		for _, n := range c.Nodes {
			if len(logLines(n, "PUT /admin/bucket")) > 0 {
				return true
			}
		}
		return len(blocksIn(root)) > len(before)
	}))
	return c, root, func() {
		c.Kill()
		require.NoError(t, os.RemoveAll(root))
		require.NoError(t, os.Rename(original, root))
		startAll()
	}
}

func copyWithItsTimes(from, to string) error {
	data, err := os.ReadFile(from)
	if err == nil {
		err = os.WriteFile(to, data, 0o644)
	}
	info, _ := os.Stat(from)
	if err == nil {
		err = os.Chtimes(to, info.ModTime(), info.ModTime())
	}
	return err
}

func TestNothingIsSealedIntoACopyOfTheBucketAtItsOwnAddress(t *testing.T) {
	t.Parallel()
	c, root, putBack := sealBesideACopy(t, 3, copyWithItsTimes)
	require.Len(t, blocksIn(root), 1)
	putBack()
	awaitSealed(t, c.Nodes[0])
	require.Len(t, blocksIn(root), 2)
	require.Equal(t, 20, pointsIn(t, c.Nodes[0], "a", "m[5d]"))
}

func TestAClusterGoesOnWithACopyOfItsBucketOnceItsOperatorSaysSo(t *testing.T) {
	t.Parallel()
	c, root, _ := sealBesideACopy(t, 1, copyWithItsTimes)
	n := c.Nodes[0]
	former := savedCatalog(t, n).BucketIdentity
	require.Equal(t, http.StatusOK, call("PUT", n.URL+"/admin/bucket", `{"url": "file://`+root+`"}`).status)
	awaitSealed(t, n)
	require.Len(t, blocksIn(root), 2)
	eventually(t, func(ct *assert.CollectT) {
		require.NotContains(ct, []string{"", former}, savedCatalog(t, n).BucketIdentity)
	})
}

// Hard links stand for a clone of the whole volume, whose files keep their times of birth.
func TestNothingIsSealedIntoACloneOfTheBucketsVolume(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "V300", "it has sealed into the clone") {
		return
	}
	_, root, _ := sealBesideACopy(t, 1, os.Link)
	require.Len(t, blocksIn(root), 1, "it has sealed into the clone")
}
