package wal_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/multiraft/wal"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// opened is a log, with the records that opening it found.
type opened struct {
	*wal.Log
	wal.Recovery
	records []string
	refs    []wal.Ref
	started bool
}

func open(fsys vfs.FS) (*opened, error) {
	o := &opened{}
	var err error
	o.Log, o.Recovery, err = wal.Open(fsys, func(_ wal.Offset, ref wal.Ref, record []byte) error {
		o.records, o.refs = append(o.records, string(record)), append(o.refs, ref)
		return nil
	})
	return o, err
}

func mustOpen(t testing.TB, fsys vfs.FS) *opened {
	o, err := open(fsys)
	require.NoError(t, err)
	return o
}

func (o *opened) batch(records ...string) *wal.Batch {
	b := wal.NewBatch(o.End, nil)
	if !o.started {
		b.OpenSegment()
	}
	for _, record := range records {
		o.refs = append(o.refs, b.Add(func(dst []byte) []byte { return append(dst, record...) }))
	}
	o.End, o.started = b.End(), true
	return b
}

// sample writes two segments, of two batches each.
func sample(t testing.TB) (*vfstest.Memory, *opened, []string) {
	m := vfstest.NewMemory()
	o := mustOpen(t, m)
	require.NoError(t, o.Write(o.batch("a", "b")))
	require.NoError(t, o.Write(o.batch("c")))
	o.started = false
	require.NoError(t, o.Write(o.batch("d")))
	require.NoError(t, o.Write(o.batch("e", "f")))
	names, _ := m.List(".")
	return m, o, names
}

const lastBatchBytes = 12 + 2*(8+1)

func TestRecordsComeBackAfterAPowerCut(t *testing.T) {
	m, written, _ := sample(t)
	o := mustOpen(t, m.Crash(nil))
	require.Equal(t, []string{"a", "b", "c", "d", "e", "f"}, o.records)
	require.Equal(t, written.refs, o.refs)
	require.Equal(t, wal.Recovery{End: written.End}, o.Recovery)
	for i, ref := range o.refs {
		record, err := o.Read(ref)
		require.NoError(t, err)
		require.Equal(t, o.records[i], string(record))
	}
}

func TestATornBatchIsDroppedWholeAndTheLogGoesOn(t *testing.T) {
	m, _, names := sample(t)
	size, _ := vfs.Size(m, names[1])
	for cut := int64(1); cut <= size; cut++ {
		torn, want := m.Crash(nil), []string{"a", "b", "c", "d", "g"}
		require.NoError(t, torn.Truncate(names[1], size-cut))
		if cut > lastBatchBytes {
			want = []string{"a", "b", "c", "g"}
		}
		o := mustOpen(t, torn)
		require.NoError(t, o.Write(o.batch("g")))
		require.Equal(t, want, mustOpen(t, torn.Crash(nil)).records)
	}
}

func TestEveryFlippedByteIsFound(t *testing.T) {
	m, _, names := sample(t)
	for i, name := range names {
		size, _ := vfs.Size(m, name)
		for at := range size {
			damaged := m.Crash(nil)
			require.NoError(t, damaged.Corrupt(name, at))
			if o, err := open(damaged); i == 1 && at >= size-lastBatchBytes {
				require.NoError(t, err)
				require.EqualValues(t, lastBatchBytes, o.Torn)
			} else {
				require.ErrorIs(t, err, wal.ErrDamaged, "%s at %d", name, at)
			}
		}
	}
}

func TestAMissingSegmentIsDamage(t *testing.T) {
	m, o, names := sample(t)
	o.started = false
	require.NoError(t, o.Write(o.batch("g")))
	require.NoError(t, m.Remove(names[1]))
	_, err := open(m)
	require.ErrorIs(t, err, wal.ErrDamaged)
}

func TestReadFindsDamageAndTrimmedRecords(t *testing.T) {
	m, o, names := sample(t)
	require.NoError(t, m.Corrupt(names[0], int64(o.refs[0].At)+8))
	_, err := o.Read(o.refs[0])
	require.ErrorIs(t, err, wal.ErrDamaged)

	require.NoError(t, o.Trim(o.End))
	_, err = o.Read(o.refs[1])
	require.ErrorIs(t, err, wal.ErrTrimmed)
	require.Equal(t, []string{"d", "e", "f"}, mustOpen(t, m.Crash(nil)).records)
}

func TestABatchThatFoundNoRoomCanBeWrittenAgain(t *testing.T) {
	m := vfstest.NewMemory()
	o := mustOpen(t, m)
	b := o.batch("a long record")
	m.SetFree(15)
	require.ErrorIs(t, o.Write(b), wal.ErrNoRoom)
	m.SetFree(100)
	require.NoError(t, o.Write(b))
	require.Equal(t, []string{"a long record"}, mustOpen(t, m.Crash(nil)).records)
}

func TestAFailedSyncARestartAndAPowerCutLeaveNoHole(t *testing.T) {
	for _, opensSegment := range []bool{false, true} {
		m, o, _ := sample(t)
		o.started = !opensSegment
		m.FailNextSync(syscall.EIO)
		require.ErrorIs(t, o.Write(o.batch("in", "doubt")), syscall.EIO)

		o = mustOpen(t, m)
		require.NoError(t, o.Write(o.batch("g")))
		require.Equal(t, append(o.records, "g"), mustOpen(t, m.Crash(nil)).records)
	}
}

func FuzzOpen(f *testing.F) {
	m, _, names := sample(f)
	segment, _ := vfs.ReadFile(m, names[0])
	f.Add(segment)
	f.Fuzz(func(t *testing.T, segment []byte) {
		m := vfstest.NewMemory()
		require.NoError(t, vfs.WriteFile(m, names[0], segment))
		if o, err := open(m); err == nil {
			again := mustOpen(t, m)
			require.Equal(t, o.records, again.records)
			require.Zero(t, again.Torn)
		}
	})
}
