//go:build slow

package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// While the survivor is down, one tenant is resharded twice, one is replaced by a wider one, and two are created with
// other shard sizes than the default.
func TestARecoveryFindsTheSealedPointsOfLayoutsThatItsSurvivorMissed(t *testing.T) {
	t.Parallel()
	for name, hasCatalog := range map[string]bool{"with the catalog in the bucket": true, "with the heads alone": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			root := t.TempDir()
			c := start(t, 3, "--bucket", "file://"+root, "--block-duration", "2s")
			lost, survivor := c.Nodes[:2], c.Nodes[2]
			ids := []string{"resharded", "replaced", "wide", "narrow"}
			points := map[string]int{}
			write := func(n int, id string, at time.Time) {
				writeHosts(t, c.Nodes[n], id, "m", 100, at)
				points[id] += 100
			}
			write(2, "resharded", time.Now())
			writeHosts(t, survivor, "replaced", "m", 100, time.Now())
			awaitSealed(t, c.Nodes...)
			survivor.Stop()

			eventually(t, func(t *assert.CollectT) {
				require.Equal(t, 2, call("DELETE", lost[0].URL+"/admin/tenants/replaced", "").status/100)
			})
			var newest time.Time
			for i, shardSizes := range [][]int{{11, 16}, {12}, {16}, {3}} {
				for _, size := range shardSizes {
					eventually(t, func(t *assert.CollectT) {
						a := call("PUT", lost[0].URL+"/admin/tenants/"+ids[i], fmt.Sprintf(`{"partitions": %d}`, size))
						require.Len(t, decode[tenantStatus](t, a).PartitionIDs, size)
					})
					newest = time.Now().Add(10 * time.Second) // A span begins five seconds ahead.
					write(0, ids[i], newest)
				}
			}
			awaitSealed(t, lost...)
			awaitObject(t, root+"/catalogs/*", `"narrow"`)
			c.Kill()
			if !hasCatalog {
				versions, _ := filepath.Glob(root + "/*/versions/catalogs")
				for _, folder := range append(versions, root+"/catalogs") {
					require.NoError(t, os.RemoveAll(folder))
				}
			}

			recoverWithout(t, lost, c.Nodes[2:], "--repeat-deletions", "all")
			for _, id := range ids {
				assert.Equal(t, points[id], pointsIn(t, survivor, id, "m[1h] offset -1m"), id)
				write(2, id, newest.Add(time.Second))
				assert.Equal(t, points[id], pointsIn(t, survivor, id, "m[1h] offset -1m"), id)
				assert.Contains(t, team{t, survivor.URL, id}.instant(fmt.Sprintf("count(m @ %d)", newest.Unix()+2)), `"100"]`, id)
			}
		})
	}
}
