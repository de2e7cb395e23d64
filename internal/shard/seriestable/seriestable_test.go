package seriestable

import (
	"maps"
	"math/rand/v2"
	"slices"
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
			table.Edit(slots[serial-1], (*Trail).Forget)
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

func TestAFrozenTableStaysAsItWasWhileTheTableChanges(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	var pool slab.Pool
	table := New(&pool)
	records := map[uint32]Record{}
	var serial uint64
	change := func() {
		from := rng.Uint32N(table.End() + 1)
		to, percent := from+rng.Uint32N(1500), []int{5, 50, 100}[rng.IntN(3)]
		remove := rng.IntN(2) == 0
		for _, slot := range slices.Sorted(maps.Keys(records)) {
			if chosen := slot >= from && slot < to && rng.IntN(100) < percent; chosen && remove {
				table.Remove(slot)
				delete(records, slot)
			} else if chosen {
				table.Edit(slot, func(trail *Trail) { trail.Extend(0, int64(serial)<<tickBits) })
				records[slot] = table.Get(slot)
			}
		}
		table.Shrink()
		for range rng.IntN(2) * rng.IntN(400) {
			serial++
			rec := NewRecord(0, model.SeriesID{Hi: serial}, NewKey(nil, serial))
			records[table.Add(rec)] = rec
		}
	}
	requireAsItWas := func(frozen *Frozen, want map[uint32]Record) {
		got := map[uint32]Record{}
		var serials []uint64
		for walk := frozen.Walk(); walk.More(); change() {
			walk.Step(500, func(slot uint32, rec *Record) { got[slot], serials = *rec, append(serials, rec.Key.Serial()) })
		}
		frozen.Thaw()
		require.Equal(t, want, got)
		require.True(t, slices.IsSorted(serials) && len(serials) == len(want))
	}
	for range 20 {
		first, atFirst := table.Freeze(), maps.Clone(records)
		change()
		second, atSecond := table.Freeze(), maps.Clone(records)
		change()
		requireAsItWas(first, atFirst)
		requireAsItWas(second, atSecond)
		requireFound(t, rng, table, records)
	}
	table.Free()
	require.Zero(t, pool.Lent())
}

// requireFound looks up the series of neighbouring slots, in order or not. Those of free slots are unknown.
func requireFound(t *testing.T, rng *rand.Rand, table *Table, records map[uint32]Record) {
	for first := uint32(0); first < table.End(); first += LookupBatch {
		var batch [LookupBatch]model.Series
		var want, got [LookupBatch]uint32
		order := rng.Perm(LookupBatch)
		slices.Sort(order[:rng.IntN(3)*LookupBatch/2])
		for i, offset := range order {
			batch[i].ID, want[i] = model.SeriesID{Lo: 1}, NoSlot
			if rec, ok := records[first+uint32(offset)]; ok {
				batch[i].ID, want[i] = rec.ID, first+uint32(offset)
			}
		}
		table.FindAll(got[:], 0, batch[:], first)
		require.Equal(t, want, got)
		table.FindAll(got[:], 1, batch[:], first)
		require.Equal(t, uint32(NoSlot), slices.Min(got[:]), "another tenant's series were found")
	}
}
