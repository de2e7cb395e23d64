package usage

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/partition/usage/usagepb"
)

func apply(t *testing.T, s *Store, meter, sequence, generation uint64, deleted map[string]uint64) {
	entry, err := proto.Marshal(&usagepb.Report{
		Id:     &usagepb.ReportID{Meter: meter, Sequence: sequence},
		Counts: []*usagepb.Counts{Counts{Points: 10}.message("a", generation)},
	})
	require.NoError(t, err)
	require.NoError(t, s.Apply(entry, deleted))
}

func TestAReportCountsOnceHoweverLateItIsRepeated(t *testing.T) {
	var s, restored Store
	apply(t, &s, 1, 1, 0, nil)
	apply(t, &s, 1, 1, 0, nil)
	apply(t, &s, 2, 1, 0, nil)
	apply(t, &s, 1, 2, 0, nil)
	require.NoError(t, restored.Restore(s.Snapshot()))
	apply(t, &restored, 1, 1, 0, nil)
	apply(t, &restored, 2, 1, 0, nil)
	require.EqualValues(t, 30, restored.totals["a"].Points)
}

func TestALaterTenantOfTheSameNameStartsFromZero(t *testing.T) {
	var s Store
	apply(t, &s, 1, 1, 0, nil)
	s.DeleteTenant("a")
	deleted := map[string]uint64{"a": 7}
	apply(t, &s, 1, 2, 0, deleted)
	apply(t, &s, 1, 3, 7, deleted)
	require.EqualValues(t, 10, s.totals["a"].Points)
}

func TestRestartsDoNotGrowTheSnapshotForEver(t *testing.T) {
	var s Store
	for meter := range uint64(3 * maxMeters) {
		apply(t, &s, meter, 1, 0, nil)
	}
	require.Less(t, len(s.Snapshot()), 20*maxMeters)
}
