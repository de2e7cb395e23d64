package server

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/cluster/bootstrap"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
	"github.com/harborlight/tidemark/internal/server/datadir"
	"github.com/harborlight/tidemark/internal/vfs"
)

// hang puts a named pipe in a file's place. Without a writer that hangs whoever opens it, as a file server that has gone away does.
// The function that it returns lets the reader go, and removes the pipe.
func hang(t *testing.T, file string) (end func()) {
	require.NoError(t, os.Remove(file))
	require.NoError(t, syscall.Mkfifo(file, 0o600))
	end = sync.OnceFunc(func() {
		writer, err := os.OpenFile(file, os.O_RDWR, 0)
		require.NoError(t, err)
		require.NoError(t, os.Remove(file))
		require.NoError(t, writer.Close())
	})
	t.Cleanup(end)
	return end
}

func TestALoneNodeStopsThoughItsPeersFileHangs(t *testing.T) {
	n := emptiedFounder(t)
	n.lone.taken.Store(true)
	hang(t, leavePeersFile(t, n.cfg.Data, 1, 1, 2).PeersFile())

	ctx, stop := context.WithCancel(t.Context())
	stop()
	ended := make(chan error, 1)
	go func() { ended <- n.watchForRestoredMemory(ctx) }()
	select {
	case err := <-ended:
		require.NoError(t, err)
	case <-time.After(time.Minute):
		require.Fail(t, "the node does not stop")
	}
}

// knownNote is the note of lone writes that the cluster of writingAlone knows.
const knownNote = 5

// writingAlone returns node 1 as it runs alone and has taken writes. Its catalog has no log, so it takes no notes.
func writingAlone(t *testing.T) *node {
	n := emptiedFounder(t)
	s := n.catalog.Snapshot()
	var err error
	n.catalog, err = catalog.New(catalog.Config{Network: rpctest.New(t, 1)[0]}, s)
	require.NoError(t, err)
	n.dir = datadir.Dir{FS: vfs.OS(n.cfg.Data)}
	require.NoError(t, n.dir.FS.MkdirAll("node"))
	require.NoError(t, n.dir.SaveWroteAlone(knownNote))
	n.lone.mark.Store(readPeers(n.cfg.Data, n.self.Peer).mark)
	require.NoError(t, n.dir.SaveStateMark(n.lone.mark.Load()))
	n.lone.taken.Store(true)
	return n
}

// noteAtAWrite returns the note that the disk has once a write may go ahead.
func noteAtAWrite(t *testing.T, n *node) int64 {
	require.NoError(t, n.recordLoneWrite())
	note, err := n.dir.WroteAlone()
	require.NoError(t, err)
	return note
}

func TestARestoredProcessHasANewNoteBeforeItTakesAWrite(t *testing.T) {
	n := writingAlone(t)
	leavePeersFile(t, n.cfg.Data, 1, 1, 2)
	require.NotEqualValues(t, knownNote, noteAtAWrite(t, n), "the disk would be discarded with this write")
}

func TestAPeersFileThatHangsStopsNoWriteAndLosesNone(t *testing.T) {
	n := writingAlone(t)
	end := hang(t, leavePeersFile(t, n.cfg.Data, 1, 1, 2).PeersFile())
	doubt := noteAtAWrite(t, n)
	require.NotEqualValues(t, knownNote, doubt, "the disk would be discarded with this write")
	require.Equal(t, doubt, noteAtAWrite(t, n))

	end()
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	watcher.Go(func() { _ = n.watchForRestoredMemory(ctx) })
	require.Eventually(t, func() bool {
		note, err := n.dir.WroteAlone()
		return err == nil && note != doubt && !n.lone.doubted.Load()
	}, time.Minute, 10*time.Millisecond, "a copy of this disk would wait for the operator")
}

