package catalog

import (
	"math/rand/v2"
	"slices"
)

// A mark is a random number for each run of saves by one leader, and in its low bits a count of those saves. So a catalog knows
// its own past in a copy of the bucket that is many saves old, as after a move to another bucket.
const (
	countBits = 24
	// keptRuns is how many runs the catalog remembers.
	keptRuns = 128
)

// MarkSave records that a snapshot which has already been taken is about to be saved in the bucket. So a catalog that has the
// mark, or a later one of its run, has all that was saved. Its version cannot show that, since one that goes on from old disks
// uses the same versions again.
type MarkSave struct {
	Mark uint64 `json:"mark"`
	// Replaces has the SaveMarks of the copy that is in the bucket, which are remembered however many saves fail.
	Replaces []uint64 `json:"replaces,omitempty"`
	// Counted, from cluster version 11, says that Mark stands for the earlier ones of its run.
	Counted bool `json:"counted,omitempty"`
}

// NextSaveMark returns the mark after one of this process. After 0 it begins a run.
func NextSaveMark(last uint64) uint64 {
	if last == 0 {
		last = rand.Uint64() << countBits
	}
	return last + 1
}

func isSameRun(a, b uint64) bool { return a>>countBits == b>>countBits }

func (s *state) markSave(m MarkSave) {
	const keptUncounted = 8
	kept, isAlike := keptUncounted, func(a, b uint64) bool { return a == b }
	if m.Counted {
		kept, isAlike = keptRuns, isSameRun
	}
	var others, replaced []uint64
	for _, mark := range s.SaveMarks {
		switch {
		case m.Counted && isSameRun(mark, m.Mark):
			m.Mark = max(m.Mark, mark) // A change that was given up may come late.
		case slices.ContainsFunc(m.Replaces, func(inBucket uint64) bool { return isAlike(mark, inBucket) }):
			replaced = append(replaced, mark)
		default:
			others = append(others, mark)
		}
	}
	marks := slices.Concat(others, replaced, []uint64{m.Mark})
	s.SaveMarks = marks[max(0, len(marks)-kept):]
}

// MayHaveLost reports whether s may lack some changes of a saved snapshot of the same catalog, as after a forced recovery or a start from old disks.
func (s Snapshot) MayHaveLost(saved Snapshot) bool {
	isUnknown := func(mark uint64) bool {
		return !slices.ContainsFunc(s.SaveMarks, func(own uint64) bool { return isSameRun(own, mark) && own >= mark })
	}
	return slices.ContainsFunc(saved.SaveMarks, isUnknown) || s.Version < saved.Version || s.Version-saved.Version > recoveryLeap/2
}
