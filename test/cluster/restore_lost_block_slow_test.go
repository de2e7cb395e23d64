//go:build slow

package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARestoreOverALostBlockNamesItAndLoadsTheRest(t *testing.T) {
	t.Parallel()
	c, _, name, lostAt := loseABlock(t)
	sh := shell{node: start(t, 1).Nodes[0], dir: t.TempDir(), env: []string{"HOME=" + t.TempDir()}}
	writeHosts(t, sh.node, "a", "old", 3, lostAt)
	writeHosts(t, sh.node, "c", "other", 4, lostAt)
	sh.run(t, "backup saved", 0)
	sh.run(t, "export blocks --tenant a", 0)

	sh.node = c.Nodes[0]
	sh.run(t, "restore --no-gap saved", 3, name, "give it up")
	require.Equal(t, 4, pointsIn(t, sh.node, "c", "other[7d]"))
	sh.run(t, "import blocks --tenant a", 3, name, "give it up")
	giveUp(t, name, c.Nodes...)
	sh.run(t, "restore --no-gap saved", 0)
	acceptLoss(t, c.Nodes)
	require.Equal(t, 3, pointsIn(t, sh.node, "a", "old[7d]"))
}
