package snapshot_test

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/multiraft/quorum"
	"github.com/harborlight/tidemark/internal/multiraft/snapshot"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// folderWith commits a snapshot of files given as name, contents, name, ...
func folderWith(t testing.TB, files ...string) (*vfstest.Memory, snapshot.Folder, snapshot.Manifest) {
	memory := vfstest.NewMemory()
	folder := snapshot.Folder{FS: memory, Path: "g"}
	require.NoError(t, folder.Dir(0).MkdirAll("."))
	var names []string
	for i := 0; i < len(files); i += 2 {
		require.NoError(t, vfs.WriteFile(folder.Dir(0), files[i], []byte(files[i+1])))
		names = append(names, files[i])
	}
	m := snapshot.Manifest{Index: 9, Term: 2, Members: quorum.Members{Index: 1, Voters: []rpc.NodeID{1, 2}}, State: []byte("state")}
	var err error
	m.Files, err = folder.Describe(0, names, nil)
	require.NoError(t, err)
	require.NoError(t, folder.Commit(m))
	memory = memory.Crash(nil)
	folder.FS = memory
	read, err := folder.Read()
	require.NoError(t, err)
	require.Equal(t, m, read)
	return memory, folder, m
}

// transfer moves what a download asks for, a byte at a time, and returns the files that it asked for.
func transfer(t *testing.T, d *snapshot.Download, from snapshot.Folder, m snapshot.Manifest) (fetched []string, err error) {
	for i, offset, more := d.Next(); more && err == nil; i, offset, more = d.Next() {
		if offset == 0 {
			fetched = append(fetched, m.Files[i].Name)
		}
		piece := make([]byte, min(1, m.Files[i].Size))
		require.NoError(t, from.ReadAt(m.Generation, m.Files[i].Name, piece, offset))
		err = d.Write(piece)
	}
	return fetched, err
}

func TestADownloadFetchesOnlyWhatIsNotHereIntact(t *testing.T) {
	_, source, m := folderWith(t, "same", "aaa", "namesake", "bbb", "rotten", "ccc", "new", "ddd", "empty", "")
	memory, target, _ := folderWith(t, "same", "aaa", "namesake", "BBB", "rotten", "ccc", "old", "eee")
	require.NoError(t, memory.Corrupt("g/0/rotten", 1))

	d, err := target.Download(m, 0)
	require.NoError(t, err)
	fetched, err := transfer(t, d, source, m)
	require.NoError(t, err)
	require.Equal(t, []string{"namesake", "rotten", "new", "empty"}, fetched)
	own, _ := vfs.ReadFile(memory, "g/0/namesake")
	require.Equal(t, "BBB", string(own), "the files in use must not change")

	d, err = target.Download(m, 0)
	require.NoError(t, err)
	require.Equal(t, len(m.Files), d.Reused, "a second attempt starts where the first ended")
	require.NoError(t, target.Commit(d.Manifest))

	target.FS = memory.Crash(nil)
	installed, err := target.Read()
	require.NoError(t, err)
	require.NoError(t, target.Prepare(installed))
	require.NoError(t, target.Verify(installed))
	names, _ := target.FS.List("g")
	require.Equal(t, []string{"1", "manifest"}, names)
}

func TestADownloadDoesNotReadTheFilesThatItTrusts(t *testing.T) {
	_, source, m := folderWith(t, "same", "aaa", "gone", "bbb", "namesake", "ccc")
	memory, target, own := folderWith(t, "same", "aaa", "gone", "bbb", "namesake", "CCC")
	require.NoError(t, memory.Corrupt("g/0/same", 1), "reading it would show this")
	require.NoError(t, memory.Remove("g/0/gone"))

	d, err := target.Download(m, 0, own.Files...)
	require.NoError(t, err)
	fetched, err := transfer(t, d, source, m)
	require.NoError(t, err)
	require.Equal(t, []string{"gone", "namesake"}, fetched)
}

