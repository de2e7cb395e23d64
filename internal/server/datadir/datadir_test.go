package datadir

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

func TestAnIdentityOutlivesACrash(t *testing.T) {
	memory := vfstest.NewMemory()
	first, err := Dir{memory}.Identity()
	require.NoError(t, err)
	again, err := Dir{memory.Crash(nil)}.Identity()
	require.NoError(t, err)
	require.Equal(t, first, again)
}

func TestAnIdentityGoesWithItsLogs(t *testing.T) {
	d := Dir{vfs.OS(t.TempDir())}
	first, err := d.Identity()
	require.NoError(t, err)
	_, err = d.Logs()
	require.NoError(t, err)

	require.NoError(t, d.Discard())
	require.False(t, d.HasLogs())
	next, err := d.Identity()
	require.NoError(t, err)
	require.NotEqual(t, first, next)
}

func TestDiscardedLogsStayWhileTheClusterCountsOnThem(t *testing.T) {
	d := Dir{vfs.OS(t.TempDir())}
	former, err := d.Identity()
	require.NoError(t, err)
	require.NoError(t, d.Discard())

	require.NoError(t, d.Purge(func(id rpc.NodeID) bool { return id == former }))
	require.True(t, d.HasDiscarded())
	require.NoError(t, d.Purge(func(rpc.NodeID) bool { return false }))
	require.False(t, d.HasDiscarded())
}

func TestDamageIsNotMistakenForAnEmptyDisk(t *testing.T) {
	for name, damage := range map[string]func(*vfstest.Memory, string) error{
		"a flipped byte": func(m *vfstest.Memory, file string) error { return m.Corrupt(file, 3) },
		"a lost file":    (*vfstest.Memory).Remove,
	} {
		memory := vfstest.NewMemory()
		d := Dir{memory}
		_, err := d.Identity()
		require.NoError(t, err)
		require.NoError(t, d.SaveCatalog(catalog.InitialSnapshot(catalog.InitialCluster{})))
		_, err = d.Logs()
		require.NoError(t, err)

		require.NoError(t, damage(memory, identityFile))
		require.NoError(t, damage(memory, catalogFile))
		_, err = d.Identity()
		require.ErrorIs(t, err, ErrDamaged, name)
		_, err = d.Catalog()
		require.ErrorIs(t, err, ErrDamaged, name)
	}
}

func TestAFolderServesOneProcess(t *testing.T) {
	path := t.TempDir() + "/new"
	unlock, err := Lock(path)
	require.NoError(t, err)
	_, err = Lock(path)
	require.ErrorContains(t, err, "in use by another process")
	unlock()
	unlock, err = Lock(path)
	require.NoError(t, err)
	unlock()
}

func FuzzFiles(f *testing.F) {
	for _, body := range []string{`{"version": 3}`, `"0000000000000007"`, `["0000000000000007"]`} {
		f.Add(append([]byte{FormatVersion}, body...))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		for _, data := range [][]byte{b, binary.LittleEndian.AppendUint32(slices.Clip(b), codec.Checksum(0, b))} {
			d := Dir{vfstest.NewMemory()}
			require.NoError(t, d.FS.MkdirAll(nodeDir))
			for _, name := range []string{catalogFile, identityFile, lostFile} {
				require.NoError(t, vfs.WriteFile(d.FS, name, data))
			}
			_, _ = d.Catalog()
			_, _ = d.Identity()
			_, _ = d.Lost()
		}
	})
}
