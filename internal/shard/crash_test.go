package shard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// A buggyDisk stands in for a bug. While buggy is set, it panics when a file is written to.
type buggyDisk struct {
	vfs.FS
	buggy bool
}

func (d *buggyDisk) Create(name string) (vfs.File, error) {
	f, err := d.FS.Create(name)
	return buggyFile{f, d}, err
}

type buggyFile struct {
	vfs.File
	disk *buggyDisk
}

func (f buggyFile) Write(p []byte) (int, error) {
	if f.disk.buggy {
		panic("a bug")
	}
	return f.File.Write(p)
}

func TestASnapshotSealOrMergeThatPanicsNamesTheTenantAndKeepsThePoints(t *testing.T) {
	const start, series = 1_700_000_000_000, 2000
	disk := &buggyDisk{FS: vfstest.NewMemory()}
	blocks, dir := newBlockStore(t, disk, nil)
	guard := crashguard.New(crashguard.Config{Clock: clock.System(), Logger: slog.New(slog.DiscardHandler)})
	store := New(Config{Blocks: blocks, Guard: guard})
	sh := openShard(t, store, 0, dir, nil)
	// There is more than a file's buffer holds, so the disk is written to in the middle of the tenant's data.
	for i := range series {
		s := point("acme", start, 0, "n", fmt.Sprint(i), "noise", fmt.Sprint(rand.Perm(200)))
		for at := range int64(100) {
			s.Points = append(s.Points, model.Point{T: start + 1 + at, V: rand.Float64()})
		}
		sh.Append("acme", Origin{At: start}, []model.Series{s})
	}
	want, err := query(t, store, everything("acme"))
	require.NoError(t, err)
	require.Len(t, want, series)
	crashes := func(kind string, work func() error) {
		disk.buggy = true
		crash, ok := errors.AsType[*crashguard.Error](work())
		disk.buggy = false
		require.True(t, ok, kind)
		require.Equal(t, []string{kind, "acme"}, []string{crash.Work.Kind, crash.Work.Tenant})
		got, err := query(t, store, everything("acme"))
		require.NoError(t, err)
		require.Equal(t, want, got)
	}

	crashes("snapshot", func() error { _, _, err := sh.Capture()(); return err })
	left, err := dir.List(".")
	require.NoError(t, err)
	require.Empty(t, left)
	snapshotNow(t, sh)

	sh.Cut(1)
	crashes("seal", func() error {
		_, err := sh.Compact(t.Context(), start, func(context.Context, []byte) error { return errors.New("nothing may be proposed") })
		return err
	})
	settleBlocks(t, sh, start)
	require.NotEmpty(t, sh.served.Blocks)

	crashes("merge", func() error {
		c, _ := sh.newCompaction(t.Context(), start, nil)
		_, err := c.rebuild(sh.served.Blocks)
		return err
	})
}

// With the lock still held, the partition's log could never be applied again, and nothing would say why.
func TestASealThatPanicsWhileItListsSeriesReleasesTheShard(t *testing.T) {
	const start = 1_700_000_000_000
	blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
	guard := crashguard.New(crashguard.Config{Clock: clock.System(), Logger: slog.New(slog.DiscardHandler)})
	sh := openShard(t, New(Config{Blocks: blocks, Guard: guard}), 0, dir, nil)
	sh.Append("acme", Origin{At: start}, []model.Series{point("acme", start, 0, "n", "1")})
	sh.Cut(1)

	table := sh.table
	sh.table = nil
	_, err := sh.Compact(t.Context(), start, nil)
	sh.table = table
	require.ErrorAs(t, err, new(*crashguard.Error))
	if !sh.mu.TryLock() {
		sh.mu.RUnlock()
		t.Fatal("the shard is still locked")
	}
	sh.mu.Unlock()
	settleBlocks(t, sh, start)
	require.NotEmpty(t, sh.served.Blocks)
}
