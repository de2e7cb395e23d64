package batch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
)

func TestAStampedBatchKeepsItsGenerationWhenItIsShortened(t *testing.T) {
	stamp := Stamp{Generation: 300, Revision: 301, ReplicaLabel: 7}
	series := []model.Series{{ID: model.SeriesID{Hi: 1}, Points: []model.Point{{T: 1, V: 2}}}}
	data := Append(stamp.Append(nil), "a", 8, 0, series)
	require.NoError(t, CheckVersion(data))
	id, _ := First(data)
	require.Equal(t, series[0].ID, id)

	var p Batch
	require.NoError(t, p.Decode(data))
	require.Equal(t, stamp, p.Stamp)
	require.NoError(t, p.Decode(p.AppendBySerial(nil, []uint64{1})))
	require.Equal(t, series[0].Points, p.Series[0].Points)
	require.True(t, p.Predates(301))
	require.False(t, p.Predates(300))

	require.NoError(t, p.Decode(Append(nil, "a", 8, 0, series)))
	require.False(t, p.Predates(301), "a batch without a stamp must be applied as it always was")
	require.Error(t, p.Decode(data[:2]))
}

func TestABatchKeepsItsEpochWhenItIsShortened(t *testing.T) {
	series := []model.Series{{ID: model.SeriesID{Hi: 1}, Points: []model.Point{{T: 1, V: 2}}}}
	for _, stamp := range []Stamp{{Epoch: 1 << 40}, {Generation: 3, Source: 7, Epoch: 1}, {Source: 7, Epoch: 2, Gap: 3}} {
		data := Append(stamp.Append(nil), "a", 8, 0, series)
		require.NoError(t, CheckVersion(data))
		var p Batch
		require.NoError(t, p.Decode(data))
		require.NoError(t, p.Decode(p.AppendBySerial(nil, []uint64{1})))
		require.Equal(t, stamp, p.Stamp)
	}
}
