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

// write gives each slot's series the trail that a write at a second leaves.
func write(table *Table, slots []uint32, at uint32) {
	for len(slots) > 0 {
		trail := table.Trail(slots[0])
		noteWrite(&trail, at)
		slots = slots[table.SetTrails(slots, &trail):]
	}
}

func noteWrite(trail *Trail, at uint32) {
	trail.Note(1+at%3, at)
	trail.Extend(int64(at)*1000, int64(at)*1000)
}

func addTarget(table *Table, tenant uint32, serial *uint64, series int) (slots []uint32) {
	for range series {
		*serial++
		id := model.SeriesID{Hi: *serial << 12, Lo: *serial} // Some runs of them are deltas.
		slots = append(slots, table.Add(NewRecord(tenant, id, JoinKey(uint16(*serial*77), *serial))))
	}
	return slots
}

func TestSeriesThatShareRowsAgreeWithPlainRecords(t *testing.T) {
	for seed := range uint64(10) {
		rng := rand.New(rand.NewPCG(seed, 2))
		var pool slab.Pool
		table := New(&pool)
		records := map[uint32]Record{}
		serial := uint64(1<<32 - 500) // The rows' bases cross a word.
		for step := range uint32(500) {
			used := slices.Sorted(maps.Keys(records))
			some := used[rng.IntN(len(used)+1):]
			some = slices.Clone(some[:min(len(some), rng.IntN(80))])
			switch action := rng.IntN(100); {
			case action < 15:
				for _, slot := range addTarget(table, rng.Uint32N(2), &serial, rng.IntN(60)) {
					records[slot] = table.Get(slot)
				}
			case action < 20:
				if action == 15 && len(used) > 0 {
					some = used[:len(used)-1]
				}
				for _, slot := range some {
					table.Remove(slot)
					delete(records, slot)
				}
				table.Shrink()
			default:
				some = disorder(rng, some)
				at := 20*(step/3) - rng.Uint32N(2)*rng.Uint32N(1+step)
				write(table, some, at)
				for _, slot := range some {
					rec := records[slot]
					noteWrite(&rec.Trail, at)
					records[slot] = rec
				}
			}
			requireRecords(t, table, records)
		}
		table.Free()
		require.Zero(t, pool.Lent())
	}
}

// disorder may shuffle slots, and put some in the place of others.
func disorder(rng *rand.Rand, slots []uint32) []uint32 {
	if rng.IntN(3) == 0 {
		rng.Shuffle(len(slots), func(i, j int) { slots[i], slots[j] = slots[j], slots[i] })
	}
	for i := 0; len(slots) > 0 && i < rng.IntN(4); i++ {
		slots[rng.IntN(len(slots))] = slots[rng.IntN(len(slots))]
	}
	return slots
}

func requireRecords(t *testing.T, table *Table, want map[uint32]Record) {
	trails, seen := map[Trail]int{}, 0
	for slot, rec := range table.All() {
		trails[rec.Trail]++
		seen++
		held, other := []uint32{slot, slot}, []uint32{slot}
		table.KeepHeld(held, rec.Tenant, []uint64{rec.Key.Serial(), rec.Key.Serial() + 1})
		table.KeepHeld(other, rec.Tenant+1, []uint64{rec.Key.Serial()})
		hasOnlyItsKey := table.HasKey(slot, rec.Key) && !table.HasKey(slot, rec.Key+1) && !table.HasKey(slot, rec.Key^1<<serialBits)
		if *rec != want[slot] || !hasOnlyItsKey || held[0] != slot || held[1] != NoSlot || other[0] != NoSlot {
			t.Fatalf("slot %d has %+v, not %+v, and is held as %v and %v", slot, *rec, want[slot], held, other)
		}
		if slot%16 == 0 && rec.Via != 0 && !table.LivingFrom(Lifetime{First: rec.Lifetime.Last}).Passes(slot) {
			t.Fatalf("slot %d is taken to have ended", slot)
		}
	}
	require.Len(t, want, seen)
	for trail, members := range table.Trails() {
		if trails[*trail] -= members; trails[*trail] == 0 {
			delete(trails, *trail)
		}
	}
	require.Empty(t, trails)
}

func countRows(table *Table) (rows int) {
	for range table.Trails() {
		rows++
	}
	return rows
}

func TestATargetKeepsOneRowInAnyOrderAndRegainsItAfterAMishap(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 3))
	table := New(&slab.Pool{})
	defer table.Free()
	var serial uint64
	slots := addTarget(table, 0, &serial, 30)
	for at := uint32(300); at < 600; at += 3 {
		rng.Shuffle(len(slots), func(i, j int) { slots[i], slots[j] = slots[j], slots[i] })
		if at == 450 {
			write(table, slots[:10], at)
			require.Equal(t, 2, countRows(table))
			continue
		}
		write(table, slots, at)
		require.Equal(t, 1, countRows(table), at)
	}
	require.LessOrEqual(t, table.rows.Len(), uint32(5))
}

func TestRowsAreGivenBackWithTheirSeries(t *testing.T) {
	table := New(&slab.Pool{})
	defer table.Free()
	var serial uint64
	slots := addTarget(table, 0, &serial, 5000)
	for i := range slots {
		write(table, slots[i:i+1], uint32(i))
	}
	last := table.Get(slots[4999])
	for _, slot := range slots[:4999] {
		table.Remove(slot)
	}
	table.Shrink()
	require.EqualValues(t, 2, table.rows.Len())
	require.Equal(t, last, table.Get(slots[4999]))
}
