package datadir

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/vfs"
)

var errCrashed = errors.New("the process has crashed")

// A crashingFS lets so many steps change the folder, and fails all later ones.
type crashingFS struct {
	vfs.FS
	steps int
}

func (c *crashingFS) step(do func() error) error {
	if c.steps--; c.steps < 0 {
		return errCrashed
	}
	return do()
}

func (c *crashingFS) MkdirAll(dir string) error {
	return c.step(func() error { return c.FS.MkdirAll(dir) })
}

func (c *crashingFS) SyncDir(dir string) error {
	return c.step(func() error { return c.FS.SyncDir(dir) })
}

func (c *crashingFS) Rename(from, to string) error {
	return c.step(func() error { return c.FS.Rename(from, to) })
}

// A node that still has its logs after a crash is displaced again, and so calls Keep again.
func TestEachKeptDiskIsAWholeDataFolderWhereverTheMoveCrashes(t *testing.T) {
	d := Dir{vfs.OS(t.TempDir())}
	for steps, crashed := 0, errCrashed; crashed != nil; steps++ {
		id, err := d.Identity()
		require.NoError(t, err)
		_, err = d.Logs()
		require.NoError(t, err)
		mine := catalog.Snapshot{Version: uint64(steps)}
		require.NoError(t, d.SaveCatalog(mine))

		if _, crashed = (Dir{&crashingFS{FS: d.FS, steps: steps}}).Keep(mine); d.HasLogs() {
			require.ErrorIs(t, crashed, errCrashed)
			_, err = d.Keep(mine)
			require.NoError(t, err)
		}
		require.NoError(t, d.Purge(func(rpc.NodeID) bool { return false }))
		require.Equal(t, steps+1, d.Kept())
		kept := d.within(fmt.Sprint("kept/", steps+1))
		keptID, err := kept.Identity()
		require.NoError(t, err)
		require.Equal(t, id, keptID)
		for _, folder := range []Dir{kept, d} {
			saved, err := folder.Catalog()
			require.NoError(t, err)
			require.Equal(t, mine.Version, saved.Version)
		}
	}
}

func TestAFolderThatAnEarlierReleaseStoppedServingStaysStopped(t *testing.T) {
	d := Dir{vfs.OS(t.TempDir())}
	require.NoError(t, d.FS.MkdirAll(nodeDir))
	require.NoError(t, d.save("node/displaced", map[string]string{"address": "a:9500", "witness": "b:9500"}))
	address, err := d.DisplacedFrom()
	require.NoError(t, err)
	require.Equal(t, "a:9500", address)
}