func TestAProcessWhoseFolderForStateHasGoneHasANewNoteBeforeItTakesAWrite(t *testing.T) {
	file := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(file, nil, 0o600))
	for name, folder := range map[string]string{"an empty mount point": t.TempDir(), "one that cannot be used": file} {
		t.Run(name, func(t *testing.T) {
			n := writingAlone(t)
			t.Setenv("XDG_STATE_HOME", folder)
			require.NotEqualValues(t, knownNote, noteAtAWrite(t, n), "the disk would be discarded with this write")
		})
	}
}

func TestAProcessWhosePeersFileAloneHasGoneHasANewNoteBeforeItTakesAWrite(t *testing.T) {
	n := writingAlone(t)
	require.NoError(t, os.Remove(leavePeersFile(t, n.cfg.Data, 1, 1, 2).PeersFile()))
	require.NotEqualValues(t, knownNote, noteAtAWrite(t, n), "the disk would be discarded with this write")
}

func TestARestoredProcessHasANewNoteIfItsNodeGrewAtAnotherAddress(t *testing.T) {
	n := writingAlone(t)
	leavePeersFile(t, n.cfg.Data, 4, 1, 2)
	require.NotEqualValues(t, knownNote, noteAtAWrite(t, n), "the disk would be discarded with this write")
}

func TestOnlyAPeersFileWithAForgottenMemberVouchesForAMark(t *testing.T) {
	n := writingAlone(t)
	cfg := bootstrap.Config{Saved: new(n.catalog.Snapshot())}
	require.False(t, n.wroteInSightOfState(cfg), "the mark is still in its own file")
	leavePeersFile(t, n.cfg.Data, 4, 1, 2)
	require.True(t, n.wroteInSightOfState(cfg))
	leavePeersFile(t, n.cfg.Data, 4, 2)
	leavePeersFile(t, n.cfg.Data, 1, 3, 3)
	require.False(t, n.wroteInSightOfState(cfg), "a process that is restored at the old address finds its mark, and no member")
}

// The node died as it grew at another address. A process that is restored at the old one finds its mark, and no member.
func TestAMarkThatIsStillInItsOwnFileVouchesForNoDisk(t *testing.T) {
	n := writingAlone(t)
	files, err := filepath.Glob(filepath.Join(os.Getenv("XDG_STATE_HOME"), "tidemark", "mark-*"))
	require.NoError(t, err)
	mark, err := os.ReadFile(files[0])
	require.NoError(t, err)
	leavePeersFile(t, n.cfg.Data, 4, 1, 2)
	require.NoError(t, os.WriteFile(files[0], mark, 0o600))

	require.EqualValues(t, knownNote, noteAtAWrite(t, n))
	cfg := bootstrap.Config{Saved: new(n.catalog.Snapshot())}
	require.False(t, n.wroteInSightOfState(cfg), "the disk would be discarded with that write")

	leavePeersFile(t, n.cfg.Data, 4, 1, 2)
	require.False(t, n.wroteInSightOfState(cfg), "it would be, once the grown node has saved its peers file again")
	require.NoError(t, os.WriteFile(files[0], mark[1:], 0o600))
	require.False(t, n.wroteInSightOfState(cfg), "it would be, while the mark's file cannot be read")
}

// Machines that share a home may all have their data at one path.
func TestANodeLeavesAMarkThatItsDiskDoesNotHave(t *testing.T) {
	n := writingAlone(t)
	require.NoError(t, n.dir.SaveStateMark(n.lone.mark.Load()+1))
	leavePeersFile(t, n.cfg.Data, 4, 1, 2)
	require.EqualValues(t, knownNote, noteAtAWrite(t, n), "a copy of the lone node's disk would wait for the operator")
}

// With another note, a copy of the disk would wait for the operator.
func TestANodeThatHasNeverHadPeersKeepsItsNote(t *testing.T) {
	n := writingAlone(t)
	require.EqualValues(t, knownNote, noteAtAWrite(t, n))

	file := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(file, nil, 0o600))
	t.Setenv("XDG_STATE_HOME", file)
	n.lone.mark.Store(0) // It has never had one.
	require.EqualValues(t, knownNote, noteAtAWrite(t, n), "its folder for state cannot be made")
}
