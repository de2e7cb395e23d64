//go:build slow

package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The retention is 108 s, and a stop of over one does not count against it. By the date, the old points have expired.
func TestAfterALongStopTheToolsGoByWhatTheClusterServes(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	source := start(t, 1, "--bucket", "file://"+root, "--block-duration", "1s").Nodes[0]
	for _, id := range []string{"a", "b"} {
		team{t, source.URL, id}.must("PUT", "/admin/tenants/"+id, `{"retention_days": 0.00125}`)
	}
	writeHosts(t, source, "a", "old", 100, time.Now().Add(-15*time.Second))
	awaitSealed(t, source)
	source.Stop()
	time.Sleep(95 * time.Second)
	require.NoError(t, source.Restart(patiently(t)))

	blocks, whole, single := t.TempDir(), t.TempDir(), t.TempDir()
	sh := shell{node: source, dir: t.TempDir()}
	sh.run(t, "export --tenant a "+blocks, 0, "Copied 100 points")
	sh.run(t, "import --tenant b "+blocks, 0, "Copied 100 points")
	sh.run(t, "backup "+whole, 0)
	sh.run(t, "backup --tenant a "+single, 0)
	require.Equal(t, 100, pointsIn(t, source, "a", "old[1h]"))
	team{t, source.URL, "later"}.must("PUT", "/admin/tenants/later", `{}`)
	awaitObject(t, root+"/catalogs/*", `"later":`)
	source.Stop()

	for _, from := range []string{whole, single, "--from-bucket file://" + root} {
		shell{node: start(t, 1).Nodes[0]}.run(t, "restore "+from, 3, "100 points of tenant a", "retention_days")
	}
}
