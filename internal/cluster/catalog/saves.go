package catalog

import "slices"

// keptSaves is how many marks the catalog remembers. The bucket's copy has one of the
// last two, unless the bucket has carried out a request long after it was given up.
const keptSaves = 8

// MarkSave records that a snapshot which has already been taken is about to be saved in the bucket. So a catalog that has the
// mark has all that was saved. Its version cannot show that, since one that goes on from old disks uses the same versions again.
type MarkSave struct {
	// Mark is a random number.
	Mark uint64 `json:"mark"`
	// Replaces has the SaveMarks of the copy that is in the bucket, which are remembered however many saves fail.
	Replaces []uint64 `json:"replaces,omitempty"`
}

func (s *state) markSave(m MarkSave) {
	var others, replaced []uint64
	for _, mark := range s.SaveMarks {
		if slices.Contains(m.Replaces, mark) {
			replaced = append(replaced, mark)
		} else {
			others = append(others, mark)
		}
	}
	marks := slices.Concat(others, replaced, []uint64{m.Mark})
	s.SaveMarks = marks[max(0, len(marks)-keptSaves):]
}

// MayHaveLost reports whether s may lack some changes of a saved snapshot of the same catalog, as after a forced recovery or a start from old disks.
func (s Snapshot) MayHaveLost(saved Snapshot) bool {
	unknown := slices.ContainsFunc(saved.SaveMarks, func(mark uint64) bool { return !slices.Contains(s.SaveMarks, mark) })
	return unknown || s.Version < saved.Version || s.Version-saved.Version > recoveryLeap/2
}