func TestASnapshotThatHasBeenOpenedSurvivesAPowerCut(t *testing.T) {
	memory, folder, m := folderWith(t)
	m.Index++
	require.NoError(t, vfs.WriteFile(memory, "g/manifest.tmp", m.Encode()))
	require.NoError(t, memory.Rename("g/manifest.tmp", "g/manifest"))

	require.NoError(t, folder.Prepare(m))
	folder.FS = memory.Crash(nil)
	after, err := folder.Read()
	require.NoError(t, err)
	require.Equal(t, m.Index, after.Index)
}

func TestDamageIsFoundAtBothEnds(t *testing.T) {
	memory, source, m := folderWith(t, "f", "aaa")
	require.NoError(t, memory.Corrupt("g/0/f", 0))
	_, target, _ := folderWith(t)
	d, err := target.Download(m, 0)
	require.NoError(t, err)
	_, err = transfer(t, d, source, m)
	require.ErrorIs(t, err, snapshot.ErrDamaged)
	require.ErrorIs(t, source.Verify(m), snapshot.ErrDamaged)

	require.NoError(t, memory.Remove("g/0/f"))
	require.ErrorIs(t, source.Prepare(m), snapshot.ErrDamaged)
	require.NoError(t, memory.Corrupt("g/manifest", 5))
	_, err = source.Read()
	require.ErrorIs(t, err, snapshot.ErrDamaged)
}

func TestAManifestCannotNameAFileOutsideItsFolder(t *testing.T) {
	for _, name := range []string{"../x", "/x", "a/b", ".", "..", ""} {
		_, err := snapshot.Decode(snapshot.Manifest{Files: []snapshot.File{{Name: name}}}.Encode())
		require.Error(t, err, name)
	}
}

func TestAManifestOfVersion1IsRefusedButNotTakenForDamage(t *testing.T) {
	old, err := hex.DecodeString("5443500109020000000000057374617465afa5b2b618ccfd90")
	require.NoError(t, err)
	_, err = snapshot.Decode(old)
	require.ErrorIs(t, err, codec.ErrVersion)
	require.NotErrorIs(t, err, snapshot.ErrDamaged)
}

func TestAManifestWithMoreFilesThanItCouldDescribeIsRefusedBeforeTheyAreDecoded(t *testing.T) {
	empty := snapshot.Manifest{}.Encode()
	hostile := append(empty[:len(empty)-8], bytes.Repeat([]byte{7<<3 | 2, 0}, 10_000)...)
	hostile = binary.LittleEndian.AppendUint64(hostile, xxh3.Hash(hostile))
	allocations := testing.AllocsPerRun(1, func() {
		_, err := snapshot.Decode(hostile)
		require.ErrorIs(t, err, codec.ErrMalformed)
	})
	require.Less(t, allocations, 1000.0)
}

func FuzzDecode(f *testing.F) {
	_, _, m := folderWith(f, "f", "aaa")
	encoded := m.Encode()
	f.Add(encoded[:len(encoded)-8])
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = snapshot.Decode(body)
		if m, err := snapshot.Decode(binary.LittleEndian.AppendUint64(body[:len(body):len(body)], xxh3.Hash(body))); err == nil {
			again, err := snapshot.Decode(m.Encode())
			require.NoError(t, err)
			require.Equal(t, m, again)
		}
	})
}

func TestADownloadDoesNotKeepAFileWhoseSyncFailed(t *testing.T) {
	_, source, m := folderWith(t, "points", "aaa")
	memory, target, _ := folderWith(t)
	memory.FailNextSync(syscall.ENOSPC) // A thinly provisioned device gives this, and unlike EIO it does not stop the node.

	d, err := target.Download(m, 0)
	require.NoError(t, err)
	_, err = transfer(t, d, source, m)
	require.ErrorIs(t, err, syscall.ENOSPC)

	d, err = target.Download(m, 0)
	require.NoError(t, err)
	_, err = transfer(t, d, source, m)
	require.NoError(t, err)
	require.NoError(t, target.Commit(d.Manifest))
	require.NoError(t, snapshot.Folder{FS: memory.Crash(nil), Path: target.Path}.Verify(d.Manifest))
}
