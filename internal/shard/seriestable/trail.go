package seriestable

// A Trail is all that writes leave in the table about a series. The series of one target have mostly had the same writes, and so
// have the same trail. What one more write makes of it then needs to be worked out only for the first of them.
type Trail struct {
	lifetime Lifetime
	via, at  uint32
	habits   Habits
	newest   uint16
	lag      uint8
}

// Trail returns that of the series in a slot.
func (r *Table) Trail(slot uint32) Trail {
	rec := r.records.At(slot)
	return Trail{rec.Lifetime, rec.Via, rec.At, rec.Habits, *r.newest.At(slot), rec.Lag}
}

// SwapTrail gives a series the trail after, if it has the trail before. It reports whether it did.
func (r *Table) SwapTrail(slot uint32, before, after *Trail) bool {
	rec, newest := r.records.At(slot), r.newest.At(slot)
	sameTimes := rec.Lifetime == before.lifetime && *newest == before.newest && rec.At == before.at
	sameSender := rec.Via == before.via && rec.Habits == before.habits && rec.Lag == before.lag
	if !sameTimes || !sameSender {
		return false
	}
	r.willEdit(slot)
	rec.Lifetime, rec.Via, rec.At, rec.Habits, rec.Lag, *newest = after.lifetime, after.via, after.at, after.habits, after.lag, after.newest
	if after.lifetime.Last > before.lifetime.Last {
		r.noteEnd(slot, after.lifetime.Last)
	}
	return true
}
