package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// Four of the six disks fill up, so most groups have no majority that can write.
func TestTheAnswersThatWaitForAFullDiskAreBounded(t *testing.T) {
	var disks []*vfstest.Memory
	c := newLockstepOn(t, benchGroups, func() vfs.FS {
		disks = append(disks, vfstest.NewMemory())
		return disks[len(disks)-1]
	})
	for _, disk := range disks[:4] {
		disk.SetFree(0)
	}
	c.commitRound(1, []byte("entry"))
	most := 0
	c.run(time.Minute, func(node int) time.Duration {
		if w := &c.nodes[node].wal; w.writing != nil {
			most = max(most, len(w.writing.held), len(w.filling.held))
		}
		return 0
	})
	require.InDelta(t, leastThinned, most, leastThinned/4)

	for _, disk := range disks {
		disk.SetFree(1 << 40)
	}
	c.run(time.Minute, func(int) time.Duration { return 0 })
	require.Equal(t, benchGroups, c.commitRound(1, []byte("entry")))
}
