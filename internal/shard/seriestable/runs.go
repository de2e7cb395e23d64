package seriestable

import "iter"

// Runs yields the first record and the length of each run of series that were last written alike: for one tenant, by one
// way, at one time. A target's series are created and written together, so there are far fewer runs than series.
func Runs[K any](records iter.Seq2[K, *Record]) iter.Seq2[*Record, int] {
	return func(yield func(*Record, int) bool) {
		var first *Record
		n := 0
		for _, rec := range records {
			if n > 0 && rec.isWrittenLike(first) {
				n++
				continue
			}
			if n > 0 && !yield(first, n) {
				return
			}
			first, n = rec, 1
		}
		if n > 0 {
			yield(first, n)
		}
	}
}

func (rec *Record) isWrittenLike(other *Record) bool {
	sameWrite := rec.Via == other.Via && rec.At == other.At && rec.Habits == other.Habits
	return sameWrite && rec.Tenant == other.Tenant && rec.flags == other.flags
}
