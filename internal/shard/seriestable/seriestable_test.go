package seriestable

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/slab"
)

// Each deletion of a series that is still being written leaves an incarnation behind, until the next snapshot.
func TestOneSeriesMayHaveAnyNumberOfIncarnations(t *testing.T) {
	const incarnations = 1000
	table := New(&slab.Pool{})
	defer table.Free()
	id := model.SeriesID{Hi: 1, Lo: 2}
	var slots []uint32
	var bytesForOne int64
	for serial := range uint64(incarnations) {
		if serial > 0 {
			table.Get(slots[serial-1]).Forgotten = true
		}
		slots = append(slots, table.Add(Record{ID: id, Key: NewKey(nil, serial+1)}))
		if serial == 0 {
			bytesForOne = table.byID.Bytes()
		}
		// This stops the test long before a hash table that fills up would take the machine's memory.
		require.Equal(t, bytesForOne, table.byID.Bytes())
	}
	require.Equal(t, incarnations, table.Len())

	for _, slot := range slots[:incarnations-1] {
		table.Remove(slot)
		found, ok := table.Find(0, id, slot)
		require.True(t, ok)
		require.Equal(t, slots[incarnations-1], found)
	}
}
