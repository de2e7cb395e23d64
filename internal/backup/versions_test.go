package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// The former leader's request is made last here, so by the clock it is the later one, as when its clock is ahead.
func TestAFormerLeadersLatePutSetsNothingBackWhateverItsClock(t *testing.T) {
	for name, before := range map[string]uint64{"in one life of the log": 5, "after the log has gone back": 500} {
		t.Run(name, func(t *testing.T) {
			record := catalogRecord("cluster")
			save := func(b bucket.Bucket, text string, position uint64) {
				require.NoError(t, record.write(t.Context(), b, []byte(text), position, release.VersionedRecords))
			}
			disk := vfstest.NewMemory()
			stored := bucket.InFolder(disk)
			save(stored, "first", before)
			onItsWay := bucket.InFolder(disk.Crash(nil))
			save(stored, "newer", 20)
			save(stored, "newer", 20)
			save(onItsWay, "older", 10)

			late, err := record.numbers(t.Context(), onItsWay)
			require.NoError(t, err)
			require.Len(t, late, 1)
			require.NoError(t, bucket.WriteRecord(t.Context(), stored, record.versionName(late[0]), []byte("older")))
			require.NoError(t, bucket.WriteRecord(t.Context(), stored, record.name, []byte("older")))
			got, err := record.read(t.Context(), stored)
			require.NoError(t, err)
			require.Equal(t, "newer", string(got))
		})
	}
}

// The request of a leader at position 510 is carried out after the cluster has been recovered to position 5.
func TestAPutFromBeforeARecoverySetsNothingBack(t *testing.T) {
	if knownbug.Open(t, "D20", "the save from before the recovery is on top") {
		return
	}
	record, stored := catalogRecord("cluster"), bucket.InFolder(vfstest.NewMemory())
	require.NoError(t, record.write(t.Context(), stored, []byte("first"), 500, release.VersionedRecords))
	require.NoError(t, record.write(t.Context(), stored, []byte("recovered"), 5, release.VersionedRecords))
	require.NoError(t, bucket.WriteRecord(t.Context(), stored, record.versionName(510), []byte("late")))
	got, err := record.read(t.Context(), stored)
	require.NoError(t, err)
	require.Equal(t, "recovered", string(got), "the save from before the recovery is on top")
}
