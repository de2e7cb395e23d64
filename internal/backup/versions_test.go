package backup

import (
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// A savedRecord is a record in a bucket of its own.
type savedRecord struct {
	t      *testing.T
	bucket bucket.Bucket
	disk   *vfstest.Memory
}

func newSavedRecord(t *testing.T) savedRecord {
	disk := vfstest.NewMemory()
	return savedRecord{t, bucket.InFolder(disk), disk}
}

func (r savedRecord) prepare() preparedSave {
	next, err := catalogRecord("cluster").prepare(r.t.Context(), r.bucket)
	require.NoError(r.t, err)
	return next
}

func (r savedRecord) save(text string, life, position uint64) {
	require.NoError(r.t, r.prepare().write(r.t.Context(), []byte(text), life, position))
}

// saveLate makes a save whose two requests the bucket carries out only when the result is called.
func (r savedRecord) saveLate(text string, life, position uint64) (arrive func()) {
	record := catalogRecord("cluster")
	onItsWay := savedRecord{t: r.t, bucket: bucket.InFolder(r.disk.Crash(nil))}
	onItsWay.save(text, life, position)
	late, err := record.ranks(r.t.Context(), onItsWay.bucket)
	require.NoError(r.t, err)
	require.Len(r.t, late, 1)
	return func() {
		require.NoError(r.t, bucket.WriteRecord(r.t.Context(), r.bucket, record.versionName(late[0]), []byte(text)))
		require.NoError(r.t, bucket.WriteRecord(r.t.Context(), r.bucket, record.name, []byte(text)))
	}
}

func (r savedRecord) read() string {
	got, err := catalogRecord("cluster").read(r.t.Context(), r.bucket)
	require.NoError(r.t, err)
	return string(got)
}

func TestAFormerLeadersLatePutSetsNothingBackWhateverItsClock(t *testing.T) {
	for name, before := range map[string]uint64{"in one life of the log": 5, "after the log has gone back": 500} {
		t.Run(name, func(t *testing.T) {
			r := newSavedRecord(t)
			r.save("first", 0, before)
			earlier := savedRecord{t: t, bucket: r.bucket, disk: r.disk.Crash(nil)}
			r.save("newer", 0, 20)
			r.save("newer", 0, 20)
			// The former leader's request is made last here, so by the clock it is the later one, as when its clock is ahead.
			earlier.saveLate("older", 0, 10)()
			require.Equal(t, "newer", r.read())
		})
	}
}

// The request of a leader at position 510 is carried out after the cluster has been recovered to an earlier one.
func TestAPutFromBeforeARecoverySetsNothingBack(t *testing.T) {
	for name, c := range map[string]struct {
		firstLife, firstPosition, after uint64
	}{
		"to before the last save":          {0, 500, 5},
		"to after the last save":           {0, 500, 505},
		"of a log that had just gone back": {0, 900, 5},
		"of a disk from an earlier life":   {3, 500, 5},
	} {
		t.Run(name, func(t *testing.T) {
			r := newSavedRecord(t)
			r.save("first", c.firstLife, c.firstPosition)
			arrive := r.saveLate("late", 0, 510)
			r.save("recovered", 1, c.after)
			arrive()
			require.Equal(t, "recovered", r.read(), "the save from before the recovery is on top")
		})
	}
}

func TestALeaderThatWasPausedDuringASaveSetsNothingBack(t *testing.T) {
	r := newSavedRecord(t)
	r.save("first", 0, 5)
	paused := r.prepare()
	r.save("newer", 0, 20)
	require.NoError(t, paused.write(t.Context(), []byte("older"), 0, 10))
	require.Equal(t, "newer", r.read())
}

// A cluster that starts twice from the same old disks can lose two different catalogs of one version.
func TestAKeptCatalogIsNotReplacedByAnotherOfItsVersion(t *testing.T) {
	r := newSavedRecord(t)
	kept := map[string]string{}
	for _, text := range []string{"first", "second", "second"} {
		name, err := catalogRecord("cluster").keep(t.Context(), r.bucket, []byte(text), 7)
		require.NoError(t, err)
		kept[text] = path.Base(name)
	}
	for text, name := range kept {
		got, err := catalogRecord(name).read(t.Context(), r.bucket)
		require.NoError(t, err)
		require.Equal(t, text, string(got))
	}
	names, err := r.bucket.List(t.Context(), catalogsFolder)
	require.NoError(t, err)
	require.Len(t, names, 2, "a save that is tried again keeps no further copy")
}

func TestASaveRanksAboveOneOfAnEarlierReleaseThatHasNoEra(t *testing.T) {
	r := newSavedRecord(t)
	old := catalogRecord("cluster").versionName(rank{position: 500})
	putOld := func() { require.NoError(t, bucket.WriteRecord(t.Context(), r.bucket, old, []byte("old"))) }
	putOld()
	require.Equal(t, "old", r.read())
	r.save("recovered", 1, 5)
	putOld()
	require.Equal(t, "recovered", r.read())
}
