package vfs_test

import (
	"io/fs"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

func read(t *testing.T, fsys vfs.FS, name string) string {
	t.Helper()
	data, err := vfs.ReadFile(fsys, name)
	require.NoError(t, err)
	return string(data)
}

func TestEveryFSBehavesAlike(t *testing.T) {
	for name, fsys := range map[string]vfs.FS{
		"os":     vfs.OS(t.TempDir() + "/new"),
		"memory": vfstest.NewMemory(),
		"sub":    vfs.Sub(vfs.NewFaulty(vfstest.NewMemory()), "x/y"),
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, fsys.MkdirAll("a/b"))
			require.NoError(t, vfs.WriteAtomic(fsys, "a/f", []byte("first")))
			require.NoError(t, fsys.Link("a/f", "a/b/link"))
			require.NoError(t, vfs.WriteFile(fsys, "a/f", []byte("second")))
			require.Equal(t, "first", read(t, fsys, "a/b/link"))

			require.NoError(t, fsys.Truncate("a/f", 3))
			require.NoError(t, fsys.Rename("a/f", "a/g"))
			require.Equal(t, "sec", read(t, fsys, "a/g"))
			names, err := fsys.List("a")
			require.NoError(t, err)
			require.Equal(t, []string{"b", "g"}, names)
			free, err := fsys.Free()
			require.NoError(t, err)
			require.Positive(t, free)

			require.NoError(t, fsys.Remove("a/g"))
			require.ErrorIs(t, fsys.Remove("a/g"), fs.ErrNotExist)
			require.NoError(t, fsys.RemoveAll("a"))
			require.NoError(t, fsys.RemoveAll("a"))
			_, err = fsys.Open("a/b/link")
			require.ErrorIs(t, err, fs.ErrNotExist)
			_, err = fsys.Create("a/f")
			require.ErrorIs(t, err, fs.ErrNotExist)
		})
	}
}

func TestACrashKeepsWhatIsSyncedAndSomeOfTheRest(t *testing.T) {
	m := vfstest.NewMemory()
	require.NoError(t, m.MkdirAll("gone/deep"))
	require.NoError(t, m.RemoveAll("gone"))
	require.NoError(t, m.MkdirAll("gone/deep"))
	f, err := m.Create("gone/deep/f")
	require.NoError(t, err)
	_, _ = f.Write([]byte("safe"))
	require.NoError(t, f.Sync())
	require.NoError(t, m.SyncDir("gone/deep"))
	_, _ = f.Write([]byte("ab"))
	require.NoError(t, vfs.WriteFile(m, "unnamed", nil))

	require.Equal(t, "safe", read(t, m.Crash(nil), "gone/deep/f"))
	contents := map[string]bool{}
	named := map[bool]bool{}
	rng := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		after := m.Crash(rng)
		_, err := after.Open("unnamed")
		contents[read(t, after, "gone/deep/f")], named[err == nil] = true, true
	}
	require.Len(t, named, 2)
	require.Equal(t, map[string]bool{
		"safe": true, "safea": true, "safeab": true, "safe\x00": true, "safe\x00b": true, "safea\x00": true, "safe\x00\x00": true,
	}, contents)
}

func TestAFailedAtomicWriteLeavesTheOldFileAndNothingElse(t *testing.T) {
	m := vfstest.NewMemory()
	require.NoError(t, vfs.WriteAtomic(m, "f", []byte("old")))
	m.SetFree(2)
	require.True(t, vfs.IsFull(vfs.WriteAtomic(m, "f", []byte("new"))))
	require.Equal(t, "old", read(t, m.Crash(nil), "f"))
	names, _ := m.List(".")
	require.Equal(t, []string{"f"}, names)
}

func TestFaultsLastAsLongAsAsked(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := vfs.NewFaulty(vfstest.NewMemory())
		write := func() (time.Duration, error) {
			began := time.Now()
			err := vfs.WriteFile(f, "f", []byte("x"))
			return time.Since(began), err
		}
		f.Stall(time.Second)
		f.Slow(time.Second, 2*time.Second)
		took, err := write()
		require.NoError(t, err)
		require.Equal(t, 2*time.Second, took)

		f.Fill(time.Second)
		f.FailSync(2 * time.Second)
		_, err = write()
		require.True(t, vfs.IsFull(err))
		time.Sleep(time.Second)
		_, err = write()
		require.ErrorIs(t, err, syscall.EIO)
		time.Sleep(time.Second)
		took, err = write()
		require.NoError(t, err)
		require.Zero(t, took)
	})
}
